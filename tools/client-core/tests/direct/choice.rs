//! Whom a read asks, and when it asks another.

use super::*;

/// Reads of different keys never share a round.
fn read_of(key: u32) -> Operation {
    Operation::Read { key: Key::new(&key.to_le_bytes()) }
}

/// Makes one read after another, each node taking its own time. Gives the reads that each got.
fn reads_by_node(rig: &mut Rig, count: usize, delay: impl Fn(NodeId) -> Micros) -> [usize; 5] {
    let mut reads = [0; 5];
    for _ in 0..count {
        let began = rig.now;
        rig.submit(read());
        while let Some(node) = rig.readers().into_iter().min_by_key(|&node| delay(node)) {
            rig.pass((began + delay(node)).saturating_sub(rig.now));
            rig.show(node, settled(1));
            reads[usize::from(node)] += 1;
        }
        assert_eq!(rig.outcomes(), [found(1)]);
    }
    reads
}

#[test]
fn load_is_spread_over_all_five_replicas() {
    let reads = reads_by_node(&mut Rig::new(), 1_000, |_| 500);
    assert!(reads.iter().all(|count| (150..=275).contains(count)), "{reads:?}");
}

#[test]
fn a_slow_replica_is_avoided_and_later_tried_again() {
    let mut rig = Rig::new();
    let reads = reads_by_node(&mut rig, 1_000, |node| if node == 3 { 2_500 } else { 500 });
    assert!(reads[3] < 25, "{reads:?}");

    reads_by_node(&mut rig, 2_000, |_| 500);
    let reads = reads_by_node(&mut rig, 1_000, |_| 500);
    assert!(reads[3] > 150, "{reads:?}");
}

#[test]
fn a_replica_that_has_refused_is_left_alone_for_a_second() {
    let mut rig = Rig::new();
    rig.submit(read());
    let refuser = rig.readers()[0];
    rig.end(refuser, Outcome::Failed(pawl_core::Failure::NoQuorum));
    rig.wake();
    rig.show_all(&settled(1));
    assert_eq!(rig.outcomes(), [found(1)]);

    assert_eq!(reads_by_node(&mut rig, 100, |_| 0)[usize::from(refuser)], 0);
    rig.pass(SECOND);
    assert!(reads_by_node(&mut rig, 100, |_| 0)[usize::from(refuser)] > 0);
}

#[test]
fn a_hedge_goes_to_another_rack() {
    let mut rig = Rig::new();
    for _ in 0..15 {
        rig.submit(read());
        rig.wake();
        let [late, hedge] = rig.readers()[..] else { panic!() };
        assert_ne!(rack(hedge), rack(late));

        rig.show(hedge, settled(1));
        assert_eq!(rig.outcomes(), [found(1)]);
        rig.show(late, settled(1));
    }
}

#[test]
fn a_broken_connection_is_replaced_at_once() {
    let mut rig = Rig::new();
    rig.submit(read());
    rig.disconnect(rig.readers()[0]);
    rig.pass(0);
    rig.show_all(&settled(1));
    assert_eq!(rig.outcomes(), [found(1)]);
}

/// Makes 1,000 reads, in bursts that every node answers only after 90 ms. Gives the calls made.
fn overload(rig: &mut Rig) -> usize {
    let mut calls = 0;
    for _ in 0..2 {
        (0..500).for_each(|key| rig.submit(read_of(key)));
        rig.pass(90 * MILLISECOND);
        calls += rig.asked.len();
        rig.show_all(&settled(1));
        rig.asked.clear();
    }
    calls
}

#[test]
fn hedges_stay_within_their_budget_when_every_node_is_slow() {
    let mut rig = Rig::new();
    let calls = overload(&mut rig);
    // One read in ten may be hedged.
    assert!(calls <= 1_000 + 100 + 16, "{calls}");
    assert_eq!(rig.outcomes(), vec![found(1); 1_000]);
}

#[test]
fn a_dead_node_is_replaced_though_the_budget_is_spent() {
    let mut rig = Rig::new();
    (0..1_000).for_each(|key| rig.submit(read_of(key)));
    for _ in 0..150 {
        for node in rig.readers().into_iter().filter(|&node| node != 4) {
            rig.show(node, settled(1));
        }
        rig.pass(MILLISECOND);
    }
    assert!(rig.client.counts().hedges_withheld > 0);
    assert_eq!(rig.outcomes(), vec![found(1); 1_000]);

    rig.asked.clear();
    (0..100).for_each(|key| rig.submit(read_of(key)));
    assert!(!rig.readers().contains(&4));
}

/// The library replaces a connection by these two.
#[test]
fn a_node_is_silent_only_once_another_has_answered_and_a_slow_reply_raises_the_bar() {
    let mut rig = Rig::connected_to(&[0, 2]);
    rig.submit(read());
    rig.wake();
    let [silent, other] = rig.readers()[..] else { panic!() };
    rig.now += 200 * MILLISECOND;
    assert!(!rig.client.is_silent(silent, rig.now));

    rig.show(other, settled(1));
    assert_eq!(rig.client.patience(silent), 300 * MILLISECOND);
    assert!(!rig.client.is_silent(silent, rig.now + 389 * MILLISECOND));
    assert!(rig.client.is_silent(silent, rig.now + 400 * MILLISECOND));
}

