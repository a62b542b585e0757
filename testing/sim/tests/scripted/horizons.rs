//! What a disk's horizon means to a resume and a salvage, and the operator's erasures.

use pawl_core::{Entry, NodeId, Outcome, Prefixes, Record, Tag};
use pawl_operator_core::{Goal, Objection, Obstacle, Procedure, SalvageChoices, Step};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::tombstones::*;
use crate::{WRITTEN, redo_salvage, value};

/// The other replicas have lost their disks.
pub fn salvage(shard: &mut Script, disks: &[(NodeId, Image)]) {
    ALL.into_iter().for_each(|node| shard.restart(node, EMPTY));
    disks.iter().for_each(|(node, disk)| shard.restart(*node, disk.clone()));
    assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
}

pub fn salvage_own_disks(shard: &mut Script, nodes: &[NodeId]) {
    salvage(shard, &Vec::from_iter(nodes.iter().map(|&node| (node, shard.disk(node)))));
}

fn erasure(shard: &Script) -> Procedure {
    Procedure::erase(shard.membership(), 0, Prefixes::from_iter(["ke"]))
}

fn reset_to_plain(shard: &mut Script, nodes: &[NodeId]) {
    let record = Record::new(KEY, Tag::NONE, Some(b"reset"));
    let mut reset = Procedure::reset(shard.membership(), 0, record);
    assert_eq!(shard.carry_on(&mut reset, nodes), Step::Done);
}

pub fn raise_horizons(shard: &mut Script, nodes: &[NodeId]) {
    leave_a_high_tombstone(shard, nodes);
    collect_among(shard, nodes);
}

#[test]
fn a_salvage_takes_an_absent_key_for_a_tombstone() {
    let mut shard = forgotten();
    salvage_own_disks(&mut shard, &[A, E]);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn a_disk_from_an_earlier_epoch_brings_back_no_forgotten_key() {
    let mut shard = forgotten();
    for goal in [Goal::Stop, Goal::Resume] {
        assert_eq!(shard.operate(goal, &ALL_BUT_E), Step::Done);
    }
    salvage_own_disks(&mut shard, &[A, E]);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn a_disk_with_a_hole_deletes_no_live_key() {
    let mut shard = Script::serving(5, 4);
    raise_horizons(&mut shard, &ALL);
    let mut disks = ALL.map(|node| (node, shard.disk(node)));
    disks[0].1.retain(|it| !matches!(&it.1, Entry::Keep(record) if record.key() == KEY));
    salvage(&mut shard, &disks);
    assert_eq!(shard.read(&ALL), value("old"));
}

/// Whenever the power is cut, A's disk is true, and so makes a read quorum with E's.
fn assert_disk_stays_true(mut shard: Script, witnesses: &[NodeId]) {
    let before = shard.disk(A);
    shard.restart(A, before.clone());
    shard.recover(A, witnesses);
    let after = shard.disk(A);
    for end in (before.len()..=after.len()).filter(|&it| matches!(after[it - 1].1, Entry::Stamp(_)))
    {
        let (mut shard, lagging) = (shard.clone(), shard.disk(E));
        salvage(&mut shard, &[(A, after[..end].into()), (E, lagging)]);
        assert_eq!(shard.read(&ALL), value("nil"), "after {end} entries");
    }
}

#[test]
fn a_witness_that_missed_a_delete_puts_no_value_on_a_true_disk() {
    assert_disk_stays_true(forgotten(), &[B, E]);
    assert_disk_stays_true(forgotten(), &[E, B]);
}

#[test]
fn a_disk_has_the_horizon_before_it_loses_the_tombstone() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.delete(0, &ALL_BUT_E), WRITTEN);
    collect_among(&mut shard, &[B, C]);
    assert_disk_stays_true(shard, &[B, C]);
}

#[test]
fn a_resume_takes_no_disk_with_an_older_horizon() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    raise_horizons(&mut shard, &ALL);
    assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
    let stopped = shard.disks();
    shard.roll_back(&ALL, &before);
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Blocked(Obstacle::NoMatchingDisk));
    shard.roll_back(&[A], &stopped);
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
}

