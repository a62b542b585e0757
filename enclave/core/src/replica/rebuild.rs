//! Building a table from what peers say, with the disk as no more than a cache.

use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use super::logged::Logged;
use super::transfer::Target;
use crate::table::Table;
use crate::{Epoch, Fingerprint, Limits, Log, Record, Settings, ShardId, Tag, Usage};

/// A turn ends with the bucket in which it has been through this many pages' worth of registers. It
/// holds the shard's lock, and a node answers no survey until it has had that.
const PAGES_IN_A_TURN: usize = 16;

/// The disk holds, for each register, the higher of its `cached` and `proven` records.
#[derive(Clone, Hash)]
pub(super) struct Rebuild {
    /// Unverified. Every record is marked settled, which is the likeliest match for a peer's
    /// digest; it reaches `proven` as settled only if a peer says so.
    cached: Table,
    proven: Table,
    /// `None` while that is the usage of `cached`.
    on_disk: Option<Usage>,
    pub logged: Logged,
    /// Only a recovery leaves records to a checkpoint.
    pub may_defer: bool,
    pub limits: Limits,
}

/// What a fence is to undo.
#[derive(Clone, Default, Hash)]
pub(super) struct Abandoned {
    pub salvages: Vec<Epoch>,
    pub epochs: Vec<Range<Epoch>>,
}

impl Rebuild {
    /// `logged` is of `table`.
    pub fn new(mut table: Table, logged: Logged) -> Rebuild {
        for record in table.select_unsettled(|_| true) {
            table.insert(&record, true);
        }
        Rebuild {
            proven: Table::new(table.settings()),
            cached: table,
            on_disk: None,
            logged,
            may_defer: false,
            limits: Limits::default(),
        }
    }

    pub fn cached(&self) -> &Table {
        &self.cached
    }

    pub fn proven(&self) -> &Table {
        &self.proven
    }

    /// Counts each register once, by its higher record.
    pub fn usage_on_disk(&self) -> Usage {
        self.on_disk.unwrap_or_else(|| self.cached.usage())
    }

    /// Moves everything into a new rebuild in which nothing is proven.
    pub fn restart(&mut self) -> Rebuild {
        self.cached.adopt(&self.proven);
        Rebuild { may_defer: self.may_defer, ..Rebuild::new(self.cached.take(), self.logged) }
    }

    /// Moves everything out as it is.
    pub fn take(&mut self) -> Rebuild {
        let empty = Rebuild::new(Table::new(self.cached.settings()), self.logged);
        Rebuild { may_defer: false, ..std::mem::replace(self, empty) }
    }

    /// Takes one turn at [`Rebuild::restart`], in place, and says whether that is done.
    pub fn restart_in_turns(&mut self) -> bool {
        let empty = Table::new(self.cached.settings());
        let is_done = self.update_cache(|rebuild, bucket| {
            if rebuild.proven.bucket_len(bucket) == 0 {
                return 0;
            }
            let work = rebuild.work_to_merge(bucket);
            rebuild.cached.adopt_bucket(&rebuild.proven, bucket);
            rebuild.proven.copy_bucket(&empty, bucket);
            work
        });
        if is_done {
            *self = self.restart();
        }
        is_done
    }

    /// Accepts the whole disk, on the operator's word.
    pub fn trust_cache(&mut self) {
        self.proven.adopt(&self.cached);
    }

    /// Moves the proven versioned records of epochs before `below` up into `ballot`.
    ///
    /// A salvage can revive a record that later epochs never saw, and clients may then read it. If
    /// it kept its old epoch, a lower version from one of those epochs could outrank it in the next
    /// salvage, and a retired version would be back.
    ///
    /// It takes one turn, from the bucket `from`, and returns the bucket at which the next must begin.
    pub fn lift_versions(
        &mut self,
        below: Epoch,
        ballot: Epoch,
        from: u16,
        shard: ShardId,
        log: &dyn Log,
    ) -> Option<u16> {
        take_turn(self.settings(), from, |bucket| {
            let lifted: Vec<Record> = (self.proven.records(bucket))
                .filter(|record| record.tag().version > 0 && record.tag().epoch < below)
                .map(|record| record.lifted(ballot))
                .collect();
            lifted.iter().for_each(|record| self.learn(record, true, shard, log));
            self.proven.bucket_len(bucket)
        })
    }

