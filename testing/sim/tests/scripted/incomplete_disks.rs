//! A disk that does not match its stamp has no horizon, so a true disk must never need one then.

use pawl_core::{Action, Entry, NodeId};
use pawl_operator_core::{Goal, Step};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::horizons::{salvage, salvage_own_disks};
use crate::tombstones::*;
use crate::{WRITTEN, value};

/// A restarts on its own disk, and is told to leave a write that it has missed to a checkpoint.
fn recover_with_a_busy_log(shard: &mut Script) {
    put(shard, OTHER, Some("missed"), &[B, C, D, E]);
    shard.restart(A, shard.disk(A));
    shard.defer_recovered_records(A);
    shard.recover(A, &[B, C]);
    assert!(shard.is_serving(A));
}

/// A and E are a read quorum, and only A has acknowledged the delete.
fn assert_power_cut_revives_nothing(shard: &Script) {
    let mut shard = shard.clone();
    salvage_own_disks(&mut shard, &[A, E]);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn a_recovery_defers_nothing_on_a_disk_with_a_horizon() {
    let mut shard = forgotten();
    recover_with_a_busy_log(&mut shard);
    assert_power_cut_revives_nothing(&shard);
}

#[test]
fn a_recovery_that_defers_takes_no_tombstone_off_its_disk() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.delete(0, &ALL_BUT_E), WRITTEN);
    collect_among(&mut shard, &[B, C]);
    recover_with_a_busy_log(&mut shard);
    assert_power_cut_revives_nothing(&shard);
    shard.compact(A);
    shard.collect(A, &[B]);
    assert_eq!(registers(&shard, A), 1);
    assert_power_cut_revives_nothing(&shard);
}

/// A's disk is behind, and has a tombstone that these members have tried to forget.
fn deleted_while_behind(collectors: &[NodeId]) -> Script {
    let mut shard = Script::serving(5, 4);
    recover_with_a_busy_log(&mut shard);
    assert_eq!(shard.delete(0, &ALL_BUT_E), WRITTEN);
    collect_among(&mut shard, collectors);
    shard
}

#[test]
fn a_member_forgets_nothing_while_its_disk_is_behind() {
    let mut shard = deleted_while_behind(&ALL_BUT_E);
    assert_power_cut_revives_nothing(&shard);
    shard.compact(A);
    shard.collect(A, &[B]);
    assert_eq!(registers(&shard, A), 1);
}

#[test]
fn a_member_gathers_nothing_while_its_disk_is_behind() {
    let mut shard = deleted_while_behind(&[B, C, D]);
    let mut stop = shard.procedure(Goal::Stop);
    let fences = shard.next_orders(&mut stop, &ALL_BUT_E);
    shard.obey(&fences, &ALL_BUT_E);
    let mut orders = shard.next_orders(&mut stop, &ALL_BUT_E);
    // As if its pages had been getting lost, so that it is no source.
    for (_, order) in &mut orders {
        let Action::Gather { sources, .. } = &mut order.action else { panic!("{order:?}") };
        sources.retain(|&node| node != A);
    }
    shard.obey(&orders, &ALL_BUT_E);
    assert_power_cut_revives_nothing(&shard);
    shard.compact(A);
    shard.obey(&orders, &ALL_BUT_E);
    assert_eq!(shard.carry_on(&mut stop, &ALL_BUT_E), Step::Done);
}

fn without_record(mut disk: Image, key: &[u8]) -> Image {
    disk.retain(|it| !matches!(&it.1, Entry::Keep(record) if record.key() == key));
    disk
}

/// One of two keys is deleted, and the host takes the other off A's disk. Either way that disk has no record, and
/// E's has both. So past the bound a salvage must keep both, or it would delete a live key.
#[test]
fn a_damaged_disk_cannot_say_which_key_was_deleted_and_a_second_true_one_can() {
    for (deleted, live) in [(KEY, OTHER), (OTHER, KEY)] {
        let mut shard = Script::serving(5, 4);
        put(&mut shard, OTHER, Some("old"), &ALL);
        (0..2).for_each(|_| put(&mut shard, deleted, None, &ALL_BUT_E));
        collect_among(&mut shard, &ALL_BUT_E);
        shard.compact(A);
        let damaged = without_record(shard.disk(A), live);
        assert!(damaged.iter().all(|it| matches!(it.1, Entry::Stamp(_))));
        let disks = [(A, damaged), (E, shard.disk(E)), (B, shard.disk(B))];
        for (count, expected) in [(2, value("old")), (3, None)] {
            let mut shard = shard.clone();
            salvage(&mut shard, &disks[..count]);
            assert_eq!(get(&mut shard, live, &ALL), value("old"));
            assert_eq!(get(&mut shard, deleted, &ALL), expected);
        }
    }
}
