use pawl_core::{Content, Descent, Failure, Newest, Promise};

use pawl_core::INTERVAL;

use super::*;

#[test]
fn the_counter_follows_the_clock_but_a_hostile_clock_cannot_use_it_up() {
    for (now, counter) in [(START, START), (Micros::MAX, 1 << 62)] {
        let mut rig = Rig { now, ..Rig::new(OUTSIDER) };
        rig.submit(write());
        let (_, _, Request::Query { size_bytes, .. }) = rig.asked[0] else { panic!() };
        rig.answer(&[0, 1, 2, 3], &unwritten(false));

        let Some((_, _, Request::Store { record, .. })) = rig.asked.last() else { panic!() };
        assert_eq!(record.tag().counter, counter - INTERVAL);
        assert_eq!(record.size_bytes(), size_bytes as usize);
    }
}

#[test]
fn a_write_needs_room_on_a_write_quorum() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0], &unwritten(true));
    rig.answer(&[1, 2, 3], &unwritten(false));
    assert_eq!((rig.waiting(), rig.outcome()), (vec![4], None));

    rig.answer(&[4], &unwritten(true));
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::OutOfMemory)));
}

#[test]
fn a_settled_blocker_is_an_answer_only_once_a_read_quorum_has_replied() {
    let blocker = |version| blocked_by(record(version), true);
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0], &blocker(1));
    assert_eq!(rig.outcome(), None);
    rig.answer(&[1], &blocker(2));
    assert_eq!(rig.outcome(), Some(Outcome::Stale { version: 2 }));
}

#[test]
fn an_unsettled_blocker_is_finished_only_once_a_write_quorum_seems_to_be_up() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2], &blocked_by(record(1), false));
    assert_eq!(rig.waiting(), [3, 4]);
    rig.answer(&[3], &unwritten(false));
    assert!(matches!(rig.asked.last(), Some((_, _, Request::Store { .. }))));
}

#[test]
fn a_write_is_told_of_a_loss_only_if_every_replica_has_the_newest_tag_bare() {
    let bare = |version| Record::without_value(b"key", record(version).tag(), Content::Value);
    let (lost, stale) = (Outcome::Failed(Failure::Lost), Outcome::Stale { version: 2 });
    for (odd, outcome) in [(bare(2), Some(lost)), (bare(1), None), (record(2), Some(stale))] {
        for odd_node in 0..5 {
            let mut rig = Rig::new(OUTSIDER);
            rig.submit(write());
            for node in 0..5 {
                let held = if node == odd_node { odd.clone() } else { bare(2) };
                rig.answer(&[node], &blocked_by(held, true));
            }
            assert_eq!(rig.outcome(), outcome, "node {odd_node} has {odd:?}");
        }
    }
}

/// A library's own deadline began sooner, so a refusal at the node's would leave its write uncertain.
#[test]
fn a_write_is_refused_early_if_too_many_disks_take_none() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2], &unwritten(false));
    while rig.coordinator.wake_at().is_some() {
        [3, 4].into_iter().for_each(|node| rig.reply(node, Err(Refusal::Backlogged)));
        rig.wake();
    }
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
    assert_eq!(rig.now - START, 400 * MILLISECOND);
}

