//! A small set of nodes: those that have been asked, or have replied, or have refused.

use smallvec::SmallVec;

use crate::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Voters(SmallVec<[NodeId; 8]>);

impl Voters {
    pub fn insert(&mut self, node: NodeId) {
        if let Err(index) = self.0.binary_search(&node) {
            self.0.insert(index, node);
        }
    }

    pub fn remove(&mut self, node: NodeId) {
        self.0.retain(|other| *other != node);
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.iter().any(|other| other == node)
    }

    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<NodeId> for Voters {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Voters {
        let mut voters = Voters::default();
        nodes.into_iter().for_each(|node| voters.insert(node));
        voters
    }
}
