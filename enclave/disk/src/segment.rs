//! The segment that is being written, and how to make one flush cheap.
//!
//! A flush that grows a file must also write the file's metadata. So a small write that reaches
//! the end lays down zeros ahead of itself, and the next ones only overwrite. Writes bypass the
//! page cache where the file system allows it. `journal/storage.md` has the measurements.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::{io, thread};

use crate::calls::Call;
use crate::catalog::{Closed, Contents};
use crate::folder::{FileId, create, remove};
use crate::format::{Cipher, FORMAT_VERSION, Header, Place, by_shard};
use crate::queue::Batch;
use crate::section::write_frame;
use crate::uncached::{bypass_cache, or_through_cache};
use crate::{Folder, Salt};

/// Direct writes must be aligned to this, in the file and in memory.
pub(crate) const BLOCK_BYTES: usize = 4096;
pub(crate) const ZEROS_AHEAD_BYTES: usize = 256 << 10;
/// Zeros double what the disk is given, which pays only if they spare it many updates of metadata.
const SMALL_WRITE_BYTES: usize = ZEROS_AHEAD_BYTES / 8;

pub(crate) struct OpenSegment {
    file: File,
    path: PathBuf,
    pub id: FileId,
    header: Header,
    cipher: Cipher,
    /// The last, partly filled block, and its offset. The next write begins with it again.
    tail: Vec<u8>,
    tail_offset: u64,
    file_bytes: u64,
    /// Where the frames of the last write that succeeded end, and how many there are up to there.
    flushed_bytes: u64,
    flushed_frames: u64,
    has_failed: bool,
    /// With those of a write that failed, which the file may hold all the same.
    contents: Contents,
}

/// Memory for a write, kept from one to the next.
#[derive(Default)]
pub(crate) struct Buffer(Vec<u8>);

impl OpenSegment {
    pub fn create(path: PathBuf, header: Header, salt: Salt) -> io::Result<OpenSegment> {
        let (cipher, tail) = Cipher::create(salt, FORMAT_VERSION, &header)?;
        let file = create(&path)?;
        bypass_cache(&file);
        let id = FileId::of(&file.metadata()?);
        let (tail_offset, file_bytes, flushed_bytes, flushed_frames, contents) = Default::default();
        Ok(OpenSegment {
            file,
            path,
            id,
            header,
            cipher,
            tail,
            tail_offset,
            file_bytes,
            flushed_bytes,
            flushed_frames,
            has_failed: false,
            contents,
        })
    }

    /// Seals, writes and flushes. After an error the segment must be closed, not written again:
    /// that would reuse a nonce, and a second flush may claim success for pages that were lost.
    pub fn write(&mut self, folder: &Folder, batch: &Batch, buffer: &mut Buffer) -> io::Result<()> {
        self.has_failed = true;
        let frames = self.append(buffer, |segment, out| segment.seal(batch, out))?;
        self.flush(folder)?;
        // An empty frame shows that the flush has ended. Without it, one bad byte would pass for a torn
        // write and cost all these frames. It needs no flush of its own.
        if frames > 1 {
            self.append(buffer, |it, out| {
                it.cipher.seal_frame(|_| Place::ALONE, it.tail_offset, out, |_| ())
            })?;
        }
        // Writing to a file that has been deleted or replaced succeeds, but saves nothing.
        if FileId::at(&self.path)? != self.id {
            return Err(io::Error::other("another file has taken the open segment's name"));
        }
        (self.flushed_bytes, self.flushed_frames) = (self.used_bytes(), self.contents.frames);
        self.has_failed = false;
        Ok(())
    }

    /// A new file's name is flushed too, and at the same time. One after the other, the two flushes of a slow disk
    /// would outlast every write that waits for them. Their order does not matter, since nothing counts before both.
    fn flush(&self, folder: &Folder) -> io::Result<()> {
        let flush_contents = || Call::Flush.on(&self.path, || self.file.sync_data());
        if self.flushed_bytes > 0 {
            return flush_contents();
        }
        thread::scope(|scope| {
            let helper = thread::Builder::new().spawn_scoped(scope, flush_contents);
            let name = folder.sync();
            let contents = match helper {
                Ok(helper) => helper.join().expect("a flush does not panic"),
                Err(_) => flush_contents(),
            };
            contents.and(name)
        })
    }

