//! One operation of a direct client, from its first calls to its outcome.
//!
//! A read peeks, and is relayed to a node only if that gives no answer. A write is relayed at once
//! if its coordinator is vouched for. A versioned one peeks beside that, which tells whether it may be
//! sent again, and what a refusal of a second copy means. Otherwise a write peeks first, and so finds a
//! node that is alive.

use smallvec::SmallVec;

use super::nodes::Way;
use super::peek::Peek;
use super::relay::{Floor, Relay, choose_coordinator};
use super::{CallId, CallReply, Context};
use crate::timing::{BRIEF_WAIT, DEADLINE, INTERVAL};
use crate::voters::Voters;
use crate::{Failure, Key, Micros, NodeId, Operation, Outcome, ShardId, Ticket, Verdict};

/// A plain write has only its one node, which also gives up at the deadline. Waiting for that turns
/// what would be an uncertain outcome into a clean refusal.
const LONGEST_PLAIN_WRITE_WAIT: Micros = DEADLINE + 2 * INTERVAL;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Its key has enough rounds under way. It waits for one to end, but no longer than until then.
    Held(Micros),
    /// Its shard has enough under way. It is refused at this time unless it has been admitted.
    Queued(Micros),
    Begun,
}

#[derive(Clone)]
pub(super) struct Task {
    pub id: CallId,
    pub shard: ShardId,
    /// More than one if reads of a key were sent together.
    pub tickets: SmallVec<[Ticket; 1]>,
    started: Micros,
    pub stage: Stage,
    longest_wait: Micros,
    operation: Operation,
    /// A node has said that the client's user may not write.
    is_read_only: bool,
    peek: Option<Peek>,
    relay: Option<Box<Relay>>,
}

impl Task {
    pub fn new(
        id: CallId,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
        now: Micros,
    ) -> Task {
        let is_plain_write = matches!(operation, Operation::Write { version: 0, .. });
        Task {
            id,
            shard,
            tickets: [ticket].into(),
            started: now,
            stage: Stage::Held(now),
            longest_wait: if is_plain_write { LONGEST_PLAIN_WRITE_WAIT } else { DEADLINE },
            operation,
            is_read_only: false,
            peek: None,
            relay: None,
        }
    }

    pub fn age(&self, now: Micros) -> Micros {
        now.abs_diff(self.started)
    }

    /// Makes its first calls, unless the nodes have asked that it be held back.
    pub fn begin(&mut self, context: &mut Context) -> Option<Outcome> {
        self.stage = Stage::Begun;
        self.read_key().into_iter().for_each(|key| context.rounds.on_begun(key, self.id));
        match (
            &self.operation,
            context.nodes.choose_way(
                self.shard,
                context.membership,
                self.operation.is_write(),
                context.now,
            ),
        ) {
            (_, Way::HeldBack) => {
                context.counts.shed += self.tickets.len() as u64;
                return Some(Outcome::Failed(Failure::Overloaded));
            }
            (Operation::Read { .. }, Way::Through(node)) => {
                context.counts.diverted += 1;
                let relay = Relay::begin(self.operation.clone(), None, Some(node), context);
                self.relay = Some(Box::new(relay));
            }
            (Operation::Read { key }, Way::Direct) => {
                self.peek = Some(Peek::begin(key.clone(), true, None, context))
            }
            (Operation::Write { key, version, .. }, _) => {
                let coordinator = choose_coordinator(&Voters::default(), context);
                let guess = context.epochs.guess(self.shard).filter(|_| *version > 0);
                let leaves_now = (*version == 0 || guess.is_some())
                    && coordinator.is_some_and(|it| context.nodes.is_vouched_for(it, context.now));
                if *version > 0 || !leaves_now {
                    self.peek = Some(Peek::begin(key.clone(), false, coordinator, context));
                }
                if leaves_now {
                    let write = self.operation.clone().good_until(guess);
                    self.relay = Some(Box::new(Relay::begin(write, None, coordinator, context)));
                }
            }
            (Operation::List { .. }, _) => {}
        }
        None
    }

    pub fn on_reply(&mut self, from: NodeId, reply: CallReply, context: &mut Context) {
        self.is_read_only |= matches!(&reply, CallReply::Peeked(Some(it)) if it.is_read_only);
        match (reply, &mut self.peek, &mut self.relay) {
            (CallReply::Peeked(peeked), Some(peek), _) => peek.on_reply(from, peeked, context),
            (CallReply::FollowUp(peeked), Some(peek), _) => {
                peek.on_reply(from, Some(peeked), context)
            }
            (CallReply::Ran(outcome), _, Some(relay)) => {
                relay.on_reply(from, Some(outcome), context)
            }
            _ => {}
        }
    }

    pub fn on_new_membership(&mut self, context: &mut Context) {
        self.peek.iter_mut().for_each(|peek| peek.on_new_membership(context));
    }

