//! The shards whose recoveries have left records out of the log, for a checkpoint to store.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use pawl_core::ShardId;

const WHOLE: u8 = 0;
const DEFERRED: u8 = 1;
/// Nothing has been deferred since a round was about to begin.
const WRITING: u8 = 2;

/// A byte for each shard, since a recovery asks at every record.
pub(crate) struct Behind(Box<[AtomicU8]>);

impl Behind {
    pub fn has(&self, shard: ShardId) -> bool {
        self.of(shard).load(SeqCst) != WHOLE
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        (0..=ShardId::MAX).filter(|&shard| self.has(shard))
    }

    /// A shard that is behind already goes on deferring, since it needs a checkpoint anyway.
    pub fn defer(&self, shard: ShardId, is_wanted: bool) -> bool {
        let state = self.of(shard).load(SeqCst);
        let defers = is_wanted || state != WHOLE;
        if defers && state != DEFERRED {
            self.of(shard).store(DEFERRED, SeqCst);
        }
        defers
    }

    pub fn begin(&self, shard: ShardId) {
        self.of(shard).compare_exchange(DEFERRED, WRITING, SeqCst, SeqCst).ok();
    }

    /// The shard stays behind if more was deferred since [`Behind::begin`].
    pub fn end(&self, shard: ShardId) {
        self.of(shard).compare_exchange(WRITING, WHOLE, SeqCst, SeqCst).ok();
    }

    fn of(&self, shard: ShardId) -> &AtomicU8 {
        &self.0[usize::from(shard)]
    }
}

impl Default for Behind {
    fn default() -> Behind {
        Behind((0..=ShardId::MAX).map(|_| WHOLE.into()).collect())
    }
}
