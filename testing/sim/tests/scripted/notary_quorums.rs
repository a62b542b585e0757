//! Which sets of replicas and notaries may act for the shard. A, B and C share a rack.

use pawl_core::{Failure, Outcome};
use pawl_sim::script::Round::{Confirm, Read, Settle, Store};
use pawl_sim::script::*;

use crate::{ONE_BIG_RACK, WRITTEN, assert_never_missed, value};

#[test]
fn two_replicas_of_one_rack_are_no_read_quorum() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    assert_eq!(shard.write(0, "new", &[D, E, N1, N2]), WRITTEN);

    assert_eq!(shard.read(&[A, B]), None);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn the_floor_is_that_of_a_read_quorum_and_not_the_second_lowest_reply() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let write = shard.begin_write(0, "new", &EVERYONE);
    shard.deliver(Store, &[D, E, N1, N2]);
    shard.deliver(Confirm, &[D, E, N1, N2]);
    assert!(shard.is_acknowledged(write));
    shard.lose_messages();

    let read = shard.begin_read();
    shard.deliver(Read, &[A, B, D]);
    assert_eq!(shard.outcome(read), None);
}

#[test]
fn a_replica_and_a_notary_are_no_read_quorum() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    assert_eq!(shard.write(0, "new", &[A, B, C, D, N1, N2]), WRITTEN);

    assert_eq!(shard.read(&[E, N3]), None);
    assert_eq!(shard.read(&[D, N2, N3]), value("new"));
}

#[test]
fn notaries_confirm_as_well_as_store() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[N2]);
    shard.restart(N2, EMPTY);
    shard.recover(N2, &[D, E]);
    shard.deliver(Store, &[D, E, N1]);
    shard.deliver(Confirm, &[D, E, N1]);

    assert_never_missed(shard, write, &[A, N2, N3]);
}

#[test]
fn notaries_store_before_the_confirm_round_begins() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[D, E]);
    shard.deliver(Confirm, &[D]);
    shard.restart(D, shard.disk(A));
    shard.recover(D, &[N1, N3]);
    shard.deliver(Store, &[N1, N2]);
    shard.deliver(Confirm, &[E, N1, N2]);

    assert_never_missed(shard, write, &[A, D]);
}

#[test]
fn a_write_needs_two_notaries() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[D, E, N1]);
    shard.deliver(Confirm, &[D, E, N1]);

    assert_never_missed(shard, write, &[A, N2, N3]);
}

#[test]
fn one_notary_is_too_few_witnesses() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[D, E, N1, N2]);
    shard.deliver(Confirm, &[D]);
    shard.restart(D, shard.disk(A));
    shard.recover(D, &[N3]);
    shard.deliver(Confirm, &[E, N1, N2]);

    assert!(shard.is_acknowledged(write));
    assert_never_missed(shard, write, &[A, D]);
}

#[test]
fn a_notary_that_has_restarted_is_no_witness() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[D, E, N1, N2]);
    shard.deliver(Confirm, &[D, N1]);
    shard.restart(D, shard.disk(A));
    shard.restart(N1, EMPTY);
    shard.recover(D, &[N1, N3]);
    shard.deliver(Confirm, &[E, N2]);

    assert!(shard.is_acknowledged(write));
    assert_never_missed(shard, write, &[A, D]);
}

#[test]
fn a_notary_recovers_before_it_serves() {
    let (mut shard, write) = write_under_way();
    shard.deliver(Store, &[D, E, N1, N2]);
    shard.deliver(Confirm, &[D, E, N1, N2]);
    shard.restart(N1, EMPTY);

    assert!(shard.is_acknowledged(write));
    assert_never_missed(shard, write, &[A, N1, N3]);
}

#[test]
fn a_settle_passes_to_no_higher_record() {
    let (mut shard, _) = write_under_way();
    shard.deliver(Store, &[D, E, N1, N2]);
    shard.deliver(Confirm, &[D, E, N1, N2]);
    shard.begin_write(0, "abandoned", &EVERYONE);
    shard.deliver(Store, &[A]);
    shard.deliver(Settle, &EVERYONE);
    shard.lose_messages();

    assert_eq!(shard.read(&[A, D]), value("new"));
    assert_eq!(shard.read(&[D, E]), value("new"));
}

#[test]
fn the_decider_is_asked_after_the_notaries() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.home = Some(D);
    let write = shard.begin_write(0, "new", &EVERYONE);
    shard.deliver(Store, &[D, E, N1, N2]);
    shard.deliver(Confirm, &[E, N1, D]);
    assert_eq!(shard.read(&[D, E]), value("old"));

    shard.deliver(Confirm, &[N2, D]);
    assert!(shard.is_acknowledged(write));
}

#[test]
fn a_write_is_refused_cleanly_while_two_notaries_are_down() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();

    let outcome = shard.write(0, "refused", &[A, B, C, D, E, N1]);
    assert_eq!(outcome, Outcome::Failed(Failure::NoQuorum));
    assert_eq!(shard.disks(), before);
}

fn write_under_way() -> (Script, Job) {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let write = shard.begin_write(0, "new", &EVERYONE);
    (shard, write)
}
