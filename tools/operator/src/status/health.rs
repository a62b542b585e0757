//! The state of a cluster at one moment. `status --json` prints this, and its traffic.

use std::collections::BTreeMap;

use pawl_core::{
    CellId, MoveStage, NodeId, ProcessState, Report, ShardId, ShardState, Side, Standing,
};
use pawl_operator_core::Ledger;
use pawl_plan::CloneGuard;
use pawl_trust::Weakness;
use pawl_wire::Alarm;
use serde::Serialize;

use super::cells::{self, Cell, Votes};
use super::diagnosis::{self, Diagnosis};
use crate::fleet::Fleet;
use crate::ledgers::{Ledgers, Stored};
use crate::survey::Survey;
use crate::{behind, reach, words};

#[derive(Serialize)]
pub struct Health {
    pub(super) shards: Vec<Shard>,
    pub(super) nodes: Vec<Node>,
    pub(super) alarms: Vec<Raised>,
    pub(super) cells: Vec<Cell>,
    /// A change of the cells has taken only its first step.
    pub(super) cells_are_changing: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    votes: Option<Votes>,
    /// What another copy of the operator's folder has done, and this one lacks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) folder_is_behind: Option<String>,
    /// An earlier release planned it, and it has not been resumed since.
    #[serde(skip)]
    pub(super) awaits_guard: bool,
    #[serde(skip)]
    pub(super) lost_command: String,
    #[serde(skip)]
    pub(super) kept: Option<String>,
    #[serde(skip)]
    pub(super) cuts: Option<String>,
    #[serde(skip)]
    pub(super) racks: String,
    #[serde(skip)]
    pub(super) weaknesses: Vec<String>,
    /// The nodes that answer can make a planned stop, or confirm the one that is on record.
    #[serde(skip)]
    can_stop: bool,
}

#[derive(Serialize)]
pub(super) struct Shard {
    pub shard: ShardId,
    pub state: ShardState,
    /// It serves, but the members that are under their quotas are no write quorum.
    pub out_of_room: bool,
    pub replicas: Vec<Member>,
    pub notaries: Vec<Member>,
    /// How many registers have a value that no serving replica holds.
    pub lost: u64,
    /// The most values that any notary holds.
    pub kept_values: u64,
    /// The most that any serving replica holds, deleted ones included.
    pub registers: u64,
    pub clone_safe: bool,
    /// The losses that it survives less well than it was placed to.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub weakened: Vec<Weakness>,
    /// The members that wait for `pawl readmit`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unadmitted: Vec<NodeId>,
    /// The replicas whose disks do not yet hold all that they have recovered.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub disks_behind: Vec<NodeId>,
    #[serde(rename = "move", skip_serializing_if = "Option::is_none")]
    pub moving: Option<Move>,
    #[serde(flatten)]
    pub diagnosis: Option<Diagnosis>,
}

/// A shard's `replicas` and `notaries` are the old ones until the handover, and then the new ones.
#[derive(Serialize)]
pub(super) struct Move {
    pub stage: MoveStage,
    pub joining: Vec<Member>,
    pub leaving: Vec<Member>,
}

/// A replica or a notary.
#[derive(Serialize)]
pub(super) struct Member {
    pub node: NodeId,
    pub state: MemberState,
    /// How far its recovery has come.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub percent: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum MemberState {
    Serving,
    Recovering,
    Unreachable,
}

#[derive(Serialize)]
pub(super) struct Node {
    pub node: NodeId,
    /// The number of the folder that it runs from, which is a spare's once it has been replaced.
    pub folder: NodeId,
    pub spare: bool,
    pub address: String,
    pub reachable: bool,
    /// The running nodes that it calls, and that do not answer it.
    pub cannot_reach: Vec<NodeId>,
    pub flapping: bool,
    pub rack: String,
    pub cell: Option<CellId>,
    pub votes: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub process: Option<ProcessState>,
    #[serde(flatten)]
    pub build: Option<Build>,
    /// Why it cannot be reached.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(PartialEq, Serialize)]
pub(super) struct Build {
    pub release: String,
    pub peer_format: u32,
}

#[derive(Serialize)]
pub(super) struct Raised {
    pub alarm: &'static str,
    pub node: NodeId,
    pub message: &'static str,
}

impl Health {
    pub(crate) fn of(fleet: &Fleet) -> anyhow::Result<Health> {
        let survey = &fleet.survey;
        let (folder, alarms) = (&survey.roster, survey.alarms());
        let broken_links = BTreeMap::from_iter(survey.all_broken_links());
        let (planned, cells) = (folder.manifest.cells.as_ref(), cells::of(survey));
        let node = |node: NodeId| Node {
            votes: planned.map_or(0, |it| cells::votes_of(it, node)),
            cell: planned.and_then(|it| it.cell_of(node)),
            process: survey.process_state(node),
            node,
            folder: folder.manifest.machine_of(node),
            spare: folder.manifest.is_spare(node),
            address: folder.addresses[usize::from(node)].peer.to_string(),
            reachable: survey.status(node).is_ok(),
            cannot_reach: broken_links.get(&node).cloned().unwrap_or_default(),
            flapping: alarms.contains(&Alarm::Flapping(node)),
            rack: folder.manifest.nodes[usize::from(node)].rack.clone(),
            build: survey.status(node).ok().map(|status| Build {
                release: status.release.clone(),
                peer_format: status.format,
            }),
            error: survey.status(node).err().map(str::to_owned),
        };
        let operator = fleet.credential().folder.as_deref();
        let is_old = operator.map(Stored::read).transpose()?.is_some_and(|it| it.is_behind(survey));
        let ledgers = operator.map(Ledgers::read).transpose()?;
        let ledger = |shard| ledgers.as_ref().map(|all| &all[usize::from(shard)]);
        let shard = |shard: ShardId| Shard::of(survey, &cells, shard, ledger(shard), is_old);
        let mut shards = Vec::from_iter(folder.manifest.shard_ids().map(shard));
        for (shard, weakness) in folder.manifest.weaknesses() {
            shards[usize::from(shard)].weakened.push(weakness);
        }
        let can_stop = |shard| {
            let is_stopped = ledger(shard).is_some_and(|it| it.stopped().is_some());
            survey.is_remembered(shard) || (is_stopped && survey.has_write_quorum(shard))
        };
        let guard = fleet.credential().folder.as_ref().map(|it| it.clone_guard()).transpose()?;
        Ok(Health {
            folder_is_behind: behind::describe(fleet)?,
            cells_are_changing: planned.is_some_and(|it| it.is_changing()),
            votes: planned.and_then(|it| Votes::of(it, &cells)),
            awaits_guard: guard == Some(CloneGuard::Undecided)
                && guard != Some(CloneGuard::default_for(&folder.manifest, &folder.addresses)),
            shards,
            nodes: folder.manifest.active_node_ids().map(node).collect(),
            alarms: alarms.iter().map(Raised::of).collect(),
            racks: words::racks(&folder.manifest),
            weaknesses: words::weaknesses(&folder.manifest, &folder.dir),
            lost_command: words::command("lost", &folder.dir),
            kept: crate::redo::describe_kept(survey),
            cuts: reach::describe(survey.all_broken_links()),
            can_stop: folder.manifest.shard_ids().all(can_stop),
            cells,
        })
    }

