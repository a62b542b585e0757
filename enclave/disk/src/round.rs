//! Writes the checkpoints of a few shards from memory, one segment at a time.
//!
//! A round takes a number between two segments of the log, and only then begins to scan. A register
//! may change during the scan, but every such change is in the log after that number, and is replayed
//! over the checkpoint. A checkpoint supersedes nothing until its last segment is on the disk.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pawl_core::{Entry, ScanPosition, ShardId};

use crate::Live;
use crate::catalog::Closed;
use crate::census::Census;
use crate::format::{Checkpoint, Number, count_of};
use crate::log::Shared;
use crate::section::{Item, size_bytes};
use crate::upkeep::Flushes;

/// Smaller shards share segments, so that one costs no file and no flush.
pub(crate) const OWN_SEGMENT_BYTES: u64 = 1 << 20;
/// The log's flushes queue behind a checkpoint's, so those are short and far apart unless it is in a hurry.
const GENTLE_FLUSH_BYTES: usize = 512 << 10;
const HURRIED_FLUSH_BYTES: usize = 4 << 20;

pub(crate) struct Round {
    number: Number,
    /// Those that are left. The first has been written up to `next`.
    shards: VecDeque<ShardId>,
    next: ScanPosition,
}

/// What has been scanned for the next segment.
pub(crate) struct Part {
    items: Vec<Item>,
    pub bytes: u64,
    pub completes: Vec<ShardId>,
    next: ScanPosition,
}

impl Round {
    pub fn begin(shared: &Shared, shards: Vec<ShardId>) -> Round {
        Round { number: shared.cut(), shards: shards.into(), next: ScanPosition::default() }
    }

    /// `None` once the round is over.
    pub fn shard(&self) -> Option<ShardId> {
        self.shards.front().copied()
    }

    /// The shard whose checkpoint is unfinished and how far that has come, if this segment is replayed
    /// before it and has entries of that shard.
    pub fn progress_over(&self, segment: &Closed) -> Option<(ShardId, ScanPosition)> {
        let shard = self.shard().filter(|it| segment.contents.shard_bytes.contains_key(it))?;
        (self.follows(segment) && self.next > ScanPosition::default()).then_some((shard, self.next))
    }

    pub fn scan(&self, live: &dyn Live, census: &Census, full_bytes: u64) -> Part {
        let mut part = Part { items: Vec::new(), bytes: 0, completes: Vec::new(), next: self.next };
        let is_large = |shard| census.bytes_of(shard) >= Some(OWN_SEGMENT_BYTES);
        let mut records = Vec::new();
        while let Some(&shard) = self.shards.get(part.completes.len())
            && part.bytes < full_bytes
            && part.completes.last().is_none_or(|&last| !is_large(last) && !is_large(shard))
        {
            let stamp = live.scan(shard, &mut part.next, &mut records);
            for entry in records.drain(..).map(Entry::Keep).chain(stamp.map(Entry::Stamp)) {
                part.bytes += size_bytes(&entry) as u64;
                part.items.push((shard, entry));
            }
            if stamp.is_some() {
                part.completes.push(shard);
                part.next = ScanPosition::default();
            }
        }
        part
    }

    /// Takes about as long as `spread`. Without that, it is in a hurry.
    pub fn write(
        &mut self,
        shared: &Shared,
        part: &Part,
        spread: Option<Duration>,
    ) -> io::Result<()> {
        let mut completes = part.completes.clone();
        completes.sort_unstable();
        let mut segments = shared.catalog.lock().closed.clone();
        segments.retain(|it| {
            let has = |shard| it.contents.shard_bytes.contains_key(shard);
            self.follows(it) && completes.iter().any(has) && shared.account_for(it)
        });
        let supersedes = segments.iter().map(|it| it.header.name).collect();
        let only_shard = self.shard().filter(|&first| part.items.iter().all(|it| it.0 == first));
        let checkpoint = Arc::new(Checkpoint { only_shard, completes, supersedes });
        let bytes = if spread.is_some() { GENTLE_FLUSH_BYTES } else { HURRIED_FLUSH_BYTES };
        let flushes = Flushes { bytes, spread: spread.unwrap_or_default() };
        shared.write_whole(None, self.number, Some(checkpoint), &part.items, flushes)?;
        self.shards.drain(..part.completes.len());
        self.next = part.next;
        Ok(())
    }

    fn follows(&self, segment: &Closed) -> bool {
        count_of(segment.header.number) < count_of(self.number)
    }
}
