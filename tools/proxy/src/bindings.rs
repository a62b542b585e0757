//! The epochs to which one worker binds its connections.
//!
//! A connection writes only in the eras that the worker had heard of before it came. Nodes tell of a new one unasked,
//! so that an idle proxy need not refuse the first connection after a reset.

use parking_lot::Mutex;
use pawl_client::Client;
use pawl_core::ShardId;
use pawl_resp::{Binding, Epochs, Sightings};

#[derive(Default)]
pub(crate) struct Bindings(Mutex<Epochs>);

impl Bindings {
    /// To be called at each change, since an era counts as heard of only from then.
    pub fn follow(&self, client: &Client) {
        let mut epochs = self.0.lock();
        for shard in (0..client.shard_count()).map(|shard| shard as ShardId) {
            epochs.on_current(shard, client.epoch(shard));
        }
    }

    pub fn of(&self, shard: ShardId, connected_at: Sightings, client: &Client) -> Binding {
        let mut epochs = self.0.lock();
        epochs.on_current(shard, client.epoch(shard));
        epochs.binding(shard, connected_at)
    }

    pub fn sightings(&self) -> Sightings {
        self.0.lock().sightings()
    }
}
