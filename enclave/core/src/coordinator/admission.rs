//! How many writes of one shard a coordinator has under way, and the queue of those that must wait.
//!
//! Given more writes than they can do, nodes would fall behind until every write ran out of time
//! half done, and all their work would be wasted. So a shard may have only as many under way as it
//! has lately ended in [`PERIOD`], which keeps a write's time near that. One that waits here has cost
//! nothing and stored nothing. It is like one that came later, so nothing here bears on safety.

use std::collections::VecDeque;

use super::Ticket;
use crate::{Micros, Operation};

/// A coordinator with fewer writes under way holds nothing back. It is not the cause of an overload,
/// and its writes may be slow only because a disk is, or because a notary is far away.
const FEW_WRITES: usize = 512;
const PERIOD: Micros = 400_000;
/// On top of the recent count, so that a quiet shard can begin, and then double its pace each round.
const SPARE: usize = 4;
/// Behind a write that is this old, the newest go first, since they still have the time to finish.
const LONG_QUEUE: Micros = 800_000;
const LONGEST_QUEUE: Micros = 1_400_000;

#[derive(Clone, Default)]
pub(super) struct Admission {
    under_way: usize,
    period_began: Micros,
    ended: usize,
    /// As of the last whole period.
    pace: usize,
    /// Oldest first.
    waiting: VecDeque<Waiting>,
}

#[derive(Clone)]
pub(super) struct Waiting {
    pub ticket: Ticket,
    pub write: Operation,
    pub came_at: Micros,
}

impl Admission {
    pub fn push(&mut self, write: Waiting) {
        self.waiting.push_back(write);
    }

    /// Gives a write that is to begin now. `in_all_shards` counts those under way.
    pub fn admit(&mut self, in_all_shards: usize, now: Micros) -> Option<Waiting> {
        if self.waiting.is_empty() {
            self.waiting.shrink_to(SPARE);
        }
        let is_long = now.abs_diff(self.waiting.front()?.came_at) >= LONG_QUEUE;
        let allowed = SPARE + self.pace(now);
        if in_all_shards >= FEW_WRITES && self.under_way >= allowed {
            return None;
        }
        self.under_way += 1;
        if is_long { self.waiting.pop_back() } else { self.waiting.pop_front() }
    }

    /// Gives a write that has waited too long.
    pub fn expire(&mut self, now: Micros) -> Option<Waiting> {
        self.waiting.pop_front_if(|write| now.abs_diff(write.came_at) >= LONGEST_QUEUE)
    }

    pub fn take_waiting(&mut self) -> VecDeque<Waiting> {
        std::mem::take(&mut self.waiting)
    }

    pub fn on_ended(&mut self) {
        self.under_way -= 1;
        self.ended += 1;
    }

    /// How many writes end in a period.
    fn pace(&mut self, now: Micros) -> usize {
        let elapsed = now.abs_diff(self.period_began);
        if elapsed >= PERIOD {
            let ended = std::mem::take(&mut self.ended) as u64 * PERIOD / elapsed;
            (self.period_began, self.pace) = (now, ended as usize);
        }
        self.ended.max(self.pace)
    }
}
