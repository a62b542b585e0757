//! A recovery or a move outbids the writes that are under way. Each must still learn its outcome, and never guess it.

use pawl_core::Write;
use pawl_operator_core::Mover;
use pawl_sim::script::Round::{Query, Store};
use pawl_sim::script::*;

use crate::changes::{LOST_THE_RACE, UNCERTAIN, YES, forget, race, run, set, swap, with_a_limit};
use crate::moves::{COMMITTED, JOINT, MOVED, NEW, NODES, PREPARING, X, Y, Z, moving};
use crate::tombstones::{collect_among, leave_a_high_tombstone};
use crate::{WRITTEN, value};

#[test]
fn a_plain_write_comes_just_before_a_blind_one_that_no_member_has_noted() {
    let (mut shard, slow) = with_an_outbid_write();
    assert_eq!(shard.at_time(1 << 30).write(0, "quick", &ALL), WRITTEN);
    assert_eq!(shard.finish(slow, &ALL), WRITTEN);
    assert_eq!(shard.read(&ALL), value("quick"));
}

/// The key was deleted before the write began.
#[test]
fn a_plain_write_does_not_come_just_before_a_horizon() {
    let mut shard = Script::serving(5, 4);
    shard.delete(0, &ALL);
    // Soon after a delete, the write would query again as a change, and have no attempt under way.
    forget(&mut shard);
    let slow = shard.begin_write(0, "slow", &ALL);
    leave_a_high_tombstone(&mut shard, &ALL);
    // The older tombstone goes first.
    (0..2).for_each(|_| collect_among(&mut shard, &ALL));
    let is_acknowledged = shard.finish(slow, &ALL).is_success();
    assert_eq!(shard.read(&ALL), value(if is_acknowledged { "slow" } else { "nil" }));
}

#[test]
fn a_plain_write_comes_just_before_the_first_version() {
    let (mut shard, slow) = with_an_outbid_write();
    assert_eq!(shard.write(7, "seven", &ALL), WRITTEN);
    assert_eq!(shard.finish(slow, &ALL), WRITTEN);
    assert_eq!(shard.read(&ALL), value("seven"));
}

#[test]
fn a_plain_write_waits_to_see_whether_the_first_version_is_completed() {
    for is_completed in [false, true] {
        let (mut shard, slow) = with_an_outbid_write();
        let seven = shard.begin_change(set(7, "seven"), &ALL);
        shard.deliver_for(seven, Store, if is_completed { &ALL } else { &[A] });
        shard.deliver_for(slow, Store, &ALL);
        shard.retry(slow);
        shard.deliver_for(slow, Query, &ALL);
        if is_completed {
            assert_eq!(shard.finish(seven, &ALL), WRITTEN);
        }
        assert_eq!(shard.finish(slow, &ALL), WRITTEN);
        assert_eq!(shard.read(&[D, E]), value(if is_completed { "seven" } else { "slow" }));
    }
}

/// The version hides that another change won.
#[test]
fn a_conditional_write_does_not_come_just_before_the_first_version() {
    let mut shard = Script::serving(5, 4);
    let loser = shard.begin_change(swap("old", "loser"), &ALL);
    assert_eq!(run(&mut shard, swap("old", "winner"), &ALL), YES);
    assert_eq!(shard.write(7, "seven", &ALL), WRITTEN);
    assert_eq!(shard.finish(loser, &ALL), UNCERTAIN);
}

/// C stays, but never took the winner. X recovered before it, and was away for the copy.
#[test]
fn a_replica_that_stays_in_a_move_does_not_say_who_won_before() {
    let mut shard = moving(&[B, C, X], &[], PREPARING);
    shard.announce(&NODES);
    shard.connect(&[A, B, C, X]);
    let [slow, quick] = race(&mut shard, &[A, B]);
    assert_eq!(shard.finish(quick, &[A, B]), WRITTEN);
    assert_eq!(shard.write(8, "eight", &[A, B]), WRITTEN);
    shard.lose_messages();
    shard.finish_move(&[A, B, C]);
    shard.announce(&NODES);
    shard.update(slow);
    assert_eq!(shard.finish(slow, &[C, X]), UNCERTAIN);
}

/// The new replicas cannot reach the old ones, and the notaries hold only a higher version.
#[test]
fn a_replica_that_has_copied_the_notaries_does_not_say_who_won_before() {
    let mut shard = moving(&NEW, &NOTARIES, PREPARING);
    shard.announce(&NODES);
    shard.connect(&NODES);
    let old = [A, B, C, N1, N2, N3];
    let [slow, quick] = race(&mut shard, &old);
    assert_eq!(shard.finish(quick, &old), WRITTEN);
    assert_eq!(shard.write(8, "eight", &old), WRITTEN);
    shard.lose_messages();
    let mut mover = Mover::new(0);
    while shard.move_on(&mut mover, &[&old, &[X, Y, Z, N1, N2, N3]]) {}
    assert_eq!(shard.membership().number(), MOVED);
    shard.update(slow);
    assert_eq!(shard.finish(slow, &NODES), UNCERTAIN);
}

#[test]
fn a_write_from_joint_learns_who_won_though_an_earlier_counter_was_higher() {
    let mut shard = moving(&NEW, &[], COMMITTED);
    shard.behind = Some(JOINT);
    assert!(run(shard.at_time(1000), of_another_key(), &NODES).is_success());
    shard.announce(&NODES);
    let [slow, quick] = race(&mut shard, &NODES);
    assert_eq!(shard.finish(quick, &NODES), WRITTEN);
    assert_eq!(run(&mut shard, set(8, "eight"), &NODES), WRITTEN);
    shard.lose_messages();
    shard.finish_move(&NODES);
    shard.update(slow);
    assert_eq!(shard.finish(slow, &[X, Y]), LOST_THE_RACE);
}

/// Both coordinators' clocks give the same counter.
#[test]
fn a_write_learns_who_won_though_its_first_bid_tied_with_a_forgotten_record() {
    let mut shard = Script::serving(5, 4);
    assert!(run(&mut shard, Write::new(b"limit", 1, None), &ALL).is_success());
    assert!(run(shard.at_time(1000), of_another_key(), &ALL).is_success());
    forget(&mut shard);
    let slow = shard.at_time(1000).begin_change(set(7, "slow"), &ALL);
    assert_eq!(run(&mut shard, set(7, "quick"), &ALL), WRITTEN);
    assert_eq!(run(&mut shard, set(8, "eight"), &ALL), WRITTEN);
    assert_eq!(shard.finish(slow, &ALL), LOST_THE_RACE);
}

/// Each took the winner in its earlier life.
#[test]
fn a_member_that_has_recovered_does_not_say_who_won_before() {
    let mut shard = Script::serving(5, 4);
    let [slow, quick] = race(&mut shard, &ALL);
    assert_eq!(shard.finish(quick, &ALL), WRITTEN);
    assert_eq!(shard.write(8, "eight", &ALL), WRITTEN);
    for node in ALL {
        shard.restart(node, EMPTY);
        shard.connect(&ALL);
    }
    assert_eq!(shard.finish(slow, &ALL), UNCERTAIN);
}

/// The write's stores are still on their way, and A and B will refuse them.
fn with_an_outbid_write() -> (Script, Job) {
    let mut shard = with_a_limit();
    let slow = shard.begin_write(0, "slow", &ALL);
    for node in [A, B] {
        shard.restart(node, EMPTY);
        shard.recover(node, &[C, D]);
    }
    (shard, slow)
}

fn of_another_key() -> Write {
    Write::new(b"other", 1, Some(b"value"))
}
