//! Relayed plain writes: whose acceptance a round waits for, and for how long.

use pawl_core::{Command, Offer, OfferId, Test, Ticket};

use super::sharing::{set, values};
use super::*;

impl Rig {
    fn offers(&mut self) -> Vec<(Ticket, Offer)> {
        let mut outcomes = Vec::new();
        self.coordinator.take_outcomes(&mut outcomes);
        let offer =
            |(ticket, it)| if let Outcome::Offer(it) = it { Some((ticket, *it)) } else { None };
        outcomes.into_iter().filter_map(offer).collect()
    }

    fn pass(&mut self, time: Micros) {
        let end = self.now + time;
        while self.coordinator.wake_at().is_some_and(|at| at <= end) {
            self.wake();
        }
        self.now = end;
    }
}

fn relayed(value: &str, accepts: Option<OfferId>) -> Write {
    let relayed = Relayed { accepts: accepts.map(Box::new), attempts: Vec::new() };
    Write { relayed: Some(relayed), ..Write::new(b"key", 0, Some(value.as_bytes())) }
}

/// These writes have shared a round, behind a write of "first". Their tickets count from 1.
fn sharing(writes: impl IntoIterator<Item = Write>) -> Rig {
    let mut rig = Rig::new(OUTSIDER);
    rig.add(0, set(0, "first"));
    (1..).zip(writes).for_each(|(ticket, write)| rig.add(ticket, write.into()));
    assert_eq!(values(&rig.serve_writes(0)), ["first"]);
    rig
}

#[test]
fn of_plain_sets_that_share_a_round_only_the_last_is_offered() {
    let mut rig = sharing(["a", "b", "c"].map(|value| relayed(value, None)));
    let [(3, offer)] = &rig.offers()[..] else { panic!("there is not one offer") };
    rig.add(4, relayed("c", Some(offer.id)).into());
    assert_eq!(values(&rig.serve_writes(0)), ["c"]);
    assert!(matches!(
        rig.sorted_outcomes()[..],
        [Outcome::Written { .. }, Outcome::Written { .. }, Outcome::Written { .. }]
    ));
}

/// The sender of "a" would otherwise write it again, though the other has been told that it replaced it.
#[test]
fn a_write_that_anothers_reply_shows_is_offered_too() {
    let value = Some(b"b"[..].into());
    let command = Command::PutIf { test: Test::Always, value, returns_old: true };
    let mut rig =
        sharing([relayed("a", None), Write { command, ..relayed("", None) }, relayed("c", None)]);
    let offers = rig.offers();
    assert_eq!((offers.len(), offers[1].1.old.as_deref()), (3, Some(&b"a"[..])));
    rig.add(4, relayed("c", Some(offers[2].1.id)).into());
    assert_eq!(rig.serve_writes(0), []);
}

#[test]
fn a_round_goes_on_without_senders_that_never_accept_and_under_another_proposal() {
    let mut rig = sharing(["alive", "dead", "dead", "dead"].map(|value| relayed(value, None)));
    let mut proposals = vec![rig.offers()[0].1.id.proposal];
    for offered in [3, 1] {
        rig.pass(400 * MILLISECOND);
        assert_eq!(rig.serve_writes(0), []);
        let offers = rig.offers();
        assert_eq!(offers.len(), offered);
        proposals.push(offers[0].1.id.proposal);
        rig.add(9, relayed("alive", Some(offers[0].1.id)).into());
    }
    assert_eq!(values(&rig.serve_writes(0)), ["alive"]);
    assert!(proposals.is_sorted_by(|a, b| a < b));
}

#[test]
fn a_round_goes_on_at_once_without_a_sender_that_declines() {
    let command = |value: &str| Command::PutIf {
        test: Test::Always,
        value: Some(value.as_bytes().into()),
        returns_old: false,
    };
    let write = |value, accepts| Write { command: command(value), ..relayed("", accepts) };
    let mut rig = sharing([write("kept", None), write("declined", None)]);
    let offers = rig.offers();
    rig.coordinator.on_declined(offers[1].1.id, rig.now, &mut rig.out);
    rig.add(3, write("kept", Some(offers[0].1.id)).into());
    assert_eq!(rig.serve_writes(0), []);
    let [(3, offer)] = &rig.offers()[..] else { panic!("there is not one offer") };
    rig.add(4, write("kept", Some(offer.id)).into());
    assert_eq!(values(&rig.serve_writes(0)), ["kept"]);
}

#[test]
fn an_acceptance_of_another_write_or_of_an_offer_that_has_lapsed_stores_nothing() {
    for (value, wait) in [("other", 0), ("a", 2_000 * MILLISECOND)] {
        let mut rig = sharing([relayed("a", None)]);
        let id = rig.offers()[0].1.id;
        rig.pass(wait);
        for ticket in 2..4 {
            rig.add(ticket, relayed(value, Some(id)).into());
            rig.pass(500 * MILLISECOND);
            assert_eq!(rig.serve_writes(0), []);
        }
        rig.add(4, relayed(value, Some(id)).into());
        assert_eq!(rig.serve_writes(0), []);
    }
}

/// Only a change makes it wait. Blind writes do not outbid each other, and one that is outbid goes on as a change.
#[test]
fn the_next_round_waits_for_an_offer_but_not_for_long() {
    let value = Some(b"distant"[..].into());
    let command = Command::PutIf { test: Test::Always, value, returns_old: false };
    let mut rig = sharing([Write { command, ..relayed("", None) }]);
    for ticket in 2..5 {
        rig.add(ticket, set(0, "next"));
        rig.pass(125 * MILLISECOND);
        assert_eq!(rig.waiting(), []);
    }
    rig.pass(25 * MILLISECOND);
    assert_eq!(values(&rig.serve_writes(0)), ["next"]);
}

#[test]
fn the_offers_of_a_dead_sender_do_not_keep_other_keys_waiting() {
    let mut rig = Rig::new(OUTSIDER);
    for ticket in 0..=32 {
        let key = pawl_core::Key::new(&Ticket::to_be_bytes(ticket));
        rig.add(ticket, Write { key, ..relayed("dead", None) }.into());
    }
    let mut offered = 0;
    for _ in 0..4 {
        rig.serve_writes(0);
        offered += rig.offers().len();
        rig.pass(100 * MILLISECOND);
    }
    assert_eq!(offered, 33);
}

#[test]
fn a_record_that_is_on_offer_is_not_stored_once_another_of_its_writes_is_called_off() {
    let value = Some(b"dead"[..].into());
    let local =
        Write::of(b"key", 0, Command::PutIf { test: Test::Always, value, returns_old: true });
    let mut rig = sharing([relayed("live", None), local]);
    let [(1, offer)] = &rig.offers()[..] else { panic!("there is not one offer") };
    rig.coordinator.call_off(&[2].into());
    assert_eq!(rig.outcome(), Some(Outcome::Failed(pawl_core::Failure::NoQuorum)));
    rig.add(3, relayed("live", Some(offer.id)).into());
    assert_eq!(rig.serve_writes(0), []);
    let [(3, offer)] = &rig.offers()[..] else { panic!("there is not one offer") };
    rig.add(4, relayed("live", Some(offer.id)).into());
    assert_eq!(values(&rig.serve_writes(0)), ["live"]);
}
