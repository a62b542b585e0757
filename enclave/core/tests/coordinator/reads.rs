use pawl_core::{Advice, Condition};

use super::*;

#[test]
fn a_healthy_read_is_one_round_with_one_peer_and_moves_no_value() {
    let mut rig = warmed_up(2, [100; 5]);
    rig.submit(read());
    assert_eq!(rig.waiting(), [2]);
    rig.answer(&[2], &settled());
    let [(3, _, Request::Read { have, .. })] = rig.asked[..] else { panic!("{:?}", rig.asked) };
    assert_eq!(have, record(1).tag());

    rig.answer(
        &[3],
        &Answer::Read(Reading { exposed: Exposure::firm(have), ..Reading::default() }),
    );
    assert_eq!(rig.outcome(), Some(Outcome::Read(Some(record(1)))));
    let counts = rig.coordinator.take_read_counts();
    assert_eq!((counts.one_round, counts.repeated), (1, 0));
}

#[test]
fn an_outsider_asks_two_replicas_and_only_one_for_the_value() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.submit(read());
    let request = |have| Request::Read { key: Key::new(b"key"), have };
    let requests: Vec<_> = rig.asked.into_iter().map(|(_, _, request)| request).collect();
    assert_eq!(requests, [request(Tag::NONE), request(Tag::MAX)]);
}

#[test]
fn a_refusal_brings_in_another_replica_at_once_and_is_remembered_for_a_while() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.submit(read());
    rig.reply(0, Err(Refusal::Recovering));
    assert_eq!(rig.waiting(), [1, 2]);
    rig.answer(&[1, 2], &settled());

    rig.submit(read());
    assert_eq!(rig.waiting(), [1, 2]);
    rig.answer(&[1, 2], &settled());

    rig.now += 160 * MILLISECOND;
    rig.submit(read());
    assert_eq!(rig.waiting(), [0, 1]);
}

#[test]
fn an_unreachable_peer_is_avoided_until_it_answers_a_probe() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.coordinator.on_unreachable(0, rig.now);
    rig.submit(read());
    assert_eq!(rig.waiting(), [1, 2]);
    rig.answer(&[1, 2], &settled());

    rig.now += 300 * MILLISECOND;
    rig.submit(read());
    assert_eq!(rig.waiting(), [1, 2, 3, 4, 0]);
    rig.answer(&[0, 1, 2, 3, 4], &settled());
    rig.submit(read());
    assert_eq!(rig.waiting(), [0, 1]);
}

#[test]
fn a_peer_that_the_heartbeat_finds_silent_is_not_asked_first() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.coordinator.on_advice(&Advice::from_iter([(0, Condition::AWAY)]));
    rig.submit(read());
    assert_eq!(rig.waiting(), [1, 2]);
}

