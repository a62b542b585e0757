//! The ranges of hash order by which tables are divided and compared.

use std::io::{self, Read};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

/// All the positions that have the same first `depth` bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct HashRange {
    first: u64,
    depth: u8,
}

impl HashRange {
    pub const ALL: HashRange = HashRange { first: 0, depth: 0 };
    /// Such a range is a single position.
    pub const MAX_DEPTH: u8 = 64;

    /// The range that contains `position`. A depth beyond the deepest counts as that.
    pub fn new(position: u64, depth: u8) -> HashRange {
        HashRange { first: position & !low_bits(depth), depth: depth.min(Self::MAX_DEPTH) }
    }

    /// The narrowest range that contains both.
    pub fn around(one: u64, other: u64) -> HashRange {
        HashRange::new(one, (one ^ other).leading_zeros() as u8)
    }

    /// The widest range that begins at `position` and `fits`, or else that position alone.
    pub fn widest_at(position: u64, fits: impl Fn(HashRange) -> bool) -> HashRange {
        let depths = Self::MAX_DEPTH - position.trailing_zeros() as u8..Self::MAX_DEPTH;
        let mut ranges = depths.map(|depth| HashRange::new(position, depth));
        ranges.find(|&range| fits(range)).unwrap_or(HashRange::new(position, Self::MAX_DEPTH))
    }

    pub fn first(self) -> u64 {
        self.first
    }

    pub fn last(self) -> u64 {
        self.first | low_bits(self.depth)
    }

    pub fn depth(self) -> u8 {
        self.depth
    }

    pub fn positions(self) -> RangeInclusive<u64> {
        self.first..=self.last()
    }

    /// How many positions it has.
    pub fn width(self) -> u128 {
        1 << (Self::MAX_DEPTH - self.depth)
    }

    /// The first position after it.
    pub fn next(self) -> Option<u64> {
        self.last().checked_add(1)
    }

    pub fn contains(self, position: u64) -> bool {
        self.positions().contains(&position)
    }

    pub fn covers(self, other: HashRange) -> bool {
        self.depth <= other.depth && self.contains(other.first)
    }

    /// Its parts that are `bits` deeper, in order.
    pub fn split(self, bits: u8) -> impl Iterator<Item = HashRange> {
        let part = move |position| HashRange::new(position, self.depth.saturating_add(bits));
        std::iter::successors(Some(part(self.first)), move |last| {
            last.next().filter(|&next| self.contains(next)).map(part)
        })
    }
}

fn low_bits(depth: u8) -> u64 {
    u64::MAX.unbounded_shr(depth.into())
}

impl BorshDeserialize for HashRange {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<HashRange> {
        let (first, depth) = BorshDeserialize::deserialize_reader(reader)?;
        let range = HashRange { first, depth };
        let is_aligned = range == HashRange::new(first, depth);
        is_aligned.then_some(range).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_splits_down_to_single_positions_and_no_further() {
        let firsts = |range: HashRange, bits| Vec::from_iter(range.split(bits).map(|it| it.first));
        assert_eq!(firsts(HashRange::ALL, 2), [0, 1 << 62, 2 << 62, 3 << 62]);
        assert_eq!(firsts(HashRange::new(u64::MAX, 63), u8::MAX), [u64::MAX - 1, u64::MAX]);
    }

    #[test]
    fn a_range_that_is_not_aligned_or_too_deep_is_refused() {
        let read = |sent: (u64, u8)| borsh::from_slice(&borsh::to_vec(&sent).unwrap()).ok();
        assert_eq!(
            [(4, 62), (4, 61), (4, 65)].map(read),
            [Some(HashRange::new(4, 62)), None, None]
        );
    }
}
