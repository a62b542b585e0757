//! One shard's replicas.

use pawl_core::NodeId;

use super::ring::Ring;
use crate::planner::RACKS_FOR_QUORUMS;

#[derive(Clone, Copy)]
pub struct Limits {
    /// The most replicas in one rack.
    pub per_rack: usize,
    /// How many racks must be left with a node that can be a notary.
    pub spare_racks: usize,
}

/// Takes the first of `candidates` that the limits allow, or `None` if they allow too few.
///
/// Whether they do is the same in any order. A rack gives as many nodes as `per_rack` allows, or
/// one fewer if that would empty it and too many are empty, and it does not matter which those are.
pub fn choose(
    ring: &Ring,
    candidates: impl Iterator<Item = NodeId> + Clone,
    count: usize,
    limits: Limits,
) -> Option<Vec<NodeId>> {
    let mut racks_to_empty = ring.rack_sizes.len().checked_sub(limits.spare_racks)?;
    let mut chosen = Vec::new();
    // Different racks come first, so that there are enough for quorums by rack if there can be.
    for (per_rack, enough) in [(1, RACKS_FOR_QUORUMS.min(count)), (limits.per_rack, count)] {
        for node in candidates.clone() {
            if chosen.len() == enough {
                break;
            }
            let in_rack = ring.rack_mates(node, &chosen) + 1;
            let emptied = usize::from(in_rack == ring.rack_sizes[&ring.rack(node)]);
            if !chosen.contains(&node) && in_rack <= per_rack && emptied <= racks_to_empty {
                racks_to_empty -= emptied;
                chosen.push(node);
            }
        }
    }
    (chosen.len() == count).then_some(chosen)
}
