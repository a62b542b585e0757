//! Which nodes their peers find slow, and which shards are read most. Both are of the last few seconds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use pawl_core::{Micros, NodeId, PeerLatency, ShardId};
use serde::Serialize;

use crate::survey::Survey;

const BUSIEST_SHARDS: usize = 3;
/// Below this many reads a second in all, the text names no shard, since none is busy.
const FEW_READS: u64 = 100;

#[derive(Serialize)]
pub(super) struct Traffic {
    /// Those that most of their peers find slow. So a node whose own link is bad gets no other blamed.
    pub slow_nodes: Vec<NodeId>,
    round_trips: Vec<RoundTrip>,
    /// A client's read usually asks two replicas, and counts at each.
    replica_reads_per_second: u64,
    busiest_shards: Vec<BusyShard>,
}

/// To one node, from the peers that it shares a shard with.
#[derive(Serialize)]
struct RoundTrip {
    node: NodeId,
    peers: usize,
    slow_for: Vec<NodeId>,
    /// That of the median peer.
    mean_ms: f64,
    longest_ms: f64,
}

#[derive(Serialize)]
struct BusyShard {
    shard: ShardId,
    replica_reads_per_second: u64,
}

impl Traffic {
    pub fn of(survey: &Survey) -> Traffic {
        let nodes = survey.roster.manifest.active_node_ids();
        Traffic::among(
            &nodes.filter_map(|it| Some((it, &survey.status(it).ok()?.traffic))).collect(),
        )
    }

    /// A node that does not answer is not called slow, since it is called unreachable.
    fn among(reports: &BTreeMap<NodeId, &pawl_core::Traffic>) -> Traffic {
        let (mut timings, mut reads) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, u64>::new());
        for (&node, report) in reports {
            for timing in report.peers.iter().filter(|it| reports.contains_key(&it.peer)) {
                timings.entry(timing.peer).or_default().push((node, timing));
            }
            for &(shard, rate) in &report.reads_per_second {
                *reads.entry(shard).or_default() += rate;
            }
        }
        let round_trips = Vec::from_iter(timings.into_iter().map(RoundTrip::of));
        let busy =
            |(shard, replica_reads_per_second)| BusyShard { shard, replica_reads_per_second };
        let mut reads = Vec::from_iter(reads);
        reads.sort_by_key(|&(_, rate)| Reverse(rate));
        Traffic {
            slow_nodes: round_trips.iter().filter(|it| it.is_slow()).map(|it| it.node).collect(),
            round_trips,
            replica_reads_per_second: reads.iter().map(|(_, rate)| rate).sum(),
            busiest_shards: reads.into_iter().take(BUSIEST_SHARDS).map(busy).collect(),
        }
    }
}

impl RoundTrip {
    fn of((node, timings): (NodeId, Vec<(NodeId, &PeerLatency)>)) -> RoundTrip {
        let millis = |micros: Micros| micros as f64 / 1e3;
        let mut means = Vec::from_iter(timings.iter().map(|(_, it)| it.mean));
        means.sort_unstable();
        RoundTrip {
            node,
            peers: timings.len(),
            slow_for: timings.iter().filter(|(_, it)| it.is_slow).map(|&(peer, _)| peer).collect(),
            mean_ms: millis(means[means.len() / 2]),
            longest_ms: millis(timings.iter().map(|(_, it)| it.longest).max().unwrap_or(0)),
        }
    }

    fn is_slow(&self) -> bool {
        2 * self.slow_for.len() > self.peers
    }
}

/// Each line begins with a line break, as it follows the cluster's health.
impl Display for Traffic {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for slow in self.round_trips.iter().filter(|it| it.is_slow()) {
            let RoundTrip { node, peers, slow_for, mean_ms, longest_ms } = slow;
            write!(
                f,
                "\nSlow, node {node}: {} of its {peers} peers find it slow. It answers in {mean_ms:.0} ms on \
                 average, and up to {longest_ms:.0} ms.",
                slow_for.len()
            )?;
        }
        if !self.slow_nodes.is_empty() {
            write!(f, "\n  Look there for pauses, a limit on CPU, swapping or a bad link.")?;
        }
        let all = self.replica_reads_per_second;
        if all >= FEW_READS {
            let share = |it: &BusyShard| {
                let percent = 100.0 * it.replica_reads_per_second as f64 / all as f64;
                format!("shard {} has {percent:.1}%", it.shard)
            };
            let shares = Vec::from_iter(self.busiest_shards.iter().map(share)).join(", ");
            write!(f, "\nBusiest shards: {shares} of the replicas' {all} reads a second.")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of five nodes, the first `answering` report. Each has read shard 7 most.
    fn traffic(answering: NodeId, finds_slow: impl Fn(NodeId, NodeId) -> bool) -> Traffic {
        let report = |node| {
            let timing = |peer| {
                let mean = if finds_slow(node, peer) { 90_000 } else { 200 };
                PeerLatency { peer, mean, longest: 3 * mean, is_slow: finds_slow(node, peer) }
            };
            pawl_core::Traffic {
                peers: (0..5).filter(|&peer| peer != node).map(timing).collect(),
                reads_per_second: vec![(node, 10 + u64::from(node)), (7, 188)],
            }
        };
        let reports = Vec::from_iter((0..answering).map(report));
        Traffic::among(&(0..).zip(&reports).collect())
    }

    #[test]
    fn the_text_names_a_slow_node_and_the_busiest_shards() {
        assert_eq!(
            traffic(5, |node, peer| peer == 3 && node > 0).to_string(),
            "\nSlow, node 3: 3 of its 4 peers find it slow. It answers in 90 ms on average, and up to 270 ms.\
             \n  Look there for pauses, a limit on CPU, swapping or a bad link.\
             \nBusiest shards: shard 7 has 94.0%, shard 4 has 1.4%, shard 3 has 1.3% of the replicas' 1000 reads a second."
        );
    }

    #[test]
    fn a_node_is_slow_only_if_most_peers_say_so_and_it_answers() {
        assert_eq!(traffic(5, |node, peer| node == 2 || peer == 2).slow_nodes, [2]);
        assert!(traffic(5, |node, peer| node < 2 && peer == 3).slow_nodes.is_empty());
        assert!(traffic(4, |_, peer| peer == 4).slow_nodes.is_empty());
        assert_eq!(traffic(0, |_, _| true).to_string(), "");
    }
}
