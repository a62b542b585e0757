//! A write whose query was made before the write itself came.

use pawl_core::{Descent, Failure, Newest, Promise, WriteName};

use super::*;

const NAME: WriteName = (1, 7);

fn versioned(value: u8, last_epoch: Option<Epoch>) -> Operation {
    let last_epoch = last_epoch.map(Into::into);
    Operation::Write(Write { last_epoch, ..Write::new(b"key", 5, Some(&[value])) })
}

/// A write quorum has answered the query of `versioned(1, ..)`.
fn prepared() -> Rig {
    let mut rig = Rig::new(OUTSIDER);
    rig.coordinator.prepare(NAME, 1, versioned(1, None), rig.now, &mut rig.out);
    rig.collect();
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    rig
}

/// Whether its first request is a store.
fn stores_at_once(rig: &mut Rig, name: WriteName, write: Operation) -> bool {
    rig.asked.clear();
    rig.coordinator.submit_named(0, name, 1, write, rig.now, &mut rig.out);
    rig.collect();
    matches!(rig.asked.first(), Some((_, _, Request::Store { .. })))
}

#[test]
fn an_announcement_stores_nothing() {
    let mut rig = prepared();
    while rig.now < START + pawl_core::BRIEF_WAIT {
        rig.wake();
    }
    assert!(rig.asked.iter().all(|(_, _, request)| matches!(request, Request::Query { .. })));
    assert_eq!((rig.outcome(), rig.coordinator.wake_at()), (None, None));
}

#[test]
fn a_write_that_was_announced_needs_no_query() {
    let mut rig = prepared();
    assert!(stores_at_once(&mut rig, NAME, versioned(1, Some(1))));
    rig.answer(&[0, 1, 2, 3], &STORED);
    rig.answer(&[0, 1, 2, 3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}

/// The same write by another caller may have begun after the query did.
#[test]
fn another_write_makes_a_query_of_its_own() {
    assert!(!stores_at_once(&mut prepared(), NAME, versioned(2, None)));
    assert!(!stores_at_once(&mut prepared(), (2, 7), versioned(1, None)));
}

#[test]
fn an_announced_write_is_refused_after_its_last_epoch() {
    let mut rig = prepared();
    assert!(!stores_at_once(&mut rig, NAME, versioned(1, Some(0))));
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
}

#[test]
fn a_new_list_of_users_drops_an_announcement() {
    let mut rig = prepared();
    rig.coordinator.withdraw_writes();
    assert!(!stores_at_once(&mut rig, NAME, versioned(1, None)));
}

/// The client would take the old version for one that had replaced its own.
#[test]
fn a_query_from_before_a_reset_does_not_answer_a_write_from_after_it() {
    let blocker = Some(record(999));
    let (tag, is_settled, has_value, no_room) = (record(999).tag(), true, true, false);
    let mistake = Answer::Newest(Newest {
        tag,
        is_settled,
        has_value,
        no_room,
        record: blocker,
        promise: Promise::Given(Descent::Apart),
        ..Newest::default()
    });
    for early in [&[0, 1][..], &[]] {
        let mut rig = Rig::new(OUTSIDER);
        rig.coordinator.prepare(NAME, 1, versioned(1, None), rig.now, &mut rig.out);
        rig.collect();
        rig.answer(early, &mistake);
        rig.coordinator.submit_named(0, NAME, 1, versioned(1, Some(2)), rig.now, &mut rig.out);
        rig.answer(&rig.waiting(), &mistake);
        assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
    }
}

/// As after a restore from backups, when a reset has opened a lower epoch than the write's sender had seen.
#[test]
fn a_write_that_was_not_announced_is_refused_in_an_earlier_epoch_too() {
    let (tag, is_settled, has_value, no_room) = (record(999).tag(), true, true, false);
    let higher = Answer::Newest(Newest {
        tag,
        is_settled,
        has_value,
        no_room,
        record: Some(record(999)),
        promise: Promise::Given(Descent::Apart),
        ..Newest::default()
    });
    for answer in [higher, unwritten(false)] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(versioned(1, Some(2)));
        rig.answer(&rig.waiting(), &answer);
        assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
    }
}

#[test]
fn the_limit_is_raised_while_a_distant_client_peeks() {
    let mut rig = Rig::new(OUTSIDER);
    rig.coordinator.prepare(NAME, 1, versioned(1, None), rig.now, &mut rig.out);
    rig.collect();
    let Answer::Newest(given) = unwritten(false) else { unreachable!() };
    rig.answer(&[0], &Answer::Newest(Newest { promise: Promise::OverLimit(0), ..given }));
    for answer in [STORED, Answer::Confirmed, unwritten(false)] {
        rig.wake();
        let asked = Vec::from_iter((0..5).filter(|it| rig.waiting().contains(it)));
        rig.answer(&asked, &answer);
        assert!(!rig.asked.iter().any(|it| matches!(it.2, Request::Store { .. })));
    }
    assert!(stores_at_once(&mut rig, NAME, versioned(1, Some(1))));
}
