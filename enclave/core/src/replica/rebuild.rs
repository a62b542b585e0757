//! Building a table from what peers say, with the disk as no more than a cache.

use std::iter::successors;
use std::sync::Arc;

use super::logged::Logged;
use super::range_set::RangeSet;
use super::transfer::Target;
use crate::table::Table;
use crate::table::register::{Register, Summary};
use crate::{
    Abandoned, Content, Entry, Epoch, HashRange, Key, Limits, Log, Parts, Prefixes, Record,
    Settings, ShardId, Tag, Usage,
};

/// To share a segment, and free the one that it replaces, is work for each page, which holds about this many records.
const SHARING_SPEEDUP: usize = 64;

/// The disk holds, for each register, the higher of its `cached` and `proven` records.
#[derive(Clone, Hash)]
pub(super) struct Rebuild {
    /// Unverified. Every record from the disk is marked settled, which is the likeliest match for a peer's
    /// digest; it reaches `proven` as settled only if a peer says so.
    cached: Table,
    /// It begins as a copy of the cache, with which it shares its memory. A peer then confirms each range,
    /// and what that peer lacks is taken out.
    proven: Table,
    /// The ranges in which `proven` is still only that copy. `None` until it has been made.
    unconfirmed: Option<RangeSet>,
    /// `None` while that is the usage of `cached`.
    on_disk: Option<Usage>,
    /// The position at which [`Rebuild::conclude`] takes its next turn.
    concluded_to: u64,
    /// The same for [`Rebuild::update_cache`].
    updated_to: Option<u64>,
    pub logged: Logged,
    /// Only a recovery leaves records to a checkpoint.
    pub may_defer: bool,
    pub limits: Limits,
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
            unconfirmed: None,
            on_disk: None,
            concluded_to: 0,
            updated_to: Some(0),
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

    pub fn tables_mut(&mut self) -> Vec<&mut Table> {
        vec![&mut self.cached, &mut self.proven]
    }

    /// Counts each register once, by its higher record.
    pub fn usage_on_disk(&self) -> Usage {
        self.on_disk.unwrap_or_else(|| self.cached.usage())
    }

    /// Moves everything out as it is.
    pub fn take(&mut self) -> Rebuild {
        let empty = Rebuild::new(Table::new(self.cached.settings()), self.logged);
        Rebuild { may_defer: false, concluded_to: 0, ..std::mem::replace(self, empty) }
    }

    /// Takes one turn at moving what is proven back into the cache, and says whether that is done.
    #[must_use]
    pub fn restart(&mut self) -> bool {
        self.on_disk = Some(self.usage_on_disk());
        // What is done has left `proven`, so each turn can begin at the beginning.
        let rest = take_turn(self.settings(), 0, |from| {
            let (range, work) = next_step(from, &self.proven, &[]);
            self.cached.adopt_range(&self.proven, range);
            self.proven.clear_range(range);
            (range, work)
        });
        let is_done = rest.is_none();
        if is_done {
            self.cached.set_horizon(self.logged.stamp.horizon);
            *self = Rebuild {
                may_defer: self.may_defer,
                ..Rebuild::new(self.cached.take(), self.logged)
            };
        }
        is_done
    }

    /// Takes one turn at bringing the cache up to date where a peer has confirmed it. That frees the
    /// records that were replaced, which from a very old disk would be a second copy of the shard.
    pub fn update_cache(&mut self) {
        let mut registers = 0;
        while let (Some(from), Some(unconfirmed)) = (self.updated_to, &self.unconfirmed)
            && registers < self.cached.settings().segment_keys()
            && let (range, work) = next_step(from, &self.proven, &[&self.cached])
            && !unconfirmed.overlaps(range)
        {
            registers += work / SHARING_SPEEDUP;
            if self.cached.range_len(range) > 0 && !self.cached.has_same_tags(&self.proven, range) {
                let unproven = self.unproven(range);
                // To put many back splits the segments, and the two tables then share nothing.
                if unproven.len() <= self.cached.range_len(range).div_ceil(2) {
                    self.on_disk = Some(self.usage_on_disk());
                    self.cached.copy_range(&self.proven, range);
                    unproven.iter().for_each(|record| _ = self.cached.insert(record, true));
                }
                registers += work;
            }
            self.updated_to = range.next();
        }
    }

