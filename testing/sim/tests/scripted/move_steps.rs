//! What each step of a move waits for.

use pawl_core::{Action, Membership, MembershipNumber, NodeId, Order, QuorumRule, Report, Side};
use pawl_operator_core::{Goal, Mover, Step};
use pawl_sim::script::Round::{Confirm, Store};
use pawl_sim::script::*;

use crate::moves::*;
use crate::{WRITTEN, value};

#[test]
fn no_write_waits_for_a_newcomer_that_has_not_recovered() {
    let mut shard = moving(&NEW, &[], PREPARING);
    assert!(!shard.move_on(&mut Mover::new(0), &[&OLD, &NEW]));
    assert_eq!(shard.write(0, "new", &OLD), WRITTEN);
}

#[test]
fn the_copy_waits_for_a_second_round_of_joint() {
    let mut shard = moving(&NEW, &[], JOINT);
    let reports = take_back_from_a(&mut shard, PREPARING);
    assert!(copy_orders(&mut shard, &mut Mover::new(0), |_| reports.clone()).is_empty());

    // This write would have come after the copy.
    shard.behind = Some(PREPARING);
    assert_eq!(shard.write(0, "new", &[A, C]), WRITTEN);
}

#[test]
fn a_member_that_restarts_between_the_rounds_does_not_confirm_a_membership() {
    let (mut shard, mut mover) = (moving(&NEW, &[], JOINT), Mover::new(0));
    let reports = |shard: &Script| shard.reports(&[A, B, X, Y]);
    shard.announce(&NODES);
    shard.step_move(&mut mover, &reports(&shard));
    shard.restart(A, shard.disk(A));
    shard.recover(A, &[B, C]);

    assert!(copy_orders(&mut shard, &mut mover, reports).is_empty());
    assert!(shard.move_on(&mut mover, &[&[A, B, X, Y]]), "a new first round takes it in");
}

#[test]
fn the_new_side_copies_what_the_old_side_alone_completed() {
    let mut shard = with_a_write_to_copy(&NEW, &[]);
    shard.finish_move(&NODES);
    assert_eq!(shard.read(&NEW), value("new"));
}

#[test]
fn a_member_that_stays_copies_too() {
    let mut shard = with_a_write_to_copy(&[C, X, Y], &[]);
    shard.finish_move(&[A, B, C, X]);
    shard.announce(&[Y]);
    assert_eq!(shard.read(&[C, Y]), value("new"));
}

#[test]
fn a_copy_is_exposed() {
    let mut shard = moving(&NEW, &[], JOINT);
    shard.behind = Some(PREPARING);
    let write = shard.begin_write(0, "new", &OLD);
    shard.deliver(Store, &[A, B]);
    shard.deliver(Confirm, &[A, B]);
    assert!(shard.is_acknowledged(write));
    shard.lose_messages();

    shard.finish_move(&NODES);
    assert_eq!(shard.read(&NEW), value("new"));
}

#[test]
fn a_copy_is_flushed() {
    let mut shard = with_a_write_to_copy(&NEW, &[]);
    NEW.iter().for_each(|&node| shard.stall_disk(node));
    shard.finish_move(&NODES);
    assert_eq!(shard.membership().number(), JOINT);
}

#[test]
fn a_dead_replica_is_replaced_though_the_others_lose_touch_as_they_copy() {
    let (mut shard, mut mover) = (moving(&[A, B, X], &[], JOINT), Mover::new(0));
    shard.announce(&[A, B, X]);
    let orders = copy_orders(&mut shard, &mut mover, |shard| shard.reports(&[A, B, X]));
    shard.obey(&orders, &[A]);
    assert!(shard.move_on(&mut mover, &[&[A, B, X]]));
}

#[test]
fn a_write_under_joint_needs_the_new_side() {
    let mut shard = moving(&NEW, &[], HANDOVER);
    shard.behind = Some(COMMITTED);
    let is_written = shard.write(0, "new", &OLD) == WRITTEN;
    shard.announce(&NEW);
    assert_eq!((is_written, shard.read(&NEW)), (false, value("old")));
}

#[test]
fn the_new_side_cannot_write_alone_while_the_old_side_can_read() {
    let mut shard = moving(&NEW, &[], HANDOVER);
    shard.finish_move(&NEW);
    let is_written = shard.write(0, "new", &NEW) == WRITTEN;
    shard.behind = Some(COMMITTED);
    assert_eq!((is_written, shard.read(&OLD)), (false, value("old")));
}

