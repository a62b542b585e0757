//! Forgetting tombstones while the shard moves.

use pawl_core::{Failure, Operation, Outcome};
use pawl_operator_core::Mover;
use pawl_sim::script::*;

use crate::moves::*;
use crate::tombstones::*;
use crate::{WRITTEN, value};

#[test]
fn a_key_that_is_forgotten_at_any_step_of_a_move_stays_deleted() {
    for (step, collectors) in [(PREPARING, [A, B]), (JOINT, [A, B]), (HANDOVER, [X, Y])] {
        let mut shard = moving(&NEW, &[], step);
        shard.announce(&NODES);
        shard.connect(&NODES);
        put(&mut shard, OTHER, Some("live"), &[A, B, X, Y]);
        assert_eq!(shard.delete(0, &[A, B, X, Y]), WRITTEN);
        collect_among(&mut shard, &collectors);
        assert_eq!(collectors.map(|node| registers(&shard, node)), [1, 1], "step {step}");

        // C and Z have the deleted value, and lack the live one.
        shard.finish_move(&[A, C, X, Y]);
        assert_eq!(shard.membership().number(), MOVED);
        shard.announce(&[Z]);
        assert_eq!(shard.read(&[X, Z]), value("nil"), "step {step}");
        assert_eq!(get(&mut shard, OTHER, &[X, Z]), value("live"), "step {step}");
        collect_among(&mut shard, &[X, Y]);
        assert_eq!([X, Y].map(|node| registers(&shard, node)), [1, 1], "step {step}");
    }
}

#[test]
fn no_write_completes_below_a_horizon_on_new_members_that_never_promised() {
    let mut shard = moving(&NEW, &[], PREPARING);
    shard.announce(&NODES);
    shard.connect(&NODES);
    shard.home = Some(Z);
    let late = shard.begin_change(Operation::write(OTHER, 0, Some(b"late")), &OLD);
    shard.home = None;
    leave_a_high_tombstone(&mut shard, &OLD);
    shard.collect(A, &[B]);
    assert_eq!(registers(&shard, A), 1);

    // X takes A's horizon, and Y copies members that have none.
    let mut mover = Mover::new(0);
    while shard.move_on(&mut mover, &[&[B, C, Y], &[A, X]]) {}
    shard.finish_move(&[A, B, X, Y]);
    assert_eq!(shard.membership().number(), MOVED);
    shard.announce(&[Z]);
    let outcome = shard.finish(late, &[Y, Z]);
    let is_uncertain = outcome == Outcome::Failed(Failure::Uncertain);
    assert!(get(&mut shard, OTHER, &[X, Y]) == value("late") || is_uncertain, "{outcome:?}");
}

#[test]
fn a_collection_does_not_count_a_member_that_it_copied_under_an_earlier_membership() {
    for witnesses in [[A, B], [B, A]] {
        let mut shard = moving(&[B, X, Y], &[], JOINT);
        shard.behind = Some(PREPARING);
        put(&mut shard, OTHER, Some("missed"), &[A, C]);
        shard.behind = None;
        shard.announce(&NODES);
        leave_a_high_tombstone(&mut shard, &NODES);
        shard.collect(X, &[]);
        shard.cuts = vec![(X, A)];
        shard.recover(X, &witnesses);
        shard.lose_messages();
        assert_eq!(registers(&shard, X), 2, "one old member is no read quorum");

        shard.finish_move(&[A, B, C, Y]);
        shard.announce(&[X]);
        shard.recover(X, &[Y]);
        shard.collect(X, &[Y]);
        assert_eq!(get(&mut shard, OTHER, &[X, Y]), value("missed"));
        assert_eq!(registers(&shard, X), 2, "the tombstone has gone");
    }
}
