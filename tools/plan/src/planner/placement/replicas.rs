//! The replicas of each shard.

use pawl_core::{NOTARIES, NodeId};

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

/// Racks of unequal size make a shard skip some of its nearest nodes. So this hands a replica from a busy node to
/// the nearest that is less busy, until none is left to hand. The first replicas are even already, and stay.
pub fn even_out(ring: &Ring, replicas: &mut [Vec<NodeId>], limits: Limits) {
    let (shards, mut load) = (replicas.len(), vec![0_usize; ring.nodes.len()]);
    replicas.iter().flatten().for_each(|&node| load[usize::from(node)] += 1);
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for (shard, chosen) in replicas.iter_mut().enumerate() {
            for seat in 1..chosen.len() {
                let (old, others) = (chosen[seat], [&chosen[..seat], &chosen[seat + 1..]].concat());
                let is_better = |&new: &NodeId| {
                    let seats = others.iter().copied().chain([new]);
                    load[usize::from(new)] + 1 < load[usize::from(old)]
                        && ring.rack_mates(new, &others) <= ring.rack_mates(old, &others)
                        && choose(ring, seats, chosen.len(), limits).is_some()
                };
                // Looking past the shard's notaries would give each node more peers.
                if let Some(new) =
                    ring.holders(shard, shards).take(chosen.len() + NOTARIES).find(is_better)
                {
                    load[usize::from(old)] -= 1;
                    load[usize::from(new)] += 1;
                    (chosen[seat], has_moved) = (new, true);
                }
            }
        }
    }
}
