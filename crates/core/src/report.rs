//! What replicas say about themselves, and what that adds up to for a shard.
//!
//! A report may be out of date by the time it is read. Nodes use reports as hints only: each step
//! that safety rests on is checked again by the replica that it concerns.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Epoch, Incarnation, NodeId, Quorums, ShardId, Usage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub standing: Standing,
    /// Of what the replica holds. Unless it is serving, that is unverified.
    pub digest: Digest,
    pub usage: Usage,
    /// The highest epoch in which any of its records was written.
    pub highest_epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// Reading its disk.
    Loading,
    Recovering {
        percent: u8,
        lacks_witnesses: bool,
    },
    Serving {
        epoch: Epoch,
        writable: bool,
    },
    /// Held still by the operator. `intact` is the epoch it served in, if it still remembers all
    /// that it knew then.
    Fenced {
        ballot: Epoch,
        intact: Option<Epoch>,
        gathered: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ShardState {
    Serving,
    ReadOnly,
    /// It may come back by itself.
    Unavailable,
    /// It cannot come back without the operator.
    Halted,
}

impl ShardState {
    /// `reports` has one entry for each replica that could be reached.
    pub fn of(quorums: Quorums, reports: &[(NodeId, Report)]) -> ShardState {
        let (epoch, serving) = serving_peers(reports);
        let count = |test: &dyn Fn(Standing) -> bool| {
            reports.iter().filter(|(_, report)| test(report.standing)).count()
        };
        // One that still serves in an older epoch needs witnesses as much as one that has restarted.
        let is_stuck = |standing: Standing| {
            standing.is_stranded() || standing.serving_epoch().is_some_and(|old| old < epoch)
        };
        if count(&|standing| standing == Standing::Serving { epoch, writable: true })
            >= quorums.write()
        {
            ShardState::Serving
        } else if serving.len() >= quorums.read() {
            ShardState::ReadOnly
        } else if count(&is_stuck) >= quorums.halting() {
            ShardState::Halted
        } else {
            ShardState::Unavailable
        }
    }
}

impl Standing {
    pub fn serving_epoch(self) -> Option<Epoch> {
        match self {
            Standing::Serving { epoch, .. } => Some(epoch),
            _ => None,
        }
    }

    pub fn is_stranded(self) -> bool {
        matches!(self, Standing::Recovering { lacks_witnesses: true, .. } | Standing::Fenced { .. })
    }
}

/// The highest epoch in which a replica serves (0 if none does), and the nodes that serve in it.
pub fn serving_peers(reports: &[(NodeId, Report)]) -> (Epoch, Vec<NodeId>) {
    let epochs =
        reports.iter().filter_map(|(node, report)| Some((*node, report.standing.serving_epoch()?)));
    let highest = epochs.clone().map(|(_, epoch)| epoch).max().unwrap_or(0);
    (highest, epochs.filter(|&(_, epoch)| epoch == highest).map(|(node, _)| node).collect())
}
