//! Replicas that recover from notaries of release 0.2, and so learn tags whose records they have yet to find.
//! A, B and C share a rack.

use pawl_core::Goal::{Resume, Salvage, Stop};
use pawl_core::{Failure, Key, NodeId, Obstacle, Operation, Outcome, Pull, Step};
use pawl_sim::Image;
use pawl_sim::script::Round::{Confirm, Store};
use pawl_sim::script::*;

use crate::{WRITTEN, abandon_salvage, value, with_old_notaries};

const LOST: Outcome = Outcome::Failed(Failure::Lost);
const TRY_AGAIN: Outcome = Outcome::Failed(Failure::NoQuorum);
const ALL_BUT_E: [NodeId; 7] = [A, B, C, D, N1, N2, N3];

#[test]
fn a_replica_finds_the_record_or_a_higher_one_on_its_own_disk() {
    let mut shard = with_old_notaries();
    shard.begin_write(0, "abandoned", &EVERYONE);
    shard.deliver(Store, &[D]);
    shard.lose_messages();
    shard.roll_back(&ALL, &shard.disks());
    shard.recover(A, &[N1, N2]);
    shard.recover(D, &[N1, N2]);

    assert_eq!(shard.read(&[A, N1, N2]), value("old"));
    assert!(shard.is_serving(D));
    assert_eq!(shard.reports(&[D])[0].1.lost, 0);
}

#[test]
fn a_replica_finds_the_record_on_the_disk_of_one_that_is_still_recovering() {
    let mut shard = with_old_notaries();
    shard.restart(A, EMPTY);
    shard.restart(B, shard.disk(B));
    shard.recover(A, &[B, N1, N2]);

    assert!(!shard.is_serving(B));
    assert_eq!(shard.read(&[A, N1, N2]), value("old"));
}

#[test]
fn a_higher_record_stands_in_for_a_bare_tag_but_only_as_unsettled() {
    let mut shard = with_old_notaries();
    shard.begin_write(0, "abandoned", &EVERYONE);
    shard.deliver(Store, &[D]);
    shard.lose_messages();
    shard.restart(D, shard.disk(D));
    shard.recover(D, &[N1, N2]);

    // Had the first read returned it, the second would have gone back.
    assert_eq!(shard.read(&[A, D]), None);
    assert_eq!(shard.read(&[A, E]), value("old"));
}

#[test]
fn honest_disks_that_have_kept_only_a_higher_record_lose_nothing() {
    let mut shard = with_old_notaries();
    shard.begin_write(0, "abandoned", &EVERYONE);
    shard.deliver(Store, &ALL);
    shard.lose_messages();
    shard.roll_back(&ALL, &shard.disks());
    shard.connect(&EVERYONE);

    assert_eq!(shard.read(&EVERYONE), value("abandoned"));
}

#[test]
fn a_higher_record_of_another_epoch_does_not_stand_in_for_a_bare_tag() {
    let mut shard = with_old_notaries();
    shard.write(2, "two", &EVERYONE);
    let old = shard.disks();
    stop_and_resume(&mut shard);
    shard.write(3, "three", &EVERYONE);
    let current = shard.disks();

    // An abandoned salvage lifts version 2 above version 3.
    shard.roll_back(&EVERYONE, &old);
    abandon_salvage(&mut shard);
    let spoilt = shard.disks();
    salvage_from(&mut shard, &current);

    shard.roll_back(&ALL, &spoilt);
    shard.connect(&EVERYONE);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
}

#[test]
fn a_deleted_key_is_never_lost() {
    let mut shard = with_old_notaries();
    let before = shard.disks();
    let delete = shard.submit(Operation::write(KEY, 0, None));
    assert_eq!(shard.finish(delete, &EVERYONE), WRITTEN);
    shard.roll_back(&ALL, &before);
    shard.connect(&EVERYONE);

    assert_eq!(shard.read(&[A, D]), value("nil"));
    assert!(!shard.pulls.iter().any(|pull| matches!(pull, Pull::Search(_))));
}

#[test]
fn a_read_is_told_lost_only_once_every_replica_has_been_heard() {
    let (mut shard, _) = lose(0);
    assert_eq!(read(&mut shard, &ALL_BUT_E), TRY_AGAIN);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
}

#[test]
fn a_write_is_told_lost_only_once_every_replica_has_been_heard() {
    let (mut shard, _) = lose(5);
    assert_eq!(shard.write(5, "new", &ALL_BUT_E), TRY_AGAIN);
    assert_eq!(shard.write(5, "new", &EVERYONE), LOST);
}

#[test]
fn a_write_ranks_above_a_bare_tag_and_mends_the_register() {
    let (mut shard, _) = lose(0);
    assert!(matches!(shard.write(0, "newer", &EVERYONE), Outcome::Written { .. }));
    assert_eq!(shard.read(&[A, D]), value("newer"));
}

#[test]
fn a_lost_versioned_register_needs_a_higher_version() {
    let (mut shard, _) = lose(5);
    for version in [0, 4, 5] {
        assert_eq!(shard.write(version, "new", &EVERYONE), LOST);
    }
    assert_eq!(shard.write(6, "six", &EVERYONE), WRITTEN);
    assert_eq!(shard.read(&[A, D]), value("six"));
}

