//! The cells of a new plan.

use pawl_core::{Cell, Membership, NodeId};
use pawl_plan::{NewNode, Planned};
use pawl_trust::Manifest;

use super::*;

fn planned(shards: usize, adjust: impl FnOnce(&mut PlanArgs)) -> Planned {
    let dir = TempDir::new().unwrap();
    let mut args = PlanArgs::loopback(dir.path(), 5, shards, 7000);
    adjust(&mut args);
    plan(&args).unwrap()
}

fn cells(manifest: &Manifest) -> &[Cell] {
    manifest.cells.as_ref().unwrap().cells()
}

fn sizes(manifest: &Manifest) -> Vec<usize> {
    cells(manifest).iter().map(|cell| cell.nodes.len()).collect()
}

fn spanning(manifest: &Manifest) -> usize {
    let is_in =
        |shard: &Membership, cell: &Cell| shard.members().iter().all(|it| cell.nodes.contains(it));
    manifest
        .memberships()
        .iter()
        .filter(|it| !cells(manifest).iter().any(|cell| is_in(it, cell)))
        .count()
}

/// The fewest and the most seats of a role that any node has.
fn shares(manifest: &Manifest, role: fn(&Membership) -> &[NodeId]) -> (usize, usize) {
    let mut shares = vec![0; manifest.nodes.len()];
    manifest.memberships().iter().flat_map(role).for_each(|&node| shares[usize::from(node)] += 1);
    (*shares.iter().min().unwrap(), *shares.iter().max().unwrap())
}

fn writes_without_any_rack(manifest: &Manifest) -> bool {
    let (racks, cells) = (manifest.rack_ids(), manifest.cells.as_ref().unwrap());
    racks.iter().all(|&lost| {
        let is_up = |node: NodeId| racks[usize::from(node)] != lost;
        manifest.memberships().iter().all(|shard| shard.is_write_quorum(is_up))
            && cells.ids().all(|cell| cells.is_admission(cell, is_up))
    })
}

#[test]
fn every_shard_is_inside_a_cell_of_11_to_21_nodes_with_11_voters() {
    let cases = [
        (21, "abc"),
        (22, "abc"),
        (23, ""),
        (33, "abcd"),
        (43, "abcde"),
        (44, "abcdefghij"),
        (65, "abc"),
    ];
    for (nodes, racks) in cases {
        let manifest = planned(512, |args| match racks {
            "" => args.nodes = Some(nodes),
            _ => use_racks(args, &String::from_iter(racks.chars().cycle().take(nodes))),
        })
        .manifest;
        let case = format!("{nodes} in {racks:?}: {:?}", sizes(&manifest));
        assert!(sizes(&manifest).iter().all(|size| (11..=21).contains(size)), "{case}");
        assert!(cells(&manifest).iter().all(|cell| cell.voters.len() == 11), "{case}");
        assert_eq!(spanning(&manifest), 0, "{case}");
        assert!(racks.is_empty() || writes_without_any_rack(&manifest), "{case}");
        let (_, most) = shares(&manifest, Membership::members);
        assert!(most * nodes <= 8 * 512 * 11 / 10, "{case}: one node is in {most} shards");
    }
}

#[test]
fn equal_racks_give_even_shares_though_cells_of_eleven_could_not() {
    for racks in ["abc".repeat(33), "abcde".repeat(20)] {
        let manifest = planned(512, |args| use_racks(args, &racks)).manifest;
        let roles: [fn(&Membership) -> &[NodeId]; 3] =
            [Membership::replicas, Membership::notaries, |it| &it.replicas()[..1]];
        for role in roles {
            let (fewest, most) = shares(&manifest, role);
            assert!(most - fewest <= 2, "{fewest} to {most}");
        }
    }
}

