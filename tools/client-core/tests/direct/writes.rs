//! When a write is sent again, and what the outcomes of its copies add up to.

use pawl_client_core::Caller;
use pawl_core::{Advice, Condition, Epoch, Failure, Offer, OfferId, Period, Proposal, Write};

use super::*;

const WRITTEN: Outcome = Outcome::Written { existed: true };
const UNCERTAIN: Outcome = Outcome::Failed(Failure::Uncertain);
pub const NO_QUORUM: Outcome = Outcome::Failed(Failure::NoQuorum);

/// What becomes of the copy at this node.
type Ending = fn(&mut Rig, NodeId);

fn write(version: u64) -> Operation {
    Operation::write(b"key", version, Some(&[1; 10]))
}

/// A write of version 5 whose first coordinator is late, and the nodes that have its two copies.
fn hedged() -> (Rig, NodeId, NodeId) {
    let mut rig = Rig::new();
    rig.submit(write(5));
    rig.show_all(&settled(4));
    rig.wake();
    let [first, second] = rig.coordinators()[..] else { panic!("{:?}", rig.asked) };
    assert_ne!(rack(first), rack(second));
    (rig, first, second)
}

/// Lets `node` fall silent under its copy, while the others answer their pings.
fn fall_silent(rig: &mut Rig, node: NodeId) {
    while rig.coordinators() == [node] {
        rig.wake();
        let others = rig.readers().into_iter().filter(|&it| it != node);
        others.for_each(|other| _ = rig.show(other, settled(0)));
    }
}

#[test]
fn a_plain_write_is_sent_again_unchanged_if_its_node_fails_it() {
    let endings: [Ending; 4] = [
        fall_silent,
        |rig, node| rig.disconnect(node),
        |rig, node| rig.end(node, UNCERTAIN),
        |rig, node| rig.end(node, NO_QUORUM),
    ];
    for ending in endings {
        for mut rig in [Rig::new(), advised()] {
            rig.submit(write(0));
            rig.show_all(&settled(0));
            let first = copies(&rig).next().cloned().unwrap();
            ending(&mut rig, 0);
            rig.pass(MILLISECOND);
            assert_eq!(copies(&rig).last(), Some(&first));
            let second = rig.coordinators().pop().filter(|&it| it != 0).unwrap();
            rig.end(second, WRITTEN);
            assert_eq!(rig.outcomes(), [WRITTEN]);
        }
    }
}

#[test]
fn a_write_whose_node_fails_after_the_acceptance_begins_again_only_if_an_inquiry_allows() {
    let endings: [Ending; 3] =
        [fall_silent, |rig, node| rig.disconnect(node), |rig, node| rig.end(node, UNCERTAIN)];
    for ending in endings {
        for (found, outcome) in [
            (Outcome::Resolved(Some(proposal(40))), Some(WRITTEN)),
            (UNCERTAIN, Some(UNCERTAIN)),
            (Outcome::Failed(Failure::Overloaded), Some(UNCERTAIN)),
            (Outcome::Resolved(None), None),
        ] {
            let mut rig = accepting(40);
            ending(&mut rig, 0);
            rig.pass(MILLISECOND);
            assert_eq!(counters(&rig).pop(), Some((None, vec![40])));
            assert_eq!(last_epochs(&rig).pop(), Some(Some(1)));
            rig.disconnect(0);
            rig.end(rig.coordinators()[0], found);
            assert_eq!(counters(&rig), Vec::from_iter(outcome.is_none().then_some((None, vec![]))));
            assert_eq!(rig.outcomes().pop(), outcome);
        }
    }
}

/// Begins a write, and gives the means to call it off.
fn call(rig: &mut Rig, version: u64) -> Caller {
    let caller = Caller::new(|| false);
    rig.client.submit_for(Some(caller.clone()), 0, 0, write(version), rig.now, &mut rig.asked);
    caller
}

#[test]
fn no_offer_is_accepted_for_a_caller_that_has_given_up() {
    for (stored, outcome) in [(vec![], NO_QUORUM), (vec![40], UNCERTAIN)] {
        let mut rig = advised();
        let caller = call(&mut rig, 0);
        rig.end(0, offer(1, 40, &[]));
        caller.call_off();
        rig.end(0, offer(1, 50, &stored));
        assert_eq!((counters(&rig), rig.outcomes()), (vec![], vec![outcome]));
    }
}

