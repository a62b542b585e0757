//! Which replies answer a read, and what it does when they do not.

use pawl_core::{Content, Failure};

use super::*;

/// Only nodes 0 and 2 are connected, so a read asks those.
fn reading_from_a_pair() -> Rig {
    let mut rig = Rig::connected_to(&[0, 2]);
    rig.submit(read());
    rig
}

/// Version 2 is exposed, and version 1 is the last that is settled.
fn settling() -> Peeked {
    let reading = Reading { exposed: settled(2).reading.exposed, ..settled(1).reading };
    Peeked { reading, is_settling: true, ..settled(1) }
}

fn wants_value((_, call): &(NodeId, Call)) -> bool {
    matches!(call.ask, Ask::Peek { wants_value: true, .. })
}

#[test]
fn a_healthy_read_peeks_at_two_racks_and_asks_for_one_large_value() {
    let mut rig = Rig::new();
    for _ in 0..100 {
        rig.submit(read());
        let [(one, _), (other, _)] = rig.asked[..] else { panic!("{:?}", rig.asked) };
        assert_ne!(rack(one), rack(other));
        assert_eq!(rig.asked.iter().filter(|call| wants_value(call)).count(), 1);
        rig.show_all(&settled(1));
        assert_eq!((rig.outcomes(), rig.asked.len()), (vec![found(1)], 0));
    }
    assert_eq!(rig.client.wake_at(), None);
}

