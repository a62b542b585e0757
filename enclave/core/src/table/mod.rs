//! A shard's registers, in the order of a keyed hash, with digests that let two replicas find where they differ.
//!
//! A key's hash is its *position*. The [`directory`] divides the positions among segments of a few thousand
//! registers. A [`segment`] has its records [`packed`] into [`pages`], behind a sorted [`index`].

mod bulk;
#[cfg(debug_assertions)]
pub mod counts;
mod digest;
mod directory;
mod entries;
pub(crate) mod held;
mod holes;
mod index;
mod lanes;
#[cfg(any(test, feature = "fuzzing"))]
mod model;
mod packed;
mod pages;
mod prefetch;
mod range;
mod ranges;
pub(crate) mod register;
mod segment;
#[cfg(test)]
pub(crate) mod tests;
mod under_way;
mod usage;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

pub(crate) use digest::position;
pub use digest::{Digest, Fingerprint};
use digest::{Digests, Secrets, Totals};
use directory::Directory;
#[cfg(feature = "fuzzing")]
pub use model::check_table;
pub(crate) use packed::Packed;
pub use prefetch::{PREFETCH_KEYS, Visit};
pub(crate) use prefetch::{RECORD_BYTES, fetch, fetch_next, fetch_shared, fetch_start, prefetch};
pub use range::HashRange;
use segment::{Segment, Slot};
use under_way::UnderWay;
pub use usage::Usage;

use crate::table::register::{Pending, Register};
use crate::{Epoch, Parts, Record, Settings, Tag};

/// A segment is split beyond this size, or beyond [`Settings::segment_keys`].
const SEGMENT_BYTES: usize = 1 << 20;

/// Copies share their segments until one is changed, and most of its pages even then.
#[derive(Clone)]
pub(crate) struct Table {
    settings: Arc<Settings>,
    secrets: Secrets,
    segments: Directory,
    under_way: UnderWay,
    highest_epoch: Epoch,
    written_epoch: Epoch,
    /// See [`crate::protocol::horizon`]. Whoever inserts a record below it must first see to the key's absence.
    horizon: Tag,
}

impl Table {
    pub fn new(settings: &Arc<Settings>) -> Table {
        Table {
            settings: Arc::clone(settings),
            secrets: Secrets::new(settings),
            segments: Directory::default(),
            under_way: UnderWay::default(),
            highest_epoch: 0,
            written_epoch: 0,
            horizon: Tag::NONE,
        }
    }

    pub fn settings(&self) -> &Arc<Settings> {
        &self.settings
    }

    /// Works its digests out again under these settings' key. Its order stays as it is.
    pub fn rekey(&mut self, settings: &Arc<Settings>) {
        assert!(settings.position_key == self.settings.position_key, "the order is fixed");
        (self.settings, self.secrets) = (Arc::clone(settings), Secrets::new(settings));
        let all = self.segments.overlapping(0..=u64::MAX);
        for first in Vec::from_iter(all.map(|it| it.range.first())) {
            self.segments.update(first, |segment| segment.rekey(&self.secrets, &self.under_way));
        }
        for unsettled in self.under_way.iter_mut() {
            unsettled.digests = self.secrets.digests_of(Some(unsettled.pending.newest()));
        }
    }

    /// Moves the registers out, and leaves this table empty.
    pub fn take(&mut self) -> Table {
        std::mem::replace(self, self.emptied())
    }

    /// As [`Table::new`], which takes longer.
    fn emptied(&self) -> Table {
        let (segments, under_way, highest_epoch, written_epoch) = Default::default();
        let horizon = Tag::NONE;
        let (settings, secrets) = (Arc::clone(&self.settings), self.secrets.clone());
        Table { settings, secrets, segments, under_way, highest_epoch, written_epoch, horizon }
    }

    /// Where a key comes in hash order, on every member.
    pub fn position(&self, key: &[u8]) -> u64 {
        self.secrets.position(key)
    }

