//! The order in which a shard is offered the nodes.

use std::collections::BTreeMap;

use pawl_core::{NOTARIES, NodeId, RackId};
use pawl_trust::manifest::Position;

pub struct Ring<'a> {
    pub nodes: &'a [Position],
    /// How many nodes each rack has, of either kind.
    pub rack_sizes: BTreeMap<RackId, usize>,
    /// How far apart in the list of nodes a shard's notaries should be.
    spacing: usize,
    holders: Vec<NodeId>,
    notaries_only: Vec<NodeId>,
}

impl Ring<'_> {
    /// People list their hosts rack by rack, so neighbours may share a rack that nobody named. The thirds of the
    /// list then take turns, as three racks would.
    pub fn new(nodes: &[Position], has_named_racks: bool) -> Ring<'_> {
        let mut rack_sizes = BTreeMap::new();
        nodes.iter().for_each(|node| *rack_sizes.entry(node.rack).or_default() += 1);
        let parts = if has_named_racks { 1 } else { NOTARIES };
        let [holders, notaries_only] = [false, true].map(|kind| interleave(nodes, kind, parts));
        Ring { nodes, rack_sizes, spacing: 0, holders, notaries_only }
    }

    /// Replicas that the operator has placed are no run of the ring, so there the notaries need spacing out.
    pub fn for_given_replicas(nodes: &[Position], has_named_racks: bool) -> Ring<'_> {
        let spacing = if has_named_racks { 0 } else { nodes.len() / NOTARIES };
        Ring { spacing, ..Ring::new(nodes, true) }
    }

    pub fn spaces_notaries(&self) -> bool {
        self.spacing > 0
    }

    /// By how much `node` is too close in the list to the nearest of these notaries.
    pub fn crowding(&self, node: NodeId, notaries: &[NodeId]) -> usize {
        let shortfall = |other: &NodeId| self.spacing.saturating_sub(other.abs_diff(node).into());
        notaries.iter().map(shortfall).max().unwrap_or(0)
    }

    /// How many of these notaries are in the same third of the list as `node`. Racks of one size begin
    /// at its multiples, so of two pairs that are equally close, the one that spans thirds is safer.
    pub fn in_same_third(&self, node: NodeId, notaries: &[NodeId]) -> usize {
        let third = |node: NodeId| usize::from(node).checked_div(self.spacing);
        notaries
            .iter()
            .filter(|&&other| third(node).is_some() && third(other) == third(node))
            .count()
    }

    /// The nodes that can hold a replica, from this shard's place on the ring.
    pub fn holders(&self, shard: usize, shards: usize) -> impl Iterator<Item = NodeId> + Clone {
        starting_at(&self.holders, shard, shards)
    }

    /// The nodes that are notaries only, which have a ring of their own, and then the rest.
    /// Of the rest, only the first `reach` are given.
    pub fn all(&self, shard: usize, shards: usize, reach: usize) -> impl Iterator<Item = NodeId> {
        starting_at(&self.notaries_only, shard, shards)
            .chain(self.holders(shard, shards).take(reach))
    }

    /// Shards that have the same are given the same nodes.
    pub fn place(&self, shard: usize, shards: usize) -> [Option<NodeId>; 2] {
        [&self.notaries_only, &self.holders].map(|ring| starting_at(ring, shard, shards).next())
    }

    pub fn rack(&self, node: NodeId) -> RackId {
        self.nodes[usize::from(node)].rack
    }

    /// How many of `others` are in the rack of `node`.
    pub fn rack_mates(&self, node: NodeId, others: &[NodeId]) -> usize {
        others.iter().filter(|&&other| self.rack(other) == self.rack(node)).count()
    }
}

/// Evenly spaced starts balance both the first replicas and the rest.
fn starting_at(
    ring: &[NodeId],
    shard: usize,
    shards: usize,
) -> impl Iterator<Item = NodeId> + Clone {
    let (before, after) = ring.split_at(shard * ring.len() / shards);
    after.iter().chain(before).copied()
}

/// Spaces each rack's nodes of one kind evenly around a ring. So many parts of the list take turns too.
fn interleave(nodes: &[Position], notary_only: bool, parts: usize) -> Vec<NodeId> {
    let mut racks: BTreeMap<RackId, Vec<NodeId>> = BTreeMap::new();
    for (node, position) in (0..).zip(nodes).filter(|(_, node)| node.notary_only == notary_only) {
        racks.entry(position.rack).or_default().push(node);
    }
    let mut ring = Vec::new();
    for rack in in_turns(racks.values(), parts) {
        let angle = |index: usize| (index as f64 + 0.5) / rack.len() as f64;
        let rack = in_turns(rack.iter(), parts).enumerate();
        ring.extend(rack.map(|(index, &node)| (angle(index), node)));
    }
    ring.sort_by(|a, b| a.0.total_cmp(&b.0));
    ring.into_iter().map(|(_, node)| node).collect()
}

/// Steps through a list by about one of so many parts at a time, until it has given every item.
fn in_turns<T>(list: impl ExactSizeIterator<Item = T>, parts: usize) -> impl Iterator<Item = T> {
    let length = list.len();
    let mut turns = Vec::from_iter(list.enumerate().map(|(at, it)| (at * parts % length, it)));
    turns.sort_by_key(|&(turn, _)| turn);
    turns.into_iter().map(|(_, item)| item)
}
