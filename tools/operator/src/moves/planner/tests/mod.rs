use pawl_core::Membership;
use pawl_plan::{Groups, PlanArgs};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

mod cells;

/// A placement that `pawl plan` made, and that the planner's routes then change.
struct Cluster {
    sites: Vec<Site>,
    sides: Vec<Side>,
    cells: Groups,
}

/// What a plan asked for.
#[derive(Debug, Default, PartialEq)]
struct Work {
    moves: usize,
    replicas: usize,
    notaries: usize,
}

/// A letter names the node's rack, and a capital makes it a notary only. A dot names no rack.
fn sites(racks: &str) -> Vec<Site> {
    let site = |letter: char| Site {
        rack: letter.to_ascii_lowercase() as RackId,
        has_named_rack: letter != '.',
        notary_only: letter.is_uppercase(),
        is_full: false,
        tenure: Tenure::Staying,
    };
    racks.chars().map(site).collect()
}

impl Cluster {
    fn planned(racks: &str, shards: usize, notaries: Option<usize>) -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        let mut args = PlanArgs::loopback(dir.path(), racks.len(), shards, 7000);
        args.racks = racks.chars().filter(|&it| it != '.').map(String::from).collect();
        args.notaries = notaries;
        let manifest = pawl_plan::plan(&args).unwrap().manifest;
        let sides = manifest.memberships().iter().map(|it| it.side().clone()).collect();
        let cells = manifest.cells.unwrap().cells().iter().map(|it| it.nodes.clone()).collect();
        Cluster { sites: sites(racks), sides, cells }
    }

    /// Each shard's five replicas and then its notaries, as `--placement` could give them.
    fn by_hand(racks: &str, shards: &[[NodeId; 8]]) -> Option<Cluster> {
        let sites = sites(racks);
        let side = |members: &[NodeId; 8]| {
            let rack = |node: NodeId| sites[usize::from(node)].rack;
            Side::new(&members[..5], &members[5..], QuorumRule::ByRack, rack).ok()
        };
        let sides = shards.iter().map(side).collect::<Option<_>>()?;
        Some(Cluster { sites, sides, cells: Groups::new() })
    }

    fn grow(&mut self, racks: &str) -> Work {
        self.sites.extend(sites(racks));
        self.follow(Scope::Everything, None).unwrap()
    }

    fn retire(&mut self, nodes: impl IntoIterator<Item = usize>) -> Result<Work, Refusal> {
        let before = self.sites.clone();
        let nodes = Vec::from_iter(nodes);
        nodes.iter().for_each(|&node| self.sites[node].tenure = Tenure::Leaving);
        let work = self.follow(Scope::Leavers, None).inspect_err(|_| self.sites = before)?;
        for node in nodes {
            assert!(self.sides.iter().all(|side| !side.members().contains(&(node as NodeId))));
            self.sites[node].tenure = Tenure::Retired;
        }
        Ok(work)
    }

    fn plan(&self, scope: Scope, notaries: Option<usize>) -> Result<Plan, Refusal> {
        let request = Request { sites: &self.sites, sides: &self.sides, scope, notaries };
        plan(&request, &self.cells, &Groups::new())
    }

    /// Makes every move of the plan, and checks that the core would allow it, and that a shard
    /// which outlasts a rack at both ends does so on the way.
    fn follow(&mut self, scope: Scope, notaries: Option<usize>) -> Result<Work, Refusal> {
        let Plan { cells, routes, .. } = self.plan(scope, notaries)?;
        self.cells = cells;
        let mut work = Work::default();
        for (side, route) in self.sides.iter_mut().zip(routes) {
            let rack = |node: NodeId| self.sites[usize::from(node)].rack;
            let renamed = Side::new(side.replicas(), side.notaries(), side.rule(), rack);
            let must_outlast = renamed.is_ok_and(|it| outlasts_a_rack(&it))
                && route.last().is_some_and(outlasts_a_rack);
            for next in route {
                assert!(!must_outlast || outlasts_a_rack(&next), "{side:?} to {next:?}");
                Membership::of(0, side.clone(), None).unwrap().preparing_for(&next).unwrap();
                for node in next.members().iter().filter(|it| !side.members().contains(it)) {
                    let site = self.sites[usize::from(*node)];
                    let is_replica = next.replicas().contains(node);
                    assert!(site.tenure == Tenure::Staying && !(is_replica && site.notary_only));
                    *(if is_replica { &mut work.replicas } else { &mut work.notaries }) += 1;
                }
                work.moves += 1;
                *side = next;
            }
        }
        Ok(work)
    }

    fn load(&self, node: usize, role: fn(&Side) -> &[NodeId]) -> usize {
        self.sides.iter().filter(|side| role(side).contains(&(node as NodeId))).count()
    }

    /// Between the busiest and the least busy: in replicas, in notaries and in first replicas.
    fn spreads(&self) -> [usize; 3] {
        let roles: [fn(&Side) -> &[NodeId]; 3] =
            [Side::replicas, Side::notaries, |side| &side.replicas()[..1]];
        roles.map(|role| {
            let nodes =
                (0..self.sites.len()).filter(|&it| self.sites[it].tenure == Tenure::Staying);
            let loads = nodes.map(|node| self.load(node, role));
            loads.clone().max().unwrap() - loads.min().unwrap()
        })
    }

    #[track_caller]
    fn assert_even(&self) {
        assert!(self.spreads().iter().all(|&spread| spread <= 1), "{:?}", self.spreads());
    }

    /// How near, in the list of nodes, two notaries of one shard come to each other.
    fn narrowest_notary_gap(&self) -> NodeId {
        let gaps = |n: &[NodeId]| [n[0].abs_diff(n[1]), n[0].abs_diff(n[2]), n[1].abs_diff(n[2])];
        self.sides.iter().flat_map(|side| gaps(side.notaries())).min().unwrap()
    }

    /// The shards in which this node is the only one of its rack of three that holds no replica.
    fn forced_notaries(&self, node: NodeId) -> usize {
        let rack = |node: NodeId| self.sites[usize::from(node)].rack;
        let is_forced = |side: &&Side| {
            let neighbours = side.replicas().iter().filter(|&&it| rack(it) == rack(node));
            !side.replicas().contains(&node) && neighbours.count() == 2
        };
        self.sides.iter().filter(is_forced).count()
    }

    fn is_by_rack(&self) -> bool {
        self.sides.iter().all(|side| side.rule() == QuorumRule::ByRack && outlasts_a_rack(side))
    }
}

