//! Reads a kept disk, as a start would have. Only a salvage asks for that, so no other start pays for it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use pawl_core::{Cache, Epoch, KeptDisk, Settings, ShardId};

use crate::calls::Reading;
use crate::catalog::Closed;
use crate::folder::open_regular;
use crate::log::Shared;
use crate::reader::Reader;
use crate::section::{Entries, sections};
use crate::superseded::Superseded;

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
        let names = state.disks.keys().filter(|it| it.1 == salvage && !state.read.contains_key(it));
        let shards = Vec::from_iter(names.map(|it| it.0));
        let (shared, settings, wanted) = (Arc::clone(self), Arc::clone(settings), shards.clone());
        let read = move || {
            let caches = shared.replay_links(salvage, &wanted, &settings);
            let disks =
                Vec::from_iter(caches.into_iter().map(|(of, it)| (of, Arc::new(it.into()))));
            let mut state = shared.kept.state.lock();
            for (shard, disk) in disks {
                // One that has begun to serve meanwhile has no use for it.
                state.read.entry((shard, salvage)).and_modify(|it| *it = Some(disk));
            }
        };
        if thread::Builder::new().name("kept-reader".into()).spawn(read).is_ok() {
            state.read.extend(shards.into_iter().map(|it| ((it, salvage), None)));
        }
        None
    }

    /// A file that still cannot be read leaves the shards unlike their stamps, so they count as damaged.
    fn replay_links(
        &self,
        salvage: Epoch,
        shards: &[ShardId],
        settings: &Arc<Settings>,
    ) -> BTreeMap<ShardId, Cache> {
        let open = |path: &Path| {
            let file = open_regular(path).ok().flatten()?;
            Reader::new(&self.folder.keys.all(), Reading(file, path.to_owned())).ok()
        };
        let links = self.links(|it| it == salvage).unwrap_or_default();
        let segment = |path: &Path| Some(Closed::new(path.to_owned(), open(path)?.header, 0));
        let mut segments = Vec::from_iter(links.iter().filter_map(|it| segment(it)));
        segments.sort_by_cached_key(Closed::replay_order);
        let superseded = Superseded::by(&segments);
        let mut caches = BTreeMap::from_iter(shards.iter().map(|&it| (it, Cache::new(settings))));
        for segment in &segments {
            let is_wanted = segment.only_shard().is_none_or(|it| caches.contains_key(&it));
            let mut reader = is_wanted.then(|| open(&segment.path)).flatten();
            while let Some(frame) = reader.as_mut().and_then(|it| it.next_frame()) {
                for (shard, section) in
                    sections(frame).filter(|it| superseded.counts(segment, it.0))
                {
                    if let Some(cache) = caches.get_mut(&shard) {
                        cache.load(Entries::of(section).in_place());
                    }
                }
            }
        }
        caches
    }
}
