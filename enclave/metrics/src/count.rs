//! Counters that one thread writes and any may read.
//!
//! With a single writer, counting is a plain load and store: no lock, no atomic addition, and
//! nothing shared until a scrape reads it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The upper bound of each bucket, in microseconds. One more takes the rest.
pub(crate) const BOUNDS: [u64; 15] = [
    50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000,
];

#[derive(Default)]
#[repr(align(128))]
pub struct Durations {
    pub(crate) buckets: [Count; BOUNDS.len() + 1],
    pub(crate) sum_micros: Count,
}

#[derive(Default)]
pub struct Count(AtomicU64);

impl Durations {
    pub fn observe(&self, took_micros: u64) {
        self.buckets[BOUNDS.partition_point(|&bound| bound < took_micros)].add(1);
        self.sum_micros.add(took_micros);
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
        [0, 50, 51, 9_000_000].into_iter().for_each(|took_micros| durations.observe(took_micros));
        let counts = durations.buckets.each_ref().map(Count::get);
        assert_eq!((counts[0], counts[1], counts[BOUNDS.len()]), (2, 1, 1));
        assert_eq!(durations.sum_micros.get(), 9_000_101);
    }
}
