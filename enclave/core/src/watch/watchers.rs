//! Those who wait for a change, and when each is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;

use slab::Slab;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::Cursor;
use super::accounts::AccountId;
use super::links::{Link, Links};
use super::tracker::{Event, Moment, REGISTER_BYTES, ROUND_INTERVAL, RegisterId, Tracker};
use crate::flow::timing::{DEADLINE, INTERVAL};
use crate::{Failure, Key, Micros, Operation, Outcome, Record, ShardId, Ticket};

/// What a watch takes beside its register.
const WATCH_BYTES: usize = 32;
/// An answer ends with the value that takes it past this. The next wait gives the rest.
const MAX_ANSWER_BYTES: usize = 4 << 20;
/// Of the values that have been found for some watchers, and wait for those watchers' other reads.
const MAX_FOUND_BYTES: usize = 64 << 20;
/// How long after a timeout its rounds may begin: the most that is a tenth of it, or else the least.
/// Timeouts that fall so close together share their rounds, and the longest need only the regular ones.
const SLACKS: [Micros; 4] = [ROUND_INTERVAL, 5 * INTERVAL, 2 * INTERVAL, INTERVAL];

pub type WatcherId = u32;

/// The registers that differ from their cursors, which are none after a timeout. A failure names its shard.
pub type WatchAnswer = Result<Vec<Change>, (ShardId, Failure)>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: Key,
    pub cursor: Cursor,
    pub record: Option<Record>,
}

/// What a watcher's last answer left it knowing. A connection carries this from one watcher to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LastAnswer {
    #[default]
    Whole,
    /// Other registers may have differed since this time. Parts would hide that for ever, so it keeps running.
    /// It does so for any list that has `owed`, which is the hash of one of their keys.
    Part { since: Micros, owed: u64 },
    /// It knows that it is behind, so its reads have their whole time again.
    Error,
}

/// All the watches of one thread. Its clock must never go back.
#[derive(Clone)]
pub struct Watches {
    /// How long a shard may go unconfirmed before its watchers fail. See [`crate::deadline_for`].
    pub deadline: Micros,
    /// What one user's watches may take if there is no other, and again the values that wait.
    pub most_bytes: usize,
    tracker: Tracker,
    watchers: Slab<Watcher>,
    links: Links,
    /// Those that wait for a round of a shard to begin after a moment.
    unconfirmed: BTreeSet<(ShardId, Moment, WatcherId)>,
    timers: BTreeSet<(Micros, WatcherId)>,
    count: usize,
    found_bytes: usize,
    answers: Vec<(WatcherId, WatchAnswer)>,
}

#[derive(Clone)]
struct Watcher {
    account: AccountId,
    watches: Box<[Watch]>,
    shards: Box<[ShardId]>,
    wait: Option<Wait>,
    last_answer: LastAnswer,
    /// It is given only reads that began after this: its last wait, or the first of those that had parts.
    asked: Moment,
}

#[derive(Clone)]
struct Watch {
    register: RegisterId,
    /// Its place among the register's links.
    link: u32,
    /// Of what the watcher was last given.
    cursor: Option<Cursor>,
}

#[derive(Clone, Default)]
struct Wait {
    began: Micros,
    /// `None` once that time has come.
    timeout_at: Option<Micros>,
    /// One of [`SLACKS`], or 0 if its rounds are not to be put off.
    slack: Micros,
    /// If a shard had gone unconfirmed for too long even when it began, it fails no sooner than this. That keeps
    /// a client from spinning. It is brief, since the client may have had only answers until then.
    excused_until: Micros,
    /// The places of the watches that may differ, and await a read.
    unread: BTreeSet<u32>,
    /// Their time runs from then.
    unread_since: Micros,
    /// When the registers in doubt were last added to them.
    doubts_added: Moment,
    /// When one of them was last read.
    progress_at: Micros,
    /// The moment of its entries in [`Watches::unconfirmed`], and how many there are.
    unconfirmed: (Moment, usize),
    found: BTreeMap<u32, (Cursor, Option<Record>)>,
    found_bytes: usize,
    timer: Micros,
}

