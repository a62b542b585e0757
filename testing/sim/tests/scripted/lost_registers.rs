//! Bare tags, which the disks of an earlier release may hold.
//! A, B and C share a rack.

use pawl_core::{Entry, Failure, Key, NodeId, Operation, Outcome, Record};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Obstacle, Step};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::{ONE_BIG_RACK, WRITTEN, value};

const LOST: Outcome = Outcome::Failed(Failure::Lost);
const TRY_AGAIN: Outcome = Outcome::Failed(Failure::NoQuorum);
const ALL_BUT_E: [NodeId; 7] = [A, B, C, D, N1, N2, N3];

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
    shard.turn_clocks_back();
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
    shard.wait(10_000_000);
    shard.connect(&EVERYONE);

    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_resume_takes_a_value_from_any_disk_that_matches() {
    let (mut shard, history) = lose(1);
    assert_eq!(shard.operate(Stop, &EVERYONE), Step::Done);
    shard.roll_back(&EVERYONE, &history.lost);
    shard.roll_back(&[E], &history.written);
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_disk_with_the_tags_of_a_stop_and_not_its_values_does_not_resume_it() {
    let (mut shard, history) = lose(0);
    salvage_from(&mut shard, &history.written);
    assert_eq!(shard.operate(Stop, &EVERYONE), Step::Done);
    shard.roll_back(&EVERYONE, &history.lost);
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Blocked(Obstacle::NoMatchingDisk));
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
    shard.roll_back(&ALL, &history.before);
    shard.connect(&EVERYONE);
    let recovered = shard.disks();
    salvage_from(&mut shard, &recovered);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
}

#[test]
fn a_bare_tag_survives_compaction() {
    let (mut shard, _) = lose(0);
    ALL.into_iter().for_each(|node| shard.compact(node));
    let compacted = shard.disks();

    salvage_from(&mut shard, &compacted);
    assert_eq!(read(&mut shard, &EVERYONE), LOST);
    assert_eq!(crate::without_stamps(compacted[usize::from(A)].clone()).len(), 1);
}

#[test]
fn a_bare_tag_that_a_salvage_has_revived_yields_to_no_lower_version() {
    let (mut shard, history) = lose(5);
    salvage_from(&mut shard, &history.before);
    shard.write(3, "three", &EVERYONE);
    let lower_version = shard.disk(A);

    // This salvage revives version 5, and the next must not go back to version 3.
    salvage_from(&mut shard, &history.lost);
    let mut disks = shard.disks();
    disks[usize::from(A)] = lower_version;
    shard.roll_back(&EVERYONE, &disks);
    for mut salvage in [shard.procedure(Salvage), shard.salvage_with(crate::REDO, &EVERYONE)] {
        let mut shard = shard.clone();
        assert_eq!(shard.carry_on(&mut salvage, &EVERYONE), Step::Done);
        assert_eq!(read(&mut shard, &EVERYONE), LOST);
    }
}

/// The disks at each point on the way to a lost register.
struct History {
    before: Vec<Image>,
    written: Vec<Image>,
    lost: Vec<Image>,
}

/// Writes "new", and salvages from disks that have only its tag.
fn lose(version: u64) -> (Script, History) {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    assert_eq!(shard.write(version, "new", &EVERYONE), WRITTEN);
    let (written, mut lost) = (shard.disks(), shard.disks());
    for (_, entry) in lost.iter_mut().flatten() {
        if let Entry::Keep(record) = entry {
            *record = Record::without_value(record.key(), record.tag(), record.content());
        }
    }
    salvage_from(&mut shard, &lost);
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
