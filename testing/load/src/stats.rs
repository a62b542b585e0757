//! Counts and percentiles over a set of requests.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::recording::{Ending, Sample};

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Stats {
    pub served: u64,
    pub failed: u64,
    /// Every ending but [`Ending::Ok`].
    pub endings: BTreeMap<Ending, u64>,
    /// Of the served requests.
    #[serde(flatten)]
    pub latency: Latency,
}

/// All zero if there was nothing to measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    pub p50_us: u64,
    pub p90_us: u64,
    pub p99_us: u64,
    pub p999_us: u64,
    pub max_us: u64,
    /// How many took over 50 ms.
    pub late: u64,
}

const LATE_US: u64 = 50_000;

impl FromIterator<u64> for Latency {
    fn from_iter<I: IntoIterator<Item = u64>>(times_us: I) -> Self {
        let mut tally = Tally::default();
        times_us.into_iter().for_each(|time_us| tally.times_us += time_us);
        tally.finish().latency
    }
}

#[derive(Clone)]
pub(crate) struct Tally {
    counts: Stats,
    times_us: Histogram<u32>,
}

impl Default for Tally {
    fn default() -> Self {
        Self {
            counts: Stats::default(),
            times_us: Histogram::new(3).expect("3 digits are allowed"),
        }
    }
}

impl Tally {
    pub fn add(&mut self, sample: &Sample) {
        if sample.ending != Ending::Ok {
            *self.counts.endings.entry(sample.ending).or_default() += 1;
        }
        if sample.ending.is_failure() {
            self.counts.failed += 1;
        } else {
            self.counts.served += 1;
            self.times_us += u64::from(sample.latency_us);
        }
    }

    pub fn finish(self) -> Stats {
        let at = |quantile| self.times_us.value_at_quantile(quantile);
        let latency = Latency {
            p50_us: at(0.5),
            p90_us: at(0.9),
            p99_us: at(0.99),
            p999_us: at(0.999),
            max_us: self.times_us.max(),
            late: self.times_us.len() - self.times_us.count_between(0, LATE_US),
        };
        Stats { latency, ..self.counts }
    }
}
