//! Writes that a node forwards to a peer.
//!
//! A node may have lost too many of a shard's members to write it, while a peer still hears them. A stock
//! client stays with such a node, and nothing makes it leave without breaking the order of its commands. So the
//! node does what the library would. It has that peer coordinate the write, and accepts its [offers](crate::protocol::offer).
//! The writes of a contested register are forwarded too, so that they all meet at one node.
//!
//! Only one copy counts at a time, and the peer never forwards it again. If the peer fails a plain write, that goes to
//! one other node, which first finds out what became of any offer that was accepted.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::flow::timing::{HEALING, INTERVAL, MINUTE};
use crate::protocol::known_epochs::KnownEpochs;
use crate::protocol::offer::Accepted;
use crate::{
    Failure, Micros, NodeId, Offer, OfferId, Outcome, Period, Relayed, ShardId, Ticket, Write,
};

/// This many of the largest writes fit in what a link may have unsent.
const MAX_FORWARDED: usize = 2_048;
/// From an acceptance to its answer. The store and the confirm may each take two.
const ROUND_TRIPS_TO_FINISH: Micros = 5;

/// The sending side. Each [`Forward`] that it gives must reach its peer at most once.
#[derive(Clone)]
pub struct Forwarder {
    epochs: KnownEpochs,
    /// By number.
    pending: BTreeMap<u64, Pending>,
    /// When each of those began, with its number.
    by_age: BTreeSet<(Micros, u64)>,
    /// Those that wait for [`Forwarder::reroute`], each with its outcome if that finds no node.
    stranded: Vec<(Pending, Outcome)>,
    /// Of the last peer to leave a write unanswered until its deadline.
    time_outs: Option<TimeOuts>,
    count: u64,
    deadline: Micros,
    outcomes: Vec<(Ticket, Outcome)>,
}

/// What the two ends of a forwarded write say to each other. Unlike other messages, none may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Relay {
    Write(Box<Forward>),
    /// With the write's number.
    Outcome(u64, Box<Outcome>),
    /// The sender will never accept this offer, which came as an outcome. There is no reply.
    Decline(Box<OfferId>),
}

/// Asks a peer to coordinate a write.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Forward {
    /// The answer repeats it.
    pub number: u64,
    pub shard: ShardId,
    /// Of the access list that allowed the write.
    pub access_version: u64,
    pub write: Write,
}

#[derive(Clone)]
struct Pending {
    ticket: Ticket,
    peer: NodeId,
    began: Micros,
    is_called_off: bool,
    is_rerouted: bool,
    origin: Origin,
    sent: Forward,
}

/// The writes that have timed out at one peer, each within a minute of the one before.
#[derive(Clone, Copy)]
struct TimeOuts {
    peer: NodeId,
    first: Micros,
    last: Micros,
    /// The number of the first whose answer has yet to come, and when it timed out.
    unanswered: Option<(u64, Micros)>,
}

/// Where a write entered, which is the only place that knows whether its client still waits.
#[derive(Clone)]
enum Origin {
    Library,
    /// With the epoch that its connection is bound to.
    Here(Option<Period>, Accepted),
}

impl Forwarder {
    pub fn new(deadline: Micros) -> Forwarder {
        let (epochs, pending, by_age, stranded, time_outs, count, outcomes) = Default::default();
        Forwarder { time_outs, epochs, pending, by_age, stranded, count, deadline, outcomes }
    }

    /// A peer that contested writes should not go to, though its heartbeats may pass.
    ///
    /// A time-out alone is not enough. If the whole shard has stalled, the peer gives up just after this node and says
    /// so. It goes on coordinating its own clients' writes, and a second coordinator would duel with it.
    /// Over a lossy link every answer comes in the end too, but there the time-outs outlast the time to heal.
    pub fn shunned(&self, now: Micros) -> Option<NodeId> {
        let it = self.time_outs.filter(|it| now.abs_diff(it.last) < MINUTE)?;
        let span = self.deadline / 8..MINUTE;
        let is_silent = it.unanswered.is_some_and(|(_, since)| span.contains(&now.abs_diff(since)));
        (is_silent || it.last.abs_diff(it.first) >= HEALING).then_some(it.peer)
    }

    pub fn has_room(&self) -> bool {
        self.pending.len() < MAX_FORWARDED
    }

