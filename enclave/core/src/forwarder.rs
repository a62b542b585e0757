//! Writes that a node forwards to a peer.
//!
//! A node may have lost too many of a shard's members to write it, while a peer still hears them. A stock
//! client stays with such a node, and nothing makes it leave without breaking the order of its commands. So the
//! node does what the library would. It stamps the write with a guess at its rank, and has that peer
//! coordinate it. One copy is out at a time, and the peer never forwards it again.

use std::collections::BTreeMap;

use crate::rank::Ranks;
use crate::{Failure, Micros, NodeId, Outcome, Period, ShardId, Ticket, Write};

/// This many of the largest writes fit in what a link may have unsent.
const MAX_FORWARDED: usize = 2_048;

/// The sending side. Each [`Forward`] that it gives must reach its peer at most once.
#[derive(Clone)]
pub struct Forwarder {
    ranks: Ranks,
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
    origin: Origin,
    sent: Forward,
}

/// Where a write entered, which is the only place that may rank it.
#[derive(Clone, Copy)]
enum Origin {
    Library,
    /// With the epoch that its connection is bound to.
    Here(Option<Period>),
}

impl Forwarder {
    /// `entropy` must be freshly drawn at random.
    pub fn new(entropy: u128, deadline: Micros) -> Forwarder {
        let (pending, count, outcomes) = Default::default();
        Forwarder { ranks: Ranks::new(entropy), pending, count, deadline, outcomes }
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
        let origin = if write.stamp.is_some() {
            Origin::Library
        } else {
            let bound = self.ranks.stamp(&mut write);
            self.ranks.on_clock(now);
            self.ranks.guess(&mut write, bound.unwrap_or(self.ranks.latest(shard)));
            Origin::Here(bound)
        };
        self.count += 1;
        let sent = Forward { number: self.count, shard, access_version, write };
        let pending = Pending { ticket, peer, began: now, origin, sent: sent.clone() };
        self.pending.insert(self.count, pending);
        Some(sent)
    }

    /// Gives what to send back to that peer, if it has turned down this node's guess.
    pub fn on_answer(
        &mut self,
        from: NodeId,
        number: u64,
        outcome: Outcome,
        now: Micros,
    ) -> Option<Forward> {
        let Pending { began, origin, sent, .. } =
            self.pending.get_mut(&number).filter(|it| it.peer == from)?;
        let outcome = match (outcome, *origin) {
            (Outcome::Floor(epoch, floor), Origin::Here(bound)) => {
                // A copy that left late would still be out at the deadline.
                let is_in_time = now.abs_diff(*began) < self.deadline / 2;
                if is_in_time && self.ranks.rank(sent.shard, &mut sent.write, bound, epoch, floor) {
                    return Some(sent.clone());
                }
                Outcome::Failed(Failure::NoQuorum)
            }
            (written @ (Outcome::Written { .. } | Outcome::Changed { .. }), Origin::Here(_)) => {
                self.ranks.on_written(sent.shard, &sent.write);
                written
            }
            (Outcome::Read(_) | Outcome::Listed(_) | Outcome::Followed(_), _) => {
                Outcome::Failed(Failure::Uncertain)
            }
            (outcome, _) => outcome,
        };
        let pending = self.pending.remove(&number)?;
        self.end(pending, outcome);
        None
    }

    pub fn on_link_failed(&mut self, peer: NodeId) {
        for (_, lost) in Vec::from_iter(self.pending.extract_if(.., |_, it| it.peer == peer)) {
            self.end(lost, Outcome::Failed(Failure::Uncertain));
        }
    }

    /// When [`Forwarder::tick`] next has something to do.
    pub fn wake_at(&self) -> Option<Micros> {
        self.pending.values().next().map(|first| first.began.saturating_add(self.deadline))
    }

    pub fn tick(&mut self, now: Micros) {
        while let Some(due) =
            self.pending.first_entry().filter(|it| now.abs_diff(it.get().began) >= self.deadline)
        {
            let due = due.remove();
            self.end(due, Outcome::Failed(Failure::Uncertain));
        }
    }

    /// Moves the outcomes so far to the end of `into`.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        into.append(&mut self.outcomes);
    }

    fn end(&mut self, pending: Pending, outcome: Outcome) {
        if let (Outcome::Failed(Failure::Uncertain), Origin::Here(_)) = (&outcome, pending.origin) {
            self.ranks.on_uncertain(&pending.sent.write);
        }
        self.outcomes.push((pending.ticket, outcome));
    }
}
