//! Many listings at once.

use std::collections::BTreeMap;

use pawl_core::{DEADLINE, Failure};

use super::*;

const SCAN: u64 = 64;

/// Each scan's tickets follow those of the one before.
fn scanning(scans: u64) -> Rig {
    let mut rig = Rig::new(OUTSIDER);
    for ticket in 0..scans * SCAN {
        let listing = Operation::List { bucket: (ticket % SCAN) as u16 };
        rig.coordinator.submit(ticket, 1, listing, rig.now, &mut rig.out);
    }
    rig.collect();
    rig
}

fn outcomes(rig: &mut Rig) -> BTreeMap<u64, Outcome> {
    let mut outcomes = Vec::new();
    rig.coordinator.take_outcomes(&mut outcomes);
    BTreeMap::from_iter(outcomes)
}

#[test]
fn scans_of_a_slow_shard_each_get_their_first_buckets_and_all_end_in_time() {
    let mut rig = scanning(3);
    while !rig.asked.is_empty() {
        rig.now += 25 * MILLISECOND;
        let first = rig.asked[0].1;
        let asked = Vec::from_iter(rig.asked.extract_if(.., |(_, round, _)| *round == first));
        for (node, round, _) in asked {
            let page = Answer::Keys { page: Default::default(), more: false };
            rig.coordinator.on_reply(node, round, Ok((1, page)), rig.now, &mut rig.out);
        }
        rig.collect();
    }
    assert!(rig.now - START < DEADLINE);
    let outcomes = outcomes(&mut rig);
    assert_eq!(outcomes.len() as u64, 3 * SCAN);
    for first in [0, SCAN, 2 * SCAN] {
        assert_eq!(outcomes[&first], Outcome::Listed(Default::default()));
        assert_eq!(outcomes[&(first + SCAN - 1)], Outcome::Failed(Failure::Overloaded));
    }
}

#[test]
fn a_scans_later_buckets_wait_for_its_first_and_end_at_the_deadline_though_pages_come() {
    let mut rig = scanning(1);
    assert_eq!(rig.waiting(), [0, 1, 2, 3, 4]);
    rig.asked.truncate(2);
    rig.answer(&[0, 1], &Answer::Keys { page: Default::default(), more: false });
    assert_eq!(rig.asked.len(), 8 * 5);

    rig.now += DEADLINE / 2;
    let page = Answer::Keys { page: [Key::new(b"a")].into_iter().collect(), more: true };
    rig.answer(&[0, 1], &page);
    rig.coordinator.tick(START + DEADLINE, &mut rig.out);
    assert_eq!(outcomes(&mut rig).len() as u64, SCAN);
}

#[test]
fn a_drain_waits_for_no_listing() {
    let mut rig = scanning(1);
    assert_eq!(rig.waiting(), [0, 1, 2, 3, 4]);
    rig.coordinator.mark_tasks();
    assert!(!rig.coordinator.has_marked_tasks());
}

#[test]
fn a_shard_that_has_stopped_answering_is_not_called_busy() {
    let mut rig = scanning(1);
    let first = rig.asked[0].1;
    for (node, round, _) in Vec::from_iter(rig.asked.extract_if(.., |it| it.1 == first)) {
        let page = Answer::Keys { page: Default::default(), more: false };
        rig.coordinator.on_reply(node, round, Ok((1, page)), rig.now, &mut rig.out);
    }
    rig.coordinator.tick(rig.now + 2 * DEADLINE, &mut rig.out);
    assert_eq!(outcomes(&mut rig)[&(SCAN - 1)], Outcome::Failed(Failure::NoQuorum));
}

#[test]
fn a_flood_of_listings_sends_little_and_leaves_room_for_a_read() {
    let mut rig = scanning(360);
    assert!(rig.asked.len() < 100, "{} requests were sent", rig.asked.len());
    rig.submit(read());
    rig.answer(&rig.waiting(), &settled());
    assert_eq!(rig.outcome(), Some(Outcome::Read(Some(record(1)))));
}

#[test]
fn those_that_wait_for_a_shard_that_is_silent_or_cut_off_are_not_told_that_it_is_busy() {
    for is_cut_off in [false, true] {
        let mut rig = scanning(2);
        rig.coordinator.refuse_waiting(|_| is_cut_off, rig.now, &mut rig.out);
        while rig.coordinator.wake_at().is_some() {
            rig.wake();
        }
        let outcomes = Vec::from_iter(outcomes(&mut rig).into_values());
        assert_eq!(outcomes, vec![Outcome::Failed(Failure::NoQuorum); 2 * SCAN as usize]);
    }
}

#[test]
fn a_scan_of_a_shard_whose_replicas_are_gone_ends_as_soon_as_a_read_would() {
    let mut rig = scanning(2);
    (0..5).for_each(|node| rig.coordinator.on_unreachable(node, rig.now));
    while rig.coordinator.wake_at().is_some() {
        rig.wake();
    }
    assert_eq!((outcomes(&mut rig).len() as u64, rig.now - START), (2 * SCAN, 400 * MILLISECOND));
}

#[test]
fn the_answers_to_soundings_end_no_listing() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(Operation::List { bucket: 0 });
    rig.wake();
    rig.answer(&[0, 1, 2, 3, 4], &Answer::Keys { page: Default::default(), more: false });
    assert_eq!(rig.outcome(), None);
    rig.answer(
        &[0, 1],
        &Answer::Keys { page: [Key::new(b"a")].into_iter().collect(), more: false },
    );
    assert_eq!(rig.outcome(), Some(Outcome::Listed([Key::new(b"a")].into_iter().collect())));
}

#[test]
fn a_scans_first_bucket_goes_on_while_pages_come_and_no_longer() {
    let mut in_order = Vec::from_iter((0..10).map(|number| Key::new(&[number])));
    in_order.sort_by_key(|key| pawl_core::Settings::new(Vec::new(), [0; 32]).position(key));
    for is_finished in [true, false] {
        let mut rig = scanning(1);
        let rounds = [rig.asked[0].1, rig.asked.last().unwrap().1];
        let mut give = |number: usize, more| {
            rig.now += DEADLINE / 2;
            rig.coordinator.tick(rig.now, &mut rig.out);
            for (node, round) in [0, 1].into_iter().flat_map(|node| rounds.map(|it| (node, it))) {
                let page =
                    Answer::Keys { page: [in_order[number].clone()].into_iter().collect(), more };
                rig.coordinator.on_reply(node, round, Ok((1, page)), rig.now, &mut rig.out);
            }
        };
        (0..9).for_each(|number| give(number, true));
        // A page that comes again is no progress.
        (0..3).for_each(|_| if is_finished { give(9, false) } else { give(8, true) });
        let (outcomes, refusal) = (outcomes(&mut rig), Outcome::Failed(Failure::NoQuorum));
        let keys = (0..10).map(|number| Key::new(&[number])).collect();
        let size = pawl_core::Size { registers: 1, live: 1 };
        let listed = Outcome::Listed(pawl_core::Listing { size, ..keys });
        assert_eq!(outcomes[&0], if is_finished { listed } else { refusal.clone() });
        assert_eq!(outcomes[&7], refusal);
    }
}
