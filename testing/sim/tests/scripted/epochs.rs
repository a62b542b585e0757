//! What a vouch did not see must stay harmless, whenever it turns up.

use pawl_core::{Entry, Record, ShardState, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Obstacle, Procedure, Step};
use pawl_sim::script::Round::Store;
use pawl_sim::script::*;

use crate::{WRITTEN, abandon_salvage, redo_salvage, value};

#[test]
fn an_unseen_record_never_replaces_a_write_made_after_the_vouch() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    shard.write(9, "lost", &ALL);
    let hidden = shard.disks();
    shard.roll_back(&ALL, &before);
    shard.operate(Salvage, &ALL);
    assert_eq!(shard.write(2, "new", &ALL), WRITTEN);

    shard.roll_back(&[A, B, C], &hidden);
    shard.roll_back(&[D, E], &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("new"));
}

/// Every salvage here is within the static bound.
#[test]
fn a_revived_version_is_not_undone_by_the_next_salvage() {
    let mut shard = strays_in_two_epochs();

    shard.roll_back(&ALL, &shard.disks());
    crate::redo_among(&mut shard, &[B, C, D, E]);
    assert_eq!(shard.read(&[B, C]), value("five"));
    assert_either_salvage_keeps_five(shard);
}

#[test]
fn a_salvage_that_was_abandoned_past_the_bound_does_not_spoil_the_next() {
    for lifted in [&[A][..], &[A, B, C]] {
        let mut shard = Script::serving(5, 4);
        shard.write(2, "two", &ALL);
        let old = shard.disks();
        shard.write(3, "three", &[A, B, C, D]);
        shard.operate(Stop, &[A, B, C, D]);
        shard.operate(Resume, &[A, B, C, D]);
        let current = shard.disks();

        shard.roll_back(&ALL, &old);
        abandon_salvage(&mut shard);
        let spoilt = shard.disks();
        shard.roll_back(&ALL, &current);
        shard.roll_back(lifted, &spoilt);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&[A, B]), value("three"));
    }
}

#[test]
fn a_version_that_a_redo_took_stands_though_another_salvage_is_abandoned() {
    let mut shard = strays_in_two_epochs();
    let stray = shard.disks();

    shard.roll_back(&ALL, &shard.disks());
    crate::redo_among(&mut shard, &[B, C, D, E]);
    shard.operate(Stop, &[B, C, D, E]);
    shard.operate(Resume, &[B, C, D, E]);
    assert_eq!(shard.read(&[B, C]), value("five"));

    shard.roll_back(&ALL, &shard.disks());
    abandon_salvage(&mut shard);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A], &stray);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("five"));
}

#[test]
fn a_planned_stop_can_be_resumed_after_a_salvage_was_abandoned() {
    let mut shard = Script::serving(5, 4);
    shard.write(2, "two", &ALL);
    let other = Record::new(b"other", Tag::NONE, None);
    shard.carry_on(&mut Procedure::reset(shard.membership(), 0, other), &ALL);
    shard.operate(Stop, &ALL);

    // Each disk has lost one of the two registers, so only their union is what was stopped.
    for (node, mut disk) in ALL.into_iter().zip(shard.disks()) {
        disk.retain(|(_, it)| matches!(it, Entry::Keep(it) if (it.key() == KEY) == (node == A)));
        shard.restart(node, disk);
    }
    abandon_salvage(&mut shard);
    // An earlier release would have lifted version 2 on every disk, so none matches until a fence has lowered it.
    for (node, mut disk) in ALL.into_iter().zip(shard.disks()) {
        let two = disk.iter().find_map(|(_, it)| match it {
            Entry::Keep(record) if record.tag().version == 2 => {
                Some(record.lifted(shard.ledger.last_ballot()))
            }
            _ => None,
        });
        disk.push((0, Entry::Keep(two.unwrap())));
        shard.restart(node, disk);
    }
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("two"));
}

#[test]
fn a_resume_does_not_go_back_behind_the_last_vouch() {
    resume_behind_the_last_vouch([2, 3]);
    resume_behind_the_last_vouch([0, 0]);
}

/// `versions` are of a write in each of two epochs. The salvages are within the static bound.
fn resume_behind_the_last_vouch(versions: [u64; 2]) {
    let mut shard = Script::serving(5, 4);
    shard.home = Some(C);
    let first = shard.begin_write(versions[0], "two", &ALL);
    shard.finish(first, &ALL);
    abandon_on(&mut shard, E, 5, "five");
    shard.operate(Stop, &[A, B, C, D]);
    let stale = shard.reports(&[A]);

    // Only C and D open the second epoch. The write counts on the others without asking them.
    let vouch = shard.withhold_vouch(&mut shard.procedure(Resume), &[A, B, C, D]);
    shard.obey(&vouch, &[C, D]);
    shard.after = Some(first);
    abandon_on(&mut shard, D, versions[1], "three");
    shard.roll_back(&[B, C, D], &shard.disks());

    // A and E remember the first epoch, and A's report hides that it waits for the vouch.
    let (mut resume, reached) = (shard.procedure(Resume), [A, B, C, E]);
    let reports = [stale, shard.reports(&[B, C, E])].concat();
    if let Step::Send(fences) = resume.step(&mut shard.ledger, &reports) {
        shard.obey(&fences, &reached);
        shard.carry_on(&mut resume, &reached);
    }
    assert_ne!(shard.state(), ShardState::Serving);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert!([value("two"), value("three")].contains(&shard.read(&[B, C])));
}

