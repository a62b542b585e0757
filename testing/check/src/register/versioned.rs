//! Orders one version above 0.
//!
//! A version is meant to have one value, however often it is sent. The exception is a contest:
//!
//! - A write is a *contender* if it began before any answer had shown its version to be in force.
//!   Only a contender can put a value in force. Any other `OK` says that its value was already.
//! - While any contender is under way, every value put in force at this version may be seen.
//! - Answers to requests that begin after that must all show one value, the *winner*.
//!
//! `STALE` needs a higher version, or another value of this one, to have been put in force.

use super::span::{NEVER, Waiting};
use super::{Anomaly, Event, Role, deadline, require};
use crate::NIL;

/// Places `events`, which are sorted by value, and as many of `nil_reads` as possible, all ahead
/// of operations that end at `later`. Takes and returns the deadline of unexplained `STALE`s.
pub fn place(
    events: &[Event],
    later: u64,
    unexplained: u64,
    nil_reads: &mut Waiting,
) -> Result<u64, Anomaly> {
    let answers = || events.iter().filter(|e| e.role != Role::Stale && e.span.end != NEVER);
    let shown = deadline(answers());
    let contends = |event: &&Event| event.role == Role::Write && event.span.start <= shown;
    let contest_end = events.iter().filter(contends).map(|e| e.span.end).max().unwrap_or(0);

    let mut late = answers().filter(|event| event.span.start > contest_end);
    let winner = late.next().map(|event| event.value);
    require(late.all(|event| Some(event.value) == winner))?;
    let nil_until = if winner.is_none_or(|value| value == NIL) { NEVER } else { contest_end };

    let mut values: Vec<Value> = events
        .chunk_by(|a, b| a.value == b.value)
        .map(|events| Value {
            is_nil: events[0].value == NIL,
            offered: events.iter().filter(contends).map(|event| event.span.start).min(),
            needed_by: deadline(events.iter().filter(|event| event.role != Role::Stale)),
            stale_by: deadline(events.iter().filter(|event| event.role == Role::Stale)),
        })
        .collect();
    values.sort_unstable_by_key(|value| value.offered.unwrap_or(NEVER));

    let mut unexplained = values.iter().fold(unexplained, |end, value| end.min(value.stale_by));
    let mut nil_deadline = nil_reads.deadline();
    let mut nil_in_force = false;
    for (index, value) in values.iter().enumerate() {
        let needed_by = values[index..].iter().fold(NEVER, |end, value| end.min(value.needed_by));
        let limit = later.min(unexplained).min(nil_deadline).min(needed_by);
        if value.offered.is_none_or(|start| start > limit) {
            require(needed_by == NEVER)?;
            break;
        }
        unexplained = if index == 0 { value.stale_by } else { NEVER };
        if value.is_nil {
            nil_in_force = true;
            nil_deadline = nil_reads.deadline_after(nil_until);
        }
    }

    let limit = later.min(unexplained).min(nil_deadline);
    require(answers().all(|event| event.span.start <= limit))?;
    if nil_in_force {
        nil_reads.place_until(limit.min(nil_until));
    }
    Ok(unexplained)
}

/// All that the order needs to know of the events with one value.
struct Value {
    is_nil: bool,
    /// When its first contender began.
    offered: Option<u64>,
    /// When the first answer that shows it came.
    needed_by: u64,
    /// When a write of it was first told `STALE`.
    stale_by: u64,
}
