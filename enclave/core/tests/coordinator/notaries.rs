//! Notaries may be far away, so they are asked only when they are needed.

use pawl_core::{Failure, Outbox, QuorumRule};

use super::*;

const REPLICAS: [NodeId; 5] = [0, 1, 2, 3, 4];
const NOTARIES: [NodeId; 3] = [5, 6, 7];
const EVERYONE: [NodeId; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
/// A read quorum, and the replica that has never been seen to store.
const QUERIED: [NodeId; 3] = [0, 1, 4];

#[test]
fn a_healthy_read_asks_no_notary() {
    // Not even a notary on the coordinator's own node.
    for node in [0, 5] {
        let mut rig = after_a_write(node, &STORED);
        // Nor when all but one of the replicas are slower than the notaries.
        for _ in 0..8 {
            rig.now += 300 * MILLISECOND;
            rig.submit(read());
            while let Some(asked) = rig.waiting().into_iter().min() {
                assert!(REPLICAS.contains(&asked), "node {node} asked notary {asked}");
                rig.now += if asked > 0 { MILLISECOND } else { 0 };
                rig.answer(&[asked], &settled());
            }
        }
        assert_eq!(rig.outcome(), Some(Outcome::Read(Some(record(1)))));
    }
}

#[test]
fn a_listing_turns_to_the_notaries_if_the_replicas_are_prompt_to_refuse_it() {
    let mut rig = after_a_write(0, &STORED);
    rig.asked.clear();
    rig.submit(Operation::List { bucket: 0 });
    assert_eq!(rig.waiting(), REPLICAS);
    rig.now = rig.coordinator.wake_at().unwrap();
    REPLICAS.into_iter().for_each(|node| rig.reply(node, Err(Refusal::Recovering)));
    rig.wake();
    assert_eq!(rig.waiting(), EVERYONE);
}

#[test]
fn a_write_does_not_query_notaries_that_have_just_stored() {
    let mut rig = after_a_write(0, &STORED);
    rig.now += 999 * MILLISECOND;
    rig.submit(versioned_write(0));
    assert_eq!(rig.waiting(), QUERIED);

    rig.answer(&[0, 1], &unwritten(false));
    assert!(matches!(rig.asked.last(), Some((7, _, Request::Store { .. }))));
}

#[test]
fn a_write_queries_a_notary_whose_link_has_failed_since_it_stored() {
    let mut rig = after_a_write(0, &STORED);
    rig.coordinator.on_unreachable(6, rig.now);
    // It is heard from again, perhaps about another shard, but it may have restarted.
    let (_, round, _) = rig.asked[0];
    rig.coordinator.on_reply(6, round, Ok((1, STORED)), rig.now, &mut rig.out);

    rig.now += 999 * MILLISECOND;
    rig.submit(versioned_write(0));
    assert_eq!(rig.waiting(), [&QUERIED[..], &[6]].concat());
}

#[test]
fn a_write_queries_notaries_that_have_not_been_heard_for_a_second() {
    let mut rig = after_a_write(0, &STORED);
    rig.now += 1_000 * MILLISECOND;
    rig.submit(versioned_write(0));
    assert_eq!(rig.waiting(), EVERYONE);
}

#[test]
fn a_write_queries_notaries_that_were_at_their_quota() {
    let mut rig = after_a_write(0, &Answer::Stored { incarnation: 1, lacks_room: true });
    rig.submit(versioned_write(0));
    assert_eq!(rig.waiting(), [QUERIED, NOTARIES].concat());
}

/// A notary may have kept the value.
#[test]
fn a_register_is_called_lost_only_once_every_notary_has_answered() {
    let exposed = Exposure::firm(record(1).tag());
    let bare =
        Answer::Read(Reading { exposed, lacks: pawl_core::Lack::Value, ..Reading::default() });
    let mut rig = after_a_write(8, &STORED);
    rig.coordinator.on_unreachable(7, rig.now);
    rig.submit(read());
    rig.wake();
    rig.wake();
    rig.answer(&[0, 1, 2, 3, 4, 5, 6], &bare);
    assert_eq!(rig.outcome(), None);
    rig.answer(&[7], &bare);
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::Lost)));
}

#[test]
fn only_the_settles_that_a_reader_may_be_waiting_for_are_hurried() {
    // Replicas 0 and 1 share a rack, so the other three can write without them.
    let membership = Membership::new(&REPLICAS, &NOTARIES, QuorumRule::ByRack, |node| node.max(1));
    for (stored_late, expected) in [(&[0][..], &[2, 3, 4][..]), (&[], &EVERYONE)] {
        let mut rig = Rig::with(8, membership.as_ref().unwrap().clone());
        rig.submit(write());
        rig.answer(&[5, 6, 2, 3, 4], &unwritten(false));
        rig.answer(&[5, 6, 2, 3, 4], &STORED);
        rig.answer(stored_late, &STORED);
        rig.answer(&[5, 6, 2, 3], &Answer::Confirmed);

        let (&(_, round, _), mut hurried) = (rig.asked.last().unwrap(), Hurried::default());
        rig.coordinator.on_reply(4, round, Ok((1, Answer::Confirmed)), rig.now, &mut hurried);
        assert_eq!(hurried.0, expected);
    }
}

#[test]
fn one_notary_waits_for_a_packet_unless_a_member_is_in_doubt() {
    for (is_all_well, hurried_stores) in [(true, 7), (false, 8)] {
        let (mut rig, mut hurried) = (after_a_write(8, &STORED), Hurried::default());
        rig.submit(write());
        for answer in [unwritten(false), STORED] {
            rig.waiting().into_iter().rev().for_each(|node| rig.answer(&[node], &answer));
        }

        if !is_all_well {
            rig.coordinator.on_unreachable(0, rig.now);
        }
        rig.coordinator.finish_abandoned(1, 1, record(1), rig.now, &mut hurried);
        assert_eq!(hurried.0.len(), hurried_stores);
    }
}

/// Whom the messages that leave at once are for.
#[derive(Default)]
struct Hurried(Vec<NodeId>);

impl Outbox for Hurried {
    fn send(&mut self, to: NodeId, _: Message) {
        self.0.push(to);
    }

    fn send_unhurried(&mut self, _: NodeId, _: Message) {}
}

/// A coordinator that has made one write, which replica 4 has yet to answer.
fn after_a_write(node: NodeId, notaries_reply: &Answer) -> Rig {
    let membership = Membership::new(&REPLICAS, &NOTARIES, QuorumRule::ByRack, |node| node);
    let mut rig = Rig::with(node, membership.unwrap());
    rig.submit(write());
    assert_eq!(rig.waiting(), EVERYONE);
    rig.answer(&[5, 6, 7, 0, 1, 2, 3], &unwritten(false));
    rig.answer(&NOTARIES, notaries_reply);
    rig.answer(&[0, 1, 2, 3], &STORED);
    rig.answer(&[5, 6, 7, 1, 2, 3, 0], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
    rig
}
