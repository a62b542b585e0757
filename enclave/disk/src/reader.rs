//! Reads a segment frame by frame, in bounded time and memory, stepping over damage.

use std::io::{ErrorKind, Read, Take};

use borsh::BorshDeserialize;
use pawl_core::{Entry, RecordReader, ShardId};

use crate::format::{
    BadHeader, Cipher, FRAME_PREFIX_BYTES, HEADER_BYTES, Item, MARKER_BYTES, MAX_FRAME_BYTES,
    MAX_SEGMENT_BYTES, Number, SERIAL_BYTES, first_number_under, read_item,
};
use crate::{FORMAT_VERSION, SealingKey, legacy};

const READ_BYTES: usize = 256 << 10;
/// Markers are visible, so a host could fill a file with them and have each one decrypted.
const MAX_BAD_FRAMES: u32 = 1024;

/// Every entry that can be salvaged from the bytes of one segment file.
pub fn decode_segment(key: &SealingKey, bytes: &[u8]) -> Vec<(ShardId, Entry)> {
    Reader::new(key, bytes).into_iter().flatten().flatten().collect()
}

/// Yields the entries of each intact frame.
pub(crate) struct Reader<R> {
    pub number: Number,
    version: u32,
    /// Bad bytes came before an intact frame.
    pub is_damaged: bool,
    /// The disk refused a read, so the file may hold more than was found.
    pub has_failed: bool,
    /// Bad bytes came after the last intact frame so far.
    pub is_torn: bool,
    cipher: Cipher,
    source: Take<R>,
    window: Vec<u8>,
    /// How much of the window is behind us, and where in the file that is.
    used: usize,
    offset: u64,
    /// Frames are opened in a copy: a failure wipes it, and a bad length may span good frames.
    scratch: Vec<u8>,
    bad_frames: u32,
}

impl<R: Read> Reader<R> {
    pub fn new(key: &SealingKey, mut source: R) -> Result<Reader<R>, BadHeader> {
        let mut header = [0; HEADER_BYTES];
        let mut read = |into: &mut [u8]| {
            source.read_exact(into).map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof => BadHeader::Short,
                _ => BadHeader::Unreadable,
            })
        };
        read(&mut header)?;
        let (cipher, version, count) = Cipher::from_header(key, header)?;
        let (mut number, mut offset) = (legacy::number(count), HEADER_BYTES as u64);
        if version == FORMAT_VERSION {
            let mut sealed = [0; SERIAL_BYTES];
            read(&mut sealed)?;
            let serial = cipher.open(offset, &mut sealed).and_then(|it| borsh::from_slice(it).ok());
            number = first_number_under(serial.ok_or(BadHeader::Foreign)?) | Number::from(count);
            offset += SERIAL_BYTES as u64;
        }
        Ok(Reader {
            number,
            version,
            is_damaged: false,
            has_failed: false,
            is_torn: false,
            cipher,
            source: source.take(MAX_SEGMENT_BYTES),
            window: Vec::new(),
            used: 0,
            offset,
            scratch: Vec::new(),
            bad_frames: 0,
        })
    }

    /// Makes at least `wanted` unused bytes available, unless the file ends first.
    fn fill(&mut self, wanted: usize) -> Option<()> {
        if self.window.len() - self.used < wanted {
            self.window.drain(..self.used);
            self.used = 0;
            let kept = self.window.len();
            self.window.resize(kept + READ_BYTES, 0);
            let mut end = kept;
            // A read may return less than there is.
            while end < wanted {
                match self.source.read(&mut self.window[end..]) {
                    Ok(0) => break,
                    Ok(read) => end += read,
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    Err(_) => {
                        self.has_failed = true;
                        break;
                    }
                }
            }
            self.window.truncate(end);
        }
        (self.window.len() - self.used >= wanted).then_some(())
    }

    fn advance(&mut self, bytes: usize) {
        self.used += bytes;
        self.offset += bytes as u64;
    }

    fn seek_marker(&mut self) -> Option<()> {
        loop {
            let has_more = self.fill(MARKER_BYTES).is_some();
            let rest = &self.window[self.used..];
            let found = memchr::memmem::find(rest, &self.cipher.marker);
            // The window may end in the first part of a marker.
            let undecided = if has_more { MARKER_BYTES - 1 } else { 0 };
            let skipped = found.unwrap_or_else(|| rest.len() - undecided);
            self.is_torn |= rest[..skipped].iter().any(|&byte| byte != 0);
            self.advance(skipped);
            if found.is_some() || !has_more {
                return found.map(drop);
            }
        }
    }

    /// Opens the frame whose marker comes next, and moves past it if it is intact.
    fn open_frame(&mut self) -> Option<Vec<Item>> {
        self.fill(FRAME_PREFIX_BYTES)?;
        let length = u32::deserialize(&mut &self.window[self.used + MARKER_BYTES..]).ok()? as usize;
        if length > MAX_FRAME_BYTES {
            return None;
        }
        self.fill(FRAME_PREFIX_BYTES + length)?;
        self.scratch.clear();
        self.scratch.extend(&self.window[self.used + FRAME_PREFIX_BYTES..][..length]);
        let mut plain = self.cipher.open(self.offset, &mut self.scratch)?;
        let (mut items, mut records) = (Vec::new(), RecordReader::default());
        while !plain.is_empty() {
            items.push(match self.version {
                FORMAT_VERSION => read_item(&mut records, &mut plain)?,
                _ => legacy::read_item(&mut plain)?,
            });
        }
        self.advance(FRAME_PREFIX_BYTES + length);
        Some(items)
    }
}

impl<R: Read> Iterator for Reader<R> {
    type Item = Vec<Item>;

    fn next(&mut self) -> Option<Vec<Item>> {
        let expected = self.offset;
        while self.bad_frames < MAX_BAD_FRAMES {
            self.seek_marker()?;
            let found = self.offset;
            if let Some(items) = self.open_frame() {
                self.is_damaged |= found != expected;
                self.is_torn = false;
                return Some(items);
            }
            self.bad_frames += 1;
            self.is_torn = true;
            self.advance(1);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use pawl_core::{Record, Tag};

    use super::*;

    /// Gives a few bytes at a time, and fails where they end.
    struct Trickle<'a>(&'a [u8]);

    impl Read for Trickle<'_> {
        fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
            if self.0.is_empty() {
                Err(ErrorKind::Other.into())
            } else {
                (&mut self.0).take(7).read(into)
            }
        }
    }

    #[test]
    fn a_short_read_costs_nothing_and_a_failed_one_is_not_taken_for_the_end() {
        let item = (0, Entry::Keep(Record::new(b"key", Tag::MAX, Some(b"value"))));
        let (cipher, mut bytes) = Cipher::create(&[1; 32], [0; 32], FORMAT_VERSION, 0).unwrap();
        cipher.seal_frames(std::slice::from_ref(&item), 0, &mut bytes);
        let mut reader = Reader::new(&[1; 32], Trickle(&bytes)).unwrap();
        assert_eq!(Vec::from_iter(reader.by_ref().flatten()), [item]);
        assert!(reader.has_failed);
    }
}
