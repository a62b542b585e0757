//! A record that a replica has not sent is not an absent one.

use pawl_core::{Command, Promised, Test};

use super::sharing::set;
use super::*;

impl Rig {
    /// Answers the open query for all who were asked. Gives the version that it was for.
    fn tell(&mut self, newest: &Newest) -> u64 {
        let is_query = |it: &(_, _, Request)| matches!(it.2, Request::Query { .. });
        while !self.asked.iter().any(is_query) {
            self.wake();
        }
        self.asked.retain(is_query);
        let Request::Query { version, .. } = self.asked[0].2 else { unreachable!() };
        self.answer_each(|_| Answer::Newest(newest.clone()));
        version
    }
}

fn newest(tag: Tag, is_settled: bool, found: Found) -> Newest {
    Newest { tag, is_settled, found, promise: Promise::Given(Descent::Apart), ..Newest::default() }
}

/// A write of version 12 has reached only the replicas that are asked first.
fn higher() -> Newest {
    newest(record(12).tag(), false, Found::Record(record(12)))
}

fn put_if(test: Test, value: Option<&[u8]>) -> Write {
    let command = Command::PutIf { test, value: value.map(Box::from), returns_old: true };
    Write::of(b"key", 0, command)
}

#[test]
fn a_reader_that_has_met_a_higher_version_asks_again_for_the_record_that_it_was_not_sent() {
    for value in [None, Some(&b"value"[..])] {
        let (mut rig, current) = (finishing_read(), Record::new(b"key", record(7).tag(), value));
        rig.answer(&[0, 1], &Answer::Outbid(Promised::default()));
        assert_eq!(rig.tell(&higher()), 2);
        let withheld = Found::Withheld { has_value: value.is_some() };
        assert_eq!((rig.tell(&newest(current.tag(), true, withheld)), rig.outcome()), (12, None));
        assert_eq!(rig.tell(&newest(current.tag(), true, Found::Record(current.clone()))), 7);
        assert_eq!(rig.outcome(), Some(Outcome::Read(Some(current))));
    }
}

/// The `SET` in front of it would have replaced the value unread, but is of another epoch.
#[test]
fn no_write_of_a_shared_round_is_given_a_value_that_was_not_sent() {
    let mut rig = Rig::new(OUTSIDER);
    let refused = Write { last_epoch: Some(9.into()), ..Write::new(b"key", 0, Some(b"refused")) };
    for (ticket, write) in (0..).zip([set(0, "first"), refused.into()]) {
        rig.add(ticket, write);
    }
    rig.add(2, put_if(Test::Absent, Some(b"mine")).into());
    rig.answer_each(|_| unwritten(false));
    rig.answer_each(|_| STORED);
    rig.answer_each(|_| Answer::Confirmed);
    assert_eq!(rig.sorted_outcomes(), [Outcome::Written { existed: false }]);

    let unsettled = newest(record(0).tag(), false, Found::Record(record(0)));
    rig.tell(&Newest { promise: Promise::Outbid(Descent::Unknown), ..unsettled });
    rig.answer_each(|_| Answer::Outbid(Promised::default()));
    assert_eq!(rig.tell(&higher()), 0);
    let later = Record::new(b"key", Tag { counter: 2, ..record(0).tag() }, Some(b"later"));
    assert_eq!(rig.tell(&newest(later.tag(), true, Found::Withheld { has_value: true })), 12);
    assert_eq!(rig.tell(&newest(later.tag(), true, Found::Record(later))), 0);
    let old = Some(b"later"[..].into());
    assert_eq!(rig.sorted_outcomes()[1], Outcome::Changed { count: 0, old });
}

#[test]
fn a_write_that_changes_nothing_outranks_a_reservation_though_it_has_met_a_higher_version() {
    let (mut rig, absent) = (Rig::new(OUTSIDER), newest(Tag::NONE, true, Found::Nothing));
    let reserved = pawl_core::Proposal { counter: 2 * START, writer: 1 };
    rig.submit(put_if(Test::Equals(b"mine"[..].into()), None).into());
    rig.tell(&Newest { promised: Promised { reserved, ..Promised::default() }, ..absent.clone() });
    rig.tell(&absent);
    rig.answer_each(|_| Answer::Outbid(Promised::default()));
    rig.tell(&higher());
    assert_eq!((rig.tell(&absent), rig.outcome()), (12, None));
    let [stored] = &rig.serve_writes(0)[..] else { panic!("it did not store one record") };
    assert!(stored.value().is_none() && stored.tag().counter > reserved.counter);
}
