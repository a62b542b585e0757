//! Which nodes hold each shard.
//!
//! Nodes stand in a ring on which racks take turns, and a shard takes a run of neighbours. A node
//! then shares shards with only a few others, so its messages fall into few and large batches.

use std::collections::BTreeMap;

use pawl_core::{NOTARIES, NodeId};

use crate::manifest::Position;

/// `racks` names each node's rack. There must be at least `replicas` nodes.
pub fn on_ring(racks: &[&str], shards: usize, replicas: usize) -> Vec<Vec<NodeId>> {
    let rack_limit =
        (1..replicas).find(|&limit| room(racks, limit) >= replicas).unwrap_or(replicas);
    let ring = interleave(members(racks).values());

    let place = |shard: usize| {
        // Evenly spaced starts balance both the first replicas and the rest.
        let (before, after) = ring.split_at(shard * ring.len() / shards);
        let mut taken: BTreeMap<&str, usize> = BTreeMap::new();
        let fits = |node: &NodeId| {
            let count = taken.entry(racks[usize::from(*node)]).or_default();
            *count += 1;
            *count <= rack_limit
        };
        after.iter().chain(before).copied().filter(fits).take(replicas).collect()
    };
    (0..shards).map(place).collect()
}

pub fn place(
    nodes: &[Position],
    shards: usize,
    replicas: usize,
    with_notaries: bool,
) -> Vec<(Vec<NodeId>, Vec<NodeId>)> {
    let holders: Vec<NodeId> =
        (0..).zip(nodes).filter(|(_, at)| !at.notary_only).map(|(node, _)| node).collect();
    let racks: Vec<_> =
        holders.iter().map(|&node| nodes[usize::from(node)].rack.to_string()).collect();
    let racks: Vec<_> = racks.iter().map(String::as_str).collect();
    let complete = |shard: Vec<NodeId>| {
        let replicas: Vec<_> = shard.iter().map(|&index| holders[usize::from(index)]).collect();
        let count = nodes.len() as NodeId;
        let others =
            (replicas[0]..count).chain(0..replicas[0]).filter(|node| !replicas.contains(node));
        let notaries = others.take(if with_notaries { NOTARIES } else { 0 }).collect();
        (replicas, notaries)
    };
    on_ring(&racks, shards, replicas).into_iter().map(complete).collect()
}

fn members<'a>(racks: &[&'a str]) -> BTreeMap<&'a str, Vec<NodeId>> {
    let mut members: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    for (node, rack) in (0..).zip(racks) {
        members.entry(rack).or_default().push(node);
    }
    members
}

/// How many replicas of one shard fit, with at most `limit` in each rack.
fn room(racks: &[&str], limit: usize) -> usize {
    members(racks).values().map(|rack| rack.len().min(limit)).sum()
}

/// Spaces each rack's nodes evenly around the ring.
fn interleave<'a>(racks: impl Iterator<Item = &'a Vec<NodeId>>) -> Vec<NodeId> {
    let mut ring = Vec::new();
    for rack in racks {
        let angle = |index: usize| (index as f64 + 0.5) / rack.len() as f64;
        ring.extend(rack.iter().enumerate().map(|(index, &node)| (angle(index), node)));
    }
    ring.sort_by(|a, b| a.0.total_cmp(&b.0));
    ring.into_iter().map(|(_, node)| node).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Lists the nodes rack by rack, as a person would.
    fn racks(sizes: &[usize]) -> Vec<&'static str> {
        let names = ["a", "b", "c", "d", "e", "f"];
        sizes.iter().zip(names).flat_map(|(&size, name)| vec![name; size]).collect()
    }

    fn spread(nodes: usize, held: impl Iterator<Item = NodeId>) -> usize {
        let mut counts = vec![0; nodes];
        held.for_each(|node| counts[usize::from(node)] += 1);
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    }

    #[test]
    fn equal_racks_give_even_load_and_few_peers() {
        for sizes in [&[5][..], &[20], &[10; 2], &[7; 3], &[5; 4], &[4; 5], &[200; 5]] {
            for shards in [1, 7, 200, 16384] {
                let racks = racks(sizes);
                let placement = on_ring(&racks, shards, 5);
                assert!(spread(racks.len(), placement.iter().map(|shard| shard[0])) <= 1);
                assert!(spread(racks.len(), placement.iter().flatten().copied()) <= 1);
                let shared = placement.iter().filter(|shard| shard.contains(&0));
                assert!(shared.flatten().collect::<BTreeSet<_>>().len() <= 9);
            }
        }
    }

    #[test]
    fn no_rack_holds_more_of_a_shard_than_it_must() {
        for (sizes, limit) in [
            (&[4; 5][..], 1),
            (&[9, 1, 2, 1, 3, 1], 1),
            (&[7, 7, 6], 2),
            (&[9, 2], 3),
            (&[9, 1], 4),
        ] {
            let racks = racks(sizes);
            for shard in on_ring(&racks, 200, 5) {
                assert_eq!(shard.iter().collect::<BTreeSet<_>>().len(), 5);
                let held: Vec<_> = shard.iter().map(|&node| racks[usize::from(node)]).collect();
                assert!(held.iter().all(|a| held.iter().filter(|&b| a == b).count() <= limit));
            }
        }
    }
}
