//! Writes the checkpoints of a few shards from memory, one segment at a time.
//!
//! A round takes a number between two segments of the log, and only then begins to scan. A register
//! may change during the scan, but every such change is in the log after that number, and is replayed
//! over the checkpoint. A checkpoint supersedes nothing until its last segment is on the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use pawl_core::{Entry, ScanPosition, ShardId};

use crate::Live;
use crate::catalog::Closed;
use crate::census::Census;
use crate::draft::Draft;
use crate::format::{Checkpoint, Number, count_of};
use crate::log::Shared;
use crate::pace::Pace;
use crate::replay::Replayed;
use crate::section::{FULL_FRAME_BYTES, Item, size_bytes};

/// Smaller shards share segments, so that one costs no file and no flush.
pub(crate) const OWN_SEGMENT_BYTES: u64 = 1 << 20;
/// A header says which checkpoints its segment completes, so this much is scanned before one is written. If the
/// shard goes on, the rest streams through the core's cache. That costs one more file, which is worth it only
/// for a gentle checkpoint of a shard of this size.
const HEAD_BYTES: u64 = 256 << 10;
const STREAMED_SHARD_BYTES: u64 = 4 << 20;

pub(crate) struct Round {
    number: Number,
    /// Those that are left. The first has been written up to `next`.
    shards: VecDeque<ShardId>,
    next: ScanPosition,
    /// See [`Checkpoint::recovered`].
    recovered: BTreeSet<ShardId>,
}

/// What has been scanned for the next segment.
pub(crate) struct Part {
    items: Vec<Item>,
    pub bytes: u64,
    pub completes: Vec<ShardId>,
    next: ScanPosition,
    /// It is only the start of a segment, which is scanned up to this size as it is written.
    streamed_bytes: u64,
}

impl Round {
    pub fn begin(shared: &Shared, shards: Vec<ShardId>, recovered: BTreeSet<ShardId>) -> Round {
        let (number, next) = (shared.cut(), ScanPosition::default());
        Round { number, shards: shards.into(), next, recovered }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().copied()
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

    /// Whether the log has had entries of the present shard since the round began.
    pub fn is_behind(&self, census: &Census) -> bool {
        let mut later = census.segments.iter().filter(|it| it.is_log() && !self.follows(it));
        self.shard()
            .is_some_and(|shard| later.any(|it| it.contents.shard_bytes.contains_key(&shard)))
    }

    pub fn scan(&self, live: &dyn Live, census: &Census, full_bytes: u64, mut pace: Pace) -> Part {
        let mut part = Part {
            items: Vec::new(),
            bytes: 0,
            completes: Vec::new(),
            next: self.next,
            streamed_bytes: 0,
        };
        let is_large = |shard| census.bytes_of(shard) >= Some(OWN_SEGMENT_BYTES);
        let mut records = Vec::new();
        while let Some(&shard) = self.shards.get(part.completes.len())
            && part.bytes < full_bytes
            && part.completes.last().is_none_or(|&last| !is_large(last) && !is_large(shard))
        {
            let streams = pace.is_gentle() && census.bytes_of(shard) >= Some(STREAMED_SHARD_BYTES);
            if streams && part.bytes >= HEAD_BYTES {
                part.streamed_bytes = full_bytes;
                break;
            }
            let stamp = live.scan(shard, &mut part.next, &mut records);
            for entry in records.drain(..).map(Entry::Keep).chain(stamp.map(Entry::Stamp)) {
                pace.advance(part.push(shard, entry));
            }
            if stamp.is_some() {
                part.completes.push(shard);
                part.next = ScanPosition::default();
            }
        }
        part
    }

    /// Takes the part's registers, and its stamps, back to what these segments have of them.
    pub fn rewind(
        &self,
        shared: &Shared,
        live: &dyn Live,
        part: &mut Part,
        segments: &[Closed],
    ) -> io::Result<()> {
        let (mut shards, completed) = (BTreeMap::new(), part.completes.len());
        for (place, &shard) in self.shards.iter().enumerate().take(completed + 1) {
            let from = if place == 0 { self.next } else { ScanPosition::default() };
            let to = if place == completed { part.next } else { ScanPosition(u64::MAX) };
            shards.extend((from < to).then(|| (shard, Replayed::new(from..to))));
        }
        shared.replay(segments, live, &mut shards)?;
        (part.items, part.bytes, part.streamed_bytes) = Default::default();
        for (shard, Replayed { records, stamp, .. }) in shards {
            let stamp = (self.shards.get(completed) != Some(&shard)).then_some(stamp);
            records
                .into_values()
                .map(Entry::Keep)
                .chain(stamp.map(Entry::Stamp))
                .for_each(|it| _ = part.push(shard, it));
        }
        Ok(())
    }

    /// The log must have all that the part does. Otherwise a crash could leave records in the checkpoint that
    /// no stamp accounts for. `flush_log` sees to that for whatever more is scanned here.
    pub fn write(
        &mut self,
        shared: &Shared,
        live: &dyn Live,
        part: &mut Part,
        pace: Pace,
        flush_log: impl Fn() -> io::Result<()>,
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
        let mut checkpoint = Checkpoint::new(only_shard, completes.clone(), supersedes);
        completes.retain(|shard| self.recovered.contains(shard));
        checkpoint.recovered = completes;
        shared.write_whole(None, self.number, Some(Arc::new(checkpoint)), pace, |draft| {
            draft.add(&part.items)?;
            if let Some(shard) = only_shard.filter(|_| part.streamed_bytes > 0) {
                part.stream(live, shard, draft)?;
                flush_log()?;
            }
            Ok(())
        })?;
        self.shards.drain(..part.completes.len());
        self.next = part.next;
        Ok(())
    }

    fn follows(&self, segment: &Closed) -> bool {
        count_of(segment.header.number) < count_of(self.number)
    }
}

impl Part {
    /// Leaves the stamp to a later segment, whose header can say that it completes the shard.
    fn stream(&mut self, live: &dyn Live, shard: ShardId, draft: &mut Draft) -> io::Result<()> {
        let (mut records, mut has_ended) = (Vec::new(), false);
        while self.bytes < self.streamed_bytes && !has_ended {
            let full_bytes = self.bytes + FULL_FRAME_BYTES as u64 / 2;
            self.items.clear();
            while self.bytes < full_bytes && !has_ended {
                has_ended = live.scan(shard, &mut self.next, &mut records).is_some();
                records.drain(..).for_each(|record| _ = self.push(shard, Entry::Keep(record)));
            }
            draft.add(&self.items)?;
        }
        Ok(())
    }

    /// Gives the entry's size.
    fn push(&mut self, shard: ShardId, entry: Entry) -> u64 {
        let bytes = size_bytes(&entry) as u64;
        self.bytes += bytes;
        self.items.push((shard, entry));
        bytes
    }
}
