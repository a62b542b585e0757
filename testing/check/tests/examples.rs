//! Histories that a reader can judge by eye, and one that only a fast checker can.

use pawl_check::Outcome::{Absent, Deleted, GivenUp, Ok, Refused, Stale, Uncertain};
use pawl_check::{Anomaly, History, Initial, Kind, NIL, Op, Outcome, check};

fn write(version: u64, value: u64, outcome: Outcome, invoked_ns: u64, completed_ns: u64) -> Op {
    Op { key: 7, kind: Kind::Write, outcome, version, value, invoked_ns, completed_ns }
}

fn read(value: u64, invoked_ns: u64, completed_ns: u64) -> Op {
    Op { kind: Kind::Read, ..write(0, value, Ok, invoked_ns, completed_ns) }
}

fn history(ops: &[Op]) -> History {
    History { initial: Initial::Empty, ops: ops.to_vec() }
}

fn passes(ops: &[Op]) -> bool {
    check(history(ops)).is_linearizable()
}

#[test]
fn an_uncertain_write_may_land_late_but_only_once() {
    let late = [write(0, 1, Uncertain, 0, 1), write(0, 2, Ok, 2, 3), read(2, 4, 5), read(1, 6, 7)];
    assert!(passes(&late));
    assert!(!passes(&[&late[..], &[read(2, 8, 9)]].concat()));
}

#[test]
fn a_write_that_was_given_up_replaces_no_later_one() {
    let (first, later) = (write(0, 9, Ok, 0, 1), write(0, 2, Ok, 6, 7));
    for value in [1, NIL] {
        let (held, seen) = (|outcome, end| write(0, value, outcome, 2, end), read(value, 8, 9));
        assert!(!passes(&[first, held(GivenUp, 3), later, seen]));
        assert!(passes(&[first, held(Uncertain, 3), later, seen]));
        assert!(passes(&[first, held(GivenUp, 6), later, seen]));
        assert!(passes(&[first, held(GivenUp, 3), read(9, 4, 5), seen]));
        assert!(passes(&[first, write(1, value, GivenUp, 2, 3), later, seen]));
    }
    assert!(!passes(&[write(0, 1, GivenUp, 0, 1), write(0, NIL, Absent, 2, 3), read(1, 4, 5)]));
}

#[test]
fn a_delete_counts_what_it_removed() {
    let (set, delete) = (write(0, 1, Ok, 0, 5), |outcome| write(0, NIL, outcome, 1, 4));
    assert!(passes(&[set, delete(Deleted), read(NIL, 6, 7)]));
    assert!(passes(&[set, delete(Absent), read(1, 6, 7)]));
    assert!(!passes(&[set, delete(Absent), read(NIL, 6, 7)]));
    assert!(!passes(&[set, delete(Deleted), read(1, 6, 7)]));
    assert!(passes(&[set, delete(Deleted), delete(Absent)]));
    assert!(!passes(&[set, delete(Deleted), delete(Deleted)]));
}

#[test]
fn a_file_of_release_0_4_1_is_read() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let numbers = [0u64, 1, 2, 3].map(u64::to_le_bytes).concat();
    let ops = [0, 1, 2, 3].map(|outcome| [&[7, 0, 0, 0, 2, outcome], &numbers[..]].concat());
    std::fs::write(&file, [&b"pawl history 1\n\0"[..], &ops.concat()].concat()).unwrap();
    let ops = [Ok, Refused, Stale, Uncertain].map(|outcome| write(0, 1, outcome, 2, 3));
    assert_eq!(History::load(file.path()).unwrap(), history(&ops));
}

#[test]
fn a_refused_write_is_never_read() {
    let verdict = check(history(&[write(0, 1, Refused, 0, 9), read(1, 2, 3)]));
    assert_eq!(verdict.counterexamples[0].anomaly, Anomaly::Phantom);
}

#[test]
fn a_deleted_value_stays_deleted_and_a_saved_one_is_not_nil() {
    let deleted = [write(0, 1, Ok, 0, 1), write(0, NIL, Ok, 2, 3)];
    assert!(passes(&[&deleted[..], &[read(NIL, 4, 5)]].concat()));
    assert!(!passes(&[&deleted[..], &[read(1, 4, 5)]].concat()));
    assert!(!passes(&[&deleted[..], &[write(0, 2, Ok, 4, 5), read(NIL, 6, 7)]].concat()));
}

#[test]
fn a_versioned_write_is_safe_to_send_again() {
    let first = write(1, 10, Ok, 0, 1);
    assert!(passes(&[first, write(1, 10, Ok, 2, 3), write(1, 11, Stale, 4, 5)]));
    assert!(!passes(&[first, write(1, 10, Stale, 2, 3)]));
    assert!(!passes(&[first, write(1, 11, Ok, 2, 3)]));
    assert!(!passes(&[first, write(2, 20, Ok, 2, 3), write(1, 10, Ok, 4, 5)]));
    assert!(!passes(&[first, write(0, 5, Ok, 2, 3)]));
}

#[test]
fn of_two_overlapping_values_for_a_version_one_wins() {
    let race = |first, second| [write(1, 10, first, 0, 9), write(1, 11, second, 1, 8)];
    assert!(passes(&race(Stale, Ok)) && !passes(&race(Ok, Ok)) && !passes(&race(Stale, Stale)));
    let seen = [&race(Uncertain, Uncertain)[..], &[read(11, 2, 3)]].concat();
    assert!(passes(&seen) && !passes(&[&seen[..], &[read(10, 4, 5)]].concat()));
}

#[test]
fn an_unknown_register_held_only_one_value() {
    let passes = |ops| check(History { initial: Initial::Unknown, ops }).is_linearizable();
    assert!(passes(vec![read(1, 0, 1), write(4, 40, Stale, 2, 3)]));
    assert!(!passes(vec![read(1, 0, 1), read(2, 2, 3)]));
    assert!(!passes(vec![write(0, 2, Ok, 0, 1), read(1, 2, 3)]));
}

#[test]
fn files_merge_with_an_allowance_for_their_clocks() {
    let folder = tempfile::tempdir().unwrap();
    let parts = [write(0, 1, Ok, 0, 100), read(NIL, 150, 160)].map(|op| {
        let path = folder.path().join("history");
        history(&[op]).save(&path).unwrap();
        History::load(&path).unwrap()
    });
    assert!(!check(History::merge(parts.clone(), 49)).is_linearizable());
    assert!(check(History::merge(parts, 50)).is_linearizable());
}

#[test]
fn a_torn_file_is_an_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    history(&[read(NIL, 0, 1)]).save(file.path()).unwrap();
    file.as_file().set_len(file.as_file().metadata().unwrap().len() - 1).unwrap();
    assert!(History::load(file.path()).is_err());
}

#[test]
fn one_stale_read_in_a_million_overlapping_operations_is_singled_out() {
    let mut value = NIL;
    let mut ops: Vec<Op> = (1..=1_000_000)
        .map(|step| {
            let (start, end) = (1000 + step - step % 499, 1000 + step + step % 503);
            if step % 20 != 0 {
                return read(value, start, end);
            }
            value = if step % 1000 == 0 { NIL } else { step };
            write(0, value, if step % 220 == 0 { Uncertain } else { Ok }, start, end)
        })
        .collect();
    assert!(passes(&ops));

    let stale = read(500_020, 700_000, 700_001);
    ops.push(stale);
    let verdict = check(history(&ops));
    let example = &verdict.counterexamples[0];
    assert!(example.ops.contains(&stale) && example.ops.len() <= 4, "{example}");
    assert!(example.loses_a_write(), "{example}");
}
