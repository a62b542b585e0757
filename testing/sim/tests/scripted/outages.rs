//! The failures that Pawl was built for.

use pawl_core::{Failure, Key, NodeId, Operation, Outcome, ShardState};
use pawl_sim::script::Round::{Confirm, Retract, Store};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn a_write_on_three_survives_two_rollbacks() {
    let mut shard = Script::serving(5, 3);
    let before = shard.disks();
    assert_eq!(shard.write(0, "new", &[A, B, C]), WRITTEN);
    shard.roll_back(&[A, B], &before);

    // C, the one fresh replica, is paused. The other four all hold "old".
    shard.connect(&[A, B, D, E]);
    assert_eq!(shard.read(&[A, B, D, E]), None);

    shard.connect(&ALL);
    assert_eq!(shard.read(&[A, D, E]), value("new"));
    assert_eq!(shard.read(&[B, D, E]), value("new"));
}

#[test]
fn a_write_on_four_survives_three_rollbacks() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
    shard.roll_back(&[A, B, C], &before);

    // D, the one fresh replica, is paused. The other four all hold "old".
    shard.connect(&[A, B, C, E]);
    assert_eq!(shard.read(&[A, B, C, E]), None);

    shard.connect(&ALL);
    for rebuilt in [A, B, C] {
        assert_eq!(shard.read(&[rebuilt, E]), value("new"));
    }
}

#[test]
fn two_survivors_of_a_rack_event_answer_reads_and_rebuild_the_rest() {
    let mut shard = Script::serving(5, 4);
    shard.write(0, "new", &[A, B, C, D]);
    [A, B, C].into_iter().for_each(|node| shard.restart(node, EMPTY));

    assert_eq!(shard.state(), ShardState::ReadOnly);
    assert_eq!(shard.read(&ALL), value("new"));
    assert_eq!(shard.write(0, "refused", &ALL), Outcome::Failed(Failure::NoQuorum));

    shard.connect(&ALL);
    assert_eq!(shard.state(), ShardState::Serving);
    [D, E].into_iter().for_each(|node| shard.restart(node, EMPTY));
    assert_eq!(shard.read(&[A, B]), value("new"));
}

#[test]
fn in_a_rack_event_only_a_write_caught_between_confirm_and_settle_blocks_reads() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &ALL);
    assert_eq!(shard.read(&[D, E]), value("old"));

    shard.deliver(Confirm, &[A, B, C, D]);
    shard.lose_messages();
    assert_eq!(shard.read(&[D, E]), None);
    assert_eq!(shard.read(&ALL), value("new"));
}

#[test]
fn a_write_that_was_only_stored_blocks_reads_once_two_of_its_three_holders_have_recovered() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[A, B, C]);
    shard.lose_messages();

    // D and E are down. For all that B and C know after a restart, they had confirmed the write.
    restart_and_recover(&mut shard, B, &[A, C]);
    assert_eq!(shard.read(&[A, B, C]), value("old"));
    restart_and_recover(&mut shard, C, &[A, B]);
    assert_eq!(shard.read(&[A, B, C]), None);
    assert_eq!(shard.read(&[A, B, C, D]), value("old"));
}

#[test]
fn with_notaries_a_write_that_was_only_stored_blocks_no_read_until_two_of_them_restart_too() {
    let mut shard = Script::with_notaries([0, 1, 2, 3, 4]);
    let survivors = [A, B, C, N1, N2, N3];
    shard.begin_write(0, "new", &EVERYONE);
    shard.deliver(Store, &survivors);
    shard.lose_messages();

    restart_and_recover(&mut shard, B, &[A, C]);
    restart_and_recover(&mut shard, C, &[A, B]);
    assert_eq!(shard.read(&survivors), value("old"));

    restart_and_recover(&mut shard, N1, &[N2, N3]);
    assert_eq!(shard.read(&survivors), value("old"));
    restart_and_recover(&mut shard, N2, &[N1, N3]);
    assert_eq!(shard.read(&survivors), None);
}

#[test]
fn a_coordinator_that_outlives_the_rack_frees_the_register_when_it_gives_up() {
    let mut shard = Script::serving(5, 4);
    let write = shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[A, B, D, E]);
    shard.deliver(Confirm, &[D, E]);
    assert_eq!(shard.read(&[D, E]), None);

    assert_eq!(shard.finish(write, &[D, E]), Outcome::Failed(Failure::Uncertain));
    assert_eq!(shard.read(&[D, E]), value("old"));
}

