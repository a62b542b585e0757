//! The operator gives a command from a backup of the ledger.

use pawl_core::{Record, Report, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Ledger, Obstacle, Procedure, Step};
use pawl_sim::script::*;

use crate::{WRITTEN, reset_to_version_1, value};

const OLD: Step = Step::Blocked(Obstacle::OldLedger);

#[test]
fn no_command_goes_on_while_members_serve_in_an_epoch_that_the_ledger_lacks() {
    let (mut shard, backup) = resumed_without_e();
    shard.ledger = backup.clone();
    for goal in [Stop, Resume, Salvage] {
        assert_eq!(shard.operate(goal, &ALL), OLD, "{goal:?}");
    }
    let mut reset = Procedure::reset(shard.membership(), 0, Record::new(KEY, Tag::NONE, None));
    assert_eq!(shard.carry_on(&mut reset, &ALL), OLD);
    assert_eq!(shard.ledger, backup);
    assert_found_out_without_disk_epochs(&shard);
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
}

#[test]
fn a_spent_digest_does_not_put_one_old_disk_in_place_of_four_true_ones() {
    let (mut shard, backup) = resumed_without_e();
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
    let disks = shard.disks();
    shard.roll_back(&ALL, &disks);
    let newest = std::mem::replace(&mut shard.ledger, backup);

    assert_eq!(shard.operate(Resume, &ALL), OLD);
    assert_eq!(shard.disks(), disks);
    shard.ledger = newest;
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("new"));
}

#[test]
fn a_backup_from_the_middle_of_a_resume_is_found_out_by_the_writes_after_it() {
    let mut shard = Script::serving(5, 4);
    shard.operate(Stop, &ALL);
    let mut resume = shard.procedure(Resume);
    shard.next_orders(&mut resume, &[A, B, C, D]);
    let backup = shard.ledger.clone();
    assert_eq!(shard.carry_on(&mut resume, &[A, B, C, D]), Step::Done);
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
    shard.roll_back(&ALL, &shard.disks());

    shard.ledger = backup;
    assert_eq!(shard.operate(Resume, &ALL), OLD);
}

#[test]
fn a_backup_from_the_middle_of_a_reset_is_found_out_by_the_writes_after_it() {
    let mut shard = Script::serving(5, 4);
    let reset =
        Procedure::reset(shard.membership(), 0, Record::new(KEY, Tag::NONE, Some(b"reset")));
    // Its first fence and gathering, a pause, and its second fence.
    let backup = back_up_during(&mut shard, reset, 4);
    assert!(backup.is_resetting());
    assert_found_out_by_a_write(shard, backup);
}

#[test]
fn a_backup_from_the_middle_of_a_salvage_is_found_out_by_the_writes_after_it() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&ALL, &shard.disks());
    let salvage = shard.procedure(Salvage);
    let backup = back_up_during(&mut shard, salvage, 2);
    assert_found_out_by_a_write(shard, backup);
}

#[test]
fn a_ledger_that_an_old_copy_has_overtaken_neither_stops_nor_overwrites_its_writes() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let (backup, disks) = (shard.ledger.clone(), shard.disks());
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C, D], &disks);
    let main = std::mem::replace(&mut shard.ledger, backup);
    assert_eq!(shard.operate(Resume, &[A, B, C, D]), Step::Done);
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);

    shard.ledger = main;
    assert_eq!(shard.operate(Stop, &[A, B, C, D]), OLD);
    assert_eq!(shard.operate(Stop, &[A, E]), OLD);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Resume, &ALL), OLD);
    shard.ledger.catch_up(&shard.reports(&ALL));
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("new"));
}

#[test]
fn a_ledger_with_no_stop_on_record_loses_no_write_of_another_copys_epoch() {
    for goals in [&[Resume, Stop, Resume][..], &[Salvage]] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.operate(Stop, &ALL), Step::Done);
        let (backup, disks) = (shard.ledger.clone(), shard.disks());
        assert_eq!(shard.operate(Resume, &ALL), Step::Done);
        // E stays in the epoch that this ledger opened, out of the other's sight.
        shard.roll_back(&[A, B, C, D], &disks);
        let main = std::mem::replace(&mut shard.ledger, backup);
        assert_eq!(shard.operate(Resume, &[A, B, C, D]), Step::Done);
        assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
        assert_eq!(shard.read(&[E, A]), None);

        let other = std::mem::replace(&mut shard.ledger, main);
        assert_eq!(shard.operate(goals[0], &ALL), OLD);
        shard.ledger.follow(&shard.reports(&ALL));
        if goals == [Salvage] {
            shard.roll_back(&ALL, &shard.disks());
        }
        goals.iter().for_each(|&goal| assert_eq!(shard.operate(goal, &ALL), Step::Done));
        assert_eq!(shard.read(&[E, A]), value("new"));
        shard.ledger = other;
        assert_eq!(shard.operate(Stop, &ALL), OLD);
    }
}

#[test]
fn a_ledger_that_lacks_a_reset_is_found_out_by_its_record_though_no_client_has_written() {
    let mut shard = Script::serving(5, 4);
    let backup = shard.ledger.clone();
    reset_to_version_1(&mut shard);
    shard.roll_back(&ALL, &shard.disks());
    shard.ledger = backup;
    assert_found_out_without_disk_epochs(&shard);
    assert_eq!(shard.operate(Salvage, &ALL), OLD);
}

