//! Forgetting plain tombstones, while the shard serves and as its members recover.

use pawl_core::{Command, Entry, Failure, Key, NodeId, Operation, Outcome, Record, Test, Write};
use pawl_operator_core::{Goal, Step};
use pawl_sim::script::Round::{Read, Store};
use pawl_sim::script::*;

use crate::{ONE_BIG_RACK, WRITTEN, value};

pub const OTHER: &[u8] = b"other";
pub const ALL_BUT_E: [NodeId; 4] = [A, B, C, D];

pub fn put(shard: &mut Script, key: &[u8], value: Option<&str>, nodes: &[NodeId]) {
    let job = shard.submit(Operation::write(key, 0, value.map(str::as_bytes)));
    assert!(matches!(shard.finish(job, nodes), Outcome::Written { .. }));
}

pub fn get(shard: &mut Script, key: &[u8], nodes: &[NodeId]) -> Option<String> {
    let job = shard.submit(Operation::Read { key: Key::new(key) });
    let Outcome::Read(record) = shard.finish(job, nodes) else { panic!("a read was refused") };
    record.as_ref().and_then(Record::value).map(|it| String::from_utf8_lossy(it).into())
}

pub fn registers(shard: &Script, node: NodeId) -> u64 {
    shard.reports(&[node])[0].1.usage.registers
}

pub fn collect_among(shard: &mut Script, nodes: &[NodeId]) {
    for &node in nodes {
        shard.collect(node, &Vec::from_iter(nodes.iter().copied().filter(|&it| it != node)));
    }
}

/// Leaves a tombstone of some other key, whose counter is above those of the first few writes.
pub fn leave_a_high_tombstone(shard: &mut Script, nodes: &[NodeId]) {
    (0..5).for_each(|_| put(shard, b"gone", None, nodes));
}

/// E has missed the delete and still holds "old". The others have forgotten the key.
pub fn forgotten() -> Script {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.delete(0, &ALL_BUT_E), WRITTEN);
    collect_among(&mut shard, &ALL_BUT_E);
    assert_eq!(ALL.map(|node| registers(&shard, node)), [0, 0, 0, 0, 1]);
    shard
}

#[test]
fn a_tombstone_leaves_the_memory_and_the_disk_while_a_member_is_away() {
    let mut shard = forgotten();
    shard.restart(A, shard.disk(A));
    assert_eq!(registers(&shard, A), 0);
    shard.compact(A);
    assert!(shard.disk(A).iter().all(|it| matches!(it.1, Entry::Stamp(_))));
}

#[test]
fn a_read_takes_an_absent_key_for_a_tombstone() {
    assert_eq!(forgotten().read(&[A, E]), value("nil"));
}

#[test]
fn a_change_takes_an_absent_key_for_a_tombstone() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.delete(0, &[B, C, D, E]), WRITTEN);
    collect_among(&mut shard, &[B, C, D, E]);
    shard.home = Some(A);
    let value = Some(b"new"[..].into());
    let if_present = Command::PutIf { test: Test::Present, value, returns_old: false };
    let job = shard.submit(Write::of(KEY, 0, if_present).into());
    assert_eq!(shard.finish(job, &ALL), Outcome::Changed { count: 0, old: None });
    assert_eq!(shard.read(&ALL), crate::value("nil"));
}

#[test]
fn a_store_does_not_hide_that_its_key_was_absent() {
    let mut shard = forgotten();
    shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[A]);
    shard.lose_messages();
    assert_eq!(shard.read(&[A, E]), value("nil"));
    shard.wait(10_000_000);
    shard.recover(A, &[E]);
    assert_eq!(shard.read(&[A, E]), value("nil"));
}

#[test]
fn a_member_does_not_catch_up_on_a_deleted_value() {
    let mut shard = forgotten();
    shard.wait(10_000_000);
    shard.recover(A, &[E]);
    assert_eq!((registers(&shard, A), shard.read(&[A, E])), (0, value("nil")));
}

