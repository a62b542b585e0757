//! Reads a kept disk, as a start would have. Only a salvage asks for that, so no other start pays for it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, thread};

use pawl_core::{Cache, Epoch, KeptDisk, Settings, ShardId};

use super::files::{Name, open_as_kept, segments_kept_for};
use crate::SealingKey;
use crate::calls::Reading;
use crate::catalog::Closed;
use crate::folder::{is_named_as_segment, open_regular};
use crate::format::BadHeader;
use crate::log::Shared;
use crate::reader::Reader;
use crate::section::{Entries, sections};
use crate::superseded::Superseded;

/// Reads the state folder of a node that does not run, and changes nothing there. It gives what that has of each of
/// these shards: the node's own copy, and any disks that it had kept.
pub fn read_folder(
    path: &Path,
    keys: &[SealingKey],
    shards: &[ShardId],
    settings: &Arc<Settings>,
) -> io::Result<Vec<(ShardId, KeptDisk)>> {
    let paths = fs::read_dir(path)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    let mut kept = BTreeMap::<Epoch, Vec<ShardId>>::new();
    for path in &paths {
        if let Some(Name::Mark(shard, it)) = Name::of(path) {
            kept.entry(it.salvage).or_default().extend(shards.contains(&shard).then_some(shard));
        }
    }
    let own = paths.iter().filter(|it| is_named_as_segment(it)).cloned().collect();
    let mut disks = replay(&own, open_regular, keys, shards, settings);
    for (salvage, shards) in kept {
        let segments = segments_kept_for(salvage, &paths);
        disks.extend(replay(&segments, |it| open_as_kept(salvage, it), keys, &shards, settings));
    }
    Ok(disks)
}

impl Shared {
    /// See [`Log::read_kept`](pawl_core::Log::read_kept). The shards share segments, so all are read at once.
    pub fn read_kept(
        self: &Arc<Self>,
        shard: ShardId,
        salvage: Epoch,
        settings: &Arc<Settings>,
    ) -> Option<Arc<KeptDisk>> {
        let state = &mut *self.kept.state.lock();
        if let Some(disk) = state.read.get(&(shard, salvage)) {
            return disk.clone();
        }
        let names = state.disks.keys().chain(state.asked.keys());
        let names = names.filter(|it| it.1 == salvage && !state.read.contains_key(it));
        let shards = Vec::from_iter(names.map(|it| it.0));
        let (shared, settings, wanted) = (Arc::clone(self), Arc::clone(settings), shards.clone());
        let read = move || {
            // A folder that cannot be listed gives blank disks, which account for nothing.
            let segments = shared.segments_of(salvage).unwrap_or_default();
            let (open, keys) = (|it: &Path| open_as_kept(salvage, it), shared.folder.keys.all());
            let disks = replay(&segments, open, &keys, &wanted, &settings);
            let mut state = shared.kept.state.lock();
            for (shard, disk) in disks {
                // One that has begun to serve meanwhile has no use for it.
                state.read.entry((shard, salvage)).and_modify(|it| *it = Some(Arc::new(disk)));
            }
        };
        if thread::Builder::new().name("kept-reader".into()).spawn(read).is_ok() {
            state.read.extend(shards.into_iter().map(|it| ((it, salvage), None)));
        }
        None
    }

    /// Until a disk has been kept, nothing in the folder changes.
    fn segments_of(&self, salvage: Epoch) -> io::Result<BTreeSet<PathBuf>> {
        let unchanged = self.own_segments()?;
        if !self.kept.state.lock().has_files_of(salvage) {
            return Ok(unchanged.into_iter().collect());
        }
        Ok(segments_kept_for(salvage, &self.folder.list()?))
    }
}

/// A shard counts as damaged if a file that it may be in cannot be read. The rest could pass for an older disk.
fn replay(
    paths: &BTreeSet<PathBuf>,
    open: impl Fn(&Path) -> io::Result<Option<File>>,
    keys: &[SealingKey],
    shards: &[ShardId],
    settings: &Arc<Settings>,
) -> Vec<(ShardId, KeptDisk)> {
    let open = |path: &Path| {
        let file = open(path).map_err(|_| BadHeader::Unreadable)?.ok_or(BadHeader::Short)?;
        Reader::new(keys, Reading(file, path.to_owned()))
    };
    // Each with the one shard that it has, if that is known.
    let (mut segments, mut unread) = (Vec::new(), Vec::new());
    for path in paths {
        match open(path) {
            Ok(reader) => segments.push(Closed::new(path.clone(), reader.header, 0)),
            Err(BadHeader::Unreadable) => unread.push(None),
            Err(_) => {}
        }
    }
    segments.sort_by_cached_key(Closed::replay_order);
    let superseded = Superseded::by(&segments);
    let mut caches = BTreeMap::from_iter(shards.iter().map(|&it| (it, Cache::new(settings))));
    segments.retain(|segment| segment.only_shard().is_none_or(|it| caches.contains_key(&it)));
    for segment in &segments {
        let mut reader = open(&segment.path).ok();
        while let Some(frame) = reader.as_mut().and_then(|it| it.next_frame()) {
            for (shard, section) in sections(frame).filter(|it| superseded.counts(segment, it.0)) {
                if let Some(cache) = caches.get_mut(&shard) {
                    cache.load(Entries::of(section).in_place());
                }
            }
        }
        unread.extend(reader.is_none_or(|it| it.has_failed).then(|| segment.only_shard()));
    }
    let disk = |(shard, cache)| {
        let has_read_all = unread.iter().all(|it| it.is_some_and(|only| only != shard));
        (shard, KeptDisk::new(cache, has_read_all))
    };
    caches.into_iter().map(disk).collect()
}