#[test]
fn fewer_shards_than_cells_go_to_different_cells() {
    let manifest = planned(3, |args| args.nodes = Some(66)).manifest;
    assert_eq!((sizes(&manifest), spanning(&manifest)), (vec![11; 6], 0));
    assert_eq!(shares(&manifest, Membership::members), (0, 1));
    let cells = manifest.cells.unwrap();
    assert!(cells.ids().all(|cell| cells.margin(cell, |_| true) == Some(5)));
}

#[test]
fn a_cell_is_larger_than_usual_rather_than_short_of_a_rack() {
    for (racks, expected) in
        [("a".repeat(30) + "bbbccc", &[36][..]), ("a".repeat(40) + "bbbbbbcccc", &[25, 25])]
    {
        let Planned { manifest, summary } = planned(60, |args| use_racks(args, &racks));
        assert_eq!(sizes(&manifest), expected);
        assert!(writes_without_any_rack(&manifest));
        assert!(
            summary.iter().any(|line| line.contains("since smaller ones would lack some rack"))
        );
    }
}

#[test]
fn every_cell_has_three_of_the_nodes_that_are_only_notaries() {
    for (notaries, expected) in [("xyz", &[39][..]), ("xyzxyz", &[21, 21]), ("xyzxyzxyz", &[15; 3])]
    {
        let holders = "abc".repeat(12).chars().map(|rack| rack.to_string()).collect::<Vec<_>>();
        let lines =
            holders.into_iter().chain(notaries.chars().map(|rack| format!("{rack} notary")));
        let hosts =
            String::from_iter(lines.enumerate().map(|(at, line)| format!("h{at} {line}\n")));
        let manifest = planned(60, |args| use_hosts(args, &hosts)).manifest;
        assert_eq!(sizes(&manifest), expected);
        assert!(
            manifest.memberships().iter().flat_map(Membership::notaries).all(|&node| node >= 36)
        );
    }
}

#[test]
fn cells_follow_a_placement_file_where_it_allows() {
    let shard = |at: usize| Vec::from_iter((0..5).map(|seat| (at + seat) % 12 + at / 12 * 12));
    let manifest = planned(1, |args| {
        use_racks(args, &"abc".repeat(12));
        use_placement(args, &serde_json::to_string(&Vec::from_iter((0..36).map(shard))).unwrap());
        args.notaries = Some(3);
    })
    .manifest;
    assert_eq!((sizes(&manifest), spanning(&manifest)), (vec![12; 3], 0));
}

#[test]
fn shards_that_must_span_cells_are_placed_as_given_and_counted() {
    let shard = |at: u16| Vec::from_iter((0..5).map(|seat| (at + seat) % 24));
    let given = Vec::from_iter((0..24).map(shard));
    let Planned { manifest, summary } = planned(1, |args| {
        use_racks(args, &"abc".repeat(8));
        use_placement(args, &serde_json::to_string(&given).unwrap());
    });
    assert!(manifest.memberships().iter().map(Membership::replicas).eq(&given));
    assert_eq!(spanning(&manifest), 8);
    assert!(summary.iter().any(|line| line.contains("Of the 24 shards, 8 span cells")));
}

#[test]
fn an_added_node_has_no_vote_and_joins_the_cell_that_has_the_fewest_of_its_rack() {
    let cluster = Cluster::planned_with(|args| use_racks(args, &("abc".repeat(7) + "a")));
    for rack in ["c", "b"] {
        let new = NewNode { rack: Some(rack.into()), ..NewNode::default() };
        cluster.operator().add_node(&new).unwrap();
    }
    let manifest = &cluster.operator().manifest;
    for cell in cells(manifest) {
        let racks = cell.nodes.iter().map(|&node| &*manifest.nodes[usize::from(node)].rack);
        assert_eq!(
            ["a", "b", "c"].map(|rack| racks.clone().filter(|&it| it == rack).count()),
            [4; 3]
        );
        assert!(cell.voters.iter().all(|voter| voter.node < 22));
    }
}
