//! One operation of a direct client, from its first calls to its outcome.
//!
//! A read peeks, and is relayed to a node only if that gives no answer. A versioned write peeks first, and
//! is then relayed. So one that is behind is never sent. Its coordinator is told of it at once, and
//! makes its query meanwhile.
//! A listing has no limit on its length, so it is awaited past the deadline while its first node is alive.
//! A plain write is relayed at once if its coordinator is vouched for, and otherwise peeks to find one alive.

use pawl_core::{
    Ask, BRIEF_WAIT, CallId, CallReply, Contents, DEAD_CONNECTION, DEADLINE, Failure, INTERVAL,
    Key, Micros, NodeId, Operation, Outcome, Period, Relayed, ShardId, Ticket, Verdict, Voters,
    Write,
};
use smallvec::SmallVec;

use super::Context;
use super::nodes::Way;
use super::peek::Peek;
use super::relay::{Relay, choose_coordinator};

/// A plain write stays with a node that is alive, which also gives up at the deadline. Waiting for that turns
/// what would be an uncertain outcome into a clean refusal.
const PLAIN_WRITE_OVERTIME: Micros = 2 * INTERVAL;

/// A plain write waits no longer for its peek. That is time enough to get past a dead rack.
const LONGEST_PEEK: Micros = BRIEF_WAIT / 2 + INTERVAL;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// It waits for its batch, or for one of its key's rounds to end, but no longer than until then.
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
    /// It was let through, and has then waited for other reads.
    pub is_batched: bool,
    /// When its first calls left, if it is a read.
    pub sent_at: Option<Micros>,
    longest_wait: Micros,
    pub time_in_doubt: Micros,
    /// When to look whether the node that has its listing is still alive.
    watch_at: Micros,
    operation: Operation,
    /// The caller's limit: a write may be stored only in this epoch, or in another of its era.
    pub last_epoch: Option<Period>,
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
        mut operation: Operation,
        deadline: Micros,
        now: Micros,
    ) -> Task {
        let last_epoch = match &mut operation {
            Operation::Write(write) => {
                write.relayed = Some(Relayed::default());
                write.last_epoch.take()
            }
            _ => None,
        };
        let is_plain_write = matches!(operation, Operation::Write(Write { version: 0, .. }));
        Task {
            id,
            shard,
            tickets: [ticket].into(),
            started: now,
            stage: Stage::Held(now),
            is_batched: false,
            sent_at: None,
            longest_wait: deadline + if is_plain_write { PLAIN_WRITE_OVERTIME } else { 0 },
            time_in_doubt: 0,
            watch_at: now.saturating_add(DEADLINE / 2),
            operation,
            last_epoch,
            is_read_only: false,
            peek: None,
            relay: None,
        }
    }

    /// Which of the client's admissions it goes through.
    pub fn kind(&self) -> usize {
        self.operation.is_write().into()
    }

    pub fn age(&self, now: Micros) -> Micros {
        now.abs_diff(self.started)
    }

    /// Makes its first calls, unless the nodes have asked that it be held back.
    pub fn begin(&mut self, is_behind: bool, context: &mut Context) -> Option<Outcome> {
        self.stage = Stage::Begun;
        self.read_key().into_iter().for_each(|key| context.rounds.on_begun(key, self.id));
        match (
            &self.operation,
            context.nodes.choose_way(
                self.shard,
                context.membership,
                self.operation.is_write(),
                is_behind,
                context.now,
            ),
        ) {
            _ if context.is_outdated() => return Some(Outcome::Failed(Failure::NoQuorum)),
            (_, Way { is_shut: true, .. }) if !self.is_batched => {
                context.counts.shed += self.tickets.len() as u64;
                return Some(Outcome::Failed(Failure::Overloaded));
            }
            (Operation::Read { .. }, Way { through: Some(node), .. }) => {
                context.nodes.courier = Some(node);
                context.counts.diverted += 1;
                let relay = Relay::begin(self.operation.clone(), Some(node), context);
                self.relay = Some(Box::new(relay));
            }
            // It would only wait for a replica that is away, and then be relayed.
            (Operation::Read { .. }, _)
                if context.nodes.is_quorum_out_of_reach(context.membership, context.now) => {}
            (Operation::Read { key }, _) => {
                self.peek = Some(Peek::for_a_read(key.clone(), context))
            }
            (Operation::Write(write), _) => {
                let coordinator = choose_coordinator(&Voters::default(), context);
                let is_vouched_for = |node| context.nodes.is_vouched_for(node, context.now);
                if write.version == 0 && coordinator.is_some_and(is_vouched_for) {
                    let relay = Relay::begin(self.operation.clone(), coordinator, context);
                    self.relay = Some(Box::new(relay));
                    return None;
                }
                if let Some(node) = coordinator.filter(|_| write.version > 0) {
                    context.call(node, Ask::Announce(self.operation.clone()));
                }
                self.peek = Some(Peek::before_a_write(write.key.clone(), coordinator, context));
            }
            _ => {}
        }
        if self.read_key().is_some() {
            self.sent_at = Some(context.now);
            context.nodes.batching.on_sent(context.deadline, context.now);
        }
        None
    }

    pub fn on_reply(&mut self, from: NodeId, reply: CallReply, context: &mut Context) {
        self.is_read_only |= matches!(&reply, CallReply::Peeked(Some(it)) if it.is_read_only);
        if let CallReply::Peeked(Some(peeked)) = &reply {
            context.epochs.on_epoch(self.shard, peeked.epoch);
        }
        // A write that took a promise, and waited this long for it, has probably waited for rivals.
        if let (CallReply::Ran(Outcome::Offer(offer)), Some(key)) = (&reply, self.plain_key())
            && offer.id.proposal.is_of_a_change()
            && self.age(context.now) >= INTERVAL
        {
            context.contests.add(key, context.now);
        }
        let is_over = self.is_over(context.now);
        match (reply, &mut self.peek, &mut self.relay) {
            (CallReply::Peeked(peeked), Some(peek), _) => peek.on_reply(from, peeked, context),
            (CallReply::FollowUp(peeked), Some(peek), _) => {
                peek.on_reply(from, Some(peeked), context)
            }
            (CallReply::Ran(outcome), _, Some(relay)) => {
                // After a pause, replies come ahead of the tick. By then the caller may have given up.
                relay.is_over = is_over;
                relay.on_reply(from, Some(outcome), context);
                if relay.accepted_in().is_some() {
                    self.longest_wait = self.longest_wait.max(self.time_in_doubt);
                }
            }
            _ => {}
        }
    }

    pub fn call_off(&mut self) {
        (self.longest_wait, self.time_in_doubt) = (0, 0);
    }

    pub fn on_new_membership(&mut self, context: &mut Context) {
        self.peek.iter_mut().for_each(|peek| peek.begin_again(context));
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.peek.as_ref().is_some_and(|peek| peek.awaits(node))
            || self.relay.as_ref().is_some_and(|relay| relay.awaits(node))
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
        if let Some(node) = self.lister().filter(|_| context.now >= self.watch_at) {
            context.sound(node);
            self.watch_at = context.now.saturating_add(DEADLINE / 2);
        }
        // A copy that left now could only turn a clean refusal into an uncertain one.
        if self.is_over(context.now) {
            return self.relay.iter().for_each(|relay| relay.sound_the_awaited(context));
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
        } else if self.relay.is_none() && context.is_outdated() {
            return Some(Outcome::Failed(Failure::NoQuorum));
        }
        let mut may_leave = self.peeks_until().is_some_and(|at| at <= context.now);
        match (&self.operation, &mut self.peek) {
            (Operation::Read { .. }, Some(peek)) => {
                if let Verdict::Current(record) = peek.readings.verdict(context.membership) {
                    context.counts.peeked += 1;
                    return Some(Outcome::Read(record.cloned()));
                }
            }
            (&Operation::Write(Write { version, ref command, .. }), Some(peek)) => {
                // No copy is sent of a write that cannot take effect now. One that was held up
                // could do so later, once a reset or a salvage had put the version back.
                if let Verdict::Current(Some(record)) = peek.readings.verdict(context.membership)
                    && (1..=record.tag().version).contains(&version)
                    && !self.is_read_only
                {
                    return Some(Contents::of(Some(record)).apply(version, command).outcome);
                }
                may_leave |= is_placed(version, peek, context)
            }
            _ => {}
        }
        let is_peeking = !may_leave && self.peek.as_ref().is_some_and(|it| it.due_at.is_some());
        if !is_peeking && self.relay.is_none() && !self.is_over(context.now) {
            // A replica's late reply may still answer a read. A write has no more use for one.
            let is_read = matches!(self.operation, Operation::Read { .. });
            context.counts.relayed += u64::from(is_read);
            let peek = self.peek.take_if(|_| !is_read);
            // Only a quorum shows that the epoch is current.
            let found = peek.filter(|it| it.readings.floor(context.membership).is_some());
            let mut operation = self.operation.clone();
            if let (Some(peek), Operation::Write(write)) = (found, &mut operation) {
                let Some(epoch) = context.admit(peek.period()) else {
                    return Some(Outcome::Failed(Failure::NoQuorum));
                };
                // A plain write takes its epoch from an offer.
                write.last_epoch = (write.version > 0).then_some(epoch);
            }
            self.relay = Some(Box::new(Relay::begin(operation, None, context)));
            context.relayed.extend(self.relayed_read().cloned());
        }
        let outcome = self.relay.as_ref().and_then(|relay| relay.outcome());
        let give_up =
            || self.relay.as_ref().map_or(Outcome::Failed(Failure::NoQuorum), |it| it.give_up());
        // Its pages may fill its link, so that TCP has to send the sounding several times.
        let patience = self.lister().map_or(0, |node| {
            let quiet = context.nodes.peers.quiet_for(node, context.now);
            DEAD_CONNECTION.saturating_sub(quiet.min(self.age(context.now)))
        });
        if patience > 0 {
            self.watch_at = self.watch_at.min(context.now.saturating_add(patience));
        }
        let is_over = self.is_over(context.now) && patience == 0;
        outcome.or_else(|| is_over.then(give_up))
    }

    /// Listings and watches take long by nature, so their age shows no queue.
    pub fn is_brief(&self) -> bool {
        self.read_key().is_some() || self.operation.is_write()
    }

    pub fn read_key(&self) -> Option<&Key> {
        if let Operation::Read { key } = &self.operation { Some(key) } else { None }
    }

    pub fn plain_key(&self) -> Option<&Key> {
        match &self.operation {
            Operation::Write(Write { key, version: 0, .. }) => Some(key),
            _ => None,
        }
    }

    pub fn relayed_read(&self) -> Option<&Key> {
        self.read_key().filter(|_| self.relay.is_some())
    }

    pub fn due_at(&self, now: Micros) -> Micros {
        let peek = self.peek.as_ref().and_then(|peek| peek.due_at);
        let relay = self.relay.as_ref().and_then(|relay| relay.due_at);
        if let Stage::Held(at) | Stage::Queued(at) = self.stage {
            return at;
        }
        let (deadline, watch) =
            (self.started.saturating_add(self.longest_wait), self.lister().map(|_| self.watch_at));
        match watch {
            // It has outlasted its deadline, and sends no more copies.
            Some(at) if now >= deadline => at,
            _ => [peek, relay, watch, self.peeks_until()]
                .into_iter()
                .flatten()
                .fold(deadline, Micros::min),
        }
    }

    fn peeks_until(&self) -> Option<Micros> {
        (self.peek.is_some()
            && matches!(self.operation, Operation::Write(Write { version: 0, .. })))
        .then(|| self.started.saturating_add(LONGEST_PEEK))
    }

    fn lister(&self) -> Option<NodeId> {
        self.relay.as_ref()?.lister()
    }

    fn is_over(&self, now: Micros) -> bool {
        self.age(now) >= self.longest_wait
    }
}

/// Whether its peek has shown where a write of this version stands.
fn is_placed(version: u64, peek: &mut Peek, context: &mut Context) -> bool {
    let Some(floor) = peek.readings.floor(context.membership) else { return false };
    if version == 0 || floor.version < version {
        return true;
    }
    peek.need_value(context);
    matches!(peek.readings.verdict(context.membership), Verdict::Current(_))
}
