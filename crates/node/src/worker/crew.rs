//! How many workers take clients: as few as can keep up.
//!
//! Waking a thread and sending a packet cost far more than answering a read. One busy worker shares
//! those costs among several requests, where four idle ones would each pay them in full.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use pawl_core::Micros;

/// How long a worker measures itself before it judges.
const PERIOD: Micros = 20_000;
/// A worker that is this busy for two periods running calls in more.
const BUSIEST_PERCENT: u64 = 80;
/// One is stood down if the rest would then be less busy than this.
const COMFORTABLE_PERCENT: u64 = 70;
const REVIEW_INTERVAL: Micros = 2_000_000;

pub(crate) struct Crew {
    workers: usize,
    active: AtomicUsize,
    /// The time that all workers have spent awake since the last review.
    busy: AtomicU64,
    changed_at: AtomicU64,
    reviewed_at: AtomicU64,
}

/// One worker's account of its time.
#[derive(Default)]
pub(super) struct Timesheet {
    began: Micros,
    busy: Micros,
    was_overworked: bool,
}

impl Crew {
    pub fn new(workers: usize) -> Crew {
        let zero = || AtomicU64::new(0);
        Crew {
            workers,
            active: AtomicUsize::new(1),
            busy: zero(),
            changed_at: zero(),
            reviewed_at: zero(),
        }
    }

    /// Workers with an index below this take clients. The others still answer peers.
    pub fn active(&self) -> usize {
        self.active.load(Relaxed)
    }

    /// Stands a worker down if it can be spared. Call it regularly, from one thread.
    pub fn review(&self, now: Micros) {
        let elapsed = now.saturating_sub(self.reviewed_at.load(Relaxed));
        if elapsed < REVIEW_INTERVAL {
            return;
        }
        self.reviewed_at.store(now, Relaxed);
        let (active, busy) = (self.active(), self.busy.swap(0, Relaxed));
        let is_steady = now.saturating_sub(self.changed_at.load(Relaxed)) >= elapsed;
        if is_steady && busy * 100 < COMFORTABLE_PERCENT * elapsed * (active as u64 - 1) {
            self.resize(active - 1, now);
        }
    }

    /// Grows by half, since a crew that is too small costs latency and one too large only CPU.
    fn reinforce(&self, now: Micros) {
        // The last to be called in need time to take their share.
        if now.saturating_sub(self.changed_at.load(Relaxed)) >= 2 * PERIOD {
            let active = self.active();
            self.resize((active + active.div_ceil(2)).min(self.workers), now);
        }
    }

    fn resize(&self, active: usize, now: Micros) {
        self.changed_at.store(now, Relaxed);
        if self.active.swap(active, Relaxed) != active {
            tracing::debug!(active, "changed the number of workers that take clients");
        }
    }
}

impl Timesheet {
    pub fn record_turn(&mut self, woke: Micros, now: Micros, crew: &Crew) {
        self.busy += now - woke;
        if now - self.began < PERIOD {
            return;
        }
        let is_overworked = self.busy * 100 >= BUSIEST_PERCENT * (now - self.began);
        if is_overworked && self.was_overworked {
            crew.reinforce(now);
        }
        crew.busy.fetch_add(self.busy, Relaxed);
        *self = Timesheet { began: now, busy: 0, was_overworked: is_overworked };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Shares out `load`, in percent of one worker, for a while.
    fn work(crew: &Crew, load: u64, seconds: std::ops::Range<u64>) {
        let mut sheets: Vec<_> = (0..crew.workers).map(|_| Timesheet::default()).collect();
        for now in (seconds.start * 1_000_000..seconds.end * 1_000_000).step_by(1_000) {
            let active = crew.active();
            let busy = (load * 10 / active as u64).min(1_000);
            sheets[..active].iter_mut().for_each(|sheet| sheet.record_turn(now - busy, now, crew));
            crew.review(now);
        }
    }

    #[test]
    fn the_crew_follows_the_load_up_and_down() {
        let crew = Crew::new(8);
        work(&crew, 60, 1..5);
        assert_eq!(crew.active(), 1);
        work(&crew, 2_000, 5..6);
        assert_eq!(crew.active(), 8);
        work(&crew, 180, 6..40);
        assert_eq!(crew.active(), 3);
        work(&crew, 0, 40..50);
        assert_eq!(crew.active(), 1);
    }
}
