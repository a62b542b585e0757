//! A disk's stamps, and a replica that serves before its checkpoint has been written.

use pawl_core::{Entry, NodeId, Report};
use pawl_operator_core::{Goal, Step};
use pawl_sim::script::Round::Store;
use pawl_sim::script::*;

use crate::{WRITTEN, value};

fn report(shard: &Script, node: NodeId) -> Report {
    shard.reports(&[node])[0].1
}

fn recover_ahead_of_the_disk(shard: &mut Script, witnesses: &[NodeId]) {
    shard.restart(A, EMPTY);
    shard.defer_recovered_records(A);
    shard.recover(A, witnesses);
    assert!(shard.is_serving(A) && report(shard, A).is_disk_behind);
}

#[test]
fn a_disk_proves_its_epoch_only_if_no_entry_is_missing() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    let (epoch, mut disk) = (report(&shard, A).standing.serving_epoch(), shard.disk(A));
    shard.restart(A, disk.clone());
    assert_eq!(Some(report(&shard, A).disk_epoch), epoch);

    disk.remove(disk.iter().rposition(|it| matches!(it.1, Entry::Keep(_))).unwrap());
    shard.restart(A, disk);
    assert_eq!(report(&shard, A).disk_epoch, 0);

    // Nor does a checkpoint of what is left make it whole.
    shard.compact(A);
    shard.restart(A, shard.disk(A));
    assert_eq!(report(&shard, A).disk_epoch, 0);

    shard.connect(&ALL);
    shard.restart(A, shard.disk(A));
    assert_eq!(Some(report(&shard, A).disk_epoch), epoch);
}

#[test]
fn a_disk_that_is_behind_proves_nothing_until_its_checkpoint() {
    let mut shard = Script::serving(5, 4);
    recover_ahead_of_the_disk(&mut shard, &[B, C]);
    assert_eq!(shard.read(&[A, B]), value("old"));
    let early = shard.disk(A);
    shard.compact(A);
    assert!(!report(&shard, A).is_disk_behind);
    for (disk, is_proven) in [(shard.disk(A), true), (early, false)] {
        shard.restart(A, disk);
        assert_eq!(report(&shard, A).disk_epoch > 0, is_proven);
    }
}

#[test]
fn a_deferred_record_is_logged_before_its_store_is_answered() {
    let mut shard = Script::serving(5, 4);
    let write = shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[B, C]);
    recover_ahead_of_the_disk(&mut shard, &[B, C]);
    assert_eq!(shard.finish(write, &[A, B, C, D]), WRITTEN);
    shard.lose_messages();

    // A and E are a read quorum, and only A has acknowledged the write.
    shard.roll_back(&[A, E], &shard.disks());
    [B, C, D].into_iter().for_each(|node| shard.restart(node, EMPTY));
    assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("new"));
}

#[test]
fn a_stop_waits_for_a_disk_that_is_behind() {
    let mut shard = Script::serving(5, 4);
    recover_ahead_of_the_disk(&mut shard, &[B, C]);
    let mut stop = shard.procedure(Goal::Stop);
    assert_ne!(shard.carry_on(&mut stop, &[A, B, C, D]), Step::Done);
    shard.compact(A);
    assert_eq!(shard.carry_on(&mut stop, &[A, B, C, D]), Step::Done);
}
