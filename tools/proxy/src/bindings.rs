//! The epochs to which one worker binds its connections.
//!
//! It learns them from the replies that it gets, and by asking a node while a connection is young. Without
//! that, each epoch that it came upon later would end another connection.

use pawl_client::Client;
use pawl_core::{Micros, ShardId};
use pawl_resp::{Binding, Epochs};

#[derive(Default)]
pub(crate) struct Bindings {
    epochs: Epochs,
}

impl Bindings {
    /// To be called at each change, so that a new epoch is not taken for newer than it is.
    pub fn follow(&mut self, client: &Client, now: Micros) {
        for shard in (0..client.shard_count()).map(|shard| shard as ShardId) {
            self.epochs.on_current(shard, client.epoch(shard), now);
        }
    }

    pub fn of(
        &mut self,
        shard: ShardId,
        connected_at: Micros,
        client: &Client,
        now: Micros,
    ) -> Binding {
        self.epochs.on_current(shard, client.epoch(shard), now);
        self.epochs.binding(shard, connected_at, now)
    }
}
