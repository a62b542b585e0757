//! Requests of one register that share a round.

use pawl_core::{Descent, Failure, Newest, Promise, Ticket};

use super::*;

const WRITTEN: Outcome = Outcome::Written { existed: false };
const REPLACED: Outcome = Outcome::Written { existed: true };

impl Rig {
    /// Keeps the requests that are unanswered.
    pub fn add(&mut self, ticket: Ticket, operation: Operation) {
        self.coordinator.submit(ticket, 1, operation, self.now, &mut self.out);
        self.collect();
    }

    /// In the order of their tickets.
    pub fn sorted_outcomes(&mut self) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        self.coordinator.take_outcomes(&mut outcomes);
        outcomes.sort_by_key(|(ticket, _)| *ticket);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }

    /// Answers every request that has been made so far, but none that those answers lead to.
    pub fn answer_each(&mut self, answer: impl Fn(&Request) -> Answer) {
        for (node, round, request) in std::mem::take(&mut self.asked) {
            self.coordinator.on_reply(
                node,
                round,
                Ok((1, answer(&request))),
                self.now,
                &mut self.out,
            );
        }
        self.collect();
    }

    /// Plays replicas whose newest version is `found` until nothing is asked. Gives the records stored.
    pub fn serve_writes(&mut self, found: u64) -> Vec<Record> {
        let mut stored = Vec::new();
        while !self.asked.is_empty() {
            for (_, _, request) in self.asked.iter().filter(|(node, ..)| *node == 0) {
                if let Request::Store { record, .. } = request {
                    stored.push(record.clone());
                }
            }
            self.answer_each(|request| healthy(request, found));
        }
        stored
    }
}

fn healthy(request: &Request, found: u64) -> Answer {
    let &Request::Query { version, .. } = request else {
        return if matches!(request, Request::Store { .. }) { STORED } else { Answer::Confirmed };
    };
    let tag = if found > 0 { record(found).tag() } else { Tag::NONE };
    let found = match found {
        0 => Found::Nothing,
        _ if found >= version => Found::Record(record(found)),
        _ => Found::Withheld { has_value: false },
    };
    Answer::Newest(Newest {
        tag,
        is_settled: true,
        no_room: false,
        found,
        promise: Promise::Given(Descent::Apart),
        ..Newest::default()
    })
}

pub fn set(version: u64, value: &str) -> Operation {
    Operation::write(b"key", version, Some(value.as_bytes()))
}

/// The first is under way when the others come, and its outcome is left out.
fn play(found: u64, writes: impl IntoIterator<Item = Operation>) -> (Vec<Outcome>, Vec<Record>) {
    let mut rig = Rig::new(OUTSIDER);
    (0..).zip(writes).for_each(|(ticket, write)| rig.add(ticket, write));
    let stored = rig.serve_writes(found);
    (rig.sorted_outcomes().split_off(1), stored)
}

pub fn values(records: &[Record]) -> Vec<&str> {
    let mut values =
        Vec::from_iter(records.iter().map(|it| str::from_utf8(it.value().unwrap()).unwrap()));
    values.sort_unstable();
    values
}

#[test]
fn a_hot_key_has_few_rounds_under_way_and_its_other_reads_share_the_next() {
    let mut rig = Rig::new(OUTSIDER);
    (0..100).for_each(|ticket| rig.add(ticket, read()));
    rig.answer_each(|_| settled());
    assert_eq!(rig.sorted_outcomes().len(), 4);
    assert_eq!(rig.waiting().len(), 2);
    rig.answer_each(|_| settled());
    assert_eq!(rig.sorted_outcomes(), vec![Outcome::Read(Some(record(1))); 96]);
}

