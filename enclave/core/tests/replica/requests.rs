use pawl_core::{Exposure, Incarnation, Limits, Newest, Parent, Reading};

use super::*;

#[test]
fn a_confirm_for_another_incarnation_is_refused_though_the_record_is_held() {
    let mut rig = Rig::serving(ME, &[]);
    rig.store(&record(1));
    let incarnation = rig.report().incarnation;
    assert_eq!(confirm(&mut rig, 1, Some(!incarnation)), Err(Refusal::Outdated));
    assert_eq!(confirm(&mut rig, 1, Some(incarnation)), Ok(Answer::Confirmed));
}

#[test]
fn a_record_that_the_next_start_may_not_find_is_logged_again_before_a_store_is_answered() {
    for (may_lack_records, counter) in [(false, 2), (true, 1), (true, 2), (true, 3)] {
        let mut rig = Rig::serving(ME, &[record(2)]);
        rig.disk.may_lack_records = may_lack_records;
        let request = Request::Store {
            epoch: EPOCH,
            record: record(counter),
            parent: Parent::None,
            limits: Limits::default(),
        };
        let store = Message::Request { round: 1, shard: 0, membership: 0, request };
        let after = rig.replica.receive(1, store, &rig.disk).unwrap().after;
        assert_eq!([after, rig.disk.appended.get()], [may_lack_records.into(); 2]);
    }
}

#[test]
fn a_read_is_sent_only_the_records_that_it_could_return() {
    let mut rig = Rig::serving(ME, &[record(1)]);
    (2..=4).for_each(|counter| rig.store(&record(counter)));
    let sent = |rig: &mut Rig, have| match rig.ask(1, read(have)) {
        Ok(Answer::Read(reading)) => (reading.settled, reading.unsettled),
        other => panic!("{other:?}"),
    };
    assert_eq!(sent(&mut rig, 0), (Some(record(1)), None));
    confirm(&mut rig, 3, None).unwrap();
    assert_eq!(sent(&mut rig, 1), (None, Some(record(3))));
    assert_eq!(sent(&mut rig, 3), (None, None));
}

#[test]
fn the_secret_digest_goes_only_to_its_own_node_and_a_match_exposes_the_same_tag() {
    let mut rig = Rig::serving(ME, &[record(1)]);
    assert!(matches!(rig.ask(1, read(0)), Ok(Answer::Read(_))));
    let Ok(Answer::AtRest(_, digest)) = rig.ask(ME, read(0)) else { panic!("it is at rest") };

    let compare = Request::Compare { key: Key::new(KEY), have: tag(1), digest };
    let same = Reading { exposed: Exposure::firm(tag(1)), ..Reading::default() };
    assert_eq!(Rig::serving(1, &[record(1)]).ask(ME, compare), Ok(Answer::Read(same)));
}

#[test]
fn at_the_quota_there_is_room_for_a_rewrite_that_is_no_larger() {
    let mut rig = Rig::serving(ME, &[record(1)]);
    rig.replica.set_quota(pawl_core::Quota::Reached);
    for (growth, has_room) in [(0, true), (1, false)] {
        let size_bytes = record(1).size_bytes() as u32 + growth;
        let answer = rig
            .ask(1, Request::Query { key: Key::new(KEY), version: 0, size_bytes, prepare: None });
        assert!(
            matches!(answer, Ok(Answer::Newest(Newest { no_room, .. })) if no_room != has_room)
        );
    }
}

#[test]
fn a_replica_offers_nothing_until_it_has_read_all_of_its_disk() {
    let pull = Message::Pull {
        round: 1,
        shard: 0,
        generation: 0,
        source: Source::Any,
        pull: Pull::Fingerprint,
    };
    let page = Rig::loading(ME).receive(1, pull);
    assert_eq!(page, Some(Message::Page { round: 1, shard: 0, generation: 0, page: None }));
}

#[test]
fn only_reads_and_settles_are_urgent_and_only_requests_are_owed_a_reply() {
    let request = |request| Message::Request { round: 1, shard: 0, membership: 0, request };
    let kind = |message: Message| (message.may_hold_up_a_read(), message.expects_reply());
    assert_eq!(kind(request(read(0))), (true, true));
    assert_eq!(
        kind(request(Request::Store {
            epoch: EPOCH,
            record: record(1),
            parent: Parent::None,
            limits: Limits::default()
        })),
        (false, true)
    );
    assert_eq!(kind(Message::Retract { shard: 0, key: Key::new(KEY), attempt: 1 }), (false, false));
    let (key, tag) = (Key::new(KEY), tag(1));
    let settle = Message::Settle { shard: 0, epoch: EPOCH, key, tag, limits: Limits::default() };
    assert_eq!(kind(settle), (true, false));
}

fn read(have: u64) -> Request {
    Request::Read { key: Key::new(KEY), have: tag(have) }
}

/// The attempt has the record's counter for its name.
fn confirm(
    rig: &mut Rig,
    counter: u64,
    incarnation: Option<Incarnation>,
) -> Result<Answer, Refusal> {
    let confirmation = Confirmation { tag: tag(counter), attempt: counter.into(), decider: None };
    rig.ask(1, Request::Confirm { epoch: EPOCH, key: Key::new(KEY), incarnation, confirmation })
}

/// It may have been replaced since the query's round began, by a process that has not copied the limit.
#[test]
fn a_replica_promises_only_below_the_limit_that_the_query_names() {
    use pawl_core::{Descent, Prepare, Promise, Proposal};
    let limits = |limit: u64| borsh::from_slice(&borsh::to_vec(&[0, limit, 0]).unwrap()).unwrap();
    let mut rig = Rig::serving(ME, &[]);
    let key = || Key::new(KEY);
    let (epoch, tag) = (EPOCH, Tag::NONE);
    rig.receive(1, Message::Settle { shard: 0, epoch, key: key(), tag, limits: limits(100) });
    for (epoch, limit, expected) in [
        (EPOCH, 50, Promise::OverLimit(100)),
        (EPOCH - 1, 100, Promise::OverLimit(100)),
        (EPOCH, 51, Promise::Given(Descent::Apart)),
    ] {
        let prepare = Some(Prepare {
            proposal: Proposal::for_a_change(50, 1),
            is_a_change: true,
            reserves: false,
            limits: (epoch, limits(limit)),
            attempts: Vec::new(),
        });
        let answer = rig.ask(1, Request::Query { key: key(), version: 1, size_bytes: 1, prepare });
        assert!(matches!(answer, Ok(Answer::Newest(it)) if it.promise == expected), "{limit}");
    }
}
