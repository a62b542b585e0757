//! One dead node fails nothing, however quiet the client is and whatever it has seen before.

use pawl_core::{Advice, Condition, Failure};

use super::*;

const DEAD: NodeId = 0;
const WRITTEN: Outcome = Outcome::Written { existed: true };
const LISTED: Outcome = Outcome::Listed(pawl_core::Listing {
    keys: Vec::new(),
    size: pawl_core::Size { registers: 0, live: 0 },
});

fn rotation(number: usize) -> Operation {
    let key = Key::new(number.to_string().as_bytes());
    Operation::write(&key, 2, Some(&[1]))
}

fn listing() -> Operation {
    Operation::List { bucket: 0 }
}

/// For two seconds the other nodes answer at once, and give no advice.
fn serve_without(rig: &mut Rig, dead: &[NodeId], outcome: &Outcome) -> Vec<Outcome> {
    serve_for(2_000, rig, dead, outcome)
}

fn serve_for(time_ms: u64, rig: &mut Rig, dead: &[NodeId], outcome: &Outcome) -> Vec<Outcome> {
    for _ in 0..time_ms {
        rig.asked.retain(|(node, _)| !dead.contains(node));
        rig.show_all(&settled(1));
        rig.asked.retain(|(node, _)| !dead.contains(node));
        rig.coordinators().into_iter().for_each(|node| rig.end(node, outcome.clone()));
        rig.pass(MILLISECOND);
    }
    rig.outcomes()
}

#[test]
fn a_coordinator_that_dies_with_more_writes_than_the_budget_has_hedges_fails_none() {
    let mut rig = Rig::new();
    (0..100).for_each(|number| rig.submit(rotation(number)));
    rig.show_all(&settled(1));
    assert_eq!(rig.coordinators(), [DEAD; 100]);
    assert_eq!(serve_without(&mut rig, &[DEAD], &WRITTEN), vec![WRITTEN; 100]);
}

#[test]
fn nor_does_one_that_dies_with_a_scan() {
    let mut rig = Rig::new();
    (0..64).for_each(|_| rig.submit(listing()));
    assert_eq!(rig.coordinators(), [DEAD; 64]);
    assert_eq!(serve_without(&mut rig, &[DEAD], &LISTED), vec![LISTED; 64]);
}

#[test]
fn a_long_listing_is_awaited_while_its_node_lives() {
    for dies in [false, true] {
        let mut rig = Rig::new();
        rig.submit(listing());
        for second in 0..10 {
            rig.pass(SECOND);
            rig.show_all(&settled(1));
            if second == 0 {
                rig.end(rig.coordinators()[1], Outcome::Failed(Failure::Overloaded));
            }
        }
        assert_eq!(rig.outcomes(), []);
        if dies {
            rig.pass(3 * SECOND);
            assert_eq!(rig.outcomes(), [Outcome::Failed(Failure::NoQuorum)]);
        } else {
            rig.end(DEAD, LISTED);
            assert_eq!(rig.outcomes(), [LISTED]);
        }
    }
}

#[test]
fn a_listings_node_has_as_long_to_answer_as_any_connection_has() {
    let mut rig = Rig::new();
    rig.pass(10 * SECOND);
    rig.submit(listing());
    let lister = rig.coordinators()[0];
    rig.pass(2_700 * MILLISECOND);
    assert_eq!(rig.outcomes(), []);
    rig.end(lister, LISTED);
    assert_eq!(rig.outcomes(), [LISTED]);
}

#[test]
fn a_slow_reply_does_not_bring_back_advice_that_a_quicker_one_has_replaced() {
    let mut rig = Rig::new();
    rig.submit(read());
    rig.wake();
    let [slow, quick] = rig.readers()[..] else { panic!("it has hedged") };
    let shut = Condition { pressure: 2 * Condition::FULL, ..Condition::default() };
    let advice = CallReply::Advice(Advice::from_iter(REPLICAS.map(|node| (node, shut))));
    rig.client.on_reply(quick, 0, advice, rig.now, &mut rig.asked);
    for node in [quick, slow] {
        rig.pass(MILLISECOND);
        rig.show(node, settled(1));
    }
    rig.submit(read());
    assert_eq!(rig.outcomes(), [found(1), Outcome::Failed(Failure::Overloaded)]);
}

#[test]
fn a_node_that_is_called_away_is_given_no_read_while_another_is_there() {
    let mut rig = Rig::connected_to(&[0, 5]);
    rig.client.on_welcome(5, Advice::from_iter([(0, Condition::AWAY)]), rig.now);
    rig.submit(read());
    assert_eq!(rig.readers(), [5]);
}

