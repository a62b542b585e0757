//! The cluster as this node sees it, in the terms of the status page and the metrics.

use std::rc::Rc;

use pawl_core::{
    CellHealth, Defence, NodeId, QuorumRule, Report, ShardId, ShardState, Standing, View,
    lost_registers, serving_peers,
};
use pawl_wire::Alarm;
use serde::Serialize;

use crate::layout::Layout;
use crate::state::Node;

/// With more shards than this, neighbours that look alike share a tile of the page.
const TILES: usize = 256;

#[derive(Serialize)]
pub(super) struct Overview<'a> {
    node: NodeId,
    version: &'static str,
    shard_count: usize,
    is_clone_safe: bool,
    cells: Vec<CellHealth>,
    nodes: Vec<Machine<'a>>,
    shards: Vec<Tile>,
    hot_shards: Vec<ShardId>,
    alarms: Vec<Notice>,
}

#[derive(Serialize)]
struct Machine<'a> {
    node: NodeId,
    rack: &'a str,
    is_notary_only: bool,
    is_reachable: bool,
    busy_percent: u8,
    shed_percent: u8,
}

#[derive(Serialize)]
struct Tile {
    /// The first of those that it stands for.
    shard: ShardId,
    count: usize,
    #[serde(flatten)]
    each: Shard,
}

#[derive(Clone, PartialEq, Serialize)]
pub(super) struct Shard {
    pub state: ShardState,
    /// The fewest serving members whose restart would leave too few to witness a recovery.
    pub restarts_to_halt: usize,
    /// The same, if every member were serving.
    restarts_to_halt_when_whole: usize,
    /// One more restart of a voter, and its cell would need `pawl readmit`.
    pub is_one_restart_from_readmit: bool,
    /// The members that wait for that command.
    pub unadmitted: Vec<NodeId>,
    pub lost: u64,
    rule: QuorumRule,
    pub replicas: Vec<Member>,
    pub notaries: Vec<Member>,
}

#[derive(Clone, PartialEq, Serialize)]
pub(super) struct Member {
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
    pub fn of<'a>(node: &Node, layout: &'a Layout) -> Overview<'a> {
        // A copy, because the status loop must not wait for a visitor.
        let (view, manifest) = (node.view.read().clone(), layout.manifest());
        let advice = node.reach.advice();
        let hot_shards = node.reach.hot_shards.lock().clone();
        let machine = |id: NodeId| Machine {
            node: id,
            rack: &manifest.nodes[usize::from(id)].rack,
            is_notary_only: manifest.is_notary_machine(id),
            is_reachable: view.status(id).is_some(),
            busy_percent: advice.of(id).busy_percent(),
            shed_percent: advice.of(id).shed_percent(),
        };
        let statuses = manifest.node_ids().filter_map(|id| view.status(id));
        let alarms = Alarm::shown(statuses.flat_map(|status| &status.alarms));
        let cells = cells(layout, &view);
        Overview {
            is_clone_safe: manifest.defence() == Some(Defence::CloneSafe),
            node: node.id,
            version: env!("CARGO_PKG_VERSION"),
            shard_count: manifest.memberships().len(),
            nodes: manifest.node_ids().filter(|&id| view.has_asked(id)).map(machine).collect(),
            shards: tiles(Shard::of_each(layout, &view, &cells, manifest.shard_ids()), &hot_shards),
            cells,
            hot_shards,
            alarms: alarms.iter().map(Notice::of).collect(),
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("plain data serialises")
    }
}

pub(super) fn cells(layout: &Layout, view: &View) -> Vec<CellHealth> {
    let is_admitted = |node| Some(view.status(node)?.process.state.was_admitted());
    layout.manifest().cells.as_ref().map(|it| it.health(is_admitted)).unwrap_or_default()
}