#[test]
fn a_fresh_plan_needs_no_move() {
    for racks in [".....", "..........", "aaabbbccc", "aabbccddee", "abcdefgh"] {
        assert_eq!(Cluster::planned(racks, 40, None).grow(""), Work::default(), "{racks}");
    }
}

#[test]
fn doubling_moves_half_of_everything_and_no_more() {
    for racks in ["aabbccddee", "..........", "aaaabbbbcccc"] {
        let mut cluster = Cluster::planned(racks, 120, None);
        let gap_before = cluster.narrowest_notary_gap();
        let work = cluster.grow(racks);
        cluster.assert_even();
        assert!(!racks.contains('.') || cluster.narrowest_notary_gap() >= gap_before);

        // With no rack named, keeping the notaries apart may take a few more.
        let most_notaries = if racks.contains('.') { 182 } else { 180 };
        assert!(work.replicas == 300 && work.notaries <= most_notaries, "{racks}: {work:?}");
        assert!(work.moves <= 120 && (racks.contains('.') || cluster.is_by_rack()));
        assert_eq!(cluster.grow(""), Work::default());
    }
}

#[test]
fn from_ten_nodes_to_twenty_and_back_to_twelve() {
    let mut cluster = Cluster::planned("abcabcabca", 200, None);
    cluster.grow("bcabcabcab");
    let held: usize = (12..20).map(|node| cluster.load(node, Side::replicas)).sum();
    let work = cluster.retire(12..20).unwrap();
    assert!(cluster.is_by_rack());
    assert!(work.replicas <= held + held / 20, "{work:?} for {held}");
    assert!(cluster.spreads().iter().all(|&spread| spread <= 2), "{:?}", cluster.spreads());
}

#[test]
fn a_new_node_takes_over_what_a_leaver_held_and_nothing_else_moves() {
    let mut cluster = Cluster::planned("aaabbbccc", 90, None);
    cluster.sites.extend(sites("b"));
    assert_eq!(cluster.retire([4]).unwrap(), Work { moves: 80, replicas: 50, notaries: 30 });
    cluster.assert_even();
    assert_eq!(cluster.load(9, Side::members), 80);
}

#[test]
fn a_replica_that_must_become_a_notary_takes_two_moves() {
    let racks = sites("aaabbbccc");
    let rack = |node: NodeId| racks[usize::from(node)].rack;
    let side = Side::new(&[0, 1, 3, 4, 6], &[2, 5, 7], QuorumRule::ByRack, rack).unwrap();
    let mut cluster = Cluster { sites: racks.clone(), sides: vec![side], cells: Groups::new() };
    assert_eq!(cluster.retire([2]).unwrap(), Work { moves: 2, replicas: 1, notaries: 1 });
    assert!(cluster.is_by_rack());
}

#[test]
fn a_crowded_placement_is_evened_out_by_steps_that_outlast_a_rack() {
    let mut cluster = Cluster::by_hand("abcabcabcabc", &[[0, 1, 2, 3, 4, 5, 6, 7]; 60]).unwrap();
    assert!(cluster.plan(Scope::Everything, None).unwrap().held_back.is_empty());
    cluster.grow("");
    cluster.assert_even();
}

