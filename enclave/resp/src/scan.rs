//! `SCAN`, `PAWL.SCAN` and `DBSIZE`: the commands that are answered from listings.
//!
//! The cursor numbers the hash buckets of all shards in turn, so it holds on any node and at any later time. It
//! also lets a call end early, with the buckets that it has. Every node lists the whole cluster, since it cannot
//! tell a plain client, which asks no other, from a cluster client, which asks them all.

use std::mem;

use pawl_core::{
    BRIEF_WAIT, BUCKETS, Failure, Key, Micros, NO_BUCKET, Operation, Outcome, Presence, Record,
    ShardId,
};

use crate::answer::type_name;
use crate::command::{Listed, is};
use crate::glob::Glob;
use crate::login::Login;
use crate::pipeline::Step;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{keyed, shards_of_prefix, wire};

const SHARD_BUCKETS: u64 = BUCKETS as u64;
/// The most operations that a command has under way.
const BATCH: u64 = 64;
/// How many registers a call of `SCAN` looks at, unless one bucket has more.
const DEFAULT_REGISTERS: u64 = 256;
const MAX_REGISTERS: u64 = 4096;
/// For `PAWL.SCAN`, if it has no prefix to keep its reply short.
const DEFAULT_BUCKETS: u64 = 8;
/// A reply takes no further bucket once it is this long. The longest `MGET` has as much, and a far
/// longer reply would pass the budget for slow clients by itself.
const FULL_REPLY_BYTES: usize = 4 << 20;

const USAGE: Refusal =
    Refusal::Syntax("expected cursor [MATCH pattern] [COUNT number]. SCAN also takes TYPE");
const NOT_A_PREFIX: Refusal = Refusal::Syntax(
    "MATCH takes only a prefix and a final *. Put a backslash before any *, ? or [ in the prefix",
);

/// One of these commands, under way. It runs a batch of operations at a time.
pub enum Scan {
    Listing(Call),
    /// Reads the keys of which the listings were unsure.
    Reading(Call),
    Counting {
        next: u64,
        shards: u64,
        total: u64,
    },
}

pub struct Call {
    began: Micros,
    has_listed: bool,
    /// The buckets that it has yet to list.
    next: u64,
    end: u64,
    /// The cursor goes back to 0 here.
    limit: u64,
    /// How many registers to look at. The first listing shows how many buckets that is.
    registers: Option<u64>,
    shows_deleted: bool,
    pattern: Glob,
    /// The argument of `TYPE`. Listings do not tell strings from hashes, so each key is then read.
    kind: Option<Box<[u8]>>,
    keys: Vec<Key>,
    unsure: Vec<(ShardId, Key)>,
    bytes: usize,
}

/// The most buckets that a connection's next batch asks for, so that few are listed in vain.
#[derive(Clone, Copy)]
pub struct Stride(u8);

impl Default for Stride {
    fn default() -> Stride {
        Stride(BATCH as u8)
    }
}

impl Scan {
    /// `None` if it has been answered already.
    pub fn begin(
        command: Listed,
        arguments: &[&[u8]],
        shards: usize,
        now: Micros,
        replies: &mut Replies,
    ) -> Result<Option<Scan>, Refusal> {
        if command == Listed::Dbsize {
            return Ok(Some(Scan::Counting { next: 0, shards: shards as u64, total: 0 }));
        }
        let shows_deleted = command == Listed::PawlScan;
        let (mut pattern, mut count, mut kind) = (&b"*"[..], None, None);
        for option in arguments[1..].chunks(2) {
            match option {
                [name, given] if is(name, "MATCH") => pattern = given,
                [name, number] if is(name, "COUNT") => {
                    count = Some(wire::number(number).filter(|&count| count > 0).ok_or(USAGE)?);
                }
                [name, given] if is(name, "TYPE") && !shows_deleted => kind = Some(*given),
                _ => return Err(USAGE),
            }
        }
        let pattern = Glob::new(pattern);
        if shows_deleted && !pattern.is_a_prefix() {
            return Err(NOT_A_PREFIX);
        }
        let prefix = pattern.prefix();
        let wanted = shards_of_prefix(&prefix, shards);
        let [start, limit] =
            [wanted.start, wanted.end].map(|shard| u64::from(shard) * SHARD_BUCKETS);
        let cursor = wire::number(arguments[0]).filter(|&cursor| cursor < limit);
        let next = cursor.ok_or(Refusal::Invalid("invalid cursor"))?.max(start);
        if kind.is_some_and(|kind| !is(kind, "string") && !is(kind, "hash")) {
            replies.array(2).bulk("0").array(0);
            return Ok(None);
        }
        let (buckets, registers) = match shows_deleted {
            true => {
                (count.unwrap_or(if prefix.is_empty() { DEFAULT_BUCKETS } else { BATCH }), None)
            }
            false => (1, Some(count.unwrap_or(DEFAULT_REGISTERS).min(MAX_REGISTERS))),
        };
        let (end, (keys, unsure, bytes)) =
            (limit.min(next + buckets.min(BATCH)), Default::default());
        Ok(Some(Scan::Listing(Call {
            began: now,
            has_listed: false,
            next,
            end,
            limit,
            registers,
            shows_deleted,
            pattern,
            kind: kind.map(Box::from),
            keys,
            unsure,
            bytes,
        })))
    }