impl Watches {
    /// For a node's coordinator.
    pub fn new(entropy: u64) -> Watches {
        Watches::of(Tracker::new(entropy, 1))
    }

    /// A direct client's rounds go to several coordinators, so more must begin together to share packets.
    pub fn for_client(entropy: u64) -> Watches {
        Watches::of(Tracker::new(entropy, 5))
    }

    fn of(tracker: Tracker) -> Watches {
        let (watchers, links, unconfirmed, timers, count, found_bytes, answers) =
            Default::default();
        Watches {
            deadline: DEADLINE,
            most_bytes: super::MAX_WATCH_BYTES,
            tracker,
            watchers,
            links,
            unconfirmed,
            timers,
            count,
            found_bytes,
            answers,
        }
    }

    /// How many there are: one for each key of each watcher.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn count_of(&self, id: WatcherId) -> usize {
        self.watchers[id as usize].watches.len()
    }

    /// A cursor of `None` differs from everything. Gives `None` if the user could pass its share of the memory.
    pub fn add(
        &mut self,
        user: &str,
        keys: &[(ShardId, Key, Option<Cursor>)],
    ) -> Option<WatcherId> {
        let own_bytes = watcher_bytes(keys.len());
        let register_bytes: usize = keys.iter().map(|(_, key, _)| REGISTER_BYTES + key.len()).sum();
        let account = self.tracker.accounts.with_room(
            user,
            own_bytes + register_bytes,
            2 * self.most_bytes,
        )?;
        self.tracker.accounts.charge(account, own_bytes);
        self.count += keys.len();
        let id = self.watchers.vacant_key() as WatcherId;
        let mut last = None;
        let watches = keys.iter().zip(0..).map(|((shard, key, cursor), place)| {
            let register = *last.insert(self.tracker.hold(*shard, key, last, account));
            Watch { register, link: self.links.push(register, (id, place)), cursor: *cursor }
        });
        let shards = BTreeSet::from_iter(keys.iter().map(|key| key.0)).into_iter().collect();
        let (watches, last_answer) = (watches.collect(), LastAnswer::default());
        let asked = self.tracker.next_moment();
        self.watchers.insert(Watcher { account, watches, shards, wait: None, last_answer, asked });
        Some(id)
    }

    pub fn last_answer(&mut self, id: WatcherId) -> &mut LastAnswer {
        &mut self.watchers[id as usize].last_answer
    }

    /// It gets no answer after this, and its id may be used again.
    pub fn remove(&mut self, id: WatcherId) {
        self.end_wait(id);
        self.answers.retain(|answer| answer.0 != id);
        let account = self.watchers[id as usize].account;
        for place in 0..self.watchers[id as usize].watches.len() {
            let Watch { register, link, .. } = self.watchers[id as usize].watches[place];
            if let Some((moved, place)) = self.links.swap_remove(register, link) {
                self.watchers[moved as usize].watches[place as usize].link = link;
            }
            let payer = self
                .links
                .of(register)
                .first()
                .map_or(account, |it| self.watchers[it.0 as usize].account);
            self.tracker.release(register, payer);
        }
        let count = self.watchers.remove(id as usize).watches.len();
        self.count -= count;
        self.tracker.accounts.refund(account, watcher_bytes(count));
    }

    /// One answer will follow, which moves the watcher's cursors on. It must not be waiting already.
    pub fn wait(&mut self, id: WatcherId, timeout: Option<Micros>, now: Micros) {
        let moment = self.tracker.next_moment();
        let timeout = timeout.unwrap_or(Micros::MAX);
        let slack = SLACKS.into_iter().find(|&it| it <= timeout / 10).unwrap_or(INTERVAL);
        let slack = if timeout == 0 { 0 } else { slack };
        let timeout_at = Some(now.saturating_add(timeout));
        let watcher = &mut self.watchers[id as usize];
        if let LastAnswer::Part { owed, .. } = watcher.last_answer
            && watcher.watches.iter().all(|it| it.key_hash(&self.tracker) != owed)
        {
            watcher.last_answer = LastAnswer::Whole;
        }
        let (unread_since, excused_until) = match watcher.last_answer {
            LastAnswer::Part { since, .. } => (since, 0),
            LastAnswer::Whole | LastAnswer::Error => {
                watcher.asked = moment;
                (now, now + INTERVAL)
            }
        };
        let wait =
            Wait { began: now, timeout_at, slack, excused_until, unread_since, ..Wait::default() };
        let is_recent = |&shard: &ShardId| {
            self.tracker.confirmed_at(shard).is_some_and(|at| now < at + self.deadline)
        };
        let are_recent = watcher.shards.iter().all(is_recent);
        assert!(watcher.wait.replace(wait).is_none(), "a watcher waits once at a time");
        self.await_reads(id, |watch, cursor| watch.cursor.is_none() || watch.cursor != cursor);
        if !are_recent {
            self.await_rounds(id, 0, now);
        }
        self.review(id, now);
    }

    /// Brings its timeout forward to now.
    pub fn hurry(&mut self, id: WatcherId, now: Micros) {
        if let Some(wait @ Wait { slack: 1.., .. }) = &mut self.watchers[id as usize].wait {
            (wait.timeout_at, wait.slack) = (Some(now), 0);
            self.review(id, now);
        }
    }

    pub fn on_hint(&mut self, shard: ShardId, keys: &[Key]) {
        keys.iter().for_each(|key| self.tracker.on_hint(shard, key));
    }

    /// Takes the outcome of an operation that [`Watches::poll`] gave.
    pub fn on_outcome(&mut self, ticket: Ticket, outcome: Outcome, now: Micros) {
        let rank_of = |register| self.links.of(register).iter().map(|it| it.1).min().unwrap_or(0);
        match self.tracker.on_outcome(ticket, outcome, now, self.deadline, rank_of) {
            Event::Read(register, began, result) => self.on_read(register, began, &result, now),
            Event::Round(shard, began, result) => self.on_round(shard, began, result),
        }
    }

    /// When [`Watches::poll`] next has something to do.
    pub fn wake_at(&self) -> Option<Micros> {
        let answers = (!self.answers.is_empty()).then_some(0);
        [self.timers.first().map(|it| it.0), self.tracker.wake_at(), answers]
            .into_iter()
            .flatten()
            .min()
    }

    /// Adds the operations that are to begin now. Each must be given one outcome, under its ticket.
    pub fn poll(&mut self, now: Micros, operations: &mut Vec<(Ticket, ShardId, Operation)>) {
        // Watchers of the same shards fall due together. If no shard is late, one look serves them all.
        let mut oldest = None;
        while let Some(&(_, id)) = self.timers.first().filter(|(at, _)| *at <= now) {
            let wait = self.wait_of(id);
            if wait.is_idle()
                && wait.timeout_at > Some(now)
                && let Some(at) = *oldest.get_or_insert_with(|| self.tracker.oldest_confirmation())
                && now + INTERVAL < at + self.deadline
            {
                self.set_timer(id, at + self.deadline);
            } else {
                self.review(id, now);
            }
        }
        self.tracker.take_operations(now, operations);
        if self.tracker.accounts.is_empty() {
            (self.watchers, self.links) = Default::default();
        }
    }

    /// Moves the answers so far to the end of `into`.
    pub fn take_answers(&mut self, into: &mut Vec<(WatcherId, WatchAnswer)>) {
        into.append(&mut self.answers);
    }

    fn on_read(
        &mut self,
        register: RegisterId,
        began: Moment,
        result: &Result<Option<Record>, Failure>,
        now: Micros,
    ) {
        let (shard, cursor) = (self.tracker.shard_of(register), self.tracker.cursor(register));
        let is_in_doubt = self.tracker.in_doubt_since(register).is_some();
        for (id, place) in SmallVec::<[Link; 2]>::from_slice(self.links.of(register)) {
            let Watcher { watches, wait: Some(wait), asked, .. } = &mut self.watchers[id as usize]
            else {
                continue;
            };
            let (record, cursor) = match result {
                Ok(record) => (record, cursor.expect("a read gives a cursor")),
                Err(failure) => {
                    self.fail(id, shard, *failure);
                    continue;
                }
            };
            let others_bytes = self.found_bytes - wait.found_bytes;
            wait.found_bytes -= wait.found.remove(&place).map_or(0, |old| size_bytes(&old.1));
            let was_unread = wait.unread.remove(&place);
            wait.progress_at = if was_unread { now } else { wait.progress_at };
            let differs = watches[place as usize].cursor != Some(cursor);
            // An earlier read may be older than what the watcher was last given, here or elsewhere.
            if differs && began > *asked {
                wait.found.insert(place, (cursor, record.clone()));
                wait.found_bytes += size_bytes(record);
            } else if differs || (is_in_doubt && began < wait.doubts_added) {
                wait.unread.insert(place);
                self.tracker.read(register, 0);
            }
            self.found_bytes = others_bytes + wait.found_bytes;
            let is_full = wait.found_bytes > MAX_ANSWER_BYTES;
            let lacks_room =
                wait.found_bytes > 0 && self.found_bytes > MAX_FOUND_BYTES.min(self.most_bytes);
            let is_answered =
                self.answer_if_ready(id) || ((is_full || lacks_room) && self.answer_in_part(id));
            if !is_answered && lacks_room {
                self.fail(id, shard, Failure::Overloaded);
            }
        }
    }

    fn on_round(&mut self, shard: ShardId, began: Moment, result: Result<(), Failure>) {
        let served = self.unconfirmed.extract_if((shard, 0, 0)..(shard, began, 0), |_| true);
        for (_, _, id) in Vec::from_iter(served) {
            let wait = self.wait_of(id);
            wait.unconfirmed.1 -= 1;
            if let Err(failure) = result {
                self.fail(id, shard, failure);
            } else if wait.unconfirmed.1 == 0 {
                if wait.is_idle() {
                    self.wait_of(id).unread_since = self.oldest_round(id).0;
                }
                self.await_reads(id, |_, _| false);
                self.answer_if_ready(id);
            }
        }
    }

    /// Acts on the watcher's timeout, or on a silence that has lasted too long. Then sets its timer.
    fn review(&mut self, id: WatcherId, now: Micros) {
        let wait = self.wait_of(id);
        if wait.timeout_at.take_if(|at| *at <= now).is_some() {
            // If it still awaits the rounds of its beginning, these stand in for them.
            let slack = if wait.unconfirmed.1 == 0 { wait.slack } else { 0 };
            wait.slack = slack;
            self.await_rounds(id, slack, now);
        }
        if self.answer_if_ready(id) {
            return;
        }
        let (round, read, deadline) = (self.oldest_round(id), self.oldest_read(id), self.deadline);
        let (since, shard) = read.map_or(round, |it| it.min(round));
        let (wait, due_at) = (self.wait_of(id), since.saturating_add(deadline));
        if wait.is_idle() {
            wait.unread_since = since;
        }
        let had_time = due_at > wait.began;
        let lapses_at = if had_time { due_at } else { wait.excused_until };
        if now < lapses_at {
            return self.set_timer(id, lapses_at);
        }
        // Its reads are many, and not stuck. Thrown away, they would only be made again.
        let is_slow = now < wait.progress_at + deadline / 2 && now < round.0 + deadline;
        let are_many = Some(wait.began) <= self.tracker.full_at;
        if is_slow && are_many && had_time && self.answer_in_part(id) {
            return;
        }
        let had_part = matches!(self.last_answer(id), LastAnswer::Part { .. });
        let cause = if had_part { Failure::Overloaded } else { Failure::NoQuorum };
        self.fail(id, shard, self.tracker.failure(shard).unwrap_or(cause));
    }

    /// The watcher's shard that has gone longest unconfirmed, and since when.
    fn oldest_round(&self, id: WatcherId) -> (Micros, ShardId) {
        let Watcher { shards, wait, .. } = &self.watchers[id as usize];
        let began = wait.as_ref().expect("it is waiting").began;
        let confirmed = |&shard| (self.tracker.confirmed_at(shard).unwrap_or(began), shard);
        shards.iter().map(confirmed).min().unwrap_or((Micros::MAX, 0))
    }

    /// Since when one of the watcher's registers has awaited a read, and its shard.
    fn oldest_read(&self, id: WatcherId) -> Option<(Micros, ShardId)> {
        let watcher = &self.watchers[id as usize];
        let wait = watcher.wait.as_ref().expect("it is waiting");
        let in_doubt = |it: &Watch| Some((watcher.in_doubt_since(it, &self.tracker)?, it.register));
        let unread = |&place| (wait.unread_since, watcher.watches[place as usize].register);
        let all =
            watcher.watches.iter().filter_map(in_doubt).chain(wait.unread.first().map(unread));
        all.min().map(|(since, register)| (since, self.tracker.shard_of(register)))
    }

    /// The watcher waits for a read of each register that is in doubt, or that `may_differ` from its cursor here.
    fn await_reads(&mut self, id: WatcherId, may_differ: impl Fn(&Watch, Option<Cursor>) -> bool) {
        let (moment, watcher) = (self.tracker.next_moment(), &mut self.watchers[id as usize]);
        let began = watcher.wait.as_ref().expect("it is waiting").began;
        let (mut reads, mut oldest) = (Vec::new(), Micros::MAX);
        for (watch, place) in watcher.watches.iter().zip(0..) {
            let since = watcher.in_doubt_since(watch, &self.tracker);
            if since.is_some() || may_differ(watch, self.tracker.cursor(watch.register)) {
                let has_time = since.is_none_or(|at| began < at + self.deadline);
                reads.push((place, watch.register, has_time));
                oldest = oldest.min(since.unwrap_or(oldest));
            }
        }
        let wait = watcher.wait.as_mut().expect("it is waiting");
        wait.unread.append(&mut reads.iter().map(|it| it.0).collect());
        (wait.unread_since, wait.doubts_added) = (wait.unread_since.min(oldest), moment);

        // If the first always went first, those that keep changing could fill every part.
        let first = (xxh3_64(&moment.to_le_bytes()) as usize).checked_rem(reads.len());
        reads.rotate_left(first.unwrap_or(0));
        // Until those that are out of time have been read, each wait fails and wastes its other reads.
        reads.sort_by_key(|&(.., has_time)| has_time);
        for ((_, register, _), rank) in reads.into_iter().zip(0..) {
            // One under way may be enough, and its end will show that.
            if !self.tracker.is_being_read(register) {
                self.tracker.read(register, rank);
            }
        }
    }

    fn set_timer(&mut self, id: WatcherId, lapses_at: Micros) {
        let wait = self.watchers[id as usize].wait.as_mut().expect("it is waiting");
        let timer = wait.timeout_at.map_or(lapses_at, |at| at.min(lapses_at));
        self.timers.remove(&(replace(&mut wait.timer, timer), id));
        self.timers.insert((timer, id));
    }

    /// The watcher waits until each of its shards has had a round that began after this call.
    fn await_rounds(&mut self, id: WatcherId, slack: Micros, now: Micros) {
        let (moment, watcher) = (self.tracker.next_moment(), &mut self.watchers[id as usize]);
        let wait = watcher.wait.as_mut().expect("it is waiting");
        let (before, _) = replace(&mut wait.unconfirmed, (moment, watcher.shards.len()));
        for &shard in &watcher.shards {
            self.unconfirmed.remove(&(shard, before, id));
            self.unconfirmed.insert((shard, moment, id));
            self.tracker.confirm_within(shard, slack, now);
        }
    }

    /// A whole answer vouches for all the watcher's registers. Otherwise one that keeps changing could hide
    /// that another cannot be read.
    fn answer_if_ready(&mut self, id: WatcherId) -> bool {
        let wait = self.wait_of(id);
        let is_known = wait.unread.is_empty() && wait.is_confirmed();
        if !is_known || (wait.found.is_empty() && wait.timeout_at.is_some()) {
            return false;
        }
        self.answer(id);
        true
    }

    /// False if it has nothing to give, or a shard may be down.
    fn answer_in_part(&mut self, id: WatcherId) -> bool {
        let wait = self.wait_of(id);
        (!wait.found.is_empty() && wait.is_confirmed()).then(|| self.answer(id)).is_some()
    }

    fn answer(&mut self, id: WatcherId) {
        let Wait { mut found, unread, unread_since, .. } =
            self.end_wait(id).expect("it is waiting");
        let (watcher, mut changes, mut bytes) = (&mut self.watchers[id as usize], Vec::new(), 0);
        while bytes <= MAX_ANSWER_BYTES
            && let Some((place, (cursor, record))) = found.pop_first()
        {
            let watch = &mut watcher.watches[place as usize];
            watch.cursor = Some(cursor);
            bytes += size_bytes(&record);
            changes.push(Change {
                key: Key::new(self.tracker.key(watch.register)),
                cursor,
                record,
            });
        }
        let owed = found.keys().chain(&unread).next();
        let owed = owed.map(|&place| watcher.watches[place as usize].key_hash(&self.tracker));
        watcher.last_answer =
            owed.map_or(LastAnswer::Whole, |owed| LastAnswer::Part { since: unread_since, owed });
        self.answers.push((id, Ok(changes)));
    }

    fn fail(&mut self, id: WatcherId, shard: ShardId, failure: Failure) {
        self.end_wait(id);
        *self.last_answer(id) = LastAnswer::Error;
        self.answers.push((id, Err((shard, failure))));
    }

    fn end_wait(&mut self, id: WatcherId) -> Option<Wait> {
        let watcher = &mut self.watchers[id as usize];
        let wait = watcher.wait.take()?;
        self.timers.remove(&(wait.timer, id));
        self.found_bytes -= wait.found_bytes;
        if let (moment, 1..) = wait.unconfirmed {
            watcher
                .shards
                .iter()
                .for_each(|&shard| _ = self.unconfirmed.remove(&(shard, moment, id)));
        }
        Some(wait)
    }

    fn wait_of(&mut self, id: WatcherId) -> &mut Wait {
        self.watchers[id as usize].wait.as_mut().expect("it is waiting")
    }
}

