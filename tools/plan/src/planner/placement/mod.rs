//! Which nodes hold each shard.
//!
//! Nodes stand in a ring on which racks take turns. A shard's replicas are a run of neighbours, and
//! its notaries are the nodes that follow. A node then shares shards with only a few others, so its
//! messages fall into few and large batches. Where no rack is named, the notaries are spaced out
//! instead, which costs each node more peers.

mod notaries;
mod replicas;
mod ring;
#[cfg(test)]
mod tests;

use pawl_core::{NOTARIES, NodeId};
use pawl_trust::manifest::{Position, ShardEntry};

use replicas::Limits;
use ring::Ring;

/// What is to be placed. There must be nodes enough for one shard's members.
pub struct Wanted {
    pub shards: usize,
    pub replicas: usize,
    pub notaries: usize,
    pub has_named_racks: bool,
}

/// `entry` adds the quorum rule to a shard's replicas and notaries.
pub fn place(
    nodes: &[Position],
    wanted: &Wanted,
    entry: impl Fn(Vec<NodeId>, Vec<NodeId>) -> ShardEntry,
) -> Vec<ShardEntry> {
    let ring = Ring::new(nodes, wanted.has_named_racks);
    let place_within = |limits: Limits, shards| {
        let choose =
            |shard| replicas::choose(&ring, ring.holders(shard, shards), wanted.replicas, limits);
        let replicas: Vec<_> = (0..shards).map(choose).collect::<Option<_>>()?;
        let notaries = notaries::choose(&ring, &replicas, wanted.notaries);
        Some(replicas.into_iter().zip(notaries).map(|(r, n)| entry(r, n)).collect::<Vec<_>>())
    };

    // From the widest spread of replicas to the narrowest. A narrower one is worth having only if
    // it frees the nodes that the notaries need in order to outlast a rack.
    let all_limits = (1..=wanted.replicas.max(1)).flat_map(|per_rack| {
        (0..=wanted.notaries).rev().map(move |spare_racks| Limits { per_rack, spare_racks })
    });
    let trials: Vec<_> = all_limits
        .filter_map(|limits| Some((limits, place_within(limits, 1)?.remove(0))))
        .collect();
    let best = trials.iter().find(|(_, shard)| writes_without_any_rack(shard, nodes));
    best.or(trials.first())
        .and_then(|&(limits, _)| place_within(limits, wanted.shards))
        .expect("there are enough nodes, and every shard can meet limits that the first one met")
}

/// Notaries for replicas that the operator has placed, on nodes that exist.
pub fn notaries_for(
    nodes: &[Position],
    has_named_racks: bool,
    replicas: &[Vec<NodeId>],
) -> Vec<Vec<NodeId>> {
    notaries::choose(&Ring::new(nodes, has_named_racks), replicas, NOTARIES)
}

fn writes_without_any_rack(shard: &ShardEntry, nodes: &[Position]) -> bool {
    let rack = |node: NodeId| nodes[usize::from(node)].rack;
    shard.membership(nodes).is_ok_and(|shard| {
        shard.members().iter().all(|&lost| shard.is_write_quorum(|node| rack(node) != rack(lost)))
    })
}
