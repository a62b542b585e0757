//! Who votes on leases, and what the operator has told them. It is part of the manifest.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Micros, NodeId, Roll};

/// The low bits of a life's number, below the number of its electorate. A clock fills half of them at most, so
/// no run of restarts can reach the numbers of the next electorate.
const CLOCK_BITS: u32 = 43;

#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Electorate {
    /// It rises with every change.
    pub(super) number: u64,
    /// Each `init` and each `resume` of a stopped cluster begins one, which ends every earlier life.
    pub generation: Epoch,
    pub(super) voters: Vec<Voter>,
    /// While the voters change, the list that is to follow. Otherwise it is empty.
    pub(super) next_voters: Vec<Voter>,
    /// What earlier lists of voters knew, and the lives that the operator saw when it admitted any.
    pub(super) roll: Roll,
    /// The lives that the operator has admitted, since there was no majority to do it. Each comes onto a
    /// roll only if its process takes it up.
    pub(super) admitted: Roll,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Voter {
    pub node: NodeId,
    pub votes: u8,
}

impl Electorate {
    pub fn new(voters: Vec<Voter>) -> Electorate {
        Electorate { voters, ..Electorate::default() }
    }

    /// While the voters change, the old ones.
    pub fn voters(&self) -> &[Voter] {
        &self.voters
    }

    pub fn is_changing(&self) -> bool {
        !self.next_voters.is_empty()
    }

    /// Those of both lists, each once.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_new = |next: &&Voter| self.voters.iter().all(|old| old.node != next.node);
        self.voters.iter().chain(self.next_voters.iter().filter(is_new)).map(|voter| voter.node)
    }

    /// Every life that is announced under this electorate is above this number, and every earlier one is below it.
    pub(super) fn lowest_number(&self) -> u64 {
        self.number.min(u64::MAX >> (CLOCK_BITS + 1)) << CLOCK_BITS
    }

    /// The least number for the life of a process that started at this Unix time.
    pub(super) fn number_at(&self, started_at: Micros) -> u64 {
        self.lowest_number() + (started_at / 1_000).clamp(1, 1 << (CLOCK_BITS - 1))
    }

    /// Whether these nodes have more than half of the votes, on both lists if there are two.
    pub fn is_majority(&self, has: impl Fn(NodeId) -> bool) -> bool {
        is_majority_of(&self.voters, &has)
            && (!self.is_changing() || is_majority_of(&self.next_voters, &has))
    }
}

pub(super) fn is_majority_of(voters: &[Voter], has: impl Fn(NodeId) -> bool) -> bool {
    let lead = |voter: &Voter| i64::from(voter.votes) * if has(voter.node) { 1 } else { -1 };
    voters.iter().map(lead).sum::<i64>() > 0
}