#[test]
fn the_other_replica_is_asked_for_the_value_if_it_is_ahead() {
    let mut rig = reading_from_a_pair();
    let [behind, ahead] = rig.peeked_at()[..] else { panic!() };
    let mut tag_alone = settled(2);
    tag_alone.reading.settled = None;
    rig.show(behind, settled(1));
    rig.show(ahead, tag_alone);
    assert_eq!((rig.outcomes(), rig.peeked_at()), (vec![], vec![ahead]));
    assert!(wants_value(&rig.asked[0]));

    rig.show(ahead, settled(2));
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn replies_of_different_epochs_are_no_quorum() {
    for epochs in [[1, 2], [2, 1]] {
        let mut rig = reading_from_a_pair();
        rig.client.on_connected(4);
        rig.show(0, Peeked { epoch: epochs[0].into(), ..settled(1) });
        rig.show(2, Peeked { epoch: epochs[1].into(), ..settled(1) });
        assert_eq!(rig.outcomes(), []);

        rig.show(4, Peeked { epoch: 2.into(), ..settled(2) });
        assert_eq!(rig.outcomes(), [found(2)]);
    }
}

#[test]
fn replies_under_different_memberships_are_no_quorum() {
    let mut rig = reading_from_a_pair();
    rig.show(0, settled(1));
    let newer = Membership::of(1, rig.client.memberships()[0].side().clone(), None).unwrap();
    rig.client.adopt(0, &newer, rig.now, &mut rig.asked);
    rig.show(2, Peeked { membership: 1, ..settled(1) });
    assert_eq!(rig.outcomes(), []);

    rig.show(0, settled(1));
    assert_eq!(rig.outcomes(), []);
}

#[test]
fn replies_from_one_rack_are_no_quorum() {
    let mut rig = reading_from_a_pair();
    rig.client.on_connected(3);
    let id = rig.show(2, settled(2));
    rig.client.on_reply(3, id, CallReply::Peeked(Some(settled(2))), rig.now, &mut rig.asked);
    assert_eq!(rig.outcomes(), []);
}

#[test]
fn two_old_replies_from_one_rack_do_not_outvote_another_rack() {
    let mut rig = reading_from_a_pair();
    rig.client.on_connected(3);
    let id = rig.show(2, settled(1));
    rig.client.on_reply(3, id, CallReply::Peeked(Some(settled(1))), rig.now, &mut rig.asked);
    rig.show(0, settling());
    assert_eq!(rig.outcomes(), []);
}

#[test]
fn a_reply_to_an_earlier_read_does_not_count() {
    let mut rig = reading_from_a_pair();
    rig.pass(2 * SECOND);
    assert_eq!(rig.outcomes(), [Outcome::Failed(Failure::NoQuorum)]);

    rig.submit(read());
    rig.show(0, settled(1));
    rig.show(2, settled(1));
    assert_eq!(rig.outcomes(), []);
    rig.show_all(&settled(2));
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn reads_share_a_round_only_until_it_is_sent() {
    let mut rig = Rig::connected_to(&[0, 2]);
    rig.client.submit(1, 0, read(), rig.now, &mut rig.asked);
    rig.submit(read());
    assert_eq!(rig.asked.len(), 2);

    rig.submit(read());
    rig.show(0, settled(1));
    rig.show(2, settled(1));
    assert_eq!(rig.outcomes(), [found(1), found(1)]);
    rig.show_all(&settled(2));
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn a_hot_key_has_few_rounds_under_way_and_its_other_reads_share_the_next() {
    let mut rig = Rig::connected_to(&[0, 2]);
    (0..10).for_each(|_| rig.submit(read()));
    assert_eq!(rig.asked.len(), 2 * 4);

    rig.show(0, settled(1));
    rig.show(2, settled(1));
    assert_eq!(rig.outcomes(), [found(1)]);
    assert_eq!(rig.asked.len(), 2 * 4, "the held round has taken the place of the first");

    // Version 2 may have been acknowledged by now, so this read must not join that round.
    rig.client.before_sending();
    rig.submit(read());
    rig.show_all(&settled(1));
    assert_eq!(rig.outcomes(), vec![found(1); 9]);
    rig.show_all(&settled(2));
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn a_round_is_held_back_no_longer_than_a_reply_may_take() {
    let mut rig = Rig::connected_to(&[0, 2]);
    (0..5).for_each(|_| rig.submit(read()));
    rig.pass(10 * MILLISECOND - 1);
    assert_eq!(rig.asked.len(), 2 * 4);
    rig.pass(1);
    assert_eq!(rig.asked.len(), 2 * 5);
}

#[test]
fn a_read_does_not_join_a_held_round_whose_time_ran_out_while_the_process_was_paused() {
    let mut rig = Rig::connected_to(&[0, 2]);
    (0..5).for_each(|_| rig.submit(read()));
    rig.now += 5 * SECOND;
    rig.submit(read());
    rig.wake();
    assert_eq!(rig.outcomes().len(), 5);
    rig.show_all(&settled(1));
    assert_eq!(rig.outcomes(), [found(1)]);
}

#[test]
fn a_read_that_meets_a_write_waits_for_the_follow_up() {
    let mut rig = reading_from_a_pair();
    rig.show(0, settled(1));
    let id = rig.show(2, settling());
    rig.pass(10 * MILLISECOND);
    assert_eq!((rig.outcomes(), rig.asked.len()), (vec![], 0));

    rig.client.on_reply(2, id, CallReply::FollowUp(settled(2)), rig.now, &mut rig.asked);
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn a_follow_up_that_tells_of_a_retraction_lets_the_old_value_through() {
    let mut rig = reading_from_a_pair();
    rig.show(0, settled(1));
    let id = rig.show(2, settling());
    rig.client.on_reply(2, id, CallReply::FollowUp(settled(1)), rig.now, &mut rig.asked);
    assert_eq!(rig.outcomes(), [found(1)]);
}

#[test]
fn a_read_goes_round_a_replica_whose_follow_up_is_late() {
    let mut rig = Rig::new();
    rig.submit(read());
    let [clear, caught] = rig.peeked_at()[..] else { panic!() };
    rig.show(clear, settled(1));
    rig.show(caught, settling());
    rig.wake();
    assert!(!rig.peeked_at().contains(&caught));
    rig.show_all(&settled(1));
    assert_eq!((rig.outcomes(), rig.coordinators()), (vec![found(1)], vec![]));
}

#[test]
fn a_write_that_never_settles_leaves_the_read_to_a_node() {
    let mut rig = reading_from_a_pair();
    let began = rig.now;
    while rig.coordinators().is_empty() {
        rig.show_all(&settling());
        rig.wake();
    }
    assert!(rig.now - began < 100 * MILLISECOND);
    assert_eq!(rig.outcomes(), []);
    rig.end(rig.coordinators()[0], found(2));
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn a_read_that_every_replica_refuses_goes_to_one_node_after_another() {
    let mut rig = Rig::new();
    rig.submit(read());
    while let Some(&node) = rig.peeked_at().first() {
        rig.reply(node, CallReply::Peeked(None));
    }
    let [first] = rig.coordinators()[..] else { panic!() };
    rig.end(first, Outcome::Failed(Failure::NoQuorum));
    rig.wake();
    rig.end(rig.coordinators()[0], found(1));
    assert_eq!(rig.outcomes(), [found(1)]);
}

#[test]
fn a_node_that_holds_no_replica_is_the_last_resort() {
    let mut rig = Rig::connected_to(&[9]);
    rig.submit(read());
    assert_eq!((rig.peeked_at(), rig.coordinators()), (vec![], vec![9]));
}

#[test]
fn a_reply_that_no_read_can_have_is_not_passed_on() {
    let bare = Record::without_value(b"key", record(1).tag(), Content::Value);
    let mut peeked = settled(1);
    peeked.reading.settled = Some(bare.clone());
    for outcome in [Outcome::Written { existed: true }, Outcome::Read(Some(bare))] {
        let mut rig = reading_from_a_pair();
        while rig.coordinators().is_empty() {
            rig.show_all(&peeked);
            assert_eq!(rig.outcomes(), []);
        }
        rig.end(rig.coordinators()[0], outcome);
        assert_eq!(rig.outcomes(), []);
    }
}

#[test]
fn reads_that_meet_one_caught_write_leave_it_to_one_relay() {
    let mut rig = Rig::connected_to(&[0, 2]);
    (0..10).for_each(|_| rig.submit(read()));
    for _ in 0..90 {
        rig.show_all(&settling());
        rig.pass(MILLISECOND);
    }
    let [coordinator] = rig.coordinators()[..] else { panic!("{:?}", rig.coordinators()) };
    rig.pass(25 * MILLISECOND);
    rig.end(coordinator, found(2));
    rig.show_all(&settled(2));
    assert_eq!(rig.outcomes(), vec![found(2); 10]);
}

#[test]
fn a_replica_that_none_can_replace_is_waited_for_until_it_is_silent() {
    let mut rig = reading_from_a_pair();
    rig.show(0, settled(1));
    rig.pass(99 * MILLISECOND);
    assert_eq!(rig.coordinators(), []);
    rig.pass(20 * MILLISECOND);
    assert_eq!(rig.coordinators(), [0]);
}
