//! The estimator of RFC 6298: a running mean of one node's round trips, and of how far they stray.

use super::{DEADLINE, GRANULE, Micros};

#[derive(Clone, Copy, Default)]
pub(super) struct RoundTrip {
    /// `None` until the first sample.
    mean: Option<Micros>,
    deviation: Micros,
    pub last: Micros,
}

impl RoundTrip {
    /// What a frozen node answers on waking says nothing of how long it usually takes. So a sample
    /// that is far too long counts in full only if the one before it was long too.
    pub fn record(&mut self, sample: Micros) {
        let sample = sample.min(DEADLINE);
        let believed = sample.min(2 * self.timeout().max(self.last));
        self.last = sample;
        (self.mean, self.deviation) = match self.mean {
            None => (Some(sample), sample / 2),
            Some(mean) => (
                Some((7 * mean + believed) / 8),
                (3 * self.deviation + mean.abs_diff(believed)) / 4,
            ),
        };
    }

    /// For comparing nodes. It is quick to forgive, since a node that is passed over is seldom timed.
    pub fn usual(self) -> Micros {
        self.mean.unwrap_or(0).min(self.last * 3 / 2)
    }

    pub fn timeout(self) -> Micros {
        self.mean.unwrap_or(0) + GRANULE.max(4 * self.deviation)
    }
}