    /// Whether every shard serves reads and writes.
    pub fn is_serving(&self) -> bool {
        self.shards.iter().all(|shard| shard.state == ShardState::Serving)
    }

    /// Whether a planned stop may depend on a node that does not answer.
    pub fn may_need_absent_nodes(&self) -> bool {
        !self.can_stop && self.nodes.iter().any(|node| !node.reachable)
    }

    /// Whether every shard that serves would take a new register.
    pub(super) fn has_room(&self) -> bool {
        !self.shards.iter().any(|shard| shard.out_of_room)
    }

    /// Whether some shard will not serve again without the operator.
    pub fn is_halted(&self) -> bool {
        self.shards.iter().any(|shard| shard.state == ShardState::Halted)
    }
}

impl Shard {
    fn of(
        survey: &Survey,
        cells: &[Cell],
        shard: ShardId,
        ledger: Option<&Ledger>,
        is_old: bool,
    ) -> Shard {
        let (membership, serving) = (survey.membership(shard), survey.serving(shard));
        let member = |&node: &NodeId| {
            let (state, percent) = match survey.report(node, shard) {
                None => (MemberState::Unreachable, None),
                Some(_) if serving.contains(&node) => (MemberState::Serving, None),
                Some(&Report { standing: Standing::Recovering { percent, .. }, .. }) => {
                    (MemberState::Recovering, Some(percent))
                }
                Some(_) => (MemberState::Recovering, Some(0)),
            };
            Member { node, state, percent }
        };
        let only_in = |one: &Side, other: &Side| {
            one.members()
                .iter()
                .filter(|node| !other.members().contains(node))
                .map(member)
                .collect()
        };
        let moving = membership.moving().map(|(stage, other)| {
            let old = if stage == MoveStage::Handover { other } else { membership.side() };
            let new = membership.destination();
            Move { stage, joining: only_in(new, old), leaving: only_in(old, new) }
        });
        let current = survey
            .serving_replicas(shard)
            .into_iter()
            .filter_map(|node| survey.report(node, shard));
        let state = survey.state(shard);
        let waiting = cells.iter().flat_map(|cell| &cell.health.unadmitted);
        Shard {
            shard,
            state,
            out_of_room: state == ShardState::Serving
                && !survey.has_room(shard, &survey.reports(shard)),
            replicas: membership.replicas().iter().map(member).collect(),
            notaries: membership.notaries().iter().map(member).collect(),
            lost: survey.lost_registers(shard),
            kept_values: survey.reports(shard).iter().map(|it| it.1.kept_values).max().unwrap_or(0),
            registers: current.map(|report| report.usage.registers).max().unwrap_or(0),
            clone_safe: survey.is_clone_safe(),
            weakened: Vec::new(),
            unadmitted: waiting.copied().filter(|&node| membership.contains(node)).collect(),
            disks_behind: survey.disks_behind(shard),
            moving,
            diagnosis: diagnosis::of(survey, shard, ledger, is_old),
        }
    }
}

impl Raised {
    fn of(alarm: &Alarm) -> Raised {
        let (alarm, node, message) = match *alarm {
            Alarm::Cloned(node) => (
                "cloned",
                node,
                "two copies are running, which can give stale reads if the cluster trusts single copies: stop one now",
            ),
            Alarm::Flapping(node) => (
                "flapping",
                node,
                "it keeps restarting, which brings its shards nearer to a halt: read its log",
            ),
            Alarm::DiskFailing(node) | Alarm::DiskUnread(node) => (
                "disk-failing",
                node,
                "its disk is full, hung or failing, or could not all be read: see its log",
            ),
            Alarm::OldKeys(node) => (
                "old-keys",
                node,
                "it still uses keys that a rotation has replaced: give it the files in the operator's node-I",
            ),
            Alarm::RefusedFiles(node) => (
                "refused-files",
                node,
                "it cannot use the keys or certificate in its folder, and may not restart: see its log, and give it its newest files",
            ),
            Alarm::AtMemoryQuota(node) => {
                ("memory-quota", node, "it is at --max-memory, and refuses writes that need more")
            }
        };
        Raised { alarm, node, message }
    }
}
