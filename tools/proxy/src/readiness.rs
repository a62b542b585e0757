//! Whether the proxy can serve. A connection does not show that, since a halted node accepts one too.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pawl_client::Client;
use pawl_core::{Failure, NO_BUCKET, Operation, Outcome, ShardId};
use tokio::time::sleep;

const PROBE_INTERVAL: Duration = Duration::from_micros(2 * pawl_core::TICK);
/// One shard that is down must not take every proxy out of service, so a failed probe tries others.
const SHARDS_AT_ONCE: usize = 16;

#[derive(Default)]
pub(crate) struct Readiness {
    /// A quorum has answered some request since the last look.
    has_served: AtomicBool,
    could_serve: AtomicBool,
}

impl Readiness {
    pub fn can_serve(&self) -> bool {
        self.has_served.load(Relaxed) || self.could_serve.load(Relaxed)
    }

    pub fn on_served(&self) {
        self.has_served.store(true, Relaxed);
    }

    pub fn on_outcome(&self, outcome: &Outcome) {
        if !matches!(outcome, Outcome::Failed(_)) {
            self.on_served();
        }
    }

    /// Never returns. It sends nothing while the proxy's own clients are being served.
    pub async fn watch(&self, client: &Client) {
        let count = client.shard_count();
        // At random, so that all the idle proxies do not ask one shard.
        let mut shard = RandomState::new().hash_one(()) as usize % count;
        loop {
            if self.has_served.load(Relaxed) {
                self.could_serve.store(true, Relaxed);
                self.has_served.store(false, Relaxed);
            } else if self.probe(client, [shard]).await.is_none() {
                let others = (1..count).take(SHARDS_AT_ONCE).map(|step| (shard + step) % count);
                let found = self.probe(client, others).await;
                self.could_serve.fetch_and(found.is_some(), Relaxed);
                shard = found.unwrap_or((shard + SHARDS_AT_ONCE + 1) % count);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// The first of these shards that answers, or is too busy to be asked, which changes no verdict.
    ///
    /// It asks for a shard's size, which takes a read quorum. Any user may do that, whereas the proxy knows
    /// no key that its user may read.
    async fn probe(
        &self,
        client: &Client,
        shards: impl IntoIterator<Item = usize>,
    ) -> Option<usize> {
        let begin =
            |shard| (shard, client.begin(shard as ShardId, Operation::List { bucket: NO_BUCKET }));
        for (shard, pending) in Vec::from_iter(shards.into_iter().map(begin)) {
            match pending.await {
                Outcome::Failed(Failure::Overloaded) => {}
                Outcome::Failed(_) => continue,
                _ => self.could_serve.store(true, Relaxed),
            }
            return Some(shard);
        }
        None
    }
}