/// The library replaces a connection by this measure.
#[test]
fn a_connection_that_carries_only_slow_calls_is_found_silent() {
    for operation in [read(), listing()] {
        let mut rig = Rig::connected_to(&[DEAD]);
        rig.submit(operation);
        rig.pass(10 * SECOND);
        assert!(rig.client.silence(DEAD, rig.now) > 9 * SECOND);
    }
}

#[test]
fn a_stall_long_ago_does_not_make_a_request_wait_for_a_dead_node() {
    let mut rig = Rig::new();
    rig.submit(rotation(0));
    assert!(rig.readers().contains(&DEAD));
    // The process is paused too, so every node seems to have stalled.
    rig.now += 1_100 * MILLISECOND;
    assert_eq!(serve_without(&mut rig, &[], &WRITTEN), [WRITTEN]);

    rig.pass(60 * SECOND);
    rig.submit(rotation(1));
    assert!(rig.readers().contains(&DEAD));
    assert_eq!(serve_without(&mut rig, &[DEAD], &WRITTEN), [WRITTEN]);
}

#[test]
fn nor_for_two_that_are_all_that_it_has_asked() {
    let mut rig = Rig::new();
    rig.submit(read());
    rig.now += 1_500 * MILLISECOND;
    assert_eq!(serve_without(&mut rig, &[], &found(1)), [found(1)]);

    rig.pass(60 * SECOND);
    rig.submit(read());
    let dead = rig.readers();
    assert_eq!(serve_without(&mut rig, &dead, &found(1)), [found(1)]);
}

fn submit_reads(rig: &mut Rig, count: usize) {
    for number in 0..count {
        rig.submit(Operation::Read { key: Key::new(number.to_string().as_bytes()) });
    }
}

#[test]
fn a_client_that_has_spent_its_hedges_finds_that_all_whom_it_asked_are_dead() {
    let mut rig = Rig::new();
    submit_reads(&mut rig, 12);
    rig.pass(300 * MILLISECOND);
    assert_eq!(serve_without(&mut rig, &[], &found(1)).len(), 12);

    rig.pass(60 * SECOND);
    rig.submit(read());
    let dead = rig.readers();
    assert_eq!(serve_without(&mut rig, &dead, &found(1)), [found(1)]);
}

/// Each replica that it turns to next is dead too, until only two are left.
#[test]
fn a_client_that_has_met_many_stalls_finds_the_last_replicas_in_time() {
    for dead in [[0, 1, 2], [0, 2, 3], [1, 2, 3], [0, 3, 4], [1, 2, 4]] {
        let mut rig = Rig::new();
        for _ in 0..20 {
            submit_reads(&mut rig, 4);
            rig.pass(500 * MILLISECOND);
            serve_without(&mut rig, &[], &found(1));
        }
        rig.pass(5 * SECOND);
        rig.submit(read());
        assert_eq!(serve_without(&mut rig, &dead, &found(1)), [found(1)], "{dead:?}");
    }
}

/// The nodes find its death half a second later, but tell only a client that asks them something.
#[test]
fn a_node_that_dies_while_it_is_called_busy_fails_no_request() {
    let mut rig = Rig::new();
    let advise = |rig: &mut Rig, condition| {
        let advice = Advice::from_iter([(DEAD, condition)]);
        for node in 1..5 {
            rig.client.on_reply(
                node,
                0,
                CallReply::Advice(advice.clone()),
                rig.now,
                &mut rig.asked,
            );
        }
    };
    advise(&mut rig, Condition { pressure: 1, ..Condition::default() });
    (0..100).for_each(|number| rig.submit(rotation(number)));
    let mut outcomes = serve_for(500, &mut rig, &[DEAD], &WRITTEN);
    advise(&mut rig, Condition::AWAY);
    outcomes.extend(serve_without(&mut rig, &[DEAD], &WRITTEN));
    assert_eq!(outcomes, vec![WRITTEN; 100]);
}

#[test]
fn no_node_is_sent_more_listings_than_it_takes() {
    const LISTINGS: usize = 2 * pawl_core::MAX_LISTINGS;
    for nodes in [&REPLICAS[..], &[1]] {
        let mut rig = Rig::connected_to(nodes);
        (0..LISTINGS).for_each(|_| rig.submit(listing()));
        for node in nodes {
            let sent = rig.coordinators().iter().filter(|it| *it == node).count();
            assert!(sent <= pawl_core::MAX_LISTINGS, "node {node} was sent {sent}");
        }
        assert_eq!(serve_without(&mut rig, &[], &LISTED), vec![LISTED; LISTINGS]);
    }
}
