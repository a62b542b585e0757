//! The room that replaced records have left in a segment's pages.
//!
//! Values that change size fill it again. Otherwise they would keep forcing compactions, each of which copies a
//! whole segment while the shard's readers wait.

use std::ops::Range;

use super::pages::Address;

/// No record is smaller. Lesser holes are left to the next compaction.
const SMALLEST_BYTES: usize = 28;

/// In the order of their addresses. No two touch.
#[derive(Clone, Default)]
pub(super) struct Holes(Vec<Range<u32>>);

impl Holes {
    pub fn add(&mut self, bytes: Range<Address>) {
        let mut hole = bytes.start as u32..bytes.end as u32;
        let at = self.0.partition_point(|it| it.start < hole.start);
        if self.0.get(at).is_some_and(|next| next.start == hole.end) {
            hole.end = self.0.remove(at).end;
        }
        match self.0[..at].last_mut().filter(|before| before.end == hole.start) {
            Some(before) => before.end = hole.end,
            None => self.0.insert(at, hole),
        }
    }

    /// Offers `write` the start of the smallest hole that is large enough. Gives that address if it was used,
    /// and otherwise gives the hole up.
    pub fn fill(&mut self, size: usize, write: impl FnOnce(Address) -> bool) -> Option<Address> {
        let large_enough = self.0.iter_mut().enumerate().filter(|(_, it)| it.len() >= size);
        let (at, hole) = large_enough.min_by_key(|(_, it)| it.len())?;
        let address = Some(hole.start as Address).filter(|&address| write(address));
        hole.start += size as u32;
        if address.is_none() || hole.len() < SMALLEST_BYTES {
            self.0.remove(at);
        }
        address
    }

    pub fn has_one_of(&self, size: usize) -> bool {
        self.0.iter().any(|hole| hole.len() >= size)
    }

    /// The shortest stretch whose holes add up to this size.
    pub fn densest(&self, size: usize) -> Option<Range<Address>> {
        let (mut first, mut sum) = (0, 0);
        let ending_with = |last: &Range<u32>| {
            sum += last.len();
            while sum - self.0[first].len() >= size {
                (first, sum) = (first + 1, sum - self.0[first].len());
            }
            (sum >= size).then(|| self.0[first].start as Address..last.end as Address)
        };
        self.0.iter().filter_map(ending_with).min_by_key(Range::len)
    }

    pub fn forget(&mut self, stretch: &Range<Address>) {
        self.0.retain(|hole| !stretch.contains(&(hole.start as Address)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_merge_and_the_tightest_hole_is_filled_first() {
        let mut holes = Holes::default();
        [0..100, 200..300, 1000..1150, 2000..2100, 100..200]
            .into_iter()
            .for_each(|it| holes.add(it));
        assert_eq!(
            [150, 301, 551].map(|it| holes.densest(it)),
            [Some(1000..1150), Some(0..1150), None]
        );
        assert_eq!(holes.fill(100, |_| false), None);
        let filled = [301, 100, 290, 50, 28].map(|size| holes.fill(size, |_| true));
        assert_eq!(filled, [None, Some(1000), Some(0), Some(1100), None]);
    }
}
