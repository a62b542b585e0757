//! The epochs to which one worker binds its connections.
//!
//! It learns them from the replies that it gets, but those do not show whether a reset is older than a connection.
//! So before a new connection writes, it asks a node for every shard's epoch and the age of its era.

use std::time::Duration;

use parking_lot::Mutex;
use pawl_client::Client;
use pawl_core::{BRIEF_WAIT, Micros, ShardId};
use pawl_resp::{Binding, Epochs};
use tokio::time::timeout;

use crate::connection::{micros, now};

#[derive(Default)]
pub(crate) struct Bindings {
    epochs: Mutex<Epochs>,
    /// Locked until the answer has come, so that connections share a question.
    asked_at: tokio::sync::Mutex<Option<Micros>>,
}

impl Bindings {
    /// To be called at each change, so that an era keeps its date from one epoch to the next.
    pub fn follow(&self, client: &Client) {
        for shard in (0..client.shard_count()).map(|shard| shard as ShardId) {
            self.update(shard, client);
        }
    }

    pub fn of(&self, shard: ShardId, connected_at: Micros, client: &Client) -> Binding {
        self.update(shard, client);
        self.epochs.lock().binding(shard, connected_at)
    }

    /// To go on without an answer is safe, and at worst ends a connection that is newer than a reset.
    pub async fn learn_eras(&self, client: &Client) {
        let ask = async {
            let mut asked_at = self.asked_at.lock().await;
            if asked_at.is_none_or(|at| now() > at + BRIEF_WAIT) {
                let began = now();
                client.ask_for_epochs().await;
                *asked_at = Some(began);
            }
        };
        timeout(Duration::from_micros(BRIEF_WAIT), ask).await.ok();
    }

    fn update(&self, shard: ShardId, client: &Client) {
        let (epoch, since) = client.dated_epoch(shard);
        self.epochs.lock().on_current(shard, epoch, since.map_or(0, micros));
    }
}
