//! The last commands that were slow, for `SLOWLOG`.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use pawl_client_core::Asked;
use pawl_core::{Micros, Outcome};
use pawl_resp::{CommandOutline, MAX_SLOW_COMMANDS, SlowCommand};

/// As in Redis.
const DEFAULT_THRESHOLD: i64 = 10_000;

pub(crate) struct SlowLog {
    /// See [`pawl_resp::Diagnostics::slow_threshold`].
    pub threshold: AtomicI64,
    /// The next id, and the entries from the newest on.
    entries: Mutex<(u64, VecDeque<SlowCommand>)>,
}

impl Default for SlowLog {
    fn default() -> SlowLog {
        SlowLog { threshold: DEFAULT_THRESHOLD.into(), entries: Mutex::default() }
    }
}

impl SlowLog {
    pub fn is_slow(&self, took: Duration) -> bool {
        u64::try_from(self.threshold.load(Relaxed))
            .is_ok_and(|it| took >= Duration::from_micros(it))
    }

    pub fn add(&self, command: CommandOutline, took: Duration, asked: Asked, outcome: &Outcome) {
        let (took, route) = (took.as_micros() as Micros, route(asked, outcome));
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (next_id, entries) = &mut *self.entries.lock();
        entries.truncate(MAX_SLOW_COMMANDS - 1);
        entries.push_front(SlowCommand { id: *next_id, unix_seconds, took, command, route });
        *next_id += 1;
    }

    pub fn entries(&self) -> Vec<SlowCommand> {
        self.entries.lock().1.clone().into()
    }

    pub fn clear(&self) {
        self.entries.lock().1.clear();
    }
}

fn route(asked: Asked, outcome: &Outcome) -> String {
    let nodes = Vec::from_iter(asked.nodes().iter().map(|node| format!("node {node}")));
    let whom = if nodes.is_empty() { "no node".into() } else { nodes.join(", then ") };
    match (outcome, asked.last_reply) {
        (Outcome::Failed(_), _) => format!("asked {whom}; failed"),
        (_, Some(node)) if nodes.len() > 1 => format!("asked {whom}; node {node} answered"),
        _ => format!("asked {whom}"),
    }
}
