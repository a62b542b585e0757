//! Rounds that are held back, and nodes that fall silent twice.

use super::*;

/// Four rounds are under way and a fifth is held, when the process stops for two seconds.
fn paused_with_a_held_round() -> Rig {
    let mut rig = Rig::new();
    (0..5).for_each(|_| rig.submit(read()));
    rig.now += 2 * SECOND;
    rig
}

#[test]
fn a_connection_may_close_during_a_pause_while_a_round_is_held() {
    let mut rig = paused_with_a_held_round();
    rig.disconnect(0);
    rig.wake();
    assert_eq!(rig.outcomes().len(), 5);
}

#[test]
fn a_shard_may_move_during_a_pause_while_a_round_is_held() {
    let mut rig = paused_with_a_held_round();
    let before = Membership::new(&REPLICAS, &[5, 6, 7], QuorumRule::ByRack, rack).unwrap();
    let other = Membership::new(&[0, 1, 2, 3, 8], &[5, 6, 7], QuorumRule::ByRack, rack).unwrap();
    let moved = before.preparing_for(other.side()).unwrap();
    let (node, id) = (rig.asked[0].0, rig.asked[0].1.id);
    rig.client.on_reply(
        node,
        id,
        CallReply::Moved(0, Box::new((&moved).into())),
        rig.now,
        &mut rig.asked,
    );
    rig.wake();
    assert_eq!(rig.outcomes().len(), 5);
}

/// The library ticks before it takes new requests, and sends only after both.
#[test]
fn a_read_made_after_a_pause_has_time_of_its_own() {
    let mut rig = Rig::connected_to(&[0, 2]);
    (0..5).for_each(|_| rig.submit(read()));
    rig.now += 1_799 * MILLISECOND;
    rig.client.tick(rig.now, &mut rig.asked);
    rig.client.submit(77, 0, read(), rig.now, &mut rig.asked);
    rig.client.before_sending();
    rig.pass(2 * MILLISECOND);
    rig.show_all(&settled(1));
    let mut outcomes = Vec::new();
    rig.client.take_outcomes(&mut outcomes);
    outcomes.retain(|(ticket, _)| *ticket == 77);
    assert_eq!(outcomes, [(77, found(1))]);
}

fn read_of(key: u32) -> Operation {
    Operation::Read { key: Key::new(&key.to_le_bytes()) }
}

/// Node 4 freezes for a second, serves for half a second, and then dies under a burst of reads.
#[test]
fn a_node_that_dies_soon_after_a_freeze_fails_no_read() {
    let mut rig = Rig::new();
    let answer_all_but_4 = |rig: &mut Rig| {
        for node in rig.readers().into_iter().filter(|&node| node != 4) {
            rig.show(node, settled(1));
        }
        rig.pass(MILLISECOND);
    };
    (0..20).for_each(|key| rig.submit(read_of(key)));
    assert!(rig.readers().contains(&4));
    (0..1_000).for_each(|_| answer_all_but_4(&mut rig));
    rig.show_all(&settled(1));
    for key in 0..1_000 {
        rig.submit(read_of(key));
        rig.pass(500);
        rig.show_all(&settled(1));
    }
    assert_eq!(rig.outcomes(), vec![found(1); 1_020]);

    (0..1_000).for_each(|key| rig.submit(read_of(key)));
    (0..2_000).for_each(|_| answer_all_but_4(&mut rig));
    let failed = rig.outcomes().into_iter().filter(|it| *it != found(1)).count();
    assert_eq!(failed, 0);
}

/// As when three of five replicas are recovering.
#[test]
fn a_read_does_not_wait_behind_writes_that_cannot_end() {
    let mut rig = Rig::new();
    let put = |key: u32| Operation::write(&key.to_le_bytes(), 0, None);
    (0..1_000).for_each(|key| rig.submit(put(key)));
    rig.submit(read());
    rig.show_all(&settled(1));
    assert_eq!(rig.outcomes(), [found(1)]);
}
