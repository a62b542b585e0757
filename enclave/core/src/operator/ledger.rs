//! The operator's orders, and the record of them that makes a retry safe.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, Incarnation, MembershipNumber, NodeId, Record, Report, Roll, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    /// Names one attempt, and is the epoch that it opens if it ends in a vouch.
    pub ballot: Epoch,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Stop serving and recovering, and undo what the salvages with these ballots have lifted.
    Fence { abandoned: Vec<Epoch> },
    /// Hold and flush the union of what these replicas hold, and nothing else. A salvage also names
    /// the last epoch that was vouched for, and older versioned records are lifted into this ballot.
    /// A reset adds a record of this ballot, which outranks any version of an earlier epoch.
    Gather { sources: Vec<NodeId>, lift_below: Option<Epoch>, reset: Option<Record> },
    /// Serve, if what you have gathered has this digest.
    Vouch { digest: Digest },
    /// Report that you serve, and have this membership.
    Confirm { membership: MembershipNumber },
    /// Under this membership, copy a read quorum afresh, find every value, flush, expose and report.
    Copy { membership: MembershipNumber },
    /// A vouch that makes the epoch safe against clones, with these members' lives as its roll.
    VouchForLives { digest: Digest, members: Vec<(NodeId, Incarnation)> },
    /// No other life of yours is running, so recover in this epoch though too few serve to admit you.
    /// `reported` is the digest in the report that this answers.
    Readmit { readmitted: Roll, reported: u64 },
}

/// What the operator's folder keeps for one shard. It must be on disk before any order from the
/// step that changed it is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    /// The last ballot used.
    pub(super) ballot: Epoch,
    /// The state at a planned stop, until a vouch spends it.
    pub(super) stopped: Option<Digest>,
    /// How many values that state lacked, which its digest does not show. Release 0.2 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) lost_at_stop: Option<u64>,
    pub(super) vouch: Option<Vouch>,
    /// The ballots of salvages that ordered a gathering, and have not been vouched for.
    #[serde(default)]
    pub(super) unvouched: Vec<Epoch>,
    /// The lives that have been let in on the operator's word since the last vouch.
    #[serde(default, skip_serializing_if = "Roll::is_empty")]
    pub(super) readmitted: Roll,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Vouch {
    pub epoch: Epoch,
    pub members: Vec<(NodeId, Incarnation)>,
    pub digest: Digest,
    #[serde(default)]
    pub is_clone_safe: bool,
}

impl Action {
    pub fn is_vouch(&self) -> bool {
        matches!(self, Action::Vouch { .. } | Action::VouchForLives { .. })
    }
}

impl Ledger {
    pub fn is_initialised(&self) -> bool {
        self.vouch.is_some()
    }

    /// Whether its present epoch is safe against clones. A stopped shard has none.
    pub fn is_clone_safe(&self) -> bool {
        self.stopped.is_none() && self.vouch.as_ref().is_some_and(|vouch| vouch.is_clone_safe)
    }

    /// The last that was vouched for, or 0.
    pub(super) fn last_epoch(&self) -> Epoch {
        self.vouch.as_ref().map_or(0, |vouch| vouch.epoch)
    }

    pub(super) fn next_ballot(&mut self) -> Epoch {
        self.ballot += 1;
        self.ballot
    }

    /// Whether a replica holds all that a planned stop recorded.
    pub fn matches_stop(&self, report: &Report) -> bool {
        self.stopped == Some(report.digest) && self.lost_at_stop.is_none_or(|it| report.lost <= it)
    }

    /// The digest recorded by a planned stop that has not been resumed.
    pub fn stopped(&self) -> Option<Digest> {
        self.stopped
    }
}
