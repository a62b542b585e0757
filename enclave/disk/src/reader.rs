//! Reads a segment frame by frame, in bounded time and memory, stepping over damage.

use std::io::{ErrorKind, Read};

use borsh::BorshDeserialize;
use pawl_core::{Entry, ShardId};

use crate::format::{BadHeader, Cipher, FRAME_PREFIX_BYTES, Header, MARKER_BYTES, MAX_FRAME_BYTES};
use crate::section::decode_frame;
use crate::{FORMAT_VERSION, SealingKey, legacy};

const READ_BYTES: usize = 256 << 10;
/// A reader looks no further than this for the next frame, since a file may be endless.
const MAX_GAP_BYTES: u64 = 32 << 20;
/// Markers are visible, so a host could fill a file with them and have each one decrypted.
const MAX_BAD_FRAMES: u32 = 1024;

/// Every entry that can be salvaged from the bytes of one segment file.
pub fn decode_segment(key: &SealingKey, bytes: &[u8]) -> Vec<(ShardId, Entry)> {
    let (mut reader, mut items) = (Reader::new(&[*key], bytes).ok(), Vec::new());
    while let Some(frame) = reader.as_mut().and_then(Reader::next_frame) {
        items.extend(decode_frame(frame));
    }
    items
}

pub(crate) struct Reader<R> {
    pub header: Header,
    version: u32,
    /// Bad bytes came before an intact frame.
    pub is_damaged: bool,
    /// The disk refused a read, so the file may hold more than was found.
    pub has_failed: bool,
    /// Bad bytes came after the last intact frame so far.
    pub is_torn: bool,
    cipher: Cipher,
    source: R,
    window: Vec<u8>,
    /// How much of the window is behind us, and where in the file that is.
    used: usize,
    offset: u64,
    /// Frames are opened in a copy: a failure wipes it, and a bad length may span good frames.
    scratch: Vec<u8>,
    bad_frames: u32,
}

impl<R: Read> Reader<R> {
    pub fn new(keys: &[SealingKey], mut source: R) -> Result<Reader<R>, BadHeader> {
        let (cipher, version, header, offset) = Cipher::from_header(keys, &mut source)?;
        Ok(Reader {
            header,
            version,
            is_damaged: false,
            has_failed: false,
            is_torn: false,
            cipher,
            source,
            window: Vec::new(),
            used: 0,
            offset,
            scratch: Vec::new(),
            bad_frames: 0,
        })
    }

    /// The sections of the next intact frame.
    pub fn next_frame(&mut self) -> Option<&[u8]> {
        let expected = self.offset;
        while self.bad_frames < MAX_BAD_FRAMES {
            self.seek_marker(expected + MAX_GAP_BYTES)?;
            let found = self.offset;
            if self.open_frame().is_some() {
                self.is_damaged |= found != expected;
                self.is_torn = false;
                return Some(&self.scratch);
            }
            self.bad_frames += 1;
            self.is_torn = true;
            self.advance(1);
        }
        None
    }

    /// How far into the file it has come.
    pub fn offset(&self) -> u64 {
        self.offset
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

    fn seek_marker(&mut self, until: u64) -> Option<()> {
        while self.offset < until {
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
        self.is_damaged = true;
        None
    }

    /// Opens the frame whose marker comes next, and moves past it if it is intact.
    fn open_frame(&mut self) -> Option<()> {
        self.fill(FRAME_PREFIX_BYTES)?;
        let length = u32::deserialize(&mut &self.window[self.used + MARKER_BYTES..]).ok()? as usize;
        if length > MAX_FRAME_BYTES {
            return None;
        }
        self.fill(FRAME_PREFIX_BYTES + length)?;
        self.scratch.clear();
        self.scratch.extend(&self.window[self.used + FRAME_PREFIX_BYTES..][..length]);
        let plain = self.cipher.open(self.offset, &mut self.scratch)?.len();
        self.scratch.truncate(plain);
        if self.version != FORMAT_VERSION {
            self.scratch = legacy::convert_frame(&self.scratch)?;
        }
        self.advance(FRAME_PREFIX_BYTES + length);
        Some(())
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
        let bytes = crate::format::tests::segment_of(FORMAT_VERSION, std::slice::from_ref(&item));
        let mut reader = Reader::new(&[[1; 32]], Trickle(&bytes)).unwrap();
        assert_eq!(Vec::from_iter(decode_frame(reader.next_frame().unwrap())), [item]);
        assert!(reader.next_frame().is_none() && reader.has_failed);
    }
}
