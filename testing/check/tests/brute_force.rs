//! Holds the checker against a search of every order, on small random histories.

use std::collections::BTreeSet;

use pawl_check::changes::{self, Call, Command, Held, Reply};
use pawl_check::{History, Initial, Kind, NIL, Op, Outcome, check};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const HISTORIES: u64 = 100_000;
const TOP_VERSION: u64 = 3;
/// A value that no generated write carries.
const INHERITED: u64 = 99;

#[test]
fn agrees_on_registers_that_start_empty() {
    agree(Initial::Empty);
}

#[test]
fn agrees_on_registers_of_unknown_contents() {
    agree(Initial::Unknown);
}

#[test]
fn the_checker_of_changes_agrees_too() {
    (0..HISTORIES).into_par_iter().for_each(|seed| {
        let mut ops = generate(&mut StdRng::seed_from_u64(seed), Initial::Empty);
        ops.retain(|op| op.kind != Kind::Read);
        let verdict = changes::is_linearizable(&Vec::from_iter(ops.iter().map(as_call)));
        assert_eq!(verdict, Some(search(&ops, Initial::Empty)), "seed {seed}: {ops:#?}");
    });
}

/// With these two rules the checker may miss a wrong answer, but must never invent one.
#[test]
fn is_sound_and_misses_little_with_counts_and_writes_that_were_given_up() {
    for initial in [Initial::Empty, Initial::Unknown] {
        let judge = |seed| {
            let ops = generate_with(&mut StdRng::seed_from_u64(seed), initial, true);
            let passes = check(History { initial, ops: ops.clone() }).is_linearizable();
            let is_right = search(&ops, initial);
            assert!(passes || !is_right, "seed {seed}: {ops:#?}");
            let lax = ops.iter().map(|&op| match op.outcome {
                Outcome::Deleted | Outcome::Absent => Op { outcome: Outcome::Ok, ..op },
                Outcome::GivenUp => Op { outcome: Outcome::Uncertain, ..op },
                _ => op,
            });
            let is_otherwise_right = search(&Vec::from_iter(lax), initial);
            assert!(is_otherwise_right || !passes, "seed {seed}: {ops:#?}");
            (is_otherwise_right && !is_right).then_some(passes)
        };
        let wrong: Vec<bool> = (0..HISTORIES).into_par_iter().filter_map(judge).collect();
        let missed = wrong.iter().filter(|&&passes| passes).count();
        println!("{initial:?}: missed {missed} of {}", wrong.len());
        assert!(wrong.len() > 1000 && missed * 20 < wrong.len());
    }
}

fn agree(initial: Initial) {
    let accepted = (0..HISTORIES).into_par_iter().filter(|&seed| {
        let ops = generate(&mut StdRng::seed_from_u64(seed), initial);
        let verdict = check(History { initial, ops: ops.clone() });
        assert_eq!(verdict.is_linearizable(), search(&ops, initial), "seed {seed}: {ops:#?}");
        verdict.is_linearizable()
    });
    let accepted = accepted.count() as u64;
    assert!((HISTORIES / 5..HISTORIES * 4 / 5).contains(&accepted), "one-sided: {accepted}");
}

fn generate(rng: &mut StdRng, initial: Initial) -> Vec<Op> {
    generate_with(rng, initial, false)
}

/// Runs a true register, with overlapping operations, and then falsifies some of the answers.
/// If it `is_strict`, most deletes have counts and most uncertain writes were given up.
fn generate_with(rng: &mut StdRng, initial: Initial, is_strict: bool) -> Vec<Op> {
    let top_version = *[0, 1, TOP_VERSION].choose(rng).unwrap();
    let mut state = match initial {
        Initial::Empty => (0, NIL),
        Initial::Unknown => (rng.random_range(0..=top_version), INHERITED),
    };
    let mut states = vec![state];
    let slack = rng.random_range(1..10);
    let mut ops = Vec::new();
    for step in 0..rng.random_range(2..10) {
        let lies = rng.random_bool(0.3);
        let mut outcome = Outcome::Ok;
        let kind =
            *[Kind::Read, Kind::VersionedRead, Kind::Write, Kind::Write].choose(rng).unwrap();
        let (version, value) = if kind == Kind::Write {
            let version = rng.random_range(0..=top_version);
            let value = match version {
                _ if rng.random_bool(0.35) => NIL,
                0 => 100 + step,
                _ => 10 * version + rng.random_range(0..2),
            };
            states.push((version, value));
            let existed = state.1 != NIL;
            if version > state.0 || state.0 == 0 || state == (version, value) {
                state = (version, value);
            } else {
                outcome = Outcome::Stale;
            }
            if lies {
                outcome = *[Outcome::Ok, Outcome::Stale, Outcome::Refused].choose(rng).unwrap();
            } else if rng.random_bool(0.25) {
                outcome = Outcome::Uncertain;
            }
            if is_strict && rng.random_bool(0.8) {
                outcome = match (outcome, version, value) {
                    (Outcome::Ok, 0, NIL) if existed != rng.random_bool(0.2) => Outcome::Deleted,
                    (Outcome::Ok, 0, NIL) => Outcome::Absent,
                    (Outcome::Uncertain | Outcome::Refused, ..) => Outcome::GivenUp,
                    _ => outcome,
                };
            }
            (version, value)
        } else {
            let (version, value) = if lies { *states.choose(rng).unwrap() } else { state };
            (if kind == Kind::Read { 0 } else { version }, value)
        };
        let invoked_ns = (2 * step).saturating_sub(rng.random_range(0..slack));
        let completed_ns = 2 * step + rng.random_range(0..slack);
        ops.push(Op { key: 0, kind, outcome, version, value, invoked_ns, completed_ns });
    }
    ops
}

