//! Decides one register.
//!
//! Versions only rise, so any valid order is all of version 0 (the plain writes), then each higher
//! version in turn. The order is built from the front. An operation may come next if it began no
//! later than the *deadline*: the earliest completion among the operations still to be placed.
//! Placing more never hurts, so each version takes all it can and nothing is undone.
//!
//! Nearly every operation names its version, directly or through its value. Two do not, and are
//! placed at the first version that suits them: a `GET` that found nothing, and a `STALE` write.

mod initial;
mod lifetimes;
mod plain;
mod span;
mod versioned;

use std::collections::HashMap;

use serde::Serialize;

use self::span::{NEVER, Span, Waiting};
use self::versioned::Progress;
use crate::{Initial, Kind, NIL, Op, Outcome};

/// Why a register's history cannot be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Anomaly {
    /// A read returned what nobody wrote, or what was refused.
    Phantom,
    /// Every order contradicts some answer.
    NoOrder,
    /// The recorder gave one value to two different writes, so reads cannot be told apart.
    ReusedValue,
}

pub(crate) fn decide(ops: &[Op], initial: Initial) -> Result<(), Anomaly> {
    if initial == Initial::Empty {
        return decide_from(ops, None);
    }
    let mut anomaly = Anomaly::Phantom;
    for (version, value) in initial::candidates(ops) {
        let seed =
            Event { version, value, role: Role::Write, span: Span::BEFORE_ALL, given_up: NEVER };
        match decide_from(ops, Some(seed)) {
            Ok(()) => return Ok(()),
            Err(Anomaly::Phantom) => {}
            Err(other) => anomaly = other,
        }
    }
    Err(anomaly)
}

/// An operation that constrains the order, with its version worked out.
#[derive(Clone, Copy)]
struct Event {
    version: u64,
    value: u64,
    role: Role,
    span: Span,
    given_up: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// If uncertain it never ends, and so need never be placed.
    Write,
    Read,
    Stale,
}

fn decide_from(ops: &[Op], seed: Option<Event>) -> Result<(), Anomaly> {
    let (mut events, mut nil_reads) = resolve(ops, seed)?;
    events.sort_unstable_by_key(|event| (event.version, event.value));
    let (plain, rest) = events.split_at(events.partition_point(|event| event.version == 0));
    let versions: Vec<&[Event]> = rest.chunk_by(|a, b| a.version == b.version).collect();
    let deadlines = span::suffix_deadlines(versions.iter().map(|events| deadline(*events)));

    let unexplained = deadline(plain.iter().filter(|event| event.role == Role::Stale));
    plain::place(plain, deadlines[0].min(unexplained), &mut nil_reads)?;
    let mut orders = vec![Progress { unexplained, nil_reads: nil_reads.begun_by(0) }];
    for (events, &later) in versions.iter().zip(&deadlines[1..]) {
        orders = versioned::place(events, later, &orders, &nil_reads);
    }
    require(
        orders.iter().any(|it| it.unexplained.min(nil_reads.deadline_after(it.nil_reads)) == NEVER),
    )?;
    if ops.iter().any(|op| matches!(op.outcome, Outcome::Deleted | Outcome::GivenUp)) {
        lifetimes::judge(ops, &events)?;
    }
    Ok(())
}

/// Splits the operations into events and `GET`s of nil, and drops those that say nothing.
fn resolve(ops: &[Op], seed: Option<Event>) -> Result<(Vec<Event>, Waiting), Anomaly> {
    let event = |op: &Op, role, version| Event {
        version,
        value: op.value,
        role,
        span: op.into(),
        given_up: span::given_up(op),
    };
    let writes = ops.iter().filter(|op| op.may_have_written());
    let mut events: Vec<Event> =
        writes.map(|op| event(op, Role::Write, op.version)).chain(seed).collect();

    let mut versions = HashMap::new();
    for write in events.iter().filter(|write| write.value != NIL) {
        let earlier = versions.insert(write.value, write.version);
        if earlier.is_some_and(|version| version == 0 || version != write.version) {
            return Err(Anomaly::ReusedValue);
        }
    }

    let mut nil_reads = Vec::new();
    for op in ops {
        match (op.kind, op.outcome, op.value) {
            (Kind::Write, Outcome::Stale, _) => events.push(event(op, Role::Stale, op.version)),
            (Kind::Read, Outcome::Ok, NIL) => nil_reads.push(op.into()),
            (Kind::VersionedRead, Outcome::Ok, NIL) | (Kind::Write, Outcome::Absent, _) => {
                events.push(event(op, Role::Read, op.version));
            }
            (Kind::Read | Kind::VersionedRead, Outcome::Ok, value) => match versions.get(&value) {
                Some(&version) if op.kind == Kind::Read || op.version == version => {
                    events.push(event(op, Role::Read, version));
                }
                _ => return Err(Anomaly::Phantom),
            },
            _ => {}
        }
    }
    Ok((events, Waiting::new(nil_reads)))
}

fn deadline<'a>(events: impl IntoIterator<Item = &'a Event>) -> u64 {
    events.into_iter().map(|event| event.span.end).min().unwrap_or(NEVER)
}

fn require(holds: bool) -> Result<(), Anomaly> {
    if holds { Ok(()) } else { Err(Anomaly::NoOrder) }
}
