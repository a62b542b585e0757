//! The cluster's size, and a placement that gives the rack event its exact shape.

use std::time::Duration;

use pawl_bench::Workload;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::Serialize;

pub const REPLICAS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Size {
    /// 10 nodes, 20 shards, 6,000 registers, 2,200 requests/s
    Small,
    /// 20 nodes, 200 shards, 2 million registers, 126,000 requests/s on 40,000 connections
    Full,
}

/// One rack holds all but a read quorum of 30% of the shards, and no more of any other shard than
/// it can lose unnoticed. Every node holds the same number of replicas.
pub struct Layout {
    pub nodes: usize,
    pub write_quorum: usize,
    pub rack: Vec<usize>,
    pub placement: Vec<Vec<usize>>,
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

    /// The unit in which scenarios count their quiet spells and their outages.
    pub fn beat(self) -> Duration {
        Duration::from_millis(if self == Self::Full { 2_500 } else { 500 })
    }
}

impl Layout {
    pub fn new(size: Size, write_quorum: usize) -> Self {
        let (nodes, shards, rack) = if size == Size::Full { (20, 200, 4) } else { (10, 20, 3) };
        let (hit, lost) = (shards * 3 / 10, write_quorum - 1);
        let (others, spread) = (shards - hit, rack * shards * REPLICAS / nodes - hit * lost);

        let mut rng = StdRng::seed_from_u64(0);
        let (mut held, mut led) = (vec![0; nodes], vec![0; nodes]);
        let placement = (0..shards).map(|shard: usize| {
            let in_rack = match shard.checked_sub(hit) {
                None => lost,
                Some(other) => (other + 1) * spread / others - other * spread / others,
            };
            let mut replicas = Vec::new();
            for (pool, count) in [(0..rack, in_rack), (rack..nodes, REPLICAS - in_rack)] {
                let mut pool = Vec::from_iter(pool);
                pool.shuffle(&mut rng);
                pool.sort_by_key(|&node| held[node]);
                replicas.extend(&pool[..count]);
            }
            // Cluster clients go to a shard's first node, so those are spread as well.
            replicas.sort_by_key(|&node: &usize| led[node]);
            led[replicas[0]] += 1;
            replicas.iter().for_each(|&node| held[node] += 1);
            replicas
        });
        Self { nodes, write_quorum, rack: (0..rack).collect(), placement: placement.collect() }
    }

    pub fn shards(&self) -> Vec<usize> {
        (0..self.placement.len()).collect()
    }

    /// The replicas of the shard that single-shard scenarios attack, those in the rack first.
    pub fn target(&self) -> Vec<usize> {
        let mut replicas = self.placement[0].clone();
        replicas.sort_unstable();
        replicas
    }

    /// The shards that keep a write quorum without `nodes`.
    pub fn spared_by(&self, nodes: &[usize]) -> Vec<usize> {
        self.shards_where(nodes, |lost| REPLICAS - lost >= self.write_quorum)
    }

    /// The shards that have at least `count` replicas on `nodes`.
    pub fn losing(&self, count: usize, nodes: &[usize]) -> Vec<usize> {
        self.shards_where(nodes, |lost| lost >= count)
    }

    fn shards_where(&self, nodes: &[usize], wanted: impl Fn(usize) -> bool) -> Vec<usize> {
        let lost =
            |shard: usize| self.placement[shard].iter().filter(|n| nodes.contains(n)).count();
        self.shards().into_iter().filter(|&shard| wanted(lost(shard))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rack_takes_three_replicas_of_60_shards_and_spares_140() {
        let layout = Layout::new(Size::Full, 4);
        assert_eq!(layout.losing(3, &layout.rack).len(), 60);
        assert_eq!(layout.spared_by(&layout.rack).len(), 140);
    }

    #[test]
    fn every_layout_is_even_survives_its_rack_and_has_bystanders() {
        for (size, quorum) in [(Size::Small, 3), (Size::Small, 4), (Size::Full, 3), (Size::Full, 4)]
        {
            let layout = Layout::new(size, quorum);
            let share = layout.placement.len() * REPLICAS / layout.nodes;
            assert!((0..layout.nodes).all(|node| layout.losing(1, &[node]).len() == share));
            assert!(layout.losing(quorum, &layout.rack).is_empty());
            assert!(!layout.spared_by(&layout.target()).is_empty());
        }
    }
}
