//! Keeps a folder whole through a run whose start could not read all of it.
//!
//! Such a run's entries are changes to the part that it loaded. Replayed over all the segments they would match
//! no stamp, so the shard would lose its horizon and a salvage could revive deleted keys. They therefore count only
//! once the shard is complete again, and a commit says so. The same commit leaves out the
//! segments that were not loaded. A power cut thus leaves the shard either as it was, or as it has been rebuilt.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use pawl_core::{DiskStamp, Entry, ShardId};

use crate::format::{Checkpoint, Name, Number, Provisional, count_of};
use crate::log::Shared;
use crate::pace::Pace;

/// A run whose start could not read every segment.
pub(crate) struct PartialRun {
    /// Before all its other segments. Its commits have this number.
    number: Number,
    pub mark: Provisional,
    pub loaded: Vec<Name>,
    /// The shards that wait for a commit.
    complete: BTreeMap<ShardId, DiskStamp>,
    committed: BTreeSet<ShardId>,
}

impl PartialRun {
    pub fn new(number: Number, only_shards: Option<Vec<ShardId>>) -> PartialRun {
        let mark = Provisional { run: count_of(number), only_shards, kept_below: 0 };
        let (loaded, complete, committed) = Default::default();
        PartialRun { number, mark, loaded, complete, committed }
    }

    /// A shard's commit is deleted once it has left the node.
    pub fn on_return(&mut self, shard: ShardId) {
        self.committed.remove(&shard);
    }

    pub fn is_provisional(&self, shard: ShardId) -> bool {
        self.mark.covers(shard) && !self.committed.contains(&shard)
    }
}

impl Shared {
    /// See [`Log::commit`](pawl_core::Log::commit).
    pub fn commit(&self, shard: ShardId, stamp: DiskStamp) -> bool {
        let mut catalog = self.catalog.lock();
        catalog.recovered.insert(shard);
        let Some(run) = catalog.partial_run.as_mut().filter(|it| it.is_provisional(shard)) else {
            return true;
        };
        if run.complete.insert(shard, stamp).is_none() {
            catalog.wake_checkpointer();
        }
        false
    }

    /// Says whether it has written one. `flush_log` says whether all that has been appended is on the disk.
    pub fn write_commit(&self, flush_log: impl FnOnce() -> bool) -> io::Result<bool> {
        let catalog = self.catalog.lock();
        let Some(run) = catalog.partial_run.as_ref().filter(|it| !it.complete.is_empty()) else {
            return Ok(false);
        };
        let shards = Vec::from_iter(run.complete.keys().copied());
        let commit = Checkpoint::commit(shards.clone(), run.loaded.clone());
        // With an entry of each shard, the segment stays until all have checkpoints.
        let stamps = Vec::from_iter(run.complete.iter().map(|(&of, &it)| (of, Entry::Stamp(it))));
        let (number, has_losses) = (run.number, catalog.closed.iter().any(|it| it.is_lost));
        drop(catalog);
        // Its stamps are replayed before the log's, so the last of those must be there.
        if !flush_log() {
            return Ok(false);
        }
        self.with_reserve(|| {
            self.write_whole(None, number, Some(commit.into()), Pace::hurried(), |it| {
                it.add(&stamps)
            })
        })?;
        // The last rebuild has passed these shards over.
        if has_losses {
            self.demand_rebuild();
        }
        if let Some(run) = &mut self.catalog.lock().partial_run {
            run.committed.extend(shards);
            run.complete.retain(|shard, _| !run.committed.contains(shard));
        }
        // Those who wait for the disk hear of it only through a flush.
        self.queue.push_nothing();
        Ok(true)
    }
}