#[test]
fn equal_digests_do_not_hide_a_key_that_has_come_and_gone() {
    let mut shard = Script::serving(5, 3);
    put(&mut shard, OTHER, Some("deleted"), &[B, C, D]);
    put(&mut shard, OTHER, None, &[B, D, E]);
    shard.collect(B, &[D, E]);
    shard.home = Some(A);
    let read = shard.submit(Operation::Read { key: Key::new(OTHER) });
    shard.deliver(Read, &[A, B, C]);
    assert_eq!(shard.outcome(read), Some(&Outcome::Read(None)));
}

/// A forgets a tombstone by copying B, while a write with a lower counter is on its way.
fn assert_late_write_is_kept(meanwhile: impl Fn(&mut Script), stores: &[NodeId]) {
    let mut shard = Script::serving(5, 4);
    let late = shard.begin_change(Operation::write(OTHER, 0, Some(b"late")), &ALL);
    // A only copies the tombstone, so that only its horizon can stop the late write there.
    for time in [0, 1000] {
        let delete = shard.at_time(time).begin_change(Write::new(b"gone", 0, None), &[B, C, D, E]);
        assert!(shard.finish(delete, &[B, C, D, E]).is_success());
    }
    shard.wait(pawl_core::HEALING);
    shard.connect(&[A, B]);
    assert_eq!(registers(&shard, A), 2);
    shard.collect(A, &[B]);
    assert_eq!(registers(&shard, A), 1);
    meanwhile(&mut shard);
    let outcome = shard.finish(late, stores);
    let is_uncertain = outcome == Outcome::Failed(Failure::Uncertain);
    assert!(get(&mut shard, OTHER, &[A, C]) == value("late") || is_uncertain, "{outcome:?}");
}

#[test]
fn no_write_completes_below_a_horizon() {
    assert_late_write_is_kept(|_| {}, &[B, C, D, E]);
    assert_late_write_is_kept(|_| {}, &[A, C, D, E]);
}

#[test]
fn the_promise_behind_a_horizon_outlasts_a_restart() {
    let restart = |shard: &mut Script| {
        shard.restart(B, shard.disk(B));
        shard.recover(B, &[C, D]);
    };
    assert_late_write_is_kept(restart, &[B, C, D, E]);
}

#[test]
fn a_horizon_does_not_delete_a_write_that_its_member_missed() {
    let mut shard = Script::serving(5, 4);
    put(&mut shard, OTHER, Some("missed"), &[B, C, D, E]);
    leave_a_high_tombstone(&mut shard, &ALL);
    shard.collect(A, &[B]);
    assert_eq!(get(&mut shard, OTHER, &[A, B]), value("missed"));
}

#[test]
fn notaries_forget_too_but_give_no_promise() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    assert_eq!(shard.delete(0, &EVERYONE), WRITTEN);
    shard.collect(A, &NOTARIES);
    shard.collect(N1, &[D]);
    assert_eq!([A, N1].map(|node| registers(&shard, node)), [1, 1]);
    shard.collect(N1, &[D, E]);
    assert_eq!(registers(&shard, N1), 0);
}

#[test]
fn an_unsettled_tombstone_is_not_forgotten() {
    let mut shard = crate::changes::with_a_limit();
    let delete = shard.begin_change(Operation::write(KEY, 0, None), &ALL);
    shard.deliver_for(delete, Store, &[A]);
    shard.lose_messages();
    leave_a_high_tombstone(&mut shard, &ALL);
    shard.collect(A, &[B]);
    assert_eq!([shard.read(&[A, B]), shard.read(&[C, D])], [value("old"), value("old")]);
}

#[test]
fn a_versioned_tombstone_is_not_forgotten() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.delete(5, &ALL), WRITTEN);
    for goal in [Goal::Stop, Goal::Resume] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    leave_a_high_tombstone(&mut shard, &ALL);
    collect_among(&mut shard, &ALL);
    assert_eq!(registers(&shard, A), 1);
    assert_eq!(shard.write(3, "late", &ALL), Outcome::Stale { version: 5 });
}

