//! The rule against late writes: a plain write is stored only under a proposal that its sender has accepted.
//!
//! A copy of a write may wait for any time in a socket, the network or a paused node. If its coordinator then
//! ranked it, it would replace whatever had been acknowledged meanwhile. So the coordinator first has a write quorum
//! *reserve* a proposal, and then *offers* it to the sender, which accepts only while it still waits. A write that
//! begins after the sender has given up therefore finds the reservation, and outranks it.
//!
//! The sender is the library, or a node that forwards a Redis client's write. Its clock plays no part.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Command, Epoch, Failure, Outcome, Period, Proposal, Write};

/// A write that has been stored and outbid this often is given up, so that its calls stay small.
pub const MAX_ATTEMPTS: usize = 64;

/// Marks a write whose sender is not its coordinator's node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Relayed {
    /// No other copy accepts the same offer. If that has lapsed, this copy counts as one that accepts none.
    pub accepts: Option<Box<OfferId>>,
    /// The earlier offers under which the write may have been stored. If there are any, and it accepts no open
    /// offer, this copy is an *inquiry*: it is not applied, and ends as [`Outcome::Resolved`].
    pub attempts: Vec<Proposal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OfferId {
    pub proposal: Proposal,
    /// Which of its node's coordinators keeps the round, and where. Only that node takes it apart.
    pub slot: u32,
    /// The write's, among those that share the round.
    pub place: u32,
}

impl OfferId {
    const TASK_BITS: u32 = 16;

    pub(crate) fn slot_of(coordinator: u16, task: usize) -> u32 {
        u32::from(coordinator) << Self::TASK_BITS | task as u32
    }

    /// The [number](crate::Coordinator::numbered) of the only coordinator that can take the answer to this offer.
    pub fn coordinator(self) -> u16 {
        (self.slot >> Self::TASK_BITS) as u16
    }

    pub(crate) fn task(self) -> usize {
        (self.slot % (1 << Self::TASK_BITS)) as usize
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub id: OfferId,
    pub period: Period,
    /// The write's result if this offer takes effect, as in [`Outcome::Changed`]. A put counts the value it replaces.
    pub count: u32,
    pub old: Option<Box<[u8]>>,
    /// The earlier offers under which the write was stored, and then outbid.
    pub attempts: Vec<Proposal>,
}

/// The offers that a write's sender has accepted, and that may yet take effect. Oldest first.
#[derive(Clone, Default)]
pub struct Accepted(Vec<Offer>);

impl Accepted {
    /// If so, nothing of the write has been stored that can take effect.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.0.last().map(|offer| offer.period.epoch)
    }

    /// A copy of `write` that any node may be sent.
    pub fn copy_of(&self, write: &Write) -> Write {
        let attempts = self.0.iter().map(|offer| offer.id.proposal).collect();
        Write {
            last_epoch: self.0.last().map(|offer| offer.period).or(write.last_epoch),
            relayed: Some(Relayed { accepts: None, attempts }),
            ..write.clone()
        }
    }

    /// Gives the copy that accepts `offer`. It must be sent at most once, and only if the write has no outcome yet.
    /// Replies to the copies that are still out must be ignored from then on, since they know nothing of this offer.
    pub fn accept(&mut self, write: &Write, offer: Offer) -> Option<Write> {
        (self.0.len() < MAX_ATTEMPTS).then(|| {
            let mut copy = Write { last_epoch: Some(offer.period), ..self.copy_of(write) };
            copy.relayed.get_or_insert_default().accepts = Some(Box::new(offer.id));
            self.0.push(offer);
            copy
        })
    }

    /// Takes in a copy's outcome, and gives it back, or the write's own if an inquiry has found that.
    /// `was_acceptance` says whether it was the copy that accepted the last offer.
    pub fn on_outcome(&mut self, write: &Write, outcome: Outcome, was_acceptance: bool) -> Outcome {
        match &outcome {
            Outcome::Offer(next) => self.0.retain(|it| next.attempts.contains(&it.id.proposal)),
            Outcome::Resolved(Some(proposal)) => {
                let offer = self.0.iter().find(|it| it.id.proposal == *proposal);
                return offer.map_or(Outcome::Failed(Failure::Uncertain), |it| it.outcome(write));
            }
            // These rest on a complete record that outranks every attempt, and descends from none.
            Outcome::Resolved(None)
            | Outcome::Stale { .. }
            | Outcome::Failed(Failure::WrongType | Failure::HashTooLarge) => self.0.clear(),
            Outcome::Failed(failure) if was_acceptance && *failure != Failure::Uncertain => {
                self.0.pop();
            }
            _ => {}
        }
        outcome
    }
}

impl Offer {
    fn outcome(&self, write: &Write) -> Outcome {
        match write.command {
            Command::Put(_) => Outcome::Written { existed: self.count > 0 },
            _ => Outcome::Changed { count: self.count, old: self.old.clone() },
        }
    }
}
