//! The registers that have a write under way.
//!
//! They lie beside the segments, so that a confirm reads no segment, and a settle only one's totals.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};

use super::digest::{Digests, Totals};
use super::register::Pending;
use super::{Table, fetch};
use crate::{Confirmation, Record, Tag};

/// The map is about half full.
pub(super) const ENTRY_BYTES: usize = 2 * size_of::<Unsettled>();

#[derive(Clone, Default)]
pub(super) struct UnderWay {
    entries: HashTable<Unsettled>,
    hasher: DefaultHashBuilder,
    /// The sum of each entry's [`Pending::record_bytes`].
    record_bytes: usize,
}

#[derive(Clone)]
pub(super) struct Unsettled {
    pub pending: Pending,
    /// What the register's will be once its newest record is settled.
    pub digests: Digests,
    pub position: u64,
    /// Of its key, so that the map grows without reading any record.
    hash: u64,
}

impl UnderWay {
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&Unsettled> {
        let hash = self.hasher.hash_one(key);
        self.entries.find(hash, |it| it.is_of(hash, key))
    }

    #[inline]
    fn get_mut(&mut self, key: &[u8]) -> Option<&mut Unsettled> {
        let hash = self.hasher.hash_one(key);
        self.entries.find_mut(hash, |it| it.is_of(hash, key))
    }

    /// Adds a record to a register that has a write under way.
    #[inline]
    pub fn store(&mut self, record: &Record) -> &mut Unsettled {
        let (key, hash) = (record.key(), self.hasher.hash_one(record.key()));
        let found = self.entries.find_mut(hash, |it| it.is_of(hash, key));
        let unsettled = found.expect("a write is under way");
        self.record_bytes -= unsettled.pending.record_bytes();
        unsettled.pending.store(record.clone());
        self.record_bytes += unsettled.pending.record_bytes();
        unsettled
    }

    /// Begins to load what is probably this key's, and gives that.
    #[inline]
    pub fn fetch(&self, key: &[u8]) -> Option<&Unsettled> {
        self.entries.find(self.hasher.hash_one(key), |_| true).inspect(|it| fetch(*it))
    }

    /// For a register that has none.
    #[inline]
    pub fn add(&mut self, pending: Pending, digests: Digests, position: u64) {
        let hash = self.hasher.hash_one(pending.newest().key());
        self.record_bytes += pending.record_bytes();
        self.entries
            .insert_unique(hash, Unsettled { pending, digests, position, hash }, |it| it.hash);
    }

    /// Adds those of `other` at the chosen positions, where this has none.
    pub fn copy(&mut self, other: &UnderWay, is_chosen: impl Fn(u64) -> bool) {
        for it in other.entries.iter().filter(|it| is_chosen(it.position)) {
            self.add(it.pending.clone(), it.digests, it.position);
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        let hash = self.hasher.hash_one(key);
        if let Ok(entry) = self.entries.find_entry(hash, |it| it.is_of(hash, key)) {
            self.record_bytes -= entry.remove().0.pending.record_bytes();
        }
    }

    pub fn remove_at(&mut self, is_chosen: impl Fn(u64) -> bool) {
        let removed = self.entries.extract_if(|it| is_chosen(it.position));
        self.record_bytes -= removed.map(|it| it.pending.record_bytes()).sum::<usize>();
    }

    /// In no order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Unsettled> {
        self.entries.iter_mut()
    }
}

impl Unsettled {
    #[inline]
    fn is_of(&self, hash: u64, key: &[u8]) -> bool {
        self.hash == hash && self.pending.newest().key() == key
    }
}

impl Table {
    /// The memory that the writes under way take, beside what [`Table::usage`] counts.
    pub fn unsettled_bytes(&self) -> u64 {
        let UnderWay { entries, record_bytes, .. } = &self.under_way;
        (record_bytes + entries.len() * ENTRY_BYTES) as u64
    }

    pub fn settle(&mut self, key: &[u8], tag: Tag) {
        self.update_pending(key, |pending| pending.settle(tag));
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
        self.under_way.get_mut(key).map(|it| update(&mut it.pending))
    }

    /// Makes readers wait for the newest record of every register that has a write under way.
    pub fn expose_unsettled(&mut self) {
        for Unsettled { pending, .. } in self.under_way.iter_mut() {
            pending.confirmations.add_firm(pending.newest().tag());
        }
    }

    /// In hash order, the newest record of each register that has a write under way, if `select` accepts it.
    /// `select` must leave the register's records as they are.
    pub fn select_unsettled(
        &mut self,
        mut select: impl FnMut(&mut Pending) -> bool,
    ) -> Vec<Record> {
        let mut selected = Vec::from_iter(self.under_way.iter_mut().filter_map(|it| {
            select(&mut it.pending).then(|| (it.position, it.pending.newest().clone()))
        }));
        selected.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.key().cmp(b.1.key())));
        selected.into_iter().map(|it| it.1).collect()
    }

    /// Gives back the room that a burst of writes has left.
    pub fn shrink(&mut self) {
        let entries = &mut self.under_way.entries;
        entries.shrink_to(2 * entries.len(), |it| it.hash);
    }

    /// Whether no write is under way, and it holds no room for any.
    pub fn is_at_rest(&self) -> bool {
        self.under_way.entries.allocation_size() == 0
    }

    /// Does nothing unless a write is under way. `update` must leave the newest record as it is.
    #[inline]
    pub(super) fn update_pending(&mut self, key: &[u8], update: impl FnOnce(&mut Pending)) {
        let UnderWay { entries, hasher, record_bytes } = &mut self.under_way;
        let hash = hasher.hash_one(key);
        let Ok(mut entry) = entries.find_entry(hash, |it| it.is_of(hash, key)) else { return };
        let Unsettled { ref mut pending, digests, position, .. } = *entry.get_mut();
        let was_settled = pending.settled().map(Record::tag);
        let before = Totals::counts_with(pending.newest(), Some(pending));
        *record_bytes -= pending.record_bytes();
        update(pending);
        let after = Totals::counts_with(pending.newest(), Some(pending));
        let of = |tag: Option<Tag>| tag.map(|it| self.secrets.digests(key, it)).unwrap_or_default();
        let change = if pending.is_over() {
            entry.remove();
            of(was_settled) ^ digests.unsettled() ^ digests
        } else {
            *record_bytes += pending.record_bytes();
            let settled = pending.settled().map(Record::tag);
            if settled == was_settled { Digests::default() } else { of(was_settled) ^ of(settled) }
        };
        self.segments.update(position, |segment| segment.account(position, before, after, change));
    }
}
