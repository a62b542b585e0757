//! Clusters of more than one cell.

use super::*;

impl Cluster {
    /// As a release from before cells placed it: one ring, on which a shard's members are neighbours.
    fn upgraded(racks: &str, shards: usize) -> Cluster {
        let (sites, nodes) = (sites(racks), racks.len());
        let side = |shard: usize| {
            let node = |at: usize| ((shard * nodes / shards + at) % nodes) as NodeId;
            let rack = |node: NodeId| sites[usize::from(node)].rack;
            let (notaries, rule) = match racks.contains('.') {
                true => ([5, 5 + nodes / 3, 5 + nodes / 3 * 2], QuorumRule::Counted { write: 4 }),
                false => ([5, 6, 7], QuorumRule::ByRack),
            };
            Side::new(&[0, 1, 2, 3, 4].map(node), &notaries.map(node), rule, rack).unwrap()
        };
        let sides = (0..shards).map(side).collect();
        Cluster { sites, sides, cells: vec![(0..nodes as NodeId).collect()] }
    }

    fn sizes(&self) -> Vec<usize> {
        self.cells.iter().map(Vec::len).collect()
    }

    /// The cells have the usual size and every staying node, each shard is inside one, and nothing is left to do.
    #[track_caller]
    fn assert_settled(&mut self) {
        self.assert_in_cells();
        let before = self.cells.clone();
        assert_eq!(self.grow(""), Work::default());
        assert_eq!(self.cells, before);
    }

    #[track_caller]
    fn assert_in_cells(&self) {
        let staying = self.sites.iter().filter(|site| site.tenure == Tenure::Staying).count();
        assert_eq!(self.sizes().iter().sum::<usize>(), staying);
        assert!(
            self.sizes().iter().all(|size| (staying.min(11)..=21).contains(size)),
            "{:?}",
            self.sizes()
        );
        for side in &self.sides {
            assert!(
                self.cells.iter().any(|cell| side.members().iter().all(|it| cell.contains(it)))
            );
        }
    }

    fn held(&self, node: usize) -> usize {
        self.load(node, Side::members)
    }
}

impl Work {
    fn copies(&self) -> usize {
        self.replicas + self.notaries
    }
}

#[test]
fn a_fresh_plan_of_many_cells_keeps_its_cells_and_its_shards() {
    for racks in ["abc".repeat(8), "abcde".repeat(9), "abc".repeat(33)] {
        Cluster::planned(&racks, 10 * racks.len(), None).assert_settled();
    }
    for (racks, shards) in [("a".repeat(40) + "bbbbbbcccc", 50), (".".repeat(66), 3)] {
        let mut cluster = Cluster::planned(&racks, shards, None);
        let before = cluster.cells.clone();
        cluster.grow("");
        assert_eq!(cluster.cells, before);
    }
}

#[test]
fn an_upgraded_cluster_in_three_zones_is_split_by_copying_under_a_quarter_of_it() {
    let mut cluster = Cluster::upgraded(&"abc".repeat(33), 512);
    let work = cluster.grow("");
    assert!(work.copies() < 8 * 512 / 4 && cluster.is_by_rack());
    assert!(cluster.spreads().iter().all(|&spread| spread <= 2));
    cluster.assert_settled();
}

#[test]
fn an_upgraded_cluster_with_no_racks_named_is_split_so_that_no_stretch_of_the_list_takes_a_cell() {
    let mut cluster = Cluster::upgraded(&".".repeat(100), 512);
    cluster.grow("");
    for stretch in (0..=65).map(|first| first..first + 35) {
        let is_up = |node| !stretch.contains(&node);
        assert!(
            cluster.cells.iter().all(|cell| cell.iter().filter(|&&it| !is_up(it)).count() <= 5)
        );
        assert!(cluster.sides.iter().all(|side| side.is_read_quorum(is_up)));
    }
    cluster.assert_settled();
}

#[test]
fn a_retirement_leaves_an_upgraded_cell_for_a_rebalance_to_split() {
    let mut cluster = Cluster::upgraded(&"abc".repeat(33), 512);
    let held = cluster.held(7);
    assert_eq!(cluster.retire([7]).unwrap().copies(), held);
    assert_eq!(cluster.sizes(), [98]);
}

