//! Keeps a cursor for each watched register, however many watch it.
//!
//! A *round* is a [`Follow`] of one shard. Each register that it names is *in doubt* until it has been read again.
//! Every other cursor of the shard reflects all the writes that were complete when the round began.
//!
//! No round waits for reads. If it did, a long backlog would outlast the members' feeds, and begin again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::{replace, take};

use hashbrown::HashTable;
use slab::Slab;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::accounts::{AccountId, Accounts};
use super::window::Window;
use super::{Bookmark, Cursor, Follow, Followed, Interest};
use crate::flow::timing::{INTERVAL, MEMORY, TARGET};
use crate::{Failure, Key, Micros, Operation, Outcome, Record, ShardId, Ticket};

pub(super) const ROUND_INTERVAL: Micros = MEMORY;
/// Each shard has one such part of the interval for its rounds, so that they are evenly spread.
/// Shorter ones would let too few rounds share a packet.
const PHASE: Micros = INTERVAL / 4;
/// The shards begin their rounds in batches, a [`TARGET`] apart. Those of a batch share packets, and no
/// batch holds up this thread's reads for long.
const MOST_BATCHES: usize = 32;
const SMALLEST_BATCH: usize = 4;
/// A shard with so many registers waiting to be read is behind.
const BACKLOG: usize = 8;
/// What a register takes beside its key, with room for the tables' slack.
pub(super) const REGISTER_BYTES: usize = 112;

pub(super) type RegisterId = u32;
/// Orders the beginnings of operations and of waits. A clock could give two of them one time.
pub(super) type Moment = u64;

#[derive(Clone)]
pub(super) struct Tracker {
    seed: u64,
    /// Phases and batches are this many times larger.
    fan_out: usize,
    registers: Slab<Register>,
    shards: BTreeMap<ShardId, Shard>,
    /// Those that may have a read to begin.
    ready: BTreeSet<ShardId>,
    /// By ticket.
    running: Slab<Running>,
    /// Registers that lost their last holder. They stay for a round or two, for the next long poll.
    released: Vec<RegisterId>,
    /// The registers in doubt, and when each one's cursor was last known to be current.
    doubts: BTreeMap<RegisterId, Micros>,
    window: Window,
    /// When it last held a read back.
    pub full_at: Option<Micros>,
    moment: Moment,
    /// The rounds to come. Each shard that has registers has one here, or due.
    timetable: BTreeSet<(Micros, ShardId)>,
    sweep_at: Micros,
    retry_at: Option<Micros>,
    /// The shards that want a round and have none, in turn.
    due: VecDeque<ShardId>,
    /// When the next batch begins, and how many more rounds the present one may have.
    batch: (Micros, usize),
    pub accounts: Accounts,
}

#[derive(Clone)]
struct Register {
    key: Box<[u8]>,
    /// Of the last read, unless that failed.
    cursor: Option<Cursor>,
    holders: u32,
    /// That of one of its holders, or of the last.
    payer: AccountId,
    /// What came after it in the last list of keys. It may since have gone, or become another register.
    next: RegisterId,
    shard: ShardId,
    stage: Stage,
    /// While it is queued: its place there.
    turn: u64,
    /// A round has named it since its last read began.
    is_suspect: bool,
    /// While it is among the released: whether it has had no holder since the last sweep.
    is_unused: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// No follow has had it in its interest, so a change after a read could go unreported.
    Joining,
    Queued,
    Reading {
        must_repeat: bool,
    },
    Resting,
}

#[derive(Clone, Default)]
struct Shard {
    index: HashTable<RegisterId>,
    /// `None` if registers have come or gone since it was worked out.
    interest: Option<Interest>,
    bookmarks: Vec<Bookmark>,
    joining: Vec<RegisterId>,
    /// The registers to read, by their turns. This is fair queueing: see [`Tracker::read`].
    queue: BTreeSet<(u64, RegisterId)>,
    /// Of the last register that left the queue.
    turn: u64,
    reads: usize,
    /// When the one under way began.
    round: Option<(Moment, Micros)>,
    wants_round: bool,
    /// When the last round that succeeded began.
    confirmed_at: Option<Micros>,
    /// Of the last round.
    failure: Option<Failure>,
}

