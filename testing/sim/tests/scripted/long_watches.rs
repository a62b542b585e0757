//! Watches with more to read than fits in a deadline. The cluster is only a round trip and a rate.

use std::collections::{BTreeMap, VecDeque};

use pawl_core::{
    Cursor, DEADLINE, Failure, Followed, GRANULE, INTERVAL, Key, LastAnswer, MEMORY, Micros,
    Operation, Outcome, Record, ShardId, Tag, Ticket, WatcherId, Watches,
};

const SHARDS: u32 = 8;
const PROMISE: Micros = 2 * MEMORY;
/// A member forgets a feed that nobody has asked for in this time.
const RETENTION: Micros = 5 * MEMORY;

struct Site {
    watches: Watches,
    now: Micros,
    round_trip: Micros,
    /// How long the link takes to carry one value.
    read_time: Micros,
    link_free_at: Micros,
    /// That of every register.
    value: Vec<u8>,
    followed_at: BTreeMap<ShardId, Micros>,
    outcomes: VecDeque<(Micros, Ticket, Outcome)>,
    programs: Vec<Program>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Stream,
    OneConnection,
    NewConnections,
}

const WAYS: [Way; 3] = [Way::Stream, Way::OneConnection, Way::NewConnections];

struct Program {
    way: Way,
    cursors: BTreeMap<u32, Option<Cursor>>,
    watcher: Option<WatcherId>,
    last_answer: LastAnswer,
    waits_at: Option<Micros>,
    /// Each with its time, and its number of changes unless it was an error.
    answers: Vec<(Micros, Option<usize>)>,
}

impl Site {
    fn new(round_trip: Micros, read_time: Micros, value_bytes: usize) -> Site {
        let (watches, value) = (Watches::for_client(1), vec![0; value_bytes]);
        let (now, link_free_at, followed_at, outcomes, programs) = Default::default();
        Site {
            watches,
            now,
            round_trip,
            read_time,
            link_free_at,
            value,
            followed_at,
            outcomes,
            programs,
        }
    }

    fn add(&mut self, way: Way, keys: impl IntoIterator<Item = u32>) {
        let cursors = keys.into_iter().map(|key| (key, None)).collect();
        self.programs.push(Program {
            way,
            cursors,
            watcher: None,
            last_answer: LastAnswer::Whole,
            waits_at: Some(0),
            answers: Vec::new(),
        });
    }

    fn record(&self, key: &[u8]) -> Record {
        Record::new(key, Tag::NONE, Some(&self.value))
    }

    fn has_all(&self, program: &Program) -> bool {
        let current = Some(Cursor::of(Some(&self.record(b""))));
        program.cursors.values().all(|it| *it == current)
    }

    #[track_caller]
    fn run_until(&mut self, limit: Micros, is_done: impl Fn(&Site) -> bool) {
        let end = self.now + limit;
        while !is_done(self) {
            assert!(self.now < end, "it takes too long");
            (0..10).for_each(|_| self.step());
        }
    }

    #[track_caller]
    fn catch_up(&mut self, limit: Micros) {
        self.run_until(limit, |site| site.programs.iter().all(|it| site.has_all(it)));
    }

    fn step(&mut self) {
        self.now += GRANULE;
        let (now, mut operations, mut answers) = (self.now, Vec::new(), Vec::new());
        for program in &mut self.programs {
            if program.waits_at.take_if(|at| *at <= now).is_some() {
                let watch = |(key, cursor): (&u32, &Option<Cursor>)| {
                    ((key % SHARDS) as ShardId, Key::new(&key.to_be_bytes()), *cursor)
                };
                let keys = Vec::from_iter(program.cursors.iter().map(watch));
                let id =
                    *program.watcher.get_or_insert_with(|| self.watches.add("", &keys).unwrap());
                if program.way == Way::OneConnection {
                    *self.watches.last_answer(id) = program.last_answer;
                }
                self.watches.wait(id, (program.way != Way::Stream).then_some(MEMORY), now);
            }
        }
        while let Some((_, ticket, outcome)) = self.outcomes.pop_front_if(|it| it.0 <= now) {
            self.watches.on_outcome(ticket, outcome, now);
        }
        self.watches.poll(now, &mut operations);
        operations.into_iter().for_each(|(ticket, shard, it)| self.begin(ticket, shard, it));
        self.watches.take_answers(&mut answers);
        for (id, answer) in answers {
            let program = self.programs.iter_mut().find(|it| it.watcher == Some(id)).unwrap();
            program.answers.push((now, answer.as_ref().ok().map(Vec::len)));
            program.waits_at = Some(if answer.is_ok() { now } else { now + INTERVAL });
            for change in answer.unwrap_or_default() {
                let key = u32::from_be_bytes(change.key[..].try_into().unwrap());
                program.cursors.insert(key, Some(change.cursor));
            }
            if program.way == Way::Stream {
                continue;
            }
            program.last_answer = *self.watches.last_answer(id);
            self.watches.remove(program.watcher.take().unwrap());
        }
    }

