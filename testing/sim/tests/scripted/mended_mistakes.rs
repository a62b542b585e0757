//! The horizons of a salvage or a restore that was a mistake, once a later salvage has brought back what it lost.

use pawl_core::{Entry, Operation};
use pawl_operator_core::{Goal, Step};
use pawl_sim::Image;
use pawl_sim::script::Round::Store;
use pawl_sim::script::*;

use crate::horizons::{raise_horizons, salvage, salvage_own_disks};
use crate::tombstones::*;
use crate::{WRITTEN, value};

/// Every replica restarts on these disks.
fn salvage_all(shard: &mut Script, disks: &[Image], is_redone: bool) {
    shard.roll_back(&ALL, disks);
    let mut salvage = if is_redone {
        shard.salvage_with(crate::REDO, &ALL)
    } else {
        shard.procedure(Goal::Salvage)
    };
    assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
}

/// A salvage of empty disks loses the key, and the next brings it back. Returns a disk from between them.
fn make_and_mend_a_mistake(shard: &mut Script, is_redone: bool) -> Image {
    let right = shard.disks();
    salvage(shard, &[]);
    put(shard, OTHER, Some("later"), &ALL);
    raise_horizons(shard, &ALL);
    let mistaken = shard.disk(A);
    salvage_all(shard, &right, is_redone);
    assert_eq!(shard.read(&ALL), value("old"));
    mistaken
}

/// The other four disks are true.
fn assert_deletes_nothing(shard: &Script, disk_of_a: &Image) {
    for is_redone in [false, true] {
        let (mut shard, mut disks) = (shard.clone(), shard.disks());
        disks[0] = disk_of_a.clone();
        let before = [KEY, OTHER].map(|key| (key, get(&mut shard, key, &[B, C, D, E])));
        salvage_all(&mut shard, &disks, is_redone);
        for (key, live) in before.into_iter().filter(|it| it.1.is_some()) {
            // A redo takes that disk for one more history.
            if !(is_redone && crate::is_lost(&mut shard, key)) {
                assert_eq!(get(&mut shard, key, &ALL), live, "redone: {is_redone}");
            }
        }
    }
}

#[test]
fn a_disk_of_a_mended_mistake_deletes_nothing_in_any_later_salvage() {
    for is_redone in [true, false] {
        let mut shard = Script::serving(5, 4);
        let mistaken = make_and_mend_a_mistake(&mut shard, is_redone);
        assert_deletes_nothing(&shard, &mistaken);
        salvage_own_disks(&mut shard, &ALL);
        assert_deletes_nothing(&shard, &mistaken);
        assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
        let disks = [&[mistaken], &shard.disks()[1..]].concat();
        salvage_all(&mut shard, &disks, true);
        assert!(crate::is_lost(&mut shard, KEY));
    }
}

/// A recovers on this disk, and its power may be cut at any moment.
fn assert_recovery_deletes_nothing(mut shard: Script, before: Image) {
    shard.restart(A, before.clone());
    shard.recover(A, &[B, C]);
    let after = shard.disk(A);
    for end in (before.len()..=after.len()).filter(|&it| matches!(after[it - 1].1, Entry::Stamp(_)))
    {
        assert_deletes_nothing(&shard, &after[..end].into());
    }
}

#[test]
fn nor_does_it_after_part_of_a_recovery() {
    let mut shard = Script::serving(5, 4);
    let mistaken = make_and_mend_a_mistake(&mut shard, true);
    assert_recovery_deletes_nothing(shard, mistaken);
}

#[test]
fn a_disk_that_missed_a_stop_deletes_no_write_that_the_stop_completed() {
    let mut shard = Script::serving(5, 4);
    let write = shard.begin_change(Operation::write(OTHER, 0, Some(b"old")), &ALL);
    shard.deliver_for(write, Store, &[E]);
    shard.lose_messages();
    put(&mut shard, KEY, None, &ALL);
    leave_a_high_tombstone(&mut shard, &ALL);
    shard.collect(A, &[B]);
    assert_eq!(registers(&shard, A), 0);
    for goal in [Goal::Stop, Goal::Resume] {
        assert_eq!(shard.operate(goal, &[B, C, D, E]), Step::Done);
    }
    assert_eq!(get(&mut shard, OTHER, &[B, C]), value("old"));
    let before = shard.disk(A);
    assert_recovery_deletes_nothing(shard, before);
}

#[test]
fn nor_does_it_under_a_ledger_that_has_caught_up() {
    let mut shard = Script::serving(5, 4);
    let before = shard.ledger.clone();
    let mistaken = make_and_mend_a_mistake(&mut shard, true);
    let after = shard.ledger.clone();
    for goal in [Goal::Stop, Goal::Resume] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    for mut copy in [before, after] {
        copy.follow(&shard.reports(&ALL));
        shard.ledger = copy;
        assert_deletes_nothing(&shard, &mistaken);
    }
}

#[test]
fn the_right_disks_delete_again_what_a_mistake_brought_back() {
    let mut shard = Script::serving(5, 4);
    make_and_mend_a_mistake(&mut shard, true);
    let wrong = shard.disks();
    put(&mut shard, KEY, None, &ALL);
    collect_among(&mut shard, &ALL);
    let right = shard.disks();
    salvage_all(&mut shard, &wrong, false);
    assert_eq!(shard.read(&ALL), value("old"));
    let mixed = [&right[..2], &shard.disks()[2..]].concat();
    shard.roll_back(&ALL, &mixed);
    crate::mend_and_import(&mut shard);
    assert_eq!(shard.read(&ALL), value("nil"));
}

/// The shard is backed up, changed and restored, and collects before and after. Returns the disks that are left behind.
fn restore_after(shard: &mut Script, change: impl Fn(&mut Script)) -> Vec<Image> {
    assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
    let (ledger, backups) = (shard.ledger.clone(), shard.disks());
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    change(shard);
    raise_horizons(shard, &ALL);
    let left_behind = shard.disks();
    shard.ledger = ledger;
    shard.roll_back(&ALL, &backups);
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    left_behind
}

#[test]
fn a_restore_brings_back_a_forgotten_key_though_a_later_disk_returns() {
    let mut shard = Script::serving(5, 4);
    let left_behind = restore_after(&mut shard, |shard| put(shard, KEY, None, &ALL));
    assert_deletes_nothing(&shard, &left_behind[0]);
    shard.roll_back(&[A], &left_behind);
    assert_eq!(registers(&shard, A), 0);
    shard.recover(A, &[B, C]);
    assert_eq!(shard.read(&[A, B]), value("old"));
    salvage_own_disks(&mut shard, &[A, B]);
    assert_eq!(shard.read(&ALL), value("old"));
}

#[test]
fn the_horizon_of_a_mistaken_restore_deletes_nothing_of_the_history_that_is_kept() {
    for version in [0, 5] {
        let mut shard = forgotten();
        let write = |shard: &mut Script| _ = shard.write(version, "kept", &ALL);
        let left_behind = restore_after(&mut shard, write);
        raise_horizons(&mut shard, &ALL);
        let mixed = [&left_behind[..2], &shard.disks()[2..]].concat();
        shard.roll_back(&ALL, &mixed);
        shard.ledger.merge_histories(&shard.reports(&ALL));
        if version == 0 {
            crate::mend_and_import(&mut shard)
        } else {
            crate::redo_salvage(&mut shard)
        }
        assert_eq!(shard.read(&ALL), value("kept"));
        assert_eq!(shard.write(6, "next", &ALL), WRITTEN);
    }
}
