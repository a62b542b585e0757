//! After a flood, a quiet client must not keep the nodes' long queues from draining.

use pawl_core::{Advice, Condition, Failure};

use super::*;

/// It sheds just over half of its requests.
const SWAMPED: Condition = Condition { pressure: 151, is_away: false, queue_ms: 100 };

fn welcomed(advice: Advice) -> Rig {
    let mut rig = Rig::new();
    rig.client.on_welcome(4, advice, rig.now);
    rig
}

fn told_of(nodes: &[NodeId], condition: Condition) -> Rig {
    welcomed(nodes.iter().map(|&node| (node, condition)).collect())
}

/// Tries until it is not shed.
fn begin(rig: &mut Rig, operation: Operation) {
    while rig.asked.is_empty() {
        rig.submit(operation.clone());
    }
}

#[test]
fn no_swamped_node_is_sounded() {
    let mut rig = told_of(&REPLICAS, SWAMPED);
    begin(&mut rig, Operation::List { bucket: 0 });
    rig.pass(SECOND);
    assert_eq!(rig.readers(), []);
}

#[test]
fn no_hedge_is_sent_while_nearly_all_replicas_are_swamped() {
    let mut rig = told_of(&[0, 1, 2, 3], SWAMPED);
    rig.pass(2 * SECOND);
    rig.disconnect(4);
    begin(&mut rig, read());
    rig.pass(800 * MILLISECOND);
    assert_eq!(rig.readers().len(), 1);
}

#[test]
fn the_larger_its_crowd_the_longer_a_client_waits_before_a_second_hedge() {
    for (clients, has_hedged) in [(1_000, true), (40_000, false)] {
        let mut rig = welcomed(Advice::default().for_a_crowd_of(clients));
        rig.submit(read());
        rig.pass(800 * MILLISECOND);
        assert_eq!(rig.asked.len() > 2, has_hedged);
        rig.pass(300 * MILLISECOND);
        assert!(rig.asked.len() > 2);
    }
}

#[test]
fn advice_that_has_lapsed_still_leads_round_swamped_nodes() {
    let mut rig = told_of(&[0, 1, 2], Condition { pressure: 200, ..SWAMPED });
    rig.pass(5 * SECOND);
    (0..20).for_each(|key| rig.submit(Operation::Read { key: Key::new(&[key]) }));
    assert!(rig.asked.len() >= 20 && rig.asked.iter().all(|&(node, _)| node > 2));
}

#[test]
fn but_it_refuses_nothing() {
    for (pause, outcomes) in
        [(0, vec![Outcome::Failed(Failure::Overloaded); 2]), (5 * SECOND, vec![])]
    {
        let mut rig = told_of(&REPLICAS, Condition { pressure: 200, ..SWAMPED });
        rig.pass(pause);
        (0..2).for_each(|key| rig.submit(Operation::Read { key: Key::new(&[key]) }));
        assert_eq!(rig.outcomes(), outcomes);
    }
}
