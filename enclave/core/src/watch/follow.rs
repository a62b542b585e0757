//! The operation that finds which of a shard's registers may have changed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use super::FeedPosition;
use crate::{Key, NodeId};

/// Beyond this many keys of one shard, it is cheaper to hear of all its writes than to name them.
const MAX_HASHES: usize = 1024;
/// More than any membership has members.
const MAX_BOOKMARKS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Follow {
    /// As the last one gave them.
    pub bookmarks: Vec<Bookmark>,
    pub interest: Interest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Followed {
    pub bookmarks: Vec<Bookmark>,
    /// The registers to read again. `None` means all of them.
    pub keys: Option<Vec<Key>>,
}

/// How far one member's feed has been followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    pub node: NodeId,
    pub position: FeedPosition,
    /// The follower has been told of all that the member had settled by then, if not by this member.
    pub is_proven: bool,
}

/// A set of keys, which may take in others by chance: their short hashes in order, or `None` for every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Interest(Option<Arc<[u16]>>);

impl Follow {
    pub fn is_well_formed(&self) -> bool {
        let is_sound = |hashes: &[u16]| hashes.len() <= MAX_HASHES && hashes.is_sorted();
        self.bookmarks.len() <= MAX_BOOKMARKS && self.interest.0.as_deref().is_none_or(is_sound)
    }
}

impl Interest {
    pub fn of<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> Interest {
        if keys.len() > MAX_HASHES { Interest(None) } else { Interest::of_hashes(keys.map(hash)) }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.as_ref().is_none_or(|hashes| hashes.binary_search(&hash(key)).is_ok())
    }

    pub(super) fn add(&mut self, other: &Interest) {
        match (&self.0, &other.0) {
            (Some(ours), Some(theirs)) => {
                if ours != theirs && !theirs.iter().all(|hash| ours.binary_search(hash).is_ok()) {
                    *self = Interest::of_hashes(ours.iter().chain(theirs.iter()).copied());
                }
            }
            _ => self.0 = None,
        }
    }

    fn of_hashes(hashes: impl Iterator<Item = u16>) -> Interest {
        let mut hashes = Vec::from_iter(hashes);
        hashes.sort();
        hashes.dedup();
        Interest((hashes.len() <= MAX_HASHES).then(|| hashes.into()))
    }
}

fn hash(key: &[u8]) -> u16 {
    xxh3_64(key) as u16
}
