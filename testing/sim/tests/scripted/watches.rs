//! A watcher is told of the last value or of an error, and never of an older value. No hint arrives here
//! unless a test gives it.

use pawl_core::{
    Cursor, DEADLINE, Failure, Followed, INTERVAL, Key, MEMORY, Micros, NodeId, Operation, Outcome,
    ShardId, Ticket, WatcherId, Watches,
};
use pawl_sim::script::Round::{Confirm, Follow, Store};
use pawl_sim::script::*;

/// One thread's watches. Their operations run on the script's shard, whichever shard they name.
struct Site {
    watches: Watches,
    now: Micros,
    reads: usize,
}

type Told = Option<Result<Vec<String>, Failure>>;

fn told(values: &[&str]) -> Told {
    Some(Ok(values.iter().map(|&value| value.into()).collect()))
}

impl Site {
    /// With one watcher, which has been given "old" and waits for more.
    fn watching(shard: &mut Script) -> (Site, WatcherId) {
        let mut site = Site { watches: Watches::new(1), now: 10 * MEMORY, reads: 0 };
        let watcher = site.add(&[(0, KEY, None)], None);
        assert_eq!(site.run(shard, &ALL), told(&["old"]));
        site.watches.wait(watcher, None, site.now);
        (site, watcher)
    }

    fn add(
        &mut self,
        keys: &[(ShardId, &[u8], Option<Cursor>)],
        timeout: Option<Micros>,
    ) -> WatcherId {
        let keys =
            Vec::from_iter(keys.iter().map(|&(shard, key, cursor)| (shard, Key::new(key), cursor)));
        let watcher = self.watches.add("user", &keys).unwrap();
        self.watches.wait(watcher, timeout, self.now);
        watcher
    }

    fn operations(&mut self) -> Vec<(Ticket, ShardId, Operation)> {
        let mut operations = Vec::new();
        self.watches.poll(self.now, &mut operations);
        operations
    }

    /// Begins the one operation that is due.
    fn begin(&mut self, shard: &mut Script) -> (Ticket, Job) {
        let [(ticket, _, operation)] = self.operations().try_into().unwrap();
        (ticket, shard.submit(operation))
    }

    /// Runs all that is due. It reaches `nodes` and no others, and what is for any shard but 0 gets no outcome.
    fn run(&mut self, shard: &mut Script, nodes: &[NodeId]) -> Told {
        while let operations @ [_, ..] = &self.operations()[..] {
            for (ticket, _, operation) in operations.iter().filter(|it| it.1 == 0) {
                self.reads += usize::from(matches!(operation, Operation::Read { .. }));
                let job = shard.submit(operation.clone());
                self.watches.on_outcome(*ticket, shard.finish(job, nodes), self.now);
            }
        }
        self.answer()
    }

    fn next_round(&mut self, shard: &mut Script, nodes: &[NodeId]) -> Told {
        self.now += MEMORY;
        self.run(shard, nodes)
    }

    fn answer(&mut self) -> Told {
        let mut answers = Vec::new();
        self.watches.take_answers(&mut answers);
        assert!(answers.len() <= 1, "{answers:?}");
        let text = |change: pawl_core::Change| {
            String::from_utf8_lossy(
                change.record.as_ref().and_then(|it| it.value()).unwrap_or(b"nil"),
            )
            .into()
        };
        Some(answers.pop()?.1.map(|it| it.into_iter().map(text).collect()).map_err(|it| it.1))
    }
}

fn holding_old() -> Script {
    let mut shard = Script::serving_with_buckets(1);
    shard.write(0, "old", &ALL);
    shard
}

fn cursor_now(shard: &mut Script) -> Option<Cursor> {
    let job = shard.submit(Operation::Read { key: Key::new(KEY) });
    let Outcome::Read(record) = shard.finish(job, &ALL) else { panic!("it failed") };
    Some(Cursor::of(record.as_ref()))
}

#[test]
fn a_round_finds_a_change_whose_hint_was_lost() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    shard.write(0, "new", &ALL);
    assert_eq!(site.next_round(shard, &[D, E]), told(&["new"]));
}

#[test]
fn a_quiet_register_is_not_read_again_even_if_a_replica_is_lost() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    for nodes in [&ALL[..], &[C, D, E], &[A, B]] {
        assert_eq!(site.next_round(shard, nodes), None);
    }
    assert_eq!(site.reads, 1);
}

