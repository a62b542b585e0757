//! How many workers take clients: as few as can keep up.
//!
//! Waking a thread and sending a packet cost far more than answering a read. One busy worker shares
//! those costs among several requests, where four idle ones would each pay them in full.
//!
//! Load is the time spent on clients' own requests. Time awake would not do: the rest of a turn
//! shrinks as batches grow, so a worker is awake nearly always, long before it is full.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use pawl_core::Micros;

/// How long a worker measures itself before it judges.
const PERIOD: Micros = 20_000;
/// A worker that is this loaded for two periods running calls in more.
const FULL_PERCENT: u64 = 56;
/// Workers are stood down for as long as the rest would be no more loaded than this.
const COMFORTABLE_PERCENT: u64 = 42;
/// Long, because every change moves clients, and that shows in the tail.
const REVIEW_INTERVAL: Micros = 5_000_000;
/// A client moves with its next request, so newcomers take about this long to feel their share.
const SETTLING_TIME: Micros = 150_000;

pub(crate) struct WorkerCount {
    cores: usize,
    fewest: usize,
    most: usize,
    active: AtomicUsize,
    /// Of all workers together, since the last review.
    load: AtomicU64,
    changed_at: AtomicU64,
    reviewed_at: AtomicU64,
}

/// One worker's account of its time.
#[derive(Default)]
pub(crate) struct WorkerLoad {
    began: Micros,
    load: Micros,
    was_full: bool,
}

impl WorkerCount {
    pub fn new(cores: usize, fewest: usize, most: usize) -> WorkerCount {
        let (fewest, zero) = (fewest.min(most), || AtomicU64::new(0));
        let active = AtomicUsize::new(fewest);
        WorkerCount {
            cores,
            fewest,
            most,
            active,
            load: zero(),
            changed_at: zero(),
            reviewed_at: zero(),
        }
    }

    /// Workers with an index below this take clients. The others still answer peers.
    pub fn active(&self) -> usize {
        self.active.load(Relaxed)
    }

    /// Whether the node's other threads would still have a core if this worker never slept.
    pub fn has_core_for(&self, worker: usize) -> bool {
        worker < self.active() && self.active() < self.cores
    }

    /// Whether writes are worth a thread of their own.
    pub fn has_spare_core(&self) -> bool {
        self.cores > 1
    }

    /// Stands down the workers that can be spared. Call it regularly, from one thread.
    pub fn review(&self, now: Micros) {
        let last_review = self.reviewed_at.load(Relaxed);
        if now - last_review < REVIEW_INTERVAL {
            return;
        }
        self.reviewed_at.store(now, Relaxed);
        let capacity = (now - last_review) / 100 * COMFORTABLE_PERCENT;
        let load = self.load.swap(0, Relaxed);
        let needed = (load.div_ceil(capacity) as usize).max(self.fewest);
        if needed < self.active() && self.changed_at.load(Relaxed) <= last_review {
            self.resize(needed, now);
        }
    }

    /// Grows by half, since too few workers cost latency and too many only CPU.
    fn grow(&self, now: Micros) {
        let active = self.active();
        if active < self.most && now >= self.changed_at.load(Relaxed) + SETTLING_TIME {
            self.resize((active + active.div_ceil(2)).min(self.most), now);
        }
    }

    fn resize(&self, active: usize, now: Micros) {
        self.changed_at.store(now, Relaxed);
        self.active.store(active, Relaxed);
        tracing::debug!(active, "changed the number of workers that take clients");
    }
}

impl WorkerLoad {
    pub fn record(&mut self, load: Micros, now: Micros, worker_count: &WorkerCount) {
        self.load += load;
        if now - self.began < PERIOD {
            return;
        }
        let is_full = self.load >= (now - self.began) / 100 * FULL_PERCENT;
        if is_full && self.was_full {
            worker_count.grow(now);
        }
        worker_count.load.fetch_add(self.load, Relaxed);
        *self = WorkerLoad { began: now, load: 0, was_full: is_full };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Shares out `load`, in percent of one worker, for a while.
    fn work(worker_count: &WorkerCount, load: u64, seconds: std::ops::Range<u64>) {
        let mut loads: Vec<_> = (0..worker_count.most).map(|_| WorkerLoad::default()).collect();
        for now in (seconds.start * 1_000_000..seconds.end * 1_000_000).step_by(1_000) {
            let active = worker_count.active();
            let busy = (load * 10 / active as u64).min(1_000);
            loads[..active].iter_mut().for_each(|load| load.record(busy, now, worker_count));
            worker_count.review(now);
        }
    }

    #[test]
    fn the_count_follows_the_load_up_and_down() {
        let worker_count = WorkerCount::new(9, 1, 8);
        work(&worker_count, 50, 1..5);
        assert_eq!(worker_count.active(), 1);
        work(&worker_count, 2_000, 5..6);
        assert_eq!(worker_count.active(), 8);
        work(&worker_count, 110, 6..40);
        assert_eq!(worker_count.active(), 3);
        work(&worker_count, 0, 40..60);
        assert_eq!(worker_count.active(), 1);
    }
}
