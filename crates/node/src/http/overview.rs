//! The cluster as this node sees it, in the terms of the status page and the metrics.

use std::collections::BTreeSet;

use pawl_core::{NodeId, Report, ShardId, ShardState, Standing, serving_peers};
use pawl_wire::Alarm;
use serde::Serialize;

use crate::keeper::View;
use crate::node::Node;

#[derive(Serialize)]
pub(super) struct Overview<'a> {
    node: NodeId,
    version: &'static str,
    write_quorum: usize,
    witnesses_needed: usize,
    shard_count: usize,
    nodes: Vec<Member<'a>>,
    /// In a large cluster, only those whose replicas this node watches.
    shards: Vec<Shard>,
    alarms: Vec<Notice>,
}

#[derive(Serialize)]
struct Member<'a> {
    node: NodeId,
    rack: &'a str,
    is_reachable: bool,
}

#[derive(Serialize)]
pub(super) struct Shard {
    pub shard: ShardId,
    pub state: ShardState,
    /// The replicas that could witness a recovery now.
    pub witnesses: usize,
    replicas: Vec<Replica>,
}

#[derive(Serialize)]
struct Replica {
    node: NodeId,
    state: &'static str,
    percent: u8,
}

#[derive(Serialize)]
pub(super) struct Notice {
    pub alarm: &'static str,
    pub node: NodeId,
}

impl Overview<'_> {
    pub fn of(node: &Node) -> Overview<'_> {
        // A copy, because the keeper must not wait for a visitor.
        let (view, manifest) = (node.view.read().clone(), &node.folder.manifest);
        let is_shown = |&shard: &ShardId| {
            let replicas = manifest.replicas(shard);
            replicas.contains(&node.id) || replicas.iter().all(|&peer| view.has_asked(peer))
        };
        let member = |id: NodeId| Member {
            node: id,
            rack: &manifest.nodes[usize::from(id)].rack,
            is_reachable: view.status(id).is_some(),
        };
        let statuses = manifest.node_ids().filter_map(|id| view.status(id));
        let alarms: BTreeSet<_> = statuses.flat_map(|status| &status.alarms).collect();
        let shards = manifest.shard_ids().filter(is_shown);
        Overview {
            node: node.id,
            version: env!("CARGO_PKG_VERSION"),
            write_quorum: manifest.quorums.write(),
            witnesses_needed: manifest.quorums.witnesses(),
            shard_count: manifest.placement.len(),
            nodes: manifest.node_ids().filter(|&id| view.has_asked(id)).map(member).collect(),
            shards: shards.map(|shard| Shard::of(node, &view, shard)).collect(),
            alarms: alarms.into_iter().map(Notice::of).collect(),
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("plain data serialises")
    }
}

impl Shard {
    pub fn of(node: &Node, view: &View, shard: ShardId) -> Shard {
        let replicas = node.settings.replicas(shard);
        let reports = view.reports(shard, replicas);
        let witnesses = serving_peers(&reports).1.len();
        let can_recover = witnesses >= node.settings.quorums.witnesses();
        let replica = |&node: &NodeId| {
            Replica::of(
                node,
                view.status(node).and_then(|status| status.report(shard)),
                can_recover,
            )
        };
        Shard {
            shard,
            state: ShardState::of(node.settings.quorums, &reports),
            witnesses,
            replicas: replicas.iter().map(replica).collect(),
        }
    }
}

impl Replica {
    fn of(node: NodeId, report: Option<&Report>, can_recover: bool) -> Replica {
        let standing = report.map(|report| report.standing);
        let state = match standing {
            None => "unreachable",
            Some(Standing::Serving { .. }) => "serving",
            // One that has just started says that it lacks witnesses until it has met them.
            Some(standing) if standing.is_stranded() && !can_recover => "stranded",
            Some(_) => "recovering",
        };
        Replica { node, state, percent: standing.map_or(0, percent_recovered) }
    }
}

impl Notice {
    pub fn of(alarm: &Alarm) -> Notice {
        let (alarm, node) = match *alarm {
            Alarm::Cloned(node) => ("cloned", node),
            Alarm::Flapping(node) => ("flapping", node),
            Alarm::DiskFailing(node) => ("disk-failing", node),
            Alarm::AtMemoryQuota(node) => ("at-memory-quota", node),
        };
        Notice { alarm, node }
    }
}

pub(super) fn percent_recovered(standing: Standing) -> u8 {
    match standing {
        Standing::Serving { .. } => 100,
        Standing::Recovering { percent, .. } => percent,
        Standing::Loading | Standing::Fenced { .. } => 0,
    }
}
