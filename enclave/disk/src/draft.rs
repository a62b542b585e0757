//! The file of a whole segment, which is written a step at a time and gets its name only once it is flushed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::calls::Call;
use crate::catalog::Contents;
use crate::folder::{FileId, create};
use crate::format::{Cipher, Place, by_shard};
use crate::pace::Pace;
use crate::section::{Item, write_frame};
use crate::segment::BLOCK_BYTES;

pub(crate) struct Draft {
    file: File,
    path: PathBuf,
    cipher: Cipher,
    pace: Pace,
    /// What is not written yet, and where it belongs.
    sealed: Vec<u8>,
    offset: u64,
    contents: Contents,
}

impl Draft {
    pub fn create(path: &Path, cipher: Cipher, header: Vec<u8>, pace: Pace) -> io::Result<Draft> {
        let (file, path, contents) = (create(path)?, path.to_owned(), Contents::default());
        Ok(Draft { file, path, cipher, pace, sealed: header, offset: 0, contents })
    }

    pub fn add(&mut self, items: &[Item]) -> io::Result<()> {
        let mut items = by_shard(items);
        while items.peek().is_some() {
            let count = |frame: &[u8]| self.contents.add(frame);
            let write = |out: &mut Vec<u8>| {
                write_frame(&mut items, out);
                Place::ALONE
            };
            self.cipher.seal_frame(write, self.offset, &mut self.sealed, count);
            if self.sealed.len() as u64 >= self.pace.full_step_bytes() {
                let whole_blocks = self.sealed.len() - self.sealed.len() % BLOCK_BYTES;
                self.write(whole_blocks)?;
                if self.pace.is_gentle() {
                    begin_writeback(&self.file);
                } else {
                    self.flush()?;
                }
                self.pace.advance(whole_blocks as u64);
            }
        }
        Ok(())
    }

    /// Gives the file's identity, its length and what it holds.
    pub fn finish(mut self) -> io::Result<(FileId, u64, Contents)> {
        self.write(self.sealed.len())?;
        self.flush()?;
        Ok((FileId::of(&self.file.metadata()?), self.offset, self.contents))
    }

    fn flush(&self) -> io::Result<()> {
        Call::Flush.on(&self.path, || self.file.sync_data())
    }

    fn write(&mut self, length: usize) -> io::Result<()> {
        Call::Write
            .on(&self.path, || self.file.write_all_at(&self.sealed[..length], self.offset))?;
        self.sealed.drain(..length);
        self.offset += length as u64;
        Ok(())
    }
}

/// Or the page cache would hand the disk all the steps at once. Any error shows when the file is flushed.
/// Neither the standard library nor `rustix` has this call.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn begin_writeback(file: &File) {
    use std::os::fd::AsRawFd;
    // SAFETY: The call takes no pointer, and the file stays open until it returns.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

#[cfg(not(target_os = "linux"))]
fn begin_writeback(_: &File) {}
