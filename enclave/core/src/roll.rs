//! Which life of each member is the latest, in a shard that is safe against clones.
//!
//! A host can start a node twice, and keep both lives running. So in such a shard every reply carries
//! its sender's *roll*: the highest life of each member that it has heard of. **Replies are a quorum only
//! if none of them knows a later life of another.** A life serves only once a write quorum of the others
//! has it on their rolls, so every quorum that an earlier life could be in has a member that knows better.
//!
//! [`Roll::hear`] is that rule. The coordinator, the client and a member that copies all keep a roll of
//! their own, and pass each reply through it before they count the reply.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::voters::Voters;
use crate::{Epoch, Incarnation, NodeId};

/// Later lives are higher.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Life {
    pub(crate) epoch: Epoch,
    /// 0 for one that the operator vouched for.
    number: u32,
    /// At random.
    tiebreak: u64,
}

/// In order of node. The sender's own entry is its own life. It is shared, since it seldom changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Roll(Arc<Vec<(NodeId, Life)>>);

/// What one reply's roll has shown.
#[derive(Default)]
pub(crate) struct Hearing {
    /// A later life of the sender is known, so this reply must not count.
    pub is_outlived: bool,
    /// These members have later lives than was known, so their earlier replies must count no longer.
    pub renewed: Voters,
}

impl Life {
    pub(crate) fn after(last: Option<Life>, epoch: Epoch, random: u128) -> Life {
        let number = last.filter(|last| last.epoch == epoch).map_or(1, |last| last.number + 1);
        Life { epoch, number, tiebreak: random as u64 }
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
        self.0.iter().find(|entry| entry.0 == node).map(|entry| entry.1)
    }

    /// Members with equal digests know no later life of one another. It is never 0.
    pub(crate) fn digest(&self) -> u64 {
        xxh3_64(&borsh::to_vec(self).expect("it is plain data")) | 1
    }

    /// Takes in the roll that came with a reply.
    pub(crate) fn hear(&mut self, from: NodeId, theirs: &Roll) -> Hearing {
        if self == theirs || self.0.is_empty() {
            self.clone_from(theirs);
            return Hearing::default();
        }
        let renewed =
            theirs.0.iter().filter(|&&(node, life)| self.enrol(node, life)).map(|it| it.0);
        let renewed = renewed.collect();
        Hearing { is_outlived: theirs.of(from) < self.of(from), renewed }
    }

    /// True if this takes the place of an earlier life. One that is lower changes nothing.
    pub(crate) fn enrol(&mut self, node: NodeId, life: Life) -> bool {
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
