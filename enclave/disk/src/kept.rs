//! [Kept disks](pawl_core::Kept): every segment, as the folder was before a shard's records were overwritten.
//!
//! From the moment that a shard asks until its disk is kept, no segment is written, replaced or deleted. Whichever
//! thread is about to do that keeps the disk first, and fails if it cannot. So a disk that cannot be kept is a failing
//! one, and its replicas offer what they have in memory.

mod files;
mod read;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::{Mutex, MutexGuard};
use pawl_core::{Epoch, Keeping, Kept, KeptDisk, ShardId};

use self::files::{Name, segments_kept_for};
pub use self::read::read_folder;
use crate::catalog::Closed;
use crate::folder::{is_named_as_segment, number_in_name, remove, rename};
use crate::format::count_of;
use crate::log::Shared;
use crate::superseded::Superseded;

#[derive(Default)]
pub(crate) struct KeptDisks {
    /// Never held while the disk is asked for anything.
    state: Mutex<State>,
    /// Spares that lock, which every report and every flush would take.
    is_in_use: AtomicBool,
    /// The highest of each that any shard has [told it of](Keeping).
    salvage: AtomicU64,
    confirmed: AtomicU64,
    /// Held while a disk is kept, and while a segment is deleted or replaced. So its files are of one instant.
    changing_files: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// With whether each is unread.
    disks: BTreeMap<(ShardId, Epoch), bool>,
    /// The same for those that have yet to be kept.
    asked: BTreeMap<(ShardId, Epoch), bool>,
    /// The folder has files that `disks` no longer calls for.
    is_untidy: bool,
    /// `None` while it is being read.
    read: BTreeMap<(ShardId, Epoch), Option<Arc<KeptDisk>>>,
}

impl KeptDisks {
    /// `paths` are all that the folder has.
    pub fn among(paths: &[PathBuf]) -> KeptDisks {
        let mut state = State::default();
        for name in paths.iter().filter_map(|path| Name::of(path)) {
            state.is_untidy = true;
            if let Name::Mark(shard, kept) = name {
                state.disks.insert((shard, kept.salvage), kept.is_unread);
            }
        }
        KeptDisks { is_in_use: state.is_untidy.into(), state: state.into(), ..KeptDisks::default() }
    }

    /// With those that have yet to be kept, which can be read as well.
    pub fn of(&self, shard: ShardId) -> Vec<Kept> {
        if !self.is_in_use.load(SeqCst) {
            return Vec::new();
        }
        let (state, names) = (self.state.lock(), (shard, 0)..=(shard, Epoch::MAX));
        let disks = state.disks.range(names.clone()).chain(state.asked.range(names));
        disks.map(|(&(_, salvage), &is_unread)| Kept { salvage, is_unread }).collect()
    }

    /// The last salvage, unless the operator has called it right.
    pub fn salvage_in_doubt(&self) -> Option<Epoch> {
        Some(self.salvage.load(SeqCst)).filter(|&it| it > self.confirmed.load(SeqCst))
    }

    pub fn is_awaited(&self) -> bool {
        self.is_in_use.load(SeqCst) && !self.state.lock().asked.is_empty()
    }
}

impl State {
    fn has_files_of(&self, salvage: Epoch) -> bool {
        self.disks.keys().any(|it| it.1 == salvage)
    }
}

impl Shared {
    /// See [`Log::keep`](pawl_core::Log::keep).
    pub fn keep(&self, shard: ShardId, kept: Kept) -> bool {
        let (mut state, name) = (self.kept.state.lock(), (shard, kept.salvage));
        if state.disks.contains_key(&name) {
            return true;
        }
        self.kept.is_in_use.store(true, SeqCst);
        if state.asked.insert(name, kept.is_unread).is_none() {
            drop(state);
            self.queue.push_nothing();
        }
        false
    }

    /// Must have succeeded before anything is written to the log.
    pub fn keep_as_asked(&self) -> io::Result<()> {
        if self.kept.is_awaited() { self.lock_files().map(drop) } else { Ok(()) }
    }

    /// Gives a finished draft its name, which a segment may have already.
    pub fn put_in_place(&self, draft: &Path, segment: &Path) -> io::Result<()> {
        let _changing = self.lock_files()?;
        self.folder.unpin(segment, self.kept_salvages(), false)?;
        rename(draft, segment)
    }

    pub fn delete(&self, segment: &Path) -> io::Result<()> {
        let _changing = self.lock_files()?;
        self.folder.unpin(segment, self.kept_salvages(), true)?;
        remove(segment)
    }

    /// See [`Log::review_kept`](pawl_core::Log::review_kept).
    pub fn review_kept(&self, shard: ShardId, keeping: Keeping) {
        // Every poll comes here, so it only reads what the cores share unless there is news.
        let raise =
            |known: &AtomicU64, to| known.load(SeqCst) < to && known.fetch_max(to, SeqCst) < to;
        raise(&self.kept.confirmed, keeping.confirmed);
        if raise(&self.kept.salvage, keeping.salvage) {
            self.catalog.lock().wake_checkpointer();
        }
        if !self.kept.is_in_use.load(SeqCst) {
            return;
        }
        // An unread file may be the only true copy, and nobody has been able to look.
        let has_read_all = self.catalog.lock().unloaded() == 0;
        let own = self.kept.of(shard);
        let state = &mut *self.kept.state.lock();
        for kept in own {
            let name = (shard, kept.salvage);
            state.read.remove(&name);
            if has_read_all && keeping.discards(kept) {
                state.disks.remove(&name);
                state.asked.remove(&name);
                state.is_untidy = true;
            } else if has_read_all && kept.is_unread && kept.salvage < keeping.salvage {
                state.disks.entry(name).and_modify(|is_unread| *is_unread = false);
                state.is_untidy = true;
            }
        }
    }

