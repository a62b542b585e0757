//! Watches how many reads must first finish a write, as they do after every replica has restarted.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use pawl_load::clock::now_ns;

use crate::cluster::{Cluster, PATIENCE};

const INTERVAL: Duration = Duration::from_millis(100);
const QUIET_NS: u64 = 1_000_000_000;
/// A healthy read of a busy register finishes a write now and then, so the count never stops.
const SHARE_IGNORED: f64 = 0.001;

/// Part of `pawl_reads_total`.
#[derive(Clone, Copy, Default)]
pub struct Reads {
    pub all: u64,
    pub finishing: u64,
}

/// Follows every node's counters.
pub struct Meter<'a> {
    cluster: &'a Cluster,
    last: Vec<Reads>,
}

impl<'a> Meter<'a> {
    pub fn start(cluster: &'a Cluster) -> Self {
        let mut meter = Self { cluster, last: vec![Reads::default(); cluster.nodes().len()] };
        meter.take();
        meter
    }

    /// The reads since the last call.
    pub fn take(&mut self) -> Reads {
        let mut new = Reads::default();
        for (node, last) in self.last.iter_mut().enumerate() {
            let Ok(page) = self.cluster.http_get(node, "/metrics") else { continue };
            let sum = |prefix: &str| -> u64 {
                let lines = page.lines().filter(|line| line.starts_with(prefix));
                lines.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
            };
            let finishing = sum("pawl_reads_total{path=\"finishing\"}");
            let now = Reads { all: sum("pawl_reads_total{"), finishing };
            new.all += now.all.saturating_sub(last.all);
            new.finishing += now.finishing.saturating_sub(last.finishing);
            *last = now;
        }
        new
    }

    /// Watches until `may_end` is set, and for a second the share of reads that finish has been
    /// within twice its `healthy` value. Returns all the reads, and when that second began.
    pub fn watch(mut self, healthy: Reads, may_end: &AtomicBool) -> (Reads, u64) {
        let ordinary = SHARE_IGNORED.max(2.0 * healthy.share());
        let (mut total, mut quiet_since_ns, began) = (Reads::default(), now_ns(), Instant::now());
        loop {
            thread::sleep(INTERVAL);
            let (may_end, reads) = (may_end.load(Relaxed), self.take());
            total.all += reads.all;
            total.finishing += reads.finishing;
            if reads.share() > ordinary {
                quiet_since_ns = now_ns();
            }
            if may_end && (now_ns() - quiet_since_ns > QUIET_NS || began.elapsed() > PATIENCE) {
                return (total, quiet_since_ns);
            }
        }
    }
}

impl Reads {
    fn share(self) -> f64 {
        self.finishing as f64 / self.all.max(1) as f64
    }
}