    /// Undoes the lifts of salvages that were never vouched for. Nobody has read those records,
    /// and one may stand above a complete record that its salvage did not see. So may a write of another
    /// history, which is dropped. It takes turns as a lift does.
    pub fn lower_versions(
        &mut self,
        abandoned: &Abandoned,
        from: u16,
        shard: ShardId,
        log: &dyn Log,
    ) -> Option<u16> {
        if abandoned.salvages.is_empty() && abandoned.epochs.is_empty() {
            return None;
        }
        let is_abandoned = |record: &Record| {
            let epoch = &record.tag().epoch;
            // A reset that such a salvage added stays, since the record that it replaced is gone.
            (record.is_lifted() && abandoned.salvages.contains(epoch))
                || abandoned.epochs.iter().any(|it| it.contains(epoch))
        };
        take_turn(self.settings(), from, |bucket| {
            let work = self.cached.bucket_len(bucket);
            let records = self.cached.bucket(bucket).map(|register| register.newest());
            for record in Vec::from_iter(records.filter(|it| is_abandoned(it)).cloned()) {
                let lowered =
                    successors(record.lowered(), Record::lowered).find(|it| !is_abandoned(it));
                self.cached.remove(record.key());
                if let Some(lowered) = &lowered {
                    self.cached.insert(lowered, true);
                }
                self.logged.replace(&record, lowered, shard, log);
            }
            work
        })
    }

    /// Takes one turn at making what is proven the whole state, in memory and on disk, and says whether it is.
    #[must_use]
    pub fn conclude(&mut self, shard: ShardId, log: &dyn Log) -> bool {
        let is_done = self.update_cache(|rebuild, bucket| {
            let work = rebuild.work_to_merge(bucket);
            if !rebuild.cached.has_same_tags(&rebuild.proven, bucket) {
                rebuild.take_unproven_off_disk(bucket, shard, log);
            }
            rebuild.cached.copy_bucket(&rebuild.proven, bucket);
            work
        });
        if is_done {
            (self.cached, self.on_disk) = (self.proven.clone(), None);
        }
        is_done
    }

    fn take_unproven_off_disk(&mut self, bucket: u16, shard: ShardId, log: &dyn Log) {
        for register in self.cached.bucket(bucket) {
            let proven = self.proven.newest(register.key());
            if register.newest().tag() > Tag::of(proven) {
                self.logged.replace(register.newest(), proven.cloned(), shard, log);
            }
        }
    }

    /// Takes a turn from the first bucket, and says whether it reached the last. So a bucket that is done must be no work.
    fn update_cache(&mut self, mut work: impl FnMut(&mut Rebuild, u16) -> usize) -> bool {
        self.on_disk = Some(self.usage_on_disk());
        take_turn(self.settings(), 0, |bucket| work(self, bucket)).is_none()
    }

    fn work_to_merge(&self, bucket: u16) -> usize {
        let cached = self.cached.bucket_len(bucket);
        let is_free = cached == 0 || self.cached.shares_bucket(&self.proven, bucket);
        if is_free { 0 } else { cached + self.proven.bucket_len(bucket) }
    }

    pub fn settings(&self) -> Arc<Settings> {
        Arc::clone(self.cached.settings())
    }

    pub fn is_flushed(&self, log: &dyn Log) -> bool {
        log.durable() >= self.logged.position
    }

    /// The state, after [`Rebuild::conclude`].
    pub fn take_proven(&mut self) -> Table {
        self.proven.take()
    }
}

/// Works on the buckets in order, and returns the one at which the next turn must begin. `work` says
/// how many registers it has been through.
pub(super) fn take_turn(
    settings: Arc<Settings>,
    from: u16,
    mut work: impl FnMut(u16) -> usize,
) -> Option<u16> {
    let mut registers = 0;
    for bucket in from..settings.buckets {
        if registers >= PAGES_IN_A_TURN * settings.page_keys {
            return Some(bucket);
        }
        registers += work(bucket);
    }
    None
}

impl Target for Rebuild {
    fn known(&self) -> &Table {
        &self.proven
    }

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log) {
        let (cached, proven) = (self.cached.newest(record.key()), self.proven.newest(record.key()));
        let held = Tag::of(cached).max(Tag::of(proven));
        let superseded = proven.filter(|proven| proven.outranks(cached)).or(cached).map(Usage::of);
        if self.proven.insert(record, is_settled) && record.outranks(cached) {
            let before = self.usage_on_disk();
            self.on_disk = Some(before + Usage::of(record) - superseded.unwrap_or_default());
            if self.may_defer && log.defer(shard) {
                self.logged.note(record.key(), held, record.tag());
            } else {
                self.logged.keep(record, held, shard, log);
            }
        }
    }

    fn learn_limits(&mut self, limits: Limits) {
        self.limits.raise_to(limits);
    }

    fn reuse_bucket(&mut self, bucket: u16, theirs: Fingerprint) -> bool {
        let matches = self.cached.bucket_matches(bucket, theirs);
        if matches {
            self.proven.adopt_bucket(&self.cached, bucket);
        }
        matches
    }

    fn reusable(&self, key: &[u8], tag: Tag) -> Option<Record> {
        [&self.proven, &self.cached]
            .into_iter()
            .find_map(|table| table.whole_record(key, tag))
            .cloned()
    }
}
