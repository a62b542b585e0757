//! The rank that a client gives a write before any copy of it leaves.
//!
//! A copy may wait in a paused node for any length of time. If that node then chose its tag, it would
//! outrank all that had been acknowledged meanwhile. So every write names its epoch, and a plain one
//! names its counter too.

use hashbrown::HashMap;

use crate::record::{HIGHEST_CLOCK, HIGHEST_LEAP};
use crate::{Key, Micros, Operation, Period, ShardId, Tag};

const MAX_AHEAD: usize = 4096;

#[derive(Clone, Default)]
pub(super) struct Ranks {
    /// It rises with each write, and to the time if that is higher. So each of this client's writes outranks
    /// those that it has left in doubt, whatever its clock says. The clock does the same between clients,
    /// and has no part in the order of writes that were acknowledged.
    counter: u64,
    /// The registers whose floors have made this client give a higher counter. If that raised its others
    /// too, one fast clock would spread to every register and client.
    ahead: HashMap<Key, Ahead>,
    /// The latest that each shard has been seen to serve in.
    epochs: HashMap<ShardId, Period>,
    /// The shards whose entry there has risen, since the caller was last told.
    pub risen: HashMap<ShardId, Period>,
    /// Those whose entry has been put back since then. Any rise above came later.
    pub fallen: HashMap<ShardId, Period>,
}

#[derive(Clone, Copy)]
struct Ahead {
    counter: u64,
    /// The write that had it is complete, so every later floor is as high.
    is_written: bool,
}

impl Ranks {
    pub fn on_clock(&mut self, unix_time: Micros) {
        self.counter = self.counter.max(unix_time.min(HIGHEST_CLOCK));
    }

    pub fn on_epoch(&mut self, shard: ShardId, epoch: Period) {
        if self.epochs.entry(shard).or_default().advance_to(epoch) {
            self.risen.insert(shard, epoch);
        }
    }

    /// A quorum has shown this epoch after a higher one or another of its number, so the shard has been restored from backups.
    pub fn on_fall(&mut self, shard: ShardId, epoch: Period) {
        self.epochs.insert(shard, epoch);
        self.risen.remove(&shard);
        self.fallen.insert(shard, epoch);
    }

    /// The epoch that a guess names.
    pub fn latest(&self, shard: ShardId) -> Period {
        self.epochs.get(&shard).copied().unwrap_or(Period::FIRST)
    }

    /// Whether an epoch has been seen that is later than this one, and not known to be of its era.
    pub fn is_past(&self, shard: ShardId, last_epoch: Option<Period>) -> bool {
        let periods = last_epoch.zip(self.epochs.get(&shard));
        periods
            .is_some_and(|(last, known)| known.epoch > last.epoch && !known.shares_era_with(last))
    }

    /// For a plain write that has no floor. It must never name an epoch that is still to come, since a
    /// reset might open that one while the write was held up.
    pub fn guess(&mut self, shard: ShardId, write: Operation) -> Operation {
        self.give(write, self.latest(shard), None)
    }

    /// `floor` must have been found after the write began.
    pub fn rank(
        &mut self,
        shard: ShardId,
        write: Operation,
        epoch: Period,
        floor: Tag,
    ) -> Operation {
        self.on_epoch(shard, epoch);
        // A versioned floor may yet be retracted, and hides the counter of the record below it.
        self.give(write, epoch, (floor.version == 0).then_some(floor.counter))
    }

    pub fn on_written(&mut self, write: &Operation) {
        if let Operation::RankedWrite { key, counter, .. } = write
            && let Some(ahead) = self.ahead.get_mut(key)
        {
            ahead.is_written |= ahead.counter == *counter;
        }
    }

    fn give(&mut self, write: Operation, epoch: Period, floor: Option<u64>) -> Operation {
        match write {
            Operation::Write { key, version: 0, value, .. }
            | Operation::RankedWrite { key, value, .. } => {
                let (counter, is_guess) = (self.above(&key, floor.unwrap_or(0)), floor.is_none());
                Operation::RankedWrite { key, value, epoch, counter, is_guess }
            }
            Operation::Write { key, version, value, .. } => {
                Operation::Write { key, version, value, last_epoch: Some(epoch) }
            }
            other => other,
        }
    }

    fn above(&mut self, key: &Key, floor: u64) -> u64 {
        if self.ahead.len() >= MAX_AHEAD {
            self.make_room();
        }
        let given = self.ahead.remove(key).map_or(0, |it| it.counter).max(self.counter);
        let counter = floor.max(given).saturating_add(1);
        self.counter = (self.counter + 1).min(HIGHEST_LEAP - 1);
        if counter > self.counter {
            let ahead = Ahead { counter: counter.min(HIGHEST_LEAP - 1), is_written: false };
            self.ahead.insert(key.clone(), ahead);
        }
        counter
    }

    /// If too many writes are in doubt, the order of this client's own comes first.
    fn make_room(&mut self) {
        self.ahead.retain(|_, it| !it.is_written && it.counter > self.counter);
        if self.ahead.len() > MAX_AHEAD / 2 {
            self.counter = self.ahead.drain().map(|(_, it)| it.counter).fold(0, u64::max);
        }
    }
}
