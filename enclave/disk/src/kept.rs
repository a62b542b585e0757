//! [Kept disks](pawl_core::Kept): hard links to every segment, as the folder was before a salvage or a recovery.
//!
//! The links of one salvage are `EPOCH-NAME.kept`. An empty file `EPOCH-SHARD.keeps`, or `.unread`, says that they are
//! wanted for that shard. It is made last, so links without one are garbage. A link needs no read, so it also keeps a
//! file that cannot be read yet.

mod read;

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use pawl_core::{Epoch, Keeping, Kept, KeptDisk, ShardId};

use crate::catalog::Closed;
use crate::folder::{create, is_named_as_segment, number_in_name, remove};
use crate::format::count_of;
use crate::log::Shared;
use crate::superseded::Superseded;

/// A replica whose disk hangs must still be able to offer its records to a salvage.
const LONGEST_WAIT: Duration = Duration::from_micros(pawl_core::DEADLINE);

#[derive(Default)]
pub(crate) struct KeptDisks {
    /// Never held while the disk is asked for anything.
    state: Mutex<State>,
    /// Spares that lock, which every report would take.
    is_in_use: AtomicBool,
    /// Held while links are made, and while a segment is deleted or replaced. So the links are of one instant.
    pub changing_files: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// With whether each is unread.
    disks: BTreeMap<(ShardId, Epoch), bool>,
    /// When each was first asked for. `None` if it could not be kept.
    asked: BTreeMap<(ShardId, Epoch), Option<Instant>>,
    to_link: Vec<(ShardId, Kept)>,
    /// The last erasure that any shard has told it of.
    erased: Epoch,
    /// The folder has files that `disks` no longer calls for.
    is_untidy: bool,
    /// `None` while it is being read.
    read: BTreeMap<(ShardId, Epoch), Option<Arc<KeptDisk>>>,
}

enum Name {
    Link(Epoch),
    Mark(ShardId, Kept),
}

impl Name {
    fn of(path: &Path) -> Option<Name> {
        let (salvage, rest) = path.file_stem()?.to_str()?.split_once('-')?;
        let salvage = salvage.parse().ok()?;
        let mark = |is_unread| Some(Name::Mark(rest.parse().ok()?, Kept { salvage, is_unread }));
        match path.extension()?.to_str()? {
            "kept" => Some(Name::Link(salvage)),
            "keeps" => mark(false),
            "unread" => mark(true),
            _ => None,
        }
    }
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

    pub fn of(&self, shard: ShardId) -> Vec<Kept> {
        if !self.is_in_use.load(SeqCst) {
            return Vec::new();
        }
        let state = self.state.lock();
        let disks = state.disks.range((shard, 0)..=(shard, Epoch::MAX));
        disks.map(|(&(_, salvage), &is_unread)| Kept { salvage, is_unread }).collect()
    }
}

impl State {
    fn discard(&mut self, is_unwanted: impl Fn(ShardId, Epoch) -> bool) {
        for (name, _) in self.disks.extract_if(.., |it, _| is_unwanted(it.0, it.1)) {
            self.is_untidy = true;
            self.read.remove(&name);
        }
    }

    fn has_links_of(&self, salvage: Epoch) -> bool {
        self.disks.keys().any(|it| it.1 == salvage)
    }
}

impl Shared {
    /// See [`Log::keep`](pawl_core::Log::keep).
    pub fn keep(self: &Arc<Self>, shard: ShardId, kept: Kept) -> bool {
        let (mut state, name) = (self.kept.state.lock(), (shard, kept.salvage));
        if state.disks.contains_key(&name) {
            return true;
        }
        if let Some(asked_at) = state.asked.get(&name) {
            return asked_at.is_none_or(|it| it.elapsed() > LONGEST_WAIT);
        }
        self.kept.is_in_use.store(true, SeqCst);
        state.asked.insert(name, Some(Instant::now()));
        state.to_link.push((shard, kept));
        if state.to_link.len() == 1 {
            let shared = Arc::clone(self);
            let link = move || shared.link_as_asked();
            // The next to ask tries again, and this one goes on when its wait is over.
            if thread::Builder::new().name("keeper".into()).spawn(link).is_err() {
                state.to_link.clear();
            }
        }
        false
    }

