//! What a coordinator and a member say to each other so that a change is atomic.
//!
//! A *change* is a write whose outcome depends on what the register holds. As in Paxos, it first has a read
//! quorum promise to store nothing below its proposal, and builds on the highest record that they hold.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Tag};

/// The low bits of every change's writer. It is a stored format, by which changes are told from blind writes.
const CHANGE: u32 = u32::from_le_bytes(*b"chng");

/// The part of a tag that orders the records of one epoch and version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshDeserialize)]
#[repr(C, packed(8))]
pub struct Proposal {
    pub counter: u64,
    pub writer: u128,
}

/// A shard promises only counters below these. So a member that has lost its promises can keep them all, by
/// refusing whatever is below. Versioned records have a limit of their own, so that they hold up no plain write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    pub(crate) counters: [u64; 2],
    /// In a page: no versioned record that its sender helped to complete under an earlier membership reaches this.
    pub(crate) of_earlier_memberships: u64,
}

/// The part of a query that asks for a promise, a reservation or both.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Prepare {
    pub proposal: Proposal,
    /// The replica is to promise to store nothing below the proposal.
    pub is_a_change: bool,
    /// The replica is to tell later writes to outrank the proposal, since its own write may be given up.
    pub reserves: bool,
    /// What the coordinator knew to be complete before the round began, and in which epoch.
    pub limits: (Epoch, Limits),
    /// Its earlier attempts, lowest first.
    pub attempts: Vec<Proposal>,
}

/// What a member has promised, for one version of one register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Promised {
    /// It takes any record with a higher counter.
    pub counter: u64,
    /// The same, for the registers that it remembers no promise of.
    pub minimum: u64,
    /// No proposal that it has reserved is higher. A write that begins now must outrank this, but unlike a promise
    /// it stops none that is under way.
    pub reserved: Proposal,
}

/// What has become of a [`Prepare`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Promise {
    /// None was asked for, or the member is a notary.
    #[default]
    None,
    /// With what the member knows of its newest record.
    Given(Descent),
    /// With what it knows of its settled record, unless that is below some attempt. This can never change.
    Outbid(Descent),
    /// The proposal is not below the limit that came with it. With the highest that the member knows to be complete.
    OverLimit(u64),
}

/// Where a record comes from, as far as the attempts of one change are concerned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Descent {
    #[default]
    Unknown,
    /// It is this attempt, or was built on it.
    From(Proposal),
    /// It was built on a record below them all.
    Apart,
    /// It was built on a blind write, which may have replaced one of them.
    Overwritten,
}

/// What a record that is to be stored was built on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Parent {
    /// Its coordinator is only finishing another's record.
    Unknown,
    /// It is a blind write.
    None,
    Record(Proposal),
    /// The same, but it only repeats that record's value, so as to outrank a half-stored write with a complete one.
    Repeated(Proposal),
}

impl Parent {
    /// Whether the store brings no new write, and only helps an unsettled register to come to rest.
    pub(crate) fn only_finishes(self) -> bool {
        matches!(self, Parent::Unknown | Parent::Repeated(_))
    }

    pub(crate) fn repeated(self) -> Parent {
        if let Parent::Record(it) = self { Parent::Repeated(it) } else { self }
    }

    /// Promises make no difference between the two.
    pub(crate) fn unrepeated(self) -> Parent {
        if let Parent::Repeated(it) = self { Parent::Record(it) } else { self }
    }
}

impl BorshSerialize for Proposal {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.counter, self.writer).serialize(writer)
    }
}

impl Proposal {
    /// `unique` must differ from every other in its high bits.
    pub fn for_a_change(counter: u64, unique: u128) -> Proposal {
        Proposal { counter, writer: unique >> u32::BITS << u32::BITS | u128::from(CHANGE) }
    }

    pub fn is_of_a_change(self) -> bool {
        self.writer as u32 == CHANGE
    }

    /// A horizon stands for a tombstone that may be far older, and is no write of its own.
    pub(crate) fn is_of_a_blind_write(self) -> bool {
        !(self.is_of_a_change() || self.tag(0, 0).is_horizon())
    }

    /// A record of an earlier epoch is below every proposal of this one.
    pub(crate) fn of(tag: Tag, epoch: Epoch) -> Proposal {
        let proposal = Proposal { counter: tag.counter, writer: tag.writer };
        if tag.epoch < epoch { Proposal::default() } else { proposal }
    }

    pub(crate) fn tag(self, epoch: Epoch, version: u64) -> Tag {
        Tag { epoch, version, counter: self.counter, writer: self.writer }
    }
}

impl Limits {
    /// Only for the records that are versioned, or plain, as those of `version` are.
    pub(crate) fn new(version: u64, limit: u64) -> Limits {
        let counters = if version > 0 { [0, limit] } else { [limit, 0] };
        Limits { counters, of_earlier_memberships: 0 }
    }

    pub(crate) fn of(self, version: u64) -> u64 {
        self.counters[usize::from(version > 0)]
    }

    pub(crate) fn raise_to(&mut self, other: Limits) {
        self.counters = [0, 1].map(|index| self.counters[index].max(other.counters[index]));
    }
}