    /// The same for a union, to which each source may add anywhere. So it goes round and round.
    pub fn update_cache_again(&mut self) {
        self.updated_to.get_or_insert(0);
        self.update_cache();
    }

    /// Accepts the whole disk, on the operator's word.
    pub fn trust_cache(&mut self) {
        self.proven.adopt(&self.cached);
        self.proven.set_horizon(self.cached.horizon());
        self.unconfirmed = Some(RangeSet::default());
    }

    /// For a salvage that does not go by this disk's horizon. The disk keeps it until that concludes.
    pub fn doubt_horizon(&mut self) {
        self.cached.set_horizon(Tag::NONE);
    }

    /// Replaces each proven register that an erasure matches by a plain tombstone in its epoch, as a reset would.
    /// A later record outranks that. It takes one turn, from the position `from`, and returns the position at which
    /// the next must begin.
    pub fn erase(
        &mut self,
        erasures: &[(Epoch, Prefixes)],
        from: u64,
        shard: ShardId,
        log: &dyn Log,
    ) -> Option<u64> {
        (!erasures.is_empty()).then_some(())?;
        take_turn(self.settings(), from, |from| {
            let (range, work) = next_step(from, &self.proven, &[]);
            let tombstones = self.proven.range(range).filter_map(|it| {
                let (epoch, _) = erasures.iter().rfind(|(_, erased)| erased.matches(it.key()))?;
                Some(Record::tombstone(it.key(), Tag::of_reset(*epoch, 0)))
            });
            for tombstone in Vec::from_iter(tombstones) {
                self.learn(&tombstone, true, shard, log);
            }
            (range, work)
        })
    }

    /// Drops the records and the horizon of another history. It also undoes what an earlier release lifted in a salvage
    /// that it never vouched for, since that may stand above a complete record. It takes turns as an erasure does.
    pub fn lower_versions(
        &mut self,
        abandoned: &Abandoned,
        from: u64,
        shard: ShardId,
        log: &dyn Log,
    ) -> Option<u64> {
        if abandoned.salvages.is_empty() && abandoned.epochs.is_empty() {
            return None;
        }
        let is_abandoned = |epoch, is_lifted| {
            // A reset that such a salvage added stays, since the record that it replaced is gone.
            (is_lifted && abandoned.salvages.contains(&epoch))
                || abandoned.epochs.iter().any(|it| it.contains(&epoch))
        };
        if is_abandoned(self.cached.horizon().epoch, false) {
            self.cached.set_horizon(Tag::NONE);
            self.logged.set_horizon(Tag::NONE, shard, log);
        }
        let has_horizon = self.cached.horizon() != Tag::NONE;
        take_turn(self.settings(), from, |from| {
            let (range, work) = next_step(from, &self.cached, &[]);
            let registers = self.cached.of_epochs(range, is_abandoned);
            for record in Vec::from_iter(registers.map(|it| it.newest())) {
                let lowered = successors(record.lowered(), Record::lowered)
                    .find(|it| !is_abandoned(it.tag().epoch, it.is_lifted()));
                // The record that it replaced may be live, so the horizon must not stand for this key.
                let lowered = lowered
                    .or_else(|| has_horizon.then(|| Record::tombstone(record.key(), Tag::LOWEST)));
                self.cached.remove(record.key());
                if let Some(lowered) = &lowered {
                    self.cached.insert(lowered, true);
                }
                self.logged.replace(&record, lowered, shard, log);
            }
            (range, work)
        })
    }

    /// Takes one turn at making what is proven the whole state, in memory and on disk, and says whether it is.
    #[must_use]
    pub fn conclude(&mut self, shard: ShardId, log: &dyn Log) -> bool {
        assert!(!self.has_unconfirmed(), "a transfer covers every range");
        self.on_disk = Some(self.usage_on_disk());
        // Before any tombstone leaves the disk. The cache keeps its own, since it may lack keys that the disk has.
        let horizon = self.proven.horizon();
        self.logged.set_horizon(horizon.max(self.logged.stamp.horizon), shard, log);
        let rest = take_turn(self.settings(), self.concluded_to, |from| {
            let (range, work) = next_step(from, &self.proven, &[&self.cached]);
            let differs =
                self.cached.range_len(range) > 0 && !self.cached.has_same_tags(&self.proven, range);
            if differs {
                self.take_unproven_off_disk(range, shard, log);
            }
            self.cached.copy_range(&self.proven, range);
            (range, if differs { work } else { work / SHARING_SPEEDUP })
        });
        self.concluded_to = rest.unwrap_or(0);
        if rest.is_none() {
            (self.cached, self.on_disk) = (self.proven.clone(), None);
            self.logged.set_horizon(horizon, shard, log);
        }
        rest.is_none()
    }

