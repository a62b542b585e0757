//! The segment that is being written, and how to make one flush cheap.
//!
//! A flush that grows a file must also write the file's metadata. So a small write that reaches
//! the end lays down zeros ahead of itself, and the next ones only overwrite. Writes bypass the
//! page cache where the file system allows it. `journal/storage.md` has the measurements.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use crate::catalog::{Closed, Contents};
use crate::folder::{FileId, remove};
use crate::format::{Cipher, FORMAT_VERSION, Header};
use crate::queue::Batch;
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
    /// The length of the file, and the frames in it, as of the last flush.
    file_bytes: u64,
    flushed_frames: u64,
    /// With those of a write that failed, which the file may hold all the same.
    contents: Contents,
}

/// Memory for a write, kept from one to the next.
#[derive(Default)]
pub(crate) struct Buffer(Vec<u8>);

impl OpenSegment {
    pub fn create(path: PathBuf, header: Header, salt: Salt) -> io::Result<OpenSegment> {
        let (cipher, tail) = Cipher::create(salt, FORMAT_VERSION, &header)?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        // A file system that refuses is written through the page cache, just as safely.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        let id = FileId::of(&file.metadata()?);
        let (tail_offset, file_bytes, flushed_frames, contents) = Default::default();
        Ok(OpenSegment {
            file,
            path,
            id,
            header,
            cipher,
            tail,
            tail_offset,
            file_bytes,
            flushed_frames,
            contents,
        })
    }

    /// Seals, writes and flushes. After an error the segment must be closed, not written again:
    /// that would reuse a nonce, and a second flush may claim success for pages that were lost.
    pub fn write(&mut self, folder: &Folder, batch: &Batch, buffer: &mut Buffer) -> io::Result<()> {
        let buffer = &mut buffer.0;
        buffer.clear();
        buffer.extend(&self.tail);
        let (cipher, offset, mut done) = (&self.cipher, self.tail_offset, 0);
        let mut count = |frame: &[u8]| self.contents.add(frame);
        for &(after, ref frame) in &batch.frames {
            cipher.seal_frames(&batch.items[done..after], offset, buffer, &mut count);
            cipher.seal_frame(|out| out.extend_from_slice(frame), offset, buffer, &mut count);
            done = after;
        }
        cipher.seal_frames(&batch.items[done..], offset, buffer, count);

        let whole_blocks = buffer.len() - buffer.len() % BLOCK_BYTES;
        let tail = buffer[whole_blocks..].to_vec();
        let mut length = buffer.len().next_multiple_of(BLOCK_BYTES);
        if length <= SMALL_WRITE_BYTES && self.tail_offset + length as u64 > self.file_bytes {
            length = length.max(ZEROS_AHEAD_BYTES);
        }
        self.file.write_all_at(align(buffer, length), self.tail_offset)?;
        self.file.sync_data()?;
        if self.file_bytes == 0 {
            folder.sync()?;
        }
        // Writing to a file that has been deleted or replaced succeeds, but saves nothing.
        if FileId::at(&self.path)? != self.id {
            return Err(io::Error::other("another file has taken the open segment's name"));
        }

        self.file_bytes = self.file_bytes.max(self.tail_offset + length as u64);
        self.flushed_frames = self.contents.frames;
        self.tail_offset += whole_blocks as u64;
        self.tail = tail;
        Ok(())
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
        if self.file_bytes == 0 && remove(&self.path).is_ok() {
            return None;
        }
        // A write that failed may have made the file longer.
        let bytes = self.file.metadata().map_or(self.file_bytes, |metadata| metadata.len());
        let contents = Contents { frames: self.flushed_frames, ..self.contents }.into();
        Some(Closed { id: Some(self.id), contents, ..Closed::new(self.path, self.header, bytes) })
    }
}

/// Pads the buffer's contents with zeros to `length`, and moves them to a block boundary.
fn align(buffer: &mut Vec<u8>, length: usize) -> &[u8] {
    buffer.resize(length + BLOCK_BYTES, 0);
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    buffer.copy_within(..length, start);
    &buffer[start..][..length]
}
