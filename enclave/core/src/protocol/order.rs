//! The operator's orders to a member.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::flow::timing::INTERVAL;
use crate::{
    Digest, Epoch, Era, Incarnation, Keep, Keeping, MembershipNumber, Micros, NodeId, Prefixes,
    Record, ShardId,
};

/// Once a write quorum has gathered, the rest have this long. They can recover afterwards.
/// A broken link that holds up the gathering has as long to mend, and a laggard as long to be copied.
pub const LATE_MEMBER_WAIT: Micros = 15 * INTERVAL;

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
    /// Stop serving and recovering. What was gathered under the ballot `opened` has been vouched for.
    Fence { opened: Epoch, abandoned: Abandoned },
    /// Hold and flush the union of what these replicas hold, and nothing else. The records of resets are then
    /// added. One of this ballot outranks any version of an earlier epoch.
    Gather {
        sources: Vec<NodeId>,
        resets: Vec<Record>,
        /// The records that match each erasure are reset to plain tombstones in its epoch.
        erased: Vec<(Epoch, Prefixes)>,
        /// Only a salvage has one.
        base: Option<Base>,
        /// A vouch may follow, so the disk must name this ballot. A stop has none, and may need no write at all.
        may_open: bool,
        /// The sources hold the same records, so it is enough to have all that one of them has.
        any_will_do: bool,
    },
    /// Add these [outcomes](Base::outcomes), of which so many came before.
    Resolve { from: u64, outcomes: Vec<Record> },
    /// Serve in this era, if what you have gathered has this digest.
    Vouch { digest: Digest, era: Era, keeping: Keeping },
    /// The salvages up to this ballot were right, so the disks that were kept for them may go.
    Discard,
    /// Report that you serve, and have this membership. From now on, refuse any fence up to this ballot.
    Confirm { membership: MembershipNumber },
    /// Under this membership, copy a read quorum afresh, flush, expose and report.
    Copy { membership: MembershipNumber },
}

/// What a salvage builds on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Base {
    /// The latest that a source has opened.
    pub epoch: Epoch,
    /// The sources that are no whole disks of it. They give only records of that epoch or later.
    pub outdated: Vec<NodeId>,
    /// In a redo, how many registers another history has otherwise. The operator sends a record of this ballot for each.
    pub outcomes: u64,
}

/// What a fence is to undo.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Abandoned {
    /// Earlier releases lifted versioned records into a salvage's epoch. The lifts of these are undone.
    pub salvages: Vec<Epoch>,
    /// No record or horizon is left in these.
    pub epochs: Vec<Range<Epoch>>,
    /// Before any of that.
    pub keep: Keep,
}

impl Action {
    pub fn is_vouch(&self) -> bool {
        matches!(self, Action::Vouch { .. })
    }
}