#[test]
fn reads_earn_no_second_copies_of_writes() {
    let mut rig = Rig::new();
    reads_by_node(&mut rig, 2_000, |_| 500);
    for version in 2..202 {
        rig.submit(Operation::write(b"key", version, None));
        rig.show_all(&settled(1));
    }
    rig.pass(SECOND);
    let copies = rig.coordinators().len();
    assert!((201..=200 + 20 + 16).contains(&copies), "{copies}");
}

/// Twenty reads a millisecond, through queues that swell and drain, each to its own rhythm.
#[test]
fn a_busy_client_keeps_most_of_its_budget_for_faults() {
    let (mut rig, mut due) = (Rig::new(), Vec::new());
    let mut last_due = [0; 5];
    for key in 0..60_000 {
        rig.submit(read_of(key));
        rig.pass(50);
        for (node, call) in rig.asked.drain(..) {
            let period = (23 + 6 * u64::from(node)) * MILLISECOND;
            let last = &mut last_due[usize::from(node)];
            *last = (rig.now + 6 * MILLISECOND + rig.now % period / 3).max(*last);
            due.push((*last, node, call.id));
        }
        for (_, node, id) in due.extract_if(.., |(at, ..)| *at <= rig.now) {
            let reply = CallReply::Ran(found(1));
            rig.client.on_reply(node, id, reply, rig.now, &mut rig.asked);
        }
    }
    let counts = rig.client.counts();
    assert!(counts.hedges + counts.hedges_withheld < counts.direct / 15, "{counts:?}");
}

/// The replicas of shard 0 have so many clients that each comes to this one only every 300 ms.
/// Those of shard 1 answer at once.
#[test]
fn busy_replicas_are_not_taken_for_dead_beside_idle_ones() {
    const IDLE: [NodeId; 5] = [10, 11, 12, 13, 14];
    let shard = |nodes| Membership::new(nodes, &[5, 6, 7], QuorumRule::ByRack, rack).unwrap();
    let mut rig = Rig::new();
    rig.client = DirectClient::new(vec![shard(&REPLICAS), shard(&IDLE)], 1);
    REPLICAS.into_iter().chain(IDLE).for_each(|node| rig.client.on_connected(node));
    let mut run = |milliseconds: std::ops::Range<u32>| {
        for time in milliseconds {
            rig.submit(read_of(time));
            for key in 0..10 {
                rig.client.submit(0, 1, read_of(u32::MAX - key), rig.now, &mut rig.asked);
                rig.client.before_sending();
                let idle = rig.readers().into_iter().filter(|node| IDLE.contains(node));
                idle.for_each(|node| _ = rig.show(node, settled(1)));
            }
            let has_turn = |node: &NodeId| (time + 60 * u32::from(*node)) % 300 == 0;
            let busy = rig.readers().into_iter().filter(has_turn);
            busy.for_each(|node| _ = rig.show(node, settled(1)));
            rig.pass(MILLISECOND);
        }
        let is_silent = |&node: &NodeId| rig.client.is_silent(node, rig.now);
        (REPLICAS.into_iter().filter(is_silent).count(), rig.client.counts().hedges)
    };
    let (_, hedged_while_learning) = run(0..1_000);
    for time in (1_000..2_000).step_by(50) {
        assert_eq!(run(time..time + 50), (0, hedged_while_learning));
    }
}

/// Each replica answers one read a millisecond, so the five can serve 5,000 reads a second.
#[test]
fn an_overload_is_refused_at_the_client_and_the_rest_is_served() {
    let (mut rig, mut queues) = (Rig::new(), [(); 5].map(|()| std::collections::VecDeque::new()));
    let mut run = |seconds: u32, reads_a_millisecond| {
        let (mut served, mut failed) = (0, 0);
        for time in 0..seconds * 1_000 {
            (0..reads_a_millisecond).for_each(|key| rig.submit(read_of(time * 10 + key)));
            for (node, call) in rig.asked.drain(..).filter(|(_, call)| is_brief(call)) {
                queues[usize::from(node)].push_back(call);
            }
            for (node, call) in
                (0..).zip(&mut queues).filter_map(|(n, it)| Some((n, it.pop_front()?)))
            {
                rig.client.on_reply(
                    node,
                    call.id,
                    settled(1).reply_to(&call),
                    rig.now,
                    &mut rig.asked,
                );
            }
            rig.pass(MILLISECOND);
            for outcome in rig.outcomes() {
                *if outcome == found(1) { &mut served } else { &mut failed } += 1;
            }
        }
        (served / seconds, failed)
    };
    run(4, 10);
    let (served, _) = run(4, 10);
    assert!(served >= 4_000, "{served} a second at twice the capacity");
    run(2, 2);
    assert_eq!(run(2, 2).1, 0, "the refusals end with the overload");
}
