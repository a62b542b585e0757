//! From notaries of release 0.2 to ones that keep every value. Bare tags outlast the old notaries,
//! on disks, and have the same digests as their records. A, B and C share a rack.

use pawl_core::Goal::{Resume, Salvage, Stop};
use pawl_core::{NodeId, Obstacle, Step};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::{WRITTEN, abandon_salvage, value, with_old_notaries};

const ALL_BUT_E: [NodeId; 7] = [A, B, C, D, N1, N2, N3];

#[test]
fn an_upgraded_notary_finds_the_values_that_its_witnesses_have_forgotten() {
    let mut shard = with_old_notaries();
    for notary in NOTARIES {
        shard.upgrade(notary);
        shard.connect(&EVERYONE);
    }
    ALL.into_iter().for_each(|node| shard.restart(node, EMPTY));
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&[A, D]), value("old"));
}

#[test]
fn a_notary_that_serves_without_a_value_goes_on_searching() {
    let mut shard = with_old_notaries();
    shard.upgrade(N1);
    shard.connect(&NOTARIES);
    assert!(shard.is_serving(N1) && shard.is_seeking_values(N1));

    shard.connect(&[A, N1]);
    assert_eq!(lost(&shard, N1), 0);
}

#[test]
fn a_member_seeks_a_value_until_every_other_has_shown_that_it_lacks_it() {
    let mut shard = left_on_e();
    assert!(shard.is_seeking_values(A));

    shard.restart(E, EMPTY);
    shard.connect(&[A, E]);
    assert!(!shard.is_serving(E) && shard.is_seeking_values(A));
    shard.connect(&EVERYONE);
    assert!(lost(&shard, A) == 1 && !shard.is_seeking_values(A));
}

#[test]
fn a_value_that_is_lost_for_good_is_not_sought_again_when_a_member_goes_away() {
    let mut shard = left_on_e();
    shard.restart(E, EMPTY);
    shard.connect(&EVERYONE);
    shard.restart(E, shard.disk(E));
    for reached in [&ALL_BUT_E[..], &[A, E]] {
        shard.connect(reached);
        assert!(lost(&shard, A) == 1 && !shard.is_seeking_values(A));
    }
}

#[test]
fn a_peer_that_comes_by_a_value_is_searched_again_at_once() {
    let mut shard = left_on_e();
    shard.connect(&[D, E]);
    shard.connect(&ALL_BUT_E);
    assert_eq!([A, B, C].map(|node| lost(&shard, node)), [0; 3]);
}

#[test]
fn a_stop_gathers_the_value_that_only_one_replica_has() {
    let mut shard = left_on_e();
    shard.recover(E, &[N1, N2]);
    let mut stop = shard.procedure(Stop);
    // The fence comes before any member has searched that replica.
    let fences = shard.next_orders(&mut stop, &EVERYONE);
    EVERYONE.iter().for_each(|&node| shard.obey(&fences, &[node]));
    assert_eq!(shard.carry_on(&mut stop, &EVERYONE), Step::Done);

    shard.roll_back(&EVERYONE, &shard.disks());
    shard.restart(E, EMPTY);
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_disk_with_the_tags_of_a_stop_and_not_its_values_does_not_resume_it() {
    let mut shard = left_on_e();
    let bare = shard.disks();
    shard.connect(&EVERYONE);
    assert_eq!(shard.operate(Stop, &EVERYONE), Step::Done);
    let stopped = shard.disks();

    shard.roll_back(&EVERYONE, &bare);
    assert_eq!(shard.operate(Resume, &ALL_BUT_E), Step::Blocked(Obstacle::NoMatchingDisk));
    shard.roll_back(&[D], &stopped);
    assert_eq!(shard.operate(Resume, &ALL_BUT_E), Step::Done);
    assert_eq!(shard.read(&[A, B, N1, N2]), value("new"));
}

#[test]
fn a_later_write_that_never_finished_mends_a_register_in_a_later_epoch() {
    for goal in [Resume, Salvage] {
        let (mut shard, true_disk) = lost_beneath_version_5(goal);
        shard.restart(E, true_disk);
        shard.connect(&EVERYONE);
        assert_eq!(shard.read(&EVERYONE), value("five"));
    }
}

#[test]
fn a_version_that_mends_a_register_loses_to_no_lower_one() {
    let (mut shard, true_disk) = lost_beneath_version_5(Resume);
    let slow = shard.begin_write(3, "three", &EVERYONE);
    shard.restart(E, true_disk);
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&EVERYONE), value("five"));

    shard.finish(slow, &EVERYONE);
    assert_eq!(shard.read(&EVERYONE), value("five"));
}

#[test]
fn a_record_that_an_abandoned_salvage_lifted_mends_its_own_bare_tag() {
    let mut shard = with_old_notaries();
    let before = shard.disks();
    shard.write(2, "two", &EVERYONE);
    assert_eq!([Stop, Resume].map(|goal| shard.operate(goal, &EVERYONE)), [Step::Done, Step::Done]);
    // Only a disk is taken from this other run, as a host can do with copies of the nodes.
    let (mut elsewhere, disks) = (shard.clone(), shard.disks());
    elsewhere.roll_back(&EVERYONE, &disks);
    abandon_salvage(&mut elsewhere);

    shard.roll_back(&ALL, &before);
    shard.restart(E, elsewhere.disk(E));
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&EVERYONE), value("two"));
}

/// Four replicas serve with the bare tag of "new", and have searched each other. E has only just
/// started, with the value on its disk.
fn left_on_e() -> Script {
    let mut shard = with_old_notaries();
    let before = shard.disks();
    assert_eq!(shard.write(1, "new", &EVERYONE), WRITTEN);
    shard.restart(E, shard.disk(E));
    shard.roll_back(&[A, B, C, D], &before);
    shard.connect(&ALL_BUT_E);
    shard
}

/// Version 2 is lost, and a new epoch has begun. Returns the disk of E, which version 5 alone reached.
fn lost_beneath_version_5(goal: pawl_core::Goal) -> (Script, Image) {
    let mut shard = with_old_notaries();
    let before = shard.disks();
    assert_eq!(shard.write(2, "two", &EVERYONE), WRITTEN);
    shard.begin_write(5, "five", &EVERYONE);
    shard.deliver(Round::Store, &[E]);
    shard.lose_messages();
    let true_disk = shard.disk(E);
    shard.roll_back(&ALL, &before);
    shard.connect(&EVERYONE);

    if goal == Resume {
        assert_eq!(shard.operate(Stop, &EVERYONE), Step::Done);
    }
    shard.roll_back(&EVERYONE, &shard.disks());
    assert_eq!(shard.operate(goal, &EVERYONE), Step::Done);
    (shard, true_disk)
}

fn lost(shard: &Script, node: NodeId) -> u64 {
    shard.reports(&[node])[0].1.lost
}
