//! The bytes of a segment.
//!
//! ```text
//! segment = header frame* zero*
//! header  = salt[32] sealed(version: u32, count: u64) sealed(manifest_serial: u64)
//! frame   = marker[4] length: u32 sealed((shard: u16, entry)*)
//! ```
//!
//! Each segment has its own AES-256-GCM key, derived from a random salt, and a nonce is an offset
//! in the file. No segment is continued after a restart or an error, so no rollback can make a
//! nonce repeat. The header must stay the same in every version of the format.
//!
//! The low bits of a number count the segments, and give the order in which they are replayed. The
//! high bits are the serial of a manifest that names every shard which has records in the log so far.
//! Release 0.2 left them 0. The serial has no say in the order, since a node that could not read its
//! earlier segments may write under an older manifest than theirs.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Entry, Key, RecordReader, RecordWriter, ShardId};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// Earlier formats are read too.
pub const FORMAT_VERSION: u32 = 5;

/// The secret of one node in one cluster.
pub type SealingKey = [u8; 32];

/// Makes each segment's key its own. A salt that repeats would make nonces repeat.
pub type Salt = [u8; SALT_BYTES];

pub(crate) type Number = u128;

pub(crate) const SERIAL_BYTES: usize = 8 + TAG_BYTES;

pub(crate) type Item = (ShardId, Entry);

pub(crate) const HEADER_BYTES: usize = SALT_BYTES + 4 + 8 + TAG_BYTES;
pub(crate) const MARKER_BYTES: usize = 4;
pub(crate) const FRAME_PREFIX_BYTES: usize = MARKER_BYTES + 4;
/// What a `Keep` takes on disk beyond its record: the shard, the kind and the length.
pub(crate) const ITEM_OVERHEAD_BYTES: usize = 5;
/// A reader believes no longer frame, and looks no further into a file.
pub(crate) const MAX_FRAME_BYTES: usize = 2 * FULL_FRAME_BYTES;
pub(crate) const MAX_SEGMENT_BYTES: u64 = 32 << 20;

/// A frame ends once it has this much, which is also the most that one bad byte can cost.
const FULL_FRAME_BYTES: usize = 64 << 10;
/// The part of a segment's number that counts the segments.
const COUNT_BITS: u32 = 64;
const SALT_BYTES: usize = 32;
const TAG_BYTES: usize = 16;

/// Why a header does not open.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum BadHeader {
    /// The file ends before the header does.
    Short,
    /// The disk refused to open or read it.
    Unreadable,
    /// Sealed with another key, or damaged: the two look alike.
    Foreign,
    /// Authentic, but of another format.
    Version(u32),
}

/// Seals and opens the frames of one segment.
pub(crate) struct Cipher {
    key: LessSafeKey,
    /// Begins every frame, so that a reader can find the next one after damage.
    pub marker: [u8; MARKER_BYTES],
}

impl Cipher {
    /// Starts a new segment: its cipher, and its header.
    pub fn create(
        key: &SealingKey,
        salt: Salt,
        version: u32,
        number: Number,
    ) -> io::Result<(Cipher, Vec<u8>)> {
        let mut header = salt.to_vec();
        let cipher = Cipher::derive(key, &header);
        (version, count_of(number)).serialize(&mut header)?;
        cipher.seal(0, &mut header, SALT_BYTES);
        manifest_serial(number).serialize(&mut header)?;
        cipher.seal(HEADER_BYTES as u64, &mut header, HEADER_BYTES);
        Ok((cipher, header))
    }

    /// Opens an existing segment: its cipher, and its number.
    pub fn from_header(
        key: &SealingKey,
        mut header: [u8; HEADER_BYTES],
    ) -> Result<(Cipher, u32, u64), BadHeader> {
        let (salt, sealed) = header.split_at_mut(SALT_BYTES);
        let cipher = Cipher::derive(key, salt);
        match cipher.open(0, sealed).and_then(|plain| borsh::from_slice(plain).ok()) {
            Some((version @ 1..=FORMAT_VERSION, number)) => Ok((cipher, version, number)),
            Some((version, _)) => Err(BadHeader::Version(version)),
            None => Err(BadHeader::Foreign),
        }
    }

