//! Which keys a shard has forgotten since its last salvage.
//!
//! If that was made from the wrong disks, it will be redone with the right ones. A key that only those have was
//! then either lost or deleted since, and the horizon cannot tell which. So members keep a short hash of each deleted
//! key, until there are too many. Without those, the operator is asked about every such key.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Tag};

/// They take as much room as one value may, in a page and on the disk.
pub(crate) const MOST_HASHES: usize = 1024;

/// It names the horizons that it speaks of, so it is true wherever it is found, and safe to lose.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Forgotten {
    salvage: Epoch,
    /// The horizon that the salvage opened with, unless there have been too many deletes since.
    from: Tag,
    to: Tag,
    /// In order. Each key whose delete was forgotten between those horizons has one.
    hashes: Vec<u32>,
}

impl Forgotten {
    pub(crate) fn nothing(salvage: Epoch, from: Tag) -> Forgotten {
        Forgotten { salvage, from, to: Tag { epoch: salvage, ..Tag::NONE }, hashes: Vec::new() }
    }

    /// A stored format.
    pub(crate) fn hash_of(key: &[u8]) -> u32 {
        u32::from_le_bytes(*blake3::hash(key).as_bytes().first_chunk().expect("32 bytes"))
    }

    pub(crate) fn is_later_than(&self, other: &Forgotten) -> bool {
        self.to > other.to
    }

    pub(crate) fn accounts_for(&self, horizon: Tag) -> bool {
        self.from.epoch < self.salvage
            && (horizon == self.from || (horizon.epoch >= self.salvage && horizon <= self.to))
    }

    /// For a member whose horizon it accounts for, and that holds tombstones with these hashes.
    pub(crate) fn extended(&self, to: Tag, mut hashes: BTreeSet<u32>) -> Forgotten {
        hashes.extend(&self.hashes);
        if hashes.len() > MOST_HASHES {
            return self.ended_at(to);
        }
        Forgotten { to, hashes: Vec::from_iter(hashes), ..*self }
    }

    /// Any key may have been deleted up to this horizon.
    pub(crate) fn ended_at(&self, horizon: Tag) -> Forgotten {
        Forgotten { from: horizon, to: horizon, hashes: Vec::new(), ..*self }
    }

    pub fn may_include(&self, key: &[u8], tag: Tag) -> bool {
        tag <= self.from || self.hashes.binary_search(&Forgotten::hash_of(key)).is_ok()
    }

    /// Whether a member with this horizon lacks this record because the salvage did, and not for any delete.
    pub fn was_lost(&self, key: &[u8], tag: Tag, horizon: Tag) -> bool {
        self.accounts_for(horizon) && tag.epoch < self.salvage && !self.may_include(key, tag)
    }
}