/// A restore leaves A's disk behind in another history, in which the key was changed.
fn assert_other_history_deletes_nothing(change: impl Fn(&mut Script)) {
    let mut shard = Script::serving(5, 4);
    raise_horizons(&mut shard, &ALL);
    assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
    let (ledger, backups) = (shard.ledger.clone(), shard.disks());
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    change(&mut shard);
    let left_behind = shard.disk(A);
    shard.ledger = ledger;
    shard.roll_back(&ALL, &backups);
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    let mut disks = ALL.map(|node| (node, shard.disk(node)));
    disks[0].1 = left_behind;
    let mut redone = shard.clone();
    salvage(&mut shard, &disks);
    assert_eq!(shard.read(&ALL), value("old"));
    disks.into_iter().for_each(|(node, disk)| redone.restart(node, disk));
    redo_salvage(&mut redone);
    assert_eq!(redone.read(&ALL), value("old"));
}

#[test]
fn a_record_that_is_dropped_with_its_history_leaves_no_hole() {
    assert_other_history_deletes_nothing(|shard| put(shard, KEY, Some("new"), &ALL));
}

#[test]
fn a_horizon_is_dropped_with_its_history() {
    assert_other_history_deletes_nothing(|shard| {
        put(shard, KEY, None, &ALL);
        collect_among(shard, &ALL);
    });
}

/// A had all but finished a recovery in that history, so its disk still names the epoch of the others.
#[test]
fn so_are_a_record_and_a_horizon_on_a_disk_of_the_base_epoch() {
    [Some("new"), None].into_iter().for_each(assert_base_disk_of_other_history_deletes_nothing);
}

fn assert_base_disk_of_other_history_deletes_nothing(written: Option<&str>) {
    let mut shard = Script::serving(5, 4);
    raise_horizons(&mut shard, &ALL);
    assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
    let (ledger, backups) = (shard.ledger.clone(), shard.disks());
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    put(&mut shard, KEY, written, &ALL);
    collect_among(&mut shard, &ALL);
    shard.roll_back(&[A], &backups);
    shard.recover(A, &[B, C]);
    shard.collect(A, &[B]);
    let mut disks = ALL.map(|node| (node, backups[usize::from(node)].clone()));
    disks[0].1 = shard.disk(A);
    for (_, entry) in &mut disks[0].1 {
        if let Entry::Stamp(stamp) = entry {
            stamp.epoch = stamp.epoch.min(1);
        }
    }
    shard.ledger = ledger;
    shard.roll_back(&ALL, &backups);
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    salvage(&mut shard, &disks);
    assert_eq!(shard.read(&ALL), value("old"));
}

/// A salvage of empty disks has lost the key, and E's right disk has now turned up.
fn after_a_mistaken_salvage(version: u64) -> Script {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(version, "right", &ALL), WRITTEN);
    let right = shard.disk(E);
    salvage(&mut shard, &[]);
    raise_horizons(&mut shard, &ALL);
    shard.roll_back(&ALL, &shard.disks());
    shard.restart(E, right);
    shard
}

#[test]
fn a_horizon_buries_no_version_that_a_mistaken_salvage_lost() {
    let mut shard = after_a_mistaken_salvage(5);
    crate::mend(&mut shard);
    assert_eq!(shard.read(&ALL), value("right"));
}

#[test]
fn a_salvage_that_is_redone_doubts_the_horizons_since_the_mistake() {
    let mut shard = after_a_mistaken_salvage(0);
    crate::mend_and_import(&mut shard);
    assert_eq!(shard.read(&ALL), value("right"));
}

