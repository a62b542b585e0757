//! A listing says that a register is live, or deleted, only if a read could have said so.

use pawl_core::{Operation, Outcome, Presence};
use pawl_sim::script::Round::{Confirm, Store};
use pawl_sim::script::*;

fn listed(shard: &mut Script, nodes: &[u16]) -> Presence {
    let job = shard.submit(Operation::List { bucket: 0 });
    let Outcome::Listed(listing) = shard.finish(job, nodes) else { panic!("it failed") };
    listing.keys[0].1
}

#[test]
fn a_member_that_missed_a_delete_does_not_make_a_key_live() {
    let mut shard = Script::serving_with_buckets(1);
    shard.write(1, "one", &ALL);
    assert_eq!(listed(&mut shard, &[D, E]), Presence::Live);
    shard.delete(2, &[A, B, C, D]);
    shard.lose_messages();

    assert_eq!(listed(&mut shard, &[A, B]), Presence::Deleted);
    assert_eq!(listed(&mut shard, &[D, E]), Presence::Unsure);
}

#[test]
fn nor_does_a_write_that_is_only_stored() {
    let mut shard = Script::serving_with_buckets(1);
    shard.delete(0, &ALL);
    shard.begin_write(1, "one", &ALL);
    shard.deliver(Store, &[A, B]);
    shard.lose_messages();

    assert_eq!(listed(&mut shard, &[A, B]), Presence::Unsure);
    assert_eq!(shard.read(&[A, B]), crate::value("nil"));
}

#[test]
fn a_write_that_is_acknowledged_but_not_settled_is_not_taken_for_deleted() {
    let mut shard = Script::serving_with_buckets(1);
    let write = shard.begin_write(1, "one", &ALL);
    shard.deliver(Store, &ALL);
    shard.deliver(Confirm, &ALL);
    shard.deliver(Confirm, &ALL);
    shard.lose_messages();
    assert!(shard.is_acknowledged(write));

    assert_eq!(listed(&mut shard, &[B, C]), Presence::Unsure);
}