#[test]
fn nor_after_its_watcher_was_cut_off_for_minutes() {
    for (value, answer, reads) in [(None, None, 1), (Some("new"), told(&["new"]), 2)] {
        let shard = &mut holding_old();
        let (mut site, _) = Site::watching(shard);
        value.map(|value| shard.write(0, value, &ALL));
        for _ in 0..30 {
            let other = shard.submit(Operation::write(b"other", 0, Some(b"value")));
            assert!(shard.finish(other, &ALL).is_success());
            shard.wait(6 * MEMORY);
            ALL.into_iter().for_each(|node| shard.recover(node, &[]));
        }
        assert_eq!((site.next_round(shard, &ALL), site.reads), (answer, reads));
    }
}

#[test]
fn a_write_whose_settles_were_lost_is_found() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    let write = shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &ALL);
    // This round meets the write before it is complete.
    assert_eq!(site.next_round(shard, &ALL), None);
    shard.deliver(Confirm, &ALL);
    shard.deliver(Confirm, &ALL);
    shard.lose_messages();
    assert!(shard.is_acknowledged(write));
    assert_eq!(site.next_round(shard, &ALL), told(&["new"]));
}

#[test]
fn so_is_one_that_a_replica_has_only_caught_up_with() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &ALL);
    shard.deliver(Confirm, &ALL);
    shard.deliver(Confirm, &ALL);
    shard.deliver(Round::Settle, &[A]);
    shard.lose_messages();
    // They learn from A that it has settled.
    shard.wait(6 * MEMORY);
    for node in [D, E] {
        shard.recover(node, &[A]);
    }
    for reading in [D, E].map(|node| shard.reading(node).unwrap()) {
        assert_eq!(reading.exposed.highest(), reading.settled.unwrap().tag());
    }
    assert_eq!(site.next_round(shard, &[D, E]), told(&["new"]));
}

#[test]
fn one_replica_that_missed_a_write_confirms_nothing() {
    let shard = &mut holding_old();
    let (mut site, watcher) = Site::watching(shard);
    shard.write(0, "new", &[A, B, C, D]);
    shard.lose_messages();
    site.watches.hurry(watcher, site.now);
    assert_eq!(site.run(shard, &[E]), Some(Err(Failure::NoQuorum)));
}

#[test]
fn nor_does_it_beside_one_whose_feed_is_new() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    shard.write(0, "new", &[A, B, C, D]);
    shard.lose_messages();
    shard.restart(D, EMPTY);
    shard.recover(D, &[A, B]);
    assert_eq!(site.next_round(shard, &[D, E]), told(&["new"]));
}

#[test]
fn a_bookmark_means_nothing_to_a_replica_that_has_restarted() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    shard.write(0, "new", &ALL);
    for node in [D, E] {
        shard.restart(node, EMPTY);
        shard.recover(node, &[A, B]);
    }
    assert_eq!(site.next_round(shard, &[D, E]), told(&["new"]));
}

#[test]
fn a_new_bookmark_counts_only_after_another_round() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    for node in [D, E] {
        shard.restart(node, EMPTY);
        shard.recover(node, &[A, B]);
    }
    site.now += MEMORY;
    let (ticket, follow) = site.begin(shard);
    shard.deliver_for(follow, Follow, &[A, B, C]);
    // It settles after the proven replicas have answered, and before the others begin their feeds.
    shard.write(0, "new", &ALL);
    site.watches.on_outcome(ticket, shard.finish(follow, &[D, E]), site.now);
    assert_eq!(site.run(shard, &ALL), None);
    assert_eq!(site.next_round(shard, &[D, E]), told(&["new"]));
}

#[test]
fn a_register_is_first_read_only_after_a_follow_has_named_it() {
    let shard = &mut holding_old();
    let mut site = Site { watches: Watches::new(1), now: 10 * MEMORY, reads: 0 };
    site.add(&[(0, b"other", Some(Cursor::of(None)))], None);
    assert_eq!(site.run(shard, &ALL), None);
    site.now += MEMORY;
    let (ticket, follow) = site.begin(shard);
    let old = cursor_now(shard);
    site.add(&[(0, KEY, old)], None);
    assert_eq!(site.run(shard, &ALL), None);
    // The follow under way takes its bookmarks past this write, and has no interest in it.
    shard.write(0, "new", &ALL);
    site.watches.on_outcome(ticket, shard.finish(follow, &ALL), site.now);
    assert_eq!(site.run(shard, &ALL), told(&["new"]));
}

