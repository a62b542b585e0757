//! The order of one connection's commands on each key.
//!
//! A command waits in the pipeline until the one before it on each of its keys has ended, even if both only read: two
//! overlapping reads may return the newer value first. It waits for that outcome and not for the reply, which may be
//! behind a slow command on another key. Nor does it hold up the input. Otherwise each read of a popular key would
//! stop a shared connection until every earlier write had been flushed.

use pawl_core::{Failure, LONGEST_UNREAD, MAX_VALUE_BYTES, Micros, Operation, Outcome, ShardId};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::{MAX_UNDER_WAY, Pipeline, Step, record_bytes};
use crate::Server;
use crate::bars::{Cause, End};
use crate::keyed::{self, Operations};
use crate::refusal::Refusal;

/// Of the arguments of the commands that wait. Past this, the next stays in the input.
const MAX_WAITING_BYTES: usize = 64 << 10;
/// So one outcome makes about this many bytes of replies at most, unless it is a large hash.
const MAX_SHARED_BYTES: usize = 64 << 10;
/// In a crowd each read counts as this much, so that the rest of a deep pipeline can still be shed.
const CROWDED_READ_BYTES: usize = MAX_VALUE_BYTES;

#[derive(Default)]
pub(super) struct Turns {
    /// For each key that has a command which has not ended: its hash, and the ticket of its last step.
    lasts: Vec<(u64, u32)>,
    /// The numbers of the commands that wait for no other, and have yet to begin.
    ready: Vec<u64>,
    waiting_bytes: usize,
    /// Counts the times that input has come.
    inputs: u32,
}

/// What the pipeline needs to know of a command on keys.
#[derive(Clone, Copy)]
pub struct Shape {
    pub writes: bool,
    /// What it does depends on the value that it finds.
    pub reads: bool,
    pub argument_bytes: usize,
    /// Of the keys and the names of fields, which it holds until its reply.
    pub kept_bytes: usize,
}

/// What is done for a command's operations.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Plan {
    Run,
    /// Their keys are read first, to see that the user may touch them all.
    ReadFirst,
    /// Their keys are only read. See [`super::HaltCheck`].
    CheckForHalt,
}

/// Operations that have not begun.
pub(super) struct Waiting {
    operations: Operations,
    shape: Shape,
    /// How many of its steps are behind a command that has not ended.
    blockers: u32,
    /// It had come when the count of inputs was this.
    came_by: u32,
    /// See [`crate::Session::on_held_up`].
    is_held_up: bool,
    /// Of the reads that these writes follow.
    reads_began: Option<Micros>,
}

/// What the session says of a command whose turn has come.
pub enum Verdict {
    Begin,
    Wait,
    Refuse(Refusal),
}

/// A step's place among those on its key.
#[derive(Default)]
pub(super) struct Link {
    /// The ticket of the step that waits for it.
    next: Option<u32>,
    /// Why it may not run, if the step before it has failed.
    behind: Option<Cause>,
    /// The count of inputs when its read began, if that is a whole command.
    pub read_at: Option<u32>,
}

impl Waiting {
    /// Such a command takes no room until it begins, so that a popular key of a sick shard fills no pipeline.
    fn is_lone_read(&self) -> bool {
        !self.shape.writes && self.operations.len() == 1
    }
}

impl<T: From<Refusal>> Pipeline<T> {
    pub fn on_input(&mut self) {
        self.turns.inputs = self.turns.inputs.wrapping_add(1);
    }

    /// Whether it has room for a command on `keys`.
    pub fn admits(&self, keys: &[&[u8]], shape: Shape, server: &impl Server) -> bool {
        let is_busy = |key: &&[u8]| self.last_on(xxh3_64(key)).is_some();
        let has_room_to_wait = self.turns.waiting_bytes + shape.argument_bytes <= MAX_WAITING_BYTES;
        let has_room = match keys {
            _ if self.steps.len() + keys.len() > super::max_length(server) => false,
            _ if !server.has_memory_to_spare(shape.writes) => false,
            _ if !has_room_to_wait && keys.iter().any(is_busy) => false,
            [key] if !shape.writes => self.has_room_for(1) || is_busy(key),
            _ => self.has_room_for(keys.len()),
        };
        self.is_empty() || has_room
    }