#[test]
fn nor_is_an_epoch_taken_up() {
    let mut rig = advised();
    call(&mut rig, 5).call_off();
    rig.end(0, Outcome::Epoch(2.into()));
    assert_eq!((rig.asked.len(), rig.outcomes()), (0, vec![NO_QUORUM]));
}

/// The epoch that a busy client would guess may be newer than the caller's leaving.
#[test]
fn nor_does_a_first_copy_leave() {
    for version in [0, 5] {
        let mut rig = busy();
        let caller = Some(Caller::new(|| true));
        rig.client.submit_for(caller, 0, 0, write(version), rig.now, &mut rig.asked);
        assert_eq!((rig.asked.len(), rig.outcomes()), (0, vec![NO_QUORUM]));
    }
}

#[test]
fn a_copy_that_left_before_its_caller_gave_up_finishes_or_stays_in_doubt() {
    for version in [0, 5] {
        for outcome in [WRITTEN, UNCERTAIN] {
            let mut rig = advised();
            let caller = call(&mut rig, version);
            rig.end(0, epoch_for(version, 1));
            caller.call_off();
            rig.end(0, outcome.clone());
            rig.pass(MILLISECOND);
            assert_eq!((rig.coordinators(), rig.outcomes()), (vec![], vec![outcome]));
        }
    }
}

#[test]
fn a_write_in_doubt_is_inquired_after_for_as_long_as_its_client_allows() {
    for (time, outcome) in [(0, UNCERTAIN), (10 * SECOND, WRITTEN)] {
        let mut rig = advised();
        rig.client.time_in_doubt = time;
        rig.submit(write(0));
        rig.end(0, offer(1, 40, &[]));
        answer_pings(&mut rig, 5_000);
        rig.end(0, UNCERTAIN);
        rig.pass(MILLISECOND);
        for node in rig.coordinators() {
            rig.end(node, Outcome::Resolved(Some(proposal(40))));
        }
        assert_eq!(rig.outcomes(), [outcome]);
    }
}

#[test]
fn a_plain_write_stays_with_a_slow_node_that_is_alive() {
    let mut rig = advised();
    rig.submit(write(0));
    answer_pings(&mut rig, 1_800);
    assert_eq!(rig.coordinators(), [0]);
    rig.end(0, NO_QUORUM);
    rig.pass(MILLISECOND);
    assert_eq!((rig.outcomes(), rig.coordinators()), (vec![NO_QUORUM], vec![]));
}

/// A blind write has no turn to wait for, and another coordinator would not outbid it.
#[test]
fn so_does_the_next_of_its_key_if_it_has_only_waited_for_its_round() {
    let other = Operation::write(b"other", 0, None);
    for (is_a_change, next, stays) in
        [(true, write(0), true), (true, other, false), (false, write(0), false)]
    {
        let mut rig = advised();
        rig.submit(write(0));
        answer_pings(&mut rig, 500);
        let Outcome::Offer(mut late) = offer(1, 40, &[]) else { unreachable!() };
        if is_a_change {
            late.id.proposal = Proposal::for_a_change(40, 0);
        }
        rig.end(0, Outcome::Offer(late));
        rig.end(0, WRITTEN);
        rig.asked.clear();

        rig.submit(next);
        answer_pings(&mut rig, 50);
        assert_eq!(rig.coordinators() == [0], stays, "{:?}", rig.coordinators());
    }
}

#[test]
fn a_plain_write_is_refused_cleanly_only_if_no_offer_that_it_accepted_was_stored() {
    let overloaded = Outcome::Failed(Failure::Overloaded);
    for (stored, outcome) in [(vec![], overloaded.clone()), (vec![40], UNCERTAIN)] {
        let mut rig = accepting(40);
        rig.end(0, offer(1, 50, &stored));
        assert_eq!(counters(&rig), [(Some(50), stored)]);
        rig.end(0, overloaded.clone());
        assert_eq!(rig.outcomes(), [outcome]);
    }
}

/// That copy knows nothing of the offer. It may find the write's own value, and take it for another's.
#[test]
fn a_copy_from_before_an_acceptance_gives_neither_the_outcome_nor_another_offer() {
    for late in [Outcome::Written { existed: false }, offer(1, 50, &[])] {
        let mut rig = advised();
        rig.submit(write(0));
        fall_silent(&mut rig, 0);
        rig.end(rig.coordinators()[1], offer(1, 40, &[]));
        rig.end(0, late);
        assert_eq!((counters(&rig), rig.outcomes()), (vec![(Some(40), vec![])], vec![]));
    }
}

