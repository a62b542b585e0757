//! The files of a kept disk.
//!
//! Each segment gets the hard link `EPOCH-NAME.kept`. That fails on some file systems, and for another account's file.
//! The segment then gets the empty file `EPOCH-NAME.pin`, and is moved or copied to the link's name before it is deleted
//! or replaced. Neither needs a read, so a file that cannot be read yet is kept too.
//!
//! The empty file `EPOCH-SHARD.keeps`, or `.unread`, says that those are wanted for that shard. This *mark* is made
//! last, so links and pins without one are garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::{fs, io};

use pawl_core::{Epoch, Kept, ShardId};

use crate::Folder;
use crate::calls::Call;
use crate::folder::{create, open_regular, remove, rename};

pub(super) enum Name {
    /// A link, a pin, or a copy that is not finished.
    Part(Epoch),
    Mark(ShardId, Kept),
}

impl Name {
    pub fn of(path: &Path) -> Option<Name> {
        let (salvage, rest) = path.file_stem()?.to_str()?.split_once('-')?;
        let salvage = salvage.parse().ok()?;
        let mark = |is_unread| Some(Name::Mark(rest.parse().ok()?, Kept { salvage, is_unread }));
        match path.extension()?.to_str()? {
            "kept" | "pin" | "copying" => Some(Name::Part(salvage)),
            "keeps" => mark(false),
            "unread" => mark(true),
            _ => None,
        }
    }
}

/// The paths that the segments of this salvage had, given all that the folder has.
pub(super) fn segments_kept_for(salvage: Epoch, paths: &[PathBuf]) -> BTreeSet<PathBuf> {
    let parts =
        paths.iter().filter(|it| matches!(Name::of(it), Some(Name::Part(of)) if of == salvage));
    let segment = |part: &PathBuf| {
        let (_, name) = part.file_stem()?.to_str()?.split_once('-')?;
        Some(part.with_file_name(format!("{name}.seg")))
    };
    parts.filter_map(segment).collect()
}

/// The segment as it was when it was kept. It changes only once the link has been made, so that is looked for last.
pub(super) fn open_as_kept(salvage: Epoch, segment: &Path) -> io::Result<Option<fs::File>> {
    let unchanged = open_regular(segment);
    match open_regular(&part_of(salvage, segment, "kept")) {
        Err(error) if error.kind() == NotFound => unchanged,
        linked => linked,
    }
}

impl Folder {
    /// Takes the place of whatever an earlier attempt has left.
    pub(super) fn link<'a>(
        &self,
        salvage: Epoch,
        segments: impl IntoIterator<Item = &'a PathBuf>,
    ) -> io::Result<()> {
        self.remove_kept(|_, kept| kept.salvage == salvage, |it| it == salvage)?;
        for segment in segments {
            match hard_link(segment, &part_of(salvage, segment, "kept")) {
                // The open segment is deleted if its first write fails.
                Err(error) if error.kind() != NotFound => {
                    create(&part_of(salvage, segment, "pin"))?;
                }
                _ => {}
            }
        }
        self.sync()
    }

    pub(super) fn mark(&self, disks: &BTreeMap<(ShardId, Epoch), bool>) -> io::Result<()> {
        for (&(shard, salvage), &is_unread) in disks {
            let path = self.path_of_mark(shard, Kept { salvage, is_unread });
            remove(&path)?;
            create(&path)?;
        }
        self.sync()
    }

    /// Gives each of these salvages that has pinned the segment a file of its own. If the segment `is_going`, the last takes it.
    pub(super) fn unpin(
        &self,
        segment: &Path,
        salvages: BTreeSet<Epoch>,
        is_going: bool,
    ) -> io::Result<()> {
        let mut pinned = Vec::new();
        for salvage in salvages {
            pinned.extend(exists(&part_of(salvage, segment, "pin"))?.then_some(salvage));
        }
        for &salvage in &pinned {
            let kept = part_of(salvage, segment, "kept");
            if !exists(&kept)? && exists(segment)? {
                if is_going && pinned.last() == Some(&salvage) {
                    rename(segment, &kept)?;
                } else if hard_link(segment, &kept).is_err() {
                    let draft = part_of(salvage, segment, "copying");
                    copy(segment, &draft).inspect_err(|_| drop(remove(&draft)))?;
                    rename(&draft, &kept)?;
                }
            }
            self.sync()?;
            if exists(&kept)? {
                remove(&part_of(salvage, segment, "pin"))?;
            }
        }
        Ok(())
    }

    /// Leaves only the files of these disks, each of which comes with whether it is unread.
    pub(super) fn match_kept_to(&self, disks: &BTreeMap<(ShardId, Epoch), bool>) -> io::Result<()> {
        for path in self.list()? {
            if let Some(Name::Mark(shard, kept)) = Name::of(&path)
                && let Some(&is_unread) = disks.get(&(shard, kept.salvage))
                && is_unread != kept.is_unread
            {
                rename(&path, &self.path_of_mark(shard, Kept { is_unread, ..kept }))?;
            }
        }
        let wanted = BTreeSet::from_iter(disks.keys().map(|it| it.1));
        let is_unwanted = |shard, kept: Kept| !disks.contains_key(&(shard, kept.salvage));
        self.remove_kept(is_unwanted, |salvage| !wanted.contains(&salvage))?;
        self.sync()
    }

    /// The marks go first, so that a crash leaves no disk that has lost some of its files.
    fn remove_kept(
        &self,
        marks: impl Fn(ShardId, Kept) -> bool,
        parts: impl Fn(Epoch) -> bool,
    ) -> io::Result<()> {
        let (mut old_marks, mut old_parts) = (Vec::new(), Vec::new());
        for path in self.list()? {
            match Name::of(&path) {
                Some(Name::Mark(shard, kept)) if marks(shard, kept) => old_marks.push(path),
                Some(Name::Part(salvage)) if parts(salvage) => old_parts.push(path),
                _ => {}
            }
        }
        old_marks.iter().try_for_each(|it| remove(it))?;
        if !old_parts.is_empty() {
            self.sync()?;
        }
        old_parts.iter().try_for_each(|it| remove(it))
    }

    fn path_of_mark(&self, shard: ShardId, Kept { salvage, is_unread }: Kept) -> PathBuf {
        let extension = if is_unread { "unread" } else { "keeps" };
        self.path().join(format!("{salvage}-{shard}.{extension}"))
    }
}

fn part_of(salvage: Epoch, segment: &Path, extension: &str) -> PathBuf {
    let name = segment.file_stem().unwrap_or_default().to_string_lossy();
    segment.with_file_name(format!("{salvage}-{name}.{extension}"))
}

fn exists(path: &Path) -> io::Result<bool> {
    Call::Stat.on(path, || path.try_exists())
}

fn hard_link(from: &Path, to: &Path) -> io::Result<()> {
    Call::Link.on(to, || fs::hard_link(from, to))
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    remove(to)?;
    let mut source = open_regular(from)?.ok_or(io::ErrorKind::InvalidInput)?;
    let mut target = create(to)?;
    Call::Write.on(to, || io::copy(&mut source, &mut target))?;
    Call::Flush.on(to, || target.sync_data())
}
