//! The order of one connection's commands on each key.
//!
//! A command waits in the pipeline until the one before it on each of its keys has ended, even if both only read: two
//! overlapping reads may return the newer value first. It waits for that outcome and not for the reply, which may be
//! behind a slow command on another key. Nor does it hold up the input. Otherwise each read of a popular key would
//! stop a shared connection until every earlier write had been flushed.

use pawl_core::{Failure, MAX_VALUE_BYTES, Operation, Outcome};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::{MAX_UNDER_WAY, Pipeline, Step, record_bytes};
use crate::Server;
use crate::bars::{Cause, End};
use crate::keyed::Operations;
use crate::refusal::Refusal;

/// Of the arguments of the commands that wait. Past this, the next stays in the input.
const MAX_WAITING_BYTES: usize = 64 << 10;
/// So one outcome makes about this many bytes of replies at most, unless it is a large hash.
const MAX_SHARED_BYTES: usize = 64 << 10;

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
}

/// A command that has not begun.
pub(super) struct Waiting {
    operations: Operations,
    shape: Shape,
    /// How many of its steps are behind a command that has not ended.
    blockers: u32,
    /// It had come when the count of inputs was this.
    came_by: u32,
    /// See [`crate::Session::on_held_up`].
    is_held_up: bool,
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
        is_halt_check: bool,
        server: &mut impl Server,
    ) {
        let (number, first) = self.push(command, &operations, is_halt_check);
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
        self.entry(number).is_keyed = true;
        if blockers == 0 {
            return self.begin(first, operations, false, server);
        }
        server.on_queued(operations.len());
        let came_by = self.turns.inputs;
        let waiting = Waiting { operations, shape, blockers, came_by, is_held_up: false };
        self.turns.waiting_bytes += shape.argument_bytes;
        self.reserved += if waiting.is_lone_read() { 0 } else { waiting.operations.len() as u32 };
        self.entry(number).waiting = Some(Box::new(waiting));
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
            let verdict = match Cause::refusal(causes.into_iter(), waiting.shape.reads) {
                Some(refusal) => Verdict::Refuse(refusal),
                None if waiting.is_held_up => Verdict::Refuse(Refusal::HeldUp),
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
                    self.begin(first, operations, true, server);
                }
                Verdict::Refuse(refusal) => {
                    self.refuse(number, refusal);
                    has_refused = true;
                }
            }
            self.turns.ready.remove(index);
        }
        has_refused
    }

    pub(super) fn hold_waiting_writes(&mut self) {
        let waiting = self.commands.iter_mut().filter_map(|it| it.waiting.as_mut());
        waiting.for_each(|it| it.is_held_up |= it.shape.writes);
    }

    /// Follows the last outcome of a command on keys.
    pub(super) fn on_ended(&mut self, mut number: u64, server: &mut impl Server) {
        let mut shared_bytes = 0;
        loop {
            let (first, count) = self.entry(number).span();
            let steps = self.steps.range(self.index_of(first)..).take(count as usize);
            let causes = Cause::of(steps);
            let size = record_bytes(self.step(first).outcome()).min(MAX_VALUE_BYTES);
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

    fn refuse(&mut self, number: u64, refusal: Refusal) {
        self.stop_waiting(number);
        let (first, count) = self.entry(number).span();
        self.entry(number).command = refusal.into();
        let mut causes = SmallVec::<[Cause; 4]>::new();
        for ticket in tickets(first, count) {
            causes.push(self.step(ticket).link.behind.unwrap_or_default());
            self.set_outcome(ticket, Outcome::Failed(Failure::Overloaded));
        }
        self.pass_on(number, Some(&causes));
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
        let taken =
            (self.under_way + self.reserved) as usize + self.record_bytes() / MAX_VALUE_BYTES;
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

pub(super) fn tickets(first: u32, count: u32) -> impl Iterator<Item = u32> {
    (0..count).map(move |offset| first.wrapping_add(offset))
}