#[test]
fn a_refused_store_does_not_disturb_the_confirm_round() {
    let mut rig = confirming();
    rig.reply(4, Err(Refusal::Backlogged));
    assert_eq!(rig.waiting(), [0, 1, 2, 3]);

    // Nor does a retry, which asks only those that have not confirmed.
    rig.answer(&[0, 1, 2], &Answer::Confirmed);
    rig.wake();
    rig.answer(&[3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}

#[test]
fn a_replica_that_refuses_to_confirm_is_sent_the_record_again() {
    let mut rig = confirming();
    rig.reply(0, Err(Refusal::Outdated));
    rig.asked.clear();
    rig.wake();
    assert_eq!(rig.waiting(), [0, 4]);
    assert!(rig.asked.iter().all(|(_, _, request)| matches!(request, Request::Store { .. })));
}

#[test]
fn a_late_store_joins_a_new_round_only_if_that_round_is_likely_to_succeed() {
    let mut rig = confirming();
    rig.answer(&[4], &STORED);
    rig.answer(&[0, 1], &Answer::Confirmed);
    rig.asked.clear();
    rig.wake();
    assert_eq!(rig.waiting(), [2, 3]);

    rig.answer(&[2], &Answer::Confirmed);
    rig.wake();
    rig.answer(&[0, 1, 2, 4], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}

/// Sending again at every timeout would multiply the load just when there is too much of it.
#[test]
fn a_round_is_seldom_sent_again_to_a_replica_that_is_working_through_a_queue() {
    for answered in 0..3 {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(read());
        let (_, earlier, _) = rig.asked[0];
        rig.answer(&[0, 1], &settled());
        rig.submit(write());
        for answer in &[unwritten(false), STORED][..answered] {
            rig.answer(&[0, 1, 2, 3], answer);
        }
        for timeouts in 1..=10 {
            rig.asked.clear();
            let due = rig.coordinator.wake_at().unwrap();
            rig.coordinator.on_reply(0, earlier, Ok((1, settled())), due - 1, &mut rig.out);
            rig.wake();
            let is_sent = [0, 1].map(|node| rig.waiting().contains(&node));
            assert_eq!(is_sent, [[4, 8].contains(&timeouts), true], "after {answered} rounds");
        }
    }
}

#[test]
fn a_write_whose_own_coordinator_was_paused_gets_a_little_longer() {
    for is_answered in [true, false] {
        let mut rig = confirming();
        rig.now += 3_000 * MILLISECOND;
        rig.coordinator.tick(rig.now, &mut rig.out);
        assert_eq!(rig.outcome(), None);

        if is_answered {
            rig.answer(&[0, 1, 2, 3], &Answer::Confirmed);
            assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
        } else {
            (0..3).for_each(|_| rig.wake());
            assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::Uncertain)));
        }
    }
}

#[test]
fn a_busy_coordinator_queries_only_a_read_quorum_and_waits_for_all_of_it() {
    let mut rig = second_write();
    assert_eq!(rig.waiting(), [2, 3]);
    rig.answer(&[2], &unwritten(false));
    assert_eq!(rig.waiting(), [3]);
    rig.answer(&[3], &unwritten(false));
    assert_eq!(rig.waiting(), [0, 1, 2, 3, 4]);
    assert!(rig.asked.iter().all(|(_, _, request)| matches!(request, Request::Store { .. })));
}

#[test]
fn the_spared_replicas_are_queried_if_the_read_quorum_refuses_or_is_late() {
    for is_late in [false, true] {
        let mut rig = second_write();
        rig.answer(&[2], &unwritten(false));
        if is_late {
            rig.asked.clear();
            rig.wake();
            assert_eq!(rig.now, START + MILLISECOND);
        } else {
            rig.reply(3, Err(Refusal::Recovering));
        }
        assert_eq!(rig.waiting(), [0, 1, 4]);

        // They are no longer counted on, so an outage still gives a clean refusal.
        rig.answer(&[0], &unwritten(false));
        while rig.coordinator.wake_at().is_some() {
            rig.wake();
        }
        assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
    }
}

#[test]
fn a_write_does_not_wait_for_the_spared_replicas_if_the_late_one_answers_after_all() {
    let mut rig = second_write();
    rig.answer(&[2], &unwritten(false));
    rig.wake();
    assert!(rig.waiting().contains(&0));
    rig.answer(&[3], &unwritten(false));
    assert!(rig.asked.iter().any(|(_, _, request)| matches!(request, Request::Store { .. })));
}

#[test]
fn a_relayed_plain_write_raises_the_limit_on_the_first_replicas_word() {
    let mut rig = Rig::new(OUTSIDER);
    let plain = Write::new(b"key", 0, Some(b"value"));
    rig.submit(Write { relayed: Some(Relayed::default()), ..plain }.into());
    let over_limit = Newest { promise: Promise::OverLimit(0), ..Newest::default() };
    rig.answer(&[0], &Answer::Newest(over_limit));
    assert!(rig.asked.iter().any(|(_, _, request)| !matches!(request, Request::Query { .. })));
}

