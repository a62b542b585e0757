//! A member whose horizon keeps moving while a peer copies it.

use pawl_core::{DiskStamp, Quota};

use super::*;

/// An empty member that has forgotten every key up to this counter.
pub fn with_horizon(node: NodeId, counter: u64) -> Rig {
    let (mut rig, mut cache) = (Rig::loading(node), Cache::new(&settings()));
    let horizon = Tag { writer: u128::MAX, ..tag(counter) };
    cache.load([Entry::Stamp(DiskStamp { horizon, epoch: 1, ..DiskStamp::default() })]);
    rig.replica.finish_loading(cache, 0);
    Rig::vouched_for(node, rig)
}

fn delete(rig: &mut Rig, counter: u64) {
    let key = counter.to_le_bytes();
    rig.store(&Record::new(&key, tag(counter), None));
    let (key, limits) = (Key::new(&key), Limits::default());
    rig.receive(2, Message::Settle { shard: 0, epoch: EPOCH, key, tag: tag(counter), limits });
}

fn forget_by_catching_up(rig: &mut Rig, counter: u64) {
    rig.catch_up(&mut [(2, with_horizon(2, counter))]);
}

fn forget_by_collecting(rig: &mut Rig, _: u64) {
    rig.catch_up(&mut []);
    if let Some((epoch, limits)) = rig.replica.wanted_limits() {
        rig.receive(
            2,
            Message::Settle { shard: 0, epoch, key: Key::new(KEY), tag: tag(999), limits },
        );
        rig.catch_up(&mut [(2, Rig::serving(2, &[]))]);
    }
}

/// A recovery gets two round trips in each period, in which its witness may forget a key.
/// Gives whether it has ended, and that witness.
fn copy_slowly(forget: fn(&mut Rig, u64), quota: Quota) -> (bool, Rig) {
    let mut rig = Rig::recovering(ME, &[]);
    let large = |key: u16| Record::new(&key.to_le_bytes(), tag(999), Some(&[0; 4000]));
    let mut peers =
        [(1, Rig::serving(1, &Vec::from_iter((0..200).map(large)))), (2, Rig::serving(2, &[]))];
    peers[0].1.replica.set_quota(quota);
    rig.poll(&peers);
    let ends = (1..20).any(|period| {
        let witness = &mut peers[0].1;
        delete(witness, period);
        witness.now += 25_000_000;
        forget(witness, period);
        (0..2).any(|_| {
            rig.exchange(&mut peers);
            rig.replica.is_serving()
        })
    });
    let [(_, witness), _] = peers;
    (ends, witness)
}

#[test]
fn a_member_holds_its_horizon_until_a_slow_transfer_has_ended() {
    for forget in [forget_by_catching_up, forget_by_collecting] {
        let (ends, mut witness) = copy_slowly(forget, Quota::Free);
        assert!(ends);
        let held = witness.report().usage.registers;
        (20..40).for_each(|it| forget(&mut witness, it));
        assert!(witness.report().usage.registers < held);
    }
}

#[test]
fn but_not_at_its_quota() {
    for forget in [forget_by_catching_up, forget_by_collecting] {
        assert!(!copy_slowly(forget, Quota::Reached).0);
    }
}

#[test]
fn the_next_attempt_says_how_often_the_last_one_began_again() {
    for mut rig in [Rig::recovering(ME, &[]), Rig::serving(ME, &[])] {
        let mut peers = [1, 2].map(|node| (node, Rig::serving(node, &[record(999)])));
        rig.poll(&peers);
        rig.exchange(&mut peers);
        peers.iter_mut().for_each(|(_, peer)| _ = peer.catch_up(&mut [(ME, with_horizon(ME, 1))]));
        rig.exchange(&mut peers);
        rig.refuse_next_pull(&peers);
        rig.now += 5_000_000;
        (0..2).for_each(|_| rig.poll(&peers));
        rig.exchange(&mut peers);
        let [(_, Message::Pull { pull, .. })] = &rig.asked[..] else { panic!("it gave up") };
        assert!(matches!(pull, pawl_core::Pull::Ranges(_, 1)), "{pull:?}");
    }
}

#[test]
fn a_recovery_frees_the_values_that_its_witness_has_forgotten_before_it_concludes() {
    let large = |key: u16| Record::new(&key.to_le_bytes(), tag(1), Some(&[0; 4000]));
    let mut rig = Rig::recovering(ME, &Vec::from_iter((0..200).map(large)));
    let mut peers = [1, 2].map(|it| (it, with_horizon(it, 2)));
    rig.replica.set_early(true);
    (0..50).for_each(|_| rig.exchange(&mut peers));
    assert!(!rig.replica.is_serving() && rig.replica.memory_bytes() < 20_000);
    rig.replica.set_early(false);
    (0..50).for_each(|_| rig.exchange(&mut peers));
    assert!(rig.replica.is_serving() && rig.report().usage.registers == 0);
}
