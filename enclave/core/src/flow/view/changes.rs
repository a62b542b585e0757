//! How a node's status travels to its peers: each asks for what has changed since its last answer.
//!
//! A shard's other members get its reports whole, since they compare digests. Everyone gets an
//! [`Outline`] of all the node's shards, which writes do not change.

use std::collections::{BTreeSet, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Epoch, Era, Incarnation, Micros, NodeId, Report, Settings, ShardId, Standing, Status, Usage,
};

/// Counts the changes to the status of one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    pub process: Incarnation,
    pub number: u64,
}

/// Asks a peer for [`Changes`].
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct StatusPoll {
    /// Of the receiver's status, as the sender has it.
    pub known: Revision,
    /// Of the sender's last change that every node should hear of. A receiver that lacks it polls back.
    pub announced: Revision,
    /// By the sender's clock, or 0 if it must wait for a dial. The answer gives it back.
    pub sent_at: Micros,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Changes {
    /// The revision that these follow, or 0 if they are the whole status.
    pub since: u64,
    pub until: u64,
    /// Its reports are those that have changed, of the shards that the two nodes share.
    pub status: Status,
    /// `None` if it has not changed.
    pub outline: Option<Outline>,
    pub polled_at: Micros,
}

/// How a node stands in each of its shards. It is a few bytes long while they all stand alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// In order of shard.
    runs: Vec<Run>,
    /// Such a node could serve clients, but it is busy, and would ask two peers for each read. Filling
    /// for a move does not count, since that is paced. Nor does a notary, which healthy reads do not use.
    pub(super) is_rebuilding: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    first: ShardId,
    last: ShardId,
    brief: Brief,
}

/// The part of a report that a node outside the shard has a use for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Brief {
    standing: Standing,
    era: Era,
    obeyed: Epoch,
    lost: u64,
}

/// The revision at which each part of this node's own status last changed.
#[derive(Clone, Default)]
pub(super) struct Revisions {
    pub latest: u64,
    pub announced: u64,
    pub of_outline: u64,
    by_shard: HashMap<ShardId, u64>,
    in_order: BTreeSet<(u64, ShardId)>,
}

impl Outline {
    /// `reports` are all of this node's, in order of shard.
    pub fn of(node: NodeId, reports: &[Report], settings: &Settings) -> Outline {
        let mut runs = Vec::<Run>::new();
        for report in reports {
            let (shard, brief) = (report.shard, Brief::of(report));
            match runs.last_mut() {
                Some(run) if run.last + 1 == shard && run.brief == brief => run.last = shard,
                _ => runs.push(Run { first: shard, last: shard, brief }),
            }
        }
        let is_rebuilding = reports.iter().any(|report| {
            let membership = settings.membership(report.shard);
            matches!(
                report.standing,
                Standing::Loading | Standing::Recovering { lacks_witnesses: false, .. }
            ) && membership.number() == report.membership
                && membership.replicas().contains(&node)
        });
        Outline { runs, is_rebuilding }
    }

    pub(super) fn report(&self, shard: ShardId) -> Option<Report> {
        let run = self.runs.get(self.runs.partition_point(|run| run.last < shard))?;
        (run.first <= shard).then(|| run.brief.to_report(shard))
    }

    pub(super) fn reports(&self) -> impl Iterator<Item = Report> {
        self.runs.iter().flat_map(|run| (run.first..=run.last).map(|it| run.brief.to_report(it)))
    }

    pub(super) fn serves(&self) -> bool {
        self.runs.iter().any(|run| run.brief.standing.serving_epoch().is_some())
    }
}

impl Brief {
    pub fn of(report: &Report) -> Brief {
        let &Report { standing, era, lost, .. } = report;
        Brief { standing, era, obeyed: report.obeyed_ballot(), lost }
    }

    fn to_report(self, shard: ShardId) -> Report {
        let Brief { standing, era, obeyed, lost } = self;
        Report {
            shard,
            standing,
            era,
            obeyed,
            lost,
            incarnation: 0,
            membership: 0,
            lost_page_from: None,
            digest: 0,
            usage: Usage::default(),
            highest_epoch: 0,
            kept_values: 0,
            written_epoch: 0,
            fingerprint: 0,
            disk_epoch: 0,
            horizon_epoch: 0,
            keeping: Default::default(),
            has_kept: false,
            has_kept_unread: false,
            has_unread_files: false,
            outcomes: None,
            is_disk_behind: false,
            disk_progress: Default::default(),
        }
    }
}

impl Revisions {
    pub fn on_change(&mut self, shard: ShardId) {
        if let Some(before) = self.by_shard.insert(shard, self.latest) {
            self.in_order.remove(&(before, shard));
        }
        self.in_order.insert((self.latest, shard));
    }

    pub fn shards_since(&self, revision: u64) -> impl Iterator<Item = ShardId> {
        self.in_order.range((revision + 1, 0)..).map(|&(_, shard)| shard)
    }
}
