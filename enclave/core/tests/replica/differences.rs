//! What it costs to bring a large shard up to date, and that nothing is missed.

use pawl_core::{HashRange, MAX_HASH_BYTES, Page, Question, RangeAnswer, Run, Source};

use super::*;

const REGISTERS: u32 = 60_000;

fn register(number: u32, counter: u64) -> Record {
    Record::new(format!("{number:024}").as_bytes(), tag(counter), Some(&[7; 64]))
}

/// Every register whose number is a multiple of `one_in` has this counter, and the rest have 5.
fn shard(one_in: u32, counter: u64) -> Vec<Record> {
    (0..REGISTERS).map(|it| register(it, if it % one_in == 0 { counter } else { 5 })).collect()
}

/// Returns the pulls and pages that it took for `rig` to serve just what the first peer holds.
fn transfer(mut rig: Rig, peers: &mut [(NodeId, Rig)]) -> Vec<Message> {
    let mut messages = Vec::new();
    rig.poll(peers);
    while !(rig.asked.is_empty() && rig.replica.is_serving()) {
        for (to, pull) in std::mem::take(&mut rig.asked) {
            let page = peers[usize::from(to) - 1].1.receive(ME, pull.clone()).unwrap();
            messages.extend([pull, page.clone()]);
            rig.receive(to, page);
        }
        rig.poll(peers);
    }
    let [ours, theirs] = [&rig, &peers[0].1].map(Rig::report);
    assert_eq!((ours.fingerprint, ours.usage), (theirs.fingerprint, theirs.usage));
    messages
}

#[test]
fn a_recovery_and_a_catch_up_move_at_most_five_times_what_changed() {
    let old = shard(1, 5);
    for one_in in [1, 10, 100, 1_000, 3_000] {
        let new = shard(one_in, 6);
        let changed = (REGISTERS / one_in) as usize * new[0].size_bytes();
        let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &new)));
        for rig in [Rig::recovering(ME, &old), Rig::serving(ME, &old)] {
            let messages = transfer(rig, &mut peers);
            let moved: usize = messages.iter().map(|it| borsh::object_length(it).unwrap()).sum();
            println!("one in {one_in}: {moved} bytes moved for {changed}");
            assert!(moved <= 5 * changed);
        }
    }
}

/// The second witness is empty, so it cannot make up for what the first one's pass missed.
#[test]
fn a_checksum_that_collides_hides_no_change() {
    let mut peers = [(1, Rig::serving(1, &shard(1, 6))), (2, Rig::serving(2, &[]))];
    let messages = transfer(Rig::recovering(ME, &shard(1, 5)), &mut peers);
    let whole = Question::Records { held: Vec::new() };
    let asks_again = |message: &Message| match message {
        Message::Pull { pull: Pull::Ranges(asked, _), .. } => asked.iter().any(|it| it.1 == whole),
        _ => false,
    };
    assert!(messages.iter().any(asks_again), "no checksums collided");
}

/// Some of the bare tags have the checksum of a whole register in their range.
#[test]
fn a_checksum_that_collides_hides_no_value_of_a_bare_tag() {
    let (whole, mut damaged) = (shard(1, 5), shard(1, 5));
    damaged.iter_mut().step_by(2).for_each(|it| *it = bare(it.key(), 5));
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &whole)));
    for rig in [Rig::recovering(ME, &damaged), Rig::serving(ME, &damaged)] {
        transfer(rig, &mut peers);
    }
}

#[test]
fn what_only_the_disk_has_is_not_recovered() {
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &shard(1, 5)[100..])));
    transfer(Rig::recovering(ME, &shard(500, 6)), &mut peers);
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &[])));
    transfer(Rig::recovering(ME, &shard(500, 6)), &mut peers);
}

#[test]
fn what_one_witness_has_confirmed_stays_though_the_next_lacks_it() {
    let (new, old) = (shard(500, 6), shard(1, 5));
    let mut peers = [(1, Rig::serving(1, &new)), (2, Rig::serving(2, &old[100..]))];
    transfer(Rig::recovering(ME, &new), &mut peers);
}

#[test]
fn a_report_from_before_the_last_writes_starts_no_catch_up() {
    let (mut rig, peers) = (Rig::serving(ME, &[record(1)]), [(1, Rig::serving(1, &[record(1)]))]);
    for counter in 2..5 {
        rig.poll(&peers);
        rig.store(&record(counter));
        rig.now += 5_000_000;
    }
    assert_eq!(rig.asked, []);
    rig.poll(&[(1, Rig::serving(1, &[record(9)]))]);
    assert_eq!(rig.asked.len(), 1);
}

/// A report is of the cache.
#[test]
fn the_cache_drops_what_a_recovery_replaces_and_keeps_what_a_salvage_may_want() {
    let only_on_disk = [register(REGISTERS, 9)];
    let mut rig = Rig::recovering(ME, &[&shard(1, 5)[..], &only_on_disk].concat());
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &shard(1, 6))));
    rig.replica.set_early(true);
    (0..100).for_each(|_| rig.exchange(&mut peers));
    let expected = Rig::recovering(ME, &[&shard(1, 6)[..], &only_on_disk].concat());
    assert!(!rig.replica.is_serving());
    assert_eq!(rig.report().fingerprint, expected.report().fingerprint);
}

#[test]
fn a_page_and_a_scan_are_of_the_moment_at_which_they_began() {
    let (mut rig, mut next) = (Rig::serving(ME, &[record(1)]), Default::default());
    let pull = Pull::Ranges(vec![(HashRange::ALL, Question::Records { held: Vec::new() })], 0);
    let (draft, scan) =
        (rig.replica.draft_page(0, 0, Source::Any, pull), rig.replica.begin_scan(next));
    rig.store(&record(2));

    let Message::Page { page: Some(Page::Ranges(answers, _)), .. } = draft.finish().message else {
        panic!("no page")
    };
    let [RangeAnswer::Records(found)] = &answers[..] else { panic!("no records") };
    assert_eq!((&found.settled, &found.unsettled[..]), (&Run::of(&[record(1)]), &[][..]));
    let mut scanned = Vec::new();
    assert!(scan.finish(&mut next, &mut scanned).is_some());
    rig.replica.scan(&mut Default::default(), &mut scanned);
    assert_eq!(scanned, [record(1), record(2)]);
}

#[test]
fn ranges_that_a_page_has_no_room_for_are_asked_for_again() {
    let old = &shard(1, 5)[..1_000];
    let grown = |it: &Record| Record::hash(it.key(), tag(6), &[7; MAX_HASH_BYTES], it.authorship());
    let new = Vec::from_iter(old.iter().map(grown));
    let mut peers = [(1, Rig::serving(1, &new)), (2, Rig::serving(2, &[]))];
    let messages = transfer(Rig::recovering(ME, old), &mut peers);
    let is_cut_short = |pair: &[Message]| match pair {
        [
            Message::Pull { pull: Pull::Ranges(asked, _), .. },
            Message::Page { page: Some(Page::Ranges(answers, _)), .. },
        ] => answers.len() < asked.len() && matches!(answers[0], RangeAnswer::Parts(_)),
        _ => false,
    };
    assert!(messages.chunks(2).any(is_cut_short));
    assert!(messages.iter().all(|it| borsh::object_length(it).unwrap() < 300_000));
}