#[test]
fn a_client_whose_only_replica_refuses_turns_to_a_node_that_has_none() {
    for (operation, outcome) in [(write(0), WRITTEN), (read(), found(1))] {
        let mut rig = Rig::connected_to(&[0, 5]);
        rig.client.on_welcome(5, Advice::default(), rig.now);
        rig.submit(operation);
        rig.end(0, NO_QUORUM);
        rig.wake();
        rig.end(5, outcome.clone());
        assert_eq!(rig.outcomes(), [outcome]);
    }
}

#[test]
fn a_coordinator_that_dies_with_it_costs_no_plain_write() {
    let mut rig = Rig::new();
    rig.submit(write(0));
    rig.show_all(&settled(0));
    assert_eq!(rig.coordinators(), [0]);
    let pass_a_minute = |rig: &mut Rig| {
        for _ in 0..60_000 {
            rig.asked.retain(|(node, _)| *node != 0);
            rig.show_all(&settled(0));
            rig.coordinators().into_iter().for_each(|node| rig.end(node, WRITTEN));
            rig.pass(SECOND / 1000);
        }
    };
    pass_a_minute(&mut rig);
    assert_eq!(rig.outcomes(), [WRITTEN]);

    rig.submit(write(0));
    pass_a_minute(&mut rig);
    assert_eq!(rig.outcomes(), [WRITTEN]);
    // This is what makes the library replace the connection.
    assert!(rig.client.silence(0, rig.now) > 119 * SECOND);
}

#[test]
fn a_write_goes_from_a_dead_coordinator_to_another_rack() {
    let mut rig = Rig::new();
    rig.submit(write(0));
    fall_silent(&mut rig, 0);
    assert_eq!(rig.coordinators(), [0, 2]);
}

#[test]
fn a_write_goes_to_a_node_that_was_slow_rather_than_to_one_that_refuses() {
    let mut rig = Rig::connected_to(&[0, 2]);
    rig.submit(write(5));
    rig.show_all(&settled(4));
    rig.end(0, NO_QUORUM);
    rig.pass(150 * MILLISECOND);
    rig.end(2, WRITTEN);
    rig.asked.clear();

    rig.submit(write(6));
    rig.show_all(&settled(5));
    assert_eq!(rig.coordinators(), [2]);
}

/// A node that is cut off from its peers is the quickest to answer, since it refuses everything.
#[test]
fn a_write_goes_to_a_late_node_rather_than_back_to_one_that_has_refused() {
    let mut rig = Rig::connected_to(&[0, 2]);
    rig.submit(write(5));
    rig.show_all(&settled(4));
    assert_eq!(rig.coordinators(), [0]);

    // Node 2 falls behind with a read, though not for long enough to be silent.
    rig.submit(read());
    rig.show(0, settled(4));
    rig.pass(80_000);
    rig.end(0, NO_QUORUM);
    rig.pass(1_000);
    assert_eq!(rig.coordinators(), [2]);
}

#[test]
fn a_write_whose_time_is_up_is_not_sent() {
    let mut rig = Rig::connected_to(&[]);
    rig.submit(write(0));
    rig.client.on_connected(0);
    rig.now += 2 * SECOND;
    rig.wake();
    assert_eq!((rig.outcomes(), rig.coordinators()), (vec![NO_QUORUM], vec![]));
}

/// A second copy would outbid the first, which may need six rounds.
#[test]
fn a_distant_versioned_write_has_the_time_of_its_rounds_before_a_second_copy() {
    let mut rig = Rig::new();
    let round_trip = |rig: &mut Rig| {
        rig.pass(100 * MILLISECOND);
        rig.show_all(&settled(4));
        rig.coordinators().len()
    };
    for _ in 0..20 {
        rig.submit(read());
        round_trip(&mut rig);
    }
    rig.submit(write(5));
    let copies = [(); 8].map(|()| round_trip(&mut rig));
    assert_eq!((&copies[..6], copies[7]), (&[1; 6][..], 2));
}

#[test]
fn one_copy_that_succeeds_is_enough() {
    let (mut rig, _, second) = hedged();
    rig.end(second, WRITTEN);
    assert_eq!(rig.outcomes(), [WRITTEN]);

    let (mut rig, first, second) = hedged();
    rig.end(second, Outcome::Stale { version: 6 });
    rig.end(first, WRITTEN);
    assert_eq!(rig.outcomes(), [WRITTEN]);
}

