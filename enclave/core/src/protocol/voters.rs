//! A small set of nodes: those that have been asked, or have replied, or have refused.

use smallvec::SmallVec;

use crate::NodeId;

/// A quorum's test asks about each member, at each reply. So the first nodes have a bit each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Voters {
    low: u64,
    /// In order.
    high: SmallVec<[NodeId; 8]>,
}

impl Voters {
    #[inline]
    pub fn insert(&mut self, node: NodeId) {
        match bit(node) {
            Some(bit) => self.low |= bit,
            None => {
                if let Err(index) = self.high.binary_search(&node) {
                    self.high.insert(index, node);
                }
            }
        }
    }

    #[inline]
    pub fn remove(&mut self, node: NodeId) {
        match bit(node) {
            Some(bit) => self.low &= !bit,
            None => self.high.retain(|other| *other != node),
        }
    }

    #[inline]
    pub fn contains(&self, node: NodeId) -> bool {
        bit(node).map_or_else(|| self.high.contains(&node), |bit| self.low & bit != 0)
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        let rests = std::iter::successors(Some(self.low), |&it| Some(it & it.wrapping_sub(1)));
        let low = rests.take_while(|&it| it != 0).map(|it| it.trailing_zeros() as NodeId);
        low.chain(self.high.iter().copied())
    }

    pub fn is_empty(&self) -> bool {
        self.low == 0 && self.high.is_empty()
    }

    /// How many of them are below this node.
    pub(crate) fn rank(&self, node: NodeId) -> usize {
        let below = bit(node).map_or(u64::MAX, |bit| bit - 1);
        (self.low & below).count_ones() as usize + self.high.partition_point(|&it| it < node)
    }
}

#[inline]
fn bit(node: NodeId) -> Option<u64> {
    1u64.checked_shl(node.into())
}

impl FromIterator<NodeId> for Voters {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Voters {
        let mut voters = Voters::default();
        nodes.into_iter().for_each(|node| voters.insert(node));
        voters
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_is_a_set_on_both_sides_of_the_last_bit() {
        let (mut voters, mut plain) = (Voters::default(), BTreeSet::new());
        for node in [64, 0, 900, 63, 65, 5, 64, 0, 63, 900, 5, 65] {
            if plain.insert(node) {
                voters.insert(node);
                voters.insert(node);
            } else {
                plain.remove(&node);
                voters.remove(node);
            }
            assert!(voters.iter().eq(plain.iter().copied()));
            assert_eq!(voters.is_empty(), plain.is_empty());
            for other in 0..1_000 {
                let expected = (plain.contains(&other), plain.range(..other).count());
                assert_eq!((voters.contains(other), voters.rank(other)), expected);
            }
        }
    }
}
