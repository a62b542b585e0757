//! Writes that a node forwards to a peer.
//!
//! A node may have lost too many of a shard's members to write it, while a peer still hears them. A stock
//! client stays with such a node, and nothing makes it leave without breaking the order of its commands. So the
//! node does what the library would. It has that peer coordinate the write, and accepts its [offers](crate::offer).
//! One copy is out at a time, and the peer never forwards it again.

use std::collections::{BTreeMap, BTreeSet};

use crate::known_epochs::KnownEpochs;
use crate::offer::Accepted;
use crate::{Failure, Micros, NodeId, Offer, Outcome, Period, Relayed, ShardId, Ticket, Write};

/// This many of the largest writes fit in what a link may have unsent.
const MAX_FORWARDED: usize = 2_048;

/// The sending side. Each [`Forward`] that it gives must reach its peer at most once.
#[derive(Clone)]
pub struct Forwarder {
    epochs: KnownEpochs,
    /// By number, which is also the order of their deadlines.
    pending: BTreeMap<u64, Pending>,
    count: u64,
    deadline: Micros,
    outcomes: Vec<(Ticket, Outcome)>,
}

/// Asks a peer to coordinate a write.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    origin: Origin,
    sent: Forward,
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
        let (epochs, pending, count, outcomes) = Default::default();
        Forwarder { epochs, pending, count, deadline, outcomes }
    }

    /// Gives what to send to `peer`, unless there is no room. Exactly one outcome will follow under `ticket`.
    pub fn submit(
        &mut self,
        ticket: Ticket,
        peer: NodeId,
        shard: ShardId,
        mut write: Write,
        access_version: u64,
        now: Micros,
    ) -> Option<Forward> {
        if self.pending.len() >= MAX_FORWARDED {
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
        self.count += 1;
        let sent = Forward { number: self.count, shard, access_version, write };
        let pending =
            Pending { ticket, peer, began: now, is_called_off: false, origin, sent: sent.clone() };
        self.pending.insert(self.count, pending);
        Some(sent)
    }

    /// Gives what to send back to that peer, if the write entered here and takes another copy.
    pub fn on_answer(
        &mut self,
        from: NodeId,
        number: u64,
        outcome: Outcome,
        now: Micros,
    ) -> Option<Forward> {
        let Pending { began, is_called_off, origin, sent, .. } =
            self.pending.get_mut(&number).filter(|it| it.peer == from)?;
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
                _ if now.abs_diff(*began) >= self.deadline / 2 => None,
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
        self.outcomes.push((self.pending.remove(&number)?.ticket, outcome));
        None
    }

    /// The client of these writes has given up, so no more offers are accepted for them.
    pub fn call_off(&mut self, tickets: &BTreeSet<Ticket>) {
        self.pending.values_mut().for_each(|it| it.is_called_off |= tickets.contains(&it.ticket));
    }

    pub fn on_link_failed(&mut self, peer: NodeId) {
        let lost = self.pending.extract_if(.., |_, it| it.peer == peer);
        self.outcomes.extend(lost.map(|(_, it)| it.unanswered()));
    }

    /// When [`Forwarder::tick`] next has something to do.
    pub fn wake_at(&self) -> Option<Micros> {
        self.pending.values().next().map(|first| first.began.saturating_add(self.deadline))
    }

    pub fn tick(&mut self, now: Micros) {
        while let Some(due) =
            self.pending.first_entry().filter(|it| now.abs_diff(it.get().began) >= self.deadline)
        {
            self.outcomes.push(due.remove().unanswered());
        }
    }

    /// Moves the outcomes so far to the end of `into`.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        into.append(&mut self.outcomes);
    }
}

impl Pending {
    fn unanswered(&self) -> (Ticket, Outcome) {
        let write = &self.sent.write;
        let may_take_effect = write.version > 0
            || write.accepts().is_some()
            || matches!(&self.origin, Origin::Here(_, accepted) if !accepted.is_empty());
        let failure = if may_take_effect { Failure::Uncertain } else { Failure::NoQuorum };
        (self.ticket, Outcome::Failed(failure))
    }
}
