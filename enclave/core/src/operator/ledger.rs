//! The operator's orders, and the record of them that makes a retry safe.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Goal, Reports};
use crate::{
    Digest, Epoch, Era, FIRST_ERA, Fingerprint, Incarnation, MembershipNumber, NodeId, Period,
    Record, Report, Roll, ShardId, Standing, StoredRecord,
};

/// A ledger that is lost may have used ballots that no member in sight shows. The one that takes
/// its place leaves this many out, so that none is used twice.
const BALLOTS_OF_A_LOST_LEDGER: Epoch = 1 << 16;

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
    /// Serve in this era, if what you have gathered has this digest. With `lives`, the epoch is safe against
    /// clones, and they are its roll.
    Vouch { digest: Digest, lives: Option<Vec<(NodeId, Incarnation)>>, era: Era },
    /// Report that you serve, and have this membership. From now on, refuse any fence up to this ballot.
    Confirm { membership: MembershipNumber },
    /// Under this membership, copy a read quorum afresh, flush, expose and report.
    Copy { membership: MembershipNumber },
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
    /// Before its next. Until then, `ballot` must go on showing what it has not ordered. They add up,
    /// since a backup may have been made while some were still to be left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ballots_to_leave_out: Option<Epoch>,
    /// The state at a planned stop, until a vouch spends it.
    pub(super) stopped: Option<Digest>,
    /// How many values that state lacked, which its digest does not show. Release 0.2 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) lost_at_stop: Option<u64>,
    /// The highest epoch of any record in that state. Release 0.2 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) epoch_at_stop: Option<Epoch>,
    /// Of that state, since a host can forge a match for the digest. Release 0.2 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) fingerprint_at_stop: Option<Fingerprint>,
    pub(super) vouch: Option<Vouch>,
    /// The ballots of salvages that ordered a gathering, and have not been vouched for.
    #[serde(default)]
    pub(super) unvouched: Vec<Epoch>,
    /// The lives that have been let in on the operator's word since the last vouch.
    #[serde(default, skip_serializing_if = "Roll::is_empty")]
    pub(super) readmitted: Roll,
    /// A reset whose record may be on some disk. Every gathering adds it, until one is vouched for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) reset: Option<StoredRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Vouch {
    pub epoch: Epoch,
    /// Empty if a lost ledger made it. Its epoch is then only the highest that was seen.
    pub members: Vec<(NodeId, Incarnation)>,
    pub digest: Digest,
    #[serde(default)]
    pub is_clone_safe: bool,
    /// 0 if release 0.2 or a lost ledger made it.
    #[serde(default)]
    pub era: Era,
}

impl Action {
    pub fn is_vouch(&self) -> bool {
        matches!(self, Action::Vouch { .. })
    }
}

impl Vouch {
    fn period(&self) -> Period {
        Period { epoch: self.epoch, era: self.era }
    }

    pub fn action(&self) -> Action {
        let lives = self.is_clone_safe.then(|| self.members.clone());
        Action::Vouch { digest: self.digest, lives, era: self.era }
    }
}

impl Ledger {
    /// Whether the shard has no open epoch, so that no replaced process can have anything of it to serve.
    pub fn is_at_rest(&self) -> bool {
        !self.is_initialised() || self.stopped().is_some()
    }

    pub fn is_initialised(&self) -> bool {
        self.vouch.is_some()
    }

    /// Whether its present epoch is safe against clones. A stopped shard has none.
    pub fn is_clone_safe(&self) -> bool {
        self.stopped.is_none() && self.vouch.as_ref().is_some_and(|vouch| vouch.is_clone_safe)
    }

    /// Whether a member shows something that this ledger has not ordered. A ledger is saved before
    /// its orders are sent, so it is then an old copy, and what it says may no longer be so.
    pub fn is_behind(&self, report: &Report) -> bool {
        let may_have_written = |epoch| {
            epoch <= self.last_epoch()
                || self.unvouched.contains(&epoch)
                || (self.reset.is_some() && epoch <= self.ballot)
        };
        // Another copy has given the same number to an epoch of its own, and one of the two has made a reset.
        let is_forked = |(vouch, served): (&Vouch, Period)| {
            vouch.epoch == served.epoch && !vouch.period().matches(served)
        };
        report.opened_epoch() > self.last_epoch()
            || self.vouch.as_ref().zip(report.remembered_period()).is_some_and(is_forked)
            || report.written_epoch > self.last_epoch()
            || report.obeyed_ballot() > self.ballot
            || !may_have_written(report.highest_epoch)
    }