#[test]
fn a_write_queries_replicas_that_have_been_quiet_or_have_refused_a_store() {
    let mut rig = second_write();
    rig.answer(&[2, 3], &unwritten(false));
    rig.reply(4, Err(Refusal::Backlogged));
    rig.submit(versioned_write(1));
    assert_eq!(rig.waiting(), [2, 3, 4]);

    rig.now += 1_000 * MILLISECOND;
    rig.submit(versioned_write(2));
    assert_eq!(rig.waiting(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_write_queries_replicas_that_have_lately_answered_only_reads() {
    let mut rig = second_write();
    let &(_, round, _) = &rig.asked[0];
    rig.now += 1_000 * MILLISECOND;
    (0..5).for_each(|node| {
        rig.coordinator.on_reply(node, round, Ok((1, settled())), rig.now, &mut Vec::new())
    });
    rig.submit(write_of(1));
    assert_eq!(rig.waiting(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_write_queries_a_replica_whose_disk_has_refused_any_other_write() {
    let mut rig = second_write();
    rig.coordinator.on_reply(4, 0, Err(Refusal::Backlogged), rig.now, &mut Vec::new());
    rig.submit(versioned_write(1));
    assert_eq!(rig.waiting(), [2, 3, 4]);
}

/// Replicas 0 and 4 are full. 4 has the slowest disk, so its store reply comes after the write ends.
#[test]
fn a_full_replica_is_queried_even_if_its_store_replies_always_come_late() {
    let mut rig = second_write();
    let full = Answer::Stored { incarnation: 1, lacks_room: true };
    let mut written = 0;
    for _ in 0..1000 {
        for node in rig.waiting() {
            if rig.asked.iter().any(|it| it.0 == node && matches!(it.2, Request::Query { .. })) {
                rig.answer(&[node], &unwritten(node == 0 || node == 4));
            }
        }
        if rig.outcome() == Some(Outcome::Failed(Failure::OutOfMemory)) {
            break;
        }
        rig.answer(&[0], &full);
        rig.answer(&[1, 2, 3], &STORED);
        rig.answer(&[0, 1, 3, 2], &Answer::Confirmed);
        assert!(rig.outcome().unwrap().is_success());
        rig.answer(&[4], &full);
        written += 1;
        rig.now += MILLISECOND;
        rig.submit(write());
    }
    assert!(written < 5, "{written} writes got past two full replicas");
}

#[test]
fn a_change_stores_nothing_without_its_promises() {
    for promise in [Promise::Outbid(Default::default()), Promise::OverLimit(0)] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(Operation::write(b"key", 7, None));
        let refusal = Answer::Newest(Newest { promise, is_settled: true, ..Newest::default() });
        for (node, round, _) in rig.asked.clone() {
            let answer = if node == 1 { refusal.clone() } else { unwritten(false) };
            rig.coordinator.on_reply(node, round, Ok((1, answer)), rig.now, &mut rig.out);
        }
        rig.collect();
        assert!(!rig.asked.iter().any(|(.., request)| matches!(request, Request::Store { .. })));
    }
}

/// The limit for versioned records that the last query has named, if it is a query.
fn named_limit(rig: &Rig) -> Option<u64> {
    let (.., Request::Query { prepare: Some(prepare), .. }) = rig.asked.last()? else {
        return None;
    };
    let words: [u64; 3] = borsh::from_slice(&borsh::to_vec(&prepare.limits.1).unwrap()).unwrap();
    Some(words[1])
}

#[test]
fn a_change_asks_again_under_a_limit_that_it_is_told_of_and_the_next_names_it_at_once() {
    for (limit, named) in [(START, None), (START + 1, Some(START + 1))] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(Operation::write(b"key", 7, None));
        assert_eq!(named_limit(&rig), Some(0));
        let promise = Promise::OverLimit(limit);
        rig.answer(&[0], &Answer::Newest(Newest { promise, ..Newest::default() }));
        assert_eq!(named_limit(&rig), named, "otherwise it raises the limit");
        rig.submit(Operation::write(b"other", 7, None));
        assert_eq!(named_limit(&rig), Some(limit));
    }
}

#[test]
fn a_change_names_the_limit_of_a_settle_that_its_node_was_sent() {
    let mut rig = Rig::new(0);
    let limits = borsh::from_slice(&borsh::to_vec(&[0, START + 5, 0]).unwrap()).unwrap();
    let (key, tag) = (Key::new(b"other"), Tag::NONE);
    rig.coordinator.overhear(&Message::Settle { shard: 1, epoch: 1, key, tag, limits });
    rig.submit(Operation::write(b"key", 7, None));
    assert_eq!(named_limit(&rig), Some(START + 5));
}

#[test]
fn a_write_is_refused_after_its_last_epoch() {
    for (last, outcome) in [(1, None), (0, Some(Outcome::Failed(Failure::NoQuorum)))] {
        let (mut rig, key) = (Rig::new(OUTSIDER), Key::new(b"key"));
        rig.submit(Operation::Write(Write {
            last_epoch: Some(last.into()),
            ..Write::new(&key, 5, None)
        }));
        rig.answer(&[0, 1, 2, 3], &unwritten(false));
        let has_stored = rig.asked.iter().any(|it| matches!(it.2, Request::Store { .. }));
        assert_eq!((has_stored, rig.outcome()), (outcome.is_none(), outcome));
    }
}

fn stored_counter(rig: &Rig) -> Option<u64> {
    rig.asked.iter().find_map(|(.., request)| match request {
        Request::Store { record, .. } => Some(record.tag().counter),
        _ => None,
    })
}

#[test]
fn only_a_write_that_is_called_off_is_ranked_no_more() {
    for (ticket, is_stored) in [(0, false), (1, true)] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(write());
        rig.coordinator.call_off(&[ticket].into());
        rig.answer(&rig.waiting(), &unwritten(false));
        assert_eq!(stored_counter(&rig).is_some(), is_stored);
        assert_eq!(rig.outcome(), (!is_stored).then_some(Outcome::Failed(Failure::NoQuorum)));
    }
}

/// Its tombstone would take memory.
#[test]
fn a_full_cluster_stores_no_delete_of_a_key_that_it_lacks() {
    for (version, outcome) in
        [(0, Outcome::Written { existed: false }), (1, Outcome::Failed(Failure::OutOfMemory))]
    {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(Operation::write(b"key", version, None));
        rig.answer(&[0, 1, 2, 3], &unwritten(true));
        assert_eq!((stored_counter(&rig), rig.outcome()), (None, Some(outcome)));
    }
}

#[test]
fn a_relayed_versioned_write_that_does_not_name_the_epoch_is_only_told_it() {
    for last_epoch in [None, Some(0.into()), Some(2.into())] {
        let (mut rig, relayed) = (Rig::new(OUTSIDER), Some(Relayed::default()));
        rig.submit(Write { relayed, last_epoch, ..Write::new(b"key", 5, None) }.into());
        rig.answer(&[0, 1], &unwritten(false));
        assert_eq!((stored_counter(&rig), rig.outcome()), (None, Some(Outcome::Epoch(1.into()))));
    }
}

#[test]
fn a_pause_during_its_query_does_not_raise_the_rank_of_a_write() {
    for (pause, counter) in
        [(1_000 * MILLISECOND, Some(START - INTERVAL)), (3_000 * MILLISECOND, None)]
    {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(write());
        rig.now += pause;
        rig.answer(&rig.waiting(), &unwritten(false));
        assert_eq!(stored_counter(&rig), counter);
    }
}

#[test]
fn only_so_many_abandoned_writes_are_finished_at_once() {
    let mut rig = Rig::new(0);
    for version in 1..10_000 {
        rig.coordinator.finish_abandoned(1, 1, record(version), rig.now, &mut rig.out);
    }
    assert_eq!(rig.out.len(), 512 * 5);
}

#[test]
fn an_abandoned_record_that_is_outbid_and_found_settled_is_settled_everywhere() {
    for (found, is_settled) in [(1, true), (1, false), (2, true)] {
        let mut rig = Rig::new(OUTSIDER);
        rig.coordinator.finish_abandoned(1, 1, record(1), rig.now, &mut rig.out);
        rig.collect();
        rig.answer(&[0, 1, 2, 3, 4], &Answer::Outbid(Default::default()));
        while rig.asked.is_empty() {
            rig.wake();
        }
        for (node, round, _) in std::mem::take(&mut rig.asked) {
            let reply = Ok((1, blocked_by(record(found), is_settled)));
            rig.coordinator.on_reply(node, round, reply, rig.now, &mut rig.out);
        }
        let settles = rig.out.iter().filter(|it| matches!(it.1, Message::Settle { .. }));
        assert_eq!(settles.count(), if found == 1 && is_settled { 5 } else { 0 });
    }
}

#[test]
fn a_finisher_that_is_outbid_still_tells_full_members_that_it_brings_no_new_write() {
    let mut rig = Rig::new(OUTSIDER);
    rig.coordinator.finish_abandoned(1, 1, record(1), rig.now, &mut rig.out);
    rig.collect();
    rig.answer(&[0, 1, 2, 3, 4], &Answer::Outbid(Default::default()));
    while rig.asked.is_empty() {
        rig.wake();
    }
    while let (node, _, Request::Query { size_bytes, .. }) = rig.asked[rig.asked.len() - 1] {
        assert_eq!(size_bytes, 0);
        rig.answer(&[node], &blocked_by(record(1), false));
    }
    let last = rig.asked.pop().unwrap().2;
    assert!(
        matches!(last, Request::Store { parent: pawl_core::Parent::Repeated(_), .. }),
        "{last:?}"
    );
}

fn blocked_by(blocker: Record, is_settled: bool) -> Answer {
    Answer::Newest(Newest {
        tag: blocker.tag(),
        is_settled,
        no_room: false,
        found: Found::Record(blocker),
        promise: Promise::Given(Descent::Apart),
        ..Newest::default()
    })
}

/// Node 2 has just made a write, which every replica has stored, and begins another.
fn second_write() -> Rig {
    let mut rig = Rig::new(2);
    rig.submit(versioned_write(0));
    rig.answer(&[4, 0, 1, 2], &unwritten(false));
    rig.answer(&[0, 1, 2, 3, 4], &STORED);
    rig.answer(&[0, 1, 3, 2], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
    rig.submit(versioned_write(0));
    rig
}

fn confirming() -> Rig {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    rig.answer(&[0, 1, 2, 3], &STORED);
    rig
}

#[test]
fn a_write_that_ends_for_want_of_a_quorum_names_the_quota_if_that_alone_stood_in_its_way() {
    let cases = [(&[0, 1, 2][..], Failure::NoRoomInReach), (&[0, 1], Failure::NoQuorum)];
    for (with_room, failure) in cases {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(write());
        rig.answer(with_room, &unwritten(false));
        rig.answer(&[3], &unwritten(true));
        assert_eq!(rig.outcome(), None, "node 4 may yet answer");
        while rig.coordinator.wake_at().is_some() {
            rig.wake();
        }
        assert_eq!(rig.outcome(), Some(Outcome::Failed(failure)));
    }
}

/// Its client gives up at the deadline too, and would then have to call the write uncertain.
#[test]
fn a_write_that_lacks_room_at_one_member_does_not_wait_long_for_another_that_is_gone() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2], &unwritten(false));
    rig.answer(&[3], &unwritten(true));
    while rig.coordinator.wake_at().is_some() {
        rig.coordinator.on_unreachable(4, rig.now);
        rig.wake();
    }
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoRoomInReach)));
    assert!(rig.now - START < 500 * MILLISECOND, "it took {} us", rig.now - START);

    // The next is refused almost at once, so the node could not tell it by its wait from one that no quorum has room for.
    let began = rig.now;
    rig.submit(write());
    rig.answer(&[0, 1, 2], &unwritten(false));
    rig.answer(&[3], &unwritten(true));
    while rig.coordinator.wake_at().is_some() {
        rig.wake();
    }
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoRoomInReach)));
    assert!(rig.now - began < 200 * MILLISECOND, "it took {} us", rig.now - began);
}

