//! A notary keeps every value, so none is lost while a read quorum serves. A, B and C share a rack.

use pawl_core::{Failure, NodeId, Outcome};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::Step;
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::moves::*;
use crate::{ONE_BIG_RACK, WRITTEN, value};

const NEXT_CATCH_UP: u64 = 5_000_000;

#[test]
fn a_write_outlives_all_five_of_its_disks() {
    for is_empty in [false, true] {
        let mut shard = Script::with_notaries(ONE_BIG_RACK);
        let before = if is_empty { vec![EMPTY; 5] } else { shard.disks() };
        assert_eq!(shard.write(0, "new", &EVERYONE), WRITTEN);
        shard.wait(NEXT_CATCH_UP);
        shard.connect(&EVERYONE);
        assert_outlives_the_disks(shard, &before, &NOTARIES);
    }
}

#[test]
fn a_write_made_while_the_rack_is_off_outlives_both_of_its_disks() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    assert_eq!(shard.write(0, "new", &[D, E, N1, N2]), WRITTEN);
    assert_outlives_the_disks(shard, &before, &[N2, N3]);
}

#[test]
fn a_write_outlives_its_disks_though_its_first_store_replies_were_old() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    let write = shard.begin_write(0, "new", &EVERYONE);
    shard.deliver(Round::Store, &[A, B]);

    // Recovery takes the record off both disks, since no witness has it yet.
    shard.roll_back(&[A, B], &shard.disks());
    shard.connect(&EVERYONE);
    shard.deliver(Round::Store, &[D, E, N1, N2]);
    shard.deliver(Round::Confirm, &[D, E, N1, N2]);
    assert!(shard.is_acknowledged(write));
    shard.deliver(Round::Settle, &EVERYONE);
    shard.lose_messages();
    assert_outlives_the_disks(shard, &before, &NOTARIES);
}

#[test]
fn a_notary_recovers_the_values_from_witnesses_of_either_kind() {
    for from_notaries in [false, true] {
        let mut shard = Script::with_notaries(ONE_BIG_RACK);
        let before = shard.disks();
        shard.write(0, "new", &[D, E, N1, N2]);
        for (notary, others) in [(N1, [N3, N2]), (N2, [N1, N3])] {
            shard.restart(notary, EMPTY);
            shard.recover(notary, if from_notaries { &others } else { &[D, E] });
        }
        assert_outlives_the_disks(shard, &before, &[N1, N2]);
    }
}

#[test]
fn a_notary_that_missed_a_write_catches_up_with_its_value() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.write(0, "new", &[D, E, N1, N2]);
    shard.wait(NEXT_CATCH_UP);
    shard.connect(&[D, N3]);

    let (_, report) = shard.reports(&[N3])[0];
    assert_eq!((report.digest, report.kept_values), (shard.reports(&[D])[0].1.digest, 1));
}

#[test]
fn a_notary_gathers_the_values() {
    for goals in [&[Stop, Resume][..], &[Salvage]] {
        let mut shard = Script::with_notaries(ONE_BIG_RACK);
        let before = shard.disks();
        shard.write(0, "new", &EVERYONE);
        for &goal in goals {
            if goal != Stop {
                shard.roll_back(&EVERYONE, &shard.disks());
            }
            assert_eq!(shard.operate(goal, &EVERYONE), Step::Done);
        }
        assert_outlives_the_disks(shard, &before, &NOTARIES);
    }
}

#[test]
fn the_notaries_that_a_move_brings_have_the_values() {
    let mut shard = moving(&OLD, &NOTARIES, 1);
    shard.finish_move(&NODES);
    assert_eq!(shard.write(0, "new", &NODES), WRITTEN);
    shard.issue(shard.membership().preparing_for(&side(&OLD, &NEW)).unwrap());
    shard.finish_move(&NODES);
    OLD.iter().for_each(|&node| shard.restart(node, EMPTY));
    shard.announce(&NODES);
    shard.connect(&[OLD, NEW].concat());
    assert_eq!(shard.read(&OLD), value("new"));
}

#[test]
fn full_notaries_refuse_a_write_cleanly_only_if_it_needs_more_room() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    [N1, N2].into_iter().for_each(|node| shard.fill_memory(node));
    assert_eq!(shard.write(0, "new", &EVERYONE), WRITTEN);

    let before = shard.disks();
    assert_eq!(shard.write(0, "longer", &EVERYONE), Outcome::Failed(Failure::OutOfMemory));
    assert_eq!(shard.disks(), before);
}

#[track_caller]
fn assert_outlives_the_disks(mut shard: Script, disks: &[Image], witnesses: &[NodeId]) {
    shard.roll_back(&ALL, disks);
    [A, D].into_iter().for_each(|node| shard.recover(node, witnesses));
    assert_eq!(shard.read(&[A, D]), value("new"));
}
