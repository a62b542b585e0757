//! One thread's way to the cluster, and what its local connections share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use pawl_client::{Client, Config, ConnectError, Stats};
use pawl_client_core::DirectCounts;
use pawl_metrics::ClientLimit;
use pawl_resp::{Diagnostics, HotKey, SlowCommand};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::bindings::Bindings;
use crate::connection::{self, Connection};
use crate::hot_keys::{KeySample, Tally};
use crate::laggards::Laggards;
use crate::meter::Meter;
use crate::pulse::Pulse;
use crate::readiness::Readiness;
use crate::slow_log::SlowLog;

const RETRY_INTERVAL: Duration = Duration::from_micros(pawl_core::TICK / 2);

/// What all the threads share.
#[derive(Default)]
pub(crate) struct Proxy {
    pub workers: Vec<Arc<Worker>>,
    pub client_limit: ClientLimit,
    pub slow_log: SlowLog,
}

#[derive(Default)]
pub(crate) struct Worker {
    client: SetOnce<Client>,
    /// Why the last attempt to make the client failed.
    failure: Mutex<Option<String>>,
    has_tried: SetOnce<()>,
    pub is_listening: SetOnce<()>,
    pub meter: Meter,
    pub keys: Mutex<KeySample>,
    /// The keys that its connections are waiting on.
    pub watches: AtomicUsize,
    pub readiness: Readiness,
    pub connections: AtomicUsize,
    /// How many of the connections are owed a reply.
    pub busy: AtomicUsize,
    pub laggards: Mutex<Laggards<Box<Connection>>>,
    pub bindings: Bindings,
    /// Once this is set, it reads no more from its clients. A little later it is out of time to start what it has read.
    pub stop: SetOnce<()>,
    pub is_out_of_time: AtomicBool,
    pub pulse: Pulse,
}

impl Worker {
    pub fn is_stopping(&self) -> bool {
        self.stop.initialized()
    }

    pub fn client(&self) -> Option<&Client> {
        self.client.get()
    }

    /// All zero until it has joined the cluster.
    pub fn stats(&self) -> Stats {
        self.client().map(Client::stats).unwrap_or_default()
    }

    pub fn failure(&self) -> String {
        self.failure.lock().clone().unwrap_or_else(|| "no node has answered".into())
    }

    /// Tries until a node lets it in. From then on the client reconnects by itself.
    pub async fn connect(self: Arc<Self>, config: Config) {
        let mut logged = None;
        while self.client().is_none() {
            let joined = self.join(config.clone()).await;
            self.has_tried.set(()).ok();
            // Whoever has started the proxy may connect as soon as it has logged either line.
            self.is_listening.wait().await;
            match joined {
                Ok(stats) => tracing::info!(stats.nodes, stats.connected, "joined the cluster"),
                Err(error) => {
                    let kind = Some(kind_of(&error));
                    if kind != logged {
                        logged = kind;
                        tracing::warn!(%error, "cannot join the cluster yet, and will keep trying");
                    }
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn join(&self, config: Config) -> Result<Stats, ConnectError> {
        let client = Client::connect(config).await.inspect_err(|error| {
            let cause = match error {
                ConnectError::Refused { reason, .. } if reason.starts_with("CLUSTERDOWN ") => {
                    reason.clone()
                }
                other => other.to_string(),
            };
            // It goes into replies, where a line break would forge another.
            *self.failure.lock() = Some(cause.replace(char::is_control, " "));
        })?;
        // A node lets a new client in only after a read by a quorum.
        self.readiness.on_served();
        timeout(client.deadline(), client.follow_eras()).await.ok();
        self.bindings.follow(&client);
        self.client.set(client).ok();
        Ok(self.stats())
    }

    /// For as long as the proxy runs.
    pub async fn watch_readiness(self: Arc<Self>) {
        self.readiness.watch(self.client.wait().await).await
    }

    pub async fn keep_pulse(self: Arc<Self>) {
        loop {
            self.pulse.beat().await;
        }
    }

    pub async fn follow_epochs(self: Arc<Self>) {
        let mut client = self.client.wait().await.clone();
        loop {
            client.epoch_changed().await;
            self.bindings.follow(&client);
        }
    }

    pub async fn await_first_attempt(&self) {
        self.has_tried.wait().await;
    }
}

/// Each attempt picks its node and its shard at random, so the whole text would seldom repeat.
fn kind_of(error: &ConnectError) -> String {
    match error {
        ConnectError::Refused { reason, .. } => reason.split(' ').take(1).collect(),
        ConnectError::Unreachable { cause, .. } => cause.kind().to_string(),
        other => other.to_string(),
    }
}

impl Proxy {
    pub fn clients(&self) -> usize {
        self.workers.iter().map(|worker| worker.connections.load(Relaxed)).sum()
    }

    /// What `INFO` says of the whole process.
    pub fn facts(&self) -> Vec<(&'static str, String)> {
        let mut counts = DirectCounts::default().named();
        for client in self.workers.iter().filter_map(|worker| worker.client()) {
            let more = client.stats().counts.named();
            counts.iter_mut().zip(more).for_each(|((_, count), (_, more))| *count += more);
        }
        let commands: u64 = self.workers.iter().map(|worker| worker.meter.commands.get()).sum();
        let mut facts = vec![
            ("connected_clients", self.clients().to_string()),
            ("total_commands_processed", commands.to_string()),
        ];
        facts.extend(self.client_limit.facts());
        facts.extend(pawl_metrics::process::facts(connection::now()));
        facts.extend(counts.map(|(name, count)| (name, count.to_string())));
        facts
    }
}

impl Diagnostics for Proxy {
    fn slow_commands(&self) -> Vec<SlowCommand> {
        self.slow_log.entries()
    }

    fn forget_slow_commands(&self) {
        self.slow_log.clear();
    }

    fn slow_threshold(&self) -> i64 {
        self.slow_log.threshold.load(Relaxed)
    }

    fn set_slow_threshold(&self, micros: i64) {
        self.slow_log.threshold.store(micros, Relaxed);
    }

    fn hot_keys(&self) -> Vec<HotKey> {
        let (mut tally, now) = (Tally::default(), connection::now());
        self.workers.iter().for_each(|worker| tally.add(&worker.keys.lock(), now));
        tally.hottest(now)
    }
}
