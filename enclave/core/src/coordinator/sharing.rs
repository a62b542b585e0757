//! Requests of one register that share a round, by the rule of [`crate::flow::rounds`].
//!
//! A coordinator cannot tell when its own replica is asked, so requests join only a round that is held
//! back, and has sent nothing. Reads all get that round's answer. Writes are applied in turn, and
//! stored as one record.

use super::work::Work;
use super::{Coordinator, Task, Ticket};
use crate::flow::rounds::Place;
use crate::flow::timing::{BRIEF_WAIT, INTERVAL, SLOW_ROUND};
use crate::{Failure, Key, Micros, Operation, Outbox, Outcome, ShardId, Write};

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
        // A round follows one list of attempts, and an inquiry brings its own.
        let is_inquiry = matches!(&operation, Operation::Write(it) if !it.attempts().is_empty());
        match key
            .as_ref()
            .filter(|_| !is_inquiry)
            .map_or(Place::Begin, |key| self.rounds[kind].place(key))
        {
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

    /// Says whether a round that is about to bid must wait for another, and if so sets its timer. It does not wait
    /// for ever, since the other may be stuck where this one would not be.
    pub(super) fn awaits_its_turn(&mut self, slot: usize, now: Micros) -> bool {
        let must_wait = now.abs_diff(self.tasks[slot].started) < self.settings.deadline / 2
            && self.would_outbid_another(slot);
        if must_wait {
            self.tasks[slot].retry.at = now.saturating_add(SLOW_ROUND);
        }
        must_wait
    }

    /// A node's rounds of one register would go on outbidding each other, and a distant client could never accept
    /// an offer in time. A round that pauses goes ahead of a held one. Each goes by its own timer.
    ///
    /// In a move, versioned rounds take turns too. A handover forgets who won the older versions, so a write that the
    /// move has outbid would be uncertain if this node's next one had overtaken it.
    fn would_outbid_another(&self, slot: usize) -> bool {
        let Task { work, retry, shard, .. } = &self.tasks[slot];
        let is_moving = self.settings.membership(*shard).moving().is_some();
        let is_about_to_bid = work.is_write() && work.writing().is_none_or(|it| it.is_pausing());
        let Some(key) = is_about_to_bid.then(|| work.key()).flatten() else { return false };
        let ahead = self.rounds[usize::from(true)].under_way(&key).iter();
        ahead
            .filter_map(|&slot| self.tasks[slot as usize].work.writing())
            .filter(|it| !(it.is_pausing() && work.writing().is_some()))
            .any(|it| {
                (is_moving && it.is_versioned())
                    || it.is_worth_waiting_for(&self.settings, retry.at)
            })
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

    /// Ends one write of a round that has others. Those at later places may move up.
    pub(super) fn leave_round(&mut self, slot: usize, place: usize) {
        let task = &mut self.tasks[slot];
        let (shard, ticket) = (task.shard, task.ticket_at(place).take());
        let outcome = task.work.outcome_of(place, Outcome::Failed(Failure::NoQuorum));
        match &mut task.work {
            Work::Held(Operation::Write(first), riders) => {
                let index = place.saturating_sub(1);
                let rider = (task.riders.remove(index), riders.remove(index));
                if place == 0 {
                    (task.ticket, *first) = rider;
                }
                self.conclude(ticket, shard, outcome);
            }
            Work::Write(writing) => {
                writing.drop_write(place);
                self.outcomes.extend(ticket.map(|it| (it, outcome)));
            }
            _ => unreachable!("it is a round of writes"),
        }
    }

    /// Gives the riders their outcomes, and returns the slot of the round that may begin now.
    pub(super) fn end_round(
        &mut self,
        slot: usize,
        task: &Task,
        outcome: &Outcome,
    ) -> Option<usize> {
        for (&ticket, place) in task.riders.iter().zip(1..) {
            self.conclude(ticket, task.shard, task.work.outcome_of(place, outcome.clone()));
        }
        let (rounds, had_begun) = (
            &mut self.rounds[usize::from(task.work.is_write())],
            !matches!(task.work, Work::Held(..)),
        );
        let held = rounds.on_ended(&task.work.key()?, slot as u64, had_begun)? as usize;
        (!self.would_outbid_another(held)).then_some(held)
    }

    pub(super) fn on_begun(&mut self, kind: usize, key: Option<Key>, slot: usize) {
        key.iter().for_each(|key| self.rounds[kind].on_begun(key, slot as u64));
        self.rounds[kind].before_sending();
    }
}

impl Task {
    /// A round has one deadline, so one that a pause of this node has kept for long takes no more.
    fn can_take(&self, shard: ShardId, new: &Operation, came_at: Micros) -> bool {
        let Work::Held(held, _) = &self.work else { return false };
        self.shard == shard
            && !self.is_called_off
            && (came_at.abs_diff(self.started) <= BRIEF_WAIT / 2
                || came_at.abs_diff(self.retry.at) <= INTERVAL)
            && match (held, new) {
                (Operation::Write(held), Operation::Write(new)) => kind_of(held) == kind_of(new),
                _ => !new.is_write(),
            }
    }

    fn take(&mut self, ticket: Ticket, new: Operation, came_at: Micros) {
        self.started = self.started.min(came_at);
        self.riders.push(Some(ticket));
        if let (Work::Held(_, riders), Operation::Write(write)) = (&mut self.work, new) {
            riders.push(write);
        }
    }
}

/// Only writes of one kind share a round. Its highest version is the one promised, so none may be of another epoch.
fn kind_of(write: &Write) -> impl Eq {
    (write.version > 0).then(|| (write.only_seeks_epoch(), write.last_epoch))
}
