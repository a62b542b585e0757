//! Writes that are coordinated on a node with a replica, which has the last word on them.

use pawl_sim::script::Round::{Confirm, Store};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn a_write_caught_by_an_outage_blocks_no_read_if_its_decider_survives() {
    let (mut shard, _) = write_through(A, "new");
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[B]);
    shard.lose_messages();

    assert_eq!(shard.read(&[A, B]), value("old"));
    assert_eq!(shard.read(&[B, E]), None);
}

/// C, D and E are sent the same in both runs, so no rule of reading could let them answer.
#[test]
fn three_survivors_cannot_tell_a_write_that_was_acknowledged_from_one_that_is_not_in_force() {
    let (mut unfinished, write) = write_through(A, "new");
    unfinished.deliver(Store, &[A, C, D, E]);
    unfinished.deliver(Confirm, &[C, D, E]);
    let mut finished = unfinished.clone();
    finished.deliver(Confirm, &[A]);
    [&mut unfinished, &mut finished].into_iter().for_each(Script::lose_messages);
    let survivors = |shard: &Script| [C, D, E].map(|node| shard.reading(node));
    assert_eq!(survivors(&finished), survivors(&unfinished));

    assert!(finished.is_acknowledged(write));
    assert_eq!(finished.read(&[C, D, E]), None);
    assert_eq!(unfinished.read(&[C, D, E]), None);
    assert_eq!(unfinished.read(&[A, B]), value("old"));
}

/// A, C and E are one from each zone. They may only be cut off, and are a read quorum by themselves.
#[test]
fn two_replicas_and_all_the_notaries_cannot_tell_either() {
    let (mut unfinished, left) = (Script::with_notaries([0, 0, 1, 1, 2]), [B, D, N1, N2, N3]);
    unfinished.home = Some(A);
    let write = unfinished.begin_write(0, "new", &EVERYONE);
    unfinished.deliver(Store, &[N1, N2, N3, B, D, A, C]);
    unfinished.deliver(Confirm, &left);
    let mut finished = unfinished.clone();
    finished.deliver(Confirm, &[C, A]);
    [&mut unfinished, &mut finished].into_iter().for_each(Script::lose_messages);
    let survivors = |shard: &Script| (left.map(|node| shard.reading(node)), shard.reports(&left));
    assert_eq!(survivors(&finished), survivors(&unfinished));

    assert!(finished.is_acknowledged(write));
    assert_eq!(finished.read(&left), None);
    assert_eq!(unfinished.read(&left), None);
    assert_eq!(unfinished.read(&[A, C, E]), value("old"));
}

#[test]
fn the_decider_is_asked_last() {
    let (mut shard, write) = write_through(A, "new");
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[B, C, A, D]);
    assert_eq!(shard.read(&[A, B]), value("old"));

    shard.deliver(Confirm, &[A]);
    assert!(shard.is_acknowledged(write));
}

#[test]
fn a_round_fails_without_its_decider() {
    let (mut shard, write) = write_through(A, "new");
    shard.deliver(Store, &[B, C, D, E]);
    shard.deliver(Confirm, &[B, C, D, E]);

    assert!(!shard.is_acknowledged(write));
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn a_decider_need_not_have_flushed_and_remembers_through_its_witnesses() {
    let (mut shard, write) = write_through(A, "new");
    shard.stall_disk(A);
    shard.deliver(Store, &ALL);
    shard.deliver(Confirm, &[B, C, D, E, A]);
    assert!(shard.is_acknowledged(write));

    shard.lose_messages();
    assert_eq!(shard.read(&[A, B]), None);
    shard.restart(A, EMPTY);
    shard.recover(A, &[B, C]);
    assert_eq!(shard.read(&[A, B]), None);
    assert_eq!(shard.read(&ALL), value("new"));
}

#[test]
fn a_decider_that_has_not_flushed_is_not_one_of_the_write_quorum() {
    let (mut shard, write) = write_through(A, "new");
    shard.stall_disk(A);
    shard.deliver(Store, &ALL);
    shard.deliver(Confirm, &[B, C, D, A]);
    assert!(!shard.is_acknowledged(write));
}

#[test]
fn a_decider_that_lacks_the_record_is_left_out_of_a_new_round() {
    let (mut shard, write) = write_through(A, "new");
    shard.deliver(Store, &[B, C, D, E]);
    shard.deliver(Confirm, &[B, C, D, E, A]);
    assert!(!shard.is_acknowledged(write));

    shard.deliver(Confirm, &[B, C, D, E]);
    assert!(shard.is_acknowledged(write));
    shard.lose_messages();
    assert_eq!(shard.read(&[A, B]), None);
}

#[test]
fn a_node_whose_replica_is_recovering_still_writes() {
    let mut shard = Script::serving(5, 4);
    shard.restart(A, EMPTY);
    shard.home = Some(A);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
}

#[test]
fn one_decider_does_not_hide_the_write_of_another() {
    let (mut shard, first) = write_through(B, "first");
    shard.deliver(Store, &[B, C, D, E]);
    shard.deliver(Confirm, &[C, D, E, B]);
    assert!(shard.is_acknowledged(first));
    shard.lose_messages();

    shard.home = Some(A);
    shard.begin_write(0, "second", &ALL);
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[C]);
    shard.lose_messages();
    assert_eq!(shard.read(&[A, C]), None);
}

fn write_through(home: u16, value: &str) -> (Script, Job) {
    let mut shard = Script::serving(5, 4);
    shard.home = Some(home);
    let write = shard.begin_write(0, value, &ALL);
    (shard, write)
}