#[test]
fn a_versioned_write_is_refused_cleanly_only_if_every_copy_was() {
    for refusal in [Outcome::Failed(Failure::Overloaded), Outcome::Stale { version: 6 }] {
        let endings: [(Ending, _); 4] = [
            (|rig, node| rig.end(node, NO_QUORUM), refusal.clone()),
            (|rig, node| rig.end(node, UNCERTAIN), UNCERTAIN),
            (|rig, node| rig.disconnect(node), UNCERTAIN),
            (|rig, _| rig.pass(2 * SECOND), UNCERTAIN),
        ];
        for (ending, outcome) in endings {
            let (mut rig, first, second) = hedged();
            rig.end(second, refusal.clone());
            assert_eq!(rig.outcomes(), []);
            ending(&mut rig, first);
            assert_eq!(rig.outcomes(), [outcome]);
        }
    }
}

#[test]
fn a_versioned_write_is_retried_with_growing_pauses_until_its_time_is_up() {
    let mut rig = Rig::new();
    rig.submit(write(5));
    rig.show_all(&settled(4));
    let mut copies = 0;
    while rig.client.wake_at().is_some() {
        for node in rig.coordinators() {
            rig.end(node, NO_QUORUM);
            copies += 1;
        }
        rig.wake();
    }
    assert!((5..20).contains(&copies), "{copies}");
    assert_eq!(rig.outcomes(), [NO_QUORUM]);
}

/// Each node waits 400 ms for a write quorum, as in a shard that only reads.
#[test]
fn a_versioned_write_that_every_node_refuses_after_a_wait_is_refused_cleanly() {
    let mut rig = Rig::new();
    rig.submit(write(5));
    rig.show_all(&settled(4));
    let mut waited = [0; REPLICAS.len()];
    for _ in 0..200 {
        rig.pass(10 * MILLISECOND);
        for node in rig.coordinators() {
            let waited = &mut waited[usize::from(node)];
            *waited += 10 * MILLISECOND;
            if *waited == 400 * MILLISECOND {
                *waited = 0;
                rig.end(node, NO_QUORUM);
            }
        }
    }
    assert_eq!(rig.outcomes(), [NO_QUORUM]);
}

/// The nodes that are left take their time to refuse, and are each given a copy meanwhile.
#[test]
fn a_node_that_is_away_gets_no_copy_while_one_that_is_there_may_refuse() {
    let mut rig = Rig::new();
    let advice = Advice::from_iter([(0, Condition::AWAY), (1, Condition::AWAY)]);
    rig.client.on_welcome(4, advice, rig.now);
    rig.submit(write(5));
    rig.show_all(&settled(0));
    rig.pass(1_500 * MILLISECOND);
    let coordinators = rig.coordinators();
    assert!(
        coordinators.len() == 3 && coordinators.iter().all(|&it| it > 1),
        "copies went to {coordinators:?}"
    );
    coordinators.into_iter().for_each(|node| rig.end(node, NO_QUORUM));
    rig.pass(SECOND);
    assert_eq!(rig.outcomes(), [NO_QUORUM]);
}

#[test]
fn a_write_that_is_refused_tries_the_nodes_that_the_refusers_call_away() {
    let mut rig = Rig::new();
    let advice = Advice::from_iter([2, 3, 4].map(|node| (node, Condition::AWAY)));
    (0..2).for_each(|node| rig.client.on_welcome(node, advice.clone(), rig.now));
    rig.submit(write(5));
    while rig.outcomes().is_empty() {
        rig.show_all(&settled(0));
        match rig.coordinators()[..] {
            [] => rig.wake(),
            [node @ (0 | 1), ..] => rig.end(node, NO_QUORUM),
            _ => return,
        }
    }
    panic!("no copy went to a node that could write");
}

/// Nodes 0 and 1 call the others away, and say nothing of their copies until they have given up on those.
fn misled() -> Rig {
    let mut rig = Rig::new();
    let advice = Advice::from_iter([2, 3, 4].map(|node| (node, Condition::AWAY)));
    (0..2).for_each(|node| rig.client.on_welcome(node, advice.clone(), rig.now));
    rig
}

/// Answers every brief call for this long. Those who are called away answer first, so their advice does not stand.
fn answer_pings(rig: &mut Rig, milliseconds: Micros) {
    for _ in 0..milliseconds {
        let mut nodes = rig.readers();
        nodes.sort_by_key(|&node| node < 2);
        nodes.into_iter().for_each(|node| _ = rig.show(node, settled(0)));
        rig.client.on_reply(0, 0, CallReply::Pong, rig.now, &mut rig.asked);
        rig.pass(MILLISECOND);
    }
}

