//! How many connections a node asks each quiet client to keep, by how many it has room for.

/// Up to this many clients of a node cost it little memory, so each may as well have every node to hedge to.
pub(super) const SMALL_CROWD: usize = 2_048;

/// Which nodes a client is connected to. The narrowest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breadth {
    /// A node of each cell, and a spare.
    Cells,
    /// Every node that holds a replica.
    All,
}

/// How far a node is from its limit on clients. The fullest comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Room {
    Full,
    Tight,
    Ample,
    #[default]
    Empty,
}

impl Room {
    pub fn of(clients: usize, limit: usize) -> Room {
        match clients * 100 / limit.max(1) {
            ..25 if clients < SMALL_CROWD => Room::Empty,
            ..50 if clients < 2 * SMALL_CROWD => Room::Ample,
            ..94 => Room::Tight,
            _ => Room::Full,
        }
    }

    /// The least and the most that a quiet client should keep. Between two levels that ask for different
    /// breadths is one that allows both, so a crowd comes to rest there and does not swing.
    pub fn breadths(self) -> (Breadth, Breadth) {
        match self {
            Room::Empty => (Breadth::All, Breadth::All),
            Room::Ample => (Breadth::Cells, Breadth::All),
            Room::Tight | Room::Full => (Breadth::Cells, Breadth::Cells),
        }
    }

    /// Busy clients are few, and would overload the few nodes that they had.
    pub fn breadth_when_busy(self) -> Breadth {
        if self >= Room::Tight { Breadth::All } else { Breadth::Cells }
    }
}
