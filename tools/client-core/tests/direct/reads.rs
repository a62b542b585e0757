//! Which replies answer a read, and what it does when they do not.

use pawl_core::{Content, Failure};

use super::*;

#[test]
fn a_reply_to_an_earlier_read_does_not_count() {
    let mut rig = Rig::connected_to(&[0]);
    rig.submit(read());
    rig.pass(2 * SECOND);
    assert_eq!(rig.outcomes(), [Outcome::Failed(Failure::NoQuorum)]);
    rig.asked.retain(|(_, call)| call.ask != Ask::Ping);

    rig.submit(read());
    rig.show(0, settled(1));

    assert_eq!(rig.outcomes(), []);
    rig.show_all(&settled(2));
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn reads_share_a_round_only_until_it_is_sent() {
    let mut rig = Rig::connected_to(&[0]);
    rig.client.submit(1, 0, read(), rig.now, &mut rig.asked);
    rig.submit(read());
    assert_eq!(rig.asked.len(), 1);

    rig.submit(read());
    rig.show(0, settled(1));

    assert_eq!(rig.outcomes(), [found(1), found(1)]);
    rig.show_all(&settled(2));
    assert_eq!(rig.outcomes(), [found(2)]);
}

#[test]
fn a_hot_key_has_few_rounds_under_way_and_its_other_reads_share_the_next() {
    let mut rig = Rig::connected_to(&[0]);
    (0..10).for_each(|_| rig.submit(read()));
    assert_eq!(rig.asked.len(), 4);

    rig.show(0, settled(1));

    assert_eq!(rig.outcomes(), [found(1)]);
    assert_eq!(rig.asked.len(), 4, "the held round has taken the place of the first");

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
    let mut rig = Rig::connected_to(&[0]);
    (0..5).for_each(|_| rig.submit(read()));
    rig.pass(10 * MILLISECOND - 1);
    assert_eq!(rig.asked.len(), 4);
    rig.pass(1);
    assert_eq!(rig.asked.len(), 5);
}

#[test]
fn a_read_does_not_join_a_held_round_whose_time_ran_out_while_the_process_was_paused() {
    let mut rig = Rig::connected_to(&[0]);
    (0..5).for_each(|_| rig.submit(read()));
    rig.now += 5 * SECOND;
    rig.submit(read());
    rig.wake();
    assert_eq!(rig.outcomes().len(), 5);
    rig.show_all(&settled(1));
    assert_eq!(rig.outcomes(), [found(1)]);
}

#[test]
fn a_healthy_read_is_one_call_to_a_replica() {
    let mut rig = Rig::connected_to(&[0, 1, 2, 3, 4, 5, 6, 7]);
    for _ in 0..100 {
        rig.submit(read());
        assert!(matches!(rig.asked[..], [(0..5, _)]), "{:?}", rig.asked);
        rig.show_all(&settled(1));
        assert_eq!((rig.outcomes(), rig.asked.len()), (vec![found(1)], 0));
    }
    assert_eq!(rig.client.wake_at(), None);
}

#[test]
fn a_quiet_clients_fetch_from_many_shards_goes_to_one_node() {
    let mut rig = dials::advised(&Vec::from_iter(0..11), pawl_core::Advice::default(), 11);
    for shard in 0..11 {
        let read = Operation::Read { key: Key::new(&[shard as u8]) };
        rig.client.submit(0, shard, read, rig.now, &mut rig.asked);
    }
    assert_eq!(rig.readers(), [rig.asked[0].0; 11]);
}

#[test]
fn a_read_that_is_refused_goes_to_one_node_after_another() {
    let mut rig = Rig::new();
    rig.submit(read());
    let mut refusers = Vec::new();
    while refusers.len() < 4 {
        let [node] = rig.readers()[..] else { panic!("{:?}", rig.asked) };
        assert!(!refusers.contains(&node));
        refusers.push(node);
        rig.end(node, Outcome::Failed(Failure::NoQuorum));
        rig.wake();
    }
    rig.show_all(&settled(1));
    assert_eq!(rig.outcomes(), [found(1)]);
}

#[test]
fn a_read_that_is_shed_tries_one_other_node() {
    let (mut rig, overloaded) = (Rig::new(), Outcome::Failed(Failure::Overloaded));
    rig.submit(read());
    rig.end(rig.readers()[0], overloaded.clone());
    rig.pass(0);
    rig.end(rig.readers()[0], overloaded.clone());
    assert_eq!((rig.outcomes(), rig.asked.len()), (vec![overloaded], 0));
}

#[test]
fn no_node_is_sent_more_calls_than_it_takes() {
    let mut rig = Rig::connected_to(&[0]);
    let routes = pawl_core::Routes::from_iter([&rig.client.routes()[0]; 2_000]);
    rig.client = DirectClient::new(routes, 1);
    rig.client.on_connected(0);
    for key in 0..8_000u16 {
        let read = Operation::Read { key: Key::new(&key.to_le_bytes()) };
        rig.client.submit(0, key / 4, read, rig.now, &mut rig.asked);
    }
    while !rig.asked.is_empty() {
        assert!(rig.asked.len() <= pawl_core::MAX_CALLS);
        rig.show_all(&settled(1));
        rig.pass(5 * MILLISECOND);
    }
    assert_eq!(rig.outcomes(), vec![found(1); 8_000]);
}

#[test]
fn a_node_that_holds_no_replica_is_the_last_resort() {
    let mut rig = Rig::connected_to(&[9]);
    rig.submit(read());
    assert_eq!(rig.readers(), [9]);
}

#[test]
fn a_reply_that_no_read_can_have_is_not_passed_on() {
    let bare = Record::without_value(b"key", record(1).tag(), Content::Value);
    for outcome in [Outcome::Written { existed: true }, Outcome::Read(Some(bare))] {
        let mut rig = Rig::new();
        rig.submit(read());
        rig.end(rig.readers()[0], outcome);
        assert_eq!(rig.outcomes(), []);
    }
}

#[test]
fn a_hedged_read_names_both_its_nodes_and_the_late_one_is_still_timed() {
    let mut rig = Rig::connected_to(&[0, 2]);
    rig.submit(read());
    let (began, late, id) = (rig.now, rig.asked[0].0, rig.asked[0].1.id);
    rig.wake();
    let other = 2 - late;
    rig.show(other, settled(1));

    let (_, _, asked) = rig.client.drain_outcomes().next().unwrap();
    assert_eq!((asked.nodes(), asked.last_reply), (&[late, other][..], Some(other)));
    assert_eq!(rig.client.timed_since(late, id), Some(began));
}
