//! The bytes of a segment.
//!
//! ```text
//! segment = header frame* zero*
//! header  = salt[32] sealed(version: u32, count: u64) sealed(manifest_serial: u64, length: u32) sealed(checkpoint?, provisional?, access_version: u64)?
//! frame   = marker[4] length_and_place: u32 sealed(section*)
//! ```
//!
//! Each segment has its own AES-256-GCM key, derived from a random salt, and a nonce is an offset
//! in the file. No segment is continued after a restart or an error, so no rollback can make a
//! nonce repeat. The salt and the first seal must stay the same in every version of the format.
//!
//! The low bits of a number count the segments, and give the order in which they are replayed. The
//! high bits are the serial of a manifest that names every shard which has records in the log so far.
//! Release 0.2 left them 0. The serial has no say in the order, since a node that could not read its
//! earlier segments may write under an older manifest than theirs.

use std::io;
use std::iter::Peekable;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::ShardId;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::section::{FULL_FRAME_BYTES, Item};

/// Earlier formats are read too.
pub const FORMAT_VERSION: u32 = 7;
/// The last that had no sections, stamps or checkpoints.
pub(crate) const LAST_LEGACY_VERSION: u32 = 4;

/// The secret of one node in one cluster.
pub type SealingKey = [u8; 32];

/// Makes each segment's key its own. A salt that repeats would make nonces repeat.
pub type Salt = [u8; SALT_BYTES];

pub(crate) type Number = u128;

/// The start of a segment's salt, by which a checkpoint names it. A copy that takes its place has the same.
pub(crate) type Name = [u8; 8];

/// Each of the header's first two seals has two numbers.
const NUMBERS_BYTES: usize = 4 + 8 + TAG_BYTES;
pub(crate) const MARKER_BYTES: usize = 4;
pub(crate) const FRAME_PREFIX_BYTES: usize = MARKER_BYTES + 4;
/// A reader believes no longer frame.
pub(crate) const MAX_FRAME_BYTES: usize = 2 * FULL_FRAME_BYTES;

/// The part of a segment's number that counts the segments.
const COUNT_BITS: u32 = 64;
const SALT_BYTES: usize = 32;
const TAG_BYTES: usize = 16;

/// Where a frame stands among those that the log flushed together.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub is_first: bool,
    pub is_last: bool,
}

impl Place {
    pub const ALONE: Place = Place { is_first: true, is_last: true };
    /// A place is stored in the top two bits of its frame's length.
    const NOT_FIRST: u32 = 1 << 31;
    const NOT_LAST: u32 = 1 << 30;

    /// Gives the length too.
    pub fn decode(stored: u32) -> (Place, usize) {
        let [is_first, is_last] = [Place::NOT_FIRST, Place::NOT_LAST].map(|bit| stored & bit == 0);
        let place = Place { is_first, is_last };
        (place, (stored ^ place.bits()) as usize)
    }

    fn bits(self) -> u32 {
        let unless = |is_so, bit| if is_so { 0 } else { bit };
        unless(self.is_first, Place::NOT_FIRST) | unless(self.is_last, Place::NOT_LAST)
    }
}

#[derive(Clone)]
pub(crate) struct Header {
    /// The one that seals it.
    pub key: SealingKey,
    pub name: Name,
    pub number: Number,
    /// `None` for a segment of the log.
    pub checkpoint: Option<Arc<Checkpoint>>,
    pub provisional: Option<Provisional>,
    /// The version of a list of users that the node had saved, or 0.
    pub access_version: u64,
}

/// Marks the segments of a run that [has not loaded](crate::provisional) the whole folder.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Provisional {
    /// The run's first count.
    pub run: u64,
    /// In order. There is a list if each unread segment is known to have only one shard.
    pub only_shards: Option<Vec<ShardId>>,
    /// Always 0. An earlier release set it after a salvage, whose unread files are then [kept](crate::kept).
    pub kept_below: u64,
}

/// What a segment of a checkpoint says of itself.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = sort)]
pub(crate) struct Checkpoint {
    pub only_shard: Option<ShardId>,
    /// In order, the shards whose checkpoints end in this segment.
    pub completes: Vec<ShardId>,
    /// The segments whose entries of those shards no longer count. It names them one by one, since an
    /// earlier segment that this node had not loaded may have records that no checkpoint has.
    supersedes: Vec<Name>,
    /// Those of the shards that had recovered from their peers, and so need nothing from a segment that was not
    /// loaded. No earlier segment counts for them, except those in `builds_on`.
    pub recovered: Vec<ShardId>,
    /// The shards whose provisional entries count, besides those that it completes.
    pub commits: Vec<ShardId>,
    builds_on: Vec<Name>,
}

