//! How many connections a node asks each quiet client to keep, by how many it has room for.

use borsh::{BorshDeserialize, BorshSerialize};

/// Up to this many clients of a node cost it little memory, so each may as well have every node to hedge to.
const SMALL_CROWD: usize = 2_048;

/// Which nodes a client is connected to. The narrowest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breadth {
    /// Three, which coordinate every request.
    Few,
    /// A member of nearly every shard, which coordinates its requests.
    Members,
    /// A read quorum of every shard's replicas, so that a read is one round trip.
    Quorums,
    /// Every node that holds a replica.
    All,
}

/// How far a node is from its limit on clients. The fullest comes first.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum Room {
    Full,
    Scarce,
    Tight,
    Enough,
    Ample,
    #[default]
    Empty,
}

impl Room {
    pub fn of(clients: usize, limit: usize) -> Room {
        match clients * 100 / limit.max(1) {
            ..25 if clients < SMALL_CROWD => Room::Empty,
            ..50 if clients < 2 * SMALL_CROWD => Room::Ample,
            ..75 => Room::Enough,
            75..94 => Room::Tight,
            94..98 => Room::Scarce,
            _ => Room::Full,
        }
    }

    /// The least and the most that a quiet client should keep. Between two levels that ask for different
    /// breadths is one that allows both, so a crowd comes to rest there and does not swing.
    pub fn breadths(self) -> (Breadth, Breadth) {
        match self {
            Room::Empty => (Breadth::All, Breadth::All),
            Room::Ample => (Breadth::Quorums, Breadth::All),
            Room::Enough => (Breadth::Quorums, Breadth::Quorums),
            Room::Tight => (Breadth::Members, Breadth::Quorums),
            Room::Scarce => (Breadth::Few, Breadth::Members),
            Room::Full => (Breadth::Few, Breadth::Few),
        }
    }

    /// Busy clients are few, and would load the nodes that coordinated for them.
    pub fn breadth_when_busy(self) -> Breadth {
        if self >= Room::Tight { Breadth::All } else { Breadth::Quorums }
    }
}
