//! A disk's stamps, and a vouch that is on its way, across a change of the digest key.

use pawl_core::NodeId;
use pawl_operator_core::{Goal, Step};
use pawl_sim::script::*;

use crate::WRITTEN;

fn is_whole_after_a_restart(shard: &mut Script, node: NodeId) -> bool {
    shard.restart(node, shard.disk(node));
    shard.reports(&[node])[0].1.disk_epoch > 0
}

#[test]
fn a_former_key_proves_a_disk_whole_only_while_it_is_kept() {
    for keeps_former in [true, false] {
        let mut shard = Script::serving(5, 4);
        shard.start_with_later_digest_key(keeps_former);
        assert_eq!(is_whole_after_a_restart(&mut shard, A), keeps_former);
    }
}

#[test]
fn an_idle_replica_stamps_its_disk_under_the_new_key() {
    let mut shard = Script::serving(5, 4);
    shard.replace_digest_key(A);
    assert!(shard.needs_former_digest_key(A), "the stamp is not flushed yet");
    shard.connect(&ALL);
    assert!(!shard.needs_former_digest_key(A));
    shard.start_with_later_digest_key(false);
    assert!(is_whole_after_a_restart(&mut shard, A));
}

#[test]
fn so_does_one_whose_disk_has_the_former_key_once_it_serves() {
    let mut shard = Script::serving(5, 4);
    shard.start_with_later_digest_key(true);
    shard.restart(A, shard.disk(A));
    assert!(shard.needs_former_digest_key(A));
    shard.connect(&ALL);
    assert!(!shard.needs_former_digest_key(A));
    shard.start_with_later_digest_key(false);
    assert!(is_whole_after_a_restart(&mut shard, A));
}

#[test]
fn and_one_that_changes_keys_halfway_through_a_recovery() {
    let mut shard = Script::serving(5, 4);
    let old = shard.disk(A);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    shard.restart(A, old);
    shard.recover_halfway(A, &[B, C]);
    shard.replace_digest_key(A);
    shard.connect(&ALL);
    shard.start_with_later_digest_key(false);
    assert!(is_whole_after_a_restart(&mut shard, A));
}

#[test]
fn a_vouch_from_before_the_change_still_opens_its_epoch() {
    // Two that serve are witnesses enough for the rest, but one is not.
    for reached in [&[A, B][..], &[A]] {
        let mut shard = Script::serving(5, 4);
        shard.roll_back(&ALL, &shard.disks());
        let vouch = shard.withhold_vouch(&mut shard.procedure(Goal::Salvage), &ALL);
        shard.obey(&vouch, reached);
        ALL.into_iter().for_each(|node| shard.replace_digest_key(node));
        assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
        assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    }
}