    /// Gives what to send to `peer`, unless there is no room. Exactly one outcome will follow under `ticket`.
    pub fn submit(
        &mut self,
        ticket: Ticket,
        peer: NodeId,
        shard: ShardId,
        mut write: Write,
        access_version: u64,
        began: Micros,
    ) -> Option<Forward> {
        if !self.has_room() {
            self.outcomes.push((ticket, Outcome::Failed(Failure::Overloaded)));
            return None;
        }
        let origin = if write.relayed.is_some() {
            Origin::Library
        } else {
            let bound = write.last_epoch.take();
            write.relayed = Some(Relayed::default());
            write.last_epoch =
                (write.version > 0).then(|| bound.unwrap_or(self.epochs.latest(shard)));
            Origin::Here(bound, Accepted::default())
        };
        let sent = Forward { number: 0, shard, access_version, write };
        Some(self.insert(Pending {
            ticket,
            peer,
            began,
            is_called_off: false,
            is_rerouted: false,
            origin,
            sent,
        }))
    }

    /// Gives what to send back to that peer, if the write entered here and takes another copy.
    pub fn on_answer(
        &mut self,
        from: NodeId,
        number: u64,
        outcome: Outcome,
        round_trip: Micros,
        now: Micros,
    ) -> Option<Forward> {
        if let Some(time_outs) = self.time_outs.as_mut().filter(|it| it.peer == from) {
            time_outs.unanswered.take_if(|it| it.0 == number);
        }
        let Pending { began, is_called_off, origin, sent, .. } =
            self.pending.get_mut(&number).filter(|it| it.peer == from)?;
        let has_failed_it = outcome == Outcome::Failed(Failure::NoQuorum);
        let mut outcome = match outcome {
            Outcome::Read(_) | Outcome::Listed(_) | Outcome::Followed(_) => {
                Outcome::Failed(Failure::Uncertain)
            }
            outcome => outcome,
        };
        if let Origin::Here(bound, accepted) = origin {
            let write = Write { last_epoch: None, ..sent.write.clone() };
            outcome = accepted.on_outcome(&write, outcome, write.accepts().is_some());
            let mut admit = |epoch| self.epochs.admit(sent.shard, *bound, epoch);
            let next = match &outcome {
                _ if *is_called_off => None,
                // A copy that left late would still be out at the deadline.
                _ if now.abs_diff(*began) + INTERVAL + ROUND_TRIPS_TO_FINISH * round_trip
                    >= self.deadline =>
                {
                    None
                }
                Outcome::Offer(offer) => admit(offer.period)
                    .and_then(|period| accepted.accept(&write, Offer { period, ..*offer.clone() })),
                &Outcome::Epoch(epoch) => {
                    admit(epoch).map(|it| Write { last_epoch: Some(it), ..write })
                }
                Outcome::Resolved(None) => Some(accepted.copy_of(&write)),
                _ => None,
            };
            if let Some(next) = next {
                sent.write = next;
                return Some(sent.clone());
            }
            outcome = match outcome {
                Outcome::Written { .. } | Outcome::Changed { .. } => outcome,
                _ if !accepted.is_empty() => Outcome::Failed(Failure::Uncertain),
                Outcome::Stale { .. } | Outcome::Failed(_) => outcome,
                _ => Outcome::Failed(Failure::NoQuorum),
            };
        }
        self.end(number, outcome, has_failed_it);
        None
    }

    /// The offer in an answer, unless it is for the library. It is to be [declined](crate::Coordinator::on_declined)
    /// if [`Forwarder::on_answer`] then gives nothing.
    pub fn offer_to_answer(&self, number: u64, outcome: &Outcome) -> Option<OfferId> {
        let Outcome::Offer(offer) = outcome else { return None };
        self.pending
            .get(&number)
            .is_none_or(|it| matches!(it.origin, Origin::Here(..)))
            .then_some(offer.id)
    }

    /// The client of these writes has given up, so no more offers are accepted for them.
    pub fn call_off(&mut self, tickets: &BTreeSet<Ticket>) {
        let all = self.pending.values_mut().chain(self.stranded.iter_mut().map(|it| &mut it.0));
        all.for_each(|it| it.is_called_off |= tickets.contains(&it.ticket));
    }

    pub fn on_link_failed(&mut self, peer: NodeId) {
        self.end_unanswered(|it| it.peer == peer);
    }

