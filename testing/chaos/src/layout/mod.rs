//! The cluster's size, where its shards lie, and what each should survive.
//!
//! The quorum rules are written out again here, so that a mistake in Pawl's own cannot excuse itself.

mod placement;

use std::collections::BTreeSet;
use std::time::Duration;

use pawl_load::Workload;
use serde::Serialize;

use self::placement::Pattern;
use crate::cluster::{Members, ReplicaStatus, Status};

pub const REPLICAS: usize = 5;
const NOTARIES: usize = 3;
const ZONES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Size {
    /// 10 nodes, 20 shards, 6,000 registers, 2,200 requests/s
    Small,
    /// 20 nodes, 200 shards, 2 million registers, 126,000 requests/s on 40,000 connections
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// No notaries. A rack that nobody declared holds all but a read quorum of 30% of the shards
    Counted,
    /// The same replicas, with notaries that `pawl plan` places in ignorance of the rack
    #[value(skip)]
    Undeclared,
    /// A declared rack holds three replicas, and no notary, of the 30% with the hottest merchants
    Rack,
    /// Three declared zones, on which `pawl plan` places replicas and notaries
    Zones,
    /// Five nodes in three zones hold all the replicas of 30% of the shards
    #[value(skip)]
    AllFive,
    /// Three declared zones, with ten nodes at either size so that there is room to grow
    #[value(skip)]
    Growing,
}

pub struct Layout {
    pub shape: Shape,
    pub size: Size,
    /// At the start.
    pub nodes: usize,
    /// Where quorums go by rack this is 4, the number of copies that a write always has.
    pub write_quorum: usize,
    /// Each node's rack, if racks are declared. Quorums then go by rack.
    pub racks: Vec<usize>,
    /// The nodes that fail together: a rack, a zone, or the five.
    pub rack: Vec<usize>,
    /// Lacks whatever is left to `pawl plan`, until [`Layout::adopt`].
    pub placement: Vec<Members>,
}

impl Size {
    pub fn workload(self) -> Workload {
        match self {
            Self::Full => Workload::default(),
            Self::Small => Workload {
                merchants: 2_000,
                connections: 200,
                reads_per_s: 2_000.0,
                writes_per_s: 200.0,
                delete_share: 0.1,
                ..Workload::default()
            },
        }
    }

    pub fn shards(self) -> usize {
        if self == Self::Full { 200 } else { 20 }
    }

    /// How many nodes the scenarios with moves grow to.
    pub fn grown_nodes(self) -> usize {
        if self == Self::Full { 20 } else { 14 }
    }

    /// And how many they then keep.
    pub fn shrunk_nodes(self) -> usize {
        if self == Self::Full { 12 } else { 10 }
    }

    /// The unit in which scenarios count their quiet spells and their outages.
    pub fn beat(self) -> Duration {
        Duration::from_millis(if self == Self::Full { 2_500 } else { 500 })
    }
}

impl Layout {
    /// `write_quorum` matters only where no rack is declared.
    pub fn new(shape: Shape, size: Size, write_quorum: usize) -> Self {
        let (nodes, inside) = match (shape, size) {
            (Shape::AllFive, Size::Full) => (20, REPLICAS),
            // The other shards need five replicas and two notaries outside the five.
            (Shape::AllFive, Size::Small) => (12, REPLICAS),
            (Shape::Growing, _) | (_, Size::Small) => (10, 3),
            (_, Size::Full) => (20, 4),
        };
        let rack_of = |node: usize| match (shape, size) {
            (Shape::Counted | Shape::Undeclared, _) => None,
            (Shape::Rack, Size::Full) => Some(node / inside),
            (Shape::Rack, Size::Small) => Some(node.saturating_sub(inside - 1)),
            (Shape::Zones | Shape::AllFive | Shape::Growing, _) => Some(zone_of(node)),
        };
        let racks: Vec<usize> = (0..nodes).filter_map(rack_of).collect();
        let write_quorum = if racks.is_empty() { write_quorum } else { REPLICAS - 1 };

        let (shards, count) = (size.shards(), size.shards() * 3 / 10);
        let hit = if shape == Shape::Rack { hottest(count, shards) } else { (0..count).collect() };
        let hit_replicas = if shape == Shape::AllFive { REPLICAS } else { write_quorum - 1 };
        let pattern = Pattern { nodes, shards, inside, hit: &hit, hit_replicas, racks: &racks };
        let placement = match shape {
            Shape::Counted | Shape::Undeclared => pattern.without_notaries(),
            Shape::Rack | Shape::AllFive => pattern.with_notaries_apart(),
            Shape::Zones | Shape::Growing => Vec::new(),
        };
        let rack = match shape {
            Shape::Zones | Shape::Growing => (0..nodes).step_by(ZONES).collect(),
            _ => (0..inside).collect(),
        };
        Self { shape, size, nodes, write_quorum, racks, rack, placement }
    }

    /// Takes the placement from the running cluster, since some of it may have been left to `pawl plan`.
    pub fn adopt(&mut self, status: &Status) {
        let nodes = |members: &[ReplicaStatus]| members.iter().map(|member| member.node).collect();
        self.placement = Vec::from_iter(status.shards.iter().map(|shard| Members {
            replicas: nodes(&shard.replicas),
            notaries: nodes(&shard.notaries),
        }));
    }

    pub fn has_notaries(&self) -> bool {
        self.shape != Shape::Counted
    }

    pub fn is_by_rack(&self) -> bool {
        !self.racks.is_empty()
    }

