//! The registers of one range of hash order. A segment is the unit of sharing, growth and compaction, so
//! no change to a table works through more than one segment's registers.

use std::ops::{Range, RangeInclusive};

use super::digest::{Digest, Digests, Secrets, Totals};
use super::index::{CELL_BITS, CELLS, Index, Prefix};
use super::lanes::LANES;
use super::packed::Records;
use super::pages::Address;
use super::range::HashRange;
use super::under_way::UnderWay;
use crate::protocol::record::Parts;
use crate::table::register::Register;

/// A pass through the registers begins to load each so many ahead. They lie in no order.
const SLOTS_AHEAD: usize = 8;

/// A register's place in the index, or the place that it would have.
pub(super) type Slot = Result<usize, usize>;

/// What a lookup reads comes first, so that it lies in adjacent cache lines.
#[derive(Clone)]
#[repr(C)]
pub(super) struct Segment {
    pub range: HashRange,
    /// No register is beyond this position. So those that come in hash order need no search.
    last: u64,
    pub totals: Totals,
    pub index: Index,
    /// The newest of each register, settled or not.
    pub records: Records,
    /// The hidden digest of each cell.
    cells: [Digest; CELLS],
}

impl Segment {
    pub fn new(range: HashRange) -> Segment {
        let (records, totals) = Default::default();
        Segment { range, last: 0, index: Index::new(), records, totals, cells: [0; CELLS] }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// Loads the part of it that a lookup reads.
    #[inline]
    pub fn fetch_header(&self) {
        super::fetch_start(self, std::mem::offset_of!(Segment, cells));
    }

    /// These two load what [`Segment::account`] changes.
    #[inline]
    pub fn fetch_totals(&self) {
        super::fetch_shared(self, std::mem::offset_of!(Segment, index));
    }

    #[inline]
    pub fn fetch_cell(&self, position: u64) {
        super::fetch(&self.cells[self.prefix(position).cell]);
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
    pub fn register<'a>(&'a self, slot: usize, under_way: &'a UnderWay) -> Register<'a> {
        let newest = self.records.get(self.index.address(slot));
        let unsettled = (self.totals.unsettled > 0).then(|| under_way.get(newest.key)).flatten();
        Register::new(newest, unsettled.map(|it| &it.pending))
    }

    pub fn registers<'a>(
        &'a self,
        slots: Range<usize>,
        under_way: &'a UnderWay,
    ) -> impl Iterator<Item = Register<'a>> {
        let mut ahead = slots.clone();
        slots.map(move |slot| {
            while ahead.start < slot + SLOTS_AHEAD
                && let Some(next) = ahead.next()
            {
                let rest = self.records.pages.rest_of_page(self.index.address(next));
                super::fetch_start(rest, super::RECORD_BYTES);
            }
            self.register(slot, under_way)
        })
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
    pub fn hidden_digest(
        &self,
        range: HashRange,
        secrets: &Secrets,
        under_way: &UnderWay,
    ) -> Digest {
        if range.covers(self.range) {
            self.totals.digests.hidden
        } else if range.depth() <= self.range.depth() + CELL_BITS {
            let cells = self.prefix(range.first()).cell..=self.prefix(range.last()).cell;
            self.cells[cells].iter().fold(0, |sum, cell| sum ^ cell)
        } else {
            let registers = self.registers(self.slots(range.positions(), secrets), under_way);
            registers.fold(0, |sum, it| sum ^ secrets.digests_of_register(&it).hidden)
        }
    }

    /// The two halves of a range that has all its registers.
    pub fn split(
        &self,
        range: HashRange,
        secrets: &Secrets,
        under_way: &UnderWay,
    ) -> impl Iterator<Item = Segment> {
        self.records.pages.touch_all();
        range.split(1).map(|range| {
            let (mut half, slots) = (Segment::new(range), self.slots(range.positions(), secrets));
            half.records = self.records.emptied();
            let mut group = Vec::with_capacity(LANES);
            for first in slots.clone().step_by(LANES) {
                group.clear();
                let some = first..slots.end.min(first + LANES);
                group.extend(some.map(|it| self.register(it, under_way)));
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

    /// Adds a register that comes after all the others, and whose record is in place. The `digests` are of that.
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
        let change = secrets.digests_with_newest(register, digests);
        self.account(position, Totals::default(), Totals::counts_of(register), change);
    }

    /// [`Segment::account`] must follow.
    pub fn remove(&mut self, slot: usize, position: u64) {
        self.records.discard(self.index.address(slot));
        self.index.remove(slot, self.prefix(position));
    }

    pub fn rekey(&mut self, secrets: &Secrets, under_way: &UnderWay) {
        let old = self.clone();
        old.records.pages.touch_all();
        (self.totals, self.cells) = (Totals::default(), [0; CELLS]);
        let registers = (0..old.len()).map(|slot| old.register(slot, under_way));
        for (register, digests) in secrets.with_digests(registers) {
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

    /// [`Segment::account`] must follow.
    pub fn put(&mut self, slot: Slot, position: u64, parts: &Parts) {
        let replaced = slot.ok().map(|slot| self.index.address(slot));
        let address = self.records.put(parts, replaced, &mut self.index);
        match slot {
            Ok(slot) => self.index.set_address(slot, address),
            Err(slot) => {
                self.index.insert(slot, self.prefix(position), address);
                self.last = self.last.max(position);
            }
        }
    }

    /// Keeps the totals true when a register's counts change.
    #[inline]
    pub fn account(&mut self, position: u64, before: Totals, after: Totals, change: Digests) {
        self.totals.replace(before, Totals { digests: change, ..after });
        self.cells[self.prefix(position).cell] ^= change.hidden;
    }

    pub fn prefix(&self, position: u64) -> Prefix {
        Prefix::of(position, self.range.depth())
    }
}