    /// Adds frames that hold `items` to `out`, whose first byte belongs at `offset` in the file.
    pub fn seal_frames(&self, items: &[Item], offset: u64, out: &mut Vec<u8>) {
        let mut items = items.iter().peekable();
        while items.peek().is_some() {
            let frame = out.len();
            let body = frame + FRAME_PREFIX_BYTES;
            out.extend(self.marker);
            out.resize(body, 0);
            let mut records = RecordWriter::default();
            while let Some(item) = items.next_if(|_| out.len() - body < FULL_FRAME_BYTES) {
                write_item(item, &mut records, out).expect("a vector takes every write");
            }
            self.seal(offset + frame as u64, out, body);
            let length = (out.len() - body) as u32;
            out[frame + MARKER_BYTES..body].copy_from_slice(&length.to_le_bytes());
        }
    }

    /// Decrypts, in place, the body of the frame that begins at `offset`.
    pub fn open<'a>(&self, offset: u64, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        self.key.open_in_place(nonce(offset), Aad::empty(), sealed).ok().map(|plain| &*plain)
    }

    fn seal(&self, offset: u64, out: &mut Vec<u8>, from: usize) {
        let tag =
            self.key.seal_in_place_separate_tag(nonce(offset), Aad::empty(), &mut out[from..]);
        out.extend(tag.expect("a frame is far below the cipher's limit").as_ref());
    }

    fn derive(key: &SealingKey, salt: &[u8]) -> Cipher {
        let mut stream =
            blake3::Hasher::new_keyed(key).update(b"pawl segment").update(salt).finalize_xof();
        let (mut secret, mut marker) = ([0; 32], [0; MARKER_BYTES]);
        stream.fill(&mut secret);
        stream.fill(&mut marker);
        // The zeros after the last frame must never look like a marker.
        marker[0] |= 1;
        let key = UnboundKey::new(&AES_256_GCM, &secret).expect("AES-256 takes 32 bytes");
        Cipher { key: LessSafeKey::new(key), marker }
    }
}

fn write_item(
    (shard, entry): &Item,
    records: &mut RecordWriter,
    out: &mut Vec<u8>,
) -> io::Result<()> {
    match entry {
        Entry::Keep(record) => (shard, 0u8).serialize(out).map(|()| records.write(record, out)),
        Entry::Replace(_, Some(record)) => {
            (shard, 1u8).serialize(out).map(|()| records.write(record, out))
        }
        Entry::Replace(key, None) => (shard, 2u8, key).serialize(out),
        Entry::Clear => (shard, 3u8).serialize(out),
    }
}

pub(crate) fn read_item(records: &mut RecordReader, bytes: &mut &[u8]) -> Option<Item> {
    let (shard, kind) = <(ShardId, u8)>::deserialize(bytes).ok()?;
    let entry = match kind {
        0 => Entry::Keep(records.read(bytes)?),
        1 => records.read(bytes).map(|it| Entry::Replace(Key::new(it.key()), Some(it)))?,
        2 => Entry::Replace(Key::deserialize(bytes).ok()?, None),
        3 => Entry::Clear,
        _ => return None,
    };
    Some((shard, entry))
}

/// The lowest number from `next` on that has at least the serial and the count of `other`.
pub(crate) fn advance(next: Number, other: Number) -> Number {
    let count = count_of(next).max(count_of(other));
    first_number_under(manifest_serial(next).max(manifest_serial(other))) | Number::from(count)
}

pub(crate) fn first_number_under(manifest_serial: u64) -> Number {
    Number::from(manifest_serial) << COUNT_BITS
}

/// What to believe of a number that is not sealed: its count, unless that could use up the counts.
pub(crate) fn unsealed(number: u64) -> Number {
    Some(count_of(crate::legacy::number(number)))
        .filter(|&count| count < 1 << 39)
        .unwrap_or(0)
        .into()
}

pub(crate) fn count_of(number: Number) -> u64 {
    number as u64
}

pub(crate) fn manifest_serial(number: Number) -> u64 {
    (number >> COUNT_BITS) as u64
}

/// What an entry takes on disk, or a few bytes more.
pub(crate) fn size_bytes(entry: &Entry) -> usize {
    match entry {
        Entry::Clear => ITEM_OVERHEAD_BYTES,
        Entry::Keep(record) => ITEM_OVERHEAD_BYTES + record.size_bytes(),
        Entry::Replace(key, record) => {
            2 * ITEM_OVERHEAD_BYTES + key.len() + record.as_ref().map_or(0, |r| r.size_bytes())
        }
    }
}

fn nonce(offset: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