#[test]
fn a_node_that_has_answered_its_accusers_is_tried_before_one_that_has_been_slow() {
    let mut rig = misled();
    rig.submit(write(5));
    answer_pings(&mut rig, 600);
    assert_eq!(rig.coordinators(), [0, 1, 2]);
    rig.end(2, WRITTEN);
    assert_eq!(rig.outcomes(), [WRITTEN]);

    rig.asked.clear();
    rig.submit(write(6));
    answer_pings(&mut rig, 50);
    assert_eq!(rig.coordinators(), [2]);
}

#[test]
fn the_replicas_that_a_refuser_has_just_called_away_are_sounded() {
    let mut rig = Rig::new();
    rig.submit(write(5));
    rig.show_all(&settled(0));
    rig.now += 100 * MILLISECOND;
    let advice = Advice::from_iter([2, 3, 4].map(|node| (node, Condition::AWAY)));
    rig.client.on_reply(0, 0, CallReply::Advice(advice), rig.now, &mut rig.asked);
    rig.end(0, NO_QUORUM);
    assert_eq!(rig.readers(), [2, 3, 4]);
}

/// It has died since its last reply, however lately that came.
#[test]
fn a_reply_answers_no_accusation_that_comes_after_it() {
    let mut rig = Rig::new();
    for node in REPLICAS {
        rig.client.on_reply(node, 0, CallReply::Pong, rig.now, &mut rig.asked);
    }
    let advice = Advice::from_iter([(0, Condition::AWAY), (1, Condition::AWAY)]);
    rig.client.on_welcome(4, advice, rig.now);
    rig.submit(write(5));
    rig.show_all(&settled(0));
    rig.client.on_reply(4, 0, CallReply::Pong, rig.now, &mut rig.asked);
    rig.pass(1_500 * MILLISECOND);
    assert_eq!(rig.coordinators(), [2, 4, 3]);
}

#[test]
fn only_a_write_that_is_being_refused_gives_up_its_last_tries() {
    let list = Operation::List { bucket: 0 };
    for (operation, ending, is_sent) in [
        (write(5), Some(NO_QUORUM), false),
        (write(5), Some(UNCERTAIN), true),
        (write(5), None, true),
        (list, Some(NO_QUORUM), true),
    ] {
        let mut rig = Rig::new();
        rig.submit(operation);
        rig.show_all(&settled(4));
        rig.now += 1_500 * MILLISECOND;
        ending.into_iter().for_each(|outcome| rig.end(0, outcome));
        rig.asked.clear();
        rig.wake();
        assert_eq!(rig.coordinators().len(), usize::from(is_sent));
    }
}

#[test]
fn a_write_in_doubt_is_stale_only_if_its_own_version_has_another_winner() {
    for (version, outcome) in [(5, Outcome::Stale { version: 5 }), (6, UNCERTAIN)] {
        let (mut rig, first, second) = hedged();
        rig.end(second, Outcome::Stale { version });
        rig.disconnect(first);
        assert_eq!(rig.outcomes(), [outcome]);
    }
}

#[test]
fn every_copy_names_the_epoch_that_was_found() {
    let (rig, ..) = hedged();
    assert_eq!(last_epochs(&rig), [Some(1); 2]);
}

/// A write, and the node that has its first copy.
fn begun(mut rig: Rig, version: u64) -> (Rig, NodeId) {
    rig.submit(write(version));
    let [(first, _)] = rig.asked[..] else { panic!("{:?}", rig.asked) };
    (rig, first)
}

fn proposal(counter: u64) -> Proposal {
    Proposal { counter, writer: 1 }
}

pub fn offer(epoch: impl Into<Period>, counter: u64, stored: &[u64]) -> Outcome {
    let id = OfferId { proposal: proposal(counter), slot: 0, place: 0 };
    let attempts = stored.iter().copied().map(proposal).collect();
    Outcome::Offer(Box::new(Offer { id, period: epoch.into(), count: 1, old: None, attempts }))
}

/// How a node tells a write of this version its epoch.
fn epoch_for(version: u64, epoch: Epoch) -> Outcome {
    if version == 0 { offer(epoch, 40, &[]) } else { Outcome::Epoch(epoch.into()) }
}