fn search(ops: &[Op], initial: Initial) -> bool {
    let shifted = ops.iter().filter(|op| op.outcome != Outcome::Refused).map(|op| Op {
        invoked_ns: op.invoked_ns + 1,
        completed_ns: op.completed_ns + 1,
        ..*op
    });
    let ops: Vec<Op> = shifted.collect();
    let from = |ops: &[Op]| extend(ops, 0, (0, NIL));
    if initial == Initial::Empty {
        return from(&ops);
    }
    let values: BTreeSet<u64> = ops.iter().map(|op| op.value).chain([NIL, 1]).collect();
    (0..=TOP_VERSION + 1).any(|version| {
        values.iter().any(|&value| {
            let (kind, outcome) = (Kind::Write, Outcome::Ok);
            let seed = Op { key: 0, kind, outcome, version, value, invoked_ns: 0, completed_ns: 0 };
            let reused =
                |op| may_write(op) && op.value == value && (op.version != version || version == 0);
            (value == NIL || !ops.iter().any(reused)) && from(&[&ops[..], &[seed]].concat())
        })
    })
}

/// Tries each operation that could come next, on a register that has this version and value.
fn extend(ops: &[Op], placed: u32, state @ (version, value): (u64, u64)) -> bool {
    let left = || ops.iter().enumerate().filter(|(index, _)| placed & 1 << index == 0);
    let due = left().filter(|(_, op)| !op.outcome.is_uncertain());
    let Some(deadline) = due.map(|(_, op)| op.completed_ns).min() else { return true };
    let is_shut_out = |held: &Op| {
        let mut before = ops.iter().enumerate().filter(|(index, _)| placed & 1 << index != 0);
        before.any(|(_, op)| {
            op.kind == Kind::Write && op.outcome.is_ok() && op.invoked_ns > held.completed_ns
        })
    };
    left().filter(|(_, op)| op.invoked_ns <= deadline).any(|(index, op)| {
        let (then, own) = (|state| extend(ops, placed | 1 << index, state), (op.version, op.value));
        let is_taken = op.version > version || version == 0 || own == state;
        match (op.kind, op.outcome) {
            (Kind::Read, _) => op.value == value && then(state),
            (Kind::VersionedRead, _) => own == state && then(state),
            (Kind::Write, Outcome::Stale) => !is_taken && then(state),
            (Kind::Write, Outcome::GivenUp) if op.version == 0 && is_shut_out(op) => false,
            (Kind::Write, Outcome::Deleted) if value == NIL => false,
            (Kind::Write, Outcome::Absent) if value != NIL => false,
            (Kind::Write, _) => is_taken && then(own),
        }
    })
}

fn as_call(&Op { kind, outcome, version, value, invoked_ns, completed_ns, .. }: &Op) -> Call {
    let value = if value == NIL { Held::Nothing } else { Held::String(value) };
    let put = Command::Put { version, value };
    let (command, reply) = match outcome {
        _ if kind != Kind::Write => (Command::Read, Reply::Read(version, value)),
        Outcome::Ok => (put, Reply::Written),
        Outcome::Stale => (put, Reply::Stale),
        Outcome::Refused => (put, Reply::Refused),
        Outcome::Uncertain => (put, Reply::Uncertain),
        _ => unreachable!("only a strict history has {outcome:?}"),
    };
    Call { command, reply, invoked_ns, completed_ns }
}

fn may_write(op: &Op) -> bool {
    op.kind == Kind::Write && (op.outcome.is_ok() || op.outcome.is_uncertain())
}