#[test]
fn a_hint_during_a_read_starts_another() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    site.watches.on_hint(0, &[Key::new(KEY)]);
    let (ticket, read) = site.begin(shard);
    let outcome = shard.finish(read, &ALL);
    shard.write(0, "new", &ALL);
    site.watches.on_hint(0, &[Key::new(KEY)]);
    site.watches.on_outcome(ticket, outcome, site.now);
    assert_eq!(site.run(shard, &ALL), told(&["new"]));
}

#[test]
fn a_watcher_is_given_no_read_from_before_it_came() {
    let shard = &mut holding_old();
    let (mut site, first) = Site::watching(shard);
    site.watches.on_hint(0, &[Key::new(KEY)]);
    let (ticket, read) = site.begin(shard);
    let outcome = shard.finish(read, &ALL);
    site.watches.remove(first);
    // This watcher has had "new" from another node.
    shard.write(0, "new", &ALL);
    let new = cursor_now(shard);
    site.add(&[(0, KEY, new)], None);
    site.watches.on_outcome(ticket, outcome, site.now);
    assert_eq!(site.run(shard, &ALL), None);
}

#[test]
fn a_timeout_is_confirmed_by_a_round_that_begins_after_it() {
    let shard = &mut holding_old();
    let (mut site, watcher) = Site::watching(shard);
    site.now += MEMORY;
    let (ticket, follow) = site.begin(shard);
    let outcome = shard.finish(follow, &ALL);
    shard.write(0, "new", &ALL);
    site.watches.hurry(watcher, site.now);
    site.watches.on_outcome(ticket, outcome, site.now);
    assert_eq!(site.run(shard, &ALL), told(&["new"]));

    site.watches.wait(watcher, Some(0), site.now);
    assert_eq!(site.run(shard, &ALL), told(&[]));
}

#[test]
fn a_change_does_not_wait_for_the_round_of_a_long_timeout() {
    for is_written in [false, true] {
        let shard = &mut holding_old();
        let (mut site, first) = Site::watching(shard);
        site.watches.remove(first);
        site.add(&[(0, KEY, cursor_now(shard))], Some(10 * MEMORY + 1));
        (0..10).for_each(|_| assert_eq!(site.next_round(shard, &ALL), None));
        site.now += 1;
        assert_eq!(site.run(shard, &ALL), None);
        if is_written {
            shard.write(0, "new", &ALL);
            site.watches.on_hint(0, &[Key::new(KEY)]);
        } else {
            site.now += MEMORY;
        }
        assert_eq!(site.run(shard, &ALL), told(if is_written { &["new"] } else { &[] }));
    }
}

#[test]
fn a_timeout_does_not_excuse_a_shard_that_has_long_gone_unconfirmed() {
    let shard = &mut holding_old();
    let (mut site, first) = Site::watching(shard);
    site.watches.remove(first);
    site.now += DEADLINE;
    site.add(&[(0, KEY, cursor_now(shard))], Some(1));
    let _unanswered = site.begin(shard);
    shard.write(0, "new", &ALL);
    site.watches.on_hint(0, &[Key::new(KEY)]);
    site.now += 1;
    assert_eq!(site.run(shard, &ALL), None);
}

#[test]
fn long_timeouts_share_rounds_that_are_evenly_spread() {
    let keys = Vec::from_iter((0..200).map(|it| (it, Key::new(KEY), Some(Cursor::of(None)))));
    let (mut watches, mut follows) = (Watches::new(1), Vec::new());
    for now in (0..14 * MEMORY).step_by(1000) {
        if now % 50_000 == 0 {
            let watcher = watches.add("user", &keys).unwrap();
            watches.wait(watcher, Some(10 * MEMORY), now);
        }
        let mut operations = Vec::new();
        watches.poll(now, &mut operations);
        follows.extend((now >= 12 * MEMORY).then_some(operations.len()));
        for (ticket, _, operation) in operations {
            let nothing = Followed { bookmarks: Vec::new(), keys: Some(Vec::new()) };
            let outcome = match operation {
                Operation::Follow(_) => Outcome::Followed(Box::new(nothing)),
                _ => Outcome::Read(None),
            };
            watches.on_outcome(ticket, outcome, now);
        }
    }
    assert_eq!((follows.iter().sum::<usize>(), follows.iter().max()), (2 * 200, Some(&5)));
}

