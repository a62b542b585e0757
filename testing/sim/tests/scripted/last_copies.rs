//! A value that is left on one member, which the others cannot reach. That takes notaries of release 0.2.

use pawl_core::{Failure, Goal, Key, NodeId, Obstacle, Operation, Outcome, Step};
use pawl_sim::script::*;

use crate::moves::*;
use crate::{ONE_BIG_RACK, WRITTEN, value, with_old_notaries};

const TRY_AGAIN: Outcome = Outcome::Failed(Failure::NoQuorum);
const WITHOUT_N3: [NodeId; 7] = [A, B, C, D, E, N1, N2];

/// Version 1 is written at this stage of a move, and then the side that reads is rolled back.
fn left_on_the_other_side(stage: u64) -> (Script, Vec<NodeId>) {
    let mut shard = moving(&NEW, &NOTARIES, stage).with_old_release(&NOTARIES);
    shard.announce(&NODES);
    let (before, readers) = (shard.disks(), shard.membership().side().members().to_vec());
    assert_eq!(shard.write(1, "new", &NODES), WRITTEN);
    shard.wait(10_000_000);
    shard.connect(&NODES);
    shard.roll_back(&readers[..3], &before);
    shard.connect(&readers);
    (shard, readers)
}

/// Version 1 is written while a rack is cut off. Two old notaries then restart, and both disks that have
/// it are rolled back. The rack has not heard of the write, and so seems to lack nothing.
fn left_on_a_notary(is_settled_there: bool) -> Script {
    let mut shard = Script::with_notaries(ONE_BIG_RACK).with_old_release(&[N1, N2]);
    let before = shard.disks();
    let write = shard.begin_write(1, "new", &[D, E, N1, N2, N3]);
    shard.deliver(Round::Store, &[D, E, N1, N2, N3]);
    let told = if is_settled_there { &[D, E, N1, N2, N3][..] } else { &[D, E, N1, N2] };
    assert_eq!(shard.finish(write, told), WRITTEN);
    for notary in [N1, N2] {
        shard.restart(notary, EMPTY);
        shard.recover(notary, &[D, E]);
    }
    shard.roll_back(&[D, E], &before);
    [D, E].iter().for_each(|&node| shard.recover(node, &[N1, N2]));
    shard
}

/// Lets the rack catch up with the bare tag.
fn spread_bare_tag(shard: &mut Script) {
    for _ in 0..8 {
        shard.wait(10_000_000);
        shard.connect(&WITHOUT_N3);
    }
}

fn read_and_repeat(shard: &mut Script, nodes: &[NodeId]) -> [Outcome; 2] {
    let read = shard.submit(Operation::Read { key: Key::new(KEY) });
    [shard.finish(read, nodes), shard.write(1, "new", nodes)]
}

#[test]
fn a_register_is_not_lost_while_the_other_side_may_have_it() {
    for stage in [JOINT, HANDOVER] {
        let (mut shard, readers) = left_on_the_other_side(stage);
        assert_eq!(read_and_repeat(&mut shard, &readers), [TRY_AGAIN; 2]);
        assert_eq!(shard.read(&NODES), value("new"));
    }
}

#[test]
fn a_register_is_not_lost_while_a_notary_may_have_it() {
    let mut shard = left_on_a_notary(true);
    spread_bare_tag(&mut shard);
    assert_eq!(read_and_repeat(&mut shard, &WITHOUT_N3), [TRY_AGAIN; 2]);
    assert_eq!(shard.read(&EVERYONE), value("new"));
}

#[test]
fn newcomers_are_needed_until_the_old_side_has_their_values() {
    let (mut shard, readers) = left_on_the_other_side(JOINT);
    let holdings = shard.holdings(&NODES);
    assert_eq!(holdings.needed_among(&NEW), NEW);
    assert!(holdings.lacked_by_all().is_empty() && !holdings.lacked_by_some().is_empty());
    assert_eq!(shard.holdings(&readers).needed_among(&NEW), NEW);
    shard.connect(&NODES);
    assert!(shard.holdings(&readers).needed_among(&NEW).is_empty());
}

#[test]
fn a_notary_is_needed_though_some_replicas_know_of_no_loss() {
    for is_settled_there in [true, false] {
        let shard = left_on_a_notary(is_settled_there);
        // Until the write is settled there, it holds the value before it too.
        assert_eq!(shard.reports(&[N3])[0].1.kept_values, if is_settled_there { 1 } else { 2 });
        let holdings = shard.holdings(&EVERYONE);
        assert_eq!(holdings.needed_among(&[N3]), [N3]);
        assert!(holdings.needed_among(&[N1]).is_empty());
    }
}

#[test]
fn a_replica_is_needed_until_it_has_shown_that_it_lacks_the_value_too() {
    let mut shard = with_old_notaries();
    let before = shard.disks();
    assert_eq!(shard.write(1, "new", &EVERYONE), WRITTEN);
    shard.wait(10_000_000);
    shard.connect(&EVERYONE);
    shard.restart(E, shard.disk(E));
    shard.roll_back(&[A, B, C, D], &before);
    shard.connect(&[A, B, C, D, N1, N2, N3]);
    assert_eq!(shard.holdings(&EVERYONE).needed_among(&[E]), [E]);
    assert!(shard.holdings(&EVERYONE).needed_among(&[A]).is_empty());

    shard.restart(E, EMPTY);
    shard.connect(&EVERYONE);
    assert!(shard.holdings(&EVERYONE).needed_among(&[E]).is_empty());
}

#[test]
fn a_stop_leaves_out_no_notary_while_a_register_is_lost() {
    let mut shard = left_on_a_notary(true);
    assert_eq!(shard.operate(Goal::Stop, &WITHOUT_N3), Step::Blocked(Obstacle::LostRegisters));
}

#[test]
fn a_stop_gathers_the_value_that_only_a_notary_has() {
    let mut shard = left_on_a_notary(true);
    let mut stop = shard.procedure(Goal::Stop);
    // The fence comes before any replica has searched that notary.
    let fences = shard.next_orders(&mut stop, &EVERYONE);
    EVERYONE.iter().for_each(|&node| shard.obey(&fences, &[node]));
    assert_eq!(shard.carry_on(&mut stop, &EVERYONE), Step::Done);

    shard.roll_back(&EVERYONE, &shard.disks());
    assert_eq!(shard.operate(Goal::Resume, &EVERYONE), Step::Done);
    shard.connect(&EVERYONE);
    assert_eq!(shard.read(&EVERYONE), value("new"));
}

/// X has missed two memberships, so it is still a replica, though the operator now calls it a notary.
#[test]
fn a_member_with_an_older_membership_is_not_taken_for_an_empty_notary() {
    let (mut shard, readers) = left_on_the_other_side(JOINT);
    shard.issue(shard.membership().abandoned().unwrap());
    shard.issue(shard.membership().preparing_for(&side(&OLD, &[X, N1, N2])).unwrap());
    shard.announce(&readers);
    assert_eq!(shard.holdings(&[&readers[..], &[X]].concat()).needed_among(&[X]), [X]);
}
