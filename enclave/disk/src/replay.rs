//! Makes a part of a checkpoint from the segments, for a disk that is too full to take the log's queue.
//!
//! Memory is then ahead of the log. A part made from memory would leave the folder with records that its last
//! stamp does not count, and a power cut would cost the shard its horizon.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use pawl_core::{DiskStamp, Entry, Record, ScanPosition, ShardId};

use crate::Live;
use crate::catalog::Closed;
use crate::log::Shared;
use crate::section::{Entries, sections};
use crate::superseded::Superseded;
use crate::upkeep::check_readable;

/// What a start would find of some registers of one shard.
pub(crate) struct Replayed {
    positions: Range<ScanPosition>,
    pub records: BTreeMap<Vec<u8>, Record>,
    pub stamp: DiskStamp,
}

impl Replayed {
    pub fn new(positions: Range<ScanPosition>) -> Replayed {
        Replayed { positions, records: BTreeMap::new(), stamp: DiskStamp::default() }
    }

    fn apply(&mut self, entry: Entry, position_of: impl Fn(&[u8]) -> Option<ScanPosition>) {
        match &entry {
            Entry::Keep(_) => {}
            Entry::Replace(key, _) => drop(self.records.remove(&key[..])),
            Entry::Clear => *self = Replayed::new(self.positions.clone()),
            Entry::Stamp(stamp) => self.stamp = *stamp,
        }
        if let Entry::Keep(record) | Entry::Replace(_, Some(record)) = entry
            && position_of(record.key()).is_some_and(|it| self.positions.contains(&it))
            && self.records.get(record.key()).is_none_or(|held| record.rank() > held.rank())
        {
            self.records.insert(record.key().to_vec(), record);
        }
    }
}

impl Shared {
    /// Every segment, in the order of replay, unless one is open. Whatever the log takes later is replayed
    /// after every round that has begun.
    pub fn segments_at_rest(&self) -> Option<Vec<Closed>> {
        let (_writing, catalog) = (self.writing.lock(), self.catalog.lock());
        let mut segments = catalog.open.is_none().then(|| catalog.closed.clone())?;
        segments.sort_by_cached_key(Closed::replay_order);
        Some(segments)
    }

    /// No power cut may bring back a write that failed, in a segment or in a file that was removed.
    pub fn flush_removals(&self, segments: &[Closed]) -> io::Result<()> {
        if segments.iter().any(Closed::needs_renewal) {
            return Err(io::Error::other("a segment is not flushed"));
        }
        self.folder.sync()
    }

    pub fn replay(
        &self,
        segments: &[Closed],
        live: &dyn Live,
        shards: &mut BTreeMap<ShardId, Replayed>,
    ) -> io::Result<()> {
        self.flush_removals(segments)?;
        let superseded = Superseded::by(segments);
        for segment in segments.iter().filter(|it| it.contents.frames > 0) {
            let counts = |shard| superseded.counts(segment, shard);
            let has = |shard| segment.contents.shard_bytes.contains_key(&shard);
            if !shards.keys().any(|&shard| has(shard) && counts(shard)) {
                continue;
            }
            let (mut reader, mut frames) = (self.folder.read(segment), 0);
            while let Some(frame) = reader.as_mut().ok().and_then(|it| it.next_frame()) {
                for (shard, section) in sections(frame) {
                    if let Some(found) = shards.get_mut(&shard).filter(|_| counts(shard)) {
                        let position_of = |key: &[u8]| live.position_of(shard, key);
                        Entries::of(section).for_each(|it| found.apply(it, position_of));
                    }
                }
                frames += 1;
            }
            if frames < segment.contents.frames && !segment.is_lost {
                check_readable(segment, &reader)?;
                self.note_damaged(segment);
            }
            self.health.checkpoint.start();
        }
        Ok(())
    }
}