    pub fn shards(&self) -> Vec<usize> {
        (0..self.placement.len()).collect()
    }

    /// The shard that single-shard scenarios attack: the first that has most replicas in the rack.
    pub fn target_shard(&self) -> usize {
        let most = (0..=REPLICAS).rev().find_map(|n| self.losing(n, &self.rack).first().copied());
        most.expect("there are shards")
    }

    /// The replicas of that shard, those in the rack first.
    pub fn target(&self) -> Vec<usize> {
        let mut replicas = self.placement[self.target_shard()].replicas.clone();
        replicas.sort_by_key(|node| (!self.rack.contains(node), *node));
        replicas
    }

    /// The shards that keep a write quorum without `nodes`.
    pub fn spared_by(&self, nodes: &[usize]) -> Vec<usize> {
        self.shards_where(|shard| !self.have_read_quorum(shard, |node| nodes.contains(node)))
    }

    /// The shards that keep no read quorum without `nodes`, and so halt if those all restart.
    pub fn halted_by(&self, nodes: &[usize]) -> Vec<usize> {
        self.shards_where(|shard| !self.have_read_quorum(shard, |node| !nodes.contains(node)))
    }

    /// The shards that have at least `count` replicas on `nodes`.
    pub fn losing(&self, count: usize, nodes: &[usize]) -> Vec<usize> {
        let lost = |shard: &Members| shard.replicas.iter().filter(|n| nodes.contains(n)).count();
        self.shards_where(|shard| lost(shard) >= count)
    }

    /// This defines write quorums too: they are the sets that leave no read quorum out.
    fn have_read_quorum(&self, shard: &Members, has: impl Fn(&usize) -> bool) -> bool {
        let replicas = shard.replicas.iter().filter(|node| has(node));
        let are_enough = if self.is_by_rack() {
            replicas.map(|&node| self.racks[node]).collect::<BTreeSet<_>>().len() >= 2
        } else {
            replicas.count() > REPLICAS - self.write_quorum
        };
        are_enough || shard.notaries.iter().filter(|node| has(node)).count() >= 2
    }

    fn shards_where(&self, wanted: impl Fn(&Members) -> bool) -> Vec<usize> {
        self.shards().into_iter().filter(|&shard| wanted(&self.placement[shard])).collect()
    }
}

pub fn zone_of(node: usize) -> usize {
    node % ZONES
}

pub fn rack_name(rack: usize) -> String {
    format!("rack-{rack}")
}

/// The shard of the keys that have this number as their hash tag, as a merchant's do.
pub fn shard_of_tag(tag: u32, shards: usize) -> usize {
    pawl_resp::shard_of(pawl_resp::slot(tag.to_string().as_bytes()), shards).into()
}

/// The `count` shards of the busiest merchants, which are those with the lowest numbers.
fn hottest(count: usize, shards: usize) -> Vec<usize> {
    let mut seen = BTreeSet::new();
    let homes = (0..).map(|merchant| shard_of_tag(merchant, shards));
    homes.filter(|&shard| seen.insert(shard)).take(count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZES: [Size; 2] = [Size::Small, Size::Full];

    #[test]
    fn the_rack_takes_three_replicas_of_60_shards_and_spares_140() {
        let layout = Layout::new(Shape::Counted, Size::Full, 4);
        assert_eq!(layout.losing(3, &layout.rack).len(), 60);
        assert_eq!(layout.spared_by(&layout.rack).len(), 140);
    }

    #[test]
    fn every_counted_layout_is_even_survives_its_rack_and_has_bystanders() {
        for (size, quorum) in SIZES.into_iter().flat_map(|size| [(size, 3), (size, 4)]) {
            let layout = Layout::new(Shape::Counted, size, quorum);
            let share = layout.placement.len() * REPLICAS / layout.nodes;
            assert!((0..layout.nodes).all(|node| layout.losing(1, &[node]).len() == share));
            assert!(layout.halted_by(&layout.rack).is_empty());
            assert!(!layout.spared_by(&layout.target()).is_empty());
        }
    }

    #[test]
    fn the_declared_rack_holds_the_hottest_merchants_and_costs_no_write_quorum() {
        for size in SIZES {
            let layout = Layout::new(Shape::Rack, size, 4);
            let hit = layout.losing(3, &layout.rack);
            assert_eq!(hit.len(), size.shards() * 3 / 10);
            assert!((0..6).all(|merchant| hit.contains(&shard_of_tag(merchant, size.shards()))));
            for Members { replicas, notaries } in hit.iter().map(|&at| &layout.placement[at]) {
                let racks: BTreeSet<_> = replicas.iter().map(|&node| layout.racks[node]).collect();
                assert_eq!(racks.len(), 3);
                assert!(notaries.iter().all(|node| !layout.rack.contains(node)));
            }
            assert_eq!(layout.spared_by(&layout.rack), layout.shards());
            let rack_and_two = [&layout.rack, &layout.target()[3..]].concat();
            assert!(layout.halted_by(&rack_and_two).is_empty());
        }
    }

    #[test]
    fn the_five_hold_whole_shards_and_spare_the_rest() {
        for size in SIZES {
            let layout = Layout::new(Shape::AllFive, size, 4);
            let hit = layout.losing(REPLICAS, &layout.rack).len();
            assert_eq!(hit, size.shards() * 3 / 10);
            assert_eq!(layout.spared_by(&layout.rack).len(), size.shards() - hit);
            assert!(layout.halted_by(&layout.rack).is_empty());
            assert!(layout.placement.iter().all(|shard| shard.notaries.len() == NOTARIES));
        }
    }
}