    /// A disk that is behind does not match its stamp, so a power cut would cost it every delete that its horizon stands for.
    fn can_defer(&self) -> bool {
        self.may_defer && self.logged.stamp.horizon == Tag::NONE
    }

    /// Counts a record that has replaced the `held` one among those that are proven, unless the cache has a higher.
    /// Says whether the caller must append it, with the stamp as it is now.
    #[must_use]
    fn on_proven(
        &mut self,
        record: &Parts,
        held: Option<Summary>,
        shard: ShardId,
        log: &dyn Log,
    ) -> bool {
        let on_disk = held.max(self.cached.get(record.key).map(|it| it.summary()));
        let is_new = on_disk.is_none_or(|it| record.rank() > it.rank);
        if is_new {
            let superseded = on_disk.map(|it| Usage::of_one(it.size_bytes)).unwrap_or_default();
            self.on_disk =
                Some(self.usage_on_disk() + Usage::of_one(record.size_bytes()) - superseded);
            self.logged.note(record.key, Summary::tag_of(on_disk), record.tag);
        }
        is_new && !(self.can_defer() && log.defer(shard))
    }

    /// A peer that missed a delete must not bring the value back, in memory or on the disk. So a key that is
    /// absent above `record` first gets its tombstone again. False if that leaves nothing to learn.
    fn put_back(&mut self, record: &Record, shard: ShardId, log: &dyn Log) -> bool {
        let key = record.key();
        let is_absent = |table: &Table| record.tag() < table.horizon() && table.get(key).is_none();
        if is_absent(&self.proven) {
            self.learn(&Record::tombstone(key, self.proven.horizon()), true, shard, log);
            return false;
        }
        if is_absent(&self.cached) && self.proven.get(key).is_none() {
            let tombstone = Record::tombstone(key, self.cached.horizon());
            self.on_disk = Some(self.usage_on_disk() + Usage::of_one(tombstone.size_bytes()));
            self.cached.insert(&tombstone, true);
            self.logged.keep(&tombstone, Tag::NONE, shard, log);
        }
        true
    }

    fn take_unproven_off_disk(&mut self, range: HashRange, shard: ShardId, log: &dyn Log) {
        let horizon = self.proven.horizon();
        for record in self.unproven(range) {
            // Until its checkpoint, such a disk has no horizon to stand for the key.
            if log.is_behind(shard)
                && horizon != Tag::NONE
                && self.proven.get(record.key()).is_none()
            {
                self.proven.insert(&Record::tombstone(record.key(), horizon), true);
            }
            self.logged.replace(&record, self.proven.newest(record.key()), shard, log);
        }
    }

