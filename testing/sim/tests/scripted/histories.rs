//! Restores, and what a salvage makes of the disks and the resets of other times.

use std::slice;
use std::sync::Arc;

use pawl_core::{Entry, MINUTE, Membership, Prefixes, Record, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Issuer, Ledger, Obstacle, Past, Procedure, SalvageChoices, Step};
use pawl_sim::script::*;
use pawl_sim::{Image, chains};

use crate::tombstones::collect_among;
use crate::{WRITTEN, abandon_salvage, reset_to_version_1, value};

/// `pawl-sim chains` plays as many as you like.
#[test]
fn chains_of_commands_from_two_folders_leave_each_register_as_it_must_be() {
    let tally = chains::run(0..150);
    assert!(tally.values().all(|&count| count >= 5), "{tally:#?}");
}

#[test]
fn a_disk_that_a_restore_by_a_slow_clock_left_behind_is_not_taken_for_the_latest() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    shard.shared_issuer = Some(Issuer::new(60 * MINUTE, 0));
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    let lost = shard.disks();
    shard.roll_back(&ALL, &disks);
    (shard.ledger, shard.shared_issuer) = (backup, None);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.write(0, "restored", &ALL), WRITTEN);

    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[E], &lost);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Blocked(Obstacle::OldLedger));
    shard.restart(E, EMPTY);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[E, A]), value("restored"));
}

#[test]
fn a_folder_that_a_restore_left_behind_repeats_none_of_its_resets_whatever_the_clocks_said() {
    for minutes in [30, 90] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.operate(Stop, &ALL), Step::Done);
        let mut restored = shard.clone();
        shard.shared_issuer = Some(Issuer::new(60 * MINUTE, 0));
        assert_eq!(shard.operate(Resume, &ALL), Step::Done);
        reset_to_version_1(&mut shard);
        restored.shared_issuer = Some(Issuer::new(minutes * MINUTE, 0));
        assert_eq!(restored.operate(Resume, &ALL), Step::Done);

        restored.ledger = caught_up(shard.ledger, &mut restored);
        let disks = restored.disks();
        salvage(&mut restored, &disks);
        assert_eq!(restored.read(&[A, B]), value("old"));
    }
}

#[test]
fn a_folder_that_lacks_an_erasure_does_not_take_it_for_a_salvage() {
    let (mut shard, old, colleague) = erased();
    collect_among(&mut shard, &ALL);
    shard.ledger = caught_up(colleague, &mut shard);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[E], &old);
    assert!(shard.objections(SalvageChoices::default(), &ALL).is_empty());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[E, A]), value("nil"));
}

#[test]
fn nor_does_its_redo_revive_an_erased_version() {
    let (mut shard, old, colleague) = erased();
    salvage(&mut shard, &old);
    assert!(shard.write(0, "since", &ALL).is_success());
    assert!(shard.delete(0, &ALL).is_success());
    collect_among(&mut shard, &ALL);

    shard.ledger = caught_up(colleague, &mut shard);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[E], &old);
    crate::redo_salvage(&mut shard);
    assert!(shard.is_serving(A));
    assert_eq!(shard.read(&ALL), None, "it is lost");
}

#[test]
fn a_salvage_drops_a_lost_historys_write_even_from_a_disk_that_has_later_ones() {
    let (mut shard, lost) = restored();
    let other = shard.submit(pawl_core::Operation::write(b"other", 0, Some(b"value")));
    assert!(shard.finish(other, &ALL).is_success());
    let mut disks = shard.disks();
    disks[usize::from(E)].extend(lost[usize::from(E)].clone());
    shard.roll_back(&ALL, &disks);
    let mut redone = shard.clone();
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    crate::redo_salvage(&mut redone);
    assert_eq!([shard.read(&[E, A]), redone.read(&[E, A])], [value("nine"), value("nine")]);
}

#[test]
fn it_does_so_though_the_other_disks_are_from_before_the_restore() {
    let (mut shard, lost) = restored();
    let mut disks = shard.disks();
    let is_of_the_restore =
        |it: &(_, Entry)| matches!(it.1, Entry::Stamp(it) if it.epoch.max(it.gathered) > 1);
    disks.iter_mut().for_each(|disk| disk.retain(|it| !is_of_the_restore(it)));
    disks[usize::from(E)].clone_from(&lost[usize::from(E)]);
    salvage(&mut shard, &disks);
    assert_eq!(shard.read(&[E, A]), value("nine"));
}

#[test]
fn a_redo_compares_the_lost_history_if_the_operator_says_so() {
    let (mut shard, lost) = restored();
    shard.roll_back(&[A, B], &shard.disks());
    shard.roll_back(&[C, D, E], &lost);
    let is_other = ALL.map(|node| shard.ledger.is_of_another_history(&shard.reports(&[node])[0].1));
    assert_eq!(is_other, [false, false, true, true, true]);
    shard.ledger.merge_histories(&shard.reports(&ALL));
    let [dispute] = shard.disputes(crate::REDO, &ALL).try_into().unwrap();
    assert_eq!(
        Vec::from_iter(dispute.had.iter().flat_map(Record::value)),
        [&b"nine"[..], b"reset"]
    );
    crate::redo_salvage(&mut shard);
    assert!(crate::is_lost(&mut shard, KEY));
}