#[test]
fn a_plain_write_stores_nothing_until_a_write_quorum_has_reserved_it() {
    let mut rig = second_write();
    rig.submit(write());
    assert_eq!(rig.waiting(), [0, 1, 2, 3]);
    let reserves =
        |it: &Request| matches!(it, Request::Query { prepare: Some(it), .. } if it.reserves);
    assert!(rig.asked.iter().all(|(_, _, request)| reserves(request)));
    rig.answer(&[0, 1, 2], &unwritten(false));
    assert_eq!(stored_counter(&rig), None);
    rig.answer(&[3], &unwritten(false));
    assert!(stored_counter(&rig).is_some());
}

#[test]
fn a_write_that_is_called_off_once_it_has_stored_finishes_or_is_uncertain() {
    let outbid = Answer::Outbid(pawl_core::Promised { counter: 2 * START, ..Default::default() });
    for (answer, outcome) in [
        (STORED, Outcome::Written { existed: false }),
        (outbid, Outcome::Failed(Failure::Uncertain)),
    ] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(write());
        rig.answer(&[0, 1, 2, 3], &unwritten(false));
        rig.coordinator.call_off(&[0].into());
        rig.answer(&[0, 1, 2, 3, 4], &answer);
        rig.wake();
        assert_eq!((rig.serve_writes(0), rig.outcome()), (vec![], Some(outcome)));
    }
}

#[test]
fn a_write_that_is_given_up_releases_its_reservation_only_if_it_has_stored_nothing() {
    for (heard, releases) in [(&[0, 1, 2][..], 5), (&[0, 1, 2, 3], 0)] {
        let (mut rig, mut sent) = (Rig::new(OUTSIDER), Vec::new());
        rig.submit(write());
        rig.answer(heard, &unwritten(false));
        while let Some(now) = rig.coordinator.wake_at() {
            rig.coordinator.tick(now, &mut sent);
        }
        let count = sent.iter().filter(|it| matches!(it.1, Message::Release { .. })).count();
        assert_eq!(count, releases);
    }
}