    /// A silent peer may yet answer, so this takes only the writes that can go to another.
    pub fn leave_silent_peers(&mut self, is_silent: impl Fn(NodeId) -> bool) {
        self.end_unanswered(|it| it.may_be_rerouted() && is_silent(it.peer));
    }

    /// Gives what to send, and where, for the writes that a peer has failed. `other_than` names another node for the
    /// shard, which may be this one.
    pub fn reroute(
        &mut self,
        other_than: impl Fn(NodeId, ShardId) -> Option<NodeId>,
        now: Micros,
    ) -> Vec<(NodeId, Forward)> {
        let mut copies = Vec::new();
        for (mut pending, outcome) in std::mem::take(&mut self.stranded) {
            let has_time = now.abs_diff(pending.began) < self.deadline / 2;
            match (other_than(pending.peer, pending.sent.shard), &pending.origin) {
                (Some(peer), Origin::Here(_, accepted)) if has_time || !accepted.is_empty() => {
                    pending.sent.write =
                        accepted.copy_of(&Write { last_epoch: None, ..pending.sent.write });
                    copies
                        .push((peer, self.insert(Pending { peer, is_rerouted: true, ..pending })));
                }
                _ => self.outcomes.push((pending.ticket, outcome)),
            }
        }
        copies
    }

    /// When [`Forwarder::tick`] next has something to do.
    pub fn wake_at(&self) -> Option<Micros> {
        self.by_age.first().map(|(began, _)| began.saturating_add(self.deadline))
    }

    pub fn tick(&mut self, now: Micros) {
        while let Some(&(_, number)) =
            self.by_age.first().filter(|it| now.abs_diff(it.0) >= self.deadline)
        {
            let due = self.remove(number);
            let new = TimeOuts { peer: due.peer, first: now, last: now, unanswered: None };
            let it =
                self.time_outs.filter(|it| it.peer == due.peer && now.abs_diff(it.last) < MINUTE);
            let it = it.unwrap_or(new);
            let unanswered = it.unanswered.or(Some((number, now)));
            self.time_outs = Some(TimeOuts { last: now, unanswered, ..it });
            self.outcomes.push((due.ticket, due.unanswered()));
        }
    }

    /// Moves the outcomes so far to the end of `into`.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        into.append(&mut self.outcomes);
        into.extend(self.stranded.drain(..).map(|(it, outcome)| (it.ticket, outcome)));
    }

    /// Gives it a new number, so that no answer to an earlier copy counts.
    fn insert(&mut self, mut pending: Pending) -> Forward {
        self.count += 1;
        pending.sent.number = self.count;
        self.by_age.insert((pending.began, self.count));
        self.pending.entry(self.count).or_insert(pending).sent.clone()
    }

    fn remove(&mut self, number: u64) -> Pending {
        let pending = self.pending.remove(&number).expect("it is pending");
        self.by_age.remove(&(pending.began, number));
        pending
    }

    fn end_unanswered(&mut self, is_chosen: impl Fn(&Pending) -> bool) {
        let chosen = self.pending.values().filter(|it| is_chosen(it));
        for (number, outcome) in Vec::from_iter(chosen.map(|it| (it.sent.number, it.unanswered())))
        {
            self.end(number, outcome, true);
        }
    }

    fn end(&mut self, number: u64, outcome: Outcome, has_peer_failed: bool) {
        let pending = self.remove(number);
        if has_peer_failed && pending.may_be_rerouted() {
            self.stranded.push((pending, outcome));
        } else {
            self.outcomes.push((pending.ticket, outcome));
        }
    }
}

impl Pending {
    /// The library sees to its own writes, and a copy of a versioned one may be stored with no offer.
    fn may_be_rerouted(&self) -> bool {
        matches!(self.origin, Origin::Here(..))
            && self.sent.write.version == 0
            && !(self.is_called_off || self.is_rerouted)
    }

    fn unanswered(&self) -> Outcome {
        let write = &self.sent.write;
        let may_take_effect = write.version > 0
            || write.accepts().is_some()
            || matches!(&self.origin, Origin::Here(_, accepted) if !accepted.is_empty());
        let failure = if may_take_effect { Failure::Uncertain } else { Failure::NoQuorum };
        Outcome::Failed(failure)
    }
}