fn tiles(shards: Vec<(ShardId, Rc<Shard>)>, hot: &[ShardId]) -> Vec<Tile> {
    let mut tiles = Vec::<Tile>::new();
    for neighbours in shards.chunks(shards.len().div_ceil(TILES)) {
        let first = tiles.len();
        for (shard, each) in neighbours {
            let is_alike = |it: &&mut Tile| {
                it.each == **each && !hot.contains(shard) && !hot.contains(&it.shard)
            };
            match tiles[first..].iter_mut().find(is_alike) {
                Some(tile) => tile.count += 1,
                None => tiles.push(Tile { shard: *shard, count: 1, each: Shard::clone(each) }),
            }
        }
    }
    tiles
}

impl Shard {
    /// A shard that stands as the one before it does is not worked out again.
    pub fn of_each(
        layout: &Layout,
        view: &View,
        cells: &[CellHealth],
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Vec<(ShardId, Rc<Shard>)> {
        let mut last = None;
        let of = |shard| {
            let membership = layout.settings.membership(shard);
            let report = |&node| Some(Report { shard: 0, ..view.brief_report(node, shard)? });
            let facts = (membership, Vec::from_iter(membership.members().iter().map(report)));
            last.take_if(|(before, _)| *before != facts);
            let (_, it) =
                last.get_or_insert_with(|| (facts, Rc::new(Shard::of(layout, view, cells, shard))));
            (shard, Rc::clone(it))
        };
        shards.into_iter().map(of).collect()
    }

    fn of(layout: &Layout, view: &View, cells: &[CellHealth], shard: ShardId) -> Shard {
        let membership = layout.settings.membership(shard);
        let reports = view.brief_reports(shard, &layout.settings);
        let (_, serving) = serving_peers(&reports);
        let can_recover = membership.is_read_quorum(|node| serving.contains(&node));
        let cells = cells.iter().filter(|cell| cell.has_any(membership.members()));
        let mut unadmitted = Vec::from_iter(cells.clone().flat_map(|it| &it.unadmitted).copied());
        unadmitted.retain(|&node| membership.contains(node));
        let member = |&node: &NodeId| match unadmitted.contains(&node) {
            true => Member { node, state: "unadmitted", percent: 0 },
            false => Member::of(node, view.brief_report(node, shard).as_ref(), can_recover),
        };
        Shard {
            is_one_restart_from_readmit: cells.map(|cell| cell.margin).min() == Some(0),
            state: ShardState::of(membership, &reports),
            restarts_to_halt: membership.restarts_to_halt(|node| serving.contains(&node)),
            restarts_to_halt_when_whole: membership.restarts_to_halt(|_| true),
            lost: lost_registers(membership, &reports),
            rule: membership.rule(),
            replicas: membership.replicas().iter().map(member).collect(),
            notaries: membership.notaries().iter().map(member).collect(),
            unadmitted,
        }
    }
}

impl Member {
    pub fn is_serving(&self) -> bool {
        self.state == "serving"
    }

    fn of(node: NodeId, report: Option<&Report>, can_recover: bool) -> Member {
        let standing = report.map(|report| report.standing);
        let state = match standing {
            None => "unreachable",
            Some(Standing::Serving { .. }) => "serving",
            // One that has just started says that it lacks witnesses until it has met them.
            Some(standing) if standing.is_stranded() && !can_recover => "stranded",
            Some(_) => "recovering",
        };
        Member { node, state, percent: standing.map_or(0, percent_recovered) }
    }
}

impl Notice {
    pub fn of(alarm: &Alarm) -> Notice {
        let (alarm, node) = match *alarm {
            Alarm::Cloned(node) => ("cloned", node),
            Alarm::Flapping(node) => ("flapping", node),
            Alarm::DiskFailing(node) | Alarm::DiskUnread(node) => ("disk-failing", node),
            Alarm::AtMemoryQuota(node) => ("memory-quota", node),
            Alarm::OldKeys(node) => ("old-keys", node),
            Alarm::RefusedFiles(node) => ("refused-files", node),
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
