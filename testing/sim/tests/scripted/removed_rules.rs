//! Without the rule that it is named for, each of these runs ends with the write acknowledged and
//! a read at A and E that misses it.

use pawl_sim::script::Round::{Confirm, Store};
use pawl_sim::script::*;

use crate::assert_never_missed;

#[test]
fn a_store_reply_needs_a_confirm() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[A]);
    shard.restart(A, EMPTY);
    shard.recover(A, &[B, C]);
    shard.deliver(Store, &[B, C, D]);

    assert_never_missed(shard, write, &[A, E]);
}

#[test]
fn a_confirm_names_the_incarnation_that_stored() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[A]);
    shard.restart(A, EMPTY);
    shard.recover(A, &[B, C]);
    shard.deliver(Store, &[B, C, D]);
    shard.deliver(Confirm, &[B, C, D, A]);

    assert_never_missed(shard, write, &[A, E]);
}

#[test]
fn no_confirm_leaves_before_a_write_quorum_has_stored() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[A]);
    shard.deliver(Confirm, &[A]);
    shard.restart(A, EMPTY);
    shard.recover(A, &[B, C]);
    shard.deliver(Store, &[B, C, D]);
    shard.deliver(Confirm, &[B, C, D]);

    assert_never_missed(shard, write, &[A, E]);
}

#[test]
fn a_recovering_replica_is_no_witness() {
    let (mut shard, write) = write_under_way();
    let before = shard.disks();
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[A, B]);
    shard.roll_back(&[A, B], &before);
    shard.recover(A, &[B, E]);
    shard.deliver(Confirm, &[C, D]);

    assert!(shard.is_acknowledged(write));
    assert_never_missed(shard, write, &[A, E]);
}

#[test]
fn one_witness_is_too_few() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[A]);
    shard.restart(A, EMPTY);
    shard.recover(A, &[E]);
    shard.deliver(Confirm, &[B, C, D]);

    assert!(shard.is_acknowledged(write));
    assert_never_missed(shard, write, &[A, E]);
}

#[test]
fn recovery_exposes_what_it_finds() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[A]);
    shard.restart(A, EMPTY);
    shard.recover(A, &[B, E]);
    shard.deliver(Confirm, &[B, C, D]);

    assert!(shard.is_acknowledged(write));
    assert_never_missed(shard, write, &[A, E]);
}

#[test]
fn a_late_store_reply_cannot_join_a_confirm_round() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[A, B, C, D, E]);
    shard.deliver(Confirm, &[A, B, C, E]);
    assert!(!shard.is_acknowledged(write));

    // D has gone quiet, and E stands in for it only in a new round.
    shard.lose_messages();
    shard.retry(write);
    shard.deliver(Confirm, &[E, A, B]);
    assert!(!shard.is_acknowledged(write));
    shard.deliver(Confirm, &[C]);
    assert!(shard.is_acknowledged(write));
}

fn write_under_way() -> (Script, Job) {
    let mut shard = Script::serving(5, 4);
    let write = shard.begin_write(0, "new", &ALL);
    (shard, write)
}
