//! Placements that give each fault its exact shape.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::{NOTARIES, REPLICAS};
use crate::cluster::Members;

/// What a placement must achieve. The nodes below `inside` are those that will fail together.
pub struct Pattern<'a> {
    pub nodes: usize,
    pub shards: usize,
    pub inside: usize,
    /// The shards that have `hit_replicas` replicas inside.
    pub hit: &'a [usize],
    pub hit_replicas: usize,
    /// Each node's rack, or nothing if no rack is declared.
    pub racks: &'a [usize],
}

impl Pattern<'_> {
    /// The other shards fill what room is left inside, so that nodes hold equal shares if they can.
    pub fn replicas(&self) -> Vec<Vec<usize>> {
        let Self { nodes, shards, inside, hit, hit_replicas, .. } = *self;
        let others = shards - hit.len();
        let room = (inside * shards * REPLICAS / nodes).saturating_sub(hit.len() * hit_replicas);

        let mut rng = StdRng::seed_from_u64(0);
        let (mut held, mut led, mut other) = (vec![0; nodes], vec![0; nodes], 0);
        let place = |shard: usize| {
            let mut within = hit_replicas;
            if !hit.contains(&shard) {
                within = (other + 1) * room / others - other * room / others;
                other += 1;
            }
            let mut replicas = Vec::new();
            for (pool, count) in [(0..inside, within), (inside..nodes, REPLICAS - within)] {
                let mut pool = Vec::from_iter(pool);
                pool.shuffle(&mut rng);
                for _ in 0..count {
                    let free = pool.iter().copied().filter(|node| !replicas.contains(node));
                    let best = free.min_by_key(|&node| (self.mates(node, &replicas), held[node]));
                    replicas.extend(best);
                }
            }
            // Cluster clients go to a shard's first node, so those are spread as well.
            replicas.sort_by_key(|&node: &usize| led[node]);
            led[replicas[0]] += 1;
            replicas.iter().for_each(|&node| held[node] += 1);
            replicas
        };
        (0..shards).map(place).collect()
    }

    /// A hit shard has no notary inside, and any other at most one.
    pub fn with_notaries_apart(&self) -> Vec<Members> {
        let mut held = vec![0; self.nodes];
        let complete = |(shard, replicas): (usize, Vec<usize>)| {
            let mut notaries: Vec<usize> = Vec::new();
            for _ in 0..NOTARIES {
                let is_inside_full =
                    self.hit.contains(&shard) || notaries.iter().any(|&node| node < self.inside);
                let free = (if is_inside_full { self.inside } else { 0 }..self.nodes)
                    .filter(|node| !replicas.contains(node) && !notaries.contains(node));
                notaries.extend(free.min_by_key(|&node| (self.mates(node, &notaries), held[node])));
            }
            notaries.iter().for_each(|&node| held[node] += 1);
            Members { replicas, notaries }
        };
        self.replicas().into_iter().enumerate().map(complete).collect()
    }

    pub fn without_notaries(&self) -> Vec<Members> {
        let alone = |replicas| Members { replicas, notaries: Vec::new() };
        self.replicas().into_iter().map(alone).collect()
    }

    /// How many of `others` are in the declared rack of `node`.
    fn mates(&self, node: usize, others: &[usize]) -> usize {
        let rack = self.racks.get(node);
        others.iter().filter(|&&other| rack.is_some() && self.racks.get(other) == rack).count()
    }
}