    pub fn on_disconnected(&mut self, node: NodeId, context: &mut Context) {
        if let Some(peek) = self.peek.as_mut().filter(|peek| peek.awaits(node)) {
            peek.on_reply(node, None, context);
        }
        if let Some(relay) = self.relay.as_mut().filter(|relay| relay.awaits(node)) {
            relay.on_reply(node, None, context);
        }
    }

    pub fn on_timeout(&mut self, context: &mut Context) {
        // A copy that left now could only turn a clean refusal into an uncertain one.
        if self.is_over(context.now) {
            return;
        }
        let (now, is_due) =
            (context.now, |due_at: Option<Micros>, now| due_at.is_some_and(|at| at <= now));
        if let Some(peek) = self.peek.as_mut().filter(|peek| is_due(peek.due_at, now)) {
            peek.on_timeout(context);
        }
        let time_left = self.longest_wait - self.age(now);
        if let Some(relay) = self.relay.as_mut().filter(|relay| is_due(relay.due_at, now)) {
            relay.on_timeout(time_left, context);
        }
    }

    /// Follows each of the events above. Gives the outcome if there is one now.
    pub fn advance(&mut self, context: &mut Context) -> Option<Outcome> {
        if self.stage != Stage::Begun {
            return None;
        }
        let floor = self.peek.as_ref().and_then(|peek| {
            let (tag, epoch) = (peek.readings.floor(context.membership)?, peek.readings.epoch());
            context.epochs.on_quorum(self.shard, epoch);
            Some(Floor { epoch, is_behind: tag.version < self.operation.version() })
        });
        let mut has_peeked_enough = false;
        match (&self.operation, &mut self.peek, &mut self.relay) {
            (Operation::Read { .. }, Some(peek), _) => {
                if let Verdict::Current(record) = peek.readings.verdict(context.membership) {
                    context.counts.peeked += 1;
                    return Some(Outcome::Read(record.cloned()));
                }
            }
            // Without an epoch a write cannot be sent again if its connection closes too, as they all
            // do when a password is revoked.
            (&Operation::Write { version, .. }, Some(peek), _) if floor.is_none() => {
                let is_recent = |at| context.now.abs_diff(at) < BRIEF_WAIT / 2;
                if version > 0
                    && peek.due_at.is_none()
                    && context.nodes.disconnected_at.is_some_and(is_recent)
                {
                    peek.retry_soon(context.now);
                }
            }
            (Operation::Write { .. }, Some(_), Some(relay)) => {
                floor.into_iter().for_each(|floor| relay.on_floor(floor, context.now));
                self.peek = None;
            }
            (&Operation::Write { version, ref value, .. }, Some(peek), None) => {
                has_peeked_enough = version == 0 || floor.is_some_and(|floor| floor.is_behind);
                if !has_peeked_enough {
                    peek.need_value(context);
                }
                // No copy is sent of a write that is known to be too late.
                if let Verdict::Current(record) = peek.readings.verdict(context.membership) {
                    let blocker = record.filter(|it| (1..=it.tag().version).contains(&version));
                    if let Some(blocker) = blocker.filter(|_| !self.is_read_only) {
                        return Some(Outcome::of_blocked_write(version, value.as_deref(), blocker));
                    }
                    has_peeked_enough = true;
                }
            }
            _ => {}
        }
        let is_peeking =
            !has_peeked_enough && self.peek.as_ref().is_some_and(|it| it.due_at.is_some());
        if !is_peeking && self.relay.is_none() && !self.is_over(context.now) {
            // A replica's late reply may still answer a read. A write has no more use for one.
            let is_read = matches!(self.operation, Operation::Read { .. });
            context.counts.relayed += u64::from(is_read);
            self.peek.take_if(|_| !is_read);
            self.relay = Some(Box::new(Relay::begin(self.operation.clone(), floor, None, context)));
            context.relayed.extend(self.relayed_read().cloned());
        }
        // The peek may yet allow another copy.
        let is_final = |it: &Outcome| !is_peeking || *it != Outcome::Failed(Failure::Uncertain);
        let outcome = self.relay.as_ref().and_then(|relay| relay.outcome()).filter(is_final);
        let give_up =
            || self.relay.as_ref().map_or(Outcome::Failed(Failure::NoQuorum), |it| it.give_up());
        outcome.or_else(|| self.is_over(context.now).then(give_up))
    }

    pub fn read_key(&self) -> Option<&Key> {
        if let Operation::Read { key } = &self.operation { Some(key) } else { None }
    }

    pub fn relayed_read(&self) -> Option<&Key> {
        self.read_key().filter(|_| self.relay.is_some())
    }

    pub fn due_at(&self) -> Micros {
        let peek = self.peek.as_ref().and_then(|peek| peek.due_at);
        let relay = self.relay.as_ref().and_then(|relay| relay.due_at);
        if let Stage::Held(at) | Stage::Queued(at) = self.stage {
            return at;
        }
        [peek, relay]
            .into_iter()
            .flatten()
            .fold(self.started.saturating_add(self.longest_wait), Micros::min)
    }

    fn is_over(&self, now: Micros) -> bool {
        self.age(now) >= self.longest_wait
    }
}
