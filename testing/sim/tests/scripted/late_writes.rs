//! Writes of a node's own clients that were given up when only that node had stored them.

use pawl_core::{Command, Failure, Fields, Micros, Outcome, Test, Write};
use pawl_sim::script::Round::Store;
use pawl_sim::script::*;

use crate::changes::{NO, UNCERTAIN, forget, put_if, run, set};
use crate::tombstones::{OTHER, collect_among, put, registers};
use crate::{WRITTEN, value};

const OTHERS: [pawl_core::NodeId; 4] = [B, C, D, E];

fn give_up_at_a(shard: &mut Script, time: Micros, write: Write) {
    let job = shard.at_time(time).begin_change(write, &ALL);
    shard.deliver(Store, &[A]);
    shard.give_up(job);
    assert_eq!(shard.outcome(job), Some(&UNCERTAIN));
    shard.lose_messages();
}

/// A tries to finish what it holds, and B is the first to answer it.
fn mend(shard: &mut Script) -> Option<String> {
    let job = shard.submit(put_if(Test::Equals(b"no such value"[..].into()), "").into());
    shard.deliver_for(job, Round::Query, &[A, B]);
    shard.finish(job, &[A, B, C, D]);
    shard.read(&ALL)
}

fn release() -> Write {
    let test = Test::Equals(b"mine"[..].into());
    Write::of(KEY, 0, Command::PutIf { test, value: None, returns_old: false })
}

fn without_the_key() -> Script {
    let mut shard = Script::serving(5, 4);
    shard.delete(0, &ALL);
    collect_among(&mut shard, &ALL);
    assert_eq!(registers(&shard, A), 0);
    shard
}

#[test]
fn a_set_from_a_fast_clock_replaces_no_later_one() {
    for is_forgotten in [false, true] {
        let mut shard = Script::serving(5, 4);
        give_up_at_a(&mut shard, 1 << 50, set(0, "given up"));
        if is_forgotten {
            forget(&mut shard);
        }
        assert_eq!(run(&mut shard, set(0, "later"), &OTHERS), WRITTEN);
        assert_eq!(mend(&mut shard), value("later"));
    }
}

#[test]
fn no_write_outlives_a_later_one_that_found_nothing_to_remove() {
    let fields = Fields::new([(&b"field"[..], &b"mine"[..])]).unwrap();
    let grant = Write::of(KEY, 0, Command::SetFields { fields, overwrites: true });
    let revoke = Write::of(KEY, 0, Command::DeleteFields(vec![b"field"[..].into()]));
    for (first, later) in [(set(0, "mine"), release()), (grant, revoke)] {
        let mut shard = without_the_key();
        give_up_at_a(&mut shard, 0, first);
        assert_eq!(run(&mut shard, later, &OTHERS), NO);
        assert_eq!(mend(&mut shard), value("nil"));
    }
}

#[test]
fn nor_one_that_found_the_wrong_type() {
    let mut shard = Script::serving(5, 4);
    give_up_at_a(&mut shard, 0, set(0, "given up"));
    let revoke = Write::of(KEY, 0, Command::DeleteFields(vec![b"field"[..].into()]));
    assert_eq!(run(&mut shard, revoke, &OTHERS), Outcome::Failed(Failure::WrongType));
    assert_eq!(mend(&mut shard), value("old"));
}

#[test]
fn nor_a_delete_that_found_nothing_in_a_full_shard() {
    let mut shard = without_the_key();
    give_up_at_a(&mut shard, 0, set(0, "given up"));
    OTHERS.into_iter().for_each(|node| shard.fill_memory(node));
    assert_eq!(shard.delete(0, &OTHERS), Outcome::Written { existed: false });
    assert_eq!(mend(&mut shard), value("nil"));
}

/// A and B have not raised their horizons, so a query that they answer first finds the lock.
#[test]
fn a_horizon_hides_no_reservation() {
    let mut shard = without_the_key();
    give_up_at_a(&mut shard, 0, put_if(Test::Absent, "mine"));
    (0..9).for_each(|_| put(&mut shard, OTHER, None, &OTHERS));
    collect_among(&mut shard, &[C, D, E]);
    assert_eq!([B, C].map(|node| registers(&shard, node)), [1, 0]);

    assert_eq!(run(&mut shard, release(), &[C, D, E, B]), NO);
    (0..2).for_each(|_| _ = shard.sweep(A));
    assert!(registers(&shard, C) > 0, "nothing outranks the lock");
    assert_eq!(mend(&mut shard), value("nil"));
}
