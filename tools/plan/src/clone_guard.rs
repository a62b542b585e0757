//! What keeps a second copy of a node from causing a wrong answer, and who votes on leases.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{Cell, Cells, Defence, Membership, NodeId, RackId, Voter};
use pawl_trust::{Manifest, NodeAddresses};

/// With fewer, three restarts at once would leave no majority.
pub const FEWEST_NODES_FOR_LEASES: usize = 7;
/// Every process asks the voters, so this keeps the probes in proportion to the nodes.
const MOST_VOTERS: usize = 21;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloneGuard {
    Leases,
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
        if manifest.active_node_ids().count() >= FEWEST_NODES_FOR_LEASES {
            CloneGuard::Leases
        } else if manifest.active_node_ids().all(is_on_loopback) {
            CloneGuard::Undecided
        } else {
            CloneGuard::CloneSafe
        }
    }

    pub fn defence(self) -> Defence {
        match self {
            CloneGuard::Leases => Defence::Majority,
            CloneGuard::CloneSafe => Defence::CloneSafe,
            CloneGuard::SingleCopies | CloneGuard::Undecided => Defence::TrustSingleCopies,
        }
    }

    /// Gives one cell to a manifest that has none.
    pub fn apply_to(self, manifest: &mut Manifest) {
        manifest.trusts_single_copies = self == CloneGuard::SingleCopies;
        manifest.set_cells(Cells::new(self.defence(), vec![one_cell(manifest, |_| true)]));
    }
}

/// Of every node.
pub fn one_cell(manifest: &Manifest, may_vote: impl Fn(NodeId) -> bool) -> Cell {
    Cell { nodes: manifest.active_node_ids().collect(), voters: choose_voters(manifest, may_vote) }
}

/// Takes them from each rack in turn. A node that is only a notary has two votes, so that three such nodes
/// outvote five replicas that restart together.
fn choose_voters(manifest: &Manifest, may_vote: impl Fn(NodeId) -> bool) -> Vec<Voter> {
    let racks = manifest.rack_ids();
    let mut nodes = Vec::from_iter(manifest.active_node_ids().filter(|&node| may_vote(node)));
    // By the golden ratio, which also spreads them over racks that were not named, however those are listed.
    nodes.sort_by_key(|node| node.wrapping_mul(40_503));
    let mut taken = vec![0; racks.len()];
    let mut turns = Vec::from_iter(nodes.into_iter().map(|node| {
        let turn = &mut taken[usize::from(racks[usize::from(node)])];
        *turn += 1;
        (*turn, node)
    }));
    turns.sort_by_key(|&(turn, _)| turn);

    let all = |part: fn(&Membership) -> &[NodeId]| {
        BTreeSet::from_iter(manifest.memberships().iter().flat_map(part).copied())
    };
    let only_notaries = &all(Membership::notaries) - &all(Membership::replicas);
    let voter = |(_, node)| Voter {
        node,
        votes: 1 + u8::from(only_notaries.contains(&node)),
        rack: racks[usize::from(node)],
    };
    let mut voters = Vec::from_iter(turns.into_iter().take(MOST_VOTERS).map(voter));
    voters.sort_by_key(|voter| voter.node);
    outvote_largest_rack(&mut voters);
    voters
}

/// Of three or more racks, none is to have half of the votes.
fn outvote_largest_rack(voters: &mut [Voter]) {
    loop {
        let mut votes = BTreeMap::<RackId, u32>::new();
        voters.iter().for_each(|it| *votes.entry(it.rack).or_default() += u32::from(it.votes));
        let total: u32 = votes.values().sum();
        if votes.len() < 3 || votes.values().all(|&of_rack| 2 * of_rack < total) {
            return;
        }
        let weakest = voters.iter_mut().min_by_key(|it| (votes[&it.rack], it.votes));
        weakest.expect("there are three racks").votes += 1;
    }
}
