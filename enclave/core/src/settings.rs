//! What all the nodes of a cluster agree on.

use crate::{Membership, ShardId};

/// How many parts a shard is cut into for comparing and listing.
pub const BUCKETS: u16 = 256;
const PAGE_KEYS: usize = 512;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Settings {
    /// Indexed by shard.
    pub memberships: Vec<Membership>,
    /// Secret, because the host chooses what is on a disk and must not be able to match a digest.
    pub digest_key: [u8; 32],
    /// A power of two.
    pub buckets: u16,
    /// The most keys that one message names.
    pub page_keys: usize,
    /// The most registers whose values one message carries.
    pub page_values: usize,
}

impl Settings {
    pub fn new(memberships: Vec<Membership>, digest_key: [u8; 32]) -> Settings {
        Settings {
            memberships,
            digest_key,
            buckets: BUCKETS,
            page_keys: PAGE_KEYS,
            page_values: 96,
        }
    }

    /// The most registers in one segment of a table.
    pub(crate) fn segment_keys(&self) -> usize {
        8 * self.page_keys.min(PAGE_KEYS)
    }

    pub fn membership(&self, shard: ShardId) -> &Membership {
        &self.memberships[usize::from(shard)]
    }
}