/// A write may have been acknowledged since a replica made its reply to that round.
#[test]
fn a_read_does_not_join_a_round_that_has_begun() {
    for earlier in [1, 5] {
        let mut rig = Rig::new(OUTSIDER);
        (0..earlier).for_each(|ticket| rig.add(ticket, read()));
        if earlier > 4 {
            rig.answer_each(|_| settled());
        }
        let before = std::mem::take(&mut rig.asked);
        rig.add(earlier, read());
        let own = std::mem::replace(&mut rig.asked, before);
        rig.answer_each(|_| settled());
        assert_eq!(rig.sorted_outcomes().len(), earlier as usize);

        rig.asked = own;
        rig.answer_each(|_| settled());
        assert_eq!(rig.sorted_outcomes().len(), 1);
    }
}

#[test]
fn a_round_is_held_only_briefly_behind_ones_that_are_stuck() {
    let mut rig = Rig::new(OUTSIDER);
    (0..2).for_each(|ticket| rig.add(ticket, set(ticket + 1, "value")));
    let is_second =
        |(.., request): &(_, _, Request)| matches!(request, Request::Query { version: 2, .. });
    while !rig.asked.iter().any(is_second) {
        rig.wake();
    }
    assert_eq!(rig.now, START + 25 * MILLISECOND);
}

#[test]
fn of_the_writes_that_wait_together_only_the_highest_or_the_latest_is_stored() {
    let (outcomes, stored) = play(0, [set(1, "1"), set(3, "3"), set(4, "4"), set(2, "2")]);
    let stale = Outcome::Stale { version: 4 };
    assert_eq!((outcomes, values(&stored)), (vec![stale.clone(), WRITTEN, stale], vec!["1", "4"]));

    let (outcomes, stored) = play(0, ["a", "b", "c", "d"].map(|value| set(0, value)));
    assert_eq!((outcomes, values(&stored)), (vec![WRITTEN, REPLACED, REPLACED], vec!["a", "d"]));
}

#[test]
fn a_plain_write_of_another_epoch_is_left_out_of_the_round_that_it_shares() {
    let late = Write { last_epoch: Some(0.into()), ..Write::new(b"key", 0, Some(b"late")) };
    let (outcomes, stored) = play(0, [set(0, "a"), set(0, "b"), late.into()]);
    assert_eq!(outcomes, [WRITTEN, Outcome::Failed(Failure::NoQuorum)]);
    assert_eq!(values(&stored), ["a", "b"]);
}

#[test]
fn a_rider_with_a_lower_version_is_stale_whatever_the_query_finds() {
    let (outcomes, _) = play(5, [set(1, "1"), set(4, "4"), set(5, "5"), set(6, "6"), set(7, "7")]);
    let stale = Outcome::Stale { version: 7 };
    assert_eq!(outcomes, [stale.clone(), stale.clone(), stale, WRITTEN]);
}

#[test]
fn a_plain_write_among_versioned_ones_goes_alone() {
    let (_, stored) = play(0, [set(1, "1"), set(2, "2"), set(0, "other")]);
    assert_eq!(values(&stored), ["1", "2", "other"]);
    let (_, stored) = play(0, [set(0, "1"), set(0, "2"), set(3, "other")]);
    assert_eq!(values(&stored), ["1", "2", "other"]);
}

#[test]
fn a_write_that_is_good_for_one_epoch_does_not_ride_on_one_that_is_good_for_another() {
    let late =
        Operation::Write(Write { last_epoch: Some(0.into()), ..Write::new(b"key", 2, None) });
    let (outcomes, _) = play(0, [set(1, "1"), set(3, "3"), late]);
    assert_eq!(outcomes, [WRITTEN, Outcome::Failed(Failure::NoQuorum)]);

    let late = Write { last_epoch: Some(0.into()), ..Write::new(b"key", 3, None) };
    let (outcomes, _) = play(2, [set(1, "1"), set(2, "value"), late.into()]);
    assert_eq!(outcomes, [REPLACED, Outcome::Failed(Failure::NoQuorum)]);
}

