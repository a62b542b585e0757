use pawl_core::QuorumRule;

use super::*;

/// Lists the nodes rack by rack, as a person would.
fn racks(sizes: &[usize]) -> Vec<Position> {
    let rack = |(rack, &size)| vec![Position { rack, notary_only: false }; size];
    (0..).zip(sizes).flat_map(rack).collect()
}

/// Uses the default rule, as if every rack were named.
fn entry(nodes: &[Position], replicas: Vec<NodeId>, notaries: Vec<NodeId>) -> ShardEntry {
    let by_rack = !notaries.is_empty() && shape(nodes, &replicas).len() >= 3;
    let rule = if by_rack { QuorumRule::ByRack } else { QuorumRule::Counted { write: 4 } };
    ShardEntry { replicas, notaries, rule }
}

fn placed(nodes: &[Position], shards: usize, notaries: usize) -> Vec<ShardEntry> {
    let wanted = Wanted { replicas: 5, notaries, has_named_racks: true };
    let placed =
        place(nodes, shards, &wanted, |replicas, notaries| entry(nodes, replicas, notaries));
    assert_eq!(pawl_trust::manifest::memberships(&placed, nodes).unwrap().len(), shards);
    placed
}

/// How many of `members` each rack has, from the most down.
fn shape(nodes: &[Position], members: &[NodeId]) -> Vec<usize> {
    let mut racks: Vec<_> = members.iter().map(|&node| nodes[usize::from(node)].rack).collect();
    racks.sort_unstable();
    let mut shape: Vec<_> = racks.chunk_by(|a, b| a == b).map(<[_]>::len).collect();
    shape.sort_unstable_by(|a, b| b.cmp(a));
    shape
}

fn loads<'a>(nodes: &[Position], held: impl Iterator<Item = &'a NodeId>) -> Vec<usize> {
    let mut loads = vec![0; nodes.len()];
    held.for_each(|&node| loads[usize::from(node)] += 1);
    loads
}

fn spread(loads: &[usize]) -> usize {
    loads.iter().max().unwrap() - loads.iter().min().unwrap()
}

/// The most other nodes with which any node shares a shard.
fn most_peers(nodes: &[Position], placed: &[ShardEntry]) -> usize {
    let mut peers = vec![BTreeSet::new(); nodes.len()];
    for shard in placed {
        let members = [&shard.replicas[..], &shard.notaries].concat();
        members.iter().for_each(|&node| peers[usize::from(node)].extend(members.clone()));
    }
    peers.iter().map(BTreeSet::len).max().unwrap() - 1
}

#[test]
fn equal_racks_give_even_load_and_few_peers() {
    let clusters =
        [&[8][..], &[20], &[10; 2], &[7; 3], &[5; 4], &[4; 5], &[4; 7], &[1; 30], &[200; 5]];
    for nodes in clusters.map(racks) {
        for shards in [1, 7, 200, 2000] {
            for (notaries, peers) in [(0, 8), (3, 14)] {
                let placed = placed(&nodes, shards, notaries);
                assert!(spread(&loads(&nodes, placed.iter().map(|s| &s.replicas[0]))) <= 1);
                assert!(spread(&loads(&nodes, placed.iter().flat_map(|s| &s.replicas))) <= 1);
                assert!(spread(&loads(&nodes, placed.iter().flat_map(|s| &s.notaries))) <= 1);
                assert!(most_peers(&nodes, &placed) <= peers);
            }
        }
    }
}

#[test]
fn no_rack_holds_more_of_a_shard_than_it_must() {
    for (sizes, limit) in
        [(&[4; 5][..], 1), (&[9, 1, 2, 1, 3, 1], 1), (&[7, 7, 6], 2), (&[9, 2], 3), (&[9, 1], 4)]
    {
        let nodes = racks(sizes);
        for shard in [0, 3].into_iter().flat_map(|notaries| placed(&nodes, 200, notaries)) {
            assert_eq!(shape(&nodes, &shard.replicas)[0], limit);
        }
    }
}

#[test]
fn three_zones_each_have_a_notary_and_at_most_two_replicas() {
    for sizes in [[7, 7, 7], [7, 7, 6], [8, 7, 6], [3, 3, 2]] {
        let nodes = racks(&sizes);
        let placed = placed(&nodes, 200, 3);
        for shard in &placed {
            assert_eq!(shape(&nodes, &shard.replicas), [2, 2, 1]);
            assert_eq!(shape(&nodes, &shard.notaries), [1, 1, 1]);
        }
    }
}

#[test]
fn nearly_equal_zones_give_nearly_even_notaries_and_few_peers() {
    for (sizes, shards) in [([7, 7, 6], 200), ([8, 7, 6], 200), ([34, 33, 33], 2000)] {
        let nodes = racks(&sizes);
        let placed = placed(&nodes, shards, 3);
        let loads = loads(&nodes, placed.iter().flat_map(|shard| &shard.notaries));
        let share_in_smallest_zone = shards.div_ceil(sizes[2]);
        assert!(loads.iter().all(|&load| 10 * load <= 11 * share_in_smallest_zone), "{loads:?}");
        assert!(most_peers(&nodes, &placed) <= 22);
    }
}