/// A plain write that has just accepted node 0's offer of this counter.
fn accepting(counter: u64) -> Rig {
    let mut rig = advised();
    rig.submit(write(0));
    rig.end(0, offer(1, counter, &[]));
    rig
}

#[test]
fn a_write_does_not_leave_until_a_node_has_found_its_epoch() {
    for version in [0, 5] {
        let (mut rig, first) = begun(Rig::new(), version);
        rig.disconnect(first);
        rig.pass(2 * SECOND);
        assert_eq!((last_epochs(&rig), rig.outcomes()), (vec![], vec![NO_QUORUM]));

        let (mut rig, first) = begun(Rig::new(), version);
        rig.end(first, epoch_for(version, 2));
        assert_eq!((last_epochs(&rig), rig.coordinators()), (vec![Some(2)], vec![first]));
        rig.end(first, WRITTEN);
        assert_eq!(rig.outcomes(), [WRITTEN]);
    }
}

#[test]
fn a_late_refusal_to_find_the_epoch_is_not_taken_for_a_refusal_of_the_write() {
    let (mut rig, first) = begun(Rig::connected_to(&[0, 2]), 5);
    rig.wake();
    let [_, second] = rig.readers()[..] else { panic!("{:?}", rig.asked) };
    rig.end(second, Outcome::Epoch(1.into()));
    rig.end(second, NO_QUORUM);
    rig.pass(MILLISECOND);
    assert_eq!((rig.readers(), rig.coordinators()), (vec![first], vec![second]));
    rig.end(first, Outcome::Failed(Failure::Overloaded));
    rig.end(second, WRITTEN);
    assert_eq!(rig.outcomes(), [WRITTEN]);
}

/// As when a password is revoked, and each node in turn closes the connections that used it.
#[test]
fn a_write_that_meets_closing_connections_can_still_be_sent_twice() {
    let mut rig = Rig::new();
    rig.submit(write(5));
    REPLICAS.into_iter().for_each(|node| rig.disconnect(node));
    rig.pass(50 * MILLISECOND);
    REPLICAS.into_iter().for_each(|node| rig.client.on_connected(node));
    rig.wake();
    let [first] = rig.readers()[..] else { panic!("{:?}", rig.asked) };
    rig.end(first, Outcome::Epoch(1.into()));
    rig.disconnect(first);
    rig.wake();
    let [second] = rig.coordinators()[..] else { panic!("{:?}", rig.asked) };
    rig.end(second, WRITTEN);
    assert_eq!(rig.outcomes(), [WRITTEN]);
}

#[test]
fn a_write_does_not_wait_long_for_connections_that_stay_closed() {
    let mut rig = Rig::new();
    REPLICAS[1..].iter().for_each(|&node| rig.disconnect(node));
    rig.submit(write(5));
    rig.show_all(&settled(4));
    rig.pass(300 * MILLISECOND);
    assert_eq!(rig.coordinators(), [0]);
}

#[test]
fn a_write_that_every_copy_found_stale_is_stale() {
    let mut rig = Rig::new();
    rig.submit(write(5));
    rig.show_all(&settled(4));
    rig.end(0, Outcome::Stale { version: 6 });
    assert_eq!(rig.outcomes(), [Outcome::Stale { version: 6 }]);
}

/// A client that has just been let in by a node.
fn advised() -> Rig {
    let mut rig = Rig::new();
    rig.client.on_welcome(4, Advice::default(), rig.now);
    rig
}

fn last_epochs(rig: &Rig) -> Vec<Option<Epoch>> {
    periods(rig).into_iter().map(|period| period.map(|it| it.epoch)).collect()
}

/// The copies that are out, but for those that only seek the epoch.
fn copies(rig: &Rig) -> impl Iterator<Item = &Write> {
    rig.asked.iter().filter_map(|(_, call)| match &call.ask {
        Ask::Run(Operation::Write(write)) if !write.only_seeks_epoch() => Some(write),
        _ => None,
    })
}

/// Of the copies that could store anything.
fn periods(rig: &Rig) -> Vec<Option<Period>> {
    copies(rig)
        .filter(|it| it.version > 0 || it.relayed != Some(Default::default()))
        .map(|write| write.last_epoch)
        .collect()
}

/// For each copy, that of the offer which it accepts, and those of its attempts.
fn counters(rig: &Rig) -> Vec<(Option<u64>, Vec<u64>)> {
    let attempts = |write: &Write| write.attempts().iter().map(|it| it.counter).collect();
    copies(rig)
        .map(|write| (write.accepts().map(|it| it.proposal.counter), attempts(write)))
        .collect()
}