impl Provisional {
    pub fn covers(&self, shard: ShardId) -> bool {
        self.only_shards.as_ref().is_none_or(|it| it.binary_search(&shard).is_ok())
    }
}

impl Checkpoint {
    pub fn new(
        only_shard: Option<ShardId>,
        completes: Vec<ShardId>,
        supersedes: Vec<Name>,
    ) -> Checkpoint {
        let mut checkpoint =
            Checkpoint { only_shard, completes, supersedes, ..Checkpoint::default() };
        checkpoint.sort();
        checkpoint
    }

    pub fn commit(commits: Vec<ShardId>, builds_on: Vec<Name>) -> Checkpoint {
        let recovered = commits.clone();
        let mut commit = Checkpoint { commits, recovered, builds_on, ..Checkpoint::default() };
        commit.sort();
        commit
    }

    pub fn only_of(&self, is_kept: impl Fn(&ShardId) -> bool) -> Checkpoint {
        let mut rest = self.clone();
        for shards in [&mut rest.completes, &mut rest.recovered, &mut rest.commits] {
            shards.retain(&is_kept);
        }
        rest
    }

    pub fn builds_on(&self, name: Name) -> bool {
        self.builds_on.binary_search(&name).is_ok()
    }

    pub fn supersedes(&self, name: Name) -> bool {
        self.supersedes
            .binary_search_by_key(&u64::from_le_bytes(name), |&it| u64::from_le_bytes(it))
            .is_ok()
    }

    fn sort(&mut self) {
        self.builds_on.sort_unstable();
        self.supersedes.sort_unstable_by_key(|&it| u64::from_le_bytes(it));
    }
}

impl Header {
    pub fn new(
        key: SealingKey,
        salt: &Salt,
        number: Number,
        checkpoint: Option<Arc<Checkpoint>>,
    ) -> Header {
        let name = *salt.first_chunk().expect("a salt is longer");
        Header { key, name, number, checkpoint, provisional: None, access_version: 0 }
    }
}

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
    /// Authentic, but not that of the segment that had this path.
    Replaced,
}

/// Seals and opens the frames of one segment.
pub(crate) struct Cipher {
    key: LessSafeKey,
    /// Begins every frame, so that a reader can find the next one after damage.
    pub marker: [u8; MARKER_BYTES],
}

impl Cipher {
    /// Starts a new segment: its cipher, and the bytes of its header.
    pub fn create(salt: Salt, version: u32, header: &Header) -> io::Result<(Cipher, Vec<u8>)> {
        let (cipher, mut out) = (Cipher::derive(&header.key, &salt), salt.to_vec());
        (version, count_of(header.number)).serialize(&mut out)?;
        cipher.seal(0, Place::ALONE, &mut out, SALT_BYTES);
        let rest = match (header.checkpoint.as_deref(), &header.provisional, header.access_version)
        {
            (None, None, 0) => None,
            rest => Some(borsh::to_vec(&rest)?),
        };
        let length = rest.as_ref().map_or(0, |it| (it.len() + TAG_BYTES) as u32);
        for plain in [borsh::to_vec(&(manifest_serial(header.number), length))?].iter().chain(&rest)
        {
            let from = out.len();
            out.extend(plain);
            cipher.seal(from as u64, Place::ALONE, &mut out, from);
        }
        Ok((cipher, out))
    }

