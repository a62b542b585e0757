//! More writes than the replicas can do.

use std::cell::Cell;
use std::collections::VecDeque;

use pawl_core::{Failure, ShardId, Ticket};

use super::*;

const HELD_FROM: Ticket = pawl_core::FEW_WRITES as Ticket;

impl Rig {
    /// Each write's ticket is its number. Gives how many of them began.
    fn flood(&mut self, shard: ShardId, tickets: std::ops::Range<Ticket>) -> usize {
        self.asked.clear();
        for ticket in tickets {
            self.coordinator.submit(ticket, shard, write_of(ticket), self.now, &mut self.out);
        }
        self.collect();
        self.asked.iter().filter(|(node, ..)| *node == 0).count()
    }

    fn outcomes(&mut self) -> Vec<(Ticket, Outcome)> {
        let mut outcomes = Vec::new();
        self.coordinator.take_outcomes(&mut outcomes);
        outcomes
    }
}

/// Offers writes for 8 s to replicas that each answer `answers_a_ms` requests a millisecond, in order.
/// From the third second on, answers take `delay_ms` to arrive. Gives the counts of those written, refused and uncertain.
fn offer(writes_a_ms: u64, answers_a_ms: usize, delay_ms: Micros) -> [u64; 3] {
    let mut rig = Rig::new(OUTSIDER);
    let mut queues: [VecDeque<(RoundId, Request)>; 5] = Default::default();
    let (mut on_way, mut counts) = (VecDeque::new(), [0; 3]);
    for time in 0..11_000 {
        rig.now += MILLISECOND;
        for ticket in (0..writes_a_ms).filter(|_| time < 8_000) {
            let write = write_of(time * writes_a_ms + ticket);
            rig.coordinator.submit(ticket, (time % 5) as ShardId, write, rig.now, &mut rig.out);
        }
        for (node, queue) in (0..).zip(&mut queues) {
            for (round, request) in queue.drain(..queue.len().min(answers_a_ms)) {
                let answer = match request {
                    Request::Query { .. } => unwritten(false),
                    Request::Store { .. } => STORED,
                    _ => Answer::Confirmed,
                };
                let delay = if time < 2_000 { 0 } else { delay_ms * MILLISECOND };
                on_way.push_back((rig.now + delay, node, round, answer));
            }
        }
        while let Some((_, node, round, answer)) = on_way.pop_front_if(|it| it.0 <= rig.now) {
            rig.coordinator.on_reply(node, round, Ok((1, answer)), rig.now, &mut rig.out);
        }
        rig.coordinator.tick(rig.now, &mut rig.out);
        rig.collect();
        for (node, round, request) in rig.asked.drain(..) {
            queues[usize::from(node)].push_back((round, request));
        }
        for (_, outcome) in rig.outcomes() {
            counts[match outcome {
                Outcome::Written { .. } => 0,
                Outcome::Failed(Failure::Overloaded | Failure::NoQuorum) => 1,
                _ => 2,
            }] += 1;
        }
    }
    assert_eq!(counts.iter().sum::<u64>(), 8_000 * writes_a_ms);
    counts
}

/// A write takes three answers from a replica, so these can do 16,000 in the time.
#[test]
fn an_overload_costs_the_excess_and_leaves_no_write_in_doubt() {
    let [written, _, uncertain] = offer(6, 6, 1);
    assert!(written > 12_000 && uncertain == 0, "{written} written, {uncertain} uncertain");
}

#[test]
fn writes_that_turn_slow_but_meet_no_queue_are_all_done() {
    assert_eq!(offer(10, 1_000, 100), [80_000, 0, 0]);
}

#[test]
fn a_shard_that_is_stuck_leaves_the_others_a_write_at_a_time() {
    let mut rig = Rig::new(OUTSIDER);
    assert_eq!(rig.flood(1, 0..2_000), HELD_FROM as usize);
    assert_eq!(rig.flood(2, 2_000..2_005), 1);
    while rig.coordinator.wake_at().is_some() {
        rig.wake();
    }
    let outcomes = rig.outcomes();
    let count = |failure| outcomes.iter().filter(|it| it.1 == Outcome::Failed(failure)).count();
    assert_eq!([Failure::NoQuorum, Failure::Overloaded].map(count), [33, 1_972]);
}