#[test]
fn a_copy_that_missed_a_merger_of_histories_drops_nothing_of_it() {
    let mut shard = Script::serving(5, 4);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    for goal in [Stop, Resume] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    let right = shard.disks();
    shard.ledger = backup;
    salvage(&mut shard, &disks);
    let copy = shard.ledger.clone();
    shard.ledger.merge_histories(&shard.reports(&ALL));
    salvage(&mut shard, &right);

    shard.ledger = copy;
    shard.ledger.follow(&shard.reports(&ALL));
    let disks = shard.disks();
    salvage(&mut shard, &disks);
    assert_eq!(shard.read(&[A, B]), value("new"));
}

#[test]
fn disks_of_a_lost_history_do_not_block_a_resume() {
    let (mut shard, lost) = restored();
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    shard.roll_back(&[A], &shard.disks());
    shard.roll_back(&[B, C, D, E], &lost);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[D, E]), value("nine"));
}

#[test]
fn a_reset_outlives_a_salvage_of_disks_from_before_it_and_replaces_no_later_write() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(900, "mistake", &ALL), WRITTEN);
    let before = shard.disks();
    reset_to_version_1(&mut shard);
    salvage(&mut shard, &before);
    assert_eq!(shard.read(&[A, B]), value("reset"));

    assert_eq!(shard.write(2, "two", &ALL), WRITTEN);
    let disks = shard.disks();
    salvage(&mut shard, &disks);
    assert_eq!(shard.read(&[A, B]), value("two"));
}

#[test]
fn a_register_outlives_a_reset_and_two_salvages_that_are_cut_short_and_the_ledger() {
    let mut shard = Script::serving(5, 4);
    let mut reset =
        Procedure::reset(shard.membership(), 0, Record::new(KEY, Tag::NONE, Some(b"reset")));
    while !shard.ledger.is_resetting() {
        let orders = shard.next_orders(&mut reset, &ALL);
        shard.obey(&orders, &ALL);
    }
    abandon_salvage(&mut shard);
    let fences = shard.next_orders(&mut shard.procedure(Salvage), &ALL);
    shard.obey(&fences, &ALL);
    shard.ledger.catch_up(&shard.reports(&ALL));
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("reset"));
}

#[test]
fn a_stop_that_no_disk_matches_proves_a_loss_until_a_salvage_has_touched_the_disks() {
    let mut shard = Script::serving(5, 4);
    let old = shard.disks();
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    shard.roll_back(&[A, B, C, D], &old);
    assert!(!shard.ledger.lacks_stopped_state(&shard.reports(&ALL)));
    shard.roll_back(&[E], &old);
    assert!(shard.ledger.lacks_stopped_state(&shard.reports(&ALL)));
    abandon_salvage(&mut shard);
    assert!(!shard.ledger.lacks_stopped_state(&shard.reports(&ALL)));
}

#[test]
fn a_member_stops_serving_if_a_manifest_takes_its_move_back() {
    let planned = Membership::counted(&ALL, 4).unwrap();
    let mut shard = Script::among(6, planned.clone()).initialise();
    let target = Membership::counted(&[B, C, D, E, 5], 4).unwrap();
    shard.issue(planned.preparing_for(target.side()).unwrap());
    shard.finish_move(&[A, B, C, D, E, 5]);
    assert!(shard.is_serving(E));
    let number = shard.issuer().after(0);
    shard.issue(planned.numbered(number));
    shard.announce(&[E]);
    assert!(!shard.is_serving(E));
}

/// The shard is back at version 9, from a backup of a stop. Also returns the disks of a lost reset.
fn restored() -> (Script, Vec<Image>) {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(9, "nine", &ALL), WRITTEN);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let (disks, backup) = (shard.disks(), shard.ledger.clone());
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    reset_to_version_1(&mut shard);
    let lost = shard.disks();
    shard.roll_back(&ALL, &disks);
    shard.ledger = backup;
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    (shard, lost)
}

/// With the disks and the ledger from before the erasure, when the key had a version.
fn erased() -> (Script, Vec<Image>, Ledger) {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(9, "nine", &ALL), WRITTEN);
    let (disks, ledger) = (shard.disks(), shard.ledger.clone());
    let mut erase = Procedure::erase(shard.membership(), 0, Prefixes::from_iter(["k"]));
    assert_eq!(shard.carry_on(&mut erase, &ALL), Step::Done);
    (shard, disks, ledger)
}

/// By the shard's log of epochs, as from a manifest that has no room for resets and erasures.
fn caught_up(mut ledger: Ledger, shard: &mut Script) -> Ledger {
    let newest = Arc::<Past>::default().share(slice::from_mut(&mut shard.ledger));
    let own = Arc::<Past>::default().share(slice::from_mut(&mut ledger));
    own.with_epochs(newest.epochs.clone()).share(slice::from_mut(&mut ledger));
    ledger.follow(&shard.reports(&ALL));
    ledger
}

fn salvage(shard: &mut Script, disks: &[Image]) {
    shard.roll_back(&ALL, disks);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
}
