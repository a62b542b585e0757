//! The registers of one range of hash order. A segment is the unit of sharing, growth and compaction, so
//! no change to a table works through more than one segment's registers.

use std::ops::{Range, RangeInclusive};

use smallvec::SmallVec;

use super::digest::{Digest, Digests, Secrets, Totals};
use super::index::{CELL_BITS, CELLS, Index, Prefix};
use super::lanes::LANES;
use super::packed::{Packed, Records};
use super::pages::Address;
use super::range::HashRange;
use crate::protocol::record::Parts;
use crate::table::register::{Pending, Register};
use crate::{Record, Tag};

/// A register's place in the index, or the place that it would have.
pub(super) type Slot = Result<usize, usize>;

/// What a lookup reads comes first, so that it lies in adjacent cache lines.
#[derive(Clone)]
#[repr(C)]
pub(super) struct Segment {
    pub range: HashRange,
    /// No register is beyond this position. So those that come in hash order need no search.
    last: u64,
    /// The registers that have a write under way, in the order of their slots. Each also has its position.
    unsettled: SmallVec<[(usize, Box<Unsettled>, u64); 1]>,
    pub index: Index,
    /// The newest of each register, settled or not.
    pub records: Records,
    pub totals: Totals,
    /// The hidden digest of each cell.
    cells: [Digest; CELLS],
}

#[derive(Clone)]
struct Unsettled {
    pending: Pending,
    /// What the register's will be once its newest record is settled.
    digests: Digests,
}

impl Segment {
    pub fn new(range: HashRange) -> Segment {
        let (unsettled, records, totals) = Default::default();
        Segment {
            range,
            last: 0,
            unsettled,
            index: Index::new(),
            records,
            totals,
            cells: [0; CELLS],
        }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// Loads the part of it that a lookup reads.
    #[inline]
    pub fn fetch_header(&self) {
        super::fetch_start(self, std::mem::offset_of!(Segment, totals));
    }

    /// Loads the start of what [`Segment::unsettled_with`] searches.
    #[inline]
    pub fn fetch_unsettled(&self) {
        if self.unsettled.spilled() {
            super::fetch_start(&self.unsettled[..], super::RECORD_BYTES);
        }
    }

    /// Keys are in the order of their positions, and then of their bytes.
    pub fn find(&self, position: u64, key: &[u8], secrets: &Secrets) -> Slot {
        if position > self.last {
            return Err(self.len());
        }
        let slots = self.index.slots(self.prefix(position));
        for slot in slots.clone() {
            let held = self.key(slot);
            if held == key {
                return Ok(slot);
            }
            if (secrets.position(held), held) > (position, key) {
                return Err(slot);
            }
        }
        Err(slots.end)
    }

    pub fn key(&self, slot: usize) -> &[u8] {
        self.records.key(self.index.address(slot))
    }

    #[inline]
    pub fn register(&self, slot: usize) -> Register<'_> {
        let pending = self.unsettled_at(slot).ok().map(|at| &self.unsettled[at].1.pending);
        Register::new(self.newest(slot), pending)
    }

    pub fn slots(&self, positions: RangeInclusive<u64>, secrets: &Secrets) -> Range<usize> {
        let (first, last) = positions.into_inner();
        let first_from = |position| {
            let slots = self.index.slots(self.prefix(position));
            slots
                .clone()
                .find(|&slot| secrets.position(self.key(slot)) >= position)
                .unwrap_or(slots.end)
        };
        let start = if first > self.range.first() { first_from(first) } else { 0 };
        start..if last < self.range.last() { first_from(last + 1) } else { self.len() }
    }

    /// Of its registers in a range that overlaps it.
    pub fn hidden_digest(&self, range: HashRange, secrets: &Secrets) -> Digest {
        if range.covers(self.range) {
            self.totals.digests.hidden
        } else if range.depth() <= self.range.depth() + CELL_BITS {
            let cells = self.prefix(range.first()).cell..=self.prefix(range.last()).cell;
            self.cells[cells].iter().fold(0, |sum, cell| sum ^ cell)
        } else {
            let of = |slot| secrets.digests_of_register(&self.register(slot)).hidden;
            self.slots(range.positions(), secrets).fold(0, |sum, slot| sum ^ of(slot))
        }
    }

    /// Finds a register that has a write under way, and reads neither the index nor a page.
    pub fn find_unsettled(&self, position: u64, key: &[u8]) -> Option<usize> {
        self.unsettled_with(position).find(|it| it.1.newest().key() == key).map(|it| it.0)
    }

