//! One operation of a direct client, from its first calls to its outcome.
//!
//! A listing has no limit on its length, so it is awaited past the deadline while its first node is alive.

use pawl_core::{
    CallId, DEAD_CONNECTION, DEADLINE, Failure, INTERVAL, Key, Micros, NodeId, Operation, Outcome,
    Period, Relayed, ShardId, Ticket, Write,
};
use smallvec::SmallVec;

use super::reading::Reading;
use super::relay::Relay;
use super::{Asked, Caller, Context};

/// A plain write stays with a node that is alive, which also gives up at the deadline. Waiting for that turns
/// what would be an uncertain outcome into a clean refusal.
const PLAIN_WRITE_OVERTIME: Micros = 2 * INTERVAL;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// It waits for one of its key's rounds to end, but no longer than until then.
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
    pub time_in_doubt: Micros,
    /// When to look whether the node that has its listing is still alive.
    watch_at: Micros,
    operation: Operation,
    /// The caller's limit: a write may be stored only in this epoch, or in another of its era.
    pub last_epoch: Option<Period>,
    /// Until its relay has it.
    pub caller: Option<Caller>,
    pub asked: Asked,
    reading: Option<Reading>,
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

            longest_wait: deadline + if is_plain_write { PLAIN_WRITE_OVERTIME } else { 0 },
            time_in_doubt: 0,
            watch_at: now.saturating_add(DEADLINE / 2),
            operation,
            last_epoch,
            caller: None,
            asked: Asked::default(),
            reading: None,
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

    /// Makes its first call, unless the nodes have asked that it be held back.
    pub fn begin(&mut self, context: &mut Context) -> Option<Outcome> {
        self.stage = Stage::Begun;
        self.read_key().into_iter().for_each(|key| context.rounds.on_begun(key, self.id));
        if context.is_outdated() {
            return Some(Outcome::Failed(Failure::NoQuorum));
        }
        let Context { route, now, .. } = *context;
        let Ok(first) = context.nodes.admit(self.shard, route, self.operation.is_write(), now)
        else {
            context.counts.shed += self.tickets.len() as u64;
            return Some(Outcome::Failed(Failure::Overloaded));
        };
        match &self.operation {
            _ if self.is_over(now) => {}
            Operation::Read { key } => {
                self.reading = Some(Reading::begin(key.clone(), first, context));
            }
            operation => {
                let relay = Relay::begin(operation.clone(), self.caller.take(), context);
                self.relay = Some(Box::new(relay));
            }
        }
        None
    }

    /// `outcome` is `None` if the node's connection has failed.
    pub fn on_reply(&mut self, from: NodeId, outcome: Option<Outcome>, context: &mut Context) {
        context.asked.last_reply = outcome.as_ref().map(|_| from).or(context.asked.last_reply);
        // A write that took a promise, and waited this long for it, has probably waited for rivals.
        if let (Some(Outcome::Offer(offer)), Some(key)) = (&outcome, self.plain_key())
            && offer.id.proposal.is_of_a_change()
            && self.age(context.now) >= INTERVAL
        {
            context.contests.add(key, context.now);
        }
        let is_over = self.is_over(context.now);
        if let Some(reading) = &mut self.reading {
            reading.on_reply(from, outcome, context);
        } else if let Some(relay) = &mut self.relay {
            // After a pause, replies come ahead of the tick. By then the caller may have given up.
            relay.is_over = is_over;
            relay.on_reply(from, outcome, context);
            if relay.accepted_in().is_some() {
                self.longest_wait = self.longest_wait.max(self.time_in_doubt);
            }
        }
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.reading.as_ref().is_some_and(|reading| reading.awaits(node))
            || self.relay.as_ref().is_some_and(|relay| relay.awaits(node))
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
        let (now, age) = (context.now, self.age(context.now));
        if let Some(reading) = self.reading.as_mut().filter(|reading| reading.due_at <= now) {
            reading.on_timeout(age, context);
        }
        let time_left = self.longest_wait - age;
        if let Some(relay) = self.relay.as_mut().filter(|it| it.due_at.is_some_and(|at| at <= now))
        {
            relay.on_timeout(time_left, context);
        }
    }

    /// Follows each of the events above. Gives the outcome if there is one now.
    pub fn advance(&mut self, context: &mut Context) -> Option<Outcome> {
        if self.stage != Stage::Begun {
            return None;
        } else if let Some(outcome) = self.reading.as_mut().and_then(|it| it.outcome.take()) {
            return Some(outcome);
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

    pub fn read_key(&self) -> Option<&Key> {
        if let Operation::Read { key } = &self.operation { Some(key) } else { None }
    }

    pub fn plain_key(&self) -> Option<&Key> {
        match &self.operation {
            Operation::Write(Write { key, version: 0, .. }) => Some(key),
            _ => None,
        }
    }

    pub fn due_at(&self, now: Micros) -> Micros {
        let reading = self.reading.as_ref().map(|reading| reading.due_at);
        let relay = self.relay.as_ref().and_then(|relay| relay.due_at);
        if let Stage::Held(at) | Stage::Queued(at) = self.stage {
            return at;
        }
        let (deadline, watch) =
            (self.started.saturating_add(self.longest_wait), self.lister().map(|_| self.watch_at));
        match watch {
            // It has outlasted its deadline, and sends no more copies.
            Some(at) if now >= deadline => at,
            _ => [reading, relay, watch].into_iter().flatten().fold(deadline, Micros::min),
        }
    }

    fn lister(&self) -> Option<NodeId> {
        self.relay.as_ref()?.lister()
    }

    fn is_over(&self, now: Micros) -> bool {
        self.age(now) >= self.longest_wait
    }
}
