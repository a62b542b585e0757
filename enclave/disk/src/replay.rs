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
use crate::format::BadHeader;
use crate::kept::additions;
use crate::log::Shared;
use crate::section::{Entries, sections};
use crate::superseded::Superseded;

/// What a start would find of some registers of one shard.
pub(crate) struct Replayed {
    positions: Range<ScanPosition>,
    pub records: Records,
    pub stamp: DiskStamp,
    kept: Records,
}

/// What some entries of one shard leave, if they are applied in order.
#[derive(Default)]
pub(crate) struct Records(BTreeMap<Vec<u8>, Record>);

impl Replayed {
    pub fn new(positions: Range<ScanPosition>) -> Replayed {
        let (records, stamp, kept) = Default::default();
        Replayed { positions, records, stamp, kept }
    }

    fn apply(
        &mut self,
        entry: Entry,
        is_kept: bool,
        position_of: impl Fn(&[u8]) -> Option<ScanPosition>,
    ) {
        if !is_kept {
            self.stamp = stamp_after(&entry).unwrap_or(self.stamp);
        }
        let records = if is_kept { &mut self.kept } else { &mut self.records };
        records.apply(entry, |key| position_of(key).is_some_and(|it| self.positions.contains(&it)));
    }

    fn finish(&mut self) {
        additions(std::mem::take(&mut self.kept), self.stamp.horizon)
            .for_each(|it| self.records.apply(it, |_| true));
    }
}

impl Records {
    pub fn apply(&mut self, entry: Entry, is_wanted: impl Fn(&[u8]) -> bool) {
        match &entry {
            Entry::Keep(_) | Entry::Stamp(_) => {}
            Entry::Replace(key, _) => drop(self.0.remove(&key[..])),
            Entry::Clear => self.0.clear(),
        }
        if let Entry::Keep(record) | Entry::Replace(_, Some(record)) = entry
            && is_wanted(record.key())
            && self.0.get(record.key()).is_none_or(|held| record.rank() > held.rank())
        {
            self.0.insert(record.key().to_vec(), record);
        }
    }

    pub fn into_values(self) -> impl Iterator<Item = Record> {
        self.0.into_values()
    }
}

/// `None` if the entry leaves the shard's stamp as it was.
pub(crate) fn stamp_after<R>(entry: &Entry<R>) -> Option<DiskStamp> {
    match entry {
        Entry::Keep(_) | Entry::Replace(..) => None,
        Entry::Clear => Some(DiskStamp::default()),
        Entry::Stamp(stamp) => Some(*stamp),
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
            let keeps = |shard| superseded.keeps(segment, shard);
            let counts = |shard| superseded.counts(segment, shard) || keeps(shard);
            let has = |shard| segment.contents.shard_bytes.contains_key(&shard);
            if !shards.keys().any(|&shard| has(shard) && counts(shard)) {
                continue;
            }
            let (mut reader, mut frames) = (self.folder.read(segment), 0);
            while let Some(frame) = reader.as_mut().ok().and_then(|it| it.next_frame()) {
                for (shard, section) in sections(frame) {
                    if let Some(found) = shards.get_mut(&shard).filter(|_| counts(shard)) {
                        let position_of = |key: &[u8]| live.position_of(shard, key);
                        let is_kept = keeps(shard);
                        Entries::of(section).for_each(|it| found.apply(it, is_kept, position_of));
                    }
                }
                frames += 1;
            }
            if frames < segment.contents.frames && !segment.is_lost {
                if reader.map_or_else(|bad| bad == BadHeader::Unreadable, |it| it.has_failed) {
                    return Err(io::Error::other("a segment cannot be read"));
                }
                self.note_damaged(segment);
            }
            self.health.checkpoint.start();
        }
        shards.values_mut().for_each(Replayed::finish);
        Ok(())
    }
}