    /// Takes a command that it [admits](Self::admits), and begins that unless it must wait for its turn.
    pub fn queue(
        &mut self,
        command: T,
        shape: Shape,
        operations: Operations,
        plan: Plan,
        server: &mut impl Server,
    ) {
        let came_by = self.turns.inputs;
        let waiting = |operations, blockers| {
            let (is_held_up, reads_began) = (false, None);
            Box::new(Waiting { operations, shape, blockers, came_by, is_held_up, reads_began })
        };
        let (operations, writes) = match plan {
            Plan::Run => (operations, None),
            Plan::ReadFirst => (reads_for(&operations), Some(waiting(operations, 0))),
            Plan::CheckForHalt => (reads_for(&operations), None),
        };
        let (number, first) = self.push(command, &operations, plan == Plan::CheckForHalt);
        let mut blockers = 0;
        for ticket in tickets(first, operations.len() as u32) {
            let hash = self.step(ticket).key_hash;
            let Some(index) = self.last_on(hash) else {
                self.turns.lasts.push((hash, ticket));
                continue;
            };
            // A command may name a key twice.
            let last = self.turns.lasts[index].1;
            if self.step(last).command != number as u32 {
                self.step(last).link.next = Some(ticket);
                self.turns.lasts[index].1 = ticket;
                blockers += 1;
            }
        }
        let entry = self.entry(number);
        (entry.is_keyed, entry.writes) = (true, writes);
        entry.kept_bytes = shape.kept_bytes as u32;
        if blockers == 0 {
            return self.take_turn(number, operations, false, server);
        }
        server.on_queued(operations.len());
        self.start_waiting(number, waiting(operations, blockers));
    }

    fn take_turn(
        &mut self,
        number: u64,
        operations: Operations,
        has_waited: bool,
        server: &mut impl Server,
    ) {
        let entry = self.entry(number);
        if let Some(writes) = &mut entry.writes {
            writes.reads_began = Some(server.now());
        }
        let first = entry.first_ticket;
        self.begin(first, operations, has_waited, server);
    }

    /// Begins or refuses the commands whose turn has come, as `judge` says. True if it has refused any.
    pub fn release<S: Server>(
        &mut self,
        server: &mut S,
        mut judge: impl FnMut(Shape, &Operations, &S) -> Verdict,
    ) -> bool {
        let (mut index, mut has_refused) = (0, false);
        while let Some(&number) = self.turns.ready.get(index) {
            // The first must go on, since the room may be taken by values that wait for it.
            let has_room = number == self.answered || self.has_room_for(1);
            let (first, count) = self.entry(number).span();
            let causes =
                Vec::from_iter(tickets(first, count).filter_map(|it| self.step(it).link.behind));
            let waiting = self.entry(number).waiting.as_ref().expect("it has not begun");
            // Writes that began any later could be ranked after their client had given up.
            let reads_began = waiting.reads_began;
            let is_late = reads_began.is_some_and(|at| server.now() > at + LONGEST_UNREAD);
            let verdict = match Cause::refusal(causes.into_iter(), waiting.shape.reads) {
                Some(refusal @ Refusal::OutOfOrder) => Verdict::Refuse(refusal),
                _ if server.shed_queued() => Verdict::Refuse(Refusal::Overloaded),
                Some(refusal) => Verdict::Refuse(refusal),
                None if waiting.is_held_up || is_late => Verdict::Refuse(Refusal::HeldUp),
                None if waiting.is_lone_read() && !has_room => Verdict::Wait,
                None => judge(waiting.shape, &waiting.operations, server),
            };
            match verdict {
                Verdict::Wait => {
                    index += 1;
                    continue;
                }
                Verdict::Begin => {
                    let operations = self.stop_waiting(number);
                    self.take_turn(number, operations, true, server);
                    if let Some(began) = reads_began {
                        server.date_back(count as usize, began);
                    }
                }
                Verdict::Refuse(refusal) => {
                    self.refuse(number, refusal, true);
                    has_refused = true;
                }
            }
            self.turns.ready.remove(index);
        }
        has_refused
    }

    pub(super) fn hold_waiting_writes(&mut self) {
        let waiting =
            self.commands.iter_mut().flat_map(|it| [&mut it.waiting, &mut it.writes]).flatten();
        waiting.for_each(|it| it.is_held_up |= it.shape.writes);
    }

    /// Follows the last outcome of a command on keys.
    pub(super) fn on_ended(&mut self, mut number: u64, server: &mut impl Server) {
        if let Some(writes) = self.entry(number).writes.take() {
            return self.on_keys_read(number, writes);
        }
        let mut shared_bytes = 0;
        loop {
            let (first, count) = self.entry(number).span();
            let steps = self.steps.range(self.index_of(first)..).take(count as usize);
            let causes = Cause::of(steps);
            let leader = self.step(first);
            let size = if leader.link.next.is_some() && server.is_crowded() {
                CROWDED_READ_BYTES
            } else {
                record_bytes(leader.outcome()).min(MAX_VALUE_BYTES)
            };
            shared_bytes += size;
            let follower =
                self.follower_of(first).filter(|_| shared_bytes + size <= MAX_SHARED_BYTES);
            let Some(ticket) = follower else { return self.pass_on(number, causes.as_deref()) };
            let leader = self.step(first);
            let (outcome, read_at) = (leader.outcome().clone(), leader.link.read_at);
            number = self.number_of(ticket);
            self.stop_waiting(number);
            server.on_shared_outcome(&outcome);
            self.step(ticket).link.read_at = read_at;
            self.set_outcome(ticket, outcome);
        }
    }

