//! What replicas and notaries say about themselves, and what that adds up to for a shard.
//!
//! A report may be out of date by the time it is read. Nodes use reports as hints only: each step
//! that safety rests on is checked again by the replica that it concerns.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest, DiskProgress, Epoch, Era, Fingerprint, Incarnation, Keeping, Membership,
    MembershipNumber, NodeId, Period, ShardId, Usage,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub membership: MembershipNumber,
    /// If it serves, the ballot of the last order to confirm or to copy that it has carried out, or 0.
    /// If it has been fenced, a count that rises for as long as it gets on with its orders.
    pub obeyed: Epoch,
    /// If it is gathering, a source whose last page did not arrive.
    pub lost_page_from: Option<NodeId>,
    /// Of what the replica holds. Unless it is serving, that is unverified.
    pub digest: Digest,
    pub usage: Usage,
    /// The highest epoch in which any of its records was written.
    pub highest_epoch: Epoch,
    /// How many registers it has only the bare tag of.
    pub lost: u64,
    /// How many values a notary holds, settled or not. A replica reports none.
    pub kept_values: u64,
    /// The highest epoch of the records that clients wrote. It is 0 if the member serves, which says more.
    pub written_epoch: Epoch,
    /// Of what `digest` covers, and of its horizon.
    pub fingerprint: Fingerprint,
    /// Of the epoch that it serves in. Otherwise it is the ballot of a gathering that it has finished since its
    /// `disk_epoch`, or 0.
    pub era: Era,
    /// The last epoch that it served in, by its memory or by its disk's last stamp. 0 if its disk did not
    /// prove itself whole, until it serves again.
    pub disk_epoch: Epoch,
    /// Of its [horizon](crate::protocol::horizon), or 0.
    pub horizon_epoch: Epoch,
    /// If it serves, which disks the shard keeps.
    pub keeping: Keeping,
    /// It has a [kept disk](crate::Kept), and one that no salvage has read.
    pub has_kept: bool,
    pub has_kept_unread: bool,
    /// Its node could not read every file at its start, so the disk may have more than this report shows.
    pub has_unread_files: bool,
    /// It has gathered all but a redo's [outcomes](crate::Base::outcomes), and has so many of those.
    pub outcomes: Option<u64>,
    /// Its memory has recovered records that its disk still lacks, so the disk is not yet true.
    pub is_disk_behind: bool,
    /// By the last stamp that it has loaded or appended. That may not have been [flushed](crate::Status::flushed) yet.
    pub disk_progress: DiskProgress,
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
    /// `reports` has one entry for each member that could be reached.
    pub fn of(membership: &Membership, reports: &[(NodeId, Report)]) -> ShardState {
        let (epoch, serving) = serving_peers(reports);
        let standing = |node| reports.iter().find(|it| it.0 == node).map(|it| it.1.standing);
        let is_writable =
            |node| standing(node) == Some(Standing::Serving { epoch, writable: true });
        // One that still serves in an older epoch needs witnesses as much as one that has restarted.
        let is_stuck = |standing: Standing| {
            standing.is_stranded() || standing.serving_epoch().is_some_and(|old| old < epoch)
        };
        if membership.is_write_quorum(is_writable) {
            ShardState::Serving
        } else if membership.can_read(|node| serving.contains(&node)) {
            ShardState::ReadOnly
        } else if membership.is_read_quorum(|node| !standing(node).is_some_and(is_stuck)) {
            ShardState::Unavailable
        } else {
            ShardState::Halted
        }
    }
}

impl Report {
    pub fn serving_period(&self) -> Option<Period> {
        Some(Period { epoch: self.standing.serving_epoch()?, era: self.era })
    }

    /// The epoch that this member has served in without losing its memory since.
    pub fn remembered_epoch(&self) -> Option<Epoch> {
        match self.standing {
            Standing::Fenced { intact, .. } => intact,
            standing => standing.serving_epoch(),
        }
    }

    /// The highest ballot that it shows the operator to have used, or 0.
    pub fn last_ballot(&self) -> Epoch {
        self.opened_epoch().max(self.obeyed_ballot())
    }

    /// An epoch in which this member or its witnesses have served, or 0.
    pub fn opened_epoch(&self) -> Epoch {
        match self.standing {
            Standing::Serving { epoch, .. } | Standing::Fenced { intact: Some(epoch), .. } => epoch,
            Standing::Loading | Standing::Recovering { .. } | Standing::Fenced { .. } => 0,
        }
    }

    pub fn obeyed_ballot(&self) -> Epoch {
        match self.standing {
            Standing::Fenced { ballot, .. } => ballot,
            Standing::Serving { .. } => self.obeyed,
            _ if self.last_gathering() > self.disk_epoch => self.last_gathering(),
            Standing::Loading | Standing::Recovering { .. } => 0,
        }
    }

    /// The last epoch or ballot whose opening state it has held.
    pub fn last_gathering(&self) -> Epoch {
        self.disk_epoch.max(self.era)
    }

    pub fn has_tags_of(&self, other: &Report) -> bool {
        (self.digest, self.fingerprint) == (other.digest, other.fingerprint)
    }
}

impl Standing {
    pub fn serving_epoch(self) -> Option<Epoch> {
        match self {
            Standing::Serving { epoch, .. } => Some(epoch),
            _ => None,
        }
    }

    pub(crate) fn is_read_only(self) -> bool {
        matches!(self, Standing::Serving { writable: false, .. })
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

/// At most this many of a shard's registers have a value that no serving replica of either side
/// holds. The figure is exact once the replicas have caught up with each other.
pub fn lost_registers(membership: &Membership, reports: &[(NodeId, Report)]) -> u64 {
    let (_, serving) = serving_peers(reports);
    let counts = |node: &NodeId| serving.contains(node) && membership.is_replica(*node);
    reports.iter().filter(|(node, _)| counts(node)).map(|(_, it)| it.lost).min().unwrap_or(0)
}

/// Whether a write quorum answers, of which a read quorum serves in the latest epoch, or did until it was
/// fenced and has forgotten nothing since.
pub fn is_remembered(membership: &Membership, reports: &[(NodeId, Report)]) -> bool {
    let report = |node| reports.iter().find(|it| it.0 == node).map(|it| it.1);
    let latest = reports.iter().filter_map(|(_, report)| report.remembered_epoch()).max();
    let remembers = |node| report(node).is_some_and(|it| it.remembered_epoch() == latest);
    latest.is_some()
        && membership.is_read_quorum(remembers)
        && membership.is_write_quorum(|node| report(node).is_some())
}
