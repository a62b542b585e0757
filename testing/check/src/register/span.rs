//! When operations ran, and queues of those that have yet to be placed.

use crate::{Op, Outcome};

/// The end of an operation that may take effect at any later time.
pub const NEVER: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

impl Span {
    pub const BEFORE_ALL: Span = Span { start: 0, end: 0 };
}

impl From<&Op> for Span {
    fn from(op: &Op) -> Span {
        let end = if op.outcome.is_uncertain() { NEVER } else { shift(op.completed_ns) };
        Span { start: shift(op.invoked_ns), end }
    }
}

/// When the library or the proxy gave `op` up, or [`NEVER`].
pub fn given_up(op: &Op) -> u64 {
    if op.outcome == Outcome::GivenUp { shift(op.completed_ns) } else { NEVER }
}

/// Keeps recorded times clear of both [`Span::BEFORE_ALL`] and [`NEVER`].
fn shift(time_ns: u64) -> u64 {
    time_ns.min(NEVER - 2) + 1
}

/// Reads that all want the same state, and so are placed in the order in which they began.
pub struct Waiting {
    spans: Vec<Span>,
    deadlines: Vec<u64>,
    placed: usize,
}

impl Waiting {
    pub fn new(mut spans: Vec<Span>) -> Self {
        spans.sort_unstable_by_key(|span| span.start);
        let deadlines = suffix_deadlines(spans.iter().map(|span| span.end));
        Self { spans, deadlines, placed: 0 }
    }

    pub fn deadline(&self) -> u64 {
        self.deadlines[self.placed]
    }

    /// What the deadline would be with so many placed.
    pub fn deadline_after(&self, placed: usize) -> u64 {
        self.deadlines[placed]
    }

    /// The first end among those that began after `time`.
    pub fn deadline_beyond(&self, time: u64) -> u64 {
        self.deadlines[self.begun_by(time)]
    }

    /// Places all that began by `time`.
    pub fn place_until(&mut self, time: u64) {
        self.placed = self.begun_by(time);
    }

    /// How many [`Self::place_until`] would leave placed.
    pub fn begun_by(&self, time: u64) -> usize {
        self.spans.partition_point(|span| span.start <= time).max(self.placed)
    }
}

/// For each position, and one past the last, the earliest of the ends from there on.
pub fn suffix_deadlines(ends: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut deadlines: Vec<u64> = ends.chain([NEVER]).collect();
    for index in (1..deadlines.len()).rev() {
        deadlines[index - 1] = deadlines[index - 1].min(deadlines[index]);
    }
    deadlines
}
