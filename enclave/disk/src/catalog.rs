//! Which segments make up the log. The writer adds to one end and compaction takes from the other.

use std::collections::{HashMap, HashSet, VecDeque};
use std::path::{Path, PathBuf};
use std::thread::Thread;
use std::time::{Duration, Instant};

use crate::folder::FileId;

/// Foreign segments may be another node's only copy, in the wrong folder by mistake. They stay
/// where they are for this long, so that the mistake can be undone, unless the node cannot write without their room.
const KEEP_FOREIGN: Duration = Duration::from_hours(24);

/// A segment that will not be written again.
#[derive(Clone)]
pub(crate) struct Closed {
    pub path: PathBuf,
    /// `None` if the file could not be opened.
    pub id: Option<FileId>,
    pub bytes: u64,
    /// How many entries it held when it was written or loaded. Fewer later means damage.
    pub entries: u64,
    pub origin: Origin,
    /// If not, what was loaded from it counts as durable only once it has been logged again.
    pub is_flushed: bool,
}

/// Says whether a file may hold entries that this run of the node has never seen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// By this run. Any further entries are of a write that failed, and was made again.
    Written,
    /// Any further entries were missed.
    Loaded,
    /// The disk refused a read.
    PartlyLoaded,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// Oldest first.
    pub closed: VecDeque<Closed>,
    /// The segment that is being written. It is named here before its file is made.
    pub open: Option<(PathBuf, Option<FileId>)>,
    pub open_bytes: u64,
    /// Files named like segments that this node's key does not open, and when each was found.
    pub foreign: HashMap<PathBuf, Instant>,
    /// Files that may hold records which are not in memory. They stay for the next start to load.
    pub aside: HashSet<PathBuf>,
    /// Writes are held back while the closed segments and the backlog add up to more than this.
    pub limit_bytes: Option<u64>,
    /// Woken whenever a segment is closed.
    pub compactor: Option<Thread>,
}

impl Closed {
    /// Whether a file in which `found` entries can be read holds nothing that is news.
    pub fn is_accounted_for(&self, found: u64) -> bool {
        match self.origin {
            Origin::Written => true,
            Origin::Loaded => found <= self.entries,
            Origin::PartlyLoaded => false,
        }
    }
}

impl Catalog {
    pub fn bytes(&self) -> u64 {
        self.open_bytes + self.closed_bytes()
    }

    pub fn closed_bytes(&self) -> u64 {
        self.closed.iter().map(|segment| segment.bytes).sum()
    }

    pub fn largest_bytes(&self) -> u64 {
        self.closed.iter().map(|segment| segment.bytes).max().unwrap_or(0)
    }

    pub fn unloaded(&self) -> u64 {
        let partly = self.closed.iter().filter(|segment| segment.origin == Origin::PartlyLoaded);
        (self.aside.len() + partly.count()) as u64
    }

    /// As one of this node's own.
    pub fn knows(&self, path: &Path) -> bool {
        let closed = self.closed.iter().map(|segment| &segment.path);
        let open = self.open.iter().map(|(path, _)| path);
        self.aside.contains(path) || closed.chain(open).any(|it| it == path)
    }

    pub fn wake_compactor(&self) {
        self.compactor.iter().for_each(Thread::unpark);
    }

    /// The foreign segments that may now be deleted.
    pub fn take_unclaimed(&mut self, now: Instant, needs_room: bool) -> Vec<PathBuf> {
        let due =
            self.foreign.extract_if(|_, found_at| needs_room || now > *found_at + KEEP_FOREIGN);
        due.map(|(path, _)| path).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_foreign_segment_is_given_up_once_a_day_after_it_was_found() {
        let start = Instant::now();
        let at = |hours| start + Duration::from_hours(hours);
        let foreign = [("theirs.seg".into(), at(0)), ("late.seg".into(), at(10))].into();
        let mut catalog = Catalog { foreign, ..Catalog::default() };
        let given_up = |hours| catalog.take_unclaimed(at(hours), false).len();
        assert_eq!([23, 25, 26, 33, 35].map(given_up), [0, 1, 0, 0, 1]);
    }
}