    /// The slots at this position that have a write under way.
    #[inline]
    pub fn unsettled_with(&self, position: u64) -> impl Iterator<Item = (usize, &Pending)> {
        let from = &self.unsettled[self.unsettled.partition_point(|it| it.2 < position)..];
        from.iter().take_while(move |it| it.2 == position).map(|it| (it.0, &it.1.pending))
    }

    pub fn pending_mut(&mut self, slot: usize) -> Option<&mut Pending> {
        self.unsettled_at(slot).ok().map(|at| &mut self.unsettled[at].1.pending)
    }

    pub fn all_pending_mut(&mut self) -> impl Iterator<Item = &mut Pending> {
        self.unsettled.iter_mut().map(|(_, it, _)| &mut it.pending)
    }

    /// Adds a record that outranks its register's newest.
    pub fn store_newest(
        &mut self,
        slot: Slot,
        position: u64,
        record: &Record,
        is_settled: bool,
        secrets: &Secrets,
    ) {
        let held = slot.ok().map(|slot| self.register(slot));
        let before = held.as_ref().map(Totals::counts_of).unwrap_or_default();
        let digests = secrets.digests_of(Some(record));
        let (change, unsettled) = match slot.ok().and_then(|slot| self.unsettled_at(slot).ok()) {
            Some(at) => {
                let (_, mut unsettled, _) = self.unsettled.remove(at);
                unsettled.pending.store(record.clone());
                let replaced = std::mem::replace(&mut unsettled.digests, digests);
                ((replaced ^ digests).unsettled(), Some(unsettled))
            }
            // The second case is that of a record whose bare tag is settled.
            None if is_settled || held.is_some_and(|it| it.newest_tag() == record.tag()) => {
                let replaced = held.map(|it| secrets.digests(it.key(), it.newest_tag()));
                (replaced.unwrap_or_default() ^ digests, None)
            }
            None => {
                let pending = Pending::new(held.map(|it| it.newest()), record.clone());
                (digests.unsettled(), Some(Box::new(Unsettled { pending, digests })))
            }
        };
        let after = Totals::counts_with(record, unsettled.as_ref().map(|it| &it.pending));
        let slot = self.put(slot, position, &record.parts(), unsettled);
        self.account(position, before, after, change);
        if is_settled {
            self.settle(slot, position, record.tag(), secrets);
        }
    }

    pub fn settle(&mut self, slot: usize, position: u64, tag: Tag, secrets: &Secrets) {
        self.update_pending(slot, position, secrets, |pending| pending.settle(tag));
    }

    /// Does nothing unless a write is under way. `update` must leave the newest record as it is.
    pub fn update_pending(
        &mut self,
        slot: usize,
        position: u64,
        secrets: &Secrets,
        update: impl FnOnce(&mut Pending),
    ) {
        let Ok(at) = self.unsettled_at(slot) else { return };
        let Unsettled { ref mut pending, digests } = *self.unsettled[at].1;
        let settled = pending.settled().cloned();
        let before = Totals::counts_with(pending.newest(), Some(pending));
        update(pending);
        let after = Totals::counts_with(pending.newest(), Some(pending));
        let change = if pending.is_over() {
            self.forget_unsettled(slot);
            secrets.digests_of(settled.as_ref()) ^ digests.unsettled() ^ digests
        } else if pending.settled().map(Record::tag) != settled.as_ref().map(Record::tag) {
            secrets.digests_of(settled.as_ref()) ^ secrets.digests_of(pending.settled())
        } else {
            Digests::default()
        };
        self.account(position, before, after, change);
    }

    /// As [`Segment::store_newest`], for a settled record whose register has no write under way. `change` is
    /// what that does to the digests.
    pub fn store_settled(&mut self, slot: Slot, position: u64, record: &Parts, change: Digests) {
        let before = slot.map(|slot| Totals::counts_of(&self.register(slot))).unwrap_or_default();
        self.put(slot, position, record, None);
        self.account(
            position,
            before,
            Totals::counts(record.size_bytes(), record.content, None),
            change,
        );
    }

    /// Adds a copy of a register whose key it lacks. The `digests` are of its newest record.
    pub fn add(&mut self, position: u64, register: &Register, digests: Digests, secrets: &Secrets) {
        let unsettled =
            register.pending().map(|it| Box::new(Unsettled { pending: it.clone(), digests }));
        let slot = self.find(position, register.key(), secrets);
        register.packed().with_parts(|parts| self.put(slot, position, parts, unsettled));
        let change = secrets.digests_with_newest(register, digests);
        self.account(position, Totals::default(), Totals::counts_of(register), change);
    }

