//! How often the plans that `pawl plan` makes need the operator after many nodes restart at once.

use pawl_core::{Cells, Membership, NodeId};
use rand::rngs::StdRng;
use rand::{SeedableRng, seq::index};

use super::*;

const TRIALS: usize = 20_000;

struct Plan {
    nodes: usize,
    cells: Cells,
    /// Each once.
    shards: Vec<Membership>,
}

/// Percentages of the events.
#[derive(Debug, PartialEq)]
struct Needs {
    operator: f64,
    salvage: f64,
}

const NOBODY: Needs = Needs { operator: 0.0, salvage: 0.0 };

impl Plan {
    fn of(nodes: usize, shards: usize, rack: impl Fn(usize) -> String) -> Plan {
        let dir = TempDir::new().unwrap();
        let mut args = PlanArgs::loopback(dir.path(), nodes, shards, 7000);
        use_hosts(
            &mut args,
            &String::from_iter((0..nodes).map(|it| format!("h{it} {}\n", rack(it)))),
        );
        let manifest = plan(&args).unwrap().manifest;
        let mut shards = manifest.memberships().to_vec();
        shards.sort_by_key(|shard| shard.members().to_vec());
        shards.dedup();
        Plan { nodes, cells: manifest.cells.unwrap(), shards }
    }

    fn unnamed(nodes: usize, shards: usize) -> Plan {
        Plan::of(nodes, shards, |_| String::new())
    }

    /// Each event has a bit for each node that restarts.
    fn needs(&self, events: impl Iterator<Item = u128>) -> Needs {
        let (mut count, mut operator, mut salvage) = (0.0, 0.0, 0.0);
        for event in events {
            let is_up = |node: NodeId| event >> node & 1 == 0;
            let halts = !self.shards.iter().all(|shard| shard.is_read_quorum(is_up));
            let strands = !self.cells.ids().all(|cell| self.cells.is_admission(cell, is_up));
            count += 1.0;
            operator += f64::from(halts || strands);
            salvage += f64::from(halts);
        }
        Needs { operator: 100.0 * operator / count, salvage: 100.0 * salvage / count }
    }

    /// Every such event among 20 nodes, and a sample among more.
    fn after_any(&self, restarts: u32) -> Needs {
        if self.nodes <= 20 {
            return self
                .needs((0..1 << self.nodes).filter(|it: &u128| it.count_ones() == restarts));
        }
        let mut rng = StdRng::seed_from_u64(73);
        let mut event = || {
            index::sample(&mut rng, self.nodes, restarts as usize).iter().map(|it| 1 << it).sum()
        };
        self.needs((0..TRIALS).map(|_| event()))
    }

    fn listed_together(&self, restarts: usize) -> impl Iterator<Item = u128> {
        (0..=self.nodes - restarts).map(move |first| ((1 << restarts) - 1) << first)
    }
}

/// The limits are those of the model by which cells of eleven voters were chosen. It gave those above
/// 10 in whole percents.
#[track_caller]
fn assert_within(event: &str, needs: Needs, operator: f64, salvage: f64) {
    println!("{event}: {needs:.2?}");
    let is_within =
        |found: f64, limit: f64| if limit > 10.0 { found.round() } else { found } <= limit;
    assert!(
        is_within(needs.operator, operator) && is_within(needs.salvage, salvage),
        "{event}: {needs:?}"
    );
}

#[test]
fn twenty_nodes_heal_from_any_five_restarts_and_from_most_of_six_or_seven() {
    let plan = Plan::unnamed(20, 200);
    assert_eq!(plan.after_any(4), NOBODY);
    assert_eq!(plan.after_any(5), NOBODY);
    assert_within("any 6", plan.after_any(6), 3.0, 2.0);
    assert_within("any 7", plan.after_any(7), 15.0, 10.0);
    assert_within("7 listed together", plan.needs(plan.listed_together(7)), 64.0, 64.0);
}

#[test]
fn a_hundred_nodes_heal_from_most_restarts_of_a_quarter_of_them() {
    let plan = Plan::unnamed(100, 512);
    assert_eq!(plan.after_any(6), NOBODY);
    assert_within("any 15", plan.after_any(15), 1.3, 0.5);
    assert_within("any 25", plan.after_any(25), 23.0, 11.0);
    assert_within("any 35", plan.after_any(35), 83.0, 54.0);
    assert_eq!(plan.needs(plan.listed_together(35)), NOBODY);
}

#[test]
fn a_rack_of_a_fifth_that_nobody_named_stops_no_read() {
    for (nodes, shards) in [(20, 200), (100, 512)] {
        let plan = Plan::unnamed(nodes, shards);
        for event in plan.listed_together(nodes / 5) {
            assert!(plan.shards.iter().all(|it| it.can_read(|node| event >> node & 1 == 0)));
        }
    }
}

#[test]
fn a_zone_stops_no_write_and_heals_alone_even_with_one_more_node() {
    for (nodes, shards) in [(20, 200), (22, 200), (33, 200), (100, 512)] {
        let plan = Plan::of(nodes, shards, |node| format!("zone-{}", node % 3));
        for zone in 0..3 {
            let event: u128 = (zone..nodes).step_by(3).map(|node| 1 << node).sum();
            assert!(plan.shards.iter().all(|it| it.is_write_quorum(|node| event >> node & 1 == 0)));
            assert_eq!(plan.needs((0..nodes).map(|node| event | 1 << node)), NOBODY);
        }
    }
}

/// Four of twenty nodes are the fewest that can hold three replicas each of sixty shards.
#[test]
fn a_rack_event_that_takes_three_replicas_of_sixty_shards_heals_alone() {
    let shard = |shard: usize| {
        let inside = if shard < 60 { 3 } else { shard % 2 };
        let rack = (0..inside).map(|at| (shard + at) % 4);
        Vec::from_iter(rack.chain((inside..5).map(|at| 4 + (shard + at) % 16)))
    };
    for notaries in [0, 3] {
        let dir = TempDir::new().unwrap();
        let mut args = PlanArgs::loopback(dir.path(), 20, 200, 7000);
        use_placement(
            &mut args,
            &serde_json::to_string(&Vec::from_iter((0..200).map(shard))).unwrap(),
        );
        args.notaries = Some(notaries);
        let manifest = plan(&args).unwrap().manifest;
        let shards = manifest.memberships().to_vec();
        let hit = |it: &&Membership| it.replicas().iter().filter(|&&node| node < 4).count() == 3;
        assert_eq!(shards.iter().filter(hit).count(), 60);
        let plan = Plan { nodes: 20, cells: manifest.cells.unwrap(), shards };
        assert_eq!(plan.needs([0b1111].into_iter()), NOBODY);
    }
}
