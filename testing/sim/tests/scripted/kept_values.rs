//! When a notary may forget a value. A, B and C share a rack.

use pawl_core::{Failure, NodeId, Outcome};
use pawl_sim::script::*;

use crate::{ONE_BIG_RACK, WRITTEN, value};

/// Long enough for each notary to ask the replicas again, and too short for a catch-up.
const NEXT_RELEASE: u64 = 1_000_000;
const NEXT_CATCH_UP: u64 = 5_000_000;

#[test]
fn a_write_made_while_the_rack_is_off_outlives_both_of_its_disks() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    assert_eq!(shard.write(0, "new", &[D, E, N1, N2]), WRITTEN);

    shard.roll_back(&ALL, &before);
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_settle_frees_the_value_if_it_is_on_all_the_disks_but_one() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.write(0, "on three disks", &[C, D, E, N1, N2]);
    assert_eq!(kept(&shard, N1), 1);

    shard.write(0, "on four disks", &[B, C, D, E, N1, N2]);
    assert_eq!(kept(&shard, N1), 0);
}

#[test]
fn a_settle_frees_no_value_if_its_store_replies_are_old() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    let write = shard.begin_write(0, "new", &EVERYONE);
    shard.deliver(Round::Store, &[A, B]);

    // Recovery takes the record off both disks, since no witness has it yet.
    shard.roll_back(&[A, B], &shard.disks());
    shard.connect(&EVERYONE);
    shard.retry(write);
    shard.deliver(Round::Store, &[D, E, N1, N2]);
    shard.deliver(Round::Confirm, &[D, E, N1, N2]);
    assert!(shard.is_acknowledged(write));
    shard.deliver(Round::Settle, &EVERYONE);
    shard.lose_messages();

    shard.roll_back(&[D, E], &before);
    shard.recover(D, &[N1, N2]);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_notary_asks_the_replicas_and_forgets_the_value_once_they_have_it() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.write(0, "new", &[D, E, N1, N2]);
    shard.wait(NEXT_RELEASE);
    shard.connect(&EVERYONE);
    assert_eq!(kept(&shard, N1), 1);

    shard.wait(NEXT_CATCH_UP);
    shard.connect(&EVERYONE);
    assert_eq!(kept(&shard, N1), 0);
}

#[test]
fn a_replica_tells_a_notary_only_of_what_it_has_flushed() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.write(0, "new", &[D, E, N1, N2]);
    [A, B].into_iter().for_each(|node| shard.stall_disk(node));

    shard.wait(NEXT_CATCH_UP);
    shard.connect(&EVERYONE);
    shard.wait(NEXT_RELEASE);
    shard.connect(&EVERYONE);
    assert_eq!(kept(&shard, N1), 1);
}

#[test]
fn a_recovering_notary_takes_over_the_values_that_another_keeps() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    shard.write(0, "new", &[D, E, N1, N2]);
    for notary in [N1, N2] {
        shard.restart(notary, EMPTY);
        shard.connect(&[D, E, N1, N2, N3]);
    }

    shard.roll_back(&ALL, &before);
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&[A, D]), value("new"));
}

#[test]
fn a_recovering_notary_takes_over_a_value_though_its_first_witness_has_only_the_tag() {
    for witnesses in [[N2, N3], [N3, N2]] {
        let mut shard = Script::with_notaries(ONE_BIG_RACK);
        shard.write(0, "new", &[D, E, N1, N2]);
        shard.wait(NEXT_CATCH_UP);
        shard.connect(&[D, E, N3]);
        assert_eq!(kept(&shard, N3), 0);

        shard.restart(N1, EMPTY);
        shard.recover(N1, &witnesses);
        assert_eq!(kept(&shard, N1), 1);
    }
}

/// This is a limit that the documents state. The value from before is not served.
#[test]
fn notaries_that_recover_from_replicas_take_over_no_value() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    let before = shard.disks();
    shard.write(0, "new", &[D, E, N1, N2]);
    for notary in [N1, N2] {
        shard.restart(notary, EMPTY);
        shard.recover(notary, &[D, E]);
        assert!(shard.is_serving(notary) && kept(&shard, notary) == 0);
    }

    shard.roll_back(&ALL, &before);
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&EVERYONE), None);
    assert_eq!(shard.reports(&[D])[0].1.lost, 1);
}

#[test]
fn full_notaries_refuse_a_write_cleanly_only_if_they_would_have_to_keep_its_value() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    [N1, N2].into_iter().for_each(|node| shard.fill_memory(node));
    assert_eq!(shard.write(0, "new", &EVERYONE), WRITTEN);

    let survivors = [D, E, N1, N2, N3];
    shard.connect(&survivors);
    let before = shard.disks();
    assert_eq!(shard.write(0, "big", &survivors), Outcome::Failed(Failure::OutOfMemory));
    assert_eq!(shard.disks(), before);
}

fn kept(shard: &Script, notary: NodeId) -> u64 {
    shard.reports(&[notary])[0].1.kept_values
}