#[test]
fn a_round_ends_only_with_its_reads() {
    let shard = &mut holding_old();
    let (mut site, watcher) = Site::watching(shard);
    shard.write(0, "new", &ALL);
    site.watches.hurry(watcher, site.now);
    assert_eq!(site.run(shard, &ALL), told(&["new"]));
}

#[test]
fn a_watch_that_no_round_confirms_fails_in_time() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    site.now += DEADLINE - 1;
    assert_eq!((site.operations().len(), site.answer()), (1, None));
    site.now += 1;
    assert_eq!((site.operations().len(), site.answer()), (0, Some(Err(Failure::NoQuorum))));
}

#[test]
fn so_does_one_whose_time_runs_out_between_two_commands() {
    let shard = &mut holding_old();
    let (mut site, watcher) = Site::watching(shard);
    site.watches.remove(watcher);
    site.now += DEADLINE;
    site.add(&[(0, KEY, cursor_now(shard))], None);
    assert_eq!((site.operations().len(), site.answer()), (1, None));
    site.now += INTERVAL;
    assert_eq!((site.operations().len(), site.answer()), (0, Some(Err(Failure::NoQuorum))));
}

#[test]
fn a_distant_watch_has_as_long_as_a_request() {
    let shard = &mut holding_old();
    let (mut site, _) = Site::watching(shard);
    site.watches.deadline = pawl_core::deadline_for(600);
    site.now += site.watches.deadline - 1;
    assert_eq!((site.operations().len(), site.answer()), (1, None));
    site.now += 1;
    assert_eq!((site.operations().len(), site.answer()), (0, Some(Err(Failure::NoQuorum))));
}

const BURST: usize = 100;

/// A watcher is between two commands, and all its registers have changed. Each has had two hints and a round.
fn after_a_burst(shard: &mut Script) -> Site {
    let mut site = Site { watches: Watches::new(1), now: 10 * MEMORY, reads: 0 };
    let others = (1..BURST).map(|it| Key::new(&it.to_be_bytes()));
    let keys = Vec::from_iter(others.chain([Key::new(KEY)]));
    let watcher = site.add(&Vec::from_iter(keys.iter().map(|key| (0, &**key, None))), None);
    assert!(matches!(site.run(shard, &ALL), Some(Ok(_))));
    site.watches.remove(watcher);
    shard.write(0, "new", &ALL);
    (site.now, site.reads) = (site.now + MEMORY, 0);
    (0..2).for_each(|_| site.watches.on_hint(0, &keys));
    for (ticket, _, operation) in site.operations() {
        let all = Followed { bookmarks: Vec::new(), keys: Some(keys.clone()) };
        let is_read = matches!(operation, Operation::Read { .. });
        site.reads += usize::from(is_read);
        let outcome = if is_read { Outcome::Read(None) } else { Outcome::Followed(Box::new(all)) };
        site.watches.on_outcome(ticket, outcome, site.now);
    }
    assert_eq!(site.run(shard, &ALL), None);
    site
}

#[test]
fn a_burst_of_changes_is_left_for_the_next_command_to_read() {
    let shard = &mut holding_old();
    let old = cursor_now(shard);
    let mut site = after_a_burst(shard);
    assert!(site.reads < BURST / 3, "{}", site.reads);
    site.add(&[(0, KEY, old)], None);
    assert_eq!(site.run(shard, &ALL), told(&["new"]));
}

#[test]
fn that_command_has_no_more_time_than_the_round_had() {
    let shard = &mut holding_old();
    let old = cursor_now(shard);
    let mut site = after_a_burst(shard);
    site.add(&[(0, KEY, old)], None);
    site.now += DEADLINE - MEMORY;
    site.operations();
    assert_eq!(site.answer(), Some(Err(Failure::NoQuorum)));
}

#[test]
fn a_register_that_keeps_changing_does_not_hide_one_that_cannot_be_read() {
    let shard = &mut holding_old();
    let mut site = Site { watches: Watches::new(1), now: 10 * MEMORY, reads: 0 };
    site.add(&[(0, KEY, None), (1, b"other", Some(Cursor::of(None)))], None);
    assert_eq!(site.run(shard, &ALL), None);
    assert_eq!(site.next_round(shard, &ALL), None);
    assert_eq!(site.next_round(shard, &ALL), Some(Err(Failure::NoQuorum)));
}

