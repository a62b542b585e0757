//! A member whose node is at its memory quota.

use pawl_core::{Quota, Quotas};

use super::*;

fn large(key: u16, counter: u64) -> Record {
    Record::new(&key.to_le_bytes(), tag(counter), Some(&[0; 4000]))
}

fn takes(rig: &mut Rig, record: Record, parent: Parent) -> bool {
    rig.ask(1, Request::Store { epoch: EPOCH, record, parent, limits: Limits::default() }).is_ok()
}

#[test]
fn a_full_member_that_is_needed_takes_a_half_stored_write_and_no_new_one() {
    let mut rig = Rig::serving(ME, &[]);
    rig.replica.set_quota(Quota::Spent);
    assert!(!takes(&mut rig, large(0, 1), Parent::Unknown));
    rig.replica.set_quota(Quotas { may_overdraw: true, ..Quota::Spent.into() });
    assert!(!takes(&mut rig, large(0, 1), Parent::None));
    assert!(!takes(&mut rig, large(0, 1), Parent::Record(Default::default())));
    assert!(takes(&mut rig, large(0, 1), Parent::Unknown));
    assert!(takes(&mut rig, large(1, 1), Parent::Repeated(Default::default())));
}

#[test]
fn a_member_with_too_many_unsettled_records_only_helps_to_finish_them() {
    let mut rig = Rig::serving(ME, &[large(0, 1)]);
    let query =
        |size_bytes| Request::Query { key: Key::new(KEY), version: 0, size_bytes, prepare: None };
    rig.replica.set_quota(Quotas { unsettled: Quota::Reached, ..Quotas::default() });
    assert_eq!(rig.ask(1, query(100)), Err(Refusal::Backlogged));
    assert!(rig.ask(1, query(0)).is_ok(), "a finisher that is outbid goes on as a change");
    assert!(takes(&mut rig, large(0, 2), Parent::None), "it was promised room");
    assert!((8_000..9_000).contains(&rig.replica.unsettled_bytes()));

    rig.replica.set_quota(Quotas { unsettled: Quota::Spent, ..Quotas::default() });
    assert!(!takes(&mut rig, large(0, 3), Parent::None), "even a rewrite adds a copy");
    assert!(takes(&mut rig, large(0, 2), Parent::None), "a repeat adds none");
    assert!(takes(&mut rig, large(0, 3), Parent::Unknown));
}

#[test]
fn a_member_takes_the_writes_under_way_and_then_stops_growing() {
    let mut rig = Rig::serving(ME, &[]);
    let stores = |rig: &mut Rig, record| {
        let (parent, limits) = (Parent::None, Limits::default());
        rig.ask(1, Request::Store { epoch: EPOCH, record, parent, limits }).is_ok()
    };
    rig.replica.set_quota(Quota::Reached);
    assert!(stores(&mut rig, large(0, 1)));
    rig.replica.set_quota(Quota::Spent);
    assert!(!stores(&mut rig, large(1, 1)));
    assert!(stores(&mut rig, large(0, 2)), "a rewrite needs no room");

    // Nor does it fetch what it has refused, until there is room.
    let mut peers = [(1, Rig::serving(1, &Vec::from_iter((0..1000).map(|key| large(key, 1)))))];
    assert_eq!(rig.catch_up(&mut peers), []);
    rig.replica.set_quota(Quota::Reached);
    rig.now += 5_000_000;
    rig.poll(&peers);
    rig.replica.set_quota(Quota::Spent);
    assert_eq!(rig.asked.len(), 1);
    rig.exchange(&mut peers);
    assert_eq!((rig.asked.len(), rig.report().usage.registers), (0, 1));
    rig.replica.set_quota(Quota::Free);
    rig.catch_up(&mut peers);
    assert_eq!(rig.report().usage.registers, 1000);
}

#[test]
fn a_full_member_still_learns_of_the_deletes_that_it_has_missed() {
    let mut rig = Rig::serving(ME, &Vec::from_iter((0..100).map(|key| large(key, 1))));
    let deleted = (0..100u16).map(|key| Record::new(&key.to_le_bytes(), tag(2), None));
    let mut peers = [(1, Rig::serving(1, &Vec::from_iter(deleted.chain([large(100, 2)]))))];
    rig.replica.set_quota(Quota::Spent);
    rig.catch_up(&mut peers);
    assert_eq!(rig.report().usage, peers[0].1.report().usage);
}

#[test]
fn a_full_member_forgets_what_its_peer_has_forgotten_before_it_goes_on_collecting() {
    let deleted = [Record::new(KEY, tag(1), None)];
    let mut rig = Rig::serving(ME, &Vec::from_iter((0..9).map(|it| large(it, 1)).chain(deleted)));
    while rig.replica.wanted_limits().is_none() {
        rig.catch_up(&mut []);
    }
    rig.replica.set_quota(Quota::Spent);
    rig.catch_up(&mut [(1, horizons::with_horizon(1, 2))]);
    assert_eq!(rig.report().usage.registers, 0);
}

#[test]
fn a_versioned_record_counts_for_as_long_as_its_promise_holds_a_copy() {
    let mut rig = Rig::serving(ME, &[]);
    for counter in [1, 2] {
        let record = Record::new(KEY, Tag { version: 1, ..tag(counter) }, Some(&[0; 4000]));
        assert!(takes(&mut rig, record, Parent::None));
    }
    assert!((4_000..5_000).contains(&rig.replica.promised_bytes()));
    for _ in 0..2 {
        rig.now += 2_000_000;
        rig.poll(&[]);
    }
    assert_eq!(rig.replica.promised_bytes(), 0);
}

#[test]
fn a_member_that_remembers_too_much_forgets_within_two_ticks() {
    for must_forget in [false, true] {
        let mut rig = Rig::serving(ME, &[]);
        rig.now += 2_000_000;
        rig.poll(&[]);
        let record = Record::new(KEY, Tag { version: 1, ..tag(1) }, Some(&[0; 4000]));
        assert!(takes(&mut rig, record, Parent::None));
        rig.replica.set_quota(Quotas { must_forget, ..Quotas::default() });
        for _ in 0..2 {
            rig.now += pawl_core::TICK;
            rig.poll(&[]);
        }
        assert_eq!(rig.replica.promised_bytes() == 0, must_forget);
    }
}
