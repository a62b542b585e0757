//! What a replica asks of its node's disk.

use crate::{Key, Record, ShardId};

/// Counts the entries that this run of the node has appended. Position 0 is always durable.
pub type Position = u64;

/// One change to a shard's state on disk. Replayed in order, a shard's entries give the highest
/// record of each register, and nothing about whether any of them is current.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    /// Keep this record, unless a higher one is there. A whole record replaces its own bare tag.
    Keep(Record),
    /// Drop what is there, however high, for this record or for nothing. It removes a write that
    /// reached this disk but no witness, so that the disk comes to match the shard exactly.
    Replace(Key, Option<Record>),
    /// Drop every record. The shard has come to this node, which may have held it once before.
    Clear,
}

/// The log that all of a node's replicas share.
pub trait Log {
    /// Queues an entry without blocking, and returns its position.
    fn append(&self, shard: ShardId, entry: Entry) -> Position;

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
