//! A set of shards that any thread may change without a lock, and that is quick to list while few are in it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pawl_core::ShardId;

pub(super) struct ShardSet(Vec<AtomicU64>);

impl ShardSet {
    pub fn new(shards: usize) -> ShardSet {
        ShardSet((0..shards.div_ceil(64)).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn set(&self, shard: ShardId, is_in: bool) {
        let (word, bit) = (&self.0[usize::from(shard / 64)], 1 << (shard % 64));
        // A store that changed nothing would cost each other thread a cache miss.
        match (word.load(Relaxed) & bit != 0, is_in) {
            (false, true) => _ = word.fetch_or(bit, Relaxed),
            (true, false) => _ = word.fetch_and(!bit, Relaxed),
            _ => {}
        }
    }

    /// In order.
    pub fn to_vec(&self) -> Vec<ShardId> {
        let mut shards = Vec::new();
        for (index, word) in (0..).zip(&self.0) {
            let mut bits = word.load(Relaxed);
            while bits != 0 {
                shards.push(64 * index + bits.trailing_zeros() as ShardId);
                bits &= bits - 1;
            }
        }
        shards
    }
}
