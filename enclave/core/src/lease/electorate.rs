//! Who votes on leases, and what the operator has told them. It is part of the manifest.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, NodeId, Roll};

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
    pub(super) generation: Epoch,
    pub(super) voters: Vec<Voter>,
    /// While the voters change, the list that is to follow. Otherwise it is empty.
    pub(super) next_voters: Vec<Voter>,
    /// What earlier lists of voters knew.
    pub(super) roll: Roll,
    /// The lives that the operator has admitted, since there was no majority to do it.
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
