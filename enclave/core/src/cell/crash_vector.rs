//! A crash vector: the latest process of each node that has been heard of.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, Micros, NodeId, ProcessId};

/// Ranks the processes of one node. A later one is higher.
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
pub struct ProcessNumber {
    /// Its generation.
    pub epoch: Epoch,
    /// 0 for the first processes of a generation.
    number: u64,
    /// At random.
    tiebreak: u64,
}

/// In order of node.  It is shared, since it seldom changes.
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
pub struct CrashVector(Arc<Vec<(NodeId, ProcessNumber)>>);

impl ProcessNumber {
    /// The clock is only a hint. It ranks this above an earlier process that died before anyone who has
    /// answered heard of it, and whose number could otherwise put this one out of service later.
    pub(crate) fn after(
        last: Option<ProcessNumber>,
        epoch: Epoch,
        now: Micros,
        random: u128,
    ) -> ProcessNumber {
        let next = last.filter(|last| last.epoch == epoch).map_or(1, |last| last.number + 1);
        ProcessNumber { epoch, number: next.max(now.min(Micros::MAX / 2)), tiebreak: random as u64 }
    }

    /// Another number for the same process, which is at least `least`.
    pub(crate) fn above(
        self,
        last: Option<ProcessNumber>,
        epoch: Epoch,
        least: u64,
    ) -> ProcessNumber {
        ProcessNumber::after(last, epoch, least, self.tiebreak.into())
    }

    pub fn generation(self) -> Epoch {
        self.epoch
    }

    /// Orders the processes of one node within a generation.
    pub fn rank(self) -> [u64; 2] {
        [self.number, self.tiebreak]
    }

    pub fn process(self) -> ProcessId {
        self.tiebreak
    }
}

/// Keeps the highest number of each node.
impl FromIterator<(NodeId, ProcessNumber)> for CrashVector {
    fn from_iter<I: IntoIterator<Item = (NodeId, ProcessNumber)>>(entries: I) -> CrashVector {
        let mut vector = CrashVector::default();
        for (node, number) in entries {
            vector.record(node, number);
        }
        vector
    }
}

impl CrashVector {
    pub(crate) fn vouched(epoch: Epoch, members: &[(NodeId, Incarnation)]) -> CrashVector {
        let mut vector = CrashVector::default();
        for &(node, incarnation) in members {
            vector.record(node, ProcessNumber { epoch, number: 0, tiebreak: incarnation as u64 });
        }
        vector
    }

    pub fn of(&self, node: NodeId) -> Option<ProcessNumber> {
        self.0.binary_search_by_key(&node, |entry| entry.0).ok().map(|index| self.0[index].1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn entries(&self) -> impl Iterator<Item = (NodeId, ProcessNumber)> {
        self.0.iter().copied()
    }

    /// A lower number than it has changes nothing.
    pub fn record(&mut self, node: NodeId, number: ProcessNumber) {
        match self.0.binary_search_by_key(&node, |entry| entry.0) {
            Ok(index) if self.0[index].1 < number => Arc::make_mut(&mut self.0)[index].1 = number,
            Ok(_) => {}
            Err(index) => Arc::make_mut(&mut self.0).insert(index, (node, number)),
        }
    }
}
