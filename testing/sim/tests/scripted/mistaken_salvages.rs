//! A salvage is begun on the wrong disks.

use pawl_core::{Entry, Outcome, Record, Standing, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Procedure, Step};
use pawl_sim::script::*;
use pawl_sim::{Dice, Image};

use crate::{WRITTEN, abandon_salvage, mend, reset_to_version_1, salvage_as_asked, value};

#[test]
fn a_salvage_that_is_redone_does_not_deliver_the_vouch_of_the_first() {
    let (mut shard, right) = on_the_wrong_disks();
    shard.withhold_vouch(&mut shard.procedure(Salvage), &ALL);

    shard.roll_back(&[A, B, C], &right);
    mend(&mut shard);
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
        mend(&mut shard);
        assert_eq!(shard.read(&[A, E]), value("two"));

        // Nor do they come back later.
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[A, B, C], &mistaken);
        mend(&mut shard);
        assert_eq!(shard.read(&[A, E]), value("two"));
    }
}

#[test]
fn nor_do_they_after_further_salvages() {
    for (further, is_last_abandoned) in [(1, false), (1, true), (3, false), (3, true)] {
        let (mut shard, right) = on_the_wrong_disks();
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        for left in (0..further).rev() {
            open_an_epoch(&mut shard);
            shard.roll_back(&ALL, &shard.disks());
            if left == 0 && is_last_abandoned {
                abandon_salvage(&mut shard);
            } else {
                assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
                shard.restart(E, EMPTY);
                shard.recover(E, &[A, B]);
                assert_eq!(shard.read(&[A, E]), value("one"));
                assert_eq!(shard.write(1, "one", &ALL), WRITTEN);
            }
        }

        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[A, B, C, D], &right);
        mend(&mut shard);
        assert_eq!(shard.read(&[A, E]), value("two"));
    }
}

#[test]
fn the_highest_version_of_three_histories_wins() {
    let (mut shard, mut states) = (Script::serving(5, 4), Vec::new());
    for (version, text) in [(1, "one"), (2, "two"), (3, "three")] {
        assert_eq!(shard.write(version, text, &ALL), WRITTEN);
        states.push(shard.disks());
        open_an_epoch(&mut shard);
    }
    for wrong in [1, 0] {
        shard.roll_back(&ALL, &states[wrong]);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        states[wrong] = shard.disks();
    }

    shard.roll_back(&[A, B, C], &states[0]);
    shard.roll_back(&[D], &states[1]);
    shard.roll_back(&[E], &states[2]);
    mend(&mut shard);
    assert_eq!(shard.read(&[A, B]), value("three"));
}

#[test]
fn a_salvage_that_is_cut_short_leaves_the_right_disks_their_versions() {
    for pages in 0..12 {
        let (mut shard, right) = on_the_wrong_disks();
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[B, C, D, E], &right);
        begin_to_gather(&mut shard);
        [B, C, D, E].into_iter().for_each(|node| shard.copy_pages(node, pages));

        shard.roll_back(&ALL, &shard.disks());
        mend(&mut shard);
        assert_eq!(shard.read(&[A, E]), value("two"), "after {pages} pages");
    }
}

/// Versions only rise here, so whatever has been salvaged before, the highest on any disk is the newest.
#[test]
fn any_series_of_mistakes_ends_with_the_highest_version_that_a_disk_has() {
    for seed in 0..300 {
        let (mut shard, mut dice) = (Script::serving(5, 4), Dice::new(seed));
        let mut states = vec![shard.disks()];
        for version in 1..16 {
            match dice.below(4) {
                0 => assert_eq!(shard.write(version, &version.to_string(), &ALL), WRITTEN),
                1 => open_an_epoch(&mut shard),
                _ => salvage_some_of(&states, &mut shard, &mut dice, seed),
            }
            states.push(shard.disks());
        }
    }
}

#[test]
fn a_look_at_an_outdated_disk_that_finds_nothing_shows_as_progress() {
    let mut shard = with_much_to_list();
    let report = |shard: &Script| shard.reports(&[A])[0].1;
    let mut pages = 0;
    while let before = report(&shard)
        && matches!(before.standing, Standing::Fenced { gathered: false, .. })
    {
        // A page may end inside a bucket, but none is this large.
        shard.copy_pages(A, 4);
        assert!(report(&shard).obeyed > before.obeyed, "no progress after {pages} pages");
        pages += 4;
    }
    assert!(pages > 40, "it listed little");
}

#[test]
fn a_look_that_keeps_beginning_again_does_not() {
    let mut shard = with_much_to_list();
    let progress = [(); 3].map(|()| {
        shard.copy_pages(A, 12);
        shard.connect(&[A]);
        shard.lose_messages();
        shard.wait(10_000_000);
        shard.reports(&[A])[0].1.obeyed
    });
    assert_eq!(progress[1], progress[2]);
}

#[test]
fn nor_does_a_delete_that_a_replica_then_recovered() {
    let mut shard = Script::serving(5, 4);
    let empty = shard.disk(E);
    assert_eq!(shard.delete(1, &ALL), WRITTEN);
    let wrong = shard.disks();
    shard.operate(Stop, &ALL);
    shard.operate(Resume, &ALL);
    assert_eq!(shard.write(2, "two", &ALL), Outcome::Written { existed: false });
    let right = shard.disks();
    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    shard.restart(E, empty);
    shard.recover(E, &[A, B]);

    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C, D], &right);
    mend(&mut shard);
    assert_eq!(shard.read(&[A, E]), value("two"));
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
    mend(&mut shard);
    assert_eq!(shard.read(&[A, E]), value("reset"));
}

