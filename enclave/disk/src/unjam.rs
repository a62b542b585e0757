//! Frees a full disk whose shards can have no checkpoint, because one of their segments cannot be read.
//!
//! A running node then cannot [make one from its segments](crate::replay), and after a start the shards are
//! [provisional](crate::provisional).

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread::{self, Thread};
use std::time::Duration;

use pawl_core::{Entry, Key, ShardId};

use crate::census::Census;
use crate::log::Shared;
use crate::sizes::Sizes;

impl Shared {
    /// Tries the most harmless way first. Says whether it has got any further.
    pub fn unjam(&self, census: &Census, sizes: &Sizes, must_stop: &AtomicBool) -> bool {
        let wasteful = census.wasteful();
        if wasteful.is_empty() || census.segments.iter().any(|it| it.needs_renewal()) {
            return false;
        }
        // The writer may have been resting while room was freed.
        let (attempts, written) = (self.health.attempts.load(SeqCst), self.queue.written());
        let has_moved = || !self.health.is_full() || self.queue.written() > written;
        self.queue.push_nothing();
        self.await_writer(must_stop, || {
            self.health.attempts.load(SeqCst) > attempts || has_moved()
        });

        let mut rest = &wasteful[..];
        while !rest.is_empty() && !has_moved() {
            let shards;
            (shards, rest) = rest.split_at(sizes.round_length(census, rest));
            if self.with_reserve(|| self.prune(census, shards)) {
                return true;
            }
        }
        // A provisional shard must wait for room. Only all its old records can prove its old stamp, and so its horizon.
        let may_have_checkpoint = wasteful.iter().any(|it| !census.provisional.contains(it));
        has_moved() || (may_have_checkpoint && self.empty_queue(must_stop))
    }

    /// Gives the log what the reserve can spare. Once memory is not ahead of the log, a checkpoint reads no segment.
    fn empty_queue(&self, must_stop: &AtomicBool) -> bool {
        let position = self.queue.appended();
        if !(1..=self.spare_reserve_bytes()).contains(&self.queue.backlog_bytes()) {
            return false;
        }
        self.lent_until.store(position, SeqCst);
        self.await_writer(must_stop, || self.queue.written() >= self.lent_until.load(SeqCst));
        self.queue.written() >= position
    }

    fn await_writer(&self, must_stop: &AtomicBool, is_done: impl Fn() -> bool) {
        self.catalog.lock().writer.iter().for_each(Thread::unpark);
        while !is_done() && !must_stop.load(Relaxed) {
            thread::sleep(Duration::from_micros(pawl_core::GRANULE));
        }
    }

    /// Takes out, where they lie, the entries that a checkpoint supersedes and the records that a later one outranks.
    /// It needs memory for every key of these shards, and room for a copy of one segment. Says whether there were any.
    fn prune(&self, census: &Census, shards: &[ShardId]) -> bool {
        let (mut highest, mut has_freed) = (HashMap::new(), false);
        let shards = HashSet::<_>::from_iter(shards);
        let mut segments = Vec::from_iter(census.segments.iter().filter(|segment| {
            !segment.is_lost && segment.contents.shard_bytes.keys().any(|it| shards.contains(it))
        }));
        segments.sort_by_cached_key(|it| Reverse(it.replay_order()));
        for segment in segments {
            let Ok(Some(mut items)) = self.read_whole(segment) else { continue };
            let before = items.len();
            items.reverse();
            items.retain(|&(shard, ref entry)| match entry {
                _ if !shards.contains(&shard) => true,
                _ if census.superseded.has(segment, shard) => false,
                Entry::Keep(record) if census.superseded.counts(segment, shard) => {
                    let rank = record.rank();
                    let later = highest.entry((shard, Key::new(record.key()))).or_insert(rank);
                    *later = rank.max(*later);
                    rank == *later
                }
                _ => true,
            });
            items.reverse();
            if items.len() < before {
                // If this one has no room, another may need less.
                has_freed |= self.replace(segment, &items).is_ok();
            }
            self.health.checkpoint.start();
        }
        has_freed
    }
}
