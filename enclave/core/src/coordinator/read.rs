//! Whom a read asks, and when. [`Readings`] says what the replies mean.
//!
//! It begins with the fewest members that can answer it, and asks the same ones again if a write is about to settle. It
//! asks one more if one is behind, and all the others if one is late. As a last resort it finishes a write.

use smallvec::SmallVec;

use super::choice::Route;
use super::finish::Finish;
use super::round::{Context, Reply};
use super::write::Writing;
use crate::protocol::voters::Voters;
use crate::{
    Answer, Digest, Failure, Key, NodeId, Outcome, Readings, Record, Request, RoundId, Tag, Verdict,
};

/// A writer is usually one round trip from settling, and asking again is cheaper than finishing.
const REPEATS_BEFORE_FINISHING: u8 = 3;
/// After this many timeouts, a request is taken to be lost even by a peer that answers others.
const TIMEOUTS_IN_A_QUEUE: u8 = 4;

#[derive(Clone, Hash)]
pub(super) struct Read {
    key: Key,
    /// One round for the whole read: every reply to it was made after the read arrived.
    round: RoundId,
    readings: Readings,
    /// The register's tag in this node's replica, if it was at rest, and that replica's digest.
    at_rest: Option<(Tag, Digest)>,
    asked: Voters,
    /// Those that have not replied since they were last asked.
    awaited: Voters,
    /// Those asked that the read is counting on: they have given a useful reply, or may yet.
    hopeful: Voters,
    /// Those to ask once this node's own replica has answered, last first.
    planned: Route,
    /// Replies still to come before it is worth asking again.
    outstanding: u8,
    repeats: u8,
    timeouts: u8,
    has_turned: bool,
    hedged: bool,
    finish: Option<Box<Writing>>,
    /// It has asked again since it was last outbid in finishing.
    has_looked_again: bool,
}

/// What this node's own replica has answered, before its check has passed. It only saves the others from sending
/// what the read will have, if that answer comes to count.
pub(super) struct Hint {
    have: Tag,
    /// As in [`Read`]. A member with the same digest answers with this tag, so it must be the register's own, even
    /// where the answer has left the record out.
    at_rest: Option<(Tag, Digest)>,
}

impl Hint {
    pub fn of(answer: &Answer) -> Option<Hint> {
        let (reading, at_rest) = match answer {
            Answer::Read(reading) => (reading, None),
            Answer::AtRest(reading, digest) => (reading, Some((reading.exposed.firm, *digest))),
            _ => return None,
        };
        Some(Hint { have: reading.settled_tag(), at_rest })
    }
}

