//! Histories of conditional writes and hashes that a reader can judge by eye.

use pawl_check::NIL;
use pawl_check::changes::{self, Call, Command, Held, Reply, Test};

const YES: Reply = Reply::Counted { count: 1, old: NIL };
const NO: Reply = Reply::Counted { count: 0, old: NIL };

#[test]
fn a_race_for_an_absent_key_has_exactly_one_winner() {
    for (first, second, passes) in
        [(YES, NO, true), (NO, YES, true), (YES, YES, false), (NO, NO, false)]
    {
        let race = [
            call(put_if(Test::Absent, 1), first, 0, 9),
            call(put_if(Test::Absent, 2), second, 1, 8),
        ];
        assert_eq!(is_linearizable(&race), passes);
    }
}

#[test]
fn overlapping_changes_of_a_hash_are_all_kept() {
    let set = |field, value| call(Command::SetField { field, value, overwrites: true }, YES, 0, 1);
    for (fields, passes) in [([1, 2, NIL], true), ([1, NIL, NIL], false), ([NIL, 2, NIL], false)] {
        assert_eq!(is_linearizable(&[set(0, 1), set(1, 2), read(Held::Hash(fields), 2)]), passes);
    }
}

#[test]
fn an_uncertain_change_may_land_late_but_only_once_and_a_refused_one_never() {
    let put =
        |at| call(Command::Put { version: 0, value: Held::String(1) }, Reply::Written, at, at);
    let swap = |reply| call(put_if(Test::Equals(1), 2), reply, 0, 1);
    let late =
        |reply| vec![swap(reply), put(2), read(Held::String(1), 3), read(Held::String(2), 4)];
    assert!(is_linearizable(&late(Reply::Uncertain)));
    assert!(!is_linearizable(&late(Reply::Refused)));
    assert!(!is_linearizable(
        &[late(Reply::Uncertain), vec![put(5), read(Held::String(2), 6)]].concat()
    ));
    assert!(!is_linearizable(&[swap(Reply::Uncertain), read(Held::String(2), 2)]));
}

#[test]
fn a_write_that_was_given_up_lands_before_every_later_one_or_never() {
    let held = |ended| call(put_if(Test::Always, 1), Reply::GivenUp, 0, ended);
    let seen = read(Held::String(1), 9);
    assert!(is_linearizable(&[held(1), read(Held::Nothing, 2), seen]));
    for (test, reply) in [(Test::Always, YES), (Test::Present, NO)] {
        let later = call(put_if(test, 2), reply, 3, 4);
        assert!(!is_linearizable(&[held(2), later, seen]));
        assert!(is_linearizable(&[held(3), later, seen]));
    }
    assert!(is_linearizable(&[held(2), call(put_if(Test::Equals(7), 2), NO, 3, 4), seen]));

    // Only the one that ended first can explain the first read, if the other is to explain the second.
    let (first, later) = (read(Held::String(1), 2), call(put_if(Test::Always, 2), YES, 3, 4));
    assert!(is_linearizable(&[held(5), held(1), first, later, seen]));
}

fn is_linearizable(calls: &[Call]) -> bool {
    changes::is_linearizable(calls).unwrap()
}

fn call(command: Command, reply: Reply, invoked_ns: u64, completed_ns: u64) -> Call {
    Call { command, reply, invoked_ns, completed_ns }
}

fn read(held: Held, at: u64) -> Call {
    call(Command::Read, Reply::Read(0, held), at, at)
}

fn put_if(test: Test, value: u64) -> Command {
    Command::PutIf { test, value: Held::String(value), returns_old: false }
}