#[test]
fn a_shard_with_no_safe_way_is_held_back_and_named_until_nodes_are_added() {
    // In a rack of two, one node is the replica and one the notary, and neither has a stand-in.
    let mut cluster = Cluster::by_hand("aaaaabbcc", &[[0, 1, 2, 5, 7, 3, 6, 8]; 10]).unwrap();
    cluster.grow("");
    assert_eq!(cluster.load(6, Side::replicas), 0);
    assert!(!cluster.plan(Scope::Everything, None).unwrap().held_back.is_empty());

    cluster.grow("bc");
    assert_ne!(cluster.load(6, Side::replicas), 0);
    assert!(cluster.plan(Scope::Everything, None).unwrap().held_back.is_empty());
}

#[test]
fn no_step_from_any_placement_is_worse_by_rack_than_both_its_ends() {
    let mut rng = StdRng::seed_from_u64(14);
    let layouts = ["abcabcab", "abcabcabc", "abcabcabca", "abcdabcda", "aabbccddee", "aaaaabbcc"];
    let mut further_steps = 0;
    for racks in layouts.repeat(200) {
        let mut nodes = Vec::from_iter(0..racks.len() as NodeId);
        let mut shards = Vec::new();
        for _ in 0..2 {
            nodes.shuffle(&mut rng);
            shards.extend(vec![*nodes.first_chunk().unwrap(); rng.random_range(1..10)]);
        }
        let Some(mut cluster) = Cluster::by_hand(racks, &shards) else { continue };
        cluster.sites.extend(sites(["", "a", "c", "ab", "abc", "d", "A"][rng.random_range(0..7)]));
        if rng.random_bool(0.3) {
            let refusal = cluster.retire([nodes[0].into()]).err();
            assert!(!matches!(refusal, Some(Refusal::NoWay(_))));
        }
        further_steps += cluster.grow("").moves.saturating_sub(shards.len());
    }
    assert!(further_steps > 1000, "only {further_steps}");
}

#[test]
fn a_cluster_without_racks_or_notaries_can_be_given_both() {
    let mut cluster = Cluster::planned(".....", 36, None);
    cluster.sites = sites("aabbcabcc");
    cluster.follow(Scope::Everything, Some(3)).unwrap();
    assert!(cluster.is_by_rack());
    // Two replicas in a rack of three leave no choice of notary, and no replica moves to make one.
    assert!(matches!(cluster.spreads(), [0, ..=3, 0]), "{:?}", cluster.spreads());
    for node in 0..9 {
        let (load, even_share) = (cluster.load(node.into(), Side::notaries), 36 * 3 / 9);
        assert!(load <= cluster.forced_notaries(node).max(even_share), "node {node} has {load}");
    }

    cluster.follow(Scope::Everything, Some(0)).unwrap();
    let is_counted = |side: &Side| side.rule() == QuorumRule::Counted { write: 4 };
    assert!(cluster.sides.iter().all(|side| side.notaries().is_empty() && is_counted(side)));
}

#[test]
fn notaries_keep_counted_quorums_unless_racks_are_named() {
    let mut cluster = Cluster::planned("..........", 20, Some(0));
    (0..).zip(&mut cluster.sites).for_each(|(host, site)| site.rack = host);
    assert_eq!(cluster.follow(Scope::Everything, Some(3)).unwrap().replicas, 0);
    assert!(cluster.sides.iter().all(|side| side.rule() == QuorumRule::Counted { write: 4 }));
}

#[test]
fn renaming_racks_is_a_move_only_if_it_divides_the_nodes_anew() {
    let mut cluster = Cluster::planned("aaabbbccc", 18, None);
    cluster.sites = sites("zzzyyyxxx");
    assert_eq!(cluster.grow(""), Work::default());
    cluster.sites = sites("abcabcabc");
    assert_eq!(cluster.grow("").moves.min(18), 18);
    assert!(cluster.is_by_rack());
}

#[test]
fn notary_only_nodes_take_the_notaries_and_no_replica() {
    let mut cluster = Cluster::planned("aaabbbccc", 18, None);
    assert_eq!(cluster.grow("XYZ"), Work { moves: 18, replicas: 0, notaries: 54 });
}

#[test]
fn notary_machines_that_were_given_replicas_give_them_up_and_take_back_the_notaries() {
    for site in ["abcdefghij", "aaabbbccc", "aabbcc"] {
        let mut cluster = Cluster::planned(&format!("{site}xyz"), 20, None);
        let remote = site.len()..site.len() + 3;
        cluster.sites[remote.clone()].iter_mut().for_each(|it| it.notary_only = true);
        cluster.follow(Scope::Everything, None).unwrap();
        for node in remote {
            let loads = [Side::replicas, Side::notaries].map(|role| cluster.load(node, role));
            assert_eq!(loads, [0, 20], "node {node} beside {site}");
        }
    }
}