    pub fn get(&self, key: &[u8]) -> Option<Register<'_>> {
        (self.totals().registers > 0).then(|| self.at(self.position(key), key))?
    }

    pub fn newest(&self, key: &[u8]) -> Option<Record> {
        self.get(key).map(|register| register.newest())
    }

    /// [`Tag::NONE`] for a key that it lacks.
    pub fn newest_tag(&self, key: &[u8]) -> Tag {
        self.get(key).map_or(Tag::NONE, |register| register.newest_tag())
    }

    /// The record with this tag, unless it is bare.
    pub fn whole_record(&self, key: &[u8], tag: Tag) -> Option<Record> {
        self.get(key)?.find(tag).filter(|record| !record.is_bare())
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.secrets.fingerprint(self.totals().digests.hidden)
    }

    /// Covers the horizon too. Without one it is the fingerprint, which older releases recorded at a stop.
    pub fn state_fingerprint(&self) -> Fingerprint {
        match self.horizon {
            Tag::NONE => self.fingerprint(),
            horizon => self.secrets.fingerprint_with(self.totals().digests.hidden, horizon),
        }
    }

    pub fn digest(&self) -> Digest {
        self.totals().digests.reported
    }

    /// Like the digest, but independent of it and never reported.
    pub fn secret_digest(&self) -> Digest {
        self.totals().digests.secret
    }

    pub fn usage(&self) -> Usage {
        Usage { registers: self.totals().registers.into(), bytes: self.totals().bytes }
    }

    pub fn size(&self) -> crate::Size {
        crate::Size { registers: self.totals().registers.into(), live: self.totals().live.into() }
    }

    pub fn totals(&self) -> &Totals {
        self.segments.totals()
    }

    pub fn highest_epoch(&self) -> Epoch {
        self.highest_epoch
    }

    pub fn written_epoch(&self) -> Epoch {
        self.written_epoch
    }

    pub fn horizon(&self) -> Tag {
        self.horizon
    }

    /// It shows that its epoch has served, as the tombstones that it stands for did.
    pub fn set_horizon(&mut self, horizon: Tag) {
        self.horizon = horizon;
        self.highest_epoch = self.highest_epoch.max(horizon.epoch);
        self.written_epoch = self.written_epoch.max(horizon.epoch);
    }

    /// Adds a record. If it became its register's newest, returns the tag that was, or [`Tag::NONE`].
    pub fn insert(&mut self, record: &Record, is_settled: bool) -> Option<Tag> {
        let (key, tag, position) = (record.key(), record.tag(), self.position(record.key()));
        if tag.epoch > self.written_epoch {
            self.note_epoch(&record.parts());
        }
        let found = self.find(position, key);
        let held = found.and_then(|(it, slot)| Some(it.register(slot.ok()?, &self.under_way)));
        let slot = found.map_or(Err(0), |(_, slot)| slot);
        let held = held.as_ref();
        let is_newest = held.is_none_or(|held| record.rank() > held.rank());
        if !is_newest {
            self.update_pending(key, |pending| {
                pending.store(record.clone());
                if is_settled {
                    pending.settle(tag);
                }
            });
            return None;
        }
        let (replaced, digests) = (held.map(Register::newest_tag), self.secrets.digests(key, tag));
        let before = held.map(Totals::counts_of).unwrap_or_default();
        let (change, after) = if held.is_some_and(|it| !it.is_settled()) {
            let unsettled = self.under_way.store(record);
            let change = std::mem::replace(&mut unsettled.digests, digests) ^ digests;
            (change.unsettled(), Totals::counts_with(record, Some(&unsettled.pending)))
        } else if is_settled || replaced == Some(tag) {
            // The second case is that of a record whose bare tag is settled.
            let old = replaced.map(|tag| self.secrets.digests(key, tag)).unwrap_or_default();
            (old ^ digests, Totals::counts_with(record, None))
        } else {
            let mut pending = Pending::new(held.map(Register::newest), record.clone());
            if held.is_none() {
                pending.absent_at = self.horizon;
            }
            let after = Totals::counts_with(record, Some(&pending));
            self.under_way.add(pending, digests, position);
            (digests.unsettled(), after)
        };
        self.put(slot, position, &record.parts(), before, after, change);
        if is_settled && after.unsettled > 0 {
            self.settle(key, tag);
        }
        Some(replaced.unwrap_or(Tag::NONE))
    }

    pub fn remove(&mut self, key: &[u8]) {
        let position = self.position(key);
        if let Some((segment, Ok(slot))) = self.find(position, key) {
            let register = segment.register(slot, &self.under_way);
            let (before, change) =
                (Totals::counts_of(&register), self.secrets.digests_of_register(&register));
            self.under_way.remove(key);
            self.update(position, |segment| {
                segment.remove(slot, position);
                segment.account(position, before, Totals::default(), change);
            });
        }
    }

    /// Adds a copy of a register whose key it lacks. The `digests` are of its newest record.
    fn add(&mut self, register: &Register, digests: Digests) {
        let position = self.position(register.key());
        let slot = self.find(position, register.key()).map_or(Err(0), |(_, slot)| slot);
        if let Some(pending) = register.pending() {
            self.under_way.add(pending.clone(), digests, position);
        }
        let (after, change) =
            (Totals::counts_of(register), self.secrets.digests_with_newest(register, digests));
        register
            .packed()
            .with_parts(|parts| self.put(slot, position, parts, Totals::default(), after, change));
    }

    /// Writes a register's newest record, which does this to its counts and its digests.
    #[inline]
    fn put(
        &mut self,
        slot: Slot,
        position: u64,
        record: &Parts,
        before: Totals,
        after: Totals,
        change: Digests,
    ) {
        self.update(position, |segment| {
            segment.put(slot, position, record);
            segment.account(position, before, after, change);
        });
    }

    fn note_epoch(&mut self, record: &Parts) {
        self.highest_epoch = self.highest_epoch.max(record.tag.epoch);
        if record.shows_service() {
            self.written_epoch = self.written_epoch.max(record.tag.epoch);
        }
    }

    #[inline]
    fn at(&self, position: u64, key: &[u8]) -> Option<Register<'_>> {
        let (segment, slot) = self.find(position, key)?;
        Some(segment.register(slot.ok()?, &self.under_way))
    }

    fn find(&self, position: u64, key: &[u8]) -> Option<(&Segment, Slot)> {
        let segment = self.segments.get(position)?;
        Some((segment, segment.find(position, key, &self.secrets)))
    }

    /// Changes the segment that holds a position, which is made if there is none. Then keeps it within its limits.
    #[inline]
    fn update(&mut self, position: u64, change: impl FnOnce(&mut Segment)) {
        let range = self.segments.get(position).map(|segment| segment.range);
        let range = range.unwrap_or_else(|| self.fill_gap(position));
        let (is_empty, is_full) = self.segments.update(range.first(), |segment| {
            change(segment);
            if segment.records.is_wasteful(segment.len()) {
                segment.compact();
            }
            (segment.len() == 0, exceeds_limits(segment, 1, &self.settings))
        });
        if is_empty {
            self.segments.take(range);
        } else if is_full {
            // Registers that come in hash order may all be in a small part of it.
            let segment = self.segments.take(range);
            let [first, last] = [0, segment.len() - 1].map(|slot| self.position(segment.key(slot)));
            self.put_halves(&segment, HashRange::around(first, last));
        }
    }

    /// Makes an empty segment. It is about as wide as the one before it, so that a table that is filled in
    /// hash order has no more to split after the first.
    fn fill_gap(&mut self, position: u64) -> HashRange {
        let clear_of =
            |it: &Arc<Segment>| HashRange::around(it.range.first(), position).depth() + 1;
        let like =
            |it: &Arc<Segment>| it.range.depth() - u8::from(!exceeds_limits(it, 3, &self.settings));
        let before = self.segments.overlapping(0..=position).next_back();
        let after = self.segments.overlapping(position..=u64::MAX).next();
        let depth = before.map(like).max(before.map(clear_of)).max(after.map(clear_of));
        let range = HashRange::new(position, depth.unwrap_or(0));
        self.segments.put(Arc::new(Segment::new(range)));
        range
    }

    /// Puts back a segment that has been taken out, as the two halves of a range that has all its registers.
    fn put_halves(&mut self, segment: &Segment, range: HashRange) {
        for half in segment.split(range, &self.secrets, &self.under_way).filter(|it| it.len() > 0) {
            self.segments.put(Arc::new(half));
        }
    }
}

/// Whether a segment would have to be split if it held so many `times` as much.
fn exceeds_limits(segment: &Segment, times: usize, settings: &Settings) -> bool {
    segment.len() * times > settings.segment_keys()
        || segment.records.pages.len() * times > SEGMENT_BYTES
}

/// For the model checker, which must tell states apart.
impl Hash for Table {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.totals().registers, self.horizon).hash(state);
        self.range(HashRange::ALL).for_each(|it| (it.newest(), it.pending()).hash(state));
    }
}
