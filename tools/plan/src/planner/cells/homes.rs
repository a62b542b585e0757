//! Which cell each shard belongs in.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pawl_core::NodeId;
use pawl_trust::manifest::Position;

/// Divisible by any number of replicas up to eight, so that most capacities are whole.
const PARTS: usize = 840;

/// How many of so many shards each cell takes, so that the busiest node of each holds about as many replicas.
pub fn shares(
    shards: usize,
    replicas: usize,
    groups: &[Vec<NodeId>],
    positions: &[Position],
) -> Vec<usize> {
    let capacities = capacities(replicas, groups, positions);
    let total: usize = capacities.iter().sum();
    let before = |cell: usize| shards * capacities[..cell].iter().sum::<usize>() / total;
    (0..groups.len()).map(|cell| before(cell + 1) - before(cell)).collect()
}

/// The cell that has the most of these members.
pub fn nearest_home(members: &[NodeId], groups: &[Vec<NodeId>]) -> usize {
    (0..groups.len()).min_by_key(|&cell| Reverse(kept(members, &groups[cell]))).unwrap_or(0)
}

/// A cell for each shard. It is the nearest, unless that has more than its share.
pub fn even_homes(
    shards: &[&[NodeId]],
    replicas: usize,
    groups: &[Vec<NodeId>],
    positions: &[Position],
) -> Vec<usize> {
    let mut homes = Vec::from_iter(shards.iter().map(|members| nearest_home(members, groups)));
    let capacities = capacities(replicas, groups, positions);
    let total: usize = capacities.iter().sum();
    let mut excess = vec![0_isize; groups.len()];
    homes.iter().for_each(|&home| excess[home] += 1);
    for (excess, capacity) in excess.iter_mut().zip(&capacities) {
        *excess -= (shards.len() * capacity / total) as isize;
    }
    // The shares were rounded down. What is left over stays where it is, if it can.
    let mut unrounded = Vec::from_iter(0..groups.len());
    unrounded.retain(|&cell| !(shards.len() * capacities[cell]).is_multiple_of(total));
    unrounded.sort_by_key(|&cell| Reverse(excess[cell]));
    let left_over = excess.iter().sum::<isize>() as usize;
    unrounded.iter().take(left_over).for_each(|&cell| excess[cell] -= 1);

    // By node, its seats as the first replica, as another replica and as a notary.
    let mut load = vec![[0; 3]; positions.len()];
    let at_home = |shard: usize, home: usize| {
        let seats =
            shards[shard].iter().enumerate().filter(move |(_, node)| groups[home].contains(node));
        seats.map(|(seat, &node)| {
            (usize::from(node), usize::from(seat > 0) + usize::from(seat >= replicas))
        })
    };
    for (shard, &home) in homes.iter().enumerate() {
        at_home(shard, home).for_each(|(node, role)| load[node][role] += 1);
    }
    // First by how many more members would have to move.
    let mut ways = Vec::new();
    for (shard, &home) in homes.iter().enumerate().filter(|&(_, &home)| excess[home] > 0) {
        let loss =
            |to: usize| kept(shards[shard], &groups[home]) - kept(shards[shard], &groups[to]);
        let short = (0..groups.len()).filter(|&to| excess[to] < 0);
        ways.extend(short.map(|to| (loss(to), home, to, shard)));
    }
    ways.sort_unstable();
    for alike in ways.chunk_by(|a, b| (a.0, a.1, a.2) == (b.0, b.1, b.2)) {
        let (_, from, to, _) = alike[0];
        let mut by_members = BTreeMap::<_, Vec<usize>>::new();
        for &(.., shard) in alike.iter().filter(|way| homes[way.3] == from) {
            by_members.entry(Vec::from_iter(at_home(shard, from))).or_default().push(shard);
        }
        while excess[from] > 0 && excess[to] < 0 {
            // From the busiest nodes, or those that stay would have to be evened out by further moves.
            let relief = |seats: &[(usize, usize)]| -> isize {
                seats.iter().map(|&(node, role)| load[node][role]).sum()
            };
            let unmoved = by_members.iter_mut().filter(|(_, shards)| !shards.is_empty());
            let Some((seats, shards)) = unmoved.max_by_key(|(seats, _)| relief(seats)) else {
                break;
            };
            seats.iter().for_each(|&(node, role)| load[node][role] -= 1);
            homes[shards.pop().expect("it is not empty")] = to;
            (excess[from], excess[to]) = (excess[from] - 1, excess[to] + 1);
        }
    }
    homes
}

fn kept(members: &[NodeId], group: &[NodeId]) -> usize {
    members.iter().filter(|node| group.contains(node)).count()
}

/// How many shards each cell can take for each replica on its busiest node, in [`PARTS`]. A rack holds only so
/// many replicas of a shard, so a large one may have nodes that add nothing.
fn capacities(replicas: usize, groups: &[Vec<NodeId>], positions: &[Position]) -> Vec<usize> {
    let capacity = |group: &Vec<NodeId>| {
        let holders =
            group.iter().map(|&node| positions[usize::from(node)]).filter(|it| !it.notary_only);
        let mut racks = Vec::from_iter(holders.map(|it| it.rack));
        racks.sort_unstable();
        let mut sizes = Vec::from_iter(racks.chunk_by(|a, b| a == b).map(<[_]>::len));
        sizes.sort_unstable_by_key(|&size| Reverse(size));
        let has_room =
            |&most: &usize| sizes.iter().map(|&it| it.min(most)).sum::<usize>() >= replicas;
        let per_rack = (1..replicas).find(has_room).unwrap_or(replicas).max(1);
        let without = |largest| {
            PARTS * sizes.iter().skip(largest).sum::<usize>() / (replicas - largest * per_rack)
        };
        (0..replicas.div_ceil(per_rack)).map(without).min().unwrap_or(0).max(1)
    };
    groups.iter().map(capacity).collect()
}