#[test]
fn the_end_waits_for_a_second_round_of_handover() {
    let (mut shard, mut mover) = (moving(&NEW, &[], HANDOVER), Mover::new(0));
    let reports = take_back_from_a(&mut shard, COMMITTED);
    for _ in 0..3 {
        shard.step_move(&mut mover, &reports);
    }
    shard.behind = Some(COMMITTED);
    assert_eq!(shard.read(&[A, C]), value("old"));
    assert_eq!(shard.membership().number(), HANDOVER);
}

#[test]
fn a_move_is_abandoned_at_once_but_only_before_it_is_committed() {
    assert_eq!(moving(&NEW, &[], COMMITTED).membership().abandoned(), None);
    assert_eq!(moving(&NEW, &[], HANDOVER).membership().abandoned(), None);

    let mut shard = moving(&NEW, &[], JOINT);
    shard.announce(&NODES);
    assert_eq!(shard.write(0, "new", &[A, B, X, Y]), WRITTEN);
    shard.issue(shard.membership().abandoned().unwrap());
    shard.announce(&[B, C]);
    assert_eq!(shard.read(&[B, C]), value("new"));
}

/// The step after Joint reaches only the new side, and the old side is told that the move is off.
#[test]
fn a_step_that_another_operator_did_not_see_gives_no_stale_read() {
    let mut shard = moving(&NEW, &[], JOINT);
    let abandoned = shard.membership().abandoned().unwrap();
    assert!(shard.move_on(&mut Mover::new(0), &[&NODES]));
    shard.announce(&NEW);
    shard.issue(abandoned.numbered(JOINT + 2));
    shard.announce(&OLD);
    assert_eq!(shard.write(0, "new", &OLD), WRITTEN);
    shard.behind = Some(JOINT + 1);
    assert_eq!(shard.read(&NEW), None);
}

#[test]
fn a_move_carries_on_after_a_stop_or_a_salvage_at_any_stage() {
    for number in [PREPARING, JOINT, COMMITTED, HANDOVER] {
        for goal in [Goal::Resume, Goal::Salvage] {
            let mut shard = moving(&NEW, &[], number);
            shard.behind = Some(number - 1);
            assert_eq!(shard.write(0, "new", &[A, B, X, Y]), WRITTEN);
            shard.announce(&NODES);
            if goal == Goal::Resume {
                assert_eq!(shard.operate(Goal::Stop, &NODES), Step::Done);
            }
            shard.roll_back(&NODES, &shard.disks());
            assert_eq!(shard.operate(goal, &NODES), Step::Done);
            shard.finish_move(&NODES);
            assert_eq!(shard.read(&[Y, Z]), value("new"));
        }
    }
}

/// A and B each take up the latest membership, but A has gone back to `number` before B does.
/// Returns reports which say that both have it, as do X and Y.
fn take_back_from_a(shard: &mut Script, number: MembershipNumber) -> Vec<(NodeId, Report)> {
    shard.announce(&[A]);
    let stale = shard.reports(&[A]);
    shard.restart_under(number, A, shard.disk(A));
    shard.recover(A, &[B, C]);
    shard.announce(&[B, X, Y]);
    [stale, shard.reports(&[B, X, Y])].concat()
}

/// Takes a few steps, and returns undelivered the first orders to copy, if there are any.
fn copy_orders(
    shard: &mut Script,
    mover: &mut Mover,
    reports: impl Fn(&Script) -> Vec<(NodeId, Report)>,
) -> Vec<(NodeId, Order)> {
    for _ in 0..5 {
        let orders = shard.step_move(mover, &reports(shard));
        if orders.iter().any(|(_, order)| matches!(order.action, Action::Copy { .. })) {
            return orders;
        }
        shard.obey(&orders, &NODES);
    }
    Vec::new()
}

#[test]
fn a_move_waits_for_all_disks_but_one_except_those_of_nodes_that_are_being_retired() {
    let gets_on = |retired: &[_], up: &[_]| {
        let first = Membership::of(0, side(&OLD, &[]), None).unwrap();
        let mut shard = Script::among(NODES.len(), first).initialise();
        let five = Side::new(&[A, B, C, X, Y], &[], QuorumRule::Counted { write: 3 }, |node| node);
        shard.issue(shard.membership().preparing_for(&five.unwrap()).unwrap());
        shard.move_on(&mut Mover::new(0).writing_off(retired.iter().copied()), &[up])
    };
    assert!(!gets_on(&[], &OLD));
    assert!(gets_on(&[X], &OLD));
    assert!(!gets_on(&[C, X, Y], &[A, B]), "a node that is being retired counted toward a quorum");
}
