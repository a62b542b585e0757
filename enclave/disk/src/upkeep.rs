//! Adds, shrinks and deletes whole segments. Only the checkpointer's thread does any of this, and
//! after each step the folder loads as it did before.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use pawl_core::Entry;
use rustix::fs::{Mode, OFlags};

use crate::Live;
use crate::catalog::Closed;
use crate::census::Census;
use crate::draft::Draft;
use crate::folder::remove;
use crate::format::{BadHeader, Checkpoint, Cipher, FORMAT_VERSION, Header, Number};
use crate::log::Shared;
use crate::pace::Pace;
use crate::reader::Reader;
use crate::round::Round;
use crate::section::{Item, decode_frame};
use crate::segment::ZEROS_AHEAD_BYTES;

/// A file system may have the disk discard a file's blocks as it frees them, and the log's flushes wait for that.
const FREEING_STEP_BYTES: u64 = 1 << 20;
const GENTLE_DELETION_BYTES: u64 = 8 << 20;

impl Shared {
    /// Writes a segment, which gets its name only once it is flushed. If it `replaces` another, either
    /// file will do after a crash, unless the old one was never flushed.
    pub fn write_whole(
        &self,
        replaces: Option<&Closed>,
        number: Number,
        checkpoint: Option<Arc<Checkpoint>>,
        pace: Pace,
        fill: impl FnOnce(&mut Draft) -> io::Result<()>,
    ) -> io::Result<()> {
        let folder = &self.folder;
        let mut salt = (folder.draw_salt)();
        // Checkpoints supersede by name. Under a new one, the copy's dead entries would count again.
        if let Some(Closed { header, .. }) = replaces {
            salt[..header.name.len()].copy_from_slice(&header.name);
        }
        let mut header = Header::new(folder.keys.current(), &salt, number, checkpoint);
        header.access_version = self.access_version.load(SeqCst);
        header.provisional = match replaces {
            Some(segment) => segment.header.provisional.clone(),
            None => self.catalog.lock().provisional_mark(),
        };
        let (cipher, start) = Cipher::create(salt, FORMAT_VERSION, &header)?;
        let path = replaces.map_or_else(|| folder.segment_path(&header), |it| it.path.clone());
        // A folder that has been swapped in may be in use by the node that it belongs to.
        if !folder.is_locked() {
            self.queue.push_nothing();
            return Err(io::Error::other("the state folder has been replaced"));
        }
        self.catalog.lock().coming = Some(path.clone());
        let draft = folder.draft_path();
        let write = || {
            remove(&draft)?;
            let mut file = Draft::create(&draft, cipher, start, pace)?;
            fill(&mut file)?;
            let written = file.finish()?;
            self.put_in_place(&draft, &path).map(|()| written)
        };
        let (id, bytes, contents) = write().inspect_err(|_| drop(remove(&draft)))?;
        let flushed = folder.sync();
        let is_flushed = flushed.is_ok() || replaces.is_some_and(|it| it.is_flushed);
        let segment = Closed::new(path, header, bytes);
        let segment = Closed { id: Some(id), is_flushed, contents: contents.into(), ..segment };
        self.edit_catalog(|catalog| catalog.put(segment));
        flushed.inspect(|()| self.health.checkpoint.start())
    }

    /// Says whether memory has seen all that the segment holds. The disk may have given bad bytes at
    /// the start and good ones since, or the host may have replaced the file. It is then set aside.
    pub fn account_for(&self, segment: &Closed) -> bool {
        if !segment.may_hold_more {
            return true;
        }
        let (mut reader, mut frames) = (self.folder.read(segment), 0);
        while reader.as_mut().is_ok_and(|it| it.next_frame().is_some()) {
            frames += 1;
        }
        self.health.checkpoint.start();
        if matches!(reader, Err(BadHeader::Replaced)) || frames > segment.contents.frames {
            self.catalog.lock().has_strays = true;
            self.set_aside(segment);
            return false;
        }
        self.edit_catalog(|it| it.put(Closed { may_hold_more: false, ..segment.clone() }));
        true
    }

    /// Deletes the segments from which a start would take nothing. Says whether there were any.
    /// At a gentle pace it leaves the rest once it has deleted a few megabytes.
    pub fn delete_dead(&self, census: &Census, mut pace: Pace) -> io::Result<bool> {
        // The newest may be all that names the manifest.
        let is_idle = self.catalog.lock().open_bytes == 0;
        let newest = census.segments.iter().map(|it| it.header.number).max().filter(|_| is_idle);
        let (mut has_deleted, mut unlinked, mut unlinked_bytes) = (false, Vec::new(), 0);
        for segment in census.segments.iter().filter(|it| census.is_dead(it)) {
            if Some(segment.header.number) == newest {
                // An empty one can name it as well.
                if segment.contents.frames > 0 {
                    self.queue.push_nothing();
                }
            } else if unlinked_bytes < GENTLE_DELETION_BYTES && self.account_for(segment) {
                if pace.is_gentle() && segment.bytes > FREEING_STEP_BYTES {
                    unlinked.extend(open_to_free(&segment.path));
                    unlinked_bytes += segment.bytes;
                }
                self.delete(&segment.path)?;
                self.edit_catalog(|catalog| catalog.closed.retain(|it| it.path != segment.path));
                self.health.checkpoint.start();
                has_deleted = true;
            }
        }
        if has_deleted {
            // First, so that no crash brings back a file that has been cut short.
            self.folder.sync()?;
            for file in unlinked {
                free(&file, &mut pace).ok();
            }
        }
        Ok(has_deleted)
    }

