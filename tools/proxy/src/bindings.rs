//! The epochs to which one worker binds its connections. It learns them only from the replies that it gets.

use std::collections::HashMap;

use pawl_client::Client;
use pawl_core::{BRIEF_WAIT, Key, Micros, Operation, ShardId};
use pawl_resp::{Binding, Epochs};

#[derive(Default)]
pub(crate) struct Bindings {
    epochs: Epochs,
    /// One that has been asked for in each shard, since the user may not be allowed any other.
    keys: HashMap<ShardId, Key>,
    surveyed_at: Micros,
}

impl Bindings {
    pub fn on_operation(&mut self, shard: ShardId, operation: &Operation) {
        if let Some(key) = operation.key() {
            self.keys.entry(shard).or_insert_with(|| key.clone());
        }
    }

    /// To be called often, so that a new epoch is not taken for newer than it is.
    pub fn follow(&mut self, client: &Client, now: Micros) {
        for &shard in self.keys.keys() {
            self.epochs.on_seen(shard, client.epoch(shard), now);
        }
    }

    pub fn of(
        &mut self,
        shard: ShardId,
        connected_at: Micros,
        client: &Client,
        now: Micros,
    ) -> Binding {
        self.epochs.on_seen(shard, client.epoch(shard), now);
        let binding = self.epochs.binding(shard, connected_at, now);
        // All the shards may have new epochs. Found one by one, each would end another connection.
        if binding == Binding::Outdated && now > self.surveyed_at + BRIEF_WAIT {
            self.surveyed_at = now;
            for (&shard, key) in &self.keys {
                client.begin(shard, Operation::Read { key: key.clone() });
            }
        }
        binding
    }
}