#[test]
fn a_slow_peer_is_avoided_but_a_slightly_slower_one_is_not() {
    let mut rig = warmed_up(OUTSIDER, [4_000, 1_400, 1_000, 1_000, 1_000]);
    rig.submit(read());
    assert_eq!(rig.waiting(), [1, 2]);

    rig.asked.clear();
    let began = rig.now;
    rig.wake();
    assert!((4_000..8_000).contains(&(rig.now - began)), "the hedge waits a few round trips");
    assert_eq!(rig.waiting(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_frozen_peer_costs_one_read_a_hedge_and_the_next_nothing() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.submit(read());
    rig.answer(&[1], &settled());
    rig.wake();
    rig.answer(&[2, 3, 4, 1], &settled());
    assert_eq!(rig.coordinator.take_read_counts().repeated, 1);

    rig.submit(read());
    assert_eq!(rig.waiting(), [1, 2]);
}

#[test]
fn a_peer_that_is_working_through_a_queue_is_waited_for_but_not_for_ever() {
    let (mut rig, earlier) = waiting_for_node_0();
    for _ in 0..5 {
        assert_eq!(rig.waiting(), [0]);
        let due = rig.coordinator.wake_at().unwrap();
        rig.coordinator.on_reply(0, earlier, Ok((1, settled())), due - 1, &mut rig.out);
        rig.wake();
    }
    assert_eq!(rig.waiting(), [0, 0, 1, 2, 3, 4]);
}

#[test]
fn replies_from_peers_that_a_read_is_not_waiting_for_do_not_put_off_its_hedge() {
    let (mut rig, earlier) = waiting_for_node_0();
    let due = rig.coordinator.wake_at().unwrap();
    for node in 1..5 {
        rig.coordinator.on_reply(node, earlier, Ok((1, settled())), due - 1, &mut rig.out);
    }
    rig.wake();
    assert_eq!(rig.waiting(), [0, 0, 1, 2, 3, 4]);
}

#[test]
fn a_read_asks_again_three_times_before_it_finishes_a_write() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.submit(read());
    for _ in 0..4 {
        assert_eq!(rig.waiting(), [0, 1]);
        rig.answer(&[0, 1], &unsettled());
    }
    assert!(matches!(rig.asked[0], (_, _, Request::Store { .. })));
}

#[test]
fn a_late_reply_to_an_earlier_read_counts_for_nothing() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.submit(read());
    let earlier = rig.asked.clone();
    rig.answer(&[0, 1], &settled());
    assert!(rig.outcome().is_some());

    rig.submit(read());
    rig.asked = earlier;
    rig.answer(&[0, 1], &settled());
    assert_eq!(rig.outcome(), None);
}

#[test]
fn confirmations_meant_for_an_earlier_read_do_not_finish_a_later_one() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    let reach_confirm_round = |rig: &mut Rig| {
        rig.submit(read());
        (0..4).for_each(|_| rig.answer(&[0, 1], &unsettled()));
        rig.answer(&[0, 1, 2, 3], &STORED);
    };
    reach_confirm_round(&mut rig);
    let earlier = rig.asked.clone();
    rig.answer(&[0, 1, 2, 3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Read(Some(record(2)))));

    reach_confirm_round(&mut rig);
    rig.asked = earlier;
    rig.answer(&[0, 1, 2, 3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), None);
}

#[test]
fn a_replica_that_was_left_in_an_old_epoch_does_not_stop_a_read_from_finishing() {
    let mut rig = finishing_read();
    let (_, probe, _) = *rig.asked.iter().find(|it| matches!(it.2, Request::Read { .. })).unwrap();
    rig.coordinator.on_reply(4, probe, Ok((0, settled())), rig.now, &mut rig.out);
    rig.answer(&[0, 1, 2, 3], &STORED);
    rig.answer(&[0, 1, 2, 3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Read(Some(record(2)))));
}

#[test]
fn a_listing_starts_again_in_a_newer_epoch() {
    let keys =
        |key: &[u8]| Answer::Keys { page: [Key::new(key)].into_iter().collect(), more: false };
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(Operation::List { bucket: 0 });
    rig.reply(0, Ok((1, keys(b"old"))));
    assert_eq!(rig.waiting(), [1, 2, 3, 4]);

    rig.reply(1, Ok((2, keys(b"new"))));
    rig.answer(&[0, 4], &keys(b"old"));
    rig.reply(1, Ok((2, keys(b"new"))));
    assert_eq!(rig.outcome(), None);
    rig.reply(2, Ok((2, keys(b"new"))));
    assert_eq!(rig.outcome(), Some(Outcome::Listed([Key::new(b"new")].into_iter().collect())));
}

/// A coordinator that has timed each replica often. `round_trips` are by node.
fn warmed_up(node: NodeId, round_trips: [Micros; 5]) -> Rig {
    let mut rig = Rig::new(node);
    let mut by_speed = [0, 1, 2, 3, 4];
    by_speed.sort_by_key(|&peer| round_trips[usize::from(peer)]);
    for _ in 0..100 {
        let began = rig.now;
        rig.submit(Operation::List { bucket: 0 });
        for peer in by_speed {
            rig.now = began + round_trips[usize::from(peer)];
            rig.answer(&[peer], &Answer::Keys { page: Default::default(), more: false });
        }
    }
    rig.outcome();
    rig
}

