//! Requests of one register that share a round, by the rule of [`crate::rounds`].
//!
//! A coordinator cannot tell when its own replica is asked, so requests join only a round that is held
//! back, and has sent nothing. Reads all get that round's answer. Writes are applied in turn, and
//! stored as one record.

use super::work::Work;
use super::{Coordinator, Task, Ticket};
use crate::rounds::Place;
use crate::timing::{BRIEF_WAIT, SLOW_ROUND};
use crate::{Key, Micros, Operation, Outbox, Outcome, ShardId, Write};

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
                    Work::Held(operation, Vec::new())
                });
                key.iter().for_each(|key| self.rounds[kind].on_held(key, slot as u64));
            }
            Place::Join(_) | Place::Begin => {
                let slot = self.begin(Some(ticket), shard, came_at, now, out, |context| {
                    Work::begin(operation, Vec::new(), context)
                });
                self.on_begun(kind, key, slot);
            }
        }
    }

    /// Begins a round that has been held.
    pub(super) fn release(&mut self, slot: usize, now: Micros, out: &mut dyn Outbox) {
        let task = &mut self.tasks[slot];
        let Work::Held(operation, riders) = &mut task.work else { unreachable!("it is held") };
        let (key, kind) = (operation.key().cloned(), usize::from(operation.is_write()));
        let context =
            &mut self.shared.context(&self.settings, slot, task.shard, &mut task.retry, now, out);
        task.work = Work::begin(operation.clone(), std::mem::take(riders), context);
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
        for (&ticket, place) in task.riders.iter().zip(1..) {
            self.conclude(Some(ticket), task.shard, task.work.outcome_of(place, outcome.clone()));
        }
        let (rounds, had_begun) = (
            &mut self.rounds[usize::from(task.work.is_write())],
            !matches!(task.work, Work::Held(..)),
        );
        Some(rounds.on_ended(&task.work.key()?, slot as u64, had_begun)? as usize)
    }

    pub(super) fn on_begun(&mut self, kind: usize, key: Option<Key>, slot: usize) {
        key.iter().for_each(|key| self.rounds[kind].on_begun(key, slot as u64));
        self.rounds[kind].before_sending();
    }
}

impl Task {
    /// A round has one deadline, so those that share it must have come at about the same time.
    fn can_take(&self, shard: ShardId, new: &Operation, came_at: Micros) -> bool {
        let Work::Held(held, riders) = &self.work else { return false };
        self.shard == shard
            && came_at.abs_diff(self.started) <= BRIEF_WAIT / 2
            && match (held, new) {
                (Operation::Write(held), Operation::Write(new)) => {
                    // Another copy of a blind rider may be stored later, so its counter must be the lower.
                    let mut all = [held].into_iter().chain(riders);
                    let is_tied =
                        new.has_fixed_tag() && all.any(|it| it.counter() == new.counter());
                    kind_of(held) == kind_of(new) && held.last_epoch == new.last_epoch && !is_tied
                }
                _ => !new.is_write(),
            }
    }

    fn take(&mut self, ticket: Ticket, new: Operation, came_at: Micros) {
        self.started = self.started.min(came_at);
        self.riders.push(ticket);
        if let (Work::Held(_, riders), Operation::Write(write)) = (&mut self.work, new) {
            riders.push(write);
        }
    }
}

/// Only writes of one kind share a round. A guess must be held against the query, so it cannot ride on a
/// write that is not.
fn kind_of(write: &Write) -> impl Eq {
    (write.version > 0, write.only_seeks_floor(), write.has_fixed_tag().then(|| write.is_guess()))
}
