//! What a client of a crowd sends to nodes that shed.

use pawl_core::{Advice, Condition, Failure};

use super::*;

fn one_of_a_crowd(connected: &[NodeId], condition: impl Fn(NodeId) -> Condition) -> Rig {
    let advice = Advice::from_iter((0..20).map(|node| (node, condition(node))));
    dials::advised(connected, advice.for_a_crowd_of(1_000), 20)
}

fn shedding(percent: u8) -> Condition {
    Condition { pressure: Condition::FULL + percent, ..Condition::default() }
}

/// How many of 10,000 reads, of every shard in turn, each node is given.
fn shares(condition: impl Fn(NodeId) -> Condition) -> [usize; 20] {
    let (mut rig, mut reads) = (one_of_a_crowd(&Vec::from_iter(0..20), condition), [0; 20]);
    for shard in (0..20).cycle().take(10_000) {
        rig.client.submit(0, shard, read(), rig.now, &mut rig.asked);
        rig.client.before_sending();
        let asked = rig.asked.iter().filter(|(_, call)| call.ask != Ask::Ping);
        asked.for_each(|(node, _)| reads[usize::from(*node)] += 1);
        rig.show_all(&settled(1));
        rig.pass(10 * MILLISECOND);
    }
    reads
}

#[test]
fn a_read_with_one_replica_in_reach_is_shed_like_any_other() {
    let conditions =
        [Condition::AWAY, shedding(100), Condition::default(), Condition::AWAY, shedding(100)];
    let mut rig = one_of_a_crowd(&[1], |node| conditions[usize::from(node) % 5]);
    rig.submit(read());
    assert_eq!((rig.outcomes(), rig.asked.len()), (vec![Outcome::Failed(Failure::Overloaded)], 0));
}

#[test]
fn the_crowd_does_not_fall_on_the_node_that_sheds_least() {
    let reads = shares(|node| shedding(if node == 7 { 70 } else { 90 }));
    assert!((30..80).contains(&reads[0]) && reads[7] < 550, "{reads:?}");
}

#[test]
fn nothing_is_shed_while_most_nodes_have_room() {
    let reads = shares(|node| shedding(if node < 7 { 100 } else { 0 }));
    assert_eq!((&reads[..7], reads.iter().sum()), (&[0; 7][..], 10_000));
}

#[test]
fn a_client_that_is_to_send_nothing_still_asks_five_times_a_second() {
    let mut rig = one_of_a_crowd(&REPLICAS, |_| shedding(100));
    for key in 0..110 {
        rig.submit(Operation::Read { key: Key::new(&[key]) });
        rig.pass(10 * MILLISECOND);
    }
    assert_eq!(rig.outcomes(), vec![Outcome::Failed(Failure::Overloaded); 105]);
}

#[test]
fn no_hedge_goes_to_nodes_that_shed() {
    let mut rig = one_of_a_crowd(&REPLICAS, |_| shedding(1));
    rig.submit(read());
    rig.pass(800 * MILLISECOND);
    assert_eq!(rig.readers().len(), 1);
}
