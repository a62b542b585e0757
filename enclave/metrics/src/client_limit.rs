//! How many clients a node or a proxy takes, and what it reports of those that it turns away.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{Count, Throttle};

/// Only the thread that accepts connections changes it.
#[derive(Default)]
pub struct ClientLimit {
    most: AtomicUsize,
    admitted: Count,
    refused: Count,
    log: Mutex<Throttle>,
}

impl ClientLimit {
    pub fn set(&self, most: usize) {
        self.most.store(most, Relaxed);
    }

    pub fn most(&self) -> usize {
        self.most.load(Relaxed)
    }

    pub fn refused(&self) -> u64 {
        self.refused.get()
    }

    /// Whether there is room for a new client, beside those that are `open`. It is counted either way.
    pub fn admit(&self, open: usize, now_micros: u64) -> bool {
        let max_clients = self.most();
        if open < max_clients {
            self.admitted.add(1);
            return true;
        }
        self.refused.add(1);
        if let Some(refused) = self.log.lock().count(now_micros) {
            tracing::warn!(
                refused,
                max_clients,
                "turning clients away at the limit; raise --max-clients or the limit on open files"
            );
        }
        false
    }

    /// Under the names that Redis's `INFO` has for them.
    pub fn facts(&self) -> [(&'static str, String); 3] {
        [
            ("maxclients", self.most().to_string()),
            ("total_connections_received", self.admitted.get().to_string()),
            ("rejected_connections", self.refused().to_string()),
        ]
    }
}