#[test]
fn nor_is_a_short_list_answered_in_part_because_one_read_is_stuck() {
    let shard = &mut holding_old();
    let mut site = Site { watches: Watches::new(1), now: 10 * MEMORY, reads: 0 };
    site.add(&[(0, KEY, None), (0, b"other", None)], None);
    let (ticket, follow) = site.begin(shard);
    site.watches.on_outcome(ticket, shard.finish(follow, &ALL), site.now);
    let [(ticket, ..), _stuck] = site.operations().try_into().unwrap();
    assert_eq!(site.next_round(shard, &ALL), None);
    site.now += DEADLINE - MEMORY;
    site.watches.on_outcome(ticket, Outcome::Read(None), site.now);
    assert_eq!(site.run(shard, &ALL), Some(Err(Failure::NoQuorum)));
}

#[test]
fn a_rewrite_wakes_nobody_and_a_reset_to_a_lower_version_does() {
    let shard = &mut holding_old();
    let (mut site, watcher) = Site::watching(shard);
    shard.write(0, "old", &ALL);
    assert_eq!(site.next_round(shard, &ALL), None);
    shard.write(7, "old", &ALL);
    assert_eq!(site.next_round(shard, &ALL), told(&["old"]));

    site.watches.wait(watcher, None, site.now);
    crate::reset_to_version_1(shard);
    assert_eq!(site.next_round(shard, &ALL), told(&["reset"]));
}

#[test]
fn watches_take_bounded_memory_and_give_it_back() {
    let mut watches = Watches::new(1);
    let keys = |group: u32| {
        Vec::from_iter(
            (0..1024u32)
                .map(|it| (0, Key::new(&(group << 10 | it).to_be_bytes().repeat(128)), None)),
        )
    };
    let watchers = Vec::from_iter((0..1024).map_while(|group| watches.add("user", &keys(group))));
    assert!(
        (350..pawl_core::MAX_WATCH_BYTES >> 19).contains(&watchers.len()),
        "{}",
        watchers.len()
    );

    // Nor does a user get more by ending its watches, while their registers linger. But it leaves room for others.
    let count = watchers.len();
    watchers.into_iter().for_each(|watcher| watches.remove(watcher));
    let mut fill =
        |user, first| Vec::from_iter((first..).map_while(|group| watches.add(user, &keys(group))));
    let [again, second, third] = [fill("user", 1000), fill("second", 2000), fill("third", 3000)];
    assert!(again.len() < count / 10);
    assert!(second.len().abs_diff(count / 2) <= 1 && third.len().abs_diff(count / 4) <= 1);

    [again, second, third].concat().into_iter().for_each(|watcher| watches.remove(watcher));
    for second in 1..=4 {
        let mut operations = Vec::new();
        watches.poll(second * MEMORY, &mut operations);
        for (ticket, ..) in operations {
            watches.on_outcome(ticket, Outcome::Failed(Failure::NoQuorum), second * MEMORY);
        }
    }
    assert_eq!(watches.wake_at(), None);
    assert!(watches.add("user", &keys(0)).is_some());
}

/// The poll's check has passed before A is replaced, so the earlier process answers it, and gives a bookmark.
#[test]
fn a_poll_that_a_replaced_process_has_answered_hides_no_change_from_the_next() {
    for defence in crate::clones::DEFENCES {
        let shard = &mut crate::clones::defended(holding_old(), defence);
        let (mut site, _) = Site::watching(shard);
        site.now += MEMORY;
        let (ticket, poll) = site.begin(shard);
        let mut earlier = crate::clones::replace(shard, A, &ALL);
        assert_eq!(shard.write(0, "new", &[A, C, D, E]), crate::WRITTEN);
        shard.swap(&mut earlier);
        let outcome = shard.finish(poll, &[A, B]);
        assert!(matches!(outcome, Outcome::Followed(_)));
        site.watches.on_outcome(ticket, outcome, site.now);
        assert_eq!(site.answer(), None);

        shard.swap(&mut earlier);
        assert_eq!(site.next_round(shard, &[A, B]), told(&["new"]));
    }
}