    /// The cached records that are above what is proven.
    fn unproven(&self, range: HashRange) -> Vec<Record> {
        let differs = |part: &HashRange| !self.cached.has_same_tags(&self.proven, *part);
        let bits = (self.cached.range_len(range) / self.settings().leaf_keys()).checked_ilog2();
        let parts = range.split(bits.filter(|_| differs(&range)).map_or(0, |bits| bits as u8 + 1));
        let unproven = parts.filter(differs).flat_map(|part| {
            // Both are in the same order, so a key needs a lookup only after one that the other lacks.
            let mut proven = self.proven.range(part).peekable();
            self.cached.range(part).filter(move |cached| {
                let next = proven.next_if(|it| it.key() == cached.key()).map(|it| it.newest_tag());
                cached.newest_tag() > next.unwrap_or_else(|| self.proven.newest_tag(cached.key()))
            })
        });
        unproven.map(|it| it.newest()).collect()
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

/// Takes steps in hash order, and returns the position at which the next turn must begin. Each `step` says which
/// range it has dealt with, and how many registers it has been through.
///
/// A turn holds the shard's lock, and a node answers no survey until it has had that.
pub(super) fn take_turn(
    settings: Arc<Settings>,
    mut from: u64,
    mut step: impl FnMut(u64) -> (HashRange, usize),
) -> Option<u64> {
    let mut registers = 0;
    while registers < settings.segment_keys() {
        let (range, work) = step(from);
        (from, registers) = (range.next()?, registers + work);
    }
    Some(from)
}

/// The range for a step that begins at `from`, and how many registers the tables have there. It is a segment of
/// `table` or a gap, unless one of the `others` has more than a turn's work in that.
pub(super) fn next_step(from: u64, table: &Table, others: &[&Table]) -> (HashRange, usize) {
    let (widest, most) = (table.range_at(from, usize::MAX), table.settings().segment_keys());
    let range = HashRange::widest_at(from, |range| {
        widest.covers(range) && others.iter().all(|it| it.range_len(range) <= most)
    });
    (range, others.iter().chain([&table]).map(|it| it.range_len(range)).sum())
}

impl Target for Rebuild {
    fn begin(&mut self, limits: Limits) {
        self.limits.raise_to(limits);
        if self.unconfirmed.is_none() {
            (self.proven, self.unconfirmed) = (self.cached.clone(), Some(RangeSet::all()));
            self.proven.set_horizon(Tag::NONE);
        }
    }

    fn expect(&self, usage: Usage, shard: ShardId, log: &dyn Log) {
        if self.can_defer() && usage.bytes / 2 > self.usage_on_disk().bytes {
            log.expect_shard(shard, usage.bytes);
        }
    }

    fn compared(&self) -> &Table {
        &self.proven
    }

    fn has_unconfirmed(&self) -> bool {
        self.unconfirmed.as_ref().is_some_and(|it| !it.is_empty())
    }

    fn confirm(&mut self, range: HashRange, except: &[Key]) {
        let Some(unconfirmed) = &mut self.unconfirmed else { return };
        for key in except {
            if unconfirmed.contains(self.proven.position(key)) {
                self.proven.remove(key);
            }
        }
        unconfirmed.remove(range);
    }

    /// The key counts as deleted at that horizon. If its cached value stayed until the end, a disk that had missed many
    /// deletes would be a second copy of the shard.
    fn on_absent(&mut self, key: &[u8], horizon: Tag, shard: ShardId, log: &dyn Log) {
        let is_outdated =
            |it: Register| it.newest_tag() < horizon && it.content() == Content::Value;
        if self.may_defer
            && self.cached.get(key).is_some_and(is_outdated)
            && self.proven.get(key).is_none()
        {
            let tombstone = Record::tombstone(key, horizon);
            if self.on_proven(&tombstone.parts(), None, shard, log) {
                self.logged.append(Entry::Keep(tombstone.clone()), shard, log);
            }
            self.cached.insert(&tombstone, true);
        }
    }

    fn take_horizon(&mut self, horizon: Tag, _: ShardId, _: &dyn Log) {
        self.proven.set_horizon(horizon.max(self.proven.horizon()));
    }

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log) {
        if !self.put_back(record, shard, log) {
            return;
        }
        let whole = record.is_bare().then(|| self.cached.whole_record(record.key(), record.tag()));
        let record = whole.as_ref().and_then(Option::as_ref).unwrap_or(record);
        let held = self.proven.get(record.key()).map(|it| it.summary());
        if self.proven.insert(record, is_settled).is_some()
            && self.on_proven(&record.parts(), held, shard, log)
        {
            self.logged.append(Entry::Keep(record.clone()), shard, log);
        }
    }

    fn learn_settled(&mut self, records: &[Parts], shard: ShardId, log: &dyn Log) {
        let horizon = self.proven.horizon().max(self.cached.horizon());
        if records.iter().any(|it| it.content == Content::Bare || it.tag < horizon) {
            return records.iter().for_each(|it| self.learn(&it.assemble(), true, shard, log));
        }
        let (mut proven, mut kept) = (self.proven.take(), Vec::new());
        proven.insert_settled(records, |record, held| {
            if self.on_proven(record, held, shard, log) {
                kept.push((record, self.logged.stamp));
            }
        });
        self.proven = proven;
        if !kept.is_empty() {
            self.logged.position = log.append_kept(shard, &kept);
        }
    }
}