    /// Shrinks segments where they are, to what no checkpoint has yet. That takes no more room than one
    /// segment, and so lets a round go on when the disk cannot hold a second copy of a shard.
    pub fn shrink(&self, census: &Census, round: Option<&Round>, live: &dyn Live) {
        for segment in &census.segments {
            let progress = round.and_then(|round| round.progress_over(segment));
            let live_bytes: u64 = census.live_in(segment).map(|it| it.1).sum();
            let has_zeros =
                segment.is_log() && live_bytes + ZEROS_AHEAD_BYTES as u64 / 4 < segment.bytes;
            let has_garbage = has_zeros || census.dead_bytes_in(segment) > 0;
            if !has_garbage && progress.is_none() {
                continue;
            }
            let Ok(Some(mut items)) = self.read_whole(segment) else { continue };
            let before = items.len();
            // An entry that drops records stays, so it does not matter in what order segments shrink.
            items.retain(|(shard, entry)| match (entry, progress) {
                _ if !census.is_live(segment, *shard) => false,
                (Entry::Keep(record), Some((scanned, next))) if scanned == *shard => {
                    live.position_of(scanned, record.key()).is_none_or(|it| it >= next)
                }
                _ => true,
            });
            if has_garbage || items.len() < before {
                // If this one has no room, another may need less.
                self.replace(segment, &items).ok();
            }
        }
    }

    /// Puts a copy in the segment's place, flushed and under the current key.
    pub fn renew(&self, segment: &Closed) -> io::Result<()> {
        if !self.account_for(segment) {
            return Ok(());
        }
        match self.read_whole(segment).inspect_err(|_| self.do_without(segment))? {
            Some(items) => return self.replace(segment, &items),
            None => self.note_damaged(segment),
        }
        Ok(())
    }

    /// A segment that cannot be read is not damaged, and counts until checkpoints from memory supersede it. Those
    /// must wait for one that is not flushed, since their stamps would count its records.
    fn do_without(&self, segment: &Closed) {
        if segment.is_flushed {
            tracing::warn!(path = ?segment.path, "a segment cannot be read");
            self.demand_rebuild();
        }
    }

    pub fn note_damaged(&self, segment: &Closed) {
        tracing::warn!(path = ?segment.path, "a segment is damaged");
        self.edit_catalog(|it| it.put(Closed { is_lost: true, ..segment.clone() }));
        self.demand_rebuild();
    }

    pub fn replace(&self, segment: &Closed, items: &[Item]) -> io::Result<()> {
        let Header { number, checkpoint, .. } = segment.header.clone();
        // A segment is kept only for its entries, so it must have no say in a shard of which it has none.
        let shards = HashSet::<_>::from_iter(items.iter().map(|it| it.0));
        let checkpoint = checkpoint.map(|it| it.only_of(|shard| shards.contains(shard)).into());
        self.write_whole(Some(segment), number, checkpoint, Pace::hurried(), |it| it.add(items))
    }

    /// The segment's entries, unless it is no longer as the catalog has it.
    pub fn read_whole(&self, segment: &Closed) -> io::Result<Option<Vec<Item>>> {
        // A segment whose first write has failed may lack even its header.
        if segment.contents.frames == 0 && !segment.may_hold_more {
            return Ok(Some(Vec::new()));
        }
        let (mut reader, mut items, mut frames) = (self.folder.read(segment), Vec::new(), 0);
        while let Some(frame) = reader.as_mut().ok().and_then(|it| it.next_frame()) {
            items.extend(decode_frame(frame));
            frames += 1;
        }
        let expected = segment.contents.frames;
        if frames < expected || reader.is_err() {
            return check_readable(segment, &reader).map(|()| None);
        }
        // In a segment of this run, any further frames are of a write that failed and was made again.
        let is_as_expected =
            |it: Reader<_>| frames == expected || !(segment.may_hold_more || it.is_damaged);
        Ok(reader.is_ok_and(is_as_expected).then_some(items))
    }
}

/// For a segment that has given too few frames. Unless the disk merely refused a call, it is damaged or gone.
pub(crate) fn check_readable<R>(
    segment: &Closed,
    reader: &Result<Reader<R>, BadHeader>,
) -> io::Result<()> {
    let has_failed =
        reader.as_ref().map_or_else(|bad| *bad == BadHeader::Unreadable, |it| it.has_failed);
    if has_failed && !segment.id.is_some_and(|id| id.has_left(&segment.path)) {
        return Err(io::Error::other("a segment cannot be read"));
    }
    Ok(())
}

/// Neither waits on a FIFO nor follows a link.
fn open_to_free(path: &Path) -> Option<File> {
    let flags = OFlags::WRONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOFOLLOW;
    rustix::fs::open(path, flags, Mode::empty()).ok().map(File::from)
}

/// Frees the blocks of a file a step at a time, unless it still has a name, as in a backup made of hard links.
fn free(file: &File, pace: &mut Pace) -> io::Result<()> {
    let metadata = file.metadata()?;
    let bytes =
        if metadata.nlink() == 0 { metadata.len().min(4 * GENTLE_DELETION_BYTES) } else { 0 };
    for step in (0..bytes / FREEING_STEP_BYTES).rev() {
        file.set_len(step * FREEING_STEP_BYTES)?;
        pace.advance(FREEING_STEP_BYTES);
    }
    Ok(())
}

#[cfg(test)]
mod tests;