    /// The writes take over the steps of the reads, and so their turn on each key.
    fn on_keys_read(&mut self, number: u64, writes: Box<Waiting>) {
        let (first, count) = self.entry(number).span();
        let steps = self.index_of(first)..self.index_of(first) + count as usize;
        let rights = keyed::check_rights(self.steps.range(steps.clone()));
        for outcome in self.steps.range_mut(steps).filter_map(|it| it.outcome.take()) {
            self.record_bytes -= record_bytes(&outcome) as u32;
        }
        self.entry(number).unfinished = count;
        self.start_waiting(number, writes);
        match rights {
            Ok(()) => self.turns.ready.push(number),
            Err(refusal) => self.refuse(number, refusal.clone(), refusal.is_open()),
        }
    }

    /// The next step on this one's key, if it is a read for which this one's outcome will do. So this one began after
    /// that had come. Both are whole commands, so they succeed or fail together, and neither passes a bar.
    fn follower_of(&mut self, ticket: u32) -> Option<u32> {
        let Link { next: Some(next), read_at: Some(read_at), .. } = self.step(ticket).link else {
            return None;
        };
        let key = self.step(ticket).key.clone();
        let waiting = self.entry(self.number_of(next)).waiting.as_ref()?;
        let had_come = read_at.wrapping_sub(waiting.came_by) as i32 >= 0;
        let is_same = matches!(&waiting.operations[..], [(_, Operation::Read { key: it })] if Some(it) == key.as_ref());
        (had_come && is_same && waiting.is_lone_read() && self.has_room_for(1)).then_some(next)
    }

    fn refuse(&mut self, number: u64, refusal: Refusal, bars_its_keys: bool) {
        self.stop_waiting(number);
        let (first, count) = self.entry(number).span();
        let entry = self.entry(number);
        (entry.command, entry.writes) = (refusal.into(), None);
        let mut causes = SmallVec::<[Cause; 4]>::new();
        for ticket in tickets(first, count) {
            causes.push(self.step(ticket).link.behind.unwrap_or_default());
            self.set_outcome(ticket, Outcome::Failed(Failure::Overloaded));
        }
        self.pass_on(number, bars_its_keys.then_some(&causes));
    }

    /// Gives the next commands on this one's keys their turn. If it has failed, each step has a cause, and they are to
    /// be refused. They carry that themselves, since the bar may have ended before their other keys are free.
    fn pass_on(&mut self, number: u64, causes: Option<&[Cause]>) {
        let (first, count) = self.entry(number).span();
        for (index, ticket) in tickets(first, count).enumerate() {
            let &mut Step { key_hash, link: Link { next, .. }, .. } = self.step(ticket);
            let cause = causes.map(|it| it[index]);
            if let Some(cause) = cause {
                let bars = self.bars.get_or_insert_default();
                bars.set(key_hash, End::AfterAnswers(number + 1), cause);
            }
            let Some(next) = next else {
                let last = self.turns.lasts.iter().position(|&(_, it)| it == ticket);
                last.map(|index| self.turns.lasts.swap_remove(index));
                continue;
            };
            self.step(next).link.behind = cause;
            let later = self.number_of(next);
            let waiting = self.entry(later).waiting.as_mut().expect("it is behind this one");
            waiting.blockers -= 1;
            if waiting.blockers == 0 {
                self.turns.ready.push(later);
            }
        }
    }

    fn start_waiting(&mut self, number: u64, waiting: Box<Waiting>) {
        self.turns.waiting_bytes += waiting.shape.argument_bytes;
        self.reserved += if waiting.is_lone_read() { 0 } else { waiting.operations.len() as u32 };
        self.entry(number).waiting = Some(waiting);
    }

    fn stop_waiting(&mut self, number: u64) -> Operations {
        let waiting = self.entry(number).waiting.take().expect("it has not begun");
        self.turns.waiting_bytes -= waiting.shape.argument_bytes;
        self.reserved -= if waiting.is_lone_read() { 0 } else { waiting.operations.len() as u32 };
        waiting.operations
    }

    fn last_on(&self, key_hash: u64) -> Option<usize> {
        self.turns.lasts.iter().position(|&(hash, _)| hash == key_hash)
    }

    fn has_room_for(&self, steps: usize) -> bool {
        let taken = (self.under_way + self.reserved) as usize
            + (self.record_bytes + self.kept_bytes) as usize / MAX_VALUE_BYTES;
        taken + steps <= MAX_UNDER_WAY
    }
}

impl Turns {
    pub fn inputs(&self) -> u32 {
        self.inputs
    }

    pub fn shrink_to(&mut self, capacity: usize) {
        self.lasts.shrink_to(capacity);
        self.ready.shrink_to(capacity);
    }
}

fn reads_for(writes: &Operations) -> Operations {
    let read = |(shard, write): &(ShardId, Operation)| {
        Some((*shard, Operation::Read { key: write.key()?.clone() }))
    };
    writes.iter().filter_map(read).collect()
}

pub(super) fn tickets(first: u32, count: u32) -> impl Iterator<Item = u32> {
    (0..count).map(move |offset| first.wrapping_add(offset))
}
