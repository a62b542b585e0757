//! The stamp that a write is given before any copy of it leaves the library, or a node that forwards it.
//!
//! A copy may wait in a paused node for any length of time. If that node then chose its tag, it would
//! outrank all that had been acknowledged meanwhile. So every write names its epoch, and a plain one
//! names its counter too.

use hashbrown::HashMap;

use crate::record::{HIGHEST_CLOCK, HIGHEST_LEAP};
use crate::unique::Unique;
use crate::{Key, LONGEST_UNREAD, Micros, Period, ShardId, Stamp, Tag, Write};

const MAX_AHEAD: usize = 4096;
/// A change takes its counter from its coordinator, since it must follow those that it has waited for. But it
/// is built on no record whose counter is this far above its stamp.
pub(crate) const LEEWAY: u64 = LONGEST_UNREAD;

#[derive(Clone)]
pub(crate) struct Ranks {
    nonces: Unique,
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
    /// `entropy` must be freshly drawn at random.
    pub fn new(entropy: u128) -> Ranks {
        let (counter, ahead, epochs, risen, fallen) = Default::default();
        Ranks { nonces: Unique::new(entropy), counter, ahead, epochs, risen, fallen }
    }

    pub fn on_clock(&mut self, unix_time: Micros) {
        self.counter = self.counter.max(unix_time.min(HIGHEST_CLOCK));
    }

    pub fn on_epoch(&mut self, shard: ShardId, epoch: Period) {
        if self.epochs.entry(shard).or_default().advance_to(epoch) {
            self.risen.insert(shard, epoch);
        }
    }

    /// A quorum has shown this epoch after a higher one or another of its number, so the shard has been restored from backups.
    fn on_fall(&mut self, shard: ShardId, epoch: Period) {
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

    /// Gives a new write its nonce, and as yet no rank. Returns the epoch that its caller had bound it to.
    pub fn stamp(&mut self, write: &mut Write) -> Option<Period> {
        write.stamp = Some(Stamp { nonce: self.nonces.draw(), counter: 0, is_guess: true });
        write.last_epoch.take()
    }

    /// For a write that has no floor. It must never name an epoch that is still to come, since a
    /// reset might open that one while the write was held up.
    pub fn guess(&mut self, write: &mut Write, epoch: Period) {
        self.give(write, epoch, None)
    }

    /// `floor` must have been found after the write began, and no copy of the write may be in doubt.
    ///
    /// False unless the floor is of the era or the epoch that the write is `bound` to. That had opened before the
    /// floor was sought, so a lower one, or the same in another era, is of a shard that has been restored.
    pub fn rank(
        &mut self,
        shard: ShardId,
        write: &mut Write,
        bound: Option<Period>,
        epoch: Period,
        floor: Tag,
    ) -> bool {
        if bound.is_some_and(|last| last.epoch >= epoch.epoch && !last.matches(epoch)) {
            self.on_fall(shard, epoch);
        }
        // Members that do not know their era leave it to the coordinator to check the caller's.
        let named = bound.filter(|last| epoch.era == 0 && last.matches(epoch)).unwrap_or(epoch);
        self.on_epoch(shard, named);
        // A versioned floor may yet be retracted, and hides the counter of the record below it.
        let is_telling = write.version > 0 || floor.version == 0;
        let is_allowed = bound
            .is_none_or(|last| last.matches(epoch) || last.shares_era_with(epoch))
            && !self.is_past(shard, bound);
        if is_allowed {
            write.was_outbid |= !write.is_guess();
            self.give(write, named, is_telling.then_some(floor.counter));
        }
        is_allowed
    }

    pub fn on_written(&mut self, shard: ShardId, write: &Write) {
        if let Some(ahead) = self.ahead.get_mut(&write.key) {
            ahead.is_written |= Some(ahead.counter) == write.counter();
        }
        // Even a guess is stored only in the epoch that it names.
        write.last_epoch.into_iter().for_each(|epoch| self.on_epoch(shard, epoch));
    }

    /// Keeps a change that was held up from being built on this client's later writes.
    pub fn on_uncertain(&mut self, write: &Write) {
        if let Some(counter) = write.counter().filter(|_| !write.is_repeatable()) {
            self.above(&write.key, counter.saturating_add(LEEWAY));
        }
    }

    fn give(&mut self, write: &mut Write, epoch: Period, floor: Option<u64>) {
        let stamp = write.stamp.as_mut().expect("it was stamped as it entered");
        (write.last_epoch, stamp.is_guess) = (Some(epoch), floor.is_none());
        if write.version == 0 {
            stamp.counter = self.above(&write.key, floor.unwrap_or(0));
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
