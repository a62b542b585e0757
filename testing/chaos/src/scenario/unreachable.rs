//! Machines that stop answering and close no connection, as the client library sees them.

use std::time::Duration;

use pawl_load::clock::now_ns;

use crate::cluster::{Cluster, End, Link};
use crate::layout::shard_of_tag;
use crate::stage::{Stage, Wanted, named};

/// With two beats more, a fault outlasts the library's patience with a request and with a connection.
const SHORTEST_FAULT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Fault {
    Frozen,
    Silent,
    CutFromPeers,
}

/// Each fault strikes a replica of the hottest merchant, and then the whole of its zone.
pub fn play(stage: &mut Stage) -> anyhow::Result<()> {
    let (layout, shards) = (stage.layout, stage.layout.shards());
    let hottest = &layout.placement[shard_of_tag(0, shards.len())].replicas;
    let one = *hottest.iter().find(|node| layout.rack.contains(node)).expect("each zone has one");
    stage.notes.hit = layout.losing(1, &[one]);

    let safe = |faults_ns: &[_]| Wanted::SafeRequests { faults_ns: faults_ns.to_vec() };
    let (began, mut faults_ns) = (now_ns(), Vec::new());
    stage.wait(2)?;
    stage.demand(safe(&faults_ns), &shards, began, "with no fault");
    for nodes in [&[one][..], &layout.rack] {
        for fault in [Fault::Frozen, Fault::Silent, Fault::CutFromPeers] {
            let state = format!("{} {}", named(nodes), fault.name());
            let began = stage.mark(&state);
            fault.begin(stage.cluster, nodes);
            let waited = stage.sleep(SHORTEST_FAULT).and_then(|()| stage.wait(2));
            faults_ns.push(began..now_ns());
            stage.demand(safe(&faults_ns), &shards, began, &format!("with {state}"));

            let ended = stage.mark(format!("{} back", named(nodes)));
            nodes.iter().for_each(|&node| stage.cluster.unpause(node));
            stage.cluster.network().heal();
            waited?;
            stage.expect_healing(ended)?;
            stage.wait(3)?;
            stage.demand(safe(&faults_ns), &shards, ended, "in the recovery from that");
        }
    }
    // The periods above leave out what fell due between them, or just before a fault struck.
    stage.demand(safe(&faults_ns), &shards, stage.origin_ns, "from start to end");
    // A request that fell due at the end of one period may have been under way in the next fault.
    for demand in &mut stage.notes.demands {
        if let Wanted::SafeRequests { faults_ns: known } = &mut demand.wanted {
            known.extend(faults_ns.iter().cloned());
        }
    }
    Ok(())
}

impl Fault {
    fn name(self) -> &'static str {
        match self {
            Self::Frozen => "frozen",
            Self::Silent => "silent",
            Self::CutFromPeers => "cut off from the other nodes only",
        }
    }

    fn begin(self, cluster: &Cluster, nodes: &[usize]) {
        let is_struck = |end| matches!(end, End::Node(node) if nodes.contains(&node));
        let is_node = |end| matches!(end, End::Node(_));
        match self {
            Self::Frozen => cluster.pause_all(nodes),
            Self::Silent => {
                cluster.network().set(|from, to| is_struck(from) || is_struck(to), Link::Cut)
            }
            Self::CutFromPeers => cluster.network().set(
                |from, to| is_node(from) && is_node(to) && is_struck(from) != is_struck(to),
                Link::Cut,
            ),
        }
    }
}
