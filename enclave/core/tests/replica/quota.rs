//! A member whose node is at its memory quota.

use pawl_core::Quota;

use super::*;

fn large(key: u16, counter: u64) -> Record {
    Record::new(&key.to_le_bytes(), tag(counter), Some(&[0; 4000]))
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