impl Watcher {
    /// If one of its registers is in doubt: when the time for reading it began to run.
    fn in_doubt_since(&self, watch: &Watch, tracker: &Tracker) -> Option<Micros> {
        let since = tracker.in_doubt_since(watch.register)?;
        let after_error = self.wait.as_ref().filter(|_| self.last_answer == LastAnswer::Error);
        Some(after_error.map_or(since, |wait| since.max(wait.began)))
    }
}

impl Watch {
    fn key_hash(&self, tracker: &Tracker) -> u64 {
        xxh3_64(tracker.key(self.register))
    }
}

impl Wait {
    /// As far as is known, the watcher has every register's value.
    fn is_idle(&self) -> bool {
        self.unread.is_empty() && self.found.is_empty()
    }

    fn is_confirmed(&self) -> bool {
        // A change that comes in the slack is told at once, as it would have been before the timeout.
        let is_in_slack = self.timeout_at.is_none() && self.slack > 0;
        self.unconfirmed.1 == 0 || (is_in_slack && !self.found.is_empty())
    }
}

/// Its key has been charged to the watcher's account.
fn size_bytes(record: &Option<Record>) -> usize {
    record.as_ref().and_then(Record::value).map_or(0, <[u8]>::len)
}

/// Never 0, so that its account stays open.
fn watcher_bytes(keys: usize) -> usize {
    WATCH_BYTES * keys.max(1)
}
