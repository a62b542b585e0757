//! `PAWL.SCAN cursor [MATCH prefix*] [COUNT buckets]`: lists the keys, a few hash buckets at a time.
//!
//! The cursor numbers the buckets of all shards in turn, so it holds on any node and at any
//! later time. It also lets a call end early, with the buckets that it has. Deleted keys are listed too, which is why this is not called `SCAN`.

use pawl_core::{BUCKETS, Operation, Outcome, ShardId};

use crate::command::is;
use crate::login::Login;
use crate::pipeline::Step;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{keyed, shards_of_prefix, wire};

const DEFAULT_BUCKETS: u64 = 8;
const MAX_BUCKETS: u64 = 64;
/// A reply takes no further bucket once it is this long. The longest `MGET` has as much, and a far
/// longer reply would pass the budget for slow clients by itself.
const FULL_REPLY_BYTES: usize = 4 << 20;

const USAGE: Refusal = Refusal::Syntax("expected PAWL.SCAN cursor [MATCH prefix*] [COUNT buckets]");
const NOT_A_PREFIX: Refusal = Refusal::Syntax(
    "MATCH takes only a prefix and a final *. Put a backslash before any *, ? or [ in the prefix",
);

/// What one call's reply needs, besides its listings.
pub struct Scan {
    first: u64,
    /// The cursor goes back to 0 here.
    limit: u64,
    prefix: Vec<u8>,
}

/// The most buckets that a connection's next call asks for, so that few are listed in vain.
#[derive(Clone, Copy)]
pub struct Stride(u8);

impl Default for Stride {
    fn default() -> Stride {
        Stride(MAX_BUCKETS as u8)
    }
}

/// The call, and the listings to ask for. There is always at least one.
pub fn operations(
    arguments: &[&[u8]],
    shards: usize,
    stride: Stride,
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
    let end = limit.min(first + count.min(stride.0.into()));
    let listings = (first..end).map(move |position| {
        ((position / buckets) as ShardId, Operation::List { bucket: (position % buckets) as u16 })
    });
    Ok((Scan { first, limit, prefix }, listings))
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

/// It is refused only if its first bucket was.
pub fn answer(
    scan: &Scan,
    steps: &[Step],
    login: &Login,
    stride: &mut Stride,
    replies: &mut Replies,
) -> Result<(), Refusal> {
    keyed::check(&steps[..1])?;
    let is_shown = |key: &&[u8]| key.starts_with(&scan.prefix) && login.covers(key);
    let (mut keys, mut bytes, mut buckets) = (Vec::new(), 0, 0);
    for step in steps {
        match step.outcome() {
            Outcome::Listed(listed) if bytes < FULL_REPLY_BYTES => {
                let shown = listed.iter().map(|key| &key[..]).filter(is_shown);
                keys.extend(shown.inspect(|key| bytes += key.len()));
                buckets += 1;
            }
            _ => break,
        }
    }
    let is_whole = usize::from(buckets) == steps.len();
    stride.0 =
        if is_whole { (stride.0 + stride.0.div_ceil(2)).min(MAX_BUCKETS as u8) } else { buckets };
    let next_cursor = (scan.first + u64::from(buckets)) % scan.limit;
    replies.array(2).bulk(next_cursor.to_string()).array(keys.len());
    keys.iter().fold(replies, Replies::bulk);
    Ok(())
}
