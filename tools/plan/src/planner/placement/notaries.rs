//! The notaries of all the shards, once their replicas are placed.

use std::collections::HashMap;

use pawl_core::NodeId;

use super::ring::Ring;

/// How far past its replicas a shard looks for a less busy notary. Looking further would even the
/// load a little more, but give each node more peers.
const EXTRA_REACH: usize = 7;

/// Why a node would be a poor notary for a shard, from the gravest reason down. Less is better.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_member: bool,
    notaries_in_rack: usize,
    holds_replicas: bool,
    crowding: usize,
    in_same_third: usize,
    shares_rack_with_replica: bool,
}

/// Gives each shard the `count` nearest nodes on the ring that have the fewest drawbacks.
pub fn choose(ring: &Ring, replicas: &[Vec<NodeId>], count: usize) -> Vec<Vec<NodeId>> {
    let choose = |(shard, own): (usize, &Vec<NodeId>)| {
        let take_from = |start| {
            let (mut chosen, mut cost) = (Vec::new(), Vec::new());
            for _ in 0..count {
                let all = || ring.all(shard, replicas.len(), usize::MAX);
                let candidates = all().skip(start).chain(all().take(start));
                let best = candidates.min_by_key(|&node| drawbacks(ring, node, own, &chosen));
                cost.extend(best.map(|node| drawbacks(ring, node, own, &chosen)));
                chosen.extend(best);
            }
            cost.reverse();
            (cost, chosen)
        };
        // How well the last notary can be spaced depends on where the first one is.
        let starts = if ring.spaces_notaries() { own.len() + EXTRA_REACH } else { 1 };
        (0..starts).map(take_from).min_by(|a, b| a.0.cmp(&b.0)).expect("there is a start").1
    };
    let mut chosen = HashMap::new();
    let choose_once = |(shard, own)| {
        let alike = chosen.entry((ring.place(shard, replicas.len()), own));
        alike.or_insert_with(|| choose((shard, own))).clone()
    };
    let mut notaries: Vec<_> = replicas.iter().enumerate().map(choose_once).collect();
    even_out(ring, replicas, &mut notaries);
    notaries
}

/// Hands a shard from a busy notary to the nearest that is less busy and no worse, until none is
/// left to hand. Each move makes the loads more even, so this ends.
fn even_out(ring: &Ring, replicas: &[Vec<NodeId>], notaries: &mut [Vec<NodeId>]) {
    let mut load = vec![0_usize; ring.nodes.len()];
    notaries.iter().flatten().for_each(|&node| load[usize::from(node)] += 1);
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for (shard, chosen) in notaries.iter_mut().enumerate() {
            let near = replicas[shard].len() + EXTRA_REACH;
            let reach = if ring.spaces_notaries() { usize::MAX } else { near };
            for _ in 0..chosen.len() {
                let old = chosen.remove(0);
                let drawbacks = |node| drawbacks(ring, node, &replicas[shard], chosen);
                let is_better = |&node: &NodeId| {
                    load[usize::from(node)] + 1 < load[usize::from(old)]
                        && drawbacks(node) <= drawbacks(old)
                };
                let new = ring.all(shard, replicas.len(), reach).find(is_better).unwrap_or(old);
                load[usize::from(old)] -= 1;
                load[usize::from(new)] += 1;
                has_moved |= new != old;
                chosen.push(new);
            }
        }
    }
}

fn drawbacks(ring: &Ring, node: NodeId, replicas: &[NodeId], notaries: &[NodeId]) -> Drawbacks {
    Drawbacks {
        is_member: replicas.contains(&node) || notaries.contains(&node),
        notaries_in_rack: ring.rack_mates(node, notaries),
        holds_replicas: !ring.nodes[usize::from(node)].notary_only,
        crowding: ring.crowding(node, notaries),
        in_same_third: ring.in_same_third(node, notaries),
        shares_rack_with_replica: ring.rack_mates(node, replicas) > 0,
    }
}