#[test]
fn notaries_avoid_the_racks_of_the_replicas() {
    for (sizes, racks_used) in [(&[3; 6][..], 6), (&[3; 8], 8), (&[5, 4, 3, 3, 2, 2, 1, 1, 1], 8)] {
        let nodes = racks(sizes);
        for shard in placed(&nodes, 200, 3) {
            assert_eq!(shape(&nodes, &[shard.replicas, shard.notaries].concat()).len(), racks_used);
        }
    }
}

#[test]
fn with_no_racks_named_notaries_are_far_apart_and_no_node_has_too_many() {
    for (sizes, least_gap) in [(&[10][..], 2), (&[20], 6), (&[1; 20], 6), (&[1; 100], 33)] {
        let nodes = racks(sizes);
        let wanted = Wanted { replicas: 5, notaries: 3, has_named_racks: false };
        let mut placed = place(&nodes, 200, &wanted, |r, n| entry(&nodes, r, n));
        let loads = loads(&nodes, placed.iter().flat_map(|shard| &shard.notaries));
        let share = 3 * 200 / nodes.len();
        assert!(loads.iter().all(|&load| 2 * load <= 3 * share), "{loads:?}");
        for ShardEntry { notaries, .. } in &mut placed {
            notaries.sort_unstable();
            assert!(notaries.windows(2).all(|it| it[1] - it[0] >= least_gap), "{notaries:?}");
        }
    }
}

/// Whichever five nodes of ten hold the replicas, and for each rack of a list that has three to a rack.
#[test]
fn with_no_racks_named_notaries_that_must_be_close_are_still_put_in_different_thirds() {
    let (nodes, all) = (racks(&[1; 10]), Vec::from_iter(0..10));
    let gap = |it: &[NodeId]| it.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap().min(3);
    let is_apart = |it: &[NodeId]| it.windows(2).all(|pair| pair[0] / 3 != pair[1] / 3);
    for replicas in subsets(&all, 5) {
        let free = Vec::from_iter(all.iter().copied().filter(|node| !replicas.contains(node)));
        let best = subsets(&free, 3).map(|it| (gap(&it), is_apart(&it))).max().unwrap();
        let wanted = Wanted { replicas: 5, notaries: 3, has_named_racks: false };
        let cells = std::slice::from_ref(&all);
        let mut chosen = notaries_for(&nodes, cells, &wanted, &[replicas]).remove(0);
        chosen.sort_unstable();
        assert_eq!((gap(&chosen), is_apart(&chosen)), best, "{chosen:?} of {free:?}");
    }
}

#[test]
fn notary_only_nodes_are_preferred_but_never_two_of_one_rack() {
    let with_sites = |sites: &[u16]| {
        let mut nodes = racks(&[3; 3]);
        nodes.extend(sites.iter().map(|&rack| Position { rack, notary_only: true }));
        let placed = placed(&nodes, 60, 3);
        assert!(placed.iter().all(|shard| shape(&nodes, &shard.notaries) == [1, 1, 1]));
        loads(&nodes, placed.iter().flat_map(|shard| &shard.notaries)).split_off(9)
    };
    assert_eq!(with_sites(&[7, 8, 9]), [60; 3]);
    assert_eq!(with_sites(&[0, 1, 2]), [60; 3]);
    assert_eq!(with_sites(&[6, 7, 8, 9]), [45; 4]);
    assert_eq!(with_sites(&[7, 7, 7]), [20; 3]);
}

/// Every way to divide `nodes` among racks of at most `largest`.
fn divisions(nodes: usize, largest: usize) -> Vec<Vec<usize>> {
    let starting_with = |first| {
        divisions(nodes - first, first).into_iter().map(move |rest| [vec![first], rest].concat())
    };
    if nodes == 0 {
        vec![vec![]]
    } else {
        (1..=largest.min(nodes)).flat_map(starting_with).collect()
    }
}

fn subsets(of: &[NodeId], size: u32) -> impl Iterator<Item = Vec<NodeId>> {
    let subset =
        move |bits: u32| (0..).zip(of).filter(move |(at, _)| bits >> at & 1 == 1).map(|(_, &n)| n);
    (0..1_u32 << of.len())
        .filter(move |bits| bits.count_ones() == size)
        .map(move |bits| subset(bits).collect())
}

fn any_placement_outlasts_a_rack(nodes: &[Position]) -> bool {
    let all: Vec<_> = (0..nodes.len() as NodeId).collect();
    subsets(&all, 5).any(|replicas| {
        let rest: Vec<_> = all.iter().copied().filter(|node| !replicas.contains(node)).collect();
        subsets(&rest, 3).any(|notaries| {
            writes_without_any_rack(&entry(nodes, replicas.clone(), notaries), nodes)
        })
    })
}

#[test]
fn every_shard_outlasts_a_rack_if_any_placement_could() {
    let mut outcomes = BTreeSet::new();
    for sizes in (8..=11).flat_map(|nodes| divisions(nodes, nodes)) {
        for notaries_only in [&[][..], &[0], &[7], &[2, 6], &[0, 1, 2], &[5, 6, 7]] {
            let mut nodes = racks(&sizes);
            notaries_only.iter().for_each(|&node| nodes[node].notary_only = true);
            let is_possible = any_placement_outlasts_a_rack(&nodes);
            for shard in placed(&nodes, 24, 3) {
                let outlasts = writes_without_any_rack(&shard, &nodes);
                assert_eq!(outlasts, is_possible, "{sizes:?}, notaries only {notaries_only:?}");
            }
            outcomes.insert(is_possible);
        }
    }
    assert_eq!(outcomes.len(), 2);
}
