//! Each reset and each salvage opens an era, and no two open the same.

use pawl_core::{
    Era, FIRST_ERA, Failure, NodeId, Operation, Outcome, Period, Record, Relayed, Tag, Write,
    is_remembered,
};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Goal, Ledger, Obstacle, Procedure, Step};
use pawl_sim::script::*;

use crate::{WRITTEN, reset_to_version_1, value};

#[test]
fn a_resume_and_a_recovery_keep_the_era_that_a_reset_has_opened() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(period(&shard, A).era, FIRST_ERA);
    reset_to_version_1(&mut shard);
    let era = period(&shard, A).era;
    assert!(era > FIRST_ERA);

    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    assert_eq!(era_after(&mut shard, Resume), era);
}

#[test]
fn each_salvage_opens_an_era_of_its_own() {
    let mut shard = Script::serving(5, 4);
    let [first, second] = [Salvage; 2].map(|goal| era_after(&mut shard, goal));
    assert!(first > FIRST_ERA && second > FIRST_ERA && first != second);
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
    for goals in [&[Salvage][..], &[Stop, Resume]] {
        let mut shard = Script::serving(5, 4);
        let backup = shard.ledger.clone();
        reset_to_version_1(&mut shard);
        let last = period(&shard, A);
        if goals == [Salvage] {
            shard.roll_back(&ALL, &shard.disks());
        }
        shard.ledger = backup;
        let reports = shard.reports(&ALL);
        shard.ledger.catch_up(&reports);
        goals.iter().for_each(|&goal| assert_eq!(shard.operate(goal, &ALL), Step::Done));
        assert!(period(&shard, A).era >= last.era && last.era > FIRST_ERA);
    }
}

#[test]
fn a_write_from_before_a_restore_does_not_undo_a_reset_after_it() {
    let mut shard = Script::serving(5, 4);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    let [lost, current] = [(); 2].map(|()| {
        shard.roll_back(&ALL, &disks);
        shard.ledger = backup.clone();
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        reset_to_version_1(&mut shard);
        period(&shard, A)
    });
    assert!(lost.epoch < current.epoch && lost.era < current.era);

    let mut run = |write| {
        let job = shard.submit(write);
        shard.finish(job, &ALL)
    };
    let relayed = |write, period| {
        Operation::Write(Write {
            last_epoch: Some(period),
            relayed: Some(Relayed::default()),
            ..write
        })
    };
    let versioned = |period| relayed(Write::new(KEY, 900, Some(b"mistake")), period);
    assert_eq!(run(versioned(lost)), Outcome::Epoch(current));
    assert_eq!(
        run(relayed(Write::new(b"other", 0, None), lost)),
        Outcome::Failed(Failure::NoQuorum)
    );
    assert_eq!(run(versioned(current)), WRITTEN);
}

#[test]
fn a_ledger_does_not_take_another_copys_reset_for_its_own_epoch() {
    let (mut shard, own) = reset_by_another_copy();
    shard.ledger = own;
    assert_eq!(shard.operate(Stop, &ALL), Step::Blocked(Obstacle::OldLedger));
}

#[test]
fn nor_does_it_once_that_copy_has_begun_a_stop() {
    let (mut shard, own) = reset_by_another_copy();
    let fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.ledger = own;
    shard.obey(&fences, &ALL);
    assert_eq!(shard.operate(Resume, &ALL), Step::Blocked(Obstacle::OldLedger));
}

/// See journal/bug-restore-unbinds-writes.md.
#[test]
fn a_salvage_from_a_forked_ledger_ends_the_era_before_the_other_copys_reset() {
    let (mut shard, own) = reset_by_another_copy();
    shard.ledger = own;
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Blocked(Obstacle::OldLedger));
    shard.ledger.catch_up(&shard.reports(&ALL));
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

/// An old copy has gone unnoticed, and has made a reset. Returns the other ledger too.
fn reset_by_another_copy() -> (Script, Ledger) {
    let mut shard = Script::serving(5, 4);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    for goal in [Stop, Resume] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    let (own, epoch) = (std::mem::replace(&mut shard.ledger, backup), period(&shard, A).epoch);

    shard.roll_back(&ALL, &disks);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    reset_to_version_1(&mut shard);
    assert!(period(&shard, A).epoch > epoch);
    (shard, own)
}

/// Every member restarts, and one of them recovers after the command.
fn era_after(shard: &mut Script, goal: Goal) -> Era {
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(goal, &[A, B, C, D]), Step::Done);
    shard.recover(E, &[A, B]);
    let eras = ALL.map(|node| period(shard, node).era);
    assert_eq!(eras, [eras[0]; 5]);
    eras[0]
}

fn period(shard: &Script, node: NodeId) -> Period {
    shard.reports(&[node])[0].1.serving_period().unwrap()
}
