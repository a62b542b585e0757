//! Where a segment's records are, in hash order, at four bytes for each.

use std::ops::Range;

use super::SEGMENT_BYTES;
use super::entries::Entries;
use super::pages::Address;

/// A segment is divided into *cells* by so many bits of a position.
pub(super) const CELL_BITS: u8 = 6;
pub(super) const CELLS: usize = 1 << CELL_BITS;
/// An entry has the rest of a prefix, and then an address. A segment is split only once it has passed its size.
const ADDRESS_BITS: u32 = SEGMENT_BYTES.ilog2() + 1;
const REST_BITS: u32 = u32::BITS - ADDRESS_BITS;
/// Positions are even, so an entry is nearly always this close to where its share of the cell puts it.
const WINDOW: usize = 6;

/// The first bits of a position after those that its whole segment shares. Keys may have the same one.
#[derive(Clone, Copy)]
pub(super) struct Prefix {
    pub cell: usize,
    rest: u32,
}

#[derive(Clone)]
pub(super) struct Index {
    entries: Entries,
    /// Where each cell's entries begin, and then where the last one's end.
    starts: [u16; CELLS + 1],
}

impl Prefix {
    pub fn of(position: u64, depth: u8) -> Prefix {
        let bits =
            position.unbounded_shl(depth.into()) >> (u64::BITS - REST_BITS - u32::from(CELL_BITS));
        Prefix { cell: (bits >> REST_BITS) as usize, rest: bits as u32 % (1 << REST_BITS) }
    }
}

impl Index {
    pub fn new() -> Index {
        Index { entries: Entries::default(), starts: [0; CELLS + 1] }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The slots that have this prefix. If there are none, the range is where one would go.
    pub fn slots(&self, prefix: Prefix) -> Range<usize> {
        let (cell, guess) = self.guess(prefix);
        let is_below = |&slot: &usize| self.rest(slot) < prefix.rest;
        let low = (cell.start..guess).rfind(is_below).map_or(cell.start, |slot| slot + 1);
        let first = low + (low..cell.end).take_while(is_below).count();
        first..first + (first..cell.end).take_while(|&slot| self.rest(slot) == prefix.rest).count()
    }

    /// Loads what [`Index::slots`] is likely to need.
    #[inline]
    pub fn fetch(&self, prefix: Prefix) {
        let (_, guess) = self.guess(prefix);
        for slot in [guess.saturating_sub(WINDOW), guess + WINDOW] {
            super::fetch(&self.entries[slot.min(self.len() - 1)]);
        }
    }

    pub fn address(&self, slot: usize) -> Address {
        self.entries[slot] as Address % (1 << ADDRESS_BITS)
    }

    pub fn set_address(&mut self, slot: usize, address: Address) {
        self.entries[slot] = entry(self.rest(slot), address);
    }

    pub fn insert(&mut self, slot: usize, prefix: Prefix, address: Address) {
        let end = self.len();
        self.entries.resize(end + 1);
        self.entries.copy_within(slot..end, slot + 1);
        self.entries[slot] = entry(prefix.rest, address);
        self.starts[prefix.cell + 1..].iter_mut().for_each(|start| *start += 1);
    }

    pub fn remove(&mut self, slot: usize, prefix: Prefix) {
        let end = self.len();
        self.entries.copy_within(slot + 1..end, slot);
        self.entries.resize(end - 1);
        self.starts[prefix.cell + 1..].iter_mut().for_each(|start| *start -= 1);
    }

    /// The slots of this prefix's cell, and the likeliest of them.
    #[inline]
    fn guess(&self, prefix: Prefix) -> (Range<usize>, usize) {
        let cell = usize::from(self.starts[prefix.cell])..self.starts[prefix.cell + 1].into();
        (cell.clone(), cell.start + ((cell.len() * prefix.rest as usize) >> REST_BITS))
    }

    fn rest(&self, slot: usize) -> u32 {
        self.entries[slot] >> ADDRESS_BITS
    }
}

fn entry(rest: u32, address: Address) -> u32 {
    assert!(address < 1 << ADDRESS_BITS, "a segment is split long before this");
    rest << ADDRESS_BITS | address as u32
}
