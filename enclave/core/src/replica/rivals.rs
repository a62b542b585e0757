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
//!
//! Sources that have not opened the latest epoch in sight stay out of the union. They supply only the records
//! of that epoch or later, and the values of bare tags.

use super::rebuild::{Rebuild, next_step, take_turn};
use super::transfer::Target;
use crate::table::Table;
use crate::table::register::Register;
use crate::{Epoch, HashRange, Key, Limits, Log, NodeId, Parts, Record, ShardId, Tag};

#[derive(Clone, Hash)]
pub(super) struct Rivals {
    sources: Vec<NodeId>,
    /// The latest epoch that a source has served in, unless they all have.
    latest: Option<Epoch>,
    /// The part of the union that stays off the disk until the last look has ended. It would take the
    /// place of a higher version there, which a salvage that was cut short would then have destroyed.
    held_back: Table,
    /// By the present look, unless that is the first, which makes the union.
    found: Option<Table>,
    /// The next position to be judged at the end of the present look, and what those before it have shown.
    judging: Option<u64>,
    may_have_rivals: bool,
    /// The next position of `held_back` to be put on the disk, after the last look.
    releasing: Option<u64>,
}

pub(super) enum Ending {
    Unfinished,
    LookAgain(Vec<NodeId>),
    /// The rebuild has now proven the outcome.
    Proven,
}

/// Where a salvage's transfers put what they learn.
pub(super) struct Look<'a> {
    pub rebuild: &'a mut Rebuild,
    pub rivals: &'a mut Rivals,
}

impl Rivals {
    pub fn new(sources: Vec<NodeId>, latest: Option<Epoch>, rebuild: &Rebuild) -> Rivals {
        Rivals {
            sources,
            latest,
            held_back: Table::new(rebuild.proven().settings()),
            found: None,
            judging: Some(0),
            may_have_rivals: latest.is_some(),
            releasing: Some(0),
        }
    }

    /// Each source must then be gone through whole, since nothing that one gives is compared with the next.
    pub fn is_further_look(&self) -> bool {
        self.found.is_some()
    }

    pub fn tables_mut(&mut self) -> impl Iterator<Item = &mut Table> {
        self.found.iter_mut().chain([&mut self.held_back])
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.found.iter().chain([&self.held_back])
    }
}

