//! What is left of hash order as ranges are taken out of it.

use std::collections::BTreeSet;

use crate::HashRange;

/// Its ranges never overlap.
#[derive(Clone, Default, Hash)]
pub(super) struct RangeSet(BTreeSet<HashRange>);

impl RangeSet {
    pub fn all() -> RangeSet {
        RangeSet([HashRange::ALL].into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, position: u64) -> bool {
        self.overlaps(HashRange::new(position, HashRange::MAX_DEPTH))
    }

    pub fn overlaps(&self, range: HashRange) -> bool {
        self.last_overlapping(range).is_some()
    }

    pub fn remove(&mut self, range: HashRange) {
        while let Some(found) = self.last_overlapping(range) {
            self.0.remove(&found);
            if !range.covers(found) {
                self.0.extend(found.split(1));
            }
        }
    }

    fn last_overlapping(&self, range: HashRange) -> Option<HashRange> {
        let mut before = self.0.range(..=HashRange::new(range.last(), HashRange::MAX_DEPTH));
        before.next_back().copied().filter(|it| it.last() >= range.first())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_has_just_the_positions_of_no_removed_range(removed: Vec<(u64, u8)>) {
            let removed = Vec::from_iter(removed.iter().map(|it| HashRange::new(it.0, 2 + it.1 % 7)));
            let mut set = RangeSet::all();
            for (count, &range) in removed.iter().enumerate().take(12) {
                set.remove(range);
                for position in HashRange::ALL.split(8).flat_map(|it| [it.first(), it.last()]) {
                    let is_removed = removed[..=count].iter().any(|it| it.contains(position));
                    prop_assert_eq!(set.contains(position), !is_removed);
                }
            }
        }
    }
}