    /// See [`Log::review_kept`](pawl_core::Log::review_kept).
    pub fn review_kept(&self, shard: ShardId, keeping: Keeping) {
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
                state.discard(|of, salvage| (of, salvage) == name);
            } else if has_read_all && kept.is_unread && kept.salvage < keeping.salvage {
                state.disks.entry(name).and_modify(|is_unread| *is_unread = false);
                state.is_untidy = true;
            }
        }
        // A segment has many shards, so no link from before an erasure may stay.
        if has_read_all && state.erased < keeping.erased {
            state.erased = keeping.erased;
            state.discard(|_, salvage| salvage <= keeping.erased);
        }
    }

    /// For keys that are being replaced. The links would be of no use without them, and open to whoever has them.
    pub fn discard_all_kept(&self) {
        if self.catalog.lock().unloaded() == 0 {
            self.kept.state.lock().discard(|_, _| true);
        }
    }

    /// Deletes the files that are no longer wanted. `held` gives the shards that the node has, in order.
    pub fn tidy_kept(&self, held: impl FnOnce() -> Vec<ShardId>) -> io::Result<()> {
        if !self.kept.is_in_use.load(SeqCst) || !self.folder.is_locked() {
            return Ok(());
        }
        let (held, _changing) = (held(), self.kept.changing_files.lock());
        let mut state = self.kept.state.lock();
        state.discard(|shard, _| held.binary_search(&shard).is_err());
        if !std::mem::take(&mut state.is_untidy) {
            return Ok(());
        }
        let disks = state.disks.clone();
        drop(state);
        self.match_files_to(&disks).inspect_err(|_| self.kept.state.lock().is_untidy = true)
    }

    /// A replica that cannot write is worse than a salvage that cannot be redone. Says whether that freed any room.
    pub fn give_up_kept_room(&self) -> bool {
        if !self.kept.is_in_use.load(SeqCst) || !self.folder.is_locked() {
            return false;
        }
        let changing = self.kept.changing_files.lock();
        // A link takes no room while its segment has its own name, as an unread one does.
        let takes_room =
            |path: &&PathBuf| fs::symlink_metadata(path).is_ok_and(|it| it.nlink() == 1);
        let links = self.links(|_| true).unwrap_or_default();
        let removed = links.iter().filter(takes_room).filter(|it| remove(it).is_ok()).count();
        drop(changing);
        if removed > 0 {
            tracing::warn!(
                removed,
                "the disk is nearly full; deleting files that were kept for a redo of a salvage"
            );
            self.discard_all_kept();
        }
        removed > 0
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
        let kept = Kept { salvage: 1, is_unread: true };
        if self.kept.state.lock().has_links_of(kept.salvage)
            || (unread.is_empty() && !earlier.iter().any(is_left_out))
        {
            return Ok(());
        }
        self.kept.is_in_use.store(true, SeqCst);
        self.link(kept.salvage, earlier.iter().map(|it| &it.path).chain(unread))?;
        self.mark(&Vec::from_iter(shards.iter().map(|&shard| (shard, kept))))
    }

    fn link_as_asked(&self) {
        let _changing = self.kept.changing_files.lock();
        let asked = std::mem::take(&mut self.kept.state.lock().to_link);
        let link_all = || {
            for salvage in BTreeSet::from_iter(asked.iter().map(|it| it.1.salvage)) {
                if !self.kept.state.lock().has_links_of(salvage) {
                    let mut paths = self.folder.list()?;
                    let foreign = self.catalog.lock().foreign.clone();
                    paths.retain(|it| is_named_as_segment(it) && !foreign.contains_key(it));
                    self.link(salvage, &paths)?;
                    // Or the open segment would take the very entries that overwrite it.
                    self.cut();
                }
            }
            self.mark(&asked)
        };
        let outcome = link_all();
        let mut state = self.kept.state.lock();
        for (shard, kept) in &asked {
            state.asked.insert((*shard, kept.salvage), None);
        }
        if let Err(error) = outcome {
            state.is_untidy = true;
            tracing::error!(%error, "cannot keep this disk's files; a redo of the salvage will lack them");
        }
        drop(state);
        // Those who wait for the disk hear of it only through a flush.
        self.queue.push_nothing();
    }

    fn link<'a>(
        &self,
        salvage: Epoch,
        segments: impl IntoIterator<Item = &'a PathBuf>,
    ) -> io::Result<()> {
        self.links(|it| it == salvage)?.iter().try_for_each(|it| remove(it))?;
        for segment in segments {
            let name = segment.file_stem().unwrap_or_default().to_string_lossy();
            fs::hard_link(segment, self.folder.path().join(format!("{salvage}-{name}.kept")))?;
        }
        self.folder.sync()
    }

    fn mark(&self, disks: &[(ShardId, Kept)]) -> io::Result<()> {
        disks
            .iter()
            .try_for_each(|&(shard, kept)| create(&self.path_of_mark(shard, kept)).map(drop))?;
        self.folder.sync()?;
        let disks = disks.iter().map(|&(shard, kept)| ((shard, kept.salvage), kept.is_unread));
        self.kept.state.lock().disks.extend(disks);
        Ok(())
    }

    /// The marks go first, so that a crash leaves no disk that has lost some of its links.
    fn match_files_to(&self, disks: &BTreeMap<(ShardId, Epoch), bool>) -> io::Result<()> {
        for path in self.folder.list()? {
            let Some(Name::Mark(shard, kept)) = Name::of(&path) else { continue };
            match disks.get(&(shard, kept.salvage)) {
                None => remove(&path)?,
                Some(&is_unread) if is_unread != kept.is_unread => {
                    fs::rename(&path, self.path_of_mark(shard, Kept { is_unread, ..kept }))?
                }
                Some(_) => {}
            }
        }
        self.folder.sync()?;
        let wanted = BTreeSet::from_iter(disks.keys().map(|it| it.1));
        self.links(|it| !wanted.contains(&it))?.iter().try_for_each(|it| remove(it))?;
        self.folder.sync()
    }

    fn links(&self, is_of: impl Fn(Epoch) -> bool) -> io::Result<Vec<PathBuf>> {
        let mut paths = self.folder.list()?;
        paths.retain(|it| matches!(Name::of(it), Some(Name::Link(salvage)) if is_of(salvage)));
        Ok(paths)
    }

    fn path_of_mark(&self, shard: ShardId, Kept { salvage, is_unread }: Kept) -> PathBuf {
        self.folder
            .path()
            .join(format!("{salvage}-{shard}.{}", if is_unread { "unread" } else { "keeps" }))
    }
}
