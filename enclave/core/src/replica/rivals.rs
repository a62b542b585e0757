//! A salvage's second look at its sources, for the records that an earlier salvage did not see.
//!
//! A lift is there to keep a version from going back, so it must not bury a higher one. Yet a salvage
//! of old disks lifts retired versions above the epoch of the current ones, and any one of those
//! disks would then outrank all the true ones. So a lifted record yields to a *rival*: one that would
//! have outranked it without the lift, and has a higher version. The rival is lifted into the same
//! epoch, as that salvage would have done had it seen it.
//!
//! Rivals are judged against the finished union, and the one with the highest tag wins. That one has
//! no rival in its turn, so a source that has finished leads to the same state as one that has not.

use super::rebuild::Rebuild;
use super::transfer::Target;
use crate::table::Table;
use crate::{Fingerprint, Log, Record, ShardId, Summary, Tag};

pub(super) struct Rivals<'a> {
    /// What it has proven is the union.
    pub rebuild: &'a mut Rebuild,
    pub found: &'a mut Table,
}

impl Rivals<'_> {
    /// Adds those on this member's own disk, and puts each in place of the record that yields to it.
    pub fn conclude(&mut self, shard: ShardId, log: &dyn Log) {
        let buckets = 0..self.found.settings().buckets;
        let own = buckets.clone().flat_map(|bucket| self.rebuild.cached().bucket(bucket));
        let own = own.map(|it| it.newest()).filter(|it| self.is_rival(it.key(), it.tag()));
        for record in Vec::from_iter(own.cloned()) {
            self.found.insert(&record, true);
        }
        for rival in buckets.flat_map(|bucket| self.found.bucket(bucket)).map(|it| it.newest()) {
            let epoch = Tag::of(self.rebuild.proven().newest(rival.key())).epoch;
            let is_lifted = rival.tag().epoch >= epoch;
            let lifted = if is_lifted { rival.clone() } else { rival.lifted(epoch) };
            self.rebuild.learn(&lifted, true, shard, log);
        }
    }

    fn is_rival(&self, key: &[u8], tag: Tag) -> bool {
        let held = self.rebuild.proven().newest(key).filter(|it| it.tag().version < tag.version);
        held.and_then(Record::lowered).is_some_and(|unlifted| unlifted.tag() < tag)
    }
}

impl Target for Rivals<'_> {
    fn known(&self) -> &Table {
        self.found
    }

    fn learn(&mut self, record: &Record, _: bool, _: ShardId, _: &dyn Log) {
        if self.is_rival(record.key(), record.tag()) {
            self.found.insert(record, true);
        }
    }

    fn reuse_bucket(&mut self, bucket: u16, theirs: Fingerprint) -> bool {
        self.rebuild.proven().bucket_matches(bucket, theirs)
    }

    fn wants(&self, summary: &Summary) -> bool {
        self.is_rival(&summary.key, summary.newest)
    }
}