#[test]
fn eleven_nodes_double_to_two_cells_and_shrink_to_one() {
    // Half of the 880 seats must move. With no rack named, each cell has old nodes, so every shard does.
    for (racks, most) in [("abcabcabcab", 445), ("...........", 550)] {
        let mut cluster = Cluster::planned(racks, 110, None);
        let work = cluster.grow(racks);
        assert_eq!(cluster.sizes(), [11, 11]);
        assert!(work.copies() <= most, "{work:?}");
        cluster.assert_settled();

        let held: usize = (11..22).map(|node| cluster.held(node)).sum();
        assert!(cluster.retire(11..22).unwrap().copies() <= held * 21 / 20);
        cluster.assert_in_cells();
    }
}

#[test]
fn a_cell_that_falls_to_ten_merges_with_one_of_eleven_and_only_the_leavers_seats_move() {
    let mut cluster = Cluster::planned(&".".repeat(44), 176, None);
    let held = cluster.held(9);
    assert_eq!(cluster.retire([9]).unwrap().copies(), held);
    assert_eq!(cluster.cells.len(), 3);
    cluster.assert_in_cells();
}

#[test]
fn a_cell_that_falls_to_ten_borrows_one_node_from_a_cell_of_twelve() {
    let mut cluster = Cluster::planned(&"abc".repeat(12), 144, None);
    let leavers = Vec::from_iter(cluster.cells[1][..2].iter().map(|&node| usize::from(node)));
    let held = cluster.held(leavers[0]);
    let work = cluster.retire(leavers).unwrap();
    assert!(work.copies() <= 3 * held + held / 4 && cluster.is_by_rack());
    cluster.assert_in_cells();
}

#[test]
fn a_new_node_replaces_a_leaver_of_any_cell() {
    for leaver in [0, 3, 6] {
        let mut cluster = Cluster::planned(&"abc".repeat(12), 144, None);
        let held = cluster.held(leaver);
        cluster.sites.extend(sites("a"));
        assert_eq!(cluster.retire([leaver]).unwrap().copies(), held);
        assert_eq!((cluster.sizes(), cluster.held(36)), (vec![12; 3], held));
        cluster.assert_settled();
    }
}

#[test]
fn cells_that_turn_out_to_be_one_rack_each_are_dealt_anew() {
    let mut cluster = Cluster::planned(&".".repeat(33), 66, None);
    cluster.sites = sites(&"abc".repeat(11));
    cluster.follow(Scope::Everything, Some(3)).unwrap();
    assert!(cluster.is_by_rack());
    cluster.assert_settled();
}

#[test]
fn a_split_that_is_cut_short_goes_on_to_the_same_cells_and_moves_no_shard_twice() {
    let mut cluster = Cluster::upgraded(&"abc".repeat(16), 192);
    let first = cluster.plan(Scope::Everything, None).unwrap();
    for shard in (0..192).step_by(2) {
        cluster.sides[shard] = first.routes[shard].last().unwrap_or(&cluster.sides[shard]).clone();
    }
    let (sites, sides) = (&cluster.sites, &cluster.sides);
    let request = Request { sites, sides, scope: Scope::Everything, notaries: None };
    let second = plan(&request, &cluster.cells, &first.cells).unwrap();
    assert_eq!(second.cells, first.cells);
    let moves = |plan: &Plan, parity| {
        (parity..192).step_by(2).map(|it: usize| plan.routes[it].len()).sum::<usize>()
    };
    assert!(moves(&second, 0) + moves(&second, 1) <= moves(&first, 1) * 11 / 10);
}

#[test]
fn any_series_of_changes_keeps_each_shard_in_a_cell_and_outlasting_a_rack() {
    let mut rng = StdRng::seed_from_u64(73);
    for _ in 0..4 {
        let mut cluster = Cluster::planned(&"abc".repeat(rng.random_range(7..13)), 24, None);
        for _ in 0..8 {
            let mut staying = Vec::from_iter(cluster.cells.concat().into_iter().map(usize::from));
            if staying.len() < 22 || rng.random_bool(0.4) {
                cluster.grow(
                    &["a", "bc", "abc", "abc"][rng.random_range(0..4)]
                        .repeat(rng.random_range(1..5)),
                );
                cluster.assert_settled();
            } else {
                staying.shuffle(&mut rng);
                cluster.retire(staying[..rng.random_range(1..5)].to_vec()).unwrap();
                cluster.assert_in_cells();
            }
            assert!(cluster.is_by_rack());
        }
    }
}