#[test]
fn a_true_disk_that_returns_mends_the_other_replicas() {
    let (mut shard, history) = lose(0);
    shard.roll_back(&[E], &history.written);
    shard.connect(&EVERYONE);

    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_store_of_the_very_record_mends_a_bare_tag_and_is_flushed_before_its_reply() {
    let mut shard = with_old_notaries();
    let before = shard.disks();
    let slow = shard.begin_write(1, "new", &EVERYONE);
    shard.deliver(Store, &[A]);
    // A second copy of the write finishes the record of the first, and then every disk forgets it.
    assert_eq!(shard.write(1, "new", &EVERYONE), WRITTEN);
    shard.roll_back(&ALL, &before);
    shard.connect(&EVERYONE);

    shard.stall_disk(E);
    shard.deliver(Store, &[D, E, N1, N2]);
    shard.deliver(Confirm, &[D, E, N1, N2]);
    assert!(!shard.is_acknowledged(slow));
    assert_eq!(shard.read(&[D, E]), value("new"));
}

#[test]
fn a_bare_tag_is_passed_on_to_a_recovering_replica() {
    let (mut shard, history) = lose(0);
    shard.roll_back(&[A, D], &history.before);
    shard.connect(&ALL);

    assert!(shard.is_serving(A) && shard.is_serving(D));
    assert_eq!(shard.read(&[A, D]), None);
}

#[test]
fn a_bare_tag_is_kept_by_a_stop() {
    let (mut shard, _) = lose(0);
    shard.operate(Stop, &EVERYONE);
    shard.operate(Resume, &EVERYONE);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);

    stop_and_resume(&mut shard);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
}

#[test]
fn a_bare_tag_is_logged() {
    let (mut shard, history) = lose(0);
    salvage_from(&mut shard, &history.lost);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
}

#[test]
fn a_bare_tag_survives_compaction() {
    let (mut shard, _) = lose(0);
    ALL.into_iter().for_each(|node| shard.compact(node));
    let compacted = shard.disks();

    salvage_from(&mut shard, &compacted);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
    assert_eq!(compacted[usize::from(A)].len(), 1);
}

#[test]
fn a_salvage_lifts_a_bare_tag() {
    let (mut shard, history) = lose(5);
    salvage_from(&mut shard, &history.before);
    shard.write(3, "three", &EVERYONE);
    let lower_version = shard.disk(A);

    // This salvage revives version 5, and the next must not go back to version 3.
    salvage_from(&mut shard, &history.lost);
    let mut disks = shard.disks();
    disks[usize::from(A)] = lower_version;
    salvage_from(&mut shard, &disks);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
}

#[test]
fn a_true_disk_mends_a_bare_tag_that_a_salvage_lifted() {
    let (mut shard, history) = lose(5);
    stop_and_resume(&mut shard);
    let disks = shard.disks();
    salvage_from(&mut shard, &disks);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);

    shard.roll_back(&[E], &history.written);
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_bare_tag_that_an_abandoned_salvage_lifted_is_lowered() {
    let (mut shard, history) = lose(2);
    stop_and_resume(&mut shard);
    shard.write(3, "three", &EVERYONE);
    crate::reset_to_version_1(&mut shard);
    let mut disks = shard.disks();

    shard.roll_back(&EVERYONE, &history.lost);
    abandon_salvage(&mut shard);
    disks[usize::from(A)] = shard.disk(A);
    salvage_from(&mut shard, &disks);
    assert_eq!(shard.read(&EVERYONE), value("reset"));
}

#[test]
fn a_stop_refuses_to_leave_out_a_replica_while_a_register_is_lost() {
    let (mut shard, _) = lose(0);
    assert_eq!(shard.operate(Stop, &ALL_BUT_E), Step::Blocked(Obstacle::LostRegisters));
    assert!(shard.is_serving(A));
}

#[test]
fn a_stop_waits_for_a_recovering_replica_while_a_register_is_lost() {
    let (mut shard, history) = lose(0);
    shard.roll_back(&[E], &history.written);
    assert_eq!(shard.next_orders(&mut shard.procedure(Stop), &EVERYONE), []);

    stop_and_resume(&mut shard);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

/// The disks at each point on the way to a lost register.
struct History {
    before: Vec<Image>,
    written: Vec<Image>,
    lost: Vec<Image>,
}

/// Writes "new", and rolls all five replicas back to "old". The notaries remember its tag.
fn lose(version: u64) -> (Script, History) {
    let mut shard = with_old_notaries();
    let before = shard.disks();
    assert_eq!(shard.write(version, "new", &EVERYONE), WRITTEN);
    let written = shard.disks();
    shard.roll_back(&ALL, &before);
    shard.connect(&EVERYONE);
    let lost = shard.disks();
    (shard, History { before, written, lost })
}

fn read(shard: &mut Script, nodes: &[NodeId]) -> Outcome {
    let read = shard.submit(Operation::Read { key: Key::new(KEY) });
    shard.finish(read, nodes)
}

/// Every member restarts in between.
fn stop_and_resume(shard: &mut Script) {
    assert_eq!(shard.operate(Stop, &EVERYONE), Step::Done);
    shard.roll_back(&EVERYONE, &shard.disks());
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
}

fn salvage_from(shard: &mut Script, disks: &[Image]) {
    shard.roll_back(&EVERYONE, disks);
    assert_eq!(shard.operate(Salvage, &EVERYONE), Step::Done);
}