#[test]
fn writes_that_wait_are_withdrawn_and_refused_with_the_rest() {
    let mut rig = Rig::new(OUTSIDER);
    rig.flood(1, 0..HELD_FROM + 10);
    rig.coordinator.withdraw_writes();
    let is_withdrawn =
        |(_, outcome): &(_, Outcome)| *outcome == Outcome::Failed(Failure::Withdrawn);
    assert_eq!(rig.outcomes().into_iter().filter(is_withdrawn).count(), HELD_FROM as usize + 10);

    rig.flood(1, 0..HELD_FROM + 10);
    rig.flood(2, 1_000..1_010);
    rig.coordinator.refuse_waiting(|shard| shard == 1, rig.now, &mut rig.out);
    assert_eq!(rig.outcomes().len(), HELD_FROM as usize + 10);
}

#[test]
fn reads_that_wait_hold_back_no_write() {
    let mut rig = Rig::new(OUTSIDER);
    (0..1_000).for_each(|key| rig.submit(read_of(key)));
    assert_eq!(rig.flood(2, 0..HELD_FROM), HELD_FROM as usize);
}

/// The node's answer comes from another thread, and can change between two calls.
#[test]
fn a_shard_that_is_cut_off_during_a_refusal_leaves_no_write_without_an_outcome() {
    let mut rig = Rig::new(OUTSIDER);
    rig.flood(1, 0..600);
    let was_asked = Cell::new(false);
    rig.coordinator.refuse_waiting(|it| it == 1 && was_asked.replace(true), rig.now, &mut rig.out);
    while rig.coordinator.wake_at().is_some() {
        rig.wake();
    }
    assert_eq!(rig.outcomes().len(), 600);
}

impl Rig {
    /// Plays a write whose query and store take so long. Gives its outcome, and whether it was stored.
    fn write_slowly(&mut self, query_ms: Micros, store_ms: Micros) -> (Option<Outcome>, bool) {
        self.submit(write());
        self.now += query_ms * MILLISECOND;
        self.answer_each(|_| unwritten(false));
        self.now += store_ms * MILLISECOND;
        let stored = self.serve_writes(0);
        (self.outcome(), !stored.is_empty())
    }
}

#[test]
fn no_store_begins_that_has_too_little_time_left() {
    let (mut rig, written) =
        (Rig::new(OUTSIDER), (Some(Outcome::Written { existed: false }), true));
    let refused = (Some(Outcome::Failed(Failure::NoQuorum)), false);
    assert_eq!(rig.write_slowly(1_500, 700), written);
    assert_eq!(rig.write_slowly(1_400, 0), refused);
    assert_eq!(rig.write_slowly(1_000, 700), written);

    // Behind a backlog it leaves more to spare, but a prompt write always goes on.
    rig.flood(2, 0..3 * HELD_FROM);
    rig.coordinator.withdraw_writes();
    assert_eq!(rig.write_slowly(600, 0), refused);
    assert_eq!(rig.write_slowly(400, 0), written);
    rig.now += 5_000 * MILLISECOND;
    assert_eq!(rig.write_slowly(1_500, 0), written);
}

#[test]
fn writes_that_come_a_few_at_a_time_are_not_held_back() {
    let mut rig = Rig::new(OUTSIDER);
    for first in (0..300).step_by(30) {
        assert_eq!(rig.flood(1, first..first + 30), 30);
        rig.now += 100 * MILLISECOND;
    }
}

/// Each replica carries 300 writes a second, and 3,000 come.
#[test]
fn a_node_that_is_slow_from_the_start_leaves_no_write_in_doubt() {
    let [written, _, uncertain] = offer(3, 1, 100);
    assert!(written > 1_500 && uncertain == 0, "{written} written, {uncertain} uncertain");
}

#[test]
fn a_write_that_has_stored_waits_for_links_that_have_failed() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer_each(|_| unwritten(false));
    [0, 1].into_iter().for_each(|node| rig.coordinator.on_unreachable(node, rig.now));
    while rig.now < START + 800 * MILLISECOND {
        rig.wake();
    }
    rig.serve_writes(0);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}

/// No store is answered, as if the disks were slow.
#[test]
fn a_burst_goes_on_for_as_long_as_its_queries_come_back_at_once() {
    for (query_ms, begun) in [(1, 200), (30, HELD_FROM as usize)] {
        let (mut rig, mut stored) = (Rig::new(OUTSIDER), 0);
        rig.flood(1, 0..200);
        while !rig.asked.is_empty() {
            rig.now += query_ms * MILLISECOND;
            rig.answer_each(|_| unwritten(false));
            let is_store = |it: &mut (_, _, Request)| matches!(it.2, Request::Store { .. });
            stored += rig.asked.extract_if(.., is_store).filter(|it| it.0 == 0).count();
        }
        assert_eq!(stored, begun);
    }
}
