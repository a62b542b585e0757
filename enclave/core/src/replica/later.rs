//! What a salvage takes from a disk that is not a whole one of its base epoch.
//!
//! A replica logs writes before its disk has caught up, so such a disk may have the only copy of a write of that
//! epoch. Its earlier records were left out when the epoch opened, and would undo a delete or a restore.
//! Its horizon says nothing, since the epoch may have opened with a write below it.

use super::rebuild::{Rebuild, next_step, take_turn};
use super::transfer::Target;
use crate::table::Table;
use crate::{Epoch, Limits, Log, Parts, Record, ShardId, Tag};

/// Adds to a rebuild that already has all the whole disks.
pub(super) struct Later<'a> {
    pub rebuild: &'a mut Rebuild,
    pub base: Epoch,
}

impl Later<'_> {
    /// Takes one turn at this member's own disk, and returns the position at which the next must begin.
    pub fn take_own(&mut self, from: u64, shard: ShardId, log: &dyn Log) -> Option<u64> {
        take_turn(self.rebuild.settings(), from, |from| {
            let (cached, proven) = (self.rebuild.cached(), self.rebuild.proven());
            let (range, work) = next_step(from, proven, &[cached]);
            let later = cached.of_epochs(range, |epoch, _| epoch >= self.base);
            let later = later.filter(|it| self.wants(it.key(), it.rank()));
            for record in Vec::from_iter(later.map(|it| it.newest())) {
                self.rebuild.learn(&record, true, shard, log);
            }
            (range, work)
        })
    }

    /// The value of a bare tag is wanted too, whatever its epoch.
    fn wants(&self, key: &[u8], rank @ (tag, _): (Tag, bool)) -> bool {
        let proven = self.rebuild.proven();
        let held = proven.get(key).map_or((proven.horizon(), true), |it| it.rank());
        rank > held && (tag.epoch >= self.base || tag == held.0)
    }
}

impl Target for Later<'_> {
    fn begin(&mut self, _: Limits) {}

    fn compared(&self) -> &Table {
        self.rebuild.proven()
    }

    fn believes_horizons(&self) -> bool {
        false
    }

    fn take_horizon(&mut self, _: Tag, _: ShardId, _: &dyn Log) {}

    fn learn(&mut self, record: &Record, _: bool, shard: ShardId, log: &dyn Log) {
        if self.wants(record.key(), record.rank()) {
            self.rebuild.learn(record, true, shard, log);
        }
    }

    fn learn_settled(&mut self, records: &[Parts], shard: ShardId, log: &dyn Log) {
        for record in records {
            if self.wants(record.key, record.rank()) {
                self.rebuild.learn(&record.assemble(), true, shard, log);
            }
        }
    }
}