#[test]
fn a_read_that_gives_up_finishing_a_write_frees_the_replicas_that_it_reached() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[A]);
    shard.lose_messages();

    let read = begin_finishing_read(&mut shard);
    shard.deliver(Store, &[A, B, D, E]);
    shard.deliver(Confirm, &[D, E]);
    assert_eq!(shard.read(&[D, E]), None);

    shard.give_up(read);
    shard.deliver(Retract, &[D, E]);
    assert_eq!(shard.read(&[D, E]), value("old"));
}

#[test]
fn a_retraction_leaves_alone_another_attempt_at_the_same_record() {
    let mut shard = Script::serving(5, 4);
    let write = shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[A, B]);
    shard.lose_messages();

    let read = begin_finishing_read(&mut shard);
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[A, B, C, D]);
    assert!(matches!(shard.outcome(read), Some(Outcome::Read(_))));

    shard.lose_messages();
    shard.give_up(write);
    shard.deliver(Retract, &ALL);
    assert_eq!(shard.read(&[A, E]), None);
    assert_eq!(shard.read(&ALL), value("new"));
}

#[test]
fn a_fourth_restart_during_recovery_halts_the_shard() {
    let mut shard = Script::serving(5, 4);
    let disks = shard.disks();
    shard.roll_back(&[A, B, C], &disks);
    shard.connect(&[A, B, C]);
    assert_eq!(shard.state(), ShardState::ReadOnly);

    shard.roll_back(&[D], &disks);
    assert_eq!(shard.state(), ShardState::Unavailable);
    shard.connect(&ALL);
    assert_halted(&mut shard);
}

#[test]
fn replicas_that_have_not_yet_looked_for_witnesses_do_not_say_halted() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.write(0, "refused", &ALL), Outcome::Failed(Failure::NoQuorum));
}

#[test]
fn a_shard_that_is_reported_halted_stays_so() {
    let mut shard = Script::serving(5, 4);
    shard.restart(A, EMPTY);
    shard.recover_halfway(A, &[B, C]);
    [B, C, D].into_iter().for_each(|node| shard.restart(node, EMPTY));
    shard.wait(10_000_000);
    shard.connect(&[A, B, C, D]);
    assert_eq!(shard.state(), ShardState::Halted);

    // A has heard from B's last life, and E would make two.
    shard.connect(&ALL);
    assert_halted(&mut shard);
}

#[test]
fn five_matching_old_disks_are_not_believed() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    shard.write(0, "new", &ALL);
    shard.roll_back(&ALL, &before);
    shard.connect(&ALL);
    assert_halted(&mut shard);
}

#[test]
fn five_empty_disks_are_not_a_new_shard() {
    let mut shard = Script::serving(5, 4);
    ALL.into_iter().for_each(|node| shard.restart(node, EMPTY));
    shard.connect(&ALL);
    assert_halted(&mut shard);
}

#[test]
fn a_deleted_key_stays_deleted() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    let delete = shard.submit(Operation::write(KEY, 0, None));
    assert_eq!(shard.finish(delete, &[A, B, C, D]), WRITTEN);
    shard.roll_back(&[A, B, C], &before);
    shard.connect(&ALL);
    assert_eq!(shard.read(&[A, E]), value("nil"));
}

fn restart_and_recover(shard: &mut Script, node: NodeId, witnesses: &[NodeId]) {
    shard.restart(node, shard.disk(node));
    shard.recover(node, witnesses);
}

/// A read that hears from A and B, finds a write exposed, and leaves its own stores in flight.
fn begin_finishing_read(shard: &mut Script) -> Job {
    let read = shard.begin_read();
    shard.deliver(Round::Read, &[A, B]);
    read
}

#[track_caller]
fn assert_halted(shard: &mut Script) {
    assert_eq!(shard.state(), ShardState::Halted);
    let read = shard.submit(Operation::Read { key: Key::new(KEY) });
    assert_eq!(shard.finish(read, &ALL), Outcome::Failed(Failure::Halted));
    assert_eq!(shard.write(0, "refused", &ALL), Outcome::Failed(Failure::Halted));
}