#[test]
fn a_write_is_not_ranked_in_a_later_epoch_than_its_caller_allows() {
    let bound = |version| {
        Operation::Write(Write { last_epoch: Some(1.into()), ..Write::new(b"key", version, None) })
    };
    let mut rig = advised();
    rig.submit(bound(0));
    rig.end(0, offer(2, 40, &[]));
    assert_eq!((last_epochs(&rig), rig.outcomes()), (vec![], vec![NO_QUORUM]));
    rig.submit(bound(0));
    assert_eq!((last_epochs(&rig), rig.outcomes()), (vec![], vec![NO_QUORUM]));
    assert_eq!(Vec::from_iter(rig.client.take_new_epochs()), [(0, 2.into())]);

    let (mut rig, mut shown) = (Rig::new(), settled(0));
    shown.epoch = 2.into();
    rig.submit(bound(5));
    rig.show_all(&shown);
    assert_eq!((last_epochs(&rig), rig.outcomes()), (vec![], vec![NO_QUORUM]));
}

/// As after a restore from backups, and a reset that opened a lower epoch than the caller has seen.
#[test]
fn nor_is_it_ranked_in_an_earlier_one() {
    let bound = |version, epoch: Epoch| {
        Operation::Write(Write {
            last_epoch: Some(epoch.into()),
            ..Write::new(b"key", version, None)
        })
    };
    for version in [0, 5] {
        let mut rig = advised();
        rig.submit(bound(version, 9));
        rig.coordinators().into_iter().for_each(|node| rig.end(node, offer(1, 40, &[])));
        rig.show_all(&settled(0));
        assert_eq!((last_epochs(&rig), rig.outcomes()), (vec![], vec![NO_QUORUM]));
        assert_eq!(Vec::from_iter(rig.client.take_fallen_epochs()), [(0, 1.into())]);
    }

    let mut rig = advised();
    rig.submit(read());
    rig.show_all(&Shown { epoch: 9.into(), ..settled(0) });
    assert_eq!(rig.outcomes(), [found(0)]);
    rig.submit(bound(0, 9));
    rig.end(0, offer(4, 40, &[]));
    assert_eq!((last_epochs(&rig), rig.outcomes()), (vec![], vec![NO_QUORUM]));
    assert_eq!(Vec::from_iter(rig.client.take_fallen_epochs()), [(0, 4.into())]);
    assert_eq!(rig.client.take_new_epochs().count(), 0);
    rig.submit(bound(0, 4));
    rig.end(0, offer(4, 40, &[]));
    assert_eq!(last_epochs(&rig), [Some(4)]);
}

#[test]
fn a_bound_write_is_ranked_in_any_epoch_of_its_era_and_in_none_of_another() {
    let period = |epoch, era| Period { epoch, era };
    for version in [0, 5] {
        for (found, ranked) in [
            (period(6, 7), Some(period(6, 7))),
            (period(4, 0), Some(period(4, 7))),
            (period(4, 8), None),
            (period(6, 0), None),
        ] {
            let (mut rig, key, last_epoch) = (advised(), Key::new(b"key"), Some(period(4, 7)));
            rig.submit(Operation::Write(Write { last_epoch, ..Write::new(&key, version, None) }));
            rig.coordinators().into_iter().for_each(|node| rig.end(node, offer(found, 40, &[])));
            rig.show_all(&Shown { epoch: found, ..settled(0) });
            assert_eq!(periods(&rig), Vec::from_iter(ranked.map(Some)), "{found:?}");
            assert_eq!(rig.outcomes().is_empty(), ranked.is_some());
        }
    }
}

#[test]
fn an_offer_shows_its_epoch() {
    assert_eq!(Vec::from_iter(accepting(40).client.take_new_epochs()), [(0, 1.into())]);
}

#[test]
fn an_offer_that_is_read_after_the_deadline_is_not_accepted() {
    let mut rig = advised();
    rig.submit(write(0));
    rig.now += 3 * SECOND;
    rig.end(0, offer(1, 40, &[]));
    assert_eq!((rig.coordinators(), rig.outcomes()), (vec![], vec![NO_QUORUM]));
}

