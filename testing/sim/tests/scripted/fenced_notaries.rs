//! The notaries' part in the operator's commands. A, B and C share a rack.

use pawl_core::{Record, ShardState, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Obstacle, Procedure, Step};
use pawl_sim::script::Round::Store;
use pawl_sim::script::*;

use crate::{ONE_BIG_RACK, WRITTEN, value};

#[test]
fn five_replicas_and_two_notaries_that_restart_need_a_salvage() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.roll_back(&[A, B, C, D, E, N1, N2], &shard.disks());
    shard.connect(&EVERYONE);
    assert_eq!(shard.state(), ShardState::Halted);

    assert_eq!(shard.operate(Salvage, &EVERYONE), Step::Done);
    assert_eq!(shard.read(&[A, D]), value("old"));
}

#[test]
fn a_command_fences_two_notaries() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let end = shard.operate(Stop, &[A, B, C, D, E, N1]);
    assert_eq!(end, Step::Blocked(Obstacle::NoWriteQuorum));

    assert_eq!(shard.operate(Stop, &[A, B, C, D, E, N1, N2]), Step::Done);
    assert_epoch_has_ended(shard);
}

#[test]
fn notaries_gather_as_the_incarnations_that_were_fenced() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let mut stop = shard.procedure(Stop);
    let fences = shard.next_orders(&mut stop, &EVERYONE);
    shard.obey(&fences, &ALL);

    // Each notary says that it is fenced, restarts, and recovers from the other two.
    let mut replies = shard.reports(&ALL);
    for notary in NOTARIES {
        shard.obey(&fences, &[notary]);
        replies.extend(shard.reports(&[notary]));
        shard.restart(notary, EMPTY);
        shard.connect(&NOTARIES);
    }
    stop.step(&mut shard.ledger, &replies);

    assert_eq!(shard.carry_on(&mut stop, &EVERYONE), Step::Done);
    assert_epoch_has_ended(shard);
}

#[test]
fn a_notary_passes_on_nothing_that_it_gathered_before_the_vouch() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.begin_write(0, "abandoned", &EVERYONE);
    shard.deliver(Store, &[A]);
    shard.lose_messages();

    // Only N1 gathers, and so takes the tag of a record that is on the disk of A alone.
    let mut stop = shard.procedure(Stop);
    let fences = shard.next_orders(&mut stop, &EVERYONE);
    shard.obey(&fences, &EVERYONE);
    let gathers = shard.next_orders(&mut stop, &EVERYONE);
    shard.obey(&gathers, &[N1]);
    shard.connect(&EVERYONE);

    let all_but_a = &EVERYONE[1..];
    assert_eq!(shard.operate(Salvage, all_but_a), Step::Done);
    assert_eq!(shard.read(all_but_a), value("old"));
}

#[test]
fn a_notary_that_matches_the_digest_does_not_resume_a_shard() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    shard.write(0, "new", &EVERYONE);
    shard.operate(Stop, &EVERYONE);
    let stopped = shard.disks();

    shard.roll_back(&ALL, &before);
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Blocked(Obstacle::NoMatchingDisk));

    shard.roll_back(&[E], &stopped);
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn the_notaries_carry_a_frozen_shard_through_the_restart_of_its_replicas() {
    // A reset fences, gathers, records itself, and then fences and gathers again.
    for (steps, restarted) in (1..=5).flat_map(|it| [(it, &[D, E][..]), (it, &ALL)]) {
        let mut shard = Script::with_notaries(ONE_BIG_RACK);
        assert_eq!(shard.write(0, "new", &[A, D, E, N1, N2]), WRITTEN);
        cut_short_a_reset_of_another_key(&mut shard, steps);
        restarted.iter().for_each(|&node| shard.restart(node, EMPTY));

        assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done, "after {steps} steps");
        assert_eq!(shard.read(&[B, E]), value("new"));
    }
}

#[test]
fn but_not_one_notary() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    cut_short_a_reset_of_another_key(&mut shard, 2);
    shard.roll_back(&[D, E, N1, N2], &shard.disks());
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Blocked(Obstacle::NotRemembered));
}

fn cut_short_a_reset_of_another_key(shard: &mut Script, steps: usize) {
    let mut reset = Procedure::reset(shard.membership(), 0, Record::new(b"other", Tag::NONE, None));
    for _ in 0..steps {
        let orders = shard.next_orders(&mut reset, &EVERYONE);
        shard.obey(&orders, &EVERYONE);
    }
}

/// Two notaries that still served would bring the replicas back, behind the operator's back.
#[track_caller]
fn assert_epoch_has_ended(mut shard: Script) {
    shard.roll_back(&ALL, &shard.disks());
    shard.connect(&EVERYONE);
    assert_eq!(shard.state(), ShardState::Halted);
}
