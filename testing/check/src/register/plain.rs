//! Orders version 0: plain writes, plain deletes and their reads.
//!
//! A value is written once, so its write and its reads are one unbroken *block* of the order (the
//! zones of Gibbons and Korach, 1997). A block that can come next may as well, since the write
//! after it overwrites it either way. When none can, only a delete can help. Deletes are alike but
//! for their times, so the one that ends first is spent first.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use super::span::{NEVER, Span, Waiting, suffix_deadlines};
use super::{Anomaly, Event, Role, deadline, require};
use crate::NIL;

/// Places `events`, which are sorted by value, and as many of `nil_reads` as possible, all ahead
/// of operations that end at `later`.
pub fn place(events: &[Event], later: u64, nil_reads: &mut Waiting) -> Result<(), Anomaly> {
    let (nils, values) = events.split_at(events.partition_point(|event| event.value == NIL));
    let spans = |role| nils.iter().filter(|e| e.role == role).map(|e| e.span).collect();
    let mut deletes = Deletes::new(spans(Role::Write));
    let mut own_nil_reads = Waiting::new(spans(Role::Read));
    let mut blocks = Blocks::new(values)?;

    // The register holds nil at the top of each turn: at first, and then after each delete.
    loop {
        let write_deadline = later.min(deletes.deadline());
        nil_reads.place_until(write_deadline.min(blocks.deadline()));
        own_nil_reads.place_until(write_deadline.min(blocks.deadline()));
        let limit = write_deadline.min(nil_reads.deadline()).min(own_nil_reads.deadline());
        while blocks.place_one(limit) {}
        if !deletes.place_one(limit.min(blocks.deadline())) {
            return require(
                blocks.deadline().min(deletes.deadline()).min(own_nil_reads.deadline()) == NEVER,
            );
        }
    }
}

/// A plain write of a value.
pub struct Value {
    pub write: Event,
    /// The last start and the first end among the write and its reads.
    pub block: Span,
}

impl Value {
    pub fn new(same_value: &[Event]) -> Option<Self> {
        let write = *same_value.iter().find(|it| it.role == Role::Write)?;
        let members = || same_value.iter().filter(|it| it.role != Role::Stale);
        let start = members().map(|it| it.span.start).max()?;
        Some(Self { write, block: Span { start, end: deadline(members()) } })
    }
}

/// Each block is known by its last start and its first end.
struct Blocks {
    by_start: BTreeSet<(u64, u64, usize)>,
    by_end: BTreeSet<(u64, u64, usize)>,
}

impl Blocks {
    fn new(events: &[Event]) -> Result<Self, Anomaly> {
        let mut blocks = Vec::new();
        for value in events.chunk_by(|a, b| a.value == b.value).filter_map(Value::new) {
            let Value { write, block: Span { start, end } } = value;
            require(write.span.start <= end)?;
            if end != NEVER {
                blocks.push((start, end, blocks.len()));
            }
        }
        let by_end = blocks.iter().map(|&(start, end, id)| (end, start, id)).collect();
        Ok(Self { by_start: blocks.into_iter().collect(), by_end })
    }

    fn deadline(&self) -> u64 {
        self.by_end.first().map_or(NEVER, |&(end, ..)| end)
    }

    /// A block does not have to precede its own end, so the one that ends first is a special case.
    /// Of the others, the one that starts first fits if any does.
    fn place_one(&mut self, limit: u64) -> bool {
        let mut by_end = self.by_end.iter();
        let (Some(&(end, start, id)), Some(&earliest)) = (by_end.next(), self.by_start.first())
        else {
            return false;
        };
        let second_end = by_end.next().map_or(NEVER, |&(end, ..)| end);
        let (start, end, id) = if start <= limit.min(second_end) {
            (start, end, id)
        } else if earliest.0 <= limit.min(end) {
            earliest
        } else {
            return false;
        };
        self.by_start.remove(&(start, end, id));
        self.by_end.remove(&(end, start, id))
    }
}

struct Deletes {
    /// Sorted by start. The first `begun` have moved to `ready`, or been placed.
    spans: Vec<Span>,
    deadlines: Vec<u64>,
    begun: usize,
    ready: BinaryHeap<Reverse<u64>>,
}

impl Deletes {
    fn new(mut spans: Vec<Span>) -> Self {
        spans.sort_unstable_by_key(|span| span.start);
        let deadlines = suffix_deadlines(spans.iter().map(|span| span.end));
        Self { spans, deadlines, begun: 0, ready: BinaryHeap::new() }
    }

    fn deadline(&self) -> u64 {
        self.ready.peek().map_or(NEVER, |end| end.0).min(self.deadlines[self.begun])
    }

    fn place_one(&mut self, limit: u64) -> bool {
        let limit = limit.min(self.deadline());
        while let Some(span) = self.spans.get(self.begun).filter(|span| span.start <= limit) {
            self.ready.push(Reverse(span.end));
            self.begun += 1;
        }
        self.ready.pop().is_some()
    }
}
