//! An epoch that each shard is known to have reached, so that a write can name one before it has peeked.
//!
//! A guess that is too low costs only a clean refusal. None is ever too high, which would let a copy that
//! was held up take effect after a reset.

use crate::{Epoch, ShardId};

#[derive(Clone)]
pub(super) struct Epochs {
    /// Indexed by shard.
    seen: Vec<Epoch>,
    /// A node has seen every shard serve in this one or a later.
    of_all: Epoch,
}

impl Epochs {
    pub fn new(shards: usize) -> Epochs {
        Epochs { seen: vec![0; shards], of_all: 0 }
    }

    pub fn on_quorum(&mut self, shard: ShardId, epoch: Epoch) {
        self.seen[usize::from(shard)] = epoch;
    }

    pub fn on_reached_by_all(&mut self, epoch: Epoch) {
        self.of_all = self.of_all.max(epoch);
    }

    pub fn guess(&self, shard: ShardId) -> Option<Epoch> {
        Some(self.seen[usize::from(shard)].max(self.of_all)).filter(|&epoch| epoch > 0)
    }
}