#[test]
fn a_ledger_that_lacks_a_fence_gives_no_order_under_its_ballot() {
    let mut shard = Script::serving(5, 4);
    let backup = shard.ledger.clone();
    shard.operate(Stop, &ALL);
    shard.ledger = backup;
    assert_eq!(shard.operate(Resume, &ALL), OLD);
}

#[test]
fn a_stop_on_record_is_no_success_while_the_members_that_could_gainsay_it_are_away() {
    let (mut shard, backup) = resumed_without_e();
    shard.ledger = backup;
    for reachable in [&[][..], &[E]] {
        assert_eq!(shard.operate(Stop, reachable), Step::Blocked(Obstacle::NoWriteQuorum));
    }
}

#[test]
fn a_backup_that_replaces_a_lost_ledger_stops_and_resumes_a_shard_that_serves() {
    let (mut shard, backup) = resumed_without_e();
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
    replace_ledger(&mut shard, backup);

    assert_eq!(shard.operate(Stop, &[A, B, C, D]), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("new"));
}

#[test]
fn a_backup_that_replaces_a_lost_ledger_forgets_its_digest() {
    let (mut shard, backup) = resumed_without_e();
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
    shard.roll_back(&ALL, &shard.disks());
    replace_ledger(&mut shard, backup);

    assert_eq!(shard.operate(Resume, &ALL), Step::Blocked(Obstacle::NotRemembered));
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("new"));
}

#[test]
fn an_operator_who_has_lost_the_ledger_opens_an_epoch_above_those_that_left_no_trace() {
    let mut shard = Script::serving(5, 4);
    for _ in 0..3 {
        shard.operate(Stop, &ALL);
        shard.operate(Resume, &ALL);
    }
    let last = pawl_core::serving_peers(&shard.reports(&ALL)).0;
    shard.roll_back(&ALL, &shard.disks());
    replace_ledger(&mut shard, Ledger::default());

    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert!(pawl_core::serving_peers(&shard.reports(&ALL)).0 > last);
    assert_eq!(shard.read(&[A, E]), value("old"));
}

#[test]
fn a_ledger_that_may_be_old_keeps_its_stop_and_opens_an_epoch_above_any_that_is_lost() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    for goal in [Resume, Stop, Resume] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    let lost = pawl_core::serving_peers(&shard.reports(&ALL)).0;
    shard.roll_back(&ALL, &disks);
    shard.ledger = backup;

    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert!(pawl_core::serving_peers(&shard.reports(&ALL)).0 > lost);
}

#[test]
fn that_epoch_is_above_those_of_a_reset_that_left_no_trace_too() {
    let mut shard = Script::serving(5, 4);
    let disks = shard.disks();
    for _ in 0..3 {
        reset_to_version_1(&mut shard);
    }
    let last = pawl_core::serving_peers(&shard.reports(&ALL)).0;
    shard.roll_back(&ALL, &disks);
    replace_ledger(&mut shard, Ledger::default());

    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert!(pawl_core::serving_peers(&shard.reports(&ALL)).0 > last);
}

#[test]
fn an_operator_who_loses_the_ledger_twice_fences_under_a_higher_ballot_each_time() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    let mut last = pawl_core::serving_peers(&shard.reports(&ALL)).0;
    shard.roll_back(&ALL, &shard.disks());

    for _ in 0..2 {
        replace_ledger(&mut shard, Ledger::default());
        let fences = shard.next_orders(&mut shard.procedure(Salvage), &ALL);
        shard.obey(&fences, &ALL);
        let ballot = fences[0].1.ballot;
        assert!(ballot > last, "ballot {ballot} came after {last}");
        last = ballot;
    }
}

/// E has been off since the stop. Also returns the ledger as it was then.
fn resumed_without_e() -> (Script, Ledger) {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let backup = shard.ledger.clone();
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Resume, &[A, B, C, D]), Step::Done);
    (shard, backup)
}

/// Runs the command to its end, and returns the ledger as it was after so many steps.
fn back_up_during(shard: &mut Script, mut command: Procedure, steps: usize) -> Ledger {
    for _ in 0..steps {
        let orders = shard.next_orders(&mut command, &ALL);
        shard.obey(&orders, &ALL);
    }
    let backup = shard.ledger.clone();
    assert_eq!(shard.carry_on(&mut command, &ALL), Step::Done);
    backup
}

fn assert_found_out_by_a_write(mut shard: Script, backup: Ledger) {
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    shard.roll_back(&ALL, &shard.disks());
    shard.ledger = backup;
    assert_found_out_without_disk_epochs(&shard);
    assert_eq!(shard.operate(Salvage, &ALL), OLD);
}

/// A notary has no disk, and the disks of early releases name no epoch.
#[track_caller]
fn assert_found_out_without_disk_epochs(shard: &Script) {
    let mut reports = shard.reports(&ALL).into_iter().map(|it| Report { disk_epoch: 0, ..it.1 });
    assert!(reports.any(|report| shard.ledger.is_behind(&report)));
}

fn replace_ledger(shard: &mut Script, mut backup: Ledger) {
    backup.catch_up(&shard.reports(&ALL));
    shard.ledger = backup;
}
