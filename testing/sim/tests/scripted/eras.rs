//! Only a reset opens an era, and no two resets open the same.

use pawl_core::Goal::{Resume, Salvage, Stop};
use pawl_core::{
    FIRST_ERA, Failure, Key, NodeId, Obstacle, Operation, Outcome, Period, Procedure, Record, Step,
    Tag, is_remembered,
};
use pawl_sim::script::*;

use crate::{WRITTEN, reset_to_version_1, value};

#[test]
fn a_resume_a_salvage_and_a_recovery_keep_the_era_that_a_reset_has_opened() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(period(&shard, A).era, FIRST_ERA);
    reset_to_version_1(&mut shard);
    let era = period(&shard, A).era;
    assert!(era > FIRST_ERA);

    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    for goal in [Resume, Salvage] {
        shard.roll_back(&ALL, &shard.disks());
        assert_eq!(shard.operate(goal, &[A, B, C, D]), Step::Done);
        shard.recover(E, &[A, B]);
        assert_eq!(ALL.map(|node| period(&shard, node).era), [era; 5], "{goal:?}");
    }
}

#[test]
fn a_resume_that_puts_a_reset_in_force_opens_an_era() {
    let mut shard = Script::serving(5, 4);
    let record = Record::new(KEY, Tag::NONE, Some(b"reset"));
    let mut reset = Procedure::reset(shard.membership(), 0, record);
    while !shard.ledger.is_resetting() {
        let orders = shard.next_orders(&mut reset, &ALL);
        shard.obey(&orders, &ALL);
    }
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("reset"));
    assert!(period(&shard, A).era > FIRST_ERA);
}

#[test]
fn a_lost_ledger_may_have_made_a_reset() {
    let mut shard = Script::serving(5, 4);
    let backup = shard.ledger.clone();
    reset_to_version_1(&mut shard);
    let last = period(&shard, A);
    shard.roll_back(&ALL, &shard.disks());
    shard.ledger = backup;
    let reports = shard.reports(&ALL);
    shard.ledger.replace_lost(&reports, false);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert!(![FIRST_ERA, last.epoch.into()].contains(&period(&shard, A).era));
}

#[test]
fn a_write_from_before_a_restore_does_not_undo_a_reset_that_repeats_its_epoch() {
    let mut shard = Script::serving(5, 4);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    let [lost, current] = [(); 2].map(|()| {
        shard.roll_back(&ALL, &disks);
        shard.ledger = backup.clone();
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        reset_to_version_1(&mut shard);
        period(&shard, A)
    });
    assert_eq!(lost.epoch, current.epoch);

    let mut run = |write| {
        let job = shard.submit(write);
        shard.finish(job, &ALL)
    };
    let (key, mistake) = (Key::new(KEY), Some(b"mistake"[..].into()));
    let versioned = |period| Operation::Write {
        key: key.clone(),
        version: 900,
        value: mistake.clone(),
        last_epoch: Some(period),
    };
    let plain = |is_guess| Operation::RankedWrite {
        key: Key::new(b"other"),
        value: None,
        epoch: lost,
        counter: 1,
        is_guess,
    };
    assert_eq!(run(versioned(lost)), Outcome::Failed(Failure::NoQuorum));
    assert_eq!(run(plain(false)), Outcome::Failed(Failure::NoQuorum));
    assert_eq!(run(plain(true)), Outcome::Floor(current, Tag::NONE));
    assert_eq!(run(versioned(current)), WRITTEN);
}

#[test]
fn a_ledger_does_not_take_another_copys_reset_for_its_own_epoch() {
    assert_eq!(reset_by_another_copy().operate(Stop, &ALL), Step::Blocked(Obstacle::OldLedger));
}

/// See journal/bug-restore-unbinds-writes.md.
#[test]
#[should_panic(expected = "the era from before the reset is back")]
fn a_salvage_from_a_forked_ledger_ends_the_era_before_the_other_copys_reset() {
    let mut shard = reset_by_another_copy();
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("reset"));
    assert_ne!(period(&shard, A).era, FIRST_ERA, "the era from before the reset is back");
}

/// `pawl dev` waits for C only if it sees that its stop needs it.
#[test]
fn members_that_remember_different_epochs_are_not_counted_together() {
    let mut shard = Script::serving(5, 4);
    let fence = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.obey(&fence, &[A]);
    for goal in [Stop, Resume] {
        assert_eq!(shard.operate(goal, &[B, C, D, E]), Step::Done);
    }
    shard.roll_back(&[D, E], &shard.disks());

    assert!(is_remembered(shard.membership(), &shard.reports(&ALL)));
    assert!(!is_remembered(shard.membership(), &shard.reports(&[A, B, D, E])));
    assert_eq!(shard.operate(Stop, &[A, B, D, E]), Step::Blocked(Obstacle::NotRemembered));
}

/// An old copy has gone unnoticed, and its reset has the number of this ledger's last epoch.
fn reset_by_another_copy() -> Script {
    let mut shard = Script::serving(5, 4);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    for goal in [Stop, Resume] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    shard.roll_back(&ALL, &disks);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    let (own, epoch) = (std::mem::replace(&mut shard.ledger, backup), period(&shard, A).epoch);

    shard.roll_back(&ALL, &disks);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    reset_to_version_1(&mut shard);
    assert_eq!(period(&shard, A).epoch, epoch);
    shard.ledger = own;
    shard
}

fn period(shard: &Script, node: NodeId) -> Period {
    shard.reports(&[node])[0].1.serving_period().unwrap()
}
