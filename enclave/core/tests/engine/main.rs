//! What a loop does about the rest of its process: other loops, the log, lists of users, drains and departures.

mod rig;

use pawl_core::{
    DEADLINE, Failure, Forward, Key, Message, OfferId, Operation, Outcome, Relay, Relayed, Request,
    SLOW_ROUND, Tag, Write,
};

use self::rig::*;

#[test]
fn a_write_stays_in_its_loop_unless_another_has_its_key() {
    let mut rig = Rig::new();
    rig.step(1).submit(1, 0, set(b"hot"), 0);
    rig.step(0).submit(2, 0, set(b"hot"), 0);
    rig.step(0).submit(3, 0, set(b"cold"), 0);
    rig.carry_mail();
    assert_eq!(operations(&mut rig), [1, 2]);

    rig.now += 2 * SLOW_ROUND;
    rig.step(0).submit(4, 0, set(b"hot"), 0);
    assert_eq!(operations(&mut rig), [2, 2]);
}

#[test]
fn a_peers_writes_of_a_key_meet_at_one_loop_whichever_link_they_come_by() {
    let mut rig = Rig::new();
    for (number, link) in (0..).zip([1, 0, 1, 0]) {
        let write = Write { relayed: Some(Relayed::default()), ..Write::new(b"hot", 0, None) };
        let forward = Box::new(Forward { number, shard: 0, access_version: 0, write });
        rig.receive(link, Message::Relay(Relay::Write(forward)));
    }
    assert_eq!(operations(&mut rig), [0, 4]);
}

/// No loop has the key, as when the offer's sender is far away.
#[test]
fn an_acceptance_goes_to_the_loop_that_its_offer_names() {
    let mut rig = Rig::new();
    let offer = OfferId { proposal: Default::default(), slot: 1 << 16, place: 0 };
    assert_eq!(offer.coordinator(), 1);
    let relayed = Some(Relayed { accepts: Some(Box::new(offer)), attempts: Vec::new() });
    let write = Write { relayed, ..Write::new(b"key", 0, None) };
    let forward = Box::new(Forward { number: 1, shard: 0, access_version: 0, write });
    rig.receive(0, Message::Relay(Relay::Write(forward)));
    assert_eq!(operations(&mut rig), [0, 1]);
}

#[test]
fn a_new_list_of_users_ends_a_write_that_is_in_another_loop() {
    let mut rig = Rig::new();
    rig.step(1).submit(1, 0, set(b"hot"), 0);
    rig.step(0).submit(2, 0, set(b"hot"), 0);
    rig.carry_mail();
    rig.process.access_version = 1;
    rig.step(1).catch_up();
    assert_eq!(rig.outcomes(0), [(2, Outcome::Failed(Failure::Withdrawn))]);
}

#[test]
fn a_write_that_an_older_list_allowed_is_refused_and_a_read_is_not() {
    let mut rig = Rig::new();
    rig.process.access_version = 1;
    rig.step(0).submit(1, 0, set(b"key"), 0);
    rig.step(0).submit(2, 0, Operation::Read { key: Key::new(b"key") }, 0);
    assert_eq!(rig.outcomes(0), [(1, Outcome::Failed(Failure::Withdrawn))]);
}

#[test]
fn a_reply_leaves_only_once_the_log_has_its_record() {
    let mut rig = Rig::new();
    for position in [7, 5, 9] {
        rig.process.appended = position;
        rig.receive(0, request());
    }
    for (durable, replies, awaited) in [(4, 0, 5), (5, 1, 7), (8, 2, 9), (9, 3, u64::MAX)] {
        rig.process.durable = durable;
        rig.step(0).release_durable();
        assert_eq!(
            (rig.wires[0].sent.len(), rig.step(0).engine.awaited_position()),
            (replies, awaited)
        );
    }
}

#[test]
fn no_reply_overtakes_a_list_of_users() {
    let mut rig = Rig::new();
    rig.process.next_access_version = Some(1);
    rig.receive(0, request());
    rig.process.appended = 1;
    rig.receive(0, request());
    (rig.process.access_version, rig.process.durable) = (2, 1);
    rig.step(0).release_durable();
    let are_lists = Vec::from_iter(rig.wires[0].sent.iter().map(|it| *it == Sent::Access));
    assert_eq!(are_lists, [true, false, true, false]);
}

#[test]
fn a_drain_waits_for_the_marks_and_then_for_what_is_under_way() {
    let mut rig = Rig::new();
    rig.process.drains = 1;
    rig.step(0).end_turn();
    assert_eq!((&rig.wires[0].sent[..], rig.process.drained), (&[Sent::Mark][..], 0));

    rig.step(0).submit(1, 0, set(b"key"), 0);
    rig.wires[0].is_owed_a_mark = false;
    rig.step(0).end_turn();
    assert_eq!(rig.process.drained, 0);
    time_out(&mut rig);
    assert_eq!(rig.process.drained, 1);
}

#[test]
fn a_peer_that_is_stopping_is_kept_until_the_writes_under_way_have_ended() {
    let mut rig = Rig::new();
    rig.step(0).submit(1, 0, set(b"key"), 0);
    rig.step(0).on_leaving(origin((0, PEER)));
    rig.step(0).end_turn();
    assert!(!rig.wires[0].sent.contains(&Sent::Dismissal));
    time_out(&mut rig);
    assert!(rig.wires[0].sent.contains(&Sent::Dismissal));
}

fn set(key: &[u8]) -> Operation {
    Operation::write(key, 0, Some(b"value"))
}

fn request() -> Message {
    let request = Request::Read { key: Key::new(b"key"), have: Tag::NONE };
    Message::Request { round: 1, shard: 0, membership: 0, request }
}

/// How many each loop coordinates.
fn operations(rig: &mut Rig) -> [usize; 2] {
    [0, 1].map(|it| rig.step(it).engine.coordinator.operations())
}

fn time_out(rig: &mut Rig) {
    rig.now += DEADLINE;
    rig.step(0).tick();
    rig.step(0).end_turn();
}
