//! A write's query, made while its client is still peeking.
//!
//! A direct client sends a versioned write only once a peek has shown that it is not behind. But it
//! announces the write first, so that the query need not cost a round trip of its own. Nothing is stored
//! until the write itself comes.
//!
//! The query began after that very write did, so it is as good as a slow one that the write had made itself.

use std::mem::replace;

use super::work::Work;
use super::write::Writing;
use super::{Coordinator, Ticket};
use crate::flow::rounds::Place;
use crate::flow::timing::{BRIEF_WAIT, INTERVAL};
use crate::{CallId, Failure, Micros, Operation, Outbox, Outcome, ShardId};

/// Names one write of one client: a number that the node gave its connection, and its call.
pub type WriteName = (u64, CallId);

/// Announcements must leave most of the room to operations that somebody waits for.
const MOST_PREPARED: usize = 4_096;

impl Coordinator {
    /// No outcome follows. A register that is being written already would only outdate the query.
    pub fn prepare(
        &mut self,
        name: WriteName,
        shard: ShardId,
        write: Operation,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let is_wanted = self.could_begin(&write) && self.prepared.len() < MOST_PREPARED;
        let Operation::Write(write) = write else { return };
        if is_wanted && !self.prepared.contains_key(&name) && self.make_room(shard) {
            let slot = self.begin(None, shard, now, now, out, |context| {
                let query = Writing::prepare(write, context);
                context.retry_in(INTERVAL);
                Work::Prepared(name, Box::new(query))
            });
            self.prepared.insert(name, slot);
        }
    }

    /// As [`Coordinator::submit`], for a write that may have been prepared.
    pub fn submit_named(
        &mut self,
        ticket: Ticket,
        name: WriteName,
        shard: ShardId,
        write: Operation,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let Some(&slot) = self.prepared.get(&name) else {
            return self.submit(ticket, shard, write, now, out);
        };
        let can_begin = self.could_begin(&write);
        let task = &mut self.tasks[slot];
        let Work::Prepared(_, query) = &mut task.work else { unreachable!("it is listed as one") };
        if !(can_begin
            && task.shard == shard
            && matches!(&write, Operation::Write(write) if query.take_up(write))
            && self.admission.admit_at_once(shard, now))
        {
            self.forget(slot);
            return self.submit(ticket, shard, write, now, out);
        }
        let key = write.key().cloned();
        (task.ticket, task.started) = (Some(ticket), now);
        let Work::Prepared(_, mut begun) = replace(&mut task.work, Work::Held(write, Vec::new()))
        else {
            unreachable!("it is listed as one")
        };
        let context =
            &mut self.shared.context(&self.settings, slot, shard, &mut task.retry, now, out);
        let outcome = begun.go_on(context);
        task.work = Work::Write(begun);
        self.prepared.remove(&name);
        self.on_begun(usize::from(true), key, slot);
        self.after_step(slot, outcome, now, out);
    }

    /// A distant client's peek outlasts a timer.
    pub(super) fn await_announced(&mut self, slot: usize, now: Micros, out: &mut dyn Outbox) {
        let task = &mut self.tasks[slot];
        if now.abs_diff(task.started) >= BRIEF_WAIT {
            return self.forget(slot);
        }
        self.shared
            .context(&self.settings, slot, task.shard, &mut task.retry, now, out)
            .retry_in(INTERVAL);
    }

    /// Drops a query whose write has not come.
    pub(super) fn forget(&mut self, slot: usize) {
        self.end(slot, Outcome::Failed(Failure::Withdrawn));
    }

    fn could_begin(&self, write: &Operation) -> bool {
        write
            .key()
            .is_some_and(|key| matches!(self.rounds[usize::from(true)].place(key), Place::Begin))
    }
}