#[derive(Clone)]
enum Running {
    Follow { shard: ShardId, joined: Vec<RegisterId> },
    Read { register: RegisterId, began: (Moment, Micros), under_way: usize },
}

/// The end of a read or of a round, and when that began.
pub(super) enum Event {
    Read(RegisterId, Moment, Result<Option<Record>, Failure>),
    Round(ShardId, Moment, Result<(), Failure>),
}

impl Tracker {
    pub fn new(seed: u64, fan_out: usize) -> Tracker {
        let (registers, shards, ready, running, released) = Default::default();
        let (moment, timetable, sweep_at, retry_at, due, batch, accounts) = Default::default();
        Tracker {
            seed,
            fan_out,
            registers,
            shards,
            ready,
            running,
            released,
            doubts: BTreeMap::new(),
            window: Window::default(),
            full_at: None,
            moment,
            timetable,
            sweep_at,
            retry_at,
            due,
            batch,
            accounts,
        }
    }

    pub fn next_moment(&mut self) -> Moment {
        self.moment += 1;
        self.moment
    }

    /// `after` came before it in its list. A long poll repeats its list, so that spares a search of cold memory.
    pub fn hold(
        &mut self,
        shard: ShardId,
        key: &[u8],
        after: Option<RegisterId>,
        account: AccountId,
    ) -> RegisterId {
        let is_it = |&id: &RegisterId| {
            self.registers.get(id as usize).is_some_and(|it| it.shard == shard && *it.key == *key)
        };
        let guess = after.map(|id| self.registers[id as usize].next).filter(is_it);
        let id = guess
            .or_else(|| self.find(shard, key))
            .unwrap_or_else(|| self.add(shard, key, account));
        after.into_iter().for_each(|after| self.registers[after as usize].next = id);
        let register = &mut self.registers[id as usize];
        register.holders += 1;
        register.is_unused = register.is_unused.and(Some(false));
        id
    }

    /// `payer` is the account of a holder that stays, or else of the one that goes.
    pub fn release(&mut self, id: RegisterId, payer: AccountId) {
        let register = &mut self.registers[id as usize];
        if register.payer != payer {
            let bytes = REGISTER_BYTES + register.key.len();
            self.accounts.charge(payer, bytes);
            self.accounts.refund(replace(&mut register.payer, payer), bytes);
        }
        register.holders -= 1;
        if register.holders == 0 && register.is_unused.replace(false).is_none() {
            self.released.push(id);
        }
    }

    pub fn key(&self, id: RegisterId) -> &[u8] {
        &self.registers[id as usize].key
    }

    pub fn shard_of(&self, id: RegisterId) -> ShardId {
        self.registers[id as usize].shard
    }

    pub fn cursor(&self, id: RegisterId) -> Option<Cursor> {
        self.registers[id as usize].cursor
    }

    pub fn confirmed_at(&self, shard: ShardId) -> Option<Micros> {
        self.shards[&shard].confirmed_at
    }

    /// When the shard that has gone longest unconfirmed was last confirmed, if all have been and nothing is in doubt.
    pub fn oldest_confirmation(&self) -> Option<Micros> {
        self.shards.values().map(|it| it.confirmed_at).min().filter(|_| self.doubts.is_empty())?
    }

    pub fn is_being_read(&self, id: RegisterId) -> bool {
        matches!(self.registers[id as usize].stage, Stage::Reading { .. })
    }

    pub fn in_doubt_since(&self, id: RegisterId) -> Option<Micros> {
        self.doubts.get(&id).copied()
    }

    pub fn failure(&self, shard: ShardId) -> Option<Failure> {
        self.shards[&shard].failure
    }

    /// Sees that a read of the register begins after this call. `rank` is how many reads its watcher wants before
    /// this one. Each watcher's first read thus goes ahead of the rest of a long list.
    pub fn read(&mut self, id: RegisterId, rank: u32) {
        match &mut self.registers[id as usize].stage {
            Stage::Joining => {}
            Stage::Reading { must_repeat } => *must_repeat = true,
            Stage::Queued | Stage::Resting => self.enqueue(id, rank),
        }
    }

