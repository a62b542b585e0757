//! How many workers take clients: as few as can keep up.
//!
//! Waking a thread and sending a packet cost far more than answering a read. One busy worker shares
//! those costs among several requests, where four idle ones would each pay them in full.
//!
//! Time awake says little, since a worker is awake nearly always, long before it is full. So the count follows the
//! *load*: the time spent on requests, without that on peers' sockets, which shrinks as batches grow.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use pawl_core::Micros;

/// How long a worker measures itself before it judges.
const PERIOD: Micros = 4 * pawl_core::TARGET;
/// A worker that has this load for two periods running calls in more.
const FULL_PERCENT: u64 = 72;
/// Workers are stood down for as long as the rest would be no more loaded than this.
const COMFORTABLE_PERCENT: u64 = 56;
/// Long, because every change moves clients, and that shows in the tail.
const WORKERS_REVIEW: Micros = 10 * pawl_core::TICK;
/// A client moves with its next request, so newcomers take about this long to feel their share.
const SETTLING_TIME: Micros = pawl_core::INTERVAL * 3 / 2;

pub(crate) struct WorkerCount {
    /// These always take clients, and never sleep.
    dedicated: usize,
    most: usize,

    active: AtomicUsize,
    is_strained: AtomicBool,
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
    pub fn new(dedicated: usize, most: usize) -> WorkerCount {
        let (dedicated, zero) = (dedicated.min(most), || AtomicU64::new(0));
        let active = AtomicUsize::new(dedicated.max(1));
        WorkerCount {
            dedicated,
            most,

            active,
            is_strained: AtomicBool::new(false),
            load: zero(),
            changed_at: zero(),
            reviewed_at: zero(),
        }
    }

    /// Workers with an index below this take clients. The others still answer peers.
    pub fn active(&self) -> usize {
        self.active.load(Relaxed)
    }

    /// Whether the load has called in the last worker, and still needs them all.
    pub fn is_strained(&self) -> bool {
        self.is_strained.load(Relaxed)
    }

    pub fn is_dedicated(&self, worker: usize) -> bool {
        worker < self.dedicated
    }

    /// Stands down the workers that can be spared. Call it regularly, from one thread.
    pub fn review(&self, now: Micros) {
        let last_review = self.reviewed_at.load(Relaxed);
        if now - last_review < WORKERS_REVIEW {
            return;
        }
        self.reviewed_at.store(now, Relaxed);
        let capacity = (now - last_review) / 100 * COMFORTABLE_PERCENT;
        let load = self.load.swap(0, Relaxed);
        let needed = (load.div_ceil(capacity) as usize).max(self.dedicated).max(1);
        if load < capacity * (self.most as u64 - 1).max(1)
            && self.changed_at.load(Relaxed) <= last_review
        {
            self.is_strained.store(false, Relaxed);
        }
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
        self.is_strained.store(self.active() == self.most, Relaxed);
    }

    fn resize(&self, active: usize, now: Micros) {
        self.changed_at.store(now, Relaxed);
        self.active.store(active, Relaxed);
        tracing::debug!(active, most = self.most, "changed the number of threads that take work");
    }
}

impl WorkerLoad {
    /// A worker that polls has shown that the node has cores of its own, and a second one shortens the slowest reads
    /// well before the first is full. So its load counts for a third more.
    pub fn record(&mut self, load: Micros, polls: bool, now: Micros, worker_count: &WorkerCount) {
        self.load += if polls { load + load / 3 } else { load };

        if now - self.began < PERIOD {
            return;
        }
        let is_full = 100 * self.load > FULL_PERCENT * (now - self.began);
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
        work_polling(worker_count, load, false, seconds)
    }

    fn work_polling(
        worker_count: &WorkerCount,
        load: u64,
        polls: bool,
        seconds: std::ops::Range<u64>,
    ) {
        let mut loads: Vec<_> = (0..worker_count.most).map(|_| WorkerLoad::default()).collect();
        for now in (seconds.start * 1_000_000..seconds.end * 1_000_000).step_by(1_000) {
            let active = worker_count.active();
            let busy = (load * 10 / active as u64).min(1_000);
            loads[..active]
                .iter_mut()
                .for_each(|load| load.record(busy * 3 / 4, polls, now, worker_count));
            worker_count.review(now);
        }
    }

    #[test]
    fn the_count_follows_the_load_up_and_down() {
        let worker_count = WorkerCount::new(0, 8);
        work(&worker_count, 90, 1..5);
        assert_eq!(worker_count.active(), 1);
        work(&worker_count, 2_000, 5..6);
        assert_eq!((worker_count.active(), worker_count.is_strained()), (8, true));
        work(&worker_count, 200, 6..40);
        assert_eq!((worker_count.active(), worker_count.is_strained()), (3, false));
        work(&worker_count, 0, 40..60);
        assert_eq!(worker_count.active(), 1);
    }

    #[test]
    fn a_node_with_cores_of_its_own_calls_in_a_worker_sooner_and_keeps_it() {
        let worker_count = WorkerCount::new(0, 8);
        work_polling(&worker_count, 80, true, 1..30);
        assert_eq!(worker_count.active(), 2);
        work_polling(&worker_count, 50, true, 30..50);
        assert_eq!(worker_count.active(), 1);
    }
}
