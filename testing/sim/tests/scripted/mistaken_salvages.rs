//! A salvage is begun on the wrong disks.

use pawl_core::Goal::{Resume, Salvage, Stop};
use pawl_core::{Procedure, Record, Step, Tag};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::{WRITTEN, abandon_salvage, reset_to_version_1, value};

#[test]
fn a_salvage_that_is_redone_does_not_deliver_the_vouch_of_the_first() {
    let (mut shard, right) = on_the_wrong_disks();
    shard.withhold_vouch(&mut shard.procedure(Salvage), &ALL);

    shard.roll_back(&[A, B, C], &right);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[D, E]), value("two"));
}

#[test]
fn the_disks_of_a_mistaken_salvage_do_not_outrank_the_right_ones() {
    for true_disks in [&[A, B, C, D][..], &[B, C, D, E], &[A, B], &[C]] {
        let (mut shard, right) = on_the_wrong_disks();
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&ALL), value("one"));
        let mistaken = shard.disks();

        shard.roll_back(&ALL, &mistaken);
        shard.roll_back(true_disks, &right);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&[A, E]), value("two"));

        // Nor do they come back later.
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[A, B, C], &mistaken);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&[A, E]), value("two"));
    }
}

#[test]
fn a_salvage_that_was_abandoned_does_not_bring_back_a_version_that_was_reset() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(2, "two", &ALL), WRITTEN);
    let wrong = shard.disks();
    reset_to_version_1(&mut shard);
    let right = shard.disks();

    shard.roll_back(&ALL, &wrong);
    abandon_salvage(&mut shard);
    shard.roll_back(&[B, C, D, E], &right);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("reset"));
}

#[test]
fn a_lifted_reset_does_not_yield_to_the_higher_version_that_it_replaced() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(9, "nine", &ALL), WRITTEN);
    let before = shard.disks();
    let record = Record::new(KEY, Tag { version: 3, ..Tag::NONE }, Some(b"three"));
    shard.carry_on(&mut Procedure::reset(shard.membership(), 0, record), &ALL);
    shard.operate(Stop, &ALL);
    shard.operate(Resume, &ALL);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);

    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C], &before);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("three"));
}

#[test]
fn a_disk_of_a_mistaken_salvage_does_not_replace_the_right_ones_for_matching_a_stop() {
    let (mut shard, right) = on_the_wrong_disks();
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);

    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C, D], &right);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("two"));
}

/// Every replica has restarted with version 1. Also returns the disks that have version 2.
fn on_the_wrong_disks() -> (Script, Vec<Image>) {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(1, "one", &ALL), WRITTEN);
    let wrong = shard.disks();
    shard.operate(Stop, &ALL);
    shard.operate(Resume, &ALL);
    assert_eq!(shard.write(2, "two", &ALL), WRITTEN);
    let right = shard.disks();
    shard.roll_back(&ALL, &wrong);
    (shard, right)
}
