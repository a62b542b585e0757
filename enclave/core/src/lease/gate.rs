//! What a process may do with its input, given the state of its lease.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ProcessId;
use crate::{Membership, Message, Micros, NodeId, Refusal};

/// When a process may act, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Term {
    /// By then the lease of every earlier life of its node has ended.
    pub opens_at: Micros,
    pub ends_at: Micros,
}

/// It must be taken **after** the input that it is applied to has arrived. A pause between the two
/// is then no different from a reply that the network has delayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gate {
    /// Until then none of its members serves: they obey no order and finish no recovery.
    pub has_opened: bool,
    pub is_leased: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Screened {
    Handle(Message),
    /// To be sent back, so that the sender turns elsewhere at once.
    Refuse(Message),
    Drop,
}

/// Which process a replica takes for the latest of each replica of its shard, in a few bits each.
///
/// A direct client has no roll. It compares these instead, to catch a replaced process whose clock has
/// stood still. They are 0 in a cluster without leases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Processes(u128);

/// The [`Processes`] of the replies that one direct read has counted.
#[derive(Clone, Copy, Default, Hash)]
pub struct Agreement {
    first: u128,
    /// The bits on which some of the replies differ.
    disputed: u128,
    /// The bits that stand for their senders.
    senders: u128,
}

impl Term {
    /// Of every process in a cluster without leases.
    pub const ENDLESS: Term = Term { opens_at: 0, ends_at: Micros::MAX };
    pub(super) const NOT_BEGUN: Term = Term { opens_at: Micros::MAX, ends_at: 0 };
    pub(super) const OVER: Term = Term { opens_at: 0, ends_at: 0 };

    pub fn gate(self, now: Micros) -> Gate {
        Gate { has_opened: self.opens_at <= now, is_leased: now < self.ends_at }
    }
}

impl Gate {
    pub fn is_open(self) -> bool {
        self.has_opened && self.is_leased
    }

    /// A process with a lease knows of every life that has opened. So it also turns away a sender that is
    /// not the latest on its roll, whatever that one's clock says.
    #[inline]
    pub fn admits_all(self, is_from_latest: bool) -> bool {
        self.is_leased && is_from_latest
    }

    pub fn screen(self, message: Message, is_from_latest: bool) -> Screened {
        if self.admits_all(is_from_latest) {
            return Screened::Handle(message);
        }
        match message {
            // Before that the member refuses for itself, and can say whether its shard has halted.
            Message::Request { round, .. } if self.has_opened => {
                Screened::Refuse(Message::Reply { round, reply: Err(Refusal::Recovering) })
            }
            Message::Pull { round, shard, .. } if !self.is_leased => {
                Screened::Refuse(Message::Page { round, shard, page: None })
            }
            Message::Reply { reply: Ok(_), .. } => Screened::Drop,
            Message::Page { round, shard, .. } => {
                Screened::Handle(Message::Page { round, shard, page: None })
            }
            // A settle or a retraction is true whoever sends it, and however late.
            message => Screened::Handle(message),
        }
    }
}

impl Processes {
    pub fn of(membership: &Membership, latest: impl Fn(NodeId) -> ProcessId) -> Processes {
        let bits = |(node, field): (NodeId, u128)| {
            (u128::from(latest(node)) << field.trailing_zeros()) & field
        };
        Processes(fields(membership).map(bits).sum())
    }
}

impl Agreement {
    /// Counts a reply, unless it and those before it differ on which process one of their senders is.
    pub fn admits(&mut self, membership: &Membership, from: NodeId, theirs: Processes) -> bool {
        let own = fields(membership).find(|it| it.0 == from).map_or(0, |it| it.1);
        let first = if self.senders == 0 { theirs.0 } else { self.first };
        let (disputed, senders) = (self.disputed | (first ^ theirs.0), self.senders | own);
        let agrees = disputed & senders == 0;
        if agrees {
            *self = Agreement { first, disputed, senders };
        }
        agrees
    }
}

/// Each replica, with the bits that stand for it.
fn fields(membership: &Membership) -> impl Iterator<Item = (NodeId, u128)> {
    let width = u128::BITS / membership.replicas().len() as u32;
    let lowest = u128::MAX >> (u128::BITS - width);
    membership.replicas().iter().zip(0..).map(move |(&node, seat)| (node, lowest << (seat * width)))
}
