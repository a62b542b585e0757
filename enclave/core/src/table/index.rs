//! Where a segment's records are, in hash order, at five bytes for each.

use std::ops::Range;

use super::pages::Address;

/// A segment is divided into *cells* by so many bits of a position.
pub(super) const CELL_BITS: u8 = 6;
pub(super) const CELLS: usize = 1 << CELL_BITS;
/// Positions are even, so an entry is nearly always this close to where its share of the cell puts it.
const WINDOW: usize = 8;

/// The first bits of a position after those that its whole segment shares. Keys may have the same one.
#[derive(Clone, Copy)]
pub(super) struct Prefix {
    pub cell: usize,
    rest: u16,
}

#[derive(Clone)]
pub(super) struct Index {
    entries: Vec<Entry>,
    /// Where each cell's entries begin, and then where the last one's end.
    starts: [u16; CELLS + 1],
}

#[derive(Clone, Copy)]
struct Entry {
    rest: [u8; 2],
    address: [u8; 3],
}

impl Prefix {
    pub fn of(position: u64, depth: u8) -> Prefix {
        let bits = position.unbounded_shl(depth.into()) >> (48 - CELL_BITS);
        Prefix { cell: (bits >> 16) as usize, rest: bits as u16 }
    }
}

impl Index {
    pub fn with_capacity(entries: usize) -> Index {
        Index { entries: Vec::with_capacity(entries), starts: [0; CELLS + 1] }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The slots that have this prefix. If there are none, the range is where one would go.
    pub fn slots(&self, prefix: Prefix) -> Range<usize> {
        let (start, cell, guess) = self.guess(prefix);
        let is_below = |entry: &Entry| u16::from_le_bytes(entry.rest) < prefix.rest;
        // The window's ends load together, where each step of a search of the whole cell would be a cache miss.
        let (low, high) = (guess.saturating_sub(WINDOW), guess + WINDOW);
        let low = if low == 0 || is_below(&cell[low]) { low } else { 0 };
        let high = if cell.get(high).is_none_or(is_below) { cell.len() } else { high };
        let first = low + cell[low..high].partition_point(is_below);
        let same = cell[first..].iter().take_while(|it| it.rest == prefix.rest.to_le_bytes());
        start + first..start + first + same.count()
    }

    /// Loads what [`Index::slots`] is likely to need.
    pub fn touch(&self, prefix: Prefix) -> usize {
        let (start, _, guess) = self.guess(prefix);
        let at = |slot: usize| self.entries.get(slot).map_or(0, |entry| entry.rest[0]);
        (at((start + guess).saturating_sub(WINDOW))
            ^ at(start + guess)
            ^ at(start + guess + WINDOW))
        .into()
    }

    /// The first slot of this prefix's cell, its entries, and the likeliest of them.
    fn guess(&self, prefix: Prefix) -> (usize, &[Entry], usize) {
        let start = usize::from(self.starts[prefix.cell]);
        let cell = &self.entries[start..self.starts[prefix.cell + 1].into()];
        (start, cell, (cell.len() * usize::from(prefix.rest)) >> 16)
    }

    pub fn address(&self, slot: usize) -> Address {
        let [low, middle, high] = self.entries[slot].address;
        u32::from_le_bytes([low, middle, high, 0]) as Address
    }

    pub fn set_address(&mut self, slot: usize, address: Address) {
        assert!(address < 1 << 24, "a segment is split long before this");
        self.entries[slot].address = *address.to_le_bytes().first_chunk().expect("a word");
    }

    pub fn insert(&mut self, slot: usize, prefix: Prefix, address: Address) {
        // To double would waste up to five bytes for each register.
        if self.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.len() / 16 + 8);
        }
        self.entries.insert(slot, Entry { rest: prefix.rest.to_le_bytes(), address: [0; 3] });
        self.set_address(slot, address);
        self.starts[prefix.cell + 1..].iter_mut().for_each(|start| *start += 1);
    }

    pub fn remove(&mut self, slot: usize, prefix: Prefix) {
        self.entries.remove(slot);
        if self.entries.capacity() > self.len() + self.len() / 8 + 16 {
            self.entries.shrink_to_fit();
        }
        self.starts[prefix.cell + 1..].iter_mut().for_each(|start| *start -= 1);
    }
}