    fn begin(&mut self, ticket: Ticket, shard: ShardId, operation: Operation) {
        self.link_free_at = self.link_free_at.max(self.now + self.round_trip);
        let outcome = if let Operation::Read { key } = operation {
            self.link_free_at += self.read_time;
            Outcome::Read(Some(self.record(&key)))
        } else {
            let before = self.followed_at.insert(shard, self.now);
            let keys = before.filter(|at| self.now < at + RETENTION).map(|_| Vec::new());
            Outcome::Followed(Box::new(Followed { bookmarks: Vec::new(), keys }))
        };
        let deadline = self.now + self.watches.deadline;
        let is_late = self.link_free_at > deadline;
        let outcome = if is_late { Outcome::Failed(Failure::NoQuorum) } else { outcome };
        self.outcomes.push_back((self.link_free_at.min(deadline), ticket, outcome));
    }
}

#[test]
fn a_list_that_takes_long_to_read_comes_in_parts_with_errors_in_time() {
    for way in WAYS {
        let mut site = Site::new(40 * GRANULE, 5 * GRANULE, 16);
        site.add(way, 0..1024);
        site.catch_up(15 * MEMORY);
        if way != Way::NewConnections {
            let errors = site.programs[0].answers.iter().filter(|it| it.1.is_none());
            let times =
                Vec::from_iter([0].into_iter().chain(errors.map(|it| it.0)).chain([site.now]));
            assert!(
                times.len() > 2 && times.windows(2).all(|it| it[1] - it[0] <= PROMISE),
                "{times:?}"
            );
        }
    }
}

#[test]
fn so_does_one_at_the_longest_round_trip() {
    let mut site = Site::new(600 * GRANULE, 1, 16);
    site.watches.deadline = pawl_core::deadline_for(600);
    site.add(Way::Stream, 0..50_000);
    site.catch_up(25 * MEMORY);
}

#[test]
fn an_answer_ends_at_four_megabytes() {
    for way in WAYS {
        let mut site = Site::new(GRANULE, 10, 4096);
        site.add(way, 0..4096);
        site.catch_up(MEMORY);
        assert!(site.programs[0].answers.iter().all(|it| matches!(it.1, Some(..=1025))));
    }
}

#[test]
fn watchers_of_overlapping_keys_that_begin_together_all_get_their_values() {
    for way in WAYS {
        let mut site = Site::new(80 * GRANULE, GRANULE / 2, 16);
        (0..20).for_each(|first| site.add(way, (0..1000).map(|it| (first * 500 + it) % 10_000)));
        site.catch_up(20 * MEMORY);
    }
}

#[test]
fn reading_everything_again_takes_one_pass_and_holds_up_no_short_list() {
    for way in WAYS {
        let mut site = Site::new(80 * GRANULE, GRANULE / 2, 16);
        (0..20).for_each(|it| site.add(way, 1000 * it..1000 * (it + 1)));
        site.add(way, [19_999]);
        site.catch_up(30 * MEMORY);
        let rested_at = site.now + DEADLINE;
        site.run_until(PROMISE, |site| site.now > rested_at);
        site.programs[20].answers.clear();

        site.followed_at.clear();
        let ends_at = site.now + 13 * MEMORY;
        site.run_until(20 * MEMORY, |site| site.now > ends_at + 2 * PROMISE);
        let mut answers = site.programs.iter().flat_map(|it| &it.answers);
        assert!(answers.all(|it| it.0 < ends_at || it.1 == Some(0)), "{way:?}");
        assert!(site.programs[20].answers.iter().all(|it| it.1.is_some()), "{way:?}");

        site.value[0] = 1;
        site.followed_at.clear();
        site.run_until(PROMISE, |site| site.has_all(&site.programs[20]));
        site.catch_up(30 * MEMORY);
    }
}

/// An open bug: see `journal/bug-watches-outlast-an-outage.md`.
#[test]
#[should_panic(expected = "got errors")]
fn nor_does_it_fail_a_long_one() {
    let mut site = Site::new(80 * GRANULE, GRANULE / 2, 16);
    (0..20).for_each(|it| site.add(Way::Stream, 1000 * it..1000 * (it + 1)));
    site.catch_up(30 * MEMORY);
    let mut errors_in = |time, loses_bookmarks| {
        site.programs.iter_mut().for_each(|it| it.answers.clear());
        if loses_bookmarks {
            site.followed_at.clear();
        }
        let ends_at = site.now + time;
        site.run_until(2 * time, |site| site.now > ends_at);
        site.programs.iter().flat_map(|it| &it.answers).filter(|it| it.1.is_none()).count()
    };
    assert_eq!(errors_in(2 * PROMISE, false), 0);
    assert!(errors_in(2 * PROMISE, true) == 0, "the lists got errors");
}

#[test]
fn a_list_that_is_given_up_after_a_part_fails_no_other() {
    let mut site = Site::new(40 * GRANULE, 5 * GRANULE, 16);
    site.add(Way::OneConnection, 0..1024);
    while site.programs[0].answers.pop().is_none_or(|it| it.1.is_none()) {
        site.step();
    }
    let program = &mut site.programs[0];
    assert!(matches!(program.last_answer, LastAnswer::Part { .. }));
    program.cursors = [(5000, None)].into();
    site.catch_up(PROMISE);
    assert!(matches!(site.programs[0].answers[..], [(_, Some(1))]));
}
