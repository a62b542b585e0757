//! What all the nodes of a cluster agree on.

use crate::{DEADLINE, Membership, Micros, ShardId};

/// How many parts a shard is cut into for listing.
pub const BUCKETS: u16 = 256;
const PAGE_KEYS: usize = 512;
/// A write whose counter is older than this may have to be ranked again, so it allows for clocks that differ.
const COLLECTION_PERIOD: Micros = crate::flow::timing::MINUTE / 2;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Settings {
    /// Indexed by shard.
    pub memberships: Vec<Membership>,
    /// Secret, because the host chooses what is on a disk and must not be able to match a digest.
    pub digest_key: [u8; 32],
    /// Those that may have stamped this node's disk before a rotation, or under a later manifest.
    pub other_digest_keys: Vec<[u8; 32]>,
    /// Derived from the plan's digest key. No rotation replaces it, since no answer rests on its secrecy.
    pub position_key: [u8; 16],
    /// A power of two.
    pub buckets: u16,
    /// The most keys that one message names.
    pub page_keys: usize,
    /// A page of a transfer takes no more registers once it has so many bytes of them.
    pub page_bytes: usize,
    /// See [`crate::deadline_for`].
    pub deadline: Micros,
    /// Members forget plain tombstones this often, once those are this old.
    pub collection_period: Micros,
}

impl Settings {
    pub fn new(memberships: Vec<Membership>, digest_key: [u8; 32]) -> Settings {
        let position_key =
            *blake3::derive_key("pawl position", &digest_key).first_chunk().expect("32 bytes");
        Settings {
            position_key,
            memberships,
            digest_key,
            other_digest_keys: Vec::new(),
            buckets: BUCKETS,
            page_keys: PAGE_KEYS,
            page_bytes: 256 << 10,
            deadline: DEADLINE,
            collection_period: COLLECTION_PERIOD,
        }
    }

    /// Where a key comes in hash order. Tables keep and list their keys by this, and then by their bytes.
    pub fn position(&self, key: &[u8]) -> u64 {
        crate::table::position(&self.position_key, key)
    }

    /// What the plan's round trip adds to the deadline.
    pub(crate) fn for_distance(&self) -> Micros {
        self.deadline.saturating_sub(DEADLINE)
    }

    /// The most registers in one segment of a table.
    pub(crate) fn segment_keys(&self) -> usize {
        8 * self.page_keys.min(PAGE_KEYS)
    }

    /// A transfer divides a range no further once it has so few. The narrowest ranges whose digests
    /// a table stores nearly always do.
    pub(crate) fn leaf_keys(&self) -> usize {
        self.segment_keys().div_ceil(48)
    }

    pub fn membership(&self, shard: ShardId) -> &Membership {
        &self.memberships[usize::from(shard)]
    }
}
