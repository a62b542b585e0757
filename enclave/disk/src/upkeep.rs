//! Adds, shrinks and deletes whole segments. Only the checkpointer's thread does any of this, and
//! after each step the folder loads as it did before.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use pawl_core::{Entry, ShardId};

use crate::Live;
use crate::catalog::{Closed, Contents};
use crate::census::Census;
use crate::folder::{FileId, remove};
use crate::format::{Checkpoint, Cipher, FORMAT_VERSION, Header, Number};
use crate::log::Shared;
use crate::round::Round;
use crate::section::{Item, decode_frame};
use crate::segment::ZEROS_AHEAD_BYTES;

/// How a segment is written: so much for each flush, with the flushes spread evenly over so long.
#[derive(Clone, Copy)]
pub(crate) struct Flushes {
    pub bytes: usize,
    pub spread: Duration,
}

impl Flushes {
    pub const ONE: Flushes = Flushes { bytes: usize::MAX, spread: Duration::ZERO };
}

impl Shared {
    /// Writes a segment, which gets its name only once it is flushed. If it `replaces` another, either
    /// file will do after a crash, unless the old one was never flushed.
    pub fn write_whole(
        &self,
        replaces: Option<&Closed>,
        number: Number,
        checkpoint: Option<Arc<Checkpoint>>,
        items: &[Item],
        flushes: Flushes,
    ) -> io::Result<()> {
        let (folder, mut contents) = (&self.folder, Contents::default());
        let salt = (folder.draw_salt)();
        let header = Header::new(folder.keys.current(), &salt, number, checkpoint);
        let (cipher, mut sealed) = Cipher::create(salt, FORMAT_VERSION, &header)?;
        cipher.seal_frames(items, 0, &mut sealed, |frame| contents.add(frame));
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
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
            let (began, chunks) = (Instant::now(), sealed.chunks(flushes.bytes));
            let spacing = flushes.spread / chunks.len() as u32;
            for (index, chunk) in (0..).zip(chunks) {
                thread::sleep((spacing * index).saturating_sub(began.elapsed()));
                file.write_all(chunk)?;
                file.sync_data()?;
            }
            let id = FileId::of(&file.metadata()?);
            fs::rename(&draft, &path).map(|()| id)
        };
        let id = Some(write().inspect_err(|_| drop(remove(&draft)))?);
        let flushed = folder.sync();
        let is_flushed = flushed.is_ok() || replaces.is_some_and(|it| it.is_flushed);
        let segment = Closed::new(path, header, sealed.len() as u64);
        let segment = Closed { id, is_flushed, contents: contents.into(), ..segment };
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
        while reader.as_mut().and_then(|it| it.next_frame()).is_some() {
            frames += 1;
        }
        self.health.checkpoint.start();
        let is_another =
            reader.is_none() && matches!(self.folder.read_header(&segment.path), Some(Ok(_)));
        if is_another || frames > segment.contents.frames {
            self.set_aside(segment);
            return false;
        }
        self.edit_catalog(|it| it.put(Closed { may_hold_more: false, ..segment.clone() }));
        true
    }

    /// Deletes the segments from which a start would take nothing. Says whether there were any.
    pub fn delete_dead(&self, census: &Census) -> io::Result<bool> {
        // The newest may be all that names the manifest.
        let is_idle = self.catalog.lock().open_bytes == 0;
        let newest = census.segments.iter().map(|it| it.header.number).max().filter(|_| is_idle);
        let mut has_deleted = false;
        for segment in census.segments.iter().filter(|it| census.live_in(it).next().is_none()) {
            if Some(segment.header.number) == newest {
                // An empty one can name it as well.
                if segment.contents.frames > 0 {
                    self.queue.push_nothing();
                }
            } else if self.account_for(segment) {
                remove(&segment.path)?;
                self.edit_catalog(|catalog| catalog.closed.retain(|it| it.path != segment.path));
                self.health.checkpoint.start();
                has_deleted = true;
            }
        }
        if has_deleted { self.folder.sync().map(|()| true) } else { Ok(false) }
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
            let Some(mut items) = self.read_whole(segment) else { continue };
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

    /// Puts a flushed copy in the place of a segment that could not be flushed.
    pub fn renew(&self, segment: &Closed) -> io::Result<()> {
        self.renew_keeping(segment, |_| true)
    }

    pub fn renew_keeping(
        &self,
        segment: &Closed,
        keeps: impl Fn(ShardId) -> bool,
    ) -> io::Result<()> {
        if !self.account_for(segment) {
            return Ok(());
        }
        if let Some(mut items) = self.read_whole(segment) {
            items.retain(|&(shard, _)| keeps(shard));
            return self.replace(segment, &items);
        }
        tracing::warn!(path = ?segment.path, "a segment is damaged");
        self.edit_catalog(|it| it.put(Closed { is_lost: true, ..segment.clone() }));
        self.demand_rebuild();
        Ok(())
    }

    fn replace(&self, segment: &Closed, items: &[Item]) -> io::Result<()> {
        let Header { number, checkpoint, .. } = segment.header.clone();
        self.write_whole(Some(segment), number, checkpoint, items, Flushes::ONE)
    }

    /// The segment's entries, unless it is no longer as the catalog has it.
    fn read_whole(&self, segment: &Closed) -> Option<Vec<Item>> {
        let (mut reader, mut items, mut frames) = (self.folder.read(segment)?, Vec::new(), 0);
        while let Some(frame) = reader.next_frame() {
            items.extend(decode_frame(frame));
            frames += 1;
        }

        // In a segment of this run, any further frames are of a write that failed and was made again.
        let may_have_more = !segment.may_hold_more && !reader.is_damaged;
        let expected = segment.contents.frames;
        (frames == expected || (frames > expected && may_have_more)).then_some(items)
    }
}

#[cfg(test)]
mod tests;