    /// Its next batch, which is never empty.
    pub fn operations(&self, stride: Stride) -> Vec<(ShardId, Operation)> {
        let list = |shard: u64, bucket| (shard as ShardId, Operation::List { bucket });
        match self {
            Scan::Listing(call) => (call.next..call.end)
                .take(stride.0.into())
                .map(|position| list(position / SHARD_BUCKETS, (position % SHARD_BUCKETS) as u16))
                .collect(),
            Scan::Reading(call) => (call.unsure.iter().take(BATCH as usize).cloned())
                .map(|(shard, key)| (shard, Operation::Read { key }))
                .collect(),
            Scan::Counting { next, shards, .. } => {
                (*next..*shards).take(BATCH as usize).map(|shard| list(shard, NO_BUCKET)).collect()
            }
        }
    }

    /// Takes the outcomes of a batch. `None` if that was the last, and it has been answered.
    pub fn advance(
        self,
        steps: &[Step],
        login: &Login,
        stride: &mut Stride,
        now: Micros,
        replies: &mut Replies,
    ) -> Result<Option<Scan>, Refusal> {
        let mut call = match self {
            Scan::Listing(mut call) => {
                call.on_listings(steps, login, stride)?;
                // One more batch may take as long as any request.
                if call.next < call.end && now < call.began + BRIEF_WAIT {
                    return Ok(Some(Scan::Listing(call)));
                }
                call
            }
            Scan::Reading(mut call) => {
                call.on_reads(steps)?;
                call
            }
            Scan::Counting { next, shards, mut total } => {
                keyed::check(steps)?;
                for step in steps {
                    let Outcome::Listed(listing) = step.outcome() else { continue };
                    total += listing.size.live;
                }
                let next = next + steps.len() as u64;
                if next < shards {
                    return Ok(Some(Scan::Counting { next, shards, total }));
                }
                replies.integer(total);
                return Ok(None);
            }
        };
        if !call.unsure.is_empty() {
            return Ok(Some(Scan::Reading(call)));
        }
        // The user's prefixes may have changed since an earlier batch.
        call.keys.retain(|key| login.covers(key));
        replies.array(2).bulk((call.next % call.limit).to_string()).array(call.keys.len());
        call.keys.iter().map(|key| &key[..]).fold(replies, Replies::bulk);
        Ok(None)
    }
}

impl Call {
    /// A call is refused only if its first bucket was.
    fn on_listings(
        &mut self,
        steps: &[Step],
        login: &Login,
        stride: &mut Stride,
    ) -> Result<(), Refusal> {
        if !mem::replace(&mut self.has_listed, true) {
            keyed::check(&steps[..1])?;
        }
        for (listed, step) in steps.iter().enumerate() {
            let (Outcome::Listed(listing), ..FULL_REPLY_BYTES) = (step.outcome(), self.bytes)
            else {
                (self.end, stride.0) = (self.next, listed.max(1) as u8);
                return Ok(());
            };
            if let Some(registers) = self.registers.take() {
                // The next shard may be far larger.
                let buckets = registers * SHARD_BUCKETS / listing.size.registers.max(1);
                self.end = (self.next + buckets.max(1))
                    .min((self.next + 1).next_multiple_of(SHARD_BUCKETS));
            }
            for (key, presence) in &listing.keys {
                if !(login.covers(key) && self.pattern.matches(key)) {
                    continue;
                }
                match presence {
                    Presence::Deleted if !self.shows_deleted => continue,
                    _ if self.shows_deleted => self.keys.push(key.clone()),
                    Presence::Live if self.kind.is_none() => self.keys.push(key.clone()),
                    _ => self.unsure.push((step.shard, key.clone())),
                }
                self.bytes += key.len();
            }
            self.next += 1;
        }
        if steps.len() == usize::from(stride.0) {
            stride.0 = (stride.0 + stride.0.div_ceil(2)).min(BATCH as u8);
        }
        Ok(())
    }

    /// A lost register is listed, since it has not been deleted.
    fn on_reads(&mut self, steps: &[Step]) -> Result<(), Refusal> {
        for (step, (_, key)) in steps.iter().zip(self.unsure.drain(..steps.len())) {
            match step.outcome() {
                Outcome::Read(record) if record.as_ref().and_then(Record::value).is_none() => {}
                Outcome::Read(record)
                    if self.kind.as_ref().is_some_and(|it| !is(it, type_name(record.as_ref()))) => {
                }
                Outcome::Read(_) | Outcome::Failed(Failure::Lost) => self.keys.push(key),
                _ => keyed::check(std::slice::from_ref(step))?,
            }
        }
        Ok(())
    }
}