#[test]
fn a_new_node_keeps_to_few_peers() {
    let mut cluster = Cluster::planned(&".".repeat(40), 400, Some(0));
    cluster.sites.extend(sites("."));
    cluster.retire([7]).unwrap();
    let mut peers: Vec<_> = (cluster.sides.iter().map(Side::members))
        .filter(|members| members.contains(&40))
        .flatten()
        .collect();
    peers.sort_unstable();
    peers.dedup();
    assert_eq!(peers.len(), 9);
}

#[test]
fn what_cannot_work_is_refused() {
    let refusal = |racks, nodes: &[usize]| {
        Cluster::planned(racks, 2, None).retire(nodes.iter().copied()).unwrap_err()
    };
    assert_eq!(refusal(".....", &[0]), Refusal::TooFewHolders { needed: 5, left: 4 });
    assert_eq!(refusal("aaabbbcc", &[0]), Refusal::TooFewNodes { replicas: 5, left: 7 });
    assert_eq!(refusal("aaaabbbbcc", &[8, 9]), Refusal::TooFewRacks(vec![0, 1]));
}

#[test]
fn any_series_of_changes_is_sound_and_outlasts_a_rack_where_a_plan_would() {
    let mut rng = StdRng::seed_from_u64(14);
    for _ in 0..25 {
        let mut cluster = Cluster::planned("aaabbbccc", 12, None);
        for _ in 0..6 {
            let node = rng.random_range(0..cluster.sites.len());
            if rng.random_bool(0.4) {
                cluster.grow(["a", "b", "c", "d", "ab", "ccc"][rng.random_range(0..6)]);
                assert_eq!(cluster.grow(""), Work::default());
            } else if cluster.sites[node].tenure == Tenure::Staying {
                let refusal = cluster.retire([node]).err();
                assert!(!matches!(refusal, Some(Refusal::NoWay(_))));
            }
            let staying = cluster.sites.iter().filter(|site| site.tenure == Tenure::Staying);
            let racks = String::from_iter(staying.map(|site| char::from(site.rack as u8)));
            let could = Cluster::planned(&racks, 1, None).is_by_rack();
            if could && !cluster.is_by_rack() {
                cluster.grow("");
            }
            assert_eq!(cluster.is_by_rack(), could, "{racks}");
        }
    }
}

/// As after a `rebalance --racks` that was called off.
#[test]
fn a_node_is_retired_from_shards_that_still_go_by_the_old_names_of_their_racks() {
    for leaver in 0..9 {
        let mut cluster = Cluster::planned("abcabcabc", 20, None);
        let before = cluster.sides.clone();
        cluster.sites = sites("aaabbbccc");
        cluster.sites.push(cluster.sites[leaver]);
        cluster.retire([leaver]).unwrap();
        assert!(cluster.is_by_rack(), "{leaver}");
        for (old, new) in before.iter().zip(&cluster.sides) {
            assert!(old == new || old.members().contains(&(leaver as NodeId)));
        }
    }
}

#[test]
fn a_renaming_that_only_lacks_a_spare_node_is_not_blamed_on_the_racks() {
    for spare in ["a", "b", "c"] {
        let mut cluster = Cluster::planned("aaabbbcc", 20, None);
        cluster.sites = sites("bbcacbaa");
        assert!(matches!(cluster.plan(Scope::Everything, None), Err(Refusal::NoWay(_))));
        cluster.sites.extend(sites(spare));
        assert_eq!(cluster.plan(Scope::Everything, None).err(), None);
    }
}

#[test]
fn full_nodes_are_given_no_seat_while_a_new_node_can_take_it() {
    let follow = |added: &str, leaver: Option<usize>| {
        let mut cluster = Cluster::planned("abcabcabc", 40, None);
        let before = cluster.sides.clone();
        cluster.sites.iter_mut().for_each(|site| site.is_full = true);
        cluster.sites.extend(sites(added));
        let work = leaver.map(|it| cluster.retire([it]).unwrap());
        assert!(work.unwrap_or_else(|| cluster.grow("")).replicas > 0 && cluster.is_by_rack());
        for (old, new) in before.iter().zip(&cluster.sides) {
            for role in [Side::replicas, Side::notaries] {
                let has_room = |node: &NodeId| *node >= 9 || role(old).contains(node);
                assert!(role(new).iter().all(has_room), "{added}: {old:?} to {new:?}");
            }
        }
    };
    (0..9).for_each(|leaver| follow(["a", "b", "c"][leaver % 3], Some(leaver)));
    ["a", "ab", "cc", "abc", "d"].into_iter().for_each(|added| follow(added, None));
}
