//! What all the nodes of a cluster agree on.

use crate::{NodeId, Quorums, ShardId};

/// How many parts a shard is cut into for comparing and listing.
pub const BUCKETS: u16 = 256;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Settings {
    pub quorums: Quorums,
    /// For each shard, the distinct nodes that hold its replicas.
    pub placement: Vec<Vec<NodeId>>,
    /// Secret, because the host chooses what is on a disk and must not be able to match a digest.
    pub digest_key: [u8; 32],
    pub buckets: u16,
    /// The most keys that one message names.
    pub page_keys: usize,
    /// The most registers whose values one message carries.
    pub page_values: usize,
}

impl Settings {
    pub fn new(quorums: Quorums, placement: Vec<Vec<NodeId>>, digest_key: [u8; 32]) -> Settings {
        Settings {
            quorums,
            placement,
            digest_key,
            buckets: BUCKETS,
            page_keys: 512,
            page_values: 96,
        }
    }

    /// A node's place among a shard's replicas.
    pub fn seat(&self, shard: ShardId, node: NodeId) -> Option<usize> {
        self.replicas(shard).iter().position(|&replica| replica == node)
    }

    pub fn replicas(&self, shard: ShardId) -> &[NodeId] {
        &self.placement[usize::from(shard)]
    }
}