    /// Makes an old copy the ledger, on the operator's word that the newest is lost. It forgets the
    /// stop, the vouch and the reset that it has, since each may have been carried out long ago.
    /// So may a change of whether the shard is safe against clones, which the caller must find out.
    pub fn replace_lost(&mut self, reports: Reports, is_clone_safe: bool) {
        let highest =
            |of: fn(&Report) -> Epoch| reports.iter().map(|it| of(&it.1)).fold(0, Epoch::max);
        // No record is made under a ballot until the epochs before it have ended.
        let epoch = self
            .last_epoch()
            .max(highest(Report::opened_epoch))
            .max(highest(|it| it.highest_epoch));
        let vouch = Vouch { epoch, members: Vec::new(), digest: 0, is_clone_safe, era: 0 };
        let left_out = self.ballots_to_leave_out.unwrap_or(0);
        *self = Ledger {
            ballot: epoch.max(self.ballot + left_out).max(highest(Report::obeyed_ballot))
                + BALLOTS_OF_A_LOST_LEDGER,
            vouch: (epoch > 0).then_some(vouch),
            // The last may have been under way when the copy was made.
            unvouched: self.unvouched.iter().copied().filter(|&it| it < self.ballot).collect(),
            ..Ledger::default()
        };
    }

    /// For a ledger that may be an old copy, though no member in sight shows it. Another may yet return
    /// with records of the lost one's epochs, which must not be taken for those of this one's next.
    pub fn leave_out_lost_ballots(&mut self) {
        *self.ballots_to_leave_out.get_or_insert(0) += BALLOTS_OF_A_LOST_LEDGER;
    }

    /// Whether this member serves in an epoch that has been vouched for, or could come to with no further
    /// word from the operator. A vouch that was sent long ago may still be on its way.
    pub fn may_yet_serve(&self, report: &Report) -> bool {
        match report.standing {
            Standing::Loading => false,
            Standing::Fenced { ballot, .. } => ballot <= self.highest_possible_epoch(),
            standing => !standing.is_stranded(),
        }
    }

    /// Whether this member waits for the vouch that is on record.
    pub fn owes_vouch(&self, node: NodeId, report: &Report) -> bool {
        self.vouch.as_ref().is_some_and(|vouch| {
            matches!(report.standing, Standing::Fenced { ballot, .. } if ballot == vouch.epoch)
                && vouch.members.contains(&(node, report.incarnation))
        })
    }

    /// No order has had a higher one.
    pub fn last_ballot(&self) -> Epoch {
        self.ballot
    }

    /// Whether a reset has been decided, and has yet to be put in force.
    pub fn is_resetting(&self) -> bool {
        self.reset.is_some()
    }

    /// No epoch above this has been vouched for.
    pub(super) fn highest_possible_epoch(&self) -> Epoch {
        self.vouch
            .as_ref()
            .map_or(0, |it| if it.members.is_empty() { self.ballot } else { it.epoch })
    }

    /// The last that was vouched for, or 0.
    pub(super) fn last_epoch(&self) -> Epoch {
        self.vouch.as_ref().map_or(0, |vouch| vouch.epoch)
    }

    /// The era of the epoch that these members are to open. It is new if that puts a reset in force, or if a
    /// lost ledger may have, or in a salvage, which may take another copy's reset for a record of its own.
    /// No incarnation opens one ballot twice, and each is random, so no era is repeated.
    pub(super) fn next_era(
        &self,
        goal: Goal,
        ballot: Epoch,
        members: &[(NodeId, Incarnation)],
    ) -> Era {
        match &self.vouch {
            None => FIRST_ERA,
            Some(last)
                if self.reset.is_none() && !last.members.is_empty() && goal != Goal::Salvage =>
            {
                last.period().lasting_era()
            }
            Some(_) => {
                let hash =
                    blake3::hash(&borsh::to_vec(&(ballot, members)).expect("it is plain data"));
                // Above any epoch's number.
                Era::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")) | (1 << 63)
            }
        }
    }

    pub(super) fn next_ballot(&mut self) -> Epoch {
        self.ballot += self.ballots_to_leave_out.take().unwrap_or(0) + 1;
        self.ballot
    }

    /// Whether a replica holds all that a planned stop recorded.
    pub fn matches_stop(&self, report: &Report) -> bool {
        self.stopped == Some(report.digest)
            && self.fingerprint_at_stop.is_none_or(|it| it == report.fingerprint)
            && self.lost_at_stop.is_none_or(|it| report.lost <= it)
    }

    /// Whether a write quorum has been seen to leave this epoch, so that no read quorum can serve in it.
    pub fn has_ended(&self, epoch: Epoch) -> bool {
        epoch < self.last_epoch() || self.stopped.is_some() || self.is_resetting()
    }

    /// The digest recorded by a planned stop that has not been resumed.
    pub fn stopped(&self) -> Option<Digest> {
        self.stopped
    }
}
