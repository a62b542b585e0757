//! What a replica asks of its node's disk.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Keeping, Kept, KeptDisk, Key, Parts, Record, Settings, ShardId, Tag};

/// Counts the entries that this run of the node has appended. Position 0 is always durable.
pub type Position = u64;

/// One change to a shard's state on disk. Replayed in order, a shard's entries give the highest
/// record of each register, and nothing about whether any of them is current.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Entry<R = Record> {
    /// Keep this record, unless a higher one is there. A whole record replaces its own bare tag.
    Keep(R),
    /// Drop what is there, however high, for this record or for nothing. It removes a write that
    /// reached this disk but no witness, so that the disk comes to match the shard exactly.
    Replace(Key, Option<R>),
    /// Drop every record. The shard has come to this node, which may have held it once before.
    Clear,
    /// Changes no record. Only a shard's last stamp counts.
    Stamp(DiskStamp),
}

impl Entry {
    pub fn parts(&self) -> Entry<Parts<'_>> {
        self.map(Record::parts)
    }
}

impl<R> Entry<R> {
    pub fn map<'a, T>(&'a self, convert: impl FnOnce(&'a R) -> T) -> Entry<T> {
        match self {
            Entry::Keep(record) => Entry::Keep(convert(record)),
            Entry::Replace(key, record) => {
                Entry::Replace(key.clone(), record.as_ref().map(convert))
            }
            Entry::Clear => Entry::Clear,
            Entry::Stamp(stamp) => Entry::Stamp(*stamp),
        }
    }
}

/// What a replica held after some entry. If the records that are loaded match the last stamp, the host
/// has dropped nothing before it. It may still have dropped all that came after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DiskStamp {
    /// The last epoch in which the replica served. 0 if it has not since its disk was found not to be whole.
    pub epoch: Epoch,
    /// The ballot of the last gathering that it has finished since, or 0. Only the operator knows whether that
    /// opened an epoch.
    pub gathered: Epoch,
    /// Tombstones up to this tag may have been forgotten.
    pub horizon: Tag,
    /// The XOR of a keyed hash of each register's key and highest tag. It is never sent or shown.
    pub digest: u64,
    pub progress: DiskProgress,
}

/// How far a replica's disk has got. Within one epoch it never falls, unless the disk is rolled back.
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
pub struct DiskProgress {
    /// The [rank](crate::ProcessNumber::rank) of the last process in which the replica served. A start alone
    /// changes nothing, so no number of starts makes an old disk look new.
    pub process: [u64; 2],
    /// In that process's log. It is above that of the shard's entry before, and not above the stamp's own.
    pub position: Position,
}

/// The log that all of a node's replicas share.
pub trait Log {
    /// Queues an entry without blocking, and returns its position.
    fn append(&self, shard: ShardId, entry: Entry) -> Position;

    /// The entry and its stamp should reach the disk together.
    fn append_stamped(&self, shard: ShardId, entry: Entry, stamp: DiskStamp) -> Position {
        self.append(shard, entry);
        self.append(shard, Entry::Stamp(stamp))
    }

    /// As [`Log::append_stamped`] of a `Keep` for each, of which there must be some. A disk takes them at once.
    fn append_kept(&self, shard: ShardId, records: &[(&Parts, DiskStamp)]) -> Position {
        records.iter().fold(0, |_, (record, stamp)| {
            self.append_stamped(shard, Entry::Keep(record.assemble()), *stamp)
        })
    }

    /// A recovery asks this before it appends. If the disk cannot keep up, the answer is yes: the records
    /// stay in memory alone, and the shard [is behind](Log::is_behind) until a checkpoint has them.
    fn defer(&self, _shard: ShardId) -> bool {
        false
    }

    /// A recovery is about to copy most of a shard of this size. The disk may then [defer](Log::defer) it from the start.
    fn expect_shard(&self, _shard: ShardId, _bytes: u64) {}

    /// A rebuilt shard has flushed all that it holds, and must wait until this says yes. After a start that could not
    /// read every file, the disk counts none of its entries until then. Those files then count no longer.
    fn commit(&self, _shard: ShardId, _stamp: DiskStamp) -> bool {
        true
    }

    /// Some files may hold records that this run has not loaded.
    fn has_unread_files(&self) -> bool {
        false
    }

    /// [Keeps](Kept) the disk as it is, and says whether that is done. Until it is, nothing more is flushed.
    fn keep(&self, _shard: ShardId, _kept: Kept) -> bool {
        true
    }

    fn kept(&self, _shard: ShardId) -> Vec<Kept> {
        Vec::new()
    }

    /// `None` until it has been read, which the first call begins.
    fn read_kept(
        &self,
        _shard: ShardId,
        _salvage: Epoch,
        _: &Arc<Settings>,
    ) -> Option<Arc<KeptDisk>> {
        None
    }

    /// A replica says which kept disks are still wanted. None goes while there are unread files.
    fn review_kept(&self, _shard: ShardId, _keeping: Keeping) {}

    /// The disk lacks records of this shard that were [deferred](Log::defer).
    fn is_behind(&self, _shard: ShardId) -> bool {
        false
    }

    /// Every entry up to this position has been flushed.
    fn durable(&self) -> Position;

    /// The queue is full, because the disk is slow, full or failing. Replicas then take on no new
    /// records, which is what bounds the queue.
    fn is_backlogged(&self) -> bool;

    /// The next start may not find all that was loaded or flushed, until the log has been written afresh.
    fn may_lack_records(&self) -> bool {
        false
    }
}

/// A notary's log. It keeps nothing, and nothing has to wait for it.
pub(crate) struct NoDisk;

impl Log for NoDisk {
    fn append(&self, _: ShardId, _: Entry) -> Position {
        0
    }

    fn durable(&self) -> Position {
        0
    }

    fn is_backlogged(&self) -> bool {
        false
    }
}
