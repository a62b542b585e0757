//! Judges the counts of plain deletes, and plain writes that were given up.
//!
//! Both rules can make it wrong to place a write early, so [`super::plain`] cannot hold them. Instead, each
//! write gets a *lifetime*, outside which no order has it in force. A read must overlap the lifetime of what it found,
//! and each delete that counted 1 that of a value of its own. Every valid order passes. But a wrong answer can
//! pass too, if overlapping requests excuse it here in one order and in [`super::plain`] in another.

use std::collections::BTreeSet;

use super::plain::Value;
use super::span::{NEVER, Span, Waiting};
use super::{Anomaly, Event, Role, require};
use crate::{Kind, NIL, Op, Outcome};

/// `events` are those of `ops` and of the initial value, sorted by version and then by value.
pub fn judge(ops: &[Op], events: &[Event]) -> Result<(), Anomaly> {
    let (plain, versioned) = events.split_at(events.partition_point(|it| it.version == 0));
    let (nils, values) = plain.split_at(plain.partition_point(|it| it.value == NIL));
    let values = Vec::from_iter(values.chunk_by(|a, b| a.value == b.value).filter_map(Value::new));
    let spans = |wanted: fn(&Op) -> bool| ops.iter().filter(move |op| wanted(op)).map(Span::from);

    let deleted = spans(|op| op.kind == Kind::Write && op.value == NIL && op.outcome.is_ok());
    let saved = values.iter().filter(|it| it.write.span.end != NEVER);
    let saved = saved.map(|it| Span { start: it.write.span.start, end: it.block.end });
    let acknowledged = Waiting::new(deleted.chain(saved.clone()).collect());
    let saved = Waiting::new(saved.collect());
    let blocks = Waiting::new(values.iter().map(|it| it.block).collect());
    let answers = Waiting::new(spans(|op| op.value == NIL && op.outcome.is_ok()).collect());

    // Once a write that must follow it has been acknowledged, a write is no longer in force.
    let mut lifetimes = Vec::new();
    for Value { write, block } in &values {
        let replaced = acknowledged.deadline_beyond(write.given_up.min(block.end));
        require(block.start <= replaced)?;
        let end = replaced.min(answers.deadline_beyond(block.end));
        lifetimes.push(Span { start: block.start, end });
    }
    require(each_has_its_own(spans(|op| op.outcome == Outcome::Deleted).collect(), lifetimes))?;

    let is_delete = |it: &&Event| it.role == Role::Write && it.value == NIL;
    let deletes = nils.iter().filter(is_delete).map(|it| Span {
        start: it.span.start,
        end: blocks.deadline_beyond(it.span.end).min(saved.deadline_beyond(it.given_up)),
    });
    let retired = versioned.iter().filter(is_delete).map(|it| Span { end: NEVER, ..it.span });
    let is_seeded = events.iter().any(|it| it.span.end == Span::BEFORE_ALL.end);
    let empty = (!is_seeded).then(|| Span { start: 0, end: blocks.deadline_beyond(0) });
    require(each_has_one(spans(Op::found_nil), deletes.chain(retired).chain(empty).collect()))
}

/// Whether each of `requests` overlaps one of `lifetimes`.
fn each_has_one(mut requests: impl Iterator<Item = Span>, mut lifetimes: Vec<Span>) -> bool {
    lifetimes.sort_unstable_by_key(|it| it.start);
    lifetimes.dedup_by(|later, earlier| later.end <= earlier.end);
    requests.all(|request| {
        let begun = &lifetimes[..lifetimes.partition_point(|it| it.start <= request.end)];
        begun.last().is_some_and(|it| it.end >= request.start)
    })
}

/// The same, if no two may share one. The request that ends first takes the lifetime that ends first.
fn each_has_its_own(mut requests: Vec<Span>, mut lifetimes: Vec<Span>) -> bool {
    requests.sort_unstable_by_key(|it| it.end);
    lifetimes.sort_unstable_by_key(|it| it.start);
    let (mut lifetimes, mut begun) = (lifetimes.iter().enumerate().peekable(), BTreeSet::new());
    requests.iter().all(|request| {
        while let Some((id, it)) = lifetimes.next_if(|(_, it)| it.start <= request.end) {
            begun.insert((it.end, id));
        }
        let own = begun.range((request.start, 0)..).next().copied();
        own.is_some_and(|it| begun.remove(&it))
    })
}
