//! Which segments make up the log. The writer adds to one end and compaction takes from the other.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::thread::Thread;

/// A segment that will not be written again.
#[derive(Clone)]
pub(crate) struct Closed {
    pub path: PathBuf,
    pub bytes: u64,
    /// How many entries it held when it was written or loaded. Fewer later means damage.
    pub entries: u64,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// Oldest first.
    pub closed: VecDeque<Closed>,
    /// The size of the segment that is being written.
    pub open_bytes: u64,
    /// Files named like segments that this node cannot read.
    pub foreign: Vec<PathBuf>,
    /// Woken whenever a segment is closed.
    pub compactor: Option<Thread>,
}

impl Catalog {
    pub fn bytes(&self) -> u64 {
        self.open_bytes + self.closed.iter().map(|segment| segment.bytes).sum::<u64>()
    }
}
