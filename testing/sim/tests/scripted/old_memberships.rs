//! Coordinators, clients and members that a move has left behind.

use pawl_core::{Membership, Outcome};
use pawl_operator_core::{Goal, Mover, Obstacle, Step};
use pawl_sim::script::Round::{Confirm, Read, Store};
use pawl_sim::script::*;

use crate::moves::*;
use crate::{WRITTEN, value};

#[test]
fn a_read_under_an_old_membership_is_refused() {
    let mut shard = moved_unknown_to_the_leavers();
    shard.behind = Some(COMMITTED);
    assert_eq!(shard.read(&OLD), None);
}

#[test]
fn a_request_under_a_newer_membership_is_refused() {
    let mut shard = moving(&NEW, &[], JOINT);
    assert_eq!(shard.read(&OLD), None);
}

#[test]
fn a_confirm_under_an_old_membership_is_refused() {
    let mut shard = moving(&NEW, &[], JOINT);
    shard.behind = Some(PREPARING);
    let write = shard.begin_write(0, "new", &OLD);
    shard.deliver(Store, &OLD);
    shard.announce(&NODES);
    shard.deliver(Confirm, &OLD);
    assert!(!shard.is_acknowledged(write));

    shard.update(write);
    assert_eq!(shard.finish(write, &NODES), WRITTEN);
}

#[test]
fn nobody_recovers_under_an_old_membership() {
    let mut shard = moved_unknown_to_the_leavers();
    shard.restart_under(COMMITTED, X, EMPTY);
    shard.recover(X, &OLD);
    shard.announce(&[X, Z]);
    assert_eq!(shard.read(&[X, Z]), None);

    shard.connect(&NEW);
    assert_eq!(shard.read(&[X, Z]), value("new"));
}

#[test]
fn a_recovering_member_forgets_its_witnesses_on_a_new_membership() {
    let mut shard = with_a_write_to_copy(&[C, X, Y], &[]);
    shard.restart(Y, EMPTY);
    shard.recover_halfway(Y, &[C, A]);
    shard.lose_messages();
    shard.finish_move(&[A, B, C, X]);
    shard.announce(&[Y]);
    shard.wait(10_000_000);

    // C was heard before it had copied, and so is no witness for the new side.
    shard.recover(Y, &[X]);
    assert!(!shard.is_serving(Y));
}

#[test]
fn a_read_begins_again_on_a_new_membership() {
    let mut shard = with_a_write_to_copy(&[C, X, Y], &[]);
    shard.behind = Some(PREPARING);
    let read = shard.begin_read();
    shard.deliver(Read, &[C]);
    shard.lose_messages();
    shard.finish_move(&[A, B, C, X]);
    shard.announce(&[Y]);

    shard.update(read);
    shard.retry(read);
    shard.deliver(Read, &[Y]);
    let Outcome::Read(Some(record)) = shard.finish(read, &NODES) else { panic!("no answer") };
    assert_eq!(record.value(), Some(&b"new"[..]));
}

#[test]
fn a_write_keeps_its_tag_on_a_new_membership() {
    let mut shard = moving(&NEW, &[], JOINT);
    shard.behind = Some(PREPARING);
    let write = shard.begin_write(0, "new", &OLD);
    shard.deliver(Store, &[A, B]);
    shard.lose_messages();
    shard.finish_move(&NODES);
    assert_eq!(shard.read(&NEW), value("new"));
    shard.write(0, "newer", &NEW);

    shard.update(write);
    assert_eq!(shard.finish(write, &NEW), WRITTEN);
    assert_eq!(shard.read(&NEW), value("newer"));
}

#[test]
fn leavers_that_return_with_old_manifests_disks_and_orders_do_nothing() {
    let (mut shard, mut mover) = (moving(&NEW, &[], JOINT), Mover::new(0));
    let (disks, mut orders) = (shard.disks(), Vec::new());
    while shard.membership().moving().is_some() {
        shard.announce(&NODES);
        orders.extend(shard.step_move(&mut mover, &shard.reports(&NODES)));
        shard.obey(&orders, &NODES);
    }
    shard.announce(&NODES);
    assert_eq!(shard.write(0, "new", &NEW), WRITTEN);

    for number in 0..MOVED {
        for node in OLD {
            shard.restart_under(number, node, disks[usize::from(node)].clone());
        }
        shard.obey(&orders, &NODES);
        shard.behind = Some(number);
        assert_eq!(shard.read(&NODES), None);
        assert_eq!(shard.read(&NODES), value("new"));
    }
}

#[test]
fn a_command_ignores_members_that_have_another_membership() {
    let mut shard = moving(&[A, B, X], &[], MOVED);
    for node in [A, B] {
        shard.restart_under(0, node, shard.disk(node));
    }
    shard.restart(X, shard.disk(X));

    // With a vouch, A and B would be a quorum of the side that the shard has left.
    assert_eq!(shard.operate(Goal::Salvage, &[A, B]), Step::Blocked(Obstacle::NoWriteQuorum));
}

#[test]
fn a_leaver_drops_its_replica_and_comes_back_with_an_empty_disk() {
    let mut shard = moving(&NEW, &[], MOVED);
    shard.announce(&NODES);
    assert!(shard.reports(&OLD).is_empty());

    shard.issue(shard.membership().preparing_for(&side(&OLD, &[])).unwrap());
    shard.announce(&[A]);
    shard.restart(A, shard.disk(A));
    assert_eq!(shard.reports(&[A])[0].1.usage.registers, 0);
}

#[test]
fn a_notary_that_has_become_a_replica_begins_afresh() {
    let mut shard = moving(&NEW, &NOTARIES, PREPARING);
    // N1 hears nothing of the two moves that it takes to change its kind.
    shard.issue(Membership::of(8, side(&[A, B, N1], &[C, N2, N3]), None).unwrap());
    shard.announce(&[A, B, N1]);
    shard.recover(N1, &[A, B]);
    assert!(!shard.disk(N1).is_empty());
}

/// The move has ended, and X and Y have taken "new". A and B still run under Handover, and C under
/// Committed.
fn moved_unknown_to_the_leavers() -> Script {
    let mut shard = moving(&NEW, &[], HANDOVER);
    assert!(shard.move_on(&mut Mover::new(0), &[&[A, B, X, Y]]));
    shard.announce(&[X, Y]);
    assert_eq!(shard.write(0, "new", &[X, Y]), WRITTEN);
    shard
}
