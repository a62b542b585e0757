//! Which nodes hold each shard.
//!
//! Nodes stand in a ring on which racks take turns, and a shard takes a run of neighbours. A node
//! then shares shards with only a few others, so its messages fall into few and large batches.

use std::collections::BTreeMap;

use pawl_core::{NodeId, Quorums};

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
        // The ring uses all the room there is, so only a placement that was given can waste it.
        let remedy = if room(racks, tolerated) >= replicas {
            format!("make --placement put at most {tolerated} in any rack, or leave it out")
        } else {
            format!(
                "add nodes in other racks: with at most {tolerated} in each, there is room for only {}",
                room(racks, tolerated)
            )
        };
        warnings.push(format!(
            "{shards} shards have up to {worst} of their {replicas} replicas in one rack, so {consequence}. \
             To avoid that, {remedy}"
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
            "node {node} holds {most} replicas where {fair} would be its share: racks of equal size and no --placement balance best"
        ));
    }
    warnings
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

    #[test]
    fn warnings_say_what_a_lost_rack_costs() {
        let warned = |sizes, write| {
            let racks = racks(sizes);
            warnings(&on_ring(&racks, 200, 5), &racks, Quorums::new(5, write).unwrap()).join("\n")
        };
        assert_eq!(warned(&[4; 5], 4), "");
        assert_eq!(warned(&[7; 3], 3), "");
        assert!(warned(&[10; 2], 4).contains("reads but no writes"));
        assert!(warned(&[10; 2], 3).contains("halts"));
        assert!(warned(&[20], 4).contains("halts"));
        assert!(warned(&[10, 10, 1], 4).contains("node 20 holds 200 replicas"));
    }

    #[test]
    fn the_advice_blames_the_racks_only_if_they_lack_room() {
        let advice = |sizes, shard: [NodeId; 5]| {
            warnings(&[shard.into()], &racks(sizes), Quorums::new(5, 4).unwrap()).remove(0)
        };
        assert!(advice(&[3; 5], [0, 1, 2, 3, 6]).contains("make --placement put at most 1"));
        assert!(advice(&[3; 3], [0, 1, 2, 3, 6]).contains("room for only 3"));
    }
}