#[test]
fn a_second_witness_does_not_bring_back_what_the_first_has_forgotten_nor_the_reverse() {
    for witnesses in [[A, E], [E, A]] {
        let mut shard = forgotten();
        shard.restart(B, EMPTY);
        shard.recover(B, &witnesses);
        assert_eq!(shard.read(&[B, E]), value("nil"));
    }
}

#[test]
fn a_transfer_begins_again_if_its_peer_forgets_a_key_meanwhile() {
    for witnesses in [[A, E], [E, A]] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.delete(0, &ALL_BUT_E), WRITTEN);
        shard.restart(B, EMPTY);
        shard.recover_one_page(B, &witnesses);
        shard.collect(A, &[C]);
        shard.recover(B, &witnesses);
        assert_eq!(shard.read(&[B, E]), value("nil"));
    }
}

#[test]
fn a_member_that_missed_a_delete_drops_the_value_though_the_others_are_back_at_an_old_digest() {
    let mut shard = Script::serving(5, 4);
    shard.connect(&ALL);
    put(&mut shard, OTHER, Some("deleted"), &ALL);
    put(&mut shard, OTHER, None, &ALL_BUT_E);
    collect_among(&mut shard, &ALL_BUT_E);
    for _ in 0..3 {
        shard.wait(10_000_000);
        shard.connect(&ALL);
    }
    assert_eq!(registers(&shard, E), 1);
}

#[test]
fn tombstones_go_though_a_wrong_clock_has_put_every_counter_ahead() {
    for is_resumed in [false, true] {
        let mut shard = Script::serving(5, 4);
        let job = shard.at_time(1 << 50).submit(Write::new(OTHER, 0, None).into());
        assert_eq!(shard.finish(job, &ALL), Outcome::Written { existed: false });
        shard.wait(1 << 50);
        collect_among(&mut shard, &ALL);
        shard.turn_clocks_back();
        if is_resumed {
            shard.operate(pawl_operator_core::Goal::Stop, &ALL);
            shard.operate(pawl_operator_core::Goal::Resume, &ALL);
        }
        assert_eq!(shard.delete(0, &ALL), WRITTEN);
        shard.collect(A, &[B]);
        assert_eq!(registers(&shard, A), 0);
    }
}

/// A delete's own promise was below a limit, but a new epoch begins with none.
#[test]
fn no_horizon_is_raised_until_a_limit_above_it_is_complete() {
    for (down, left) in [(&[E][..], 0), (&[D, E], 1)] {
        let mut shard = Script::serving(5, 4);
        shard.delete(0, &ALL);
        shard.operate(pawl_operator_core::Goal::Stop, &ALL);
        shard.operate(pawl_operator_core::Goal::Resume, &ALL);
        down.iter().for_each(|&node| shard.restart(node, shard.disk(node)));
        shard.collect(A, &[B]);
        assert_eq!(registers(&shard, A), left);
    }
}

#[test]
fn a_counter_that_is_far_ahead_spreads_to_no_later_epoch() {
    let mut shard = Script::serving(5, 4);
    for write in [Write::new(OTHER, 0, None), Write::new(KEY, 0, Some(b"ahead"))] {
        let job = shard.at_time(1 << 50).submit(write.into());
        assert!(shard.finish(job, &ALL).is_success());
    }
    shard.operate(pawl_operator_core::Goal::Stop, &ALL);
    shard.operate(pawl_operator_core::Goal::Resume, &ALL);
    collect_among(&mut shard, &ALL);
    assert_eq!((registers(&shard, A), shard.write(0, "new", &ALL)), (1, WRITTEN));
    assert!(shard.reading(A).unwrap().exposed.highest().counter < 1 << 40);
    assert_eq!(shard.read(&ALL), value("new"));
}