impl Read {
    pub fn begin(key: Key, context: &mut Context) -> Read {
        let mut read = Read {
            key,
            round: context.new_round(),
            readings: Readings::default(),
            at_rest: None,
            asked: Voters::default(),
            awaited: Voters::default(),
            hopeful: Voters::default(),
            planned: Route::new(),
            outstanding: 0,
            repeats: 0,
            timeouts: 0,
            has_turned: false,
            hedged: false,
            finish: None,
            has_looked_again: false,
        };
        match context.shared.choice.usual_route(context.shard, context.now) {
            Some(route) => read.planned = route,
            None => read.plan(context),
        }
        read.ask_planned(None, context);
        read
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.round || self.finish.as_ref().is_some_and(|finish| finish.awaits(round))
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        *self = Read { finish: self.finish.take(), ..Read::begin(self.key.clone(), context) };
        self.finish.iter_mut().for_each(|finish| finish.begin_again(context));
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// Loads the record that will probably be its answer.
    pub fn touch(&self) {
        self.readings.touch();
    }

    pub fn is_finishing(&self) -> bool {
        self.finish.is_some()
    }

    /// Another read quorum may have a lower floor, and need nothing finished.
    pub fn has_others_to_hear(&self, context: &Context) -> bool {
        let is_unheard = |&node: &NodeId| !self.readings.includes(node) && context.may_answer(node);
        context.membership.members().iter().any(is_unheard)
    }

    pub fn into_finish(self) -> Option<Finish> {
        self.finish?.into_finish()
    }

    pub fn on_hint(&mut self, Hint { have, at_rest }: Hint, context: &mut Context) {
        self.at_rest = at_rest;
        self.ask_planned(Some(have), context);
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        if reply.round != self.round {
            let end = self.finish.as_mut()?.on_reply(reply, context)?;
            if !end.is_success() {
                self.finish = None;
                return None;
            }
            context.shared.read_counts.finishing += 1;
            return Some(end);
        }
        self.hear(reply, context);
        let is_time_to_act = self.finish.is_none() && (self.outstanding == 0 || self.hedged);
        match self.readings.verdict(context.membership) {
            Verdict::Current(record) => {
                let counts = &mut context.shared.read_counts;
                let is_slow = self.repeats > 0 || self.hedged;
                *if is_slow { &mut counts.repeated } else { &mut counts.one_round } += 1;
                return Some(Outcome::Read(record.cloned()));
            }
            Verdict::Missing(floor) if self.is_lost(floor, context) => {
                return Some(Outcome::Failed(Failure::Lost));
            }
            Verdict::Unsettled(record) if is_time_to_act => self.reach(record.clone(), context),
            Verdict::Missing(_) if is_time_to_act && self.has_heard_a_replica(context) => {
                self.repeat(context)
            }
            _ => self.recruit(context),
        }
        None
    }

    /// Stops counting on the members that are `behind`, if other replicas can take their place. It does so once, and
    /// leaves its timer as it is. Their replies still count.
    pub fn turn_from(&mut self, behind: &Voters, context: &mut Context) {
        let is_lagging = |node| behind.contains(node) && self.awaited.contains(node);
        if self.has_turned || self.hedged || !self.hopeful.iter().any(is_lagging) {
            return;
        }
        let (membership, choice) = (context.membership, &context.shared.choice);
        let mut ranked = choice.rank(context.shard, membership, context.shared.node, context.now);
        ranked.retain(|&mut node| {
            membership.is_replica(node)
                && !(self.asked.contains(node) || behind.contains(node) || context.is_absent(node))
        });
        let is_coming = |node| self.hopeful.contains(node) && !is_lagging(node);
        let have = self.at_rest.map_or(self.readings.settled_tag(), |(tag, _)| tag);
        for node in membership.complete_read_quorum(is_coming, &ranked).into_iter().flatten() {
            self.ask(node, have, context);
            // As for a probe, the read does not wait for it before it asks again.
            self.outstanding -= 1;
        }
        self.has_turned = true;
    }

    /// Asks every replica, and from the second time the notaries too. Even while finishing, some
    /// other read quorum may have a lower floor.
    pub fn retry(&mut self, context: &mut Context) {
        self.timeouts = self.timeouts.saturating_add(1);
        if self.timeouts <= TIMEOUTS_IN_A_QUEUE && self.is_only_queued(context) {
            return;
        }
        self.hedge(context);
        let Some(finish) = &mut self.finish else { return };
        // Whoever outbid it has probably settled the register, and a proposal would disturb the next writer.
        self.has_looked_again = finish.is_pausing() && !self.has_looked_again;
        if !self.has_looked_again {
            finish.retry(context);
        }
    }

    /// Behind long queues, it asks only the replicas that have none. Nor is it then a reason to finish a write.
    fn hedge(&mut self, context: &mut Context) {
        let membership = context.membership;
        let is_coming = |node| {
            self.awaited.contains(node) && context.is_on_its_way(node) && !context.is_absent(node)
        };
        let is_only_slow = self.awaited.iter().any(is_coming)
            && membership.can_read(|node| self.readings.includes(node) || is_coming(node));
        let needs_only_a_value = !self.has_heard_a_replica(context)
            && self.readings.verdict(membership) != Verdict::TooFew;
        let wants_notaries =
            !is_only_slow && std::mem::replace(&mut self.hedged, true) && !needs_only_a_value;
        // While this node's own answer waits for a check, the others need not send the value again.
        let me = context.shared.node;
        let held = self.at_rest.filter(|_| self.readings.is_empty() && self.awaited.contains(me));
        for &node in if wants_notaries { membership.members() } else { membership.replicas() } {
            let is_vain = match is_only_slow {
                true => {
                    self.asked.contains(node)
                        || context.is_on_its_way(node)
                        || context.is_absent(node)
                }
                false => self.awaited.contains(node) && context.is_on_its_way(node),
            };
            if !is_vain {
                let have = held.filter(|_| node != me).map(|(tag, _)| tag);
                self.ask(node, have.unwrap_or(self.readings.settled_tag()), context);
            }
        }
    }

    /// A link keeps its order, so a peer that is working through earlier requests will come to this
    /// one. Asking everyone would multiply the load just when there is too much of it.
    fn is_only_queued(&self, context: &Context) -> bool {
        let has_replied = |node| self.readings.includes(node);
        let is_coming = |node| {
            self.hopeful.contains(node) && context.shared.choice.is_keeping_up(node, context.now)
        };
        !context.membership.can_read(has_replied)
            && context.membership.can_read(|node| has_replied(node) || is_coming(node))
    }

    fn hear(&mut self, reply: Reply, context: &Context) {
        self.outstanding = self.outstanding.saturating_sub(1);
        self.awaited.remove(reply.from);
        if let Some((_, Answer::AtRest(reading, digest))) = &reply.answer {
            self.at_rest = Some((reading.exposed.firm, *digest));
        }
        if let Some((epoch, Answer::Read(reading) | Answer::AtRest(reading, _))) = reply.answer {
            if epoch > self.readings.epoch() {
                let members = context.membership.members().iter().copied();
                let outdated = members.filter(|&node| self.readings.includes(node));
                outdated.for_each(|node| self.hopeful.remove(node));
                self.finish = None;
            }
            self.readings.hear(reply.from, epoch, reading);
        }
        if self.readings.includes(reply.from) {
            self.hopeful.insert(reply.from);
        } else {
            self.planned.clear();
            self.hopeful.remove(reply.from);
        }
    }

    /// Asks more members, the best first, until those that may be expected to reply are enough.
    fn recruit(&mut self, context: &mut Context) {
        if self.planned.is_empty()
            && !context.membership.can_read(|node| self.hopeful.contains(node))
        {
            self.plan(context);
        }
        self.ask_planned(None, context);
    }

    /// A replica that reads have long passed over is asked as well, only to time it again.
    fn plan(&mut self, context: &mut Context) {
        let (membership, choice) = (context.membership, &context.shared.choice);
        let mut ranked = choice.rank(context.shard, membership, context.shared.node, context.now);
        ranked.retain(|node| !self.asked.contains(*node));
        let needed = self.choose(&ranked, context);
        let is_probed =
            |node| membership.is_replica(node) && choice.is_due_for_probe(node, context.now);
        let steps = ranked.into_iter().rev().map(|node| (node, needed.contains(&node)));
        self.planned = steps.filter(|&(node, is_needed)| is_needed || is_probed(node)).collect();
        if self.asked.is_empty() {
            context.shared.choice.remember_route(context.shard, &self.planned, context.now);
        }
    }

    fn ask_planned(&mut self, hinted: Option<Tag>, context: &mut Context) {
        let mut hedge = 0;
        while let Some((node, is_needed)) = self.planned.pop() {
            // One copy of the value is enough: if it is on its way, the others send tags alone.
            let is_coming = self.readings.is_empty()
                && self.hopeful.iter().any(|other| context.membership.is_replica(other));
            let have = if is_coming { Tag::MAX } else { self.readings.settled_tag() };
            self.ask(node, hinted.unwrap_or(have), context);
            if is_needed {
                self.hopeful.insert(node);
                hedge = hedge.max(context.shared.choice.peers.hedge_after(node));
            } else {
                self.outstanding -= 1;
            }
            // Our own replica answers at once, and then the others need send only what is newer.
            if node == context.shared.node && is_needed {
                break;
            }
        }
        if hedge > 0 {
            context.retry_in(hedge);
        }
    }

    /// Those of `ranked` that would make up a read quorum, and a replica to supply the value.
    fn choose(&self, ranked: &[NodeId], context: &Context) -> SmallVec<[NodeId; 8]> {
        let (membership, is_hopeful) = (context.membership, |node| self.hopeful.contains(node));
        let quorum = membership.complete_read_quorum(is_hopeful, ranked);
        let mut chosen = quorum.unwrap_or_else(|| ranked.into());
        if !membership.can_read(|node| is_hopeful(node) || chosen.contains(&node)) {
            chosen.extend(ranked.iter().copied().find(|&node| membership.is_replica(node)));
        }
        chosen
    }

    /// `record` reaches the floor, but is not known to be complete.
    fn reach(&mut self, record: Record, context: &mut Context) {
        if self.repeats >= REPEATS_BEFORE_FINISHING || self.hedged {
            self.finish =
                Some(Box::new(Writing::of_unsettled(self.readings.epoch(), record, context)));
            if !context.membership.is_write_quorum(|node| context.may_answer(node)) {
                for &node in context.membership.members() {
                    if !self.readings.includes(node) {
                        self.ask(node, self.readings.settled_tag(), context);
                    }
                }
            }
        } else {
            self.repeat(context);
        }
    }

    /// Asks again those that have replied. If a replica has lost the value, asks everyone.
    fn repeat(&mut self, context: &mut Context) {
        if self.repeats >= REPEATS_BEFORE_FINISHING {
            return;
        }
        self.repeats += 1;
        let membership = context.membership;
        let is_sought =
            membership.replicas().iter().any(|&node| self.readings.bare_tag(node).is_some());
        for &node in membership.members() {
            if is_sought || self.readings.includes(node) {
                self.ask(node, self.readings.settled_tag(), context);
            }
        }
    }

    /// Every member must say so. One that is away may have the record on its disk, if it is a replica
    /// of either side, or in its memory, if it is a notary. But a disputed tag never had a value.
    fn is_lost(&self, floor: Tag, context: &Context) -> bool {
        let lacks_it = |&node: &NodeId| self.readings.bare_tag(node) >= Some(floor);
        floor.is_disputed() || context.membership.members().iter().all(lacks_it)
    }

    fn has_heard_a_replica(&self, context: &Context) -> bool {
        context.membership.replicas().iter().any(|&node| self.readings.includes(node))
    }

    fn ask(&mut self, node: NodeId, have: Tag, context: &mut Context) {
        self.asked.insert(node);
        self.awaited.insert(node);
        self.outstanding = self.outstanding.min(u8::MAX - 1) + 1;
        let key = self.key.clone();
        let request = match self.at_rest {
            Some((tag, digest)) if tag == have => Request::Compare { key, have, digest },
            _ => Request::Read { key, have },
        };
        context.ask(node, self.round, request);
    }
}