/// Also gives the round of a read that has ended.
fn waiting_for_node_0() -> (Rig, RoundId) {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    rig.submit(read());
    let (_, earlier, _) = rig.asked[0];
    rig.answer(&[0, 1], &settled());

    rig.submit(read());
    rig.answer(&[1], &settled());
    (rig, earlier)
}

#[test]
fn a_listing_that_is_late_goes_on_from_where_it_was_and_only_once() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(Operation::List { bucket: 0 });
    let page = Answer::Keys { page: [Key::new(b"a")].into_iter().collect(), more: true };
    let (_, round, _) = rig.asked[0];
    rig.answer(&[0], &page);
    rig.asked.clear();
    rig.wake();
    // The page may be on its way, so it is asked for again only once a later request has been answered.
    assert!(rig.asked.iter().all(|(_, other, _)| *other != round));
    rig.answer(&[0], &Answer::Keys { page: Default::default(), more: false });
    rig.coordinator.on_reply(0, round, Ok((1, page)), rig.now, &mut rig.out);
    rig.collect();
    rig.asked.retain(|(node, ..)| *node == 0);
    assert_eq!(rig.asked, [(0, round, Request::List { bucket: 0, after: Some(Key::new(b"a")) })]);
}

#[test]
fn a_drain_waits_for_a_read_that_may_store_and_for_no_later_one() {
    let mut rig = finishing_read();
    rig.coordinator.mark_tasks();
    assert!(rig.coordinator.has_marked_tasks());
    while rig.outcome().is_none() {
        rig.wake();
    }
    rig.submit(read());
    assert!(!rig.coordinator.has_marked_tasks());
}

/// Replica 0 has just recovered, and so exposes a record that was only stored. Replicas 3 and 4 have yet to.
#[test]
fn a_read_that_cannot_finish_a_record_hears_the_other_replicas_before_it_is_refused() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    [3, 4].into_iter().for_each(|node| rig.coordinator.on_unreachable(node, rig.now));
    while rig.outcome().is_none() {
        rig.wake();
    }
    rig.submit(read());
    for _ in 0..4 {
        rig.answer(&[0], &unsettled());
        rig.answer(&[1], &settled());
    }
    assert!(rig.asked.iter().any(|it| matches!(it.2, Request::Store { .. })));
    let began = rig.now;
    while rig.now < began + 50 * MILLISECOND {
        rig.wake();
        assert_eq!(rig.outcome(), None);
    }
    let (_, round, _) =
        *rig.asked.iter().rfind(|it| matches!(it, (2, _, Request::Read { .. }))).unwrap();
    rig.coordinator.on_reply(2, round, Ok((1, settled())), rig.now, &mut rig.out);
    assert_eq!(rig.outcome(), Some(Outcome::Read(Some(record(1)))));
}

/// Every peer has a queue of a second. The requests would otherwise be sent to them all in each interval.
#[test]
fn reads_behind_long_queues_cost_no_more_requests_than_prompt_ones() {
    let mut rig = warmed_up(OUTSIDER, [100; 5]);
    let mut queue = std::collections::VecDeque::<(Micros, NodeId, RoundId)>::new();
    let (mut requests, mut outcomes) = (0, Vec::new());
    for key in 0..3_000 {
        rig.now += MILLISECOND;
        while let Some((_, node, round)) = queue.pop_front_if(|(due_at, ..)| *due_at <= rig.now) {
            rig.coordinator.on_reply(node, round, Ok((1, settled())), rig.now, &mut rig.out);
        }
        rig.coordinator.tick(rig.now, &mut rig.out);
        rig.submit(read_of(key));
        requests += if key < 2_000 { 0 } else { rig.asked.len() };
        queue.extend(rig.asked.iter().map(|it| (rig.now + 1_000 * MILLISECOND, it.0, it.1)));
    }
    rig.coordinator.take_outcomes(&mut outcomes);
    assert!(outcomes.len() == 2_000 && outcomes.iter().all(|it| it.1.is_success()));
    assert!(requests < 2_200, "{requests} requests for 1,000 reads");
}
