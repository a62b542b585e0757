//! A read: find a floor, then return a complete record that reaches it.
//!
//! Any read quorum includes a replica that confirmed each write which was complete when the read
//! began, and that replica shows it as exposed. So the highest `exposed` of any read quorum is a
//! floor below which the answer would be stale. Returning only a complete record is what stops a
//! later read from going backwards. Nearly always the first replies hold such a record.

use super::finish::Finish;
use super::round::{Context, EpochCheck, Reply};
use crate::exposure::Exposures;
use crate::quorum::Voters;
use crate::{Answer, Epoch, Key, NodeId, Outcome, Record, Request, RoundId, Tag};

/// A writer is usually one round trip from settling, and asking again is cheaper than finishing.
const REPEATS_BEFORE_FINISHING: u8 = 3;
/// After this many timeouts, a request is taken to be lost even by a peer that answers others.
const TIMEOUTS_IN_A_QUEUE: u8 = 4;

#[derive(Clone, Hash)]
pub(super) struct Read {
    key: Key,
    /// One round for the whole read: every reply to it was made after the read arrived.
    round: RoundId,
    epoch: Epoch,
    asked: Voters,
    heard: Voters,
    /// Those asked that have not refused.
    hopeful: u8,
    exposed: Exposures,
    settled: Option<Record>,
    unsettled: Option<Record>,
    /// Replies still to come before it is worth asking again.
    outstanding: u8,
    repeats: u8,
    timeouts: u8,
    hedged: bool,
    finish: Option<Box<Finish>>,
}

impl Read {
    pub fn begin(key: Key, context: &mut Context) -> Read {
        let mut read = Read {
            key,
            round: context.new_round(),
            epoch: 0,
            asked: Voters::default(),
            heard: Voters::default(),
            hopeful: 0,
            exposed: Exposures::default(),
            settled: None,
            unsettled: None,
            outstanding: 0,
            repeats: 0,
            timeouts: 0,
            hedged: false,
            finish: None,
        };
        read.recruit(context);
        read
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.round || self.finish.as_ref().is_some_and(|finish| finish.awaits(round))
    }

    pub fn is_finishing(&self) -> bool {
        self.finish.is_some()
    }

    pub fn into_finish(self) -> Option<Finish> {
        self.finish.map(|finish| *finish)
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        if reply.round != self.round {
            let record = self.finish.as_mut()?.on_reply(reply, context)?;
            context.shared.read_counts.finishing += 1;
            return Some(Outcome::Read(Some(record)));
        }
        self.outstanding = self.outstanding.saturating_sub(1);
        self.heard.insert(reply.from);
        if !self.hear(reply) {
            self.hopeful = self.hopeful.saturating_sub(1);
        }
        let Some(floor) = self.exposed.floor(context.quorums().read()) else {
            self.recruit(context);
            return None;
        };
        if Tag::of(self.settled.as_ref()) >= floor {
            let counts = &mut context.shared.read_counts;
            *if self.repeats > 0 || self.hedged {
                &mut counts.repeated
            } else {
                &mut counts.one_round
            } += 1;
            return Some(Outcome::Read(self.settled.take()));
        }
        if self.finish.is_none() && (self.outstanding == 0 || self.hedged) {
            self.reach(floor, context);
        }
        None
    }

    /// Asks everyone. Even while finishing, some other read quorum may have a lower floor.
    pub fn retry(&mut self, context: &mut Context) {
        self.timeouts = self.timeouts.saturating_add(1);
        if self.timeouts <= TIMEOUTS_IN_A_QUEUE && self.is_only_queued(context) {
            return;
        }
        self.hedged = true;
        for seat in 0..context.replicas().len() {
            self.ask(context.replicas()[seat], Tag::of(self.settled.as_ref()), context);
        }
        if let Some(finish) = &mut self.finish {
            finish.retry(context);
        }
    }

    /// A link keeps its order, so a peer that is working through earlier requests will come to this
    /// one. Asking everyone would multiply the load just when there is too much of it.
    fn is_only_queued(&self, context: &Context) -> bool {
        let is_awaited = |&&node: &&NodeId| self.asked.contains(node) && !self.heard.contains(node);
        let is_answering =
            |&&node: &&NodeId| context.shared.latencies.is_answering(node, context.now);
        let coming = context.replicas().iter().filter(is_awaited).filter(is_answering).count();
        let missing = context.quorums().read().saturating_sub(self.exposed.count());
        (1..=coming).contains(&missing)
    }

    /// False if the reply is of no use.
    fn hear(&mut self, reply: Reply) -> bool {
        let Some((epoch, Answer::Read { exposed, settled, unsettled })) = reply.answer else {
            return false;
        };
        match EpochCheck::advance(&mut self.epoch, epoch) {
            EpochCheck::Older => return false,
            EpochCheck::Same => {}
            EpochCheck::Newer => {
                self.hopeful = self.hopeful.saturating_sub(self.exposed.count() as u8);
                self.exposed = Exposures::default();
                (self.settled, self.unsettled, self.finish) = (None, None, None);
            }
        }
        self.exposed.insert(reply.from, exposed);
        for (held, offered) in [(&mut self.settled, settled), (&mut self.unsettled, unsettled)] {
            if Tag::of(offered.as_ref()) > Tag::of(held.as_ref()) {
                *held = offered;
            }
        }
        true
    }

    /// Asks more replicas, the best first, until a read quorum may be expected to answer.
    fn recruit(&mut self, context: &mut Context) {
        let (me, needed) = (context.shared.node, context.quorums().read());
        if usize::from(self.hopeful) >= needed {
            return;
        }
        let ranked =
            context.shared.latencies.rank(context.shard, context.replicas(), me, context.now);
        let mut hedge = 0;
        for (_, node) in ranked {
            let is_needed = usize::from(self.hopeful) < needed;
            if self.asked.contains(node)
                || !(is_needed || context.shared.latencies.is_due_for_probe(node, context.now))
            {
                continue;
            }
            // One copy of the value is enough: if it is on its way, the others send tags alone.
            let is_coming = self.exposed.count() == 0 && self.hopeful > 0;
            self.ask(
                node,
                if is_coming { Tag::MAX } else { Tag::of(self.settled.as_ref()) },
                context,
            );
            if is_needed {
                self.hopeful += 1;
                hedge = hedge.max(context.shared.latencies.hedge(node));
            } else {
                self.outstanding -= 1;
            }
            // Our own replica answers at once, and then the others need send only what is newer.
            if node == me && is_needed {
                break;
            }
        }
        if hedge > 0 {
            context.retry_in(hedge);
        }
    }

    /// No settled record reaches the floor: asks again, and in the end finishes one that does.
    fn reach(&mut self, floor: Tag, context: &mut Context) {
        let candidate = self.unsettled.as_ref().filter(|record| record.tag() >= floor);
        match candidate {
            Some(record) if self.repeats >= REPEATS_BEFORE_FINISHING || self.hedged => {
                self.finish = Some(Box::new(Finish::begin(self.epoch, record.clone(), context)));
            }
            _ if self.repeats < REPEATS_BEFORE_FINISHING => {
                self.repeats += 1;
                for node in self.exposed.nodes() {
                    self.ask(node, Tag::of(self.settled.as_ref()), context);
                }
            }
            _ => {}
        }
    }

    fn ask(&mut self, node: NodeId, have: Tag, context: &mut Context) {
        self.asked.insert(node);
        self.outstanding = self.outstanding.min(u8::MAX - 1) + 1;
        context.ask(node, self.round, Request::Read { key: self.key.clone(), have });
    }
}
