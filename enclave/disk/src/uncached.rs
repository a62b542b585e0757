//! Reads and writes a file past the page cache.
//!
//! The log is written that way, so a load never finds it there. To bring it in would cost the kernel a new page
//! and a copy for bytes that are read once. `journal/large-recoveries.md` has the measurements.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;

/// Direct reads must be aligned to this, in the file and in memory.
const BLOCK_BYTES: usize = 4096;
const READ_BYTES: usize = 512 << 10;

/// A file system that refuses is used through the page cache, just as safely.
pub(crate) fn bypass_cache(_file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(_file, rustix::fs::OFlags::DIRECT);
}

/// A file system may also refuse only the call, as when it wants larger blocks, or when the last call ended
/// within one.
pub(crate) fn or_through_cache<T>(
    file: &File,
    mut call: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    match call() {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::empty())?;
            call()
        }
        outcome => outcome,
    }
}

pub(crate) struct Uncached {
    file: File,
    buffer: Vec<u8>,
    /// The part of that which has yet to be given.
    unread: Range<usize>,
}

impl Uncached {
    pub fn new(file: File) -> Uncached {
        bypass_cache(&file);
        Uncached { file, buffer: vec![0; READ_BYTES + BLOCK_BYTES], unread: 0..0 }
    }
}

impl Read for Uncached {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            let start = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
            let aligned = &mut self.buffer[start..][..READ_BYTES];
            let length = or_through_cache(&self.file, || (&self.file).read(aligned))?;
            self.unread = start..start + length;
        }
        let length = (&self.buffer[self.unread.clone()]).read(into)?;
        self.unread.start += length;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Seek, SeekFrom, Write};

    use super::*;

    #[test]
    fn a_file_of_any_length_is_read_whole_from_any_offset() {
        for (length, from) in [(0, 0), (1, 0), (READ_BYTES, 0), (2 * READ_BYTES + 5, 0), (9000, 7)]
        {
            let bytes = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            let (mut file, mut found) = (tempfile::tempfile().unwrap(), Vec::new());
            file.write_all(&bytes).unwrap();
            file.seek(SeekFrom::Start(from as u64)).unwrap();
            Uncached::new(file).read_to_end(&mut found).unwrap();
            assert!(found == bytes[from..]);
        }
    }
}