#[test]
fn a_client_of_one_node_still_writes_to_a_shard_that_has_been_reset() {
    let mut rig = Rig::connected_to(&[0]);
    rig.client.on_welcome(0, Advice::default(), rig.now);
    rig.submit(write(5));
    for _ in 0..200 {
        rig.show_all(&Shown { epoch: 2.into(), ..settled(4) });
        if rig.coordinators().len() > last_epochs(&rig).len() {
            rig.end(0, Outcome::Epoch(2.into()));
        }
        for epoch in last_epochs(&rig) {
            rig.end(0, if epoch == Some(2) { WRITTEN } else { NO_QUORUM });
        }
        rig.pass(10 * MILLISECOND);
    }
    assert_eq!(rig.outcomes(), [WRITTEN]);
}

#[test]
fn a_write_that_is_behind_is_not_left_uncertain_by_a_dead_rack() {
    let mut rig = advised();
    rig.submit(write(5));
    let mut outcomes = Vec::new();
    while outcomes.is_empty() {
        rig.asked.retain(|(node, _)| rack(*node) != 0);
        rig.coordinators()
            .into_iter()
            .for_each(|node| rig.end(node, Outcome::Stale { version: 6 }));
        if rig.asked.is_empty() {
            rig.pass(MILLISECOND)
        } else {
            rig.show_all(&settled(6))
        }
        rig.now += 1;
        outcomes = rig.outcomes();
    }
    assert_eq!(outcomes, [Outcome::Stale { version: 6 }]);
}

/// Node 9 has been retired, and still asks the members that it last knew.
#[test]
fn a_node_that_holds_nothing_is_not_believed_that_a_shard_is_halted() {
    let mut rig = Rig::connected_to(&[0, 9]);
    rig.submit(write(5));
    rig.disconnect(0);
    rig.client.on_connected(5);
    rig.pass(SECOND / 4);
    while !rig.readers().contains(&9) {
        rig.wake();
        rig.readers().into_iter().filter(|&it| it != 9).for_each(|it| rig.end(it, NO_QUORUM));
    }
    rig.end(9, Outcome::Failed(Failure::Halted));
    assert_eq!(rig.outcomes(), []);
}

/// Its machine may have lost power and returned while the client was idle, which closes no connection.
#[test]
fn a_write_whose_coordinator_has_long_been_dead_soon_goes_to_another() {
    for (version, time_ms) in [(0, 250), (5, 11)] {
        let mut rig = advised();
        rig.pass(20 * SECOND);
        rig.submit(write(version));
        for _ in 0..time_ms {
            rig.asked.retain(|(node, _)| *node != 0);
            rig.show_all(&settled(4));
            rig.pass(MILLISECOND);
        }
        rig.end(rig.coordinators()[0], WRITTEN);
        assert_eq!(rig.outcomes(), [WRITTEN]);
    }
}

/// A busy client that has seen epoch 1, and has just had a reply from the first replica.
fn busy() -> Rig {
    let mut rig = advised();
    (0..200u8).for_each(|key| rig.submit(Operation::Read { key: Key::new(&[key]) }));
    rig.submit(write(4));
    rig.show_all(&settled(3));
    rig.end(0, WRITTEN);
    assert_eq!((rig.outcomes().len(), rig.asked.len()), (201, 0));
    rig
}

#[test]
fn a_busy_client_names_the_epoch_at_once_to_a_node_that_has_just_replied() {
    for (pause, named) in [(0, vec![Some(1)]), (5 * MILLISECOND, vec![])] {
        let mut rig = busy();
        rig.pass(pause);
        rig.submit(write(5));
        assert_eq!((last_epochs(&rig), rig.asked.len()), (named, 1));
    }
}

/// The copy that was lost may have been stored before a reset, which the write must not undo.
#[test]
fn a_wrong_guess_is_put_right_only_once_and_only_if_no_copy_can_have_been_stored() {
    for (is_a_copy_lost, named) in [(false, 2), (true, 1)] {
        let mut rig = busy();
        rig.submit(write(5));
        if is_a_copy_lost {
            rig.disconnect(0);
            rig.wake();
        }
        for epoch in [2, 3] {
            rig.end(rig.coordinators()[0], Outcome::Epoch(epoch.into()));
            rig.pass(50 * MILLISECOND);
            assert_eq!(last_epochs(&rig), [Some(named)]);
        }
    }
}

#[test]
fn a_guess_is_of_its_callers_era() {
    let mut rig = busy();
    let last_epoch = Some(Period { epoch: 7, era: 9 });
    rig.submit(Operation::Write(Write { last_epoch, ..Write::new(b"key", 5, None) }));
    assert_eq!(periods(&rig), [last_epoch]);
}
