//! What keeps a second copy of a node from causing a wrong answer.

use pawl_core::{Cells, Defence, Membership, NodeId};
use pawl_trust::{Manifest, NodeAddresses};

use crate::planner::with_voters;

/// Five nodes hold every shard, and still read with three of them off, which a majority would not. Among more, a
/// clone-safe cell with one dead node could admit no other. See journal/planning-cells.md.
pub const FEWEST_NODES_FOR_MAJORITIES: usize = 6;
/// A cluster this small on loopback is for trying things out.
const MOST_NODES_OF_A_TRIAL: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloneGuard {
    Majority,
    CloneSafe,
    /// The operator's word that no node runs twice.
    SingleCopies,
    /// Nothing, until a resume finds a better default. That is so of a small cluster on loopback, where a
    /// second start fails on the first one's ports, and of any that an earlier release planned by default.
    Undecided,
}

impl CloneGuard {
    pub fn default_for(manifest: &Manifest, addresses: &[NodeAddresses]) -> CloneGuard {
        let is_on_loopback = |node| addresses[usize::from(node)].peer.is_loopback();
        let nodes = manifest.active_node_ids().count() - manifest.spares().count();
        if nodes <= MOST_NODES_OF_A_TRIAL && manifest.active_node_ids().all(is_on_loopback) {
            CloneGuard::Undecided
        } else if nodes >= FEWEST_NODES_FOR_MAJORITIES {
            CloneGuard::Majority
        } else {
            CloneGuard::CloneSafe
        }
    }

    pub fn defence(self) -> Defence {
        match self {
            CloneGuard::Majority => Defence::Majority,
            CloneGuard::CloneSafe => Defence::CloneSafe,
            CloneGuard::SingleCopies | CloneGuard::Undecided => Defence::TrustSingleCopies,
        }
    }

    /// Gives one cell to a manifest that has none.
    pub fn apply_to(self, manifest: &mut Manifest) {
        self.apply_with(&[manifest.active_node_ids().collect()], manifest);
    }

    /// The same, with a cell of each group of nodes.
    pub(crate) fn apply_with(self, groups: &[Vec<NodeId>], manifest: &mut Manifest) {
        let shards = manifest.memberships().iter().map(Membership::destination);
        let cells = with_voters(groups, manifest, shards, |_| true);
        manifest.trusts_single_copies = self == CloneGuard::SingleCopies;
        manifest.set_cells(Cells::new(self.defence(), cells));
    }
}
