//! Building a table from what peers say, with the disk as no more than a cache.

use super::transfer::Target;
use crate::table::Table;
use crate::{Entry, Epoch, Fingerprint, Key, Log, Position, Record, ShardId, Tag, Usage};

/// A turn at lifting or lowering ends with the bucket in which it has changed this many pages' worth of
/// records. It holds the shard's lock, and a node answers no survey until it has had that.
const PAGES_IN_A_TURN: usize = 16;

/// The disk holds, for each register, the higher of its `cached` and `proven` records.
#[derive(Clone, Hash)]
pub(super) struct Rebuild {
    /// Unverified. Every record is marked settled, which is the likeliest match for a peer's
    /// digest; it reaches `proven` as settled only if a peer says so.
    cached: Table,
    proven: Table,
    /// The proven records that are the higher, and the cached ones that those have superseded.
    gained: Usage,
    superseded: Usage,
    logged: Position,
}

impl Rebuild {
    /// `table` is on disk once the log is durable up to `logged`.
    pub fn new(mut table: Table, logged: Position) -> Rebuild {
        for record in table.select_unsettled(|_| true) {
            table.insert(&record, true);
        }
        let (gained, superseded) = Default::default();
        Rebuild { proven: Table::new(table.settings()), cached: table, gained, superseded, logged }
    }

    pub fn cached(&self) -> &Table {
        &self.cached
    }

    pub fn proven(&self) -> &Table {
        &self.proven
    }

    /// Counts each register once, by its higher record.
    pub fn usage_on_disk(&self) -> Usage {
        self.cached.usage() + self.gained - self.superseded
    }

    /// Moves everything into a new rebuild in which nothing is proven.
    pub fn restart(&mut self) -> Rebuild {
        self.cached.adopt(&self.proven);
        Rebuild::new(self.cached.take(), self.logged)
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
        let mut changed = 0;
        for bucket in from..self.proven.settings().buckets {
            if self.is_a_turn(changed) {
                return Some(bucket);
            }
            let records = self.proven.bucket(bucket).map(|register| register.newest());
            let lifted: Vec<Record> = records
                .filter(|record| record.tag().version > 0 && record.tag().epoch < below)
                .map(|record| record.lifted(ballot))
                .collect();
            lifted.iter().for_each(|record| self.learn(record, true, shard, log));
            changed += lifted.len();
        }
        None
    }

    /// Undoes the lifts of salvages that were never vouched for. Nobody has read those records,
    /// and one may stand above a complete record that its salvage did not see. It takes turns as a lift does.
    pub fn lower_versions(
        &mut self,
        abandoned: &[Epoch],
        from: u16,
        shard: ShardId,
        log: &dyn Log,
    ) -> Option<u16> {
        if abandoned.is_empty() {
            return None;
        }
        let mut changed = 0;
        for bucket in from..self.cached.settings().buckets {
            if self.is_a_turn(changed) {
                return Some(bucket);
            }
            let records = self.cached.bucket(bucket).map(|register| register.newest());
            let lowered: Vec<Record> = records
                .filter(|record| abandoned.contains(&record.tag().epoch))
                .filter_map(Record::lowered)
                .collect();
            changed += lowered.len();
            for record in lowered {
                self.cached.remove(record.key());
                self.cached.insert(&record, true);
                self.logged =
                    log.append(shard, Entry::Replace(Key::new(record.key()), Some(record)));
            }
        }
        None
    }

    fn is_a_turn(&self, records: usize) -> bool {
        records >= PAGES_IN_A_TURN * self.cached.settings().page_keys
    }

    /// Makes what is proven the whole state, in memory and on disk.
    pub fn conclude(&mut self, shard: ShardId, log: &dyn Log) {
        let buckets = 0..self.cached.settings().buckets;
        for bucket in buckets.filter(|&it| !self.cached.has_same_tags(&self.proven, it)) {
            for register in self.cached.bucket(bucket) {
                let proven = self.proven.newest(register.key());
                if register.newest().tag() > Tag::of(proven) {
                    let entry = Entry::Replace(Key::new(register.key()), proven.cloned());
                    self.logged = log.append(shard, entry);
                }
            }
        }
        self.cached = self.proven.take();
        (self.gained, self.superseded) = Default::default();
    }

    pub fn is_flushed(&self, log: &dyn Log) -> bool {
        log.durable() >= self.logged
    }

    /// The state, after [`Rebuild::conclude`].
    pub fn take_concluded(&mut self) -> Table {
        self.cached.take()
    }

    pub fn take_proven(&mut self) -> Table {
        self.proven.take()
    }
}

impl Target for Rebuild {
    fn known(&self) -> &Table {
        &self.proven
    }

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log) {
        let (cached, proven) = (self.cached.newest(record.key()), self.proven.newest(record.key()));
        let gained_before = proven.filter(|proven| proven.outranks(cached)).map(Usage::of);
        if self.proven.insert(record, is_settled) && record.outranks(cached) {
            self.gained = self.gained + Usage::of(record) - gained_before.unwrap_or_default();
            let superseded = cached.filter(|_| gained_before.is_none()).map(Usage::of);
            self.superseded = self.superseded + superseded.unwrap_or_default();
            self.logged = log.append(shard, Entry::Keep(record.clone()));
        }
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
