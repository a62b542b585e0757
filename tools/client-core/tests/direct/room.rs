//! One busy client, whose nodes meet a fault or are given too much.

use std::collections::{BTreeMap, VecDeque};

use super::*;

/// Times are in milliseconds. Faults begin at 2,000.
struct Run {
    reads_a_ms: u32,
    /// One versioned write is made this often.
    write_every: u32,
    /// How long a node takes to coordinate a write.
    relay_takes: u32,
    /// How many calls a node takes in this millisecond.
    rate: Box<dyn Fn(NodeId, u32) -> u32>,
    /// How long a reply that leaves now spends on its way.
    delay: Box<dyn Fn(NodeId, u32) -> u32>,
}

impl Run {
    /// 12,000 reads a second are a 32nd of 380,000. The nodes could serve 50,000.
    fn calm() -> Run {
        Run {
            reads_a_ms: 12,
            write_every: 50,
            relay_takes: 5,
            rate: Box::new(|_, _| 20),
            delay: Box::new(|_, _| 1),
        }
    }

    fn failures(&self) -> BTreeMap<String, u32> {
        let mut rig = Rig::new();
        let mut queues: [VecDeque<Call>; 5] = Default::default();
        let mut on_way: [VecDeque<(u32, Call)>; 5] = Default::default();
        let mut relays = VecDeque::<(u32, NodeId, CallId, Outcome)>::new();
        let (mut failures, mut begun, mut ended) = (BTreeMap::new(), 0u32, 0);
        for time in 0..10_000 {
            rig.now += MILLISECOND;
            for (node, queue) in (0..).zip(&mut queues) {
                let taken = queue.len().min((self.rate)(node, time) as usize);
                for call in queue.drain(..taken) {
                    let outcome = match call.ask {
                        _ if is_brief(&call) => {
                            let at = time + (self.delay)(node, time);
                            on_way[usize::from(node)].push_back((at, call));
                            continue;
                        }
                        _ => Outcome::Written { existed: true },
                    };
                    let at = time + self.relay_takes + (self.delay)(node, time);
                    relays.push_back((at, node, call.id, outcome));
                }
            }
            let Rig { client, now, asked, .. } = &mut rig;
            for (node, replies) in (0..).zip(&mut on_way) {
                while let Some((_, call)) = replies.pop_front_if(|it| it.0 <= time) {
                    client.on_reply(node, call.id, settled(1).reply_to(&call), *now, asked);
                }
            }
            relays.make_contiguous().sort_by_key(|it| it.0);
            while let Some((_, node, id, outcome)) = relays.pop_front_if(|it| it.0 <= time) {
                client.on_reply(node, id, CallReply::Ran(outcome), *now, asked);
            }
            client.tick(*now, asked);
            if time < 8_000 {
                for _ in 0..self.reads_a_ms {
                    begun += 1;
                    let key = Key::new(&begun.to_le_bytes());
                    client.submit(0, 0, Operation::Read { key }, *now, asked);
                    if begun % 1_024 == 0 {
                        client.before_sending();
                    }
                }
                if time % self.write_every == 0 {
                    begun += 1;
                    let write = Operation::write(b"key", 2, Some(b"new"));
                    client.submit(1, 0, write, *now, asked);
                }
            }
            client.before_sending();
            asked.drain(..).for_each(|(node, call)| queues[usize::from(node)].push_back(call));
            let mut outcomes = Vec::new();
            client.take_outcomes(&mut outcomes);
            for (ticket, outcome) in outcomes {
                ended += 1;
                if let Outcome::Failed(why) = outcome {
                    let kind = ["read", "write"][ticket as usize];
                    *failures.entry(format!("{kind} {why:?}")).or_default() += 1;
                }
            }
        }
        assert_eq!(begun, ended);
        failures
    }
}

fn during(time: u32, length: u32) -> bool {
    (2_000..2_000 + length).contains(&time)
}

fn assert_no_read_fails(run: Run) {
    let failures = run.failures();
    assert!(!failures.keys().any(|it| it.starts_with("read")), "{failures:?}");
}

#[test]
fn a_slow_network_with_no_queue_fails_no_read() {
    let delay = Box::new(|_, time| if time >= 2_000 { 500 } else { 1 });
    assert_no_read_fails(Run { delay, ..Run::calm() });
}

/// Writes take 150 ms, so the healthy nodes are avoided as coordinators.
#[test]
fn one_slow_node_fails_no_read_while_four_are_idle() {
    let rate = Box::new(|node, time| match () {
        _ if during(time, 500) => 0,
        _ if node == 4 && time >= 2_000 => 1,
        _ => 20,
    });
    assert_no_read_fails(Run { rate, relay_takes: 150, ..Run::calm() });
}

#[test]
fn a_stall_that_lets_a_few_replies_through_fails_no_read() {
    let rate = Box::new(|_, time| if during(time, 1_501) && time != 2_500 { 0 } else { 20 });
    assert_no_read_fails(Run { rate, ..Run::calm() });
}

/// A node that is far behind serves its clients by turns, so each of them meets long silences. Here
/// the nodes can answer 40,000 of the 120,000 reads.
#[test]
fn nodes_that_serve_an_overload_by_turns_do_not_work_for_nothing() {
    let has_turn = |node, time: u32| (time + 90 * u32::from(node)).is_multiple_of(500);
    let rate = Box::new(move |node, time| if has_turn(node, time) { 1_000 } else { 0 });
    let failures = Run { rate, reads_a_ms: 15, ..Run::calm() }.failures();
    let failed: u32 = failures.iter().filter(|it| it.0.starts_with("read")).map(|it| it.1).sum();
    assert!(120_000 - failed > 20_000, "{failures:?}");
}

#[test]
fn a_shard_that_is_down_leaves_room_for_another() {
    let mut rig = Rig::new();
    rig.client = DirectClient::new(pawl_core::Routes::from_iter([&rig.client.routes()[0]; 2]), 1);
    REPLICAS.into_iter().for_each(|node| rig.client.on_connected(node));
    let admitted = |rig: &mut Rig, shard: u16, count: u32| {
        for key in 0..count {
            let key = Key::new(&[&shard.to_le_bytes()[..], &key.to_le_bytes()].concat());
            rig.client.submit(0, shard, Operation::Read { key }, rig.now, &mut rig.asked);
        }
        count as usize - rig.outcomes().len()
    };
    assert_eq!(admitted(&mut rig, 0, 70_000), 32_768);
    assert_eq!(admitted(&mut rig, 1, 10_000), 10_000);

    rig.pass(2 * SECOND);
    assert_eq!(rig.outcomes().len(), 42_768);
    assert_eq!(admitted(&mut rig, 0, 70_000), 32_768);
}
