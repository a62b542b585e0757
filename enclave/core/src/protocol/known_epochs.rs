//! The epochs that the library, or a node that forwards writes, has seen.
//!
//! A copy of a write may be held up across a reset, and must not undo that. So a copy that can store anything names
//! its epoch, and this decides which one it may name.

use hashbrown::HashMap;

use crate::{Period, ShardId};

#[derive(Clone, Default)]
pub struct KnownEpochs {
    /// The latest that each shard has been seen to serve in.
    epochs: HashMap<ShardId, Period>,
    /// The shards whose entry there has risen, since the caller was last told.
    pub risen: HashMap<ShardId, Period>,
    /// Those whose entry has been put back since then. Any rise above came later.
    pub fallen: HashMap<ShardId, Period>,
}

impl KnownEpochs {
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

    /// It is never one that is still to come, which a reset might open while a write was held up.
    pub fn latest(&self, shard: ShardId) -> Period {
        self.epochs.get(&shard).copied().unwrap_or(Period::FIRST)
    }

    /// What a write that is `bound` to that epoch, or to none, may name without asking. It too is never still to come.
    pub fn likely(&self, shard: ShardId, bound: Option<Period>) -> Option<Period> {
        let is_allowed = |seen: &Period| {
            bound.is_none_or(|last| last.shares_era_with(*seen) && last.epoch < seen.epoch)
        };
        self.epochs.get(&shard).copied().filter(is_allowed).or(bound)
    }

    /// Whether an epoch has been seen that is later than this one, and not known to be of its era.
    pub fn is_past(&self, shard: ShardId, last_epoch: Option<Period>) -> bool {
        let periods = last_epoch.zip(self.epochs.get(&shard));
        periods
            .is_some_and(|(last, known)| known.epoch > last.epoch && !known.shares_era_with(last))
    }

    /// What a write is to name, now that a quorum has shown it `epoch`.
    ///
    /// `None` unless that is of the era or the epoch that the write is `bound` to. That had opened before the
    /// quorum was asked, so a lower one, or the same in another era, is of a shard that has been restored.
    pub fn admit(
        &mut self,
        shard: ShardId,
        bound: Option<Period>,
        epoch: Period,
    ) -> Option<Period> {
        if bound.is_some_and(|last| last.epoch >= epoch.epoch && !last.matches(epoch)) {
            self.on_fall(shard, epoch);
        }
        // Members that do not know their era leave it to the coordinator to check the caller's.
        let named = bound.filter(|last| epoch.era == 0 && last.matches(epoch)).unwrap_or(epoch);
        self.on_epoch(shard, named);
        let is_allowed = bound
            .is_none_or(|last| last.matches(epoch) || last.shares_era_with(epoch))
            && !self.is_past(shard, bound);
        is_allowed.then_some(named)
    }
}