    /// The two halves of a range that has all its registers.
    pub fn split(&self, range: HashRange, secrets: &Secrets) -> impl Iterator<Item = Segment> {
        self.records.pages.touch_all();
        range.split(1).map(|range| {
            let (mut half, slots) = (Segment::new(range), self.slots(range.positions(), secrets));
            half.records = self.records.emptied();
            let mut group = Vec::with_capacity(LANES);
            for first in slots.clone().step_by(LANES) {
                group.clear();
                group.extend((first..slots.end.min(first + LANES)).map(|it| self.register(it)));
                let digests =
                    secrets.digests_of_each(group.iter().map(|it| (it.key(), it.newest_tag())));
                for ((slot, register), digests) in (first..).zip(&group).zip(digests) {
                    let address = half.records.copy(
                        &self.records,
                        self.index.address(slot),
                        register.packed(),
                    );
                    half.append(register, address, digests, secrets);
                }
            }
            half
        })
    }

    /// As [`Segment::add`], for a register that comes after all the others and whose record is in place.
    fn append(
        &mut self,
        register: &Register,
        address: Address,
        digests: Digests,
        secrets: &Secrets,
    ) {
        let (slot, position) = (self.len(), secrets.position(register.key()));
        self.index.insert(slot, self.prefix(position), address);
        self.last = position;
        if let Some(pending) = register.pending().cloned() {
            self.unsettled.push((slot, Box::new(Unsettled { pending, digests }), position));
        }
        let change = secrets.digests_with_newest(register, digests);
        self.account(position, Totals::default(), Totals::counts_of(register), change);
    }

    pub fn remove(&mut self, slot: usize, position: u64, secrets: &Secrets) {
        let register = self.register(slot);
        let (before, change) =
            (Totals::counts_of(&register), secrets.digests_of_register(&register));
        self.account(position, before, Totals::default(), change);
        self.forget_unsettled(slot);
        self.unsettled.iter_mut().for_each(|(it, ..)| *it -= usize::from(*it > slot));
        self.records.discard(self.index.address(slot));
        self.index.remove(slot, self.prefix(position));
    }

    pub fn rekey(&mut self, secrets: &Secrets) {
        let old = self.clone();
        old.records.pages.touch_all();
        (self.totals, self.cells) = (Totals::default(), [0; CELLS]);
        let registers = secrets.with_digests((0..old.len()).map(|slot| old.register(slot)));
        for (slot, (register, digests)) in registers.enumerate() {
            if let Ok(at) = self.unsettled_at(slot) {
                self.unsettled[at].1.digests = digests;
            }
            let (position, counts) =
                (secrets.position(register.key()), Totals::counts_of(&register));
            let change = secrets.digests_with_newest(&register, digests);
            self.account(position, Totals::default(), counts, change);
        }
    }

    /// Moves the live records to new pages, and so frees the old ones.
    pub fn compact(&mut self) {
        let old = std::mem::take(&mut self.records);
        old.pages.touch_all();
        for slot in 0..self.len() {
            let record = old.get(self.index.address(slot));
            self.index.set_address(slot, self.records.repack(&record));
        }
    }

    fn put(
        &mut self,
        slot: Slot,
        position: u64,
        parts: &Parts,
        unsettled: Option<Box<Unsettled>>,
    ) -> usize {
        let replaced = slot.ok().map(|slot| self.index.address(slot));
        let address = self.records.put(parts, replaced, &mut self.index);
        match slot {
            Ok(slot) => self.index.set_address(slot, address),
            Err(slot) => {
                self.index.insert(slot, self.prefix(position), address);
                self.last = self.last.max(position);
                self.unsettled.iter_mut().for_each(|(it, ..)| *it += usize::from(*it >= slot));
            }
        }
        let (Ok(slot) | Err(slot)) = slot;
        if let Some(unsettled) = unsettled {
            let at = self.unsettled_at(slot).expect_err("the caller has taken it out");
            self.unsettled.insert(at, (slot, unsettled, position));
        }
        slot
    }

    /// Keeps the totals true when a register's counts change.
    fn account(&mut self, position: u64, before: Totals, after: Totals, change: Digests) {
        self.totals.replace(before, Totals { digests: change, ..after });
        self.cells[self.prefix(position).cell] ^= change.hidden;
    }

    fn forget_unsettled(&mut self, slot: usize) {
        if let Ok(at) = self.unsettled_at(slot) {
            self.unsettled.remove(at);
        }
        if self.unsettled.is_empty() {
            self.unsettled = SmallVec::new();
        }
    }

    fn unsettled_at(&self, slot: usize) -> Result<usize, usize> {
        self.unsettled.binary_search_by_key(&slot, |&(slot, ..)| slot)
    }

    #[inline]
    fn newest(&self, slot: usize) -> Packed<'_> {
        self.records.get(self.index.address(slot))
    }

    pub fn prefix(&self, position: u64) -> Prefix {
        Prefix::of(position, self.range.depth())
    }
}
