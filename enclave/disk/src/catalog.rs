//! Which segments the folder should hold, and what is in each.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::Thread;
use std::time::{Duration, Instant};

use pawl_core::ShardId;

use crate::folder::FileId;
use crate::format::{Header, Number, Provisional, SealingKey, count_of};
use crate::provisional::PartialRun;
use crate::section::sections;
use crate::throttle::Limit;

/// Foreign segments may be another node's only copy, in the wrong folder by mistake. They stay
/// where they are for this long, so that the mistake can be undone, unless the node cannot write without their room.
const KEEP_FOREIGN: Duration = Duration::from_hours(24);

/// A segment is a small part of the log, since room is freed a segment at a time.
const SEGMENTS_IN_LOG: u64 = 16;
const SMALLEST_SEGMENT_BYTES: u64 = 240 << 10;
const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;

/// A segment that will not be written again.
#[derive(Clone)]
pub(crate) struct Closed {
    pub path: PathBuf,
    /// `None` if the file could not be opened.
    pub id: Option<FileId>,
    pub bytes: u64,
    pub header: Header,
    /// As it was written or loaded.
    pub contents: Arc<Contents>,
    /// It was loaded or replaced, and nobody has looked again for frames that were missed.
    pub may_hold_more: bool,
    /// If not, what it holds counts as durable only once it has been written again.
    pub is_flushed: bool,
    /// The host has removed, replaced or damaged it, and a rebuild has been demanded.
    pub is_lost: bool,
}

#[derive(Default)]
pub(crate) struct Contents {
    pub frames: u64,
    pub shard_bytes: BTreeMap<ShardId, u64>,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// Those of the log are oldest first.
    pub closed: Vec<Closed>,
    /// The last name that was given to a whole segment, which may not be among those yet.
    pub coming: Option<PathBuf>,
    /// The segment that is being written. It is named here before its file is made.
    pub open: Option<(PathBuf, Option<FileId>)>,
    pub open_bytes: u64,
    pub open_key: SealingKey,
    /// Files named like segments that this node's key does not open, and when each was found.
    pub foreign: HashMap<PathBuf, Instant>,
    /// Files that may hold records which are not in memory. They stay for the next start to load.
    pub aside: HashSet<PathBuf>,
    /// Some of those were found after the load, so no [commit](crate::provisional) leaves them out.
    pub has_strays: bool,
    pub partial_run: Option<PartialRun>,
    /// The shards that have recovered or gathered in this run. That takes off the disk all that their sources
    /// lack, so it would have done the same with any segment that was not loaded.
    pub recovered: HashSet<ShardId>,
    /// The shards that have had entries in a closed segment of this run's log.
    pub logged_shards: HashSet<ShardId>,
    pub limit: Option<Limit>,
    /// Woken whenever a segment is closed.
    pub checkpointer: Option<Thread>,
    pub writer: Option<Thread>,
}

impl Closed {
    pub fn new(path: PathBuf, header: Header, bytes: u64) -> Closed {
        Closed {
            path,
            id: None,
            bytes,
            header,
            contents: Arc::default(),
            may_hold_more: false,
            is_flushed: true,
            is_lost: false,
        }
    }

    pub fn replay_order(&self) -> (u64, Number, PathBuf) {
        (count_of(self.header.number), self.header.number, self.path.clone())
    }

    pub fn needs_renewal(&self) -> bool {
        !self.is_flushed && !self.is_lost
    }

    pub fn is_log(&self) -> bool {
        self.header.checkpoint.is_none()
    }

    pub fn only_shard(&self) -> Option<ShardId> {
        self.header.checkpoint.as_ref()?.only_shard
    }
}

impl Contents {
    pub fn add(&mut self, frame: &[u8]) {
        self.frames += 1;
        for (shard, section) in sections(frame) {
            *self.shard_bytes.entry(shard).or_default() += section.len() as u64;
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

    /// Of the log's closed segments.
    pub fn log_bytes(&self) -> u64 {
        self.closed.iter().filter(|it| it.is_log()).map(|it| it.bytes).sum()
    }

    /// The open segment is closed at this size.
    pub fn full_segment_bytes(&self) -> u64 {
        (self.bytes() / SEGMENTS_IN_LOG).clamp(SMALLEST_SEGMENT_BYTES, LARGEST_SEGMENT_BYTES)
    }

    /// How much more the log may take. One segment comes on top of its limit.
    pub fn room_bytes(&self) -> Option<i64> {
        let largest_bytes = self.limit?.refusing_bytes + self.full_segment_bytes();
        Some(largest_bytes as i64 - (self.log_bytes() + self.open_bytes) as i64)
    }

    /// See [`Limit::delay`].
    pub fn delay(&self) -> Duration {
        self.limit.map_or(Duration::ZERO, |it| it.delay(self.log_bytes() + self.open_bytes))
    }

    /// In the place of the segment that had its path, if there is one.
    pub fn put(&mut self, segment: Closed) {
        match self.closed.iter_mut().find(|it| it.path.as_os_str() == segment.path.as_os_str()) {
            Some(place) => *place = segment,
            None => self.closed.push(segment),
        }
    }

    pub fn largest_bytes(&self) -> u64 {
        self.closed.iter().map(|segment| segment.bytes).max().unwrap_or(0)
    }

    pub fn is_open_under_another(&self, key: &SealingKey) -> bool {
        self.open.is_some() && self.open_key != *key
    }

    pub fn unloaded(&self) -> u64 {
        self.aside.len() as u64
    }

    pub fn is_provisional(&self, shard: ShardId) -> bool {
        self.partial_run.as_ref().is_some_and(|it| it.is_provisional(shard))
    }

    /// For the header of a new segment.
    pub fn provisional_mark(&self) -> Option<Provisional> {
        self.partial_run.as_ref().map(|it| it.mark.clone())
    }

    /// The paths of this node's own segments.
    pub fn known(&self) -> HashSet<PathBuf> {
        let closed = self.closed.iter().map(|segment| &segment.path);
        let open = self.open.iter().map(|(path, _)| path);
        closed.chain(open).chain(&self.coming).chain(&self.aside).cloned().collect()
    }

    pub fn wake_checkpointer(&self) {
        self.checkpointer.iter().for_each(Thread::unpark);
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
