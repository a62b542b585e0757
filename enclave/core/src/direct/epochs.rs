//! An epoch that each shard is known to have reached, so that a write can name one before it has peeked.
//!
//! A guess that is too low costs only a clean refusal. None is ever too high, which would let a copy that
//! was held up take effect after a reset.

use crate::{Epoch, ShardId};

/// Indexed by shard.
#[derive(Clone)]
pub(super) struct Epochs(Vec<Epoch>);

impl Epochs {
    pub fn new(shards: usize) -> Epochs {
        Epochs(vec![0; shards])
    }

    pub fn on_quorum(&mut self, shard: ShardId, epoch: Epoch) {
        self.0[usize::from(shard)] = epoch;
    }

    pub fn on_briefing(&mut self, epochs: &[Epoch]) {
        self.0.iter_mut().zip(epochs).for_each(|(held, &given)| *held = given.max(*held));
    }

    pub fn guess(&self, shard: ShardId) -> Option<Epoch> {
        Some(self.0[usize::from(shard)]).filter(|&epoch| epoch > 0)
    }
}
