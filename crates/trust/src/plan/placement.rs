//! Which nodes hold each shard.
//!
//! Nodes stand in a ring on which racks take turns, and a shard takes a run of neighbours. A node
//! then shares shards with only a few others, so its messages fall into few and large batches.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{NodeId, Quorums};

/// `racks` names each node's rack. There must be at least `replicas` nodes.
pub fn on_ring(racks: &[&str], shards: usize, replicas: usize) -> Vec<Vec<NodeId>> {
    let mut members: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    for (node, rack) in (0..).zip(racks) {
        members.entry(rack).or_default().push(node);
    }
    let room = |limit: usize| members.values().map(|rack| rack.len().min(limit)).sum::<usize>();
    let rack_limit = (1..replicas).find(|&limit| room(limit) >= replicas).unwrap_or(replicas);
    let ring = interleave(members.values());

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

pub fn warnings(placement: &[Vec<NodeId>], racks: &[&str], quorums: Quorums) -> Vec<String> {
    let replicas = quorums.replicas();
    let crowding = |shard: &Vec<NodeId>| {
        let rack = |node: &NodeId| racks[usize::from(*node)];
        let mates = |node| shard.iter().filter(|other| rack(other) == rack(node)).count();
        shard.iter().map(mates).max().unwrap_or(0)
    };
    let worst = placement.iter().map(crowding).max().unwrap_or(0);
    let mut warnings = Vec::new();
    let mut warn = |consequence: &str, tolerated: usize| {
        let shards = placement.iter().filter(|shard| crowding(shard) > tolerated).count();
        warnings.push(format!(
            "{shards} shards have up to {worst} of their {replicas} replicas in one rack, so {consequence}. \
             To avoid that, spread them over {} racks (there are {})",
            replicas.div_ceil(tolerated),
            racks.iter().collect::<BTreeSet<_>>().len(),
        ));
    };
    if worst >= quorums.halting() {
        warn("a power cut there halts them until `pawl salvage`", quorums.halting() - 1);
    } else if worst > replicas - quorums.write() {
        warn("they serve reads but no writes while it is off", replicas - quorums.write());
    }

    let mut load = vec![0_usize; racks.len()];
    placement.iter().flatten().for_each(|&node| load[usize::from(node)] += 1);
    let fair = (placement.len() * replicas).div_ceil(racks.len());
    if let Some((node, most)) = load.iter().enumerate().max_by_key(|(_, load)| **load)
        && 2 * most > 3 * fair
    {
        warnings.push(format!(
            "node {node} holds {most} replicas where {fair} would be its share: racks of equal size balance best"
        ));
    }
    warnings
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
