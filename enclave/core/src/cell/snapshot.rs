//! What an event loop knows of its own process and of the others, and which votes count.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Cells, CrashVector, Defence, NodeId, ProcessId, ProcessNumber};

/// A process makes a new one whenever any of this changes, so that its loops can read it without a lock.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Snapshot {
    pub own: ProcessNumber,
    /// And has not been replaced since, so far as it knows.
    pub is_admitted: bool,
    pub cells: Arc<Cells>,
    vector: CrashVector,
    digest: u128,
}

/// What a voter says of itself with each vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Credentials {
    pub process: ProcessNumber,
    pub is_admitted: bool,
    /// The id of its lists of voters.
    pub cells: u64,
}

/// A loop's access to its process, which other loops may change at any time.
pub trait OwnProcess {
    /// The latest. `None` under a manifest from before cells.
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>>;

    /// Takes in another process's crash vector. The next snapshot has it.
    fn merge(&mut self, vector: &CrashVector);
}

impl Snapshot {
    pub fn new(
        own: ProcessNumber,
        is_admitted: bool,
        cells: Arc<Cells>,
        vector: CrashVector,
    ) -> Snapshot {
        let digest = xxh3_128(&borsh::to_vec(&vector).expect("it is plain data"));
        Snapshot { own, is_admitted, cells, vector, digest }
    }

    pub fn vector(&self) -> &CrashVector {
        &self.vector
    }

    /// Processes with the same digest have nothing to tell each other.
    pub fn digest(&self) -> u128 {
        self.digest
    }

    pub fn credentials(&self) -> Credentials {
        Credentials { process: self.own, is_admitted: self.is_admitted, cells: self.cells.id() }
    }

    /// Whether the vector has no other process of that node.
    pub fn is_latest(&self, node: NodeId, process: ProcessId) -> bool {
        self.vector.of(node).is_none_or(|latest| latest.process() == process)
    }

    /// Whether a member's reply counts, once its cell has passed a check. A new generation begins with empty
    /// vectors, so a process that they do not name may have been replaced in the last.
    pub fn may_answer(&self, node: NodeId, process: ProcessId) -> bool {
        let is_named =
            |latest: ProcessNumber| latest.process() == process && latest.epoch == self.own.epoch;
        self.cells.defence == Defence::TrustSingleCopies
            || self.vector.of(node).is_some_and(is_named)
    }

    /// Whether a vote counts. Every vote of a quorum must count under one snapshot, which has all their vectors.
    pub fn counts(&self, node: NodeId, voter: Credentials) -> bool {
        // One that is not admitted may have forgotten whom its node voted for.
        voter.is_admitted
            // A replaced one does not hear of the processes that its successor admits.
            && voter.process.epoch == self.own.epoch
            && Some(voter.process) >= self.vector.of(node)
            // Under newer lists, or another operator's, processes may have been admitted without any of these voters.
            && self.cells.descend_from(voter.cells)
    }
}