#[test]
fn nor_does_one_disk_of_a_salvage_that_was_finished() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(2, "two", &ALL), WRITTEN);
    let wrong = shard.disks();
    reset_to_version_1(&mut shard);
    let right = shard.disks();

    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[B, C, D, E], &right);
    mend(&mut shard);
    assert_ne!(shard.read(&[A, E]), value("two"), "the version that was reset is back");
}

#[test]
fn a_reset_does_not_yield_to_the_higher_version_that_it_replaced() {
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
    let mut redone = shard.clone();
    mend(&mut shard);
    crate::redo_salvage(&mut redone);
    assert_eq!([shard.read(&[A, E]), redone.read(&[A, E])], [value("three"), value("three")]);
}

#[test]
fn a_disk_of_a_mistaken_salvage_does_not_replace_the_right_ones_for_matching_a_stop() {
    let (mut shard, right) = on_the_wrong_disks();
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);

    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C, D], &right);
    mend(&mut shard);
    assert_eq!(shard.read(&[A, E]), value("two"));
}

fn salvage_some_of(states: &[Vec<Image>], shard: &mut Script, dice: &mut Dice, seed: u64) {
    let last = states.len() - 1;
    let few = [(); 3].map(|()| if dice.chance(0.4) { last } else { dice.below(states.len()) });
    let kinds = 1 + dice.below(few.len());
    for node in ALL {
        shard.roll_back(&[node], &states[dice.pick(&few[..kinds])]);
    }
    let version_after = |held: u64, (_, entry): &(_, Entry)| match entry {
        Entry::Keep(record) => held.max(record.tag().version),
        Entry::Replace(_, record) => Tag::of(record.as_ref()).version,
        _ => held,
    };
    let disks = shard.disks();
    let own = disks.iter().map(|disk| disk.iter().filter(|it| it.0 == 0).fold(0, version_after));
    let on_own_disks = own.max().unwrap();
    let version = disks.iter().flatten().map(|it| version_after(0, it)).max().unwrap();
    let highest = if version > 0 { version.to_string() } else { "old".into() };
    if dice.chance(0.3) {
        begin_to_gather(shard);
        for _ in 0..20 {
            shard.copy_pages(dice.pick(&ALL), dice.below(8));
        }
        if dice.chance(0.5) {
            shard.roll_back(&ALL, &shard.disks());
        }
    }
    // It must ask before it drops a version that a member's own disk has.
    let mut asked = shard.clone();
    mend(&mut asked);
    let found = asked.read(&[A, E]).map(|it| it.parse().unwrap_or(0));
    assert!(found.map_or(version > on_own_disks, |it| it >= on_own_disks), "seed {seed}");
    crate::redo_salvage(shard);
    // A disk that was kept for an earlier salvage wins nothing.
    if version > on_own_disks && crate::is_lost(shard, KEY) {
        assert!(!shard.write(version - 1, "retired", &ALL).is_success());
        assert_eq!(shard.write(version, &highest, &ALL), WRITTEN);
    }
    assert_eq!(shard.read(&[A, E]), Some(highest), "seed {seed}");
}

/// A salvage has begun, in which E has an older version of every record.
fn with_much_to_list() -> Script {
    let mut shard = Script::serving_with_buckets(64);
    open_an_epoch(&mut shard);
    let record = |key, version| Record::new(&[key], Tag { epoch: 1, version, ..Tag::NONE }, None);
    let disk = |version| Vec::from_iter((0..64).map(|key| (0, Entry::Keep(record(key, version)))));
    ALL.into_iter().for_each(|node| shard.restart(node, disk(2)));
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    shard.restart(E, disk(1));

    let salvage = shard.salvage_with(crate::REDO, &ALL);
    begin_to_gather_for(salvage, &mut shard);
    shard
}

/// Every member has its order to gather, and has copied nothing yet.
fn begin_to_gather(shard: &mut Script) {
    begin_to_gather_for(salvage_as_asked(shard), shard);
}

fn begin_to_gather_for(mut salvage: Procedure, shard: &mut Script) {
    let fences = shard.next_orders(&mut salvage, &ALL);
    shard.obey(&fences, &ALL);
    let gatherings = shard.next_orders(&mut salvage, &ALL);
    shard.hand_over(&gatherings);
}

pub fn open_an_epoch(shard: &mut Script) {
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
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

/// This is why a salvage can revive a write that a revocation has seen to be gone.
#[test]
fn a_salvage_cannot_tell_a_dropped_record_from_an_acknowledged_one() {
    let (mut dropped, mut acknowledged) = (Script::serving(5, 4), Script::serving(5, 4));
    let before = dropped.disks();
    let write = dropped.begin_write(2, "late", &ALL);
    dropped.deliver(Round::Store, &[E]);
    dropped.give_up(write);
    dropped.lose_messages();
    let kept = dropped.disks();
    dropped.roll_back(&[E], &before);
    dropped.recover(E, &[A, B]);
    assert_eq!(dropped.read(&[A, E]), value("old"));
    dropped.roll_back(&ALL, &dropped.disks());
    dropped.roll_back(&[E], &kept);

    assert_eq!(acknowledged.write(2, "late", &[B, C, D, E]), WRITTEN);
    acknowledged.roll_back(&ALL, &acknowledged.disks());
    acknowledged.roll_back(&[B, C, D], &before);

    assert_eq!(dropped.disks(), acknowledged.disks());
    assert_eq!(acknowledged.operate(Salvage, &ALL), Step::Done);
    assert_eq!(acknowledged.read(&[A, B]), value("late"));
}
