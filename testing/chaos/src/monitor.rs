//! Watches the cluster from outside while a scenario plays.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use pawl_load::clock::now_ns;
use serde::Serialize;

use crate::cluster::{Cluster, ReplicaState, ShardState, Status, Usage};
use crate::findings::Finding;

/// Growth is judged only over runs long enough for compaction to have gone round.
const SOAK: Duration = Duration::from_secs(300);
const GROWTH_ALLOWED: f64 = 1.25;

#[derive(Serialize)]
pub struct Glance {
    pub at_s: f64,
    /// How many are serving, read-only, unavailable and halted.
    pub shards: [usize; 4],
    /// For each node, how many of its replicas are serving, recovering and unreachable.
    pub replicas: Vec<[usize; 3]>,
    /// Summed over the nodes.
    #[serde(flatten)]
    pub usage: Usage,
}

/// Looks once every `interval`, until the sender of `stop` is dropped.
pub fn watch(
    cluster: &Cluster,
    origin_ns: u64,
    interval: Duration,
    stop: Receiver<()>,
) -> Vec<Glance> {
    let mut glances = Vec::new();
    loop {
        let at_s = (now_ns() - origin_ns) as f64 / 1e9;
        glances.extend(cluster.status().map(|status| Glance::new(cluster, &status, at_s)));
        if stop.recv_timeout(interval) != Err(RecvTimeoutError::Timeout) {
            return glances;
        }
    }
}

/// Compares the peaks of a long run's last third with those of its middle third.
pub fn growth(glances: &[Glance]) -> Vec<Finding> {
    let end_s = glances.last().map_or(0.0, |glance| glance.at_s);
    if end_s < SOAK.as_secs_f64() {
        return Vec::new();
    }
    let judge = |name: &str, bytes: fn(&Usage) -> u64| {
        let [middle, last] = [1.0, 2.0].map(|third| {
            let during = glances.iter().filter(|g| (3.0 * g.at_s / end_s).floor() == third);
            during.map(|glance| bytes(&glance.usage)).max().unwrap_or(0) as f64 / 1e6
        });
        let text = format!(
            "{name} peaked at {middle:.0} MB in the middle third, {last:.0} MB in the last"
        );
        Finding::new(None, last <= middle * GROWTH_ALLOWED, text)
    };
    vec![judge("memory", |usage| usage.memory_bytes), judge("disk", |usage| usage.disk_bytes)]
}

impl Glance {
    fn new(cluster: &Cluster, status: &Status, at_s: f64) -> Self {
        use ReplicaState::{Recovering, Unreachable};
        use ShardState::{Halted, ReadOnly, Unavailable};

        let shards = [ShardState::Serving, ReadOnly, Unavailable, Halted]
            .map(|state| status.shards.iter().filter(|shard| shard.state == state).count());
        let replicas = cluster.nodes().map(|node| {
            [ReplicaState::Serving, Recovering, Unreachable].map(|state| {
                status.replicas().filter(|r| (r.node, r.state) == (node, state)).count()
            })
        });
        let mut usage = Usage::default();
        // What the host keeps of retired nodes, or brings back, is not the store's to free.
        let active = cluster.active_nodes().unwrap_or_else(|_| cluster.nodes().collect());
        for node in
            cluster.nodes().filter(|node| active.contains(node)).map(|node| cluster.usage(node))
        {
            usage.memory_bytes += node.memory_bytes;
            usage.disk_bytes += node.disk_bytes;
        }
        Self { at_s, shards, replicas: replicas.collect(), usage }
    }
}
