//! What one thread has counted, for `/metrics`.
//!
//! Each meter has a single writer and its own cache lines, so counting is a plain load and store:
//! no lock, no atomic addition, and nothing shared until a scrape reads it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pawl_core::{Failure, Micros, Outcome, ReadCounts};

/// The upper bound of each bucket. One more takes the rest.
pub(crate) const BOUNDS: [Micros; 15] = [
    50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000,
];

/// The requests of one worker's clients, with the writes that it handed to the scribe.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Meter {
    pub reads: Durations,
    pub writes: Durations,
    pub peeks: Count,
    pub one_round: Count,
    pub repeated: Count,
    pub finishing: Count,
    pub stale: Count,
    pub no_quorum: Count,
    pub overloaded: Count,
    pub halted: Count,
    pub lost: Count,
    pub out_of_memory: Count,
    pub uncertain: Count,
    pub wrong_passwords: Count,
}

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Durations {
    pub buckets: [Count; BOUNDS.len() + 1],
    pub sum_micros: Count,
}

#[derive(Default)]
pub(crate) struct Count(AtomicU64);

impl Meter {
    pub fn count_outcome(&self, outcome: &Outcome, took: Micros) {
        match outcome {
            Outcome::Read(_) => self.reads.observe(took),
            Outcome::Written { .. } => self.writes.observe(took),
            Outcome::Listed(_) | Outcome::Failed(Failure::Withdrawn | Failure::Forbidden) => {}
            Outcome::Stale { .. } => self.stale.add(1),
            Outcome::Failed(Failure::NoQuorum) => self.no_quorum.add(1),
            Outcome::Failed(Failure::Overloaded) => self.overloaded.add(1),
            Outcome::Failed(Failure::Halted) => self.halted.add(1),
            Outcome::Failed(Failure::Lost) => self.lost.add(1),
            Outcome::Failed(Failure::OutOfMemory) => self.out_of_memory.add(1),
            Outcome::Failed(Failure::Uncertain) => self.uncertain.add(1),
        }
    }

    pub fn count_reads(&self, counts: ReadCounts) {
        self.one_round.add(counts.one_round);
        self.repeated.add(counts.repeated);
        self.finishing.add(counts.finishing);
    }
}

impl Durations {
    pub fn observe(&self, took: Micros) {
        self.buckets[BOUNDS.partition_point(|&bound| bound < took)].add(1);
        self.sum_micros.add(took);
    }
}

impl Count {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn add(&self, amount: u64) {
        self.0.store(self.get() + amount, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_includes_its_bound_and_the_last_takes_the_rest() {
        let durations = Durations::default();
        [0, 50, 51, 9_000_000].into_iter().for_each(|took| durations.observe(took));
        let counts = durations.buckets.each_ref().map(Count::get);
        assert_eq!((counts[0], counts[1], counts[BOUNDS.len()]), (2, 1, 1));
        assert_eq!(durations.sum_micros.get(), 9_000_101);
    }
}
