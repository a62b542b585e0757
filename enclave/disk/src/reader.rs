//! Reads a segment frame by frame, in bounded time and memory, stepping over damage.
//!
//! A power cut may keep any blocks of the last flush. Its frames therefore count only if all are intact, or the
//! stamp in a later one would count records that are missing. Any frame of a later flush proves that this one
//! ended, so what is missing then is damage, and the rest counts.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read};

use borsh::BorshDeserialize;
use pawl_core::{Entry, ShardId};

use crate::format::{
    BadHeader, Cipher, FRAME_PREFIX_BYTES, Header, LAST_LEGACY_VERSION, MARKER_BYTES,
    MAX_FRAME_BYTES, Place,
};
use crate::section::decode_frame;
use crate::{SealingKey, legacy};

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
    /// There are bad bytes in a flush that is known to have ended.
    pub is_damaged: bool,
    /// The disk refused a read, so the file may hold more than was found.
    pub has_failed: bool,
    /// The last flush so far is not all there.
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
    /// Opened frames that have yet to be given, of which the first so many are known to count.
    held: VecDeque<Vec<u8>>,
    counting: usize,
    /// Of the flush of the last frame that was opened.
    flush_has_gap: bool,
    flush_has_ended: bool,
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
            held: VecDeque::new(),
            counting: 0,
            flush_has_gap: false,
            flush_has_ended: true,
        })
    }

    /// The sections of the next frame that counts.
    pub fn next_frame(&mut self) -> Option<&[u8]> {
        while self.counting == 0 {
            let Some((place, follows_gap)) = self.find_frame() else {
                self.is_torn |= !self.held.is_empty();
                return None;
            };
            self.hold(place, follows_gap);
        }
        self.counting -= 1;
        self.scratch = self.held.pop_front()?;
        Some(&self.scratch)
    }

    /// Takes the frame that has just been opened.
    fn hold(&mut self, place: Place, follows_gap: bool) {
        if place.is_first || self.flush_has_ended {
            self.is_damaged |= self.flush_has_gap || (place.is_first && follows_gap);
            (self.counting, self.flush_has_gap) = (self.held.len(), false);
        }
        self.flush_has_gap |= follows_gap && !place.is_first;
        self.flush_has_ended = place.is_last;
        if !self.scratch.is_empty() {
            self.held.push_back(std::mem::take(&mut self.scratch));
        }
        if self.flush_has_ended && !self.flush_has_gap {
            self.counting = self.held.len();
        }
    }

    /// Opens the next intact frame, and says whether anything was skipped to reach it.
    fn find_frame(&mut self) -> Option<(Place, bool)> {
        let expected = self.offset;
        while self.bad_frames < MAX_BAD_FRAMES {
            self.seek_marker(expected + MAX_GAP_BYTES)?;
            let found = self.offset;
            if let Some(place) = self.open_frame() {
                self.is_torn = false;
                return Some((place, found != expected));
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
    fn open_frame(&mut self) -> Option<Place> {
        self.fill(FRAME_PREFIX_BYTES)?;
        let stored = u32::deserialize(&mut &self.window[self.used + MARKER_BYTES..]).ok()?;
        let (place, length) = Place::decode(stored);
        if length > MAX_FRAME_BYTES {
            return None;
        }
        self.fill(FRAME_PREFIX_BYTES + length)?;
        self.scratch.clear();
        self.scratch.extend(&self.window[self.used + FRAME_PREFIX_BYTES..][..length]);
        let plain = self.cipher.open(self.offset, place, &mut self.scratch)?.len();
        self.scratch.truncate(plain);
        if self.version <= LAST_LEGACY_VERSION {
            self.scratch = legacy::convert_frame(&self.scratch)?;
        }
        self.advance(FRAME_PREFIX_BYTES + length);
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use pawl_core::{Record, Tag};

    use super::*;
    use crate::FORMAT_VERSION;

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
