//! Quorum arithmetic. Every count that safety rests on is made here.

use smallvec::SmallVec;

/// A node's number in the manifest. Links authenticate it; an address never stands in for it.
pub type NodeId = u16;
pub type ShardId = u16;

const MAX_REPLICAS: usize = 15;

/// A replica count and a write quorum that are safe together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Quorums {
    replicas: usize,
    write: usize,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeQuorums {
    #[error("a shard needs from 3 to {MAX_REPLICAS} replicas, not {0}")]
    Replicas(usize),
    #[error(
        "two write quorums of {write} among {replicas} replicas need not overlap: use more than half"
    )]
    NoOverlap { replicas: usize, write: usize },
    #[error(
        "with a write quorum of {write} among {replicas} replicas, one lost node stops all writes: use fewer than all"
    )]
    NoSpare { replicas: usize, write: usize },
}

impl Quorums {
    pub fn new(replicas: usize, write: usize) -> Result<Quorums, UnsafeQuorums> {
        if !(3..=MAX_REPLICAS).contains(&replicas) {
            Err(UnsafeQuorums::Replicas(replicas))
        } else if write <= replicas / 2 {
            Err(UnsafeQuorums::NoOverlap { replicas, write })
        } else if write >= replicas {
            Err(UnsafeQuorums::NoSpare { replicas, write })
        } else {
            Ok(Quorums { replicas, write })
        }
    }

    pub fn replicas(self) -> usize {
        self.replicas
    }

    pub fn write(self) -> usize {
        self.write
    }

    /// The fewest replicas that are sure to include one of any write quorum.
    pub fn read(self) -> usize {
        self.replicas - self.write + 1
    }

    /// How many serving replicas, other than itself, a recovering replica must hear from.
    pub fn witnesses(self) -> usize {
        self.read()
    }

    /// With this many replicas lacking witnesses, too few are left ever to supply them.
    pub fn halting(self) -> usize {
        self.replicas - self.witnesses() + 1
    }
}

/// A set of distinct nodes, so that a repeated reply can never count twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Voters(SmallVec<[NodeId; 8]>);

impl Voters {
    pub fn insert(&mut self, node: NodeId) {
        if let Err(index) = self.0.binary_search(&node) {
            self.0.insert(index, node);
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.contains(&node)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_accepted_setting_makes_quorums_overlap() {
        for replicas in 0..20 {
            for quorums in (0..20).filter_map(|write| Quorums::new(replicas, write).ok()) {
                assert!(quorums.read() + quorums.write() > replicas);
                assert!(quorums.write() * 2 > replicas);
                assert!(quorums.witnesses() < replicas);
            }
        }
    }

    #[test]
    fn the_documented_settings() {
        let sizes = |write| Quorums::new(5, write).map(|q| (q.read(), q.halting()));
        assert_eq!(sizes(4), Ok((2, 4)));
        assert_eq!(sizes(3), Ok((3, 3)));
        assert!(sizes(2).is_err() && sizes(5).is_err());
    }

    #[test]
    fn a_node_votes_once() {
        let mut voters = Voters::default();
        [3, 1, 3].into_iter().for_each(|node| voters.insert(node));
        assert_eq!(voters.count(), 2);
    }
}
