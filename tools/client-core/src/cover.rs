//! Which nodes a client keeps connections to.
//!
//! A shard's members are neighbours on a ring. Each client goes round it from a random start, so the covers
//! of many clients spread evenly.

use hashbrown::HashSet;
use pawl_core::{NodeId, RackId, Side};

use super::ShardMap;

/// With this many nodes, in two racks, a client has one left whichever rack fails.
pub(super) const FEWEST_NODES: usize = 3;

/// The nodes that hold replicas, on either side of a move, in the order in which the shards come to them.
pub(super) fn holders(map: &ShardMap) -> Vec<NodeId> {
    let firsts = sides(map).map(|side| &side.replicas()[0]);
    let all = firsts.chain(sides(map).flat_map(Side::replicas)).copied();
    let mut seen = HashSet::new();
    all.filter(|&node| seen.insert(node)).collect()
}

/// Leaves out every candidate that no shard needs for a read quorum of its replicas, the earliest first. On a
/// ring that leaves two nodes in five.
pub(super) fn of_quorums(map: &ShardMap, candidates: &[NodeId]) -> Vec<NodeId> {
    let count = candidates.iter().max().map_or(0, |&last| usize::from(last) + 1);
    let (mut is_kept, mut sides_of) = (vec![false; count], vec![Vec::new(); count]);
    candidates.iter().for_each(|&node| is_kept[usize::from(node)] = true);
    for side in sides(map) {
        for &node in side.replicas().iter().filter(|&&node| usize::from(node) < count) {
            sides_of[usize::from(node)].push(side);
        }
    }
    let mut is_needed = |node: NodeId| {
        let with = |it: NodeId| is_kept.get(usize::from(it)) == Some(&true);
        let without = |it| it != node && with(it);
        let would_lose = |side: &&Side| !can_peek(side, without) && can_peek(side, with);
        is_kept[usize::from(node)] = sides_of[usize::from(node)].iter().any(would_lose);
        is_kept[usize::from(node)]
    };
    candidates.iter().copied().filter(|&node| is_needed(node)).collect()
}

/// Nodes at even steps round the ring, so that every run of members has one. The few shards whose notaries
/// are further off may have none. Adding nodes for those would bring every client to the same ones.
pub(super) fn of_members(map: &ShardMap, ring: &[NodeId]) -> Vec<NodeId> {
    let run = sides(map).map(|side| side.members().len()).min().unwrap_or(1);
    let count = ring.len().div_ceil(run);
    (0..count).map(|step| ring[step * ring.len() / count]).collect()
}

/// Adds candidates, the latest first, until `chosen` has `fewest` nodes and is not all in one rack.
pub(super) fn spread(
    chosen: &mut Vec<NodeId>,
    candidates: &[NodeId],
    fewest: usize,
    rack_of: impl Fn(NodeId) -> Option<RackId>,
) {
    let others = || candidates.iter().rev().copied();
    for node in others() {
        let is_one_rack = chosen.iter().all(|&it| rack_of(it) == rack_of(chosen[0]));
        if is_one_rack && chosen.first().is_none_or(|&first| rack_of(first) != rack_of(node)) {
            chosen.push(node);
        }
    }
    for node in others() {
        if chosen.len() < fewest && !chosen.contains(&node) {
            chosen.push(node);
        }
    }
}

fn can_peek(side: &Side, has: impl Fn(NodeId) -> bool) -> bool {
    side.is_read_quorum(|node| has(node) && side.replicas().contains(&node))
}

pub(super) fn sides(map: &ShardMap) -> impl Iterator<Item = &Side> {
    let others = map.runs().filter_map(|it| it.moving()).map(|(_, side)| side);
    map.runs().map(|it| it.side()).chain(others)
}
