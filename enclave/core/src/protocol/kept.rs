//! The disks that a salvage has gone without, which their nodes keep so that it can be redone.
//!
//! A disk that missed a salvage may have the only copy of an acknowledged write. Its node keeps the files before
//! a recovery or any command overwrites them. So does a node that could not read all its files in a salvage.
//! A kept disk is never loaded into its replica. Only the operator reads it, to compare two histories.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Epoch;

/// Names one kept disk of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    /// The salvage that it was kept for.
    pub salvage: Epoch,
    /// That salvage could not read it all, and no later one has. So nobody has been asked about it.
    pub is_unread: bool,
}

/// Which disks a shard's members keep. A vouch says, and members pass it on in their reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Keeping {
    /// The last salvage, or 0.
    pub salvage: Epoch,
    /// The operator has said that the salvages up to this epoch were right.
    pub confirmed: Epoch,
}

/// Whether a fence has its member keep its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Keep {
    #[default]
    Never,
    /// As it would before a recovery.
    IfWanted(Keeping),
    IfUnread,
    Always,
}

impl Keeping {
    /// Whether a disk that has nothing later than this epoch must be kept before it is overwritten.
    pub fn wants(self, epoch: Epoch) -> bool {
        epoch.max(self.confirmed) < self.salvage
    }

    /// Whether a disk that was kept for this shard is to go.
    pub fn discards(self, kept: Kept) -> bool {
        kept.salvage <= self.confirmed
    }

    pub fn merged(self, other: Keeping) -> Keeping {
        Keeping {
            salvage: self.salvage.max(other.salvage),
            confirmed: self.confirmed.max(other.confirmed),
        }
    }
}