fn assert_either_salvage_keeps_five(mut shard: Script) {
    shard.roll_back(&ALL, &shard.disks());
    let mut redone = shard.clone();
    shard.operate(Salvage, &ALL);
    assert_eq!(shard.read(&[B, C]), value("five"));
    redo_salvage(&mut redone);
    assert_eq!(redone.read(&[B, C]), value("five"));
}

/// Only E holds version 5, of the first epoch, and only A version 3, of the second, which a salvage opened.
fn strays_in_two_epochs() -> Script {
    let mut shard = Script::serving(5, 4);
    abandon_on(&mut shard, E, 5, "five");
    shard.roll_back(&ALL, &shard.disks());
    shard.operate(Salvage, &[A, B, C, D]);
    abandon_on(&mut shard, A, 3, "three");
    shard
}

#[test]
fn a_replica_left_in_an_old_epoch_does_not_make_up_a_read_quorum() {
    // The read may meet the old epoch first or second.
    for [first, second] in [[A, E], [E, A]] {
        let mut shard = Script::serving(5, 4);
        abandon_on(&mut shard, E, 0, "abandoned");
        shard.operate(Stop, &[A, B, C, D]);
        shard.operate(Resume, &[A, B, C, D]);
        assert!(shard.is_serving(E));

        let read = shard.submit(pawl_core::Operation::Read { key: pawl_core::Key::new(KEY) });
        shard.retry(read);
        shard.deliver(Round::Read, &[first, second]);
        assert_eq!(shard.outcome(read), None);
    }
}

#[test]
fn a_replica_left_in_an_old_epoch_neither_stores_nor_witnesses_for_the_new() {
    let mut shard = Script::serving(5, 4);
    shard.operate(Stop, &[A, B, C, D]);
    shard.operate(Resume, &[A, B, C, D]);

    let write = shard.begin_change(crate::changes::set(0, "new"), &[A, B, C, D]);
    shard.finish(write, &[A, B, C, E]);
    assert!(!shard.is_acknowledged(write));

    shard.restart(A, EMPTY);
    shard.recover(A, &[B, E]);
    assert!(!shard.is_serving(A));

    shard.wait(10_000_000);
    shard.connect(&ALL);
    assert_eq!(shard.write(0, "newer", &[A, B, C, E]), WRITTEN);
}

#[test]
fn survivors_of_two_epochs_are_a_halted_shard() {
    let mut shard = Script::serving(5, 4);
    shard.operate(Stop, &[A, B, C, D]);
    shard.operate(Resume, &[A, B, C, D]);
    shard.roll_back(&[A, B, C], &shard.disks());
    shard.connect(&ALL);

    assert_eq!(shard.state(), ShardState::Halted);
}

#[test]
fn a_stop_takes_off_a_disk_what_no_witness_has() {
    let mut shard = Script::serving(5, 4);
    abandon_on(&mut shard, A, 0, "abandoned");
    shard.roll_back(&[A], &shard.disks());
    shard.recover(A, &[B, C]);
    shard.operate(Stop, &ALL);

    // A's disk is the only one left, and must match the digest.
    shard.roll_back(&[A], &shard.disks());
    [B, C, D, E].into_iter().for_each(|node| shard.restart(node, EMPTY));
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("old"));
}

#[test]
fn a_resume_rewrites_nothing() {
    let mut shard = Script::serving(5, 4);
    shard.write(1, "one", &ALL);
    let disks = shard.disks();
    for _ in 0..2 {
        shard.operate(Stop, &ALL);
        shard.roll_back(&ALL, &shard.disks());
        assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    }
    let changes = |disks: Vec<_>| Vec::from_iter(disks.into_iter().map(crate::without_stamps));
    assert_eq!(changes(shard.disks()), changes(disks));
}

#[test]
fn a_salvage_that_revives_nothing_rewrites_nothing() {
    let mut shard = Script::serving(5, 4);
    shard.write(1, "retired", &ALL);
    let old = shard.disks();
    shard.write(2, "two", &ALL);
    shard.operate(Stop, &ALL);
    shard.operate(Resume, &ALL);
    let before = crate::without_stamps(shard.disk(A));
    for _ in 0..2 {
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[C, D], &old);
        shard.restart(E, EMPTY);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&[D, E]), value("two"));
    }
    assert_eq!(crate::without_stamps(shard.disk(A)), before);
}

#[test]
fn a_replica_that_has_begun_to_salvage_no_longer_counts_as_remembering() {
    let mut shard = Script::serving(5, 4);
    let fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.obey(&fences, &ALL);
    abandon_salvage(&mut shard);

    assert_eq!(shard.operate(Resume, &ALL), Step::Blocked(Obstacle::NotRemembered));
}

/// A write whose coordinator dies when one replica has stored it.
fn abandon_on(shard: &mut Script, node: u16, version: u64, value: &str) {
    shard.begin_write(version, value, &ALL);
    shard.deliver(Store, &[node]);
    shard.lose_messages();
}
