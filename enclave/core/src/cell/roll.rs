//! A crash vector: the latest process of each node that has been heard of.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, Micros, NodeId, ProcessId};

/// Later lives are higher.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Life {
    /// For the life of a whole process, this is its generation.
    pub epoch: Epoch,
    /// 0 for one that the operator vouched for.
    number: u64,
    /// At random.
    tiebreak: u64,
}

/// In order of node. The sender's own entry is its own life. It is shared, since it seldom changes.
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
pub struct Roll(Arc<Vec<(NodeId, Life)>>);

impl Life {
    /// The clock is only a hint. It ranks this above an earlier life that died before anyone who has
    /// answered heard of it, and whose number could otherwise put this one out of service later.
    pub(crate) fn after(last: Option<Life>, epoch: Epoch, now: Micros, random: u128) -> Life {
        let next = last.filter(|last| last.epoch == epoch).map_or(1, |last| last.number + 1);
        Life { epoch, number: next.max(now.min(Micros::MAX / 2)), tiebreak: random as u64 }
    }

    /// Another life of the same process, whose number is at least `least`.
    pub(crate) fn above(self, last: Option<Life>, epoch: Epoch, least: u64) -> Life {
        Life::after(last, epoch, least, self.tiebreak.into())
    }

    /// Of the life of a whole process.
    pub fn generation(self) -> Epoch {
        self.epoch
    }

    pub fn process(self) -> ProcessId {
        self.tiebreak
    }
}

/// Keeps the highest life of each node.
impl FromIterator<(NodeId, Life)> for Roll {
    fn from_iter<I: IntoIterator<Item = (NodeId, Life)>>(lives: I) -> Roll {
        let mut roll = Roll::default();
        for (node, life) in lives {
            roll.enrol(node, life);
        }
        roll
    }
}

impl Roll {
    pub(crate) fn vouched(epoch: Epoch, members: &[(NodeId, Incarnation)]) -> Roll {
        let mut roll = Roll::default();
        for &(node, incarnation) in members {
            roll.enrol(node, Life { epoch, number: 0, tiebreak: incarnation as u64 });
        }
        roll
    }

    pub fn of(&self, node: NodeId) -> Option<Life> {
        self.0.binary_search_by_key(&node, |entry| entry.0).ok().map(|index| self.0[index].1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn entries(&self) -> impl Iterator<Item = (NodeId, Life)> {
        self.0.iter().copied()
    }

    /// True if this takes the place of an earlier life. One that is lower changes nothing.
    pub fn enrol(&mut self, node: NodeId, life: Life) -> bool {
        match self.0.binary_search_by_key(&node, |entry| entry.0) {
            Ok(index) if self.0[index].1 < life => {
                Arc::make_mut(&mut self.0)[index].1 = life;
                return true;
            }
            Ok(_) => {}
            Err(index) => Arc::make_mut(&mut self.0).insert(index, (node, life)),
        }
        false
    }
}
