//! How a client of a crowd saves packets when they are scarce.

use std::collections::BTreeSet;

use pawl_core::{Advice, Condition, Failure};

use super::*;

const CROWD: u64 = 1_000;

fn one_of(clients: u64, connected: &[NodeId], condition: impl Fn(NodeId) -> Condition) -> Rig {
    let advice = Advice::from_iter(REPLICAS.map(|node| (node, condition(node))));
    dials::advised(connected, advice.for_a_crowd_of(clients), 5)
}

fn pressed(pressure: u8) -> Condition {
    Condition { pressure, ..Condition::default() }
}

/// Makes a read every 20 ms for `time`, and gives how many packets left. Every read must be served.
fn packets(rig: &mut Rig, time: Micros, takes: impl Fn(&Call) -> Micros) -> usize {
    let (end, mut packets) = (rig.now + time, BTreeSet::new());
    let mut under_way: Vec<(Micros, NodeId, Call)> = Vec::new();
    while rig.now < end || rig.client.wake_at().is_some() {
        rig.now += MILLISECOND;
        let now = rig.now;
        for (_, node, call) in under_way.extract_if(.., |(due_at, ..)| *due_at <= now) {
            let reply = settled(1).reply_to(&call);
            rig.client.on_reply(node, call.id, reply, now, &mut rig.asked);
        }
        rig.client.tick(now, &mut rig.asked);
        if now <= end && now.is_multiple_of(20 * MILLISECOND) {
            rig.submit(Operation::Read { key: Key::new(&now.to_le_bytes()) });
        }
        rig.client.before_sending();
        for (node, call) in rig.asked.drain(..) {
            packets.insert((now, node));
            under_way.push((now + takes(&call), node, call));
        }
    }
    assert_eq!(rig.outcomes(), vec![found(1); (time / (20 * MILLISECOND)) as usize]);
    packets.len()
}

#[test]
fn a_read_with_one_replica_in_reach_is_shed_like_any_other() {
    let shut = pressed(2 * Condition::FULL);
    let conditions = [Condition::AWAY, shut, pressed(0), Condition::AWAY, shut];
    let mut rig = one_of(CROWD, &[1], |node| conditions[usize::from(node)]);
    rig.submit(read());
    assert_eq!((rig.outcomes(), rig.asked.len()), (vec![Outcome::Failed(Failure::Overloaded)], 0));
}

#[test]
fn the_slower_its_reads_the_fewer_packets_a_client_sends_without_any_advice() {
    let sent = [1, 300, 600].map(|delay| {
        let rig = &mut one_of(CROWD, &REPLICAS, |_| pressed(0));
        packets(rig, 20 * SECOND, |_| delay * MILLISECOND)
    });
    assert!(sent[0] == 1_000 && sent[1] < 400 && sent[2] < sent[1], "{sent:?}");
}
