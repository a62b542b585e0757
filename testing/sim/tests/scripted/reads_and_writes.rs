//! Rules of the register itself, which matter even if no replica ever restarts.

use pawl_core::{Failure, Operation, Outcome};
use pawl_sim::script::Round::{Confirm, Store};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn a_read_finishes_the_write_that_it_returns() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[A, B, C, D]);
    shard.deliver(Confirm, &[A, B, C]);
    shard.lose_messages();

    assert_eq!(shard.read(&[A, B, C, D]), value("new"));
    assert_eq!(shard.read(&[D, E]), value("new"));
}

#[test]
fn a_write_finishes_the_version_that_it_yields_to() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(7, "seven", &ALL);
    shard.deliver(Store, &[A]);
    shard.lose_messages();

    assert_eq!(shard.write(5, "five", &[A, B, C, D]), Outcome::Stale { version: 7 });
    assert_eq!(shard.read(&[D, E]), value("seven"));
}

#[test]
fn versions_only_go_forward() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(7, "seven", &ALL), WRITTEN);

    assert_eq!(shard.write(7, "seven", &[A, B]), WRITTEN);
    for (version, other) in [(7, "another seven"), (6, "six"), (0, "plain")] {
        assert_eq!(shard.write(version, other, &ALL), Outcome::Stale { version: 7 });
    }
    assert_eq!(shard.read(&[A, B]), value("seven"));
}

#[test]
fn a_write_outranks_the_last_though_the_clock_stands_still() {
    let mut shard = Script::serving(5, 4);
    let slow = shard.submit(Operation::write(KEY, 0, Some(b"second")));
    shard.lose_messages();
    assert_eq!(shard.write(0, "first", &[A, B, C, D]), WRITTEN);

    assert_eq!(shard.finish(slow, &[B, C, D, E]), WRITTEN);
    assert_eq!(shard.read(&[A, B]), value("second"));
}

#[test]
fn a_write_without_a_quorum_in_sight_stores_nothing() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    assert_eq!(shard.write(0, "refused", &[A, B, C]), Outcome::Failed(Failure::NoQuorum));
    assert_eq!(shard.disks(), before);
}

#[test]
fn a_store_is_acknowledged_only_once_it_is_flushed() {
    let mut shard = Script::serving(5, 4);
    shard.stall_disk(A);
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), Outcome::Failed(Failure::Uncertain));

    // Nor did any read have to wait for that flush.
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn a_replica_serves_only_once_what_it_recovered_is_flushed() {
    let mut shard = Script::serving(5, 4);
    shard.restart(A, EMPTY);
    shard.stall_disk(A);
    shard.connect(&ALL);
    assert!(!shard.is_serving(A));
}

#[test]
fn a_write_is_withdrawn_only_if_it_has_stored_nothing() {
    let mut shard = Script::serving(5, 4);
    let asking = shard.begin_write(0, "asking", &[A, B, C]);
    let storing = shard.begin_write(0, "storing", &ALL);
    shard.withdraw(asking);
    shard.withdraw(storing);

    assert_eq!(shard.finish(asking, &ALL), Outcome::Failed(Failure::Withdrawn));
    assert_eq!(shard.finish(storing, &ALL), WRITTEN);
}