    /// Sees that a round of the shard begins after this call.
    pub fn confirm(&mut self, shard: ShardId) {
        let state = self.shard(shard);
        if !replace(&mut state.wants_round, true) && state.round.is_none() {
            self.due.push_back(shard);
        }
    }

    /// The same, within `slack`. If that divides [`ROUND_INTERVAL`], the regular rounds serve too.
    pub fn confirm_within(&mut self, shard: ShardId, slack: Micros, now: Micros) {
        if slack == 0 {
            return self.confirm(shard);
        }
        let phase =
            self.seed % ROUND_INTERVAL + PHASE * self.fan_out as Micros * Micros::from(shard);
        self.timetable.insert((now + slack - (now + phase) % slack, shard));
    }

    /// The next round reads the register in any case. So a shard that is behind only brings that forward.
    pub fn on_hint(&mut self, shard: ShardId, key: &[u8]) {
        if self.shards.get(&shard).is_some_and(Shard::is_behind) {
            self.confirm(shard);
        } else if let Some(id) = self.find(shard, key) {
            self.read(id, 0);
        }
    }

    pub fn wake_at(&self) -> Option<Micros> {
        let round_at = self.timetable.first().map(|it| it.0);
        let at = self.retry_at.into_iter().chain(round_at).fold(self.sweep_at, Micros::min);
        let at = if self.due.is_empty() {
            at
        } else {
            at.min(if self.batch.1 > 0 { 0 } else { self.batch.0 })
        };
        (!self.shards.is_empty()).then_some(if self.ready.is_empty() { at } else { 0 })
    }