#[test]
fn a_rider_is_refused_cleanly_when_the_write_that_it_rides_on_is_uncertain() {
    let mut rig = Rig::new(OUTSIDER);
    (0..3).for_each(|ticket| rig.add(ticket, set(ticket + 1, "value")));
    while rig.coordinator.wake_at().is_some() {
        rig.asked.retain(|(.., request)| matches!(request, Request::Query { .. }));
        rig.answer_each(|_| unwritten(false));
        rig.wake();
    }
    let failures = [Failure::Uncertain, Failure::NoQuorum, Failure::Uncertain];
    assert_eq!(rig.sorted_outcomes(), failures.map(Outcome::Failed));
}

#[test]
fn of_two_values_of_one_version_in_a_round_the_first_wins() {
    let (outcomes, stored) = play(0, [set(1, "1"), set(3, "one"), set(3, "other"), set(3, "one")]);
    assert_eq!(outcomes, [WRITTEN, Outcome::Stale { version: 3 }, REPLACED]);
    assert_eq!(values(&stored), ["1", "one"]);
}

#[test]
fn a_rider_is_not_told_that_there_is_no_room_for_another_write() {
    let mut rig = Rig::new(OUTSIDER);
    (0..3).for_each(|ticket| rig.add(ticket, set(0, "value")));
    while !rig.asked.is_empty() {
        rig.answer_each(|_| unwritten(true));
    }
    let failures = [Failure::OutOfMemory, Failure::NoQuorum, Failure::OutOfMemory];
    assert_eq!(rig.sorted_outcomes(), failures.map(Outcome::Failed));
}

/// Behind a long queue the newest go first, so an old write comes to its key after a fresh one.
#[test]
fn a_write_that_has_queued_keeps_its_deadline() {
    const OLD: Ticket = 1_000;
    let mut rig = Rig::new(OUTSIDER);
    (0..512).for_each(|key| rig.add(key, write_of(key)));
    rig.add(OLD, set(0, "old"));
    while rig.now < START + 1_200 * MILLISECOND {
        rig.wake();
    }
    (1..=2).for_each(|later| rig.add(OLD + later, set(0, "new")));
    for _ in 0..4 {
        rig.asked.retain(|it| !matches!(&it.2, Request::Query { key, .. } if **key == *b"key"));
        rig.answer_each(|request| healthy(request, 0));
    }
    let mut outcomes = Vec::new();
    while !outcomes.iter().any(|&(ticket, _)| ticket == OLD) {
        rig.wake();
        rig.coordinator.take_outcomes(&mut outcomes);
    }
    assert!(rig.now < START + 2_000 * MILLISECOND);
}

#[test]
fn a_write_that_is_called_off_leaves_its_round_and_the_others_go_on() {
    for (ticket, has_begun) in (1..=3).flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new(OUTSIDER);
        (0..).zip(["first", "a", "b", "c"]).for_each(|(ticket, it)| rig.add(ticket, set(0, it)));
        if has_begun {
            (0..3).for_each(|_| rig.answer_each(|request| healthy(request, 0)));
            assert!(matches!(rig.asked[..], [.., (_, _, Request::Query { .. })]));
        }
        rig.coordinator.call_off(&[ticket].into());
        let stored = rig.serve_writes(0).pop().unwrap();
        assert_eq!(stored.value(), Some(if ticket == 3 { &b"b"[..] } else { b"c" }));
        let mut outcomes = rig.sorted_outcomes();
        assert_eq!(outcomes.remove(ticket as usize), Outcome::Failed(Failure::NoQuorum));
        assert_eq!(outcomes, [WRITTEN, WRITTEN, REPLACED]);
        assert_eq!(rig.coordinator.operations(), 0);
    }
}

#[test]
fn a_write_joins_no_round_that_has_been_called_off() {
    let mut rig = Rig::new(OUTSIDER);
    (0..).zip(["first", "dead"]).for_each(|(ticket, it)| rig.add(ticket, set(0, it)));
    rig.coordinator.call_off(&[1].into());
    rig.add(2, set(0, "live"));
    assert_eq!(values(&rig.serve_writes(0)), ["first", "live"]);
    assert_eq!(rig.sorted_outcomes(), [WRITTEN, Outcome::Failed(Failure::NoQuorum), WRITTEN]);
}
