//! `PAWL.SCAN cursor [MATCH prefix*] [COUNT buckets]`: lists the keys, a few hash buckets at a time.
//!
//! The cursor numbers the buckets of all shards in turn, so it holds on any node and at any
//! later time. Deleted keys are listed too, which is why this is not called `SCAN`.

use pawl_core::{BUCKETS, Operation, Outcome, ShardId};

use crate::command::is;
use crate::login::Login;
use crate::pipeline::Step;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{keyed, shards_of_prefix, wire};

const DEFAULT_BUCKETS: u64 = 8;
const MAX_BUCKETS: u64 = 64;

const USAGE: Refusal = Refusal::Syntax("expected PAWL.SCAN cursor [MATCH prefix*] [COUNT buckets]");
const NOT_A_PREFIX: Refusal = Refusal::Syntax(
    "MATCH takes only a prefix and a final *. Put a backslash before any *, ? or [ in the prefix",
);

/// What one call's reply needs, besides its listings.
pub struct Scan {
    /// 0 at the end.
    next_cursor: u32,
    prefix: Vec<u8>,
}

/// The call, and the listings to ask for. There is always at least one.
pub fn operations(
    arguments: &[&[u8]],
    shards: usize,
) -> Result<(Scan, impl Iterator<Item = (ShardId, Operation)> + use<>), Refusal> {
    let (mut prefix, mut count) = (Vec::new(), None);
    for option in arguments[1..].chunks(2) {
        match option {
            [name, pattern] if is(name, "MATCH") => prefix = prefix_of(pattern)?,
            [name, number] if is(name, "COUNT") => {
                count = Some(wire::number(number).filter(|&count| count > 0).ok_or(USAGE)?);
            }
            _ => return Err(USAGE),
        }
    }
    let (wanted, buckets) = (shards_of_prefix(&prefix, shards), u64::from(BUCKETS));
    let (start, limit) = (u64::from(wanted.start) * buckets, u64::from(wanted.end) * buckets);
    let cursor = wire::number(arguments[0]).filter(|&cursor| cursor < limit);
    let first = cursor.ok_or(Refusal::Syntax("invalid cursor"))?.max(start);
    // The default keeps a reply short, which a prefix does by itself.
    let count = count.unwrap_or(if prefix.is_empty() { DEFAULT_BUCKETS } else { MAX_BUCKETS });
    let end = limit.min(first + count.min(MAX_BUCKETS));
    let listings = (first..end).map(move |position| {
        ((position / buckets) as ShardId, Operation::List { bucket: (position % buckets) as u16 })
    });
    Ok((Scan { next_cursor: (end % limit) as u32, prefix }, listings))
}

/// The prefix that a Redis glob pattern stands for, if it stands for one.
fn prefix_of(mut pattern: &[u8]) -> Result<Vec<u8>, Refusal> {
    let mut prefix = Vec::new();
    loop {
        match pattern {
            b"*" => return Ok(prefix),
            [] | [b'*' | b'?' | b'[', ..] => return Err(NOT_A_PREFIX),
            [b'\\', byte, rest @ ..] | [byte, rest @ ..] => {
                prefix.push(*byte);
                pattern = rest;
            }
        }
    }
}

pub fn answer(
    scan: &Scan,
    steps: &[Step],
    login: &Login,
    replies: &mut Replies,
) -> Result<(), Refusal> {
    keyed::check(steps)?;
    let listed = steps.iter().flat_map(|step| match step.outcome() {
        Outcome::Listed(keys) => keys,
        _ => unreachable!("a listing ends as one or fails"),
    });
    let is_shown = |key: &&[u8]| key.starts_with(&scan.prefix) && login.covers(key);
    let keys: Vec<&[u8]> = listed.map(|key| &key[..]).filter(is_shown).collect();
    replies.array(2).bulk(scan.next_cursor.to_string()).array(keys.len());
    keys.iter().fold(replies, Replies::bulk);
    Ok(())
}