    /// Keeps the segments that this run has not loaded, as a disk of these shards. They may be all that a salvage
    /// lacked, as on a volume that was mounted late, and the next start would take them for garbage.
    pub fn keep_unloaded(&self, shards: impl FnOnce() -> Vec<ShardId>) -> io::Result<()> {
        // The salvage's own name may be taken by the files that were loaded.
        let Some(name) = self.kept.salvage_in_doubt().map(|it| it - 1) else { return Ok(()) };
        let unloaded = Vec::from_iter(self.catalog.lock().aside.iter().cloned());
        if unloaded.is_empty()
            || self.kept.state.lock().has_files_of(name)
            || !self.folder.is_locked()
        {
            return Ok(());
        }
        let (shards, _changing, paths) = (shards(), self.lock_files()?, self.folder.list()?);
        let kept = self.kept_salvages().into_iter().flat_map(|it| segments_kept_for(it, &paths));
        let kept = BTreeSet::from_iter(kept);
        if shards.is_empty() || unloaded.iter().all(|it| kept.contains(it)) {
            return Ok(());
        }
        self.kept.is_in_use.store(true, SeqCst);
        let disks = BTreeMap::from_iter(shards.into_iter().map(|shard| ((shard, name), false)));
        self.folder.link(name, &unloaded)?;
        self.folder.mark(&disks)?;
        self.kept.state.lock().disks.extend(disks);
        Ok(())
    }

    /// Deletes the files that the operator has given up.
    pub fn tidy_kept(&self) -> io::Result<()> {
        if !self.kept.is_in_use.load(SeqCst) || !self.folder.is_locked() {
            return Ok(());
        }
        let _changing = self.kept.changing_files.lock();
        let mut state = self.kept.state.lock();
        if !std::mem::take(&mut state.is_untidy) {
            return Ok(());
        }
        let disks = state.disks.clone();
        drop(state);
        self.folder.match_kept_to(&disks).inspect_err(|_| self.kept.state.lock().is_untidy = true)
    }

    /// An earlier release left the files that a salvage could not read among the rest, and said so in each header.
    /// They would now be garbage. `unread` are the files whose headers could not be read.
    pub fn keep_for_earlier_release(
        &self,
        segments: &[Closed],
        unread: &[PathBuf],
    ) -> io::Result<()> {
        let marks = segments.iter().filter_map(|it| it.header.provisional.as_ref());
        let Some(run) = marks.filter(|it| it.kept_below > 0 && it.run > 0).map(|it| it.run).min()
        else {
            return Ok(());
        };
        let checkpoints = segments.iter().filter_map(|it| it.header.checkpoint.as_ref());
        let shards = BTreeSet::from_iter(checkpoints.flat_map(|it| it.recovered.iter().copied()));
        let earlier = Vec::from_iter(segments.iter().filter(|it| count_of(it.header.number) < run));
        let unread = Vec::from_iter(unread.iter().filter(|it| count_of(number_in_name(it)) < run));
        let superseded = Superseded::by(segments);
        let is_left_out =
            |it: &&Closed| shards.iter().any(|&shard| superseded.leaves_out(it, shard));
        let salvage = 1;
        if self.kept.state.lock().has_files_of(salvage)
            || (unread.is_empty() && !earlier.iter().any(is_left_out))
        {
            return Ok(());
        }
        self.kept.is_in_use.store(true, SeqCst);
        let disks = BTreeMap::from_iter(shards.iter().map(|&shard| ((shard, salvage), true)));
        self.folder.link(salvage, earlier.iter().map(|it| &it.path).chain(unread))?;
        self.folder.mark(&disks)?;
        self.kept.state.lock().disks.extend(disks);
        Ok(())
    }

    /// Keeps the disks that have been asked for, and returns the lock under which a segment may then change.
    fn lock_files(&self) -> io::Result<MutexGuard<'_, ()>> {
        let changing = self.kept.changing_files.lock();
        let asked = self.kept.state.lock().asked.clone();
        if !asked.is_empty() {
            self.keep_now(&asked).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot keep its files for a redo: {error}"))
            })?;
            let mut state = self.kept.state.lock();
            state.asked.retain(|name, _| !asked.contains_key(name));
            state.disks.extend(asked);
        }
        Ok(changing)
    }

    fn keep_now(&self, asked: &BTreeMap<(ShardId, Epoch), bool>) -> io::Result<()> {
        if self.folder.restore()? {
            self.demand_rebuild();
        }
        for salvage in BTreeSet::from_iter(asked.keys().map(|it| it.1)) {
            if !self.kept.state.lock().has_files_of(salvage) {
                self.folder.link(salvage, &self.own_segments()?)?;
                // Or the open segment would take the very entries that overwrite it.
                self.begin_segment_from(0);
            }
        }
        self.folder.mark(asked)
    }

    fn own_segments(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = self.folder.list()?;
        let catalog = self.catalog.lock();
        paths.retain(|it| is_named_as_segment(it) && !catalog.foreign.contains_key(it));
        Ok(paths)
    }

    fn kept_salvages(&self) -> BTreeSet<Epoch> {
        self.kept.state.lock().disks.keys().map(|it| it.1).collect()
    }
}
