//! A salvage's further looks at its sources, for the records that an earlier salvage did not see.
//!
//! A lift is there to keep a version from going back, so it must not bury a higher one. Yet a salvage
//! of old disks lifts retired versions above the epoch of the current ones, and any one of those
//! disks would then outrank all the true ones. So a lifted record yields to a *rival*: one that would
//! have outranked it without any of its lifts, and has a higher version. The rival is lifted into the
//! same epoch, as that salvage would have done had it seen it.
//!
//! Rivals are judged against the finished union, and the one with the highest tag wins. Another mistake
//! may have lifted that one, so the looks go on until one finds nothing. What is left has no rival, so
//! a source that has finished leads to the same state as one that has not.

use super::rebuild::Rebuild;
use super::transfer::Target;
use crate::table::Table;
use crate::{Fingerprint, Log, NodeId, Record, ShardId, Summary, Tag};

#[derive(Clone, Hash)]
pub(super) struct Rivals {
    sources: Vec<NodeId>,
    /// The part of the union that stays off the disk until the last look has ended. It would take the
    /// place of a higher version there, which a salvage that was cut short would then have destroyed.
    held_back: Table,
    /// By the present look, unless that is the first, which makes the union.
    found: Option<Table>,
}

/// Where a salvage's transfers put what they learn.
pub(super) struct Look<'a> {
    pub rebuild: &'a mut Rebuild,
    pub rivals: &'a mut Rivals,
}

impl Rivals {
    pub fn new(sources: Vec<NodeId>, rebuild: &Rebuild) -> Rivals {
        Rivals { sources, held_back: Table::new(rebuild.proven().settings()), found: None }
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.found.iter().chain([&self.held_back])
    }
}

impl Look<'_> {
    /// Returns the sources if they need another look. Otherwise the rebuild has now proven the outcome.
    pub fn end(&mut self, shard: ShardId, log: &dyn Log) -> Option<Vec<NodeId>> {
        let may_have_rivals = match self.rivals.found.take() {
            Some(found) => self.put_in_place(found),
            None => {
                let union = [self.rebuild.proven(), &self.rivals.held_back];
                union.into_iter().flat_map(Table::records).any(Record::is_lifted)
            }
        };
        if may_have_rivals {
            self.rivals.found = Some(Table::new(self.rebuild.proven().settings()));
            return Some(self.rivals.sources.clone());
        }
        for record in self.rivals.held_back.records() {
            self.rebuild.learn(record, true, shard, log);
        }
        None
    }

    /// Adds the rivals that this member has, and has each record yield. Says whether any did.
    fn put_in_place(&mut self, mut found: Table) -> bool {
        let own = self.rebuild.cached().records().chain(self.rebuild.proven().records());
        for record in own.filter(|it| self.is_rival(it.key(), it.tag())) {
            found.insert(record, true);
        }
        for rival in found.records() {
            let epoch = Tag::of(self.best(rival.key())).epoch;
            let is_lifted = rival.tag().epoch >= epoch;
            let lifted = if is_lifted { rival.clone() } else { rival.lifted(epoch) };
            self.rivals.held_back.insert(&lifted, true);
        }
        found.usage().registers > 0
    }

    fn best(&self, key: &[u8]) -> Option<&Record> {
        let both = [self.rebuild.proven(), &self.rivals.held_back];
        both.into_iter().filter_map(|table| table.newest(key)).max_by_key(|it| it.rank())
    }

    fn is_rival(&self, key: &[u8], tag: Tag) -> bool {
        let best = self.best(key).filter(|it| it.is_lifted() && it.tag().version < tag.version);
        best.is_some_and(|best| best.first_tag() < tag)
    }
}

impl Target for Look<'_> {
    fn known(&self) -> &Table {
        self.rivals.found.as_ref().unwrap_or(self.rebuild.proven())
    }

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log) {
        let (key, tag) = (record.key(), record.tag());
        let is_rival = self.is_rival(key, tag);
        if let Some(found) = &mut self.rivals.found {
            if is_rival {
                found.insert(record, true);
            }
        } else if tag.version < Tag::of(self.rebuild.cached().newest(key)).version {
            self.rivals.held_back.insert(record, true);
        } else {
            self.rebuild.learn(record, is_settled, shard, log);
        }
    }

    fn reuse_bucket(&mut self, bucket: u16, theirs: Fingerprint) -> bool {
        self.rebuild.proven().bucket_matches(bucket, theirs)
            || self.rebuild.reuse_bucket(bucket, theirs)
    }

    fn wants(&self, summary: &Summary) -> bool {
        self.rivals.found.is_none() || self.is_rival(&summary.key, summary.newest)
    }

    fn reusable(&self, key: &[u8], tag: Tag) -> Option<Record> {
        let held = self.rivals.tables().find_map(|table| table.whole_record(key, tag));
        held.cloned().or_else(|| self.rebuild.reusable(key, tag))
    }
}
