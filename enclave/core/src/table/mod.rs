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
mod usage;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

pub(crate) use digest::position;
pub use digest::{Digest, Fingerprint};
use digest::{Secrets, Totals};
use directory::Directory;
#[cfg(feature = "fuzzing")]
pub use model::check_table;
pub(crate) use packed::Packed;
pub use prefetch::PREFETCH_KEYS;
pub(crate) use prefetch::{RECORD_BYTES, fetch, fetch_start, prefetch};
pub use range::HashRange;
use segment::{Segment, Slot};
pub use usage::Usage;

use crate::table::register::{Pending, Register};
use crate::{Confirmation, Epoch, Parts, Record, Settings, Tag};

/// A segment is split beyond this size, or beyond [`Settings::segment_keys`].
const SEGMENT_BYTES: usize = 1 << 20;

/// Copies share their segments until one is changed, and most of its pages even then.
#[derive(Clone)]
pub(crate) struct Table {
    settings: Arc<Settings>,
    secrets: Secrets,
    segments: Directory,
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
            self.segments.update(first, |segment| segment.rekey(&self.secrets));
        }
    }

    /// Moves the registers out, and leaves this table empty.
    pub fn take(&mut self) -> Table {
        std::mem::replace(self, self.emptied())
    }

    /// As [`Table::new`], which takes longer.
    fn emptied(&self) -> Table {
        let (segments, highest_epoch, written_epoch) = Default::default();
        let (settings, secrets) = (Arc::clone(&self.settings), self.secrets.clone());
        Table { settings, secrets, segments, highest_epoch, written_epoch, horizon: Tag::NONE }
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
        let (tag, position) = (record.tag(), self.position(record.key()));
        if tag.epoch > self.written_epoch {
            self.note_epoch(&record.parts());
        }
        let found = self.find(position, record.key());
        let held = found.and_then(|(segment, slot)| Some(segment.register(slot.ok()?)));
        let slot = found.map_or(Err(0), |(_, slot)| slot);
        if held.is_none_or(|held| record.rank() > held.rank()) {
            let replaced = held.map_or(Tag::NONE, |held| held.newest_tag());
            let horizon = self.horizon;
            self.update(position, |it, secrets| {
                it.store_newest(slot, position, record, is_settled, secrets);
                if let Some(pending) = slot.err().and_then(|new| it.pending_mut(new)) {
                    pending.absent_at = horizon;
                }
            });
            return Some(replaced);
        }
        if let Ok(slot) = slot
            && held.is_some_and(|held| !held.is_settled())
        {
            let store = |pending: &mut Pending| {
                pending.store(record.clone());
                if is_settled {
                    pending.settle(tag);
                }
            };
            self.update(position, |it, secrets| it.update_pending(slot, position, secrets, store));
        }
        None
    }

    pub fn settle(&mut self, key: &[u8], tag: Tag) {
        if let Some((position, slot)) = self.find_unsettled(key) {
            self.update(position, |segment, secrets| segment.settle(slot, position, tag, secrets));
        }
    }

    /// False if the register has no record as high.
    pub fn confirm(&mut self, key: &[u8], confirmation: Confirmation) -> bool {
        let confirmed = self.with_pending(key, |pending| {
            let is_held = pending.newest().tag() >= confirmation.tag;
            is_held.then(|| pending.confirmations.add(confirmation)).is_some()
        });
        confirmed.unwrap_or_else(|| {
            self.get(key).map_or(self.horizon, |it| it.newest_tag()) >= confirmation.tag
        })
    }

    /// `None` unless a write is under way. `update` must leave the register's records as they are.
    pub fn with_pending<T>(
        &mut self,
        key: &[u8],
        update: impl FnOnce(&mut Pending) -> T,
    ) -> Option<T> {
        let (position, slot) = self.find_unsettled(key)?;
        self.segments.update(position, |segment| segment.pending_mut(slot).map(update))
    }

    /// Makes readers wait for the newest record of every register that has a write under way.
    pub fn expose_unsettled(&mut self) {
        for record in self.select_unsettled(|_| true) {
            self.with_pending(record.key(), |it| it.confirmations.add_firm(record.tag()));
        }
    }

    /// The newest record of each register that has a write under way, if `select` accepts it.
    /// `select` must leave the register's records as they are.
    pub fn select_unsettled(
        &mut self,
        mut select: impl FnMut(&mut Pending) -> bool,
    ) -> Vec<Record> {
        let mut selected = Vec::new();
        if self.totals().unsettled > 0 {
            let busy = self.segments.overlapping(0..=u64::MAX).filter(|it| it.totals.unsettled > 0);
            for first in Vec::from_iter(busy.map(|it| it.range.first())) {
                self.segments.update(first, |segment| {
                    let all = segment.all_pending_mut();
                    selected.extend(all.filter_map(|it| select(it).then(|| it.newest().clone())));
                });
            }
        }
        selected
    }

    pub fn remove(&mut self, key: &[u8]) {
        let position = self.position(key);
        if let Some((_, Ok(slot))) = self.find(position, key) {
            self.update(position, |segment, secrets| segment.remove(slot, position, secrets));
        }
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
        Some(segment.register(slot.ok()?))
    }

    fn find(&self, position: u64, key: &[u8]) -> Option<(&Segment, Slot)> {
        let segment = self.segments.get(position)?;
        Some((segment, segment.find(position, key, &self.secrets)))
    }

    fn find_unsettled(&self, key: &[u8]) -> Option<(u64, usize)> {
        let position = self.position(key);
        Some((position, self.segments.get(position)?.find_unsettled(position, key)?))
    }

    /// Changes the segment that holds a position, which is made if there is none. Then keeps it within its limits.
    fn update<T>(&mut self, position: u64, change: impl FnOnce(&mut Segment, &Secrets) -> T) -> T {
        let range = self.segments.get(position).map(|segment| segment.range);
        let range = range.unwrap_or_else(|| self.fill_gap(position));
        let (result, is_empty, is_full) = self.segments.update(range.first(), |segment| {
            let result = change(segment, &self.secrets);
            if segment.records.is_wasteful(segment.len()) {
                segment.compact();
            }
            (result, segment.len() == 0, exceeds_limits(segment, 1, &self.settings))
        });
        if is_empty {
            self.segments.take(range);
        } else if is_full {
            // Registers that come in hash order may all be in a small part of it.
            let segment = self.segments.take(range);
            let [first, last] = [0, segment.len() - 1].map(|slot| self.position(segment.key(slot)));
            self.put_halves(&segment, HashRange::around(first, last));
        }
        result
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
        for half in segment.split(range, &self.secrets).filter(|it| it.len() > 0) {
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
