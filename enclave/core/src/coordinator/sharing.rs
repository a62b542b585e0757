//! Requests of one register that share a round, by the rule of [`crate::rounds`].
//!
//! A coordinator cannot tell when its own replica is asked, so requests join only a round that is held
//! back, and has sent nothing. Reads all get that round's answer. Of writes only one is stored, and
//! the others *ride* on it.

use std::mem::replace;

use super::work::Work;
use super::{Coordinator, Task, Ticket};
use crate::rounds::Place;
use crate::timing::{BRIEF_WAIT, SLOW_ROUND};
use crate::{Key, Micros, Operation, Outbox, Outcome, ShardId};

impl Coordinator {
    pub(super) fn share_or_begin(
        &mut self,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
        came_at: Micros,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let (key, kind) = (operation.key().cloned(), usize::from(operation.is_write()));
        match key.as_ref().map_or(Place::Begin, |key| self.rounds[kind].place(key)) {
            Place::Join(slot) if self.tasks[slot as usize].can_take(shard, &operation, came_at) => {
                if operation.is_write() {
                    self.admission.on_ended(shard);
                } else {
                    self.shared.read_counts.shared += 1;
                }
                self.tasks[slot as usize].take(ticket, operation, came_at);
            }
            Place::Hold => {
                let slot = self.begin(Some(ticket), shard, came_at, now, out, |context| {
                    context.retry_in(SLOW_ROUND);
                    Work::Held(operation)
                });
                key.iter().for_each(|key| self.rounds[kind].on_held(key, slot as u64));
            }
            Place::Join(_) | Place::Begin => {
                let slot = self.begin(Some(ticket), shard, came_at, now, out, |context| {
                    Work::begin(operation, context)
                });
                self.on_begun(kind, key, slot);
            }
        }
    }

    /// Begins a round that has been held.
    pub(super) fn release(&mut self, slot: usize, now: Micros, out: &mut dyn Outbox) {
        let task = &mut self.tasks[slot];
        let Work::Held(operation) = &task.work else { unreachable!("it is held") };
        let (key, kind) = (operation.key().cloned(), usize::from(operation.is_write()));
        let context =
            &mut self.shared.context(&self.settings, slot, task.shard, &mut task.retry, now, out);
        task.work = Work::begin(operation.clone(), context);
        self.on_begun(kind, key, slot);
        self.wake_for(slot);
    }

    /// Gives the riders their outcomes, and returns the slot of the round that may begin now.
    pub(super) fn end_round(
        &mut self,
        slot: usize,
        task: &Task,
        outcome: &Outcome,
    ) -> Option<usize> {
        for &(ticket, version) in &task.riders {
            let outcome = match &task.work {
                Work::Write(write) => write.outcome_for_rider(version, outcome),
                _ => outcome.clone(),
            };
            self.conclude(Some(ticket), task.shard, outcome);
        }
        let (rounds, had_begun) = (
            &mut self.rounds[usize::from(task.work.is_write())],
            !matches!(task.work, Work::Held(_)),
        );
        Some(rounds.on_ended(&task.work.key()?, slot as u64, had_begun)? as usize)
    }

    pub(super) fn on_begun(&mut self, kind: usize, key: Option<Key>, slot: usize) {
        key.iter().for_each(|key| self.rounds[kind].on_begun(key, slot as u64));
        self.rounds[kind].before_sending();
    }
}

impl Task {
    /// Two values of one version each need an answer of their own, and so does a plain write among
    /// versioned ones. A rider must not outlive its epoch on a write that may. And a guess must be
    /// held against the query, so it cannot ride on a write that is not. Another copy of a rider may be stored
    /// later, so its counter must be the lower.
    ///
    /// A round has one deadline, so those that share it must have come at about the same time.
    fn can_take(&self, shard: ShardId, new: &Operation, came_at: Micros) -> bool {
        let Work::Held(held) = &self.work else { return false };
        self.shard == shard
            && came_at.abs_diff(self.started) <= BRIEF_WAIT / 2
            && match (held, new) {
                (Operation::Write(held), Operation::Write(new)) => {
                    let (one, other) = (held.version, new.version);
                    let is_new = other != one && self.riders.iter().all(|rider| rider.1 != other);
                    let is_tied = held.stamp.is_some() && held.counter() == new.counter();
                    held.last_epoch == new.last_epoch
                        && held.stamp.map(|it| it.is_guess) == new.stamp.map(|it| it.is_guess)
                        && if one == 0 { other == 0 && !is_tied } else { other != 0 && is_new }
                }
                _ => !new.is_write(),
            }
    }

    /// The highest version or counter is the one that is stored, and of other plain writes the latest.
    fn take(&mut self, ticket: Ticket, new: Operation, came_at: Micros) {
        self.started = self.started.min(came_at);
        let Work::Held(held) = &mut self.work else { unreachable!("it is held") };
        let rider = match &mut self.ticket {
            Some(own) if rank(&new) >= rank(held) => {
                (replace(own, ticket), replace(held, new).version())
            }
            _ => (ticket, new.version()),
        };
        self.riders.push(rider);
    }
}

fn rank(operation: &Operation) -> Option<(u64, Option<u64>)> {
    if let Operation::Write(write) = operation {
        Some((write.version, write.counter()))
    } else {
        None
    }
}
