//! The rank that a client gives a write before any copy of it leaves.
//!
//! A copy may wait in a paused node for any length of time. If that node then chose its tag, it would
//! outrank all that had been acknowledged meanwhile. So every write names its epoch, and a plain one
//! names its counter too.

use hashbrown::HashMap;

use crate::record::{HIGHEST_CLOCK, HIGHEST_LEAP};
use crate::{Epoch, Micros, Operation, ShardId, Tag};

#[derive(Clone, Default)]
pub(super) struct Ranks {
    /// The highest counter that this client has given, or the time if that is higher. So each of its
    /// writes outranks those that it has left in doubt, whatever its clock says. The clock does the same
    /// between clients, and has no part in the order of writes that were acknowledged.
    counter: u64,
    /// The latest that each shard has been seen to serve in.
    epochs: HashMap<ShardId, Epoch>,
}

impl Ranks {
    pub fn on_clock(&mut self, unix_time: Micros) {
        self.counter = self.counter.max(unix_time.min(HIGHEST_CLOCK));
    }

    pub fn on_epoch(&mut self, shard: ShardId, epoch: Epoch) {
        let known = self.epochs.entry(shard).or_default();
        *known = epoch.max(*known);
    }

    /// For a plain write that has no floor. It must never name an epoch that is still to come, since a
    /// reset might open that one while the write was held up.
    pub fn guess(&mut self, shard: ShardId, write: Operation) -> Operation {
        let epoch = self.epochs.get(&shard).copied().unwrap_or(1);
        self.give(write, epoch, None)
    }

    /// `floor` must have been found after the write began.
    pub fn rank(
        &mut self,
        shard: ShardId,
        write: Operation,
        epoch: Epoch,
        floor: Tag,
    ) -> Operation {
        self.on_epoch(shard, epoch);
        // A versioned floor may yet be retracted, and hides the counter of the record below it.
        self.give(write, epoch, (floor.version == 0).then_some(floor.counter))
    }

    fn give(&mut self, write: Operation, epoch: Epoch, floor: Option<u64>) -> Operation {
        match write {
            Operation::Write { key, version: 0, value, .. }
            | Operation::RankedWrite { key, value, .. } => {
                let (counter, is_guess) = (self.above(floor.unwrap_or(0)), floor.is_none());
                Operation::RankedWrite { key, value, epoch, counter, is_guess }
            }
            Operation::Write { key, version, value, .. } => {
                Operation::Write { key, version, value, last_epoch: Some(epoch) }
            }
            other => other,
        }
    }

    fn above(&mut self, floor: u64) -> u64 {
        let counter = floor.max(self.counter).saturating_add(1);
        self.counter = counter.min(HIGHEST_LEAP - 1);
        counter
    }
}