    pub fn take_operations(&mut self, now: Micros, into: &mut Vec<(Ticket, ShardId, Operation)>) {
        if self.sweep_at <= now {
            self.sweep_at = now + ROUND_INTERVAL;
            self.sweep();
        }
        while let Some(&(_, shard)) = self.timetable.first().filter(|it| it.0 <= now) {
            self.timetable.pop_first();
            if self.shards.get(&shard).is_some_and(|it| !it.index.is_empty()) {
                self.confirm(shard);
            }
        }
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            let is_due = |it: &Shard| it.failure.is_some() && !it.index.is_empty();
            let due = self.shards.iter().filter(|it| is_due(it.1));
            Vec::from_iter(due.map(|it| *it.0)).into_iter().for_each(|shard| self.confirm(shard));
        }
        if self.batch.0 <= now && !self.due.is_empty() {
            let batch = SMALLEST_BATCH.max(self.shards.len().div_ceil(MOST_BATCHES));
            self.batch = (now + TARGET, batch * self.fan_out);
        }
        while let Some(shard) = self.due.pop_front_if(|_| self.batch.1 > 0) {
            self.batch.1 -= 1;
            self.begin_round(shard, now, into);
        }
        while let Some(shard) = self.ready.pop_first() {
            self.begin_reads(shard, now, into);
        }
    }

    /// `rank_of` gives a register's rank, as in [`Tracker::read`].
    pub fn on_outcome(
        &mut self,
        ticket: Ticket,
        outcome: Outcome,
        now: Micros,
        deadline: Micros,
        rank_of: impl Fn(RegisterId) -> u32,
    ) -> Event {
        match (self.running.remove(ticket as usize), outcome) {
            (Running::Follow { shard, joined }, Outcome::Followed(followed)) => {
                joined.into_iter().for_each(|id| self.enqueue(id, rank_of(id)));
                self.on_followed(shard, *followed, rank_of);
                let ((moment, time), state) = (self.end_round(shard), self.shard(shard));
                (state.confirmed_at, state.failure) = (Some(time), None);
                Event::Round(shard, moment, Ok(()))
            }
            (Running::Follow { shard, joined }, outcome) => {
                self.retry_at.get_or_insert(now + INTERVAL);
                let (state, failure) = (self.shard(shard), failure_of(&outcome));
                state.joining.extend(joined);
                state.failure = Some(failure);
                Event::Round(shard, self.end_round(shard).0, Err(failure))
            }
            (Running::Read { register: id, began, under_way }, outcome) => {
                let result = match outcome {
                    Outcome::Read(record) => Ok(record),
                    outcome => Err(failure_of(&outcome)),
                };
                let register = &mut self.registers[id as usize];
                register.cursor = result.as_ref().ok().map(|record| Cursor::of(record.as_ref()));
                match result {
                    Ok(_) if register.is_suspect => _ = self.doubts.insert(id, began.1),
                    Ok(_) => _ = self.doubts.remove(&id),
                    Err(_) => {}
                }
                let shard = register.shard;
                if replace(&mut register.stage, Stage::Resting)
                    == (Stage::Reading { must_repeat: true })
                {
                    self.read(id, 0);
                }
                self.shard(shard).reads -= 1;
                self.ready.insert(shard);
                if result.is_ok() {
                    self.window.on_read(under_way, now - began.1, deadline);
                }
                Event::Read(id, began.0, result)
            }
        }
    }

    fn on_followed(
        &mut self,
        shard: ShardId,
        Followed { bookmarks, keys }: Followed,
        rank_of: impl Fn(RegisterId) -> u32,
    ) {
        self.shard(shard).bookmarks = bookmarks;
        // Nothing is read before the first round.
        let Some(confirmed_at) = self.confirmed_at(shard) else { return };
        let named = match keys {
            Some(keys) => Vec::from_iter(keys.iter().filter_map(|key| self.find(shard, key))),
            None => Vec::from_iter(self.shard(shard).index.iter().copied()),
        };
        for id in named {
            let register = &mut self.registers[id as usize];
            // Without a cursor nobody is told that it is unchanged, until a later read gives it one.
            if register.cursor.is_some() || matches!(register.stage, Stage::Reading { .. }) {
                register.is_suspect = true;
                self.doubts.entry(id).or_insert(confirmed_at);
                self.read(id, rank_of(id));
            }
        }
    }

    /// Gives when it began.
    fn end_round(&mut self, shard: ShardId) -> (Moment, Micros) {
        let state = self.shard(shard);
        let (round, is_due) = (state.round.take(), state.wants_round);
        self.due.extend(is_due.then_some(shard));
        round.expect("a round is under way")
    }

    fn begin_round(
        &mut self,
        shard: ShardId,
        now: Micros,
        into: &mut Vec<(Ticket, ShardId, Operation)>,
    ) {
        self.confirm_within(shard, ROUND_INTERVAL, now);
        let moment = self.next_moment();
        let state = self.shards.get_mut(&shard).expect("a shard is tracked while it wants a round");
        state.wants_round = false;
        state.round = Some((moment, now));
        let keys = state.index.iter().map(|&id| &*self.registers[id as usize].key);
        let interest = state.interest.get_or_insert_with(|| Interest::of(keys)).clone();
        let follow = Follow { bookmarks: state.bookmarks.clone(), interest };
        let ticket =
            self.running.insert(Running::Follow { shard, joined: take(&mut state.joining) });
        into.push((ticket as Ticket, shard, Operation::Follow(Box::new(follow))));
    }

    fn begin_reads(
        &mut self,
        shard: ShardId,
        now: Micros,
        into: &mut Vec<(Ticket, ShardId, Operation)>,
    ) {
        let began = (self.next_moment(), now);
        // A shard has this many in any case, so that one which is down holds up no other.
        let share = self.window.size.div_ceil(self.shards.len().max(1));
        let Some(state) = self.shards.get_mut(&shard) else { return };
        let is_behind = state.is_behind();
        while state.reads < share.max(self.window.size.saturating_sub(self.running.len()))
            && let Some((turn, id)) = state.queue.pop_first()
        {
            state.turn = turn;
            let register = &mut self.registers[id as usize];
            // Its next holder would read a change again anyway.
            if register.holders == 0 && is_behind {
                register.stage = Stage::Resting;
                continue;
            }
            state.reads += 1;
            (register.stage, register.is_suspect) = (Stage::Reading { must_repeat: false }, false);
            let under_way = self.running.len() + 1;
            let ticket = self.running.insert(Running::Read { register: id, began, under_way });
            into.push((ticket as Ticket, shard, Operation::Read { key: Key::new(&register.key) }));
        }
        if !state.queue.is_empty() {
            self.full_at = Some(now);
        }
    }

    fn enqueue(&mut self, id: RegisterId, rank: u32) {
        let register = &mut self.registers[id as usize];
        let state = self.shards.get_mut(&register.shard).expect("a register's shard is tracked");
        let turns_ahead = 1 + u64::from(rank);
        if replace(&mut register.stage, Stage::Queued) == Stage::Queued {
            // Each part of a long answer would otherwise move all the rest a little.
            if register.turn < state.turn + 2 * turns_ahead {
                return;
            }
            state.queue.remove(&(register.turn, id));
        }
        register.turn = state.turn + turns_ahead;
        state.queue.insert((register.turn, id));
        self.ready.insert(register.shard);
    }

    fn find(&self, shard: ShardId, key: &[u8]) -> Option<RegisterId> {
        let index = &self.shards.get(&shard)?.index;
        index.find(xxh3_64_with_seed(key, self.seed), |&id| self.key(id) == key).copied()
    }

    fn add(&mut self, shard: ShardId, key: &[u8], payer: AccountId) -> RegisterId {
        self.accounts.charge(payer, REGISTER_BYTES + key.len());
        let id = self.registers.insert(Register {
            key: key.into(),
            cursor: None,
            holders: 0,
            payer,
            next: 0,
            shard,
            stage: Stage::Joining,
            turn: 0,
            is_suspect: false,
            is_unused: None,
        }) as RegisterId;
        let hash =
            |&id: &RegisterId| xxh3_64_with_seed(&self.registers[id as usize].key, self.seed);
        let state = self.shards.entry(shard).or_default();
        state.index.insert_unique(hash(&id), id, hash);
        state.interest = None;
        state.joining.push(id);
        self.confirm(shard);
        id
    }

    /// Forgets the registers that have had no holder since the last sweep, and the shards that have none left.
    fn sweep(&mut self) {
        let Tracker { seed, registers, shards, released, doubts, accounts, .. } = self;
        // The registers that wait for a shard that is down would otherwise stay for as long as it is.
        for shard in shards.values_mut() {
            shard.joining.retain(|&id| {
                let register = &mut registers[id as usize];
                let is_wanted = register.is_unused != Some(true);
                register.stage = if is_wanted { Stage::Joining } else { Stage::Resting };
                is_wanted
            });
        }
        released.retain(|&id| {
            let register = &mut registers[id as usize];
            let was_unused = register.is_unused == Some(true);
            register.is_unused = (register.holders == 0).then_some(true);
            if !was_unused || register.stage != Stage::Resting {
                return register.is_unused.is_some();
            }
            let Register { key, shard, payer, .. } = registers.remove(id as usize);
            let shard = shards.get_mut(&shard).expect("a register's shard is tracked");
            let entry = shard.index.find_entry(xxh3_64_with_seed(&key, *seed), |&it| it == id);
            entry.expect("a register is in its shard's index").remove();
            shard.interest = None;
            doubts.remove(&id);
            accounts.refund(payer, REGISTER_BYTES + key.len());
            false
        });
        released.shrink_to(2 * released.len());
        shards.retain(|_, shard| {
            !shard.index.is_empty() || shard.round.is_some() || shard.wants_round
        });
        if registers.is_empty() {
            *registers = Slab::new();
        }
        if shards.values().all(|it| it.reads == 0) {
            self.window = Window::default();
        }
    }

    fn shard(&mut self, shard: ShardId) -> &mut Shard {
        self.shards.get_mut(&shard).expect("a shard is tracked while it has registers or a round")
    }
}

impl Shard {
    fn is_behind(&self) -> bool {
        self.queue.len() >= BACKLOG
    }
}

fn failure_of(outcome: &Outcome) -> Failure {
    if let Outcome::Failed(failure) = *outcome { failure } else { Failure::NoQuorum }
}
