//! The latest epoch that each shard has been seen in.

use std::collections::HashMap;

use pawl_core::{Period, ShardId};

/// A shard that is in its first takes no room.
#[derive(Default)]
pub(crate) struct Epochs(HashMap<ShardId, Period>);

impl Epochs {
    pub fn of(&self, shard: ShardId) -> Period {
        self.0.get(&shard).copied().unwrap_or(Period::FIRST)
    }

    /// Says whether that was a change.
    pub fn set(&mut self, shard: ShardId, epoch: Period) -> bool {
        self.0.insert(shard, epoch) != Some(epoch)
    }

    /// See [`Period::advance_to`].
    pub fn advance(&mut self, shard: ShardId, seen: Period) -> bool {
        self.of(shard).advance_to(seen) && self.set(shard, seen)
    }
}