    /// Says how many frames it has made.
    fn seal(&mut self, batch: &Batch, out: &mut Vec<u8>) -> u64 {
        let (mut frames, mut done) = (0, 0);
        // `write` says whether its frame is the last.
        let mut seal = |write: &mut dyn FnMut(&mut Vec<u8>) -> bool| {
            let write = |out: &mut Vec<u8>| Place { is_first: frames == 0, is_last: write(out) };
            self.cipher.seal_frame(write, self.tail_offset, out, |frame| self.contents.add(frame));
            frames += 1;
        };
        for index in 0..=batch.frames.len() {
            let encoded = batch.frames.get(index);
            let after = encoded.map_or(batch.items.len(), |it| it.0);
            let mut items = by_shard(&batch.items[std::mem::replace(&mut done, after)..after]);
            while items.peek().is_some() {
                seal(&mut |out| {
                    write_frame(&mut items, out);
                    items.peek().is_none() && encoded.is_none()
                });
            }
            if let Some((_, frame)) = encoded {
                seal(&mut |out| {
                    out.extend_from_slice(frame);
                    index + 1 == batch.frames.len() && after == batch.items.len()
                });
            }
        }
        frames
    }

    /// Writes the frames that `seal` adds, and does not flush them.
    fn append<T>(
        &mut self,
        Buffer(buffer): &mut Buffer,
        seal: impl FnOnce(&mut Self, &mut Vec<u8>) -> T,
    ) -> io::Result<T> {
        buffer.clear();
        buffer.extend(&self.tail);
        let sealed = seal(self, buffer);

        let whole_blocks = buffer.len() - buffer.len() % BLOCK_BYTES;
        let tail = buffer[whole_blocks..].to_vec();
        let mut length = buffer.len().next_multiple_of(BLOCK_BYTES);
        if length <= SMALL_WRITE_BYTES && self.tail_offset + length as u64 > self.file_bytes {
            length = length.max(ZEROS_AHEAD_BYTES);
        }
        let bytes = align(buffer, length);
        or_through_cache(&self.file, || {
            Call::Write.on(&self.path, || self.file.write_all_at(bytes, self.tail_offset))
        })?;

        self.file_bytes = self.file_bytes.max(self.tail_offset + length as u64);
        self.tail_offset += whole_blocks as u64;
        self.tail = tail;
        Ok(sealed)
    }

    /// How much of the file holds frames.
    pub fn used_bytes(&self) -> u64 {
        self.tail_offset + self.tail.len() as u64
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// Gives `None`, and leaves no file behind, if nothing was ever flushed.
    pub fn close(self) -> Option<Closed> {
        if self.flushed_bytes == 0 && remove(&self.path).is_ok() {
            return None;
        }
        let is_flushed = !self.has_failed || self.cut_off_failed_write().is_ok();
        let bytes = self.file.metadata().map_or(self.file_bytes, |metadata| metadata.len());
        let contents = Contents { frames: self.flushed_frames, ..self.contents }.into();
        let closed = Closed::new(self.path, self.header, bytes);
        Some(Closed { id: Some(self.id), contents, is_flushed, ..closed })
    }

    /// Otherwise nobody could say whether the next start will find it.
    fn cut_off_failed_write(&self) -> io::Result<()> {
        Call::Truncate.on(&self.path, || self.file.set_len(self.flushed_bytes))?;
        Call::Flush.on(&self.path, || self.file.sync_data())
    }
}

/// Pads the buffer's contents with zeros to `length`, and moves them to a block boundary.
fn align(buffer: &mut Vec<u8>, length: usize) -> &[u8] {
    buffer.resize(length + BLOCK_BYTES, 0);
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    buffer.copy_within(..length, start);
    &buffer[start..][..length]
}