#[test]
fn a_salvage_that_is_redone_with_no_disk_from_before_revives_nothing() {
    let mut shard = forgotten();
    shard.roll_back(&ALL, &shard.disks());
    redo_salvage(&mut shard);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn a_second_mistake_does_not_hide_the_first_from_a_salvage_that_is_redone() {
    let mut shard = Script::serving(5, 4);
    let right = shard.disk(E);
    salvage(&mut shard, &[]);
    put(&mut shard, OTHER, Some("later"), &ALL);
    raise_horizons(&mut shard, &ALL);
    let between = shard.disk(A);
    salvage_own_disks(&mut shard, &ALL);
    shard.roll_back(&ALL, &shard.disks());
    shard.restart(A, between);
    shard.restart(E, right);
    assert_eq!(
        shard.objections(SalvageChoices::default(), &ALL),
        [Objection::OlderDisksHaveMore(vec![E])]
    );
    crate::mend_and_import(&mut shard);
    assert_eq!(shard.read(&ALL), value("old"));
}

#[test]
fn the_horizon_of_a_mistake_that_was_mended_deletes_nothing() {
    let mut shard = after_a_mistaken_salvage(0);
    let mistaken = shard.disk(A);
    assert_eq!(registers(&shard, A), 0);
    crate::mend_and_import(&mut shard);
    let mut disks = ALL.map(|node| (node, shard.disk(node)));
    disks[0].1 = mistaken;
    salvage(&mut shard, &disks);
    assert_eq!(shard.read(&ALL), value("right"));
}

#[test]
fn a_value_that_a_salvage_holds_back_is_not_taken_for_absent() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(5, "versioned", &ALL), WRITTEN);
    reset_to_plain(&mut shard, &ALL_BUT_E);
    put(&mut shard, KEY, Some("live"), &ALL_BUT_E);
    raise_horizons(&mut shard, &ALL_BUT_E);
    salvage_own_disks(&mut shard, &ALL);
    assert_eq!(shard.read(&ALL), value("live"));
}

#[test]
fn nor_is_it_if_an_earlier_source_lacked_the_key() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(5, "versioned", &ALL), WRITTEN);
    reset_to_plain(&mut shard, &ALL_BUT_E);
    put(&mut shard, KEY, Some("live"), &ALL_BUT_E);
    raise_horizons(&mut shard, &ALL_BUT_E);
    shard.roll_back(&ALL, &shard.disks());
    shard.restart(A, EMPTY);
    let mut salvage = shard.procedure(Goal::Salvage);
    let fences = shard.next_orders(&mut salvage, &ALL);
    shard.obey(&fences, &ALL);
    let gatherings = shard.next_orders(&mut salvage, &ALL);
    shard.obey(&gatherings[usize::from(E)..], &ALL);
    assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[E, A]), value("live"));
}

#[test]
fn a_salvage_does_not_repeat_a_reset_whose_key_has_been_forgotten() {
    let mut shard = Script::serving(5, 4);
    reset_to_plain(&mut shard, &ALL);
    put(&mut shard, KEY, None, &ALL);
    collect_among(&mut shard, &ALL);
    assert_eq!(ALL.map(|node| registers(&shard, node)), [0; 5]);
    salvage_own_disks(&mut shard, &ALL);
    assert!(ALL.iter().all(|&node| {
        shard.reading(node).unwrap().settled.is_none_or(|it| it.value().is_none())
    }));
}

#[test]
fn an_erasure_frees_its_registers_and_no_old_disk_brings_their_versions_back() {
    let mut shard = Script::serving(5, 4);
    put(&mut shard, OTHER, Some("kept"), &ALL);
    assert_eq!(shard.write(5, "erased", &ALL), WRITTEN);
    assert_eq!(shard.carry_on(&mut erasure(&shard), &ALL_BUT_E), Step::Done);
    shard.connect(&ALL_BUT_E);
    assert_eq!(ALL.map(|node| registers(&shard, node)), [1, 1, 1, 1, 2]);
    salvage_own_disks(&mut shard, &[A, E]);
    assert_eq!((shard.read(&ALL), get(&mut shard, OTHER, &ALL)), (value("nil"), value("kept")));
    assert_eq!(shard.write(1, "anew", &ALL), Outcome::Written { existed: false });
}

#[test]
fn an_erasure_that_is_cut_short_takes_effect_with_the_next_vouch() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(5, "erased", &ALL), WRITTEN);
    let (era, mut erasure) = (shard.reports(&[A])[0].1.era, erasure(&shard));
    while !shard.ledger.is_resetting() {
        let orders = shard.next_orders(&mut erasure, &ALL);
        shard.obey(&orders, &ALL);
    }
    let mut another = Procedure::erase(shard.membership(), 0, Prefixes::from_iter(["x"]));
    assert_eq!(shard.carry_on(&mut another, &ALL), Step::Blocked(Obstacle::Resetting));
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("nil"));
    assert!(shard.reports(&[A])[0].1.era > era);
}
