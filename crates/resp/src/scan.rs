//! `PAWL.SCAN cursor [COUNT buckets]`: lists the keys, a few hash buckets at a time.
//!
//! The cursor numbers the buckets of all shards in turn, so it holds on any node and at any
//! later time. Deleted keys are listed too, which is why this is not called `SCAN`.

use pawl_core::{BUCKETS, Operation, Outcome, ShardId};

use crate::command::is;
use crate::login::Login;
use crate::pipeline::Step;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{keyed, wire};

const DEFAULT_BUCKETS: u64 = 8;
const MAX_BUCKETS: u64 = 64;

/// The cursor to hand back, which is 0 at the end, and the listings to ask for.
pub fn operations(
    arguments: &[&[u8]],
    shards: usize,
) -> Result<(u32, impl Iterator<Item = (ShardId, Operation)> + use<>), Refusal> {
    let buckets = u64::from(BUCKETS);
    let total = shards as u64 * buckets;
    let cursor = wire::number(arguments[0]).filter(|&cursor| cursor < total);
    let first = cursor.ok_or(Refusal::Syntax("invalid cursor"))?;
    let count = match &arguments[1..] {
        [] => Some(DEFAULT_BUCKETS),
        [option, count] if is(option, "COUNT") => wire::number(count).filter(|&count| count > 0),
        _ => None,
    };
    let count = count.ok_or(Refusal::Syntax("expected PAWL.SCAN cursor [COUNT buckets]"))?;
    let end = total.min(first + count.min(MAX_BUCKETS));
    let listings = (first..end).map(move |position| {
        ((position / buckets) as ShardId, Operation::List { bucket: (position % buckets) as u16 })
    });
    Ok(((end % total) as u32, listings))
}

pub fn answer(
    next_cursor: u32,
    steps: &[Step],
    login: &Login,
    replies: &mut Replies,
) -> Result<(), Refusal> {
    keyed::check(steps)?;
    let listed = steps.iter().flat_map(|step| match step.outcome() {
        Outcome::Listed(keys) => keys,
        _ => unreachable!("a listing ends as one or fails"),
    });
    let keys: Vec<&[u8]> = listed.map(|key| &key[..]).filter(|key| login.covers(key)).collect();
    replies.array(2).bulk(next_cursor.to_string()).array(keys.len());
    keys.iter().fold(replies, Replies::bulk);
    Ok(())
}
