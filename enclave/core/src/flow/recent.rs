//! Figures of the last few seconds. They are shown to people, and steer nothing.

use std::collections::BTreeMap;

use crate::{HEALING, Micros, NodeId};

/// A figure covers from one to two of these.
const SPAN: Micros = HEALING / 2;

/// One `T` for the present span of time, and one for the span before.
#[derive(Clone, Default)]
pub struct Recent<T> {
    span: u64,
    /// The present one first.
    parts: [T; 2],
}

impl<T: Default> Recent<T> {
    /// The one to add to.
    pub fn at(&mut self, now: Micros) -> &mut T {
        match (now / SPAN).saturating_sub(self.span) {
            0 => return &mut self.parts[0],
            1 => self.parts[1] = std::mem::take(&mut self.parts[0]),
            _ => self.parts = Default::default(),
        }
        self.span = now / SPAN;
        &mut self.parts[0]
    }

    /// Those that still count.
    pub fn parts(&self, now: Micros) -> &[T] {
        &self.parts[..2_u64.saturating_sub((now / SPAN).saturating_sub(self.span)) as usize]
    }
}

/// The rate of what a [`Recent`] has counted, each second. Time before the clock began does not lower it.
pub fn recent_rate(count: u64, now: Micros) -> u64 {
    let covered = (SPAN + now % SPAN).min(now).max(1);
    (count.saturating_mul(1_000_000) + covered / 2) / covered
}

/// The round trips to each node.
#[derive(Default)]
pub struct RoundTrips(BTreeMap<NodeId, Recent<Timings>>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timings {
    count: u64,
    sum: Micros,
    pub longest: Micros,
}

impl RoundTrips {
    pub fn record(&mut self, node: NodeId, took: Micros, now: Micros) {
        let timings = self.0.entry(node).or_default().at(now);
        *timings = timings.and(Timings { count: 1, sum: took, longest: took });
    }

    /// In order of node. Those that have not been timed lately are left out.
    pub fn recent(&self, now: Micros) -> impl Iterator<Item = (NodeId, Timings)> {
        self.0.iter().filter_map(move |(&node, recent)| {
            let timings = recent.parts(now).iter().copied().reduce(Timings::and)?;
            (timings.count > 0).then_some((node, timings))
        })
    }
}

impl Timings {
    pub fn and(self, other: Timings) -> Timings {
        Timings {
            count: self.count + other.count,
            sum: self.sum.saturating_add(other.sum),
            longest: self.longest.max(other.longest),
        }
    }

    pub fn mean(self) -> Micros {
        self.sum / self.count.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_counts_for_its_own_span_and_the_next() {
        let mut trips = RoundTrips::default();
        let seen = |trips: &RoundTrips, now| {
            Vec::from_iter(trips.recent(now).map(|(node, it)| (node, it.mean(), it.longest)))
        };
        trips.record(3, 300, SPAN - 1);
        trips.record(3, 100, SPAN);
        assert_eq!(seen(&trips, 2 * SPAN - 1), [(3, 200, 300)]);
        assert_eq!(seen(&trips, 2 * SPAN), [(3, 100, 100)]);
        assert_eq!(seen(&trips, 3 * SPAN), []);
        trips.record(3, 50, 3 * SPAN);
        assert_eq!(seen(&trips, 3 * SPAN), [(3, 50, 50)]);
    }

    #[test]
    fn a_steady_rate_is_the_same_at_any_moment() {
        let mut counts = Recent::<u64>::default();
        for now in (1..2_000).map(|it| it * 10_000) {
            *counts.at(now - 1) += 80;
            assert_eq!(recent_rate(counts.parts(now).iter().sum(), now), 8_000);
        }
    }
}