    /// Opens an existing segment: its cipher, its version, its header, and where that ends.
    pub fn from_header(
        keys: &[SealingKey],
        source: &mut impl io::Read,
    ) -> Result<(Cipher, u32, Header, u64), BadHeader> {
        let mut read = |length| {
            let mut bytes = vec![0; length];
            source.read_exact(&mut bytes).map(|()| bytes).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => BadHeader::Short,
                _ => BadHeader::Unreadable,
            })
        };
        let first = read(SALT_BYTES + NUMBERS_BYTES)?;
        let mut end = first.len() as u64;
        let (salt, sealed) = first.split_first_chunk().expect("it begins with the salt");
        let open = |&key| {
            let cipher = Cipher::derive(&key, salt);
            let numbers: (u32, u64) = cipher.open_as(0, &mut sealed.to_vec(), &[]).ok()?;
            Some((key, cipher, numbers))
        };
        let (key, cipher, (version, count)) =
            keys.iter().find_map(open).ok_or(BadHeader::Foreign)?;
        let header = match version {
            1..=LAST_LEGACY_VERSION => Header::new(key, salt, crate::legacy::number(count), None),
            5..=FORMAT_VERSION => {
                let (serial, length): (u64, u32) =
                    cipher.open_as(end, &mut read(NUMBERS_BYTES)?, &[])?;
                end += NUMBERS_BYTES as u64;
                let (checkpoint, provisional, access_version) = match (version, length as usize) {
                    (_, 0) => (None, None, 0),
                    // It has only a checkpoint, which lacks the last three lists.
                    (5, length) => {
                        (Some(cipher.open_as(end, &mut read(length)?, &[0; 12])?), None, 0)
                    }
                    (_, length) => cipher.open_as(end, &mut read(length)?, &[])?,
                };
                end += u64::from(length);
                let number = first_number_under(serial) | Number::from(count);
                let header = Header::new(key, salt, number, checkpoint.map(Arc::new));
                Header { provisional, access_version, ..header }
            }
            _ => return Err(BadHeader::Version(version)),
        };
        Ok((cipher, version, header, end))
    }

    /// Adds a frame to `out`, whose first byte belongs at `offset` in the file. `write` adds its sections, and
    /// `inspect` sees them before they are sealed.
    pub fn seal_frame(
        &self,
        write: impl FnOnce(&mut Vec<u8>) -> Place,
        offset: u64,
        out: &mut Vec<u8>,
        inspect: impl FnOnce(&[u8]),
    ) {
        let frame = out.len();
        let body = frame + FRAME_PREFIX_BYTES;
        out.extend(self.marker);
        out.resize(body, 0);
        let place = write(out);
        inspect(&out[body..]);
        self.seal(offset + frame as u64, place, out, body);
        let length = (out.len() - body) as u32 | place.bits();
        out[frame + MARKER_BYTES..body].copy_from_slice(&length.to_le_bytes());
    }

    /// Decodes what is sealed, as if `rest` came after it.
    fn open_as<T: BorshDeserialize>(
        &self,
        offset: u64,
        sealed: &mut [u8],
        rest: &[u8],
    ) -> Result<T, BadHeader> {
        self.open(offset, Place::ALONE, sealed)
            .and_then(|it| borsh::from_slice(&[it, rest].concat()).ok())
            .ok_or(BadHeader::Foreign)
    }

    /// Decrypts, in place, the body of the frame that begins at `offset`.
    pub fn open<'a>(&self, offset: u64, place: Place, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        self.key.open_in_place(nonce(offset, place), Aad::empty(), sealed).ok().map(|plain| &*plain)
    }

    fn seal(&self, offset: u64, place: Place, out: &mut Vec<u8>, from: usize) {
        let nonce = nonce(offset, place);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut out[from..]);
        out.extend(tag.expect("a frame is far below the cipher's limit").as_ref());
    }

    fn derive(key: &SealingKey, salt: &Salt) -> Cipher {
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

/// Entries of different shards may be replayed in any order.
pub(crate) fn by_shard(items: &[Item]) -> Peekable<impl Iterator<Item = &Item>> {
    let mut sorted = Vec::from_iter(items.iter().map(|item| (item.0, item)));
    sorted.sort_by_key(|&(shard, _)| shard);
    sorted.into_iter().map(|(_, item)| item).peekable()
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

fn nonce(offset: u64, place: Place) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    bytes[8..].copy_from_slice(&place.bits().to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Sealed with a key of ones.
    pub fn segment_of(version: u32, items: &[Item]) -> Vec<u8> {
        let header = Header::new([1; 32], &[0; 32], 0, None);
        let (cipher, mut bytes) = Cipher::create([0; 32], version, &header).unwrap();
        let write = |out: &mut Vec<u8>| {
            crate::section::write_frame(&mut by_shard(items), out);
            Place::ALONE
        };
        cipher.seal_frame(write, 0, &mut bytes, |_| ());
        bytes
    }
}
