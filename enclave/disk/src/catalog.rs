//! Which segments make up the log. The writer adds to one end and compaction takes from the other.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::thread::Thread;
use std::time::Duration;

/// Foreign segments may be another node's only copy, in the wrong folder by mistake. They stay
/// where they are for this long, so that the mistake can be undone.
const KEEP_FOREIGN: Duration = Duration::from_hours(24);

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

    /// The foreign segments that may now be deleted.
    pub fn take_unclaimed(&mut self, uptime: Duration) -> Vec<PathBuf> {
        if uptime > KEEP_FOREIGN { std::mem::take(&mut self.foreign) } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn foreign_segments_are_given_up_once_after_a_day() {
        let mut catalog = Catalog { foreign: vec!["theirs.seg".into()], ..Catalog::default() };
        let mut given_up = |hours| catalog.take_unclaimed(Duration::from_hours(hours)).len();
        assert_eq!([given_up(23), given_up(25), given_up(26)], [0, 1, 0]);
    }
}
