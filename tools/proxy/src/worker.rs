//! One thread's way to the cluster, and what its local connections share.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_client::{Client, Config, ConnectError, Stats};
use pawl_core::{BRIEF_WAIT, DirectCounts, INTERVAL, LONGEST_UNREAD};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::bindings::Bindings;
use crate::connection::{self, Connection};
use crate::laggards::Laggards;
use crate::meter::Meter;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long a connection that comes as the proxy starts may wait for the cluster.
const FIRST_ATTEMPT_WAIT: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(crate) struct Worker {
    client: OnceLock<Client>,
    /// Why the last attempt to make the client failed.
    failure: Mutex<Option<String>>,
    has_tried: SetOnce<()>,
    pub meter: Meter,
    pub connections: AtomicUsize,
    /// How many of the connections are owed a reply.
    pub busy: AtomicUsize,
    pub laggards: Mutex<Laggards<Box<Connection>>>,
    pub bindings: Mutex<Bindings>,
    pub is_stopping: AtomicBool,
    /// When its thread was last seen to run, and when its last stall ended.
    pulse: Mutex<(Option<Instant>, Option<Instant>)>,
}

impl Worker {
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
            match Client::connect(config.clone()).await {
                Ok(client) => {
                    let stats = self.client.get_or_init(|| client).stats();
                    tracing::info!(stats.nodes, stats.connected, "joined the cluster");
                }
                Err(error) => {
                    // It goes into replies, where a line break would forge another.
                    let cause = error.to_string().replace(char::is_control, " ");
                    *self.failure.lock() = Some(cause);
                    let kind = Some(kind_of(&error));
                    if kind != logged {
                        logged = kind;
                        tracing::warn!(%error, "cannot join the cluster yet, and will keep trying");
                    }
                }
            }
            self.has_tried.set(()).ok();
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Whether input may have waited for so long that its client has given up on it.
    pub fn has_just_stalled(&self) -> bool {
        let (now, (ran_at, ended_at)) = (Instant::now(), &mut *self.pulse.lock());
        if ran_at.replace(now).is_some_and(|at| now - at > Duration::from_micros(LONGEST_UNREAD)) {
            *ended_at = Some(now);
        }
        ended_at.is_some_and(|at| now - at < Duration::from_micros(BRIEF_WAIT))
    }

    /// Keeps an idle thread from seeming to have stalled, and its bindings up to date.
    pub async fn keep_pulse(self: Arc<Self>) {
        loop {
            self.has_just_stalled();
            if let Some(client) = self.client() {
                self.bindings.lock().follow(client, connection::now());
            }
            sleep(Duration::from_micros(INTERVAL)).await;
        }
    }

    /// So that a program which starts together with the proxy is not refused.
    pub async fn await_first_attempt(&self) {
        timeout(FIRST_ATTEMPT_WAIT, self.has_tried.wait()).await.ok();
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

/// What `INFO` says of the whole process.
pub(crate) fn totals(workers: &[Arc<Worker>]) -> Vec<(&'static str, String)> {
    let mut counts = DirectCounts::default().named();
    for client in workers.iter().filter_map(|worker| worker.client()) {
        let more = client.stats().counts.named();
        counts.iter_mut().zip(more).for_each(|((_, count), (_, more))| *count += more);
    }
    let clients: usize = workers.iter().map(|worker| worker.connections.load(Relaxed)).sum();
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    let mut facts = vec![
        ("connected_clients", clients.to_string()),
        ("used_cpu", format!("{}.{:09}", cpu.tv_sec, cpu.tv_nsec)),
    ];
    facts.extend(counts.map(|(name, count)| (name, count.to_string())));
    facts
}
