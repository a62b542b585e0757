//! Which nodes hold each shard.
//!
//! The nodes of a cell stand in a ring on which racks take turns. A shard's replicas are a run of
//! neighbours, and its notaries are the nodes that follow. A node then shares shards with only a few
//! others, so its messages fall into few and large batches, and few sets of restarts halt a shard.

mod notaries;
mod replicas;
mod ring;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use pawl_core::NodeId;
use pawl_trust::manifest::{Position, ShardEntry};

use super::{RACKS_FOR_QUORUMS, cells, default_rule};
use replicas::Limits;
use ring::Ring;

/// What each shard is to have.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub replicas: usize,
    pub notaries: usize,
    pub has_named_racks: bool,
}

/// How well some nodes can place a shard. More of each is better.
pub struct Merit([usize; 4]);

impl Merit {
    pub fn is_as_good_as(&self, other: &Merit) -> bool {
        self.0.iter().zip(other.0).all(|(&own, other)| own >= other)
    }
}

/// Gives each cell its share of the shards. `entry` adds the quorum rule to a shard's replicas and notaries.
pub fn place_in_cells(
    nodes: &[Position],
    cells: &[Vec<NodeId>],
    shards: usize,
    wanted: &Wanted,
    entry: impl Fn(Vec<NodeId>, Vec<NodeId>) -> ShardEntry,
) -> Vec<ShardEntry> {
    let place_in = |(cell, shards): (&Vec<NodeId>, usize)| {
        let entry_of = |replicas: &[NodeId], notaries: &[NodeId]| {
            entry(from_ranks(cell, replicas), from_ranks(cell, notaries))
        };
        let by_rank = |replicas: Vec<NodeId>, notaries: Vec<NodeId>| ShardEntry {
            rule: entry_of(&replicas, &notaries).rule,
            replicas,
            notaries,
        };
        let placed = place(&among(nodes, cell), shards, wanted, by_rank);
        Vec::from_iter(placed.iter().map(|it| entry_of(&it.replicas, &it.notaries)))
    };
    cells
        .iter()
        .zip(cells::shares(shards, wanted.replicas, cells, nodes))
        .flat_map(place_in)
        .collect()
}

/// There must be nodes enough for one shard's members.
fn place(
    nodes: &[Position],
    shards: usize,
    wanted: &Wanted,
    entry: impl Fn(Vec<NodeId>, Vec<NodeId>) -> ShardEntry,
) -> Vec<ShardEntry> {
    // A shard that is on every node, or all but one, gains nothing from another order.
    let ring = Ring::new(nodes, wanted.has_named_racks || nodes.len() <= wanted.replicas + 1);
    let place_within = |limits: Limits, shards| {
        let choose =
            |shard| replicas::choose(&ring, ring.holders(shard, shards), wanted.replicas, limits);
        let mut replicas: Vec<_> = (0..shards).map(choose).collect::<Option<_>>()?;
        replicas::even_out(&ring, &mut replicas, limits);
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
        .and_then(|&(limits, _)| place_within(limits, shards))
        .expect("there are enough nodes, and every shard can meet limits that the first one met")
}

/// Notaries for replicas that the operator has placed, in the cell that has the most of those.
pub fn notaries_for(
    nodes: &[Position],
    cells: &[Vec<NodeId>],
    wanted: &Wanted,
    replicas: &[Vec<NodeId>],
) -> Vec<Vec<NodeId>> {
    let homes = Vec::from_iter(replicas.iter().map(|it| cells::nearest_home(it, cells)));
    let mut notaries = vec![Vec::new(); replicas.len()];
    for (home, cell) in cells.iter().enumerate() {
        let shards = || (0..replicas.len()).filter(|&shard| homes[shard] == home);
        let rank = |node: &NodeId| Some(cell.iter().position(|it| it == node)? as NodeId);
        let own = Vec::from_iter(shards().map(|it| replicas[it].iter().filter_map(rank).collect()));
        let positions = among(nodes, cell);
        let ring = Ring::for_given_replicas(&positions, wanted.has_named_racks);
        let chosen = notaries::choose(&ring, &own, wanted.notaries);
        shards().zip(chosen).for_each(|(shard, it)| notaries[shard] = from_ranks(cell, &it));
    }
    notaries
}

/// `None` if the nodes are too few for a shard.
pub fn merit(nodes: &[Position], wanted: &Wanted) -> Option<Merit> {
    let holders = nodes.iter().filter(|node| !node.notary_only).count();
    if holders < wanted.replicas || nodes.len() < wanted.replicas + wanted.notaries {
        return None;
    }
    let rack = |node: NodeId| nodes[usize::from(node)].rack;
    let racks = |of: &[NodeId]| BTreeSet::from_iter(of.iter().map(|&node| rack(node))).len();
    let entry = |replicas: Vec<NodeId>, notaries: Vec<NodeId>| {
        let named_racks = if wanted.has_named_racks { racks(&replicas) } else { 0 };
        ShardEntry { rule: default_rule(&replicas, &notaries, named_racks), replicas, notaries }
    };
    let shard = place(nodes, 1, wanted, entry).remove(0);
    let is_remembered = shard.membership(nodes).is_ok_and(|shard| {
        shard.members().iter().all(|&lost| shard.is_read_quorum(|node| rack(node) != rack(lost)))
    });
    Some(Merit([
        racks(&shard.replicas).min(RACKS_FOR_QUORUMS),
        is_remembered.into(),
        writes_without_any_rack(&shard, nodes).into(),
        shard.notaries.iter().filter(|&&node| nodes[usize::from(node)].notary_only).count(),
    ]))
}

/// The positions of a cell's nodes, which are then known by their ranks in it.
pub fn among(nodes: &[Position], cell: &[NodeId]) -> Vec<Position> {
    cell.iter().map(|&node| nodes[usize::from(node)]).collect()
}

fn from_ranks(cell: &[NodeId], ranks: &[NodeId]) -> Vec<NodeId> {
    ranks.iter().map(|&rank| cell[usize::from(rank)]).collect()
}

fn writes_without_any_rack(shard: &ShardEntry, nodes: &[Position]) -> bool {
    let rack = |node: NodeId| nodes[usize::from(node)].rack;
    shard.membership(nodes).is_ok_and(|shard| {
        shard.members().iter().all(|&lost| shard.is_write_quorum(|node| rack(node) != rack(lost)))
    })
}