impl Look<'_> {
    /// Takes one turn at ending a look.
    pub fn end(&mut self, shard: ShardId, log: &dyn Log) -> Ending {
        if let Some(from) = self.rivals.judging {
            self.rivals.judging = take_turn(self.rebuild.settings(), from, |it| self.judge(it));
        }
        if self.rivals.judging.is_some() {
            return Ending::Unfinished;
        }
        if std::mem::take(&mut self.rivals.may_have_rivals) {
            self.rivals.found = Some(Table::new(self.rebuild.proven().settings()));
            self.rivals.judging = Some(0);
            return Ending::LookAgain(self.rivals.sources.clone());
        }
        if let Some(from) = self.rivals.releasing {
            self.rivals.releasing = take_turn(self.rebuild.settings(), from, |from| {
                let (range, work) = next_step(from, &self.rivals.held_back, &[]);
                for register in self.rivals.held_back.range(range) {
                    self.rebuild.learn(&register.newest(), true, shard, log);
                }
                (range, work)
            });
        }
        self.rivals.releasing.map_or(Ending::Proven, |_| Ending::Unfinished)
    }

    /// Finds whether the next range calls for another look.
    fn judge(&mut self, from: u64) -> (HashRange, usize) {
        let others = Vec::from_iter(self.rivals.tables().chain([self.rebuild.cached()]));
        let (range, _) = next_step(from, self.rebuild.proven(), &others);
        let mut found = self.rivals.found.take();
        self.rivals.may_have_rivals |= match &mut found {
            Some(found) => self.put_in_place(found, range),
            None => {
                let union = [self.rebuild.proven(), &self.rivals.held_back];
                union
                    .iter()
                    .any(|it| it.of_epochs(range, |_, is_lifted| is_lifted).next().is_some())
            }
        };
        self.rivals.found = found;
        (range, self.rebuild.proven().range_len(range) + self.rivals.held_back.range_len(range))
    }

    /// Adds the rivals that this member has, and has each record yield. Says whether any did.
    fn put_in_place(&mut self, found: &mut Table, range: HashRange) -> bool {
        // No record is its own rival, so only those count that may not be the union's.
        let tables = [self.rebuild.cached(), self.rebuild.proven()];
        let contested =
            self.rivals.held_back.range(range).chain(self.rebuild.proven().bare_tags(range));
        let contested = contested.flat_map(|it| tables.map(|table| table.get(it.key()))).flatten();
        let own = self.rebuild.differing(range).map(|it| it.0).chain(contested);
        for register in own.filter(|it| self.is_rival(it.key(), it.rank())) {
            found.insert(&register.newest(), true);
        }
        for rival in found.range(range).map(|it| it.newest()) {
            let epoch = self.best(rival.key()).map_or(self.horizon(), |it| it.newest_tag()).epoch;
            let is_lifted = rival.tag().epoch >= epoch;
            let lifted = if is_lifted { rival } else { rival.lifted(epoch) };
            self.rivals.held_back.insert(&lifted, true);
        }
        found.range_len(range) > 0
    }

    fn horizon(&self) -> Tag {
        self.rebuild.proven().horizon()
    }

    fn best(&self, key: &[u8]) -> Option<Register<'_>> {
        let both = [self.rebuild.proven(), &self.rivals.held_back];
        both.into_iter().filter_map(|table| table.get(key)).max_by_key(|it| it.rank())
    }

    fn must_hold_back(&self, key: &[u8], tag: Tag) -> bool {
        tag.version < self.rebuild.cached().newest_tag(key).version
    }

    fn is_rival(&self, key: &[u8], rank @ (tag, _): (Tag, bool)) -> bool {
        let best = self.best(key);
        let held @ (in_force, _) = best.as_ref().map_or((self.horizon(), true), |it| it.rank());
        if let Some(latest) = self.rivals.latest {
            return rank > held && (tag.epoch >= latest || tag == in_force);
        }
        let best =
            best.filter(|it| it.packed().is_lifted() && it.newest_tag().version < tag.version);
        best.map(|it| it.newest()).is_some_and(|best| best.first_tag() < tag)
    }
}

impl Target for Look<'_> {
    fn begin(&mut self, limits: Limits) {
        if self.rivals.found.is_none() {
            self.rebuild.begin(limits);
        }
    }

    /// A further look needs nothing that is in the union, since it judges this member's own records too.
    fn compared(&self) -> &Table {
        self.rebuild.proven()
    }

    fn has_unconfirmed(&self) -> bool {
        self.rebuild.has_unconfirmed()
    }

    fn confirm(&mut self, range: HashRange, except: &[Key]) {
        self.rebuild.confirm(range, except);
    }

    fn believes_horizons(&self) -> bool {
        self.rivals.found.is_none()
    }

    fn take_horizon(&mut self, horizon: Tag, shard: ShardId, log: &dyn Log) {
        self.rebuild.take_horizon(horizon, shard, log);
    }

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log) {
        let (key, tag) = (record.key(), record.tag());
        let is_rival = self.rivals.is_further_look() && self.is_rival(key, record.rank());
        if let Some(found) = &mut self.rivals.found {
            if is_rival {
                found.insert(record, true);
            }
        } else if self.must_hold_back(key, tag) {
            let absent = self.rebuild.hold_place(key);
            absent.iter().chain([record]).for_each(|it| _ = self.rivals.held_back.insert(it, true));
        } else {
            self.rebuild.learn(record, is_settled, shard, log);
        }
    }

    fn learn_settled(&mut self, records: &[Parts], shard: ShardId, log: &dyn Log) {
        let is_further_look = self.rivals.is_further_look();
        if !is_further_look && !records.iter().any(|it| self.must_hold_back(it.key, it.tag)) {
            return self.rebuild.learn_settled(records, shard, log);
        }
        for record in records {
            if !is_further_look || self.is_rival(record.key, record.rank()) {
                self.learn(&record.assemble(), true, shard, log);
            }
        }
    }
}
