//! What a register holds: a key, a value or a tombstone, and the tag that orders it.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::io::{self, Read, Write};
use std::iter::repeat_n;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::{Content, Micros};

pub const MAX_KEY_BYTES: usize = 512;
pub const MAX_VALUE_BYTES: usize = 4096;
pub const MAX_HASH_BYTES: usize = 16 << 10;
pub const MAX_VERSION: u64 = i64::MAX as u64;

/// However far the host moves a clock, it leaves most of the counter's range unused.
pub(crate) const HIGHEST_CLOCK: u64 = 1 << 62;

/// The ballot of one of the operator's vouches for a shard. No replica ever serves in epoch 0.
pub type Epoch = u64;

/// Names one password of one user. 0 is the operator, or a password that is not known.
pub type PasswordId = u64;

/// Who wrote a record, and when. It has no part in the order of writes, and two copies of one write
/// may differ in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Authorship {
    pub password: PasswordId,
    /// Since the Unix epoch, by a clock that the host controls. 0 if it is not known.
    pub time: Micros,
}

impl Authorship {
    /// The time as users are shown it. `None` if it is not known.
    pub fn unix_millis(self) -> Option<u64> {
        (self.time > 0).then_some(self.time / 1_000)
    }
}

/// How a value is to be read. A tombstone counts as a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    String,
    Hash,
}

/// Orders the writes of one register. The fields compare in the order written.
///
/// The epoch comes first so that a record which a vouch did not see can never outrank a write
/// made after that vouch, should its disk turn up in a later salvage.
///
/// Its writer's alignment would add a fifth to it, and to every message and task that holds one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshDeserialize)]
#[repr(C, packed(8))]
pub struct Tag {
    pub epoch: Epoch,
    /// Chosen by the client of a versioned write; 0 for a plain one.
    pub version: u64,
    pub counter: u64,
    /// A number that is never drawn twice, so that a register's tag names exactly one record.
    pub writer: u128,
}

impl Tag {
    /// The tag of a register that has never been written.
    pub const NONE: Tag = Tag { epoch: 0, version: 0, counter: 0, writer: 0 };
    pub const MAX: Tag =
        Tag { epoch: Epoch::MAX, version: u64::MAX, counter: u64::MAX, writer: u128::MAX };

    pub fn of_reset(ballot: Epoch, version: u64) -> Tag {
        Tag { epoch: ballot, version, counter: 0, writer: ballot.into() }
    }

    /// Of the bare tag that a redone salvage leaves where two histories disagree. No value ever had it.
    pub fn of_dispute(ballot: Epoch, version: u64) -> Tag {
        Tag { epoch: ballot, version, counter: 0, writer: u128::MAX - 1 }
    }

    pub fn is_disputed(self) -> bool {
        self == Tag::of_dispute(self.epoch, self.version)
    }

    pub fn of(record: Option<&Record>) -> Tag {
        record.map_or(Tag::NONE, Record::tag)
    }

    #[inline]
    pub(crate) fn from_bytes(bytes: &[u8; TAG_BYTES]) -> Tag {
        let [epoch, version, counter, low, high] = words(bytes);
        Tag { epoch, version, counter, writer: u128::from(high) << u64::BITS | u128::from(low) }
    }
}

impl BorshSerialize for Tag {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.epoch, self.version, self.counter, self.writer).serialize(writer)
    }
}

#[inline]
fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    bytes.as_chunks().0.first_chunk().expect("there are enough").map(u64::from_le_bytes)
}

/// A register's name. One of the usual length needs no allocation.
#[derive(Clone)]
pub struct Key(KeyBytes);

const SHORT_KEY_BYTES: usize = 46;

#[derive(Clone)]
enum KeyBytes {
    Short(u8, [u8; SHORT_KEY_BYTES]),
    Long(Box<[u8]>),
}

impl Key {
    /// # Panics
    /// If the key is longer than [`MAX_KEY_BYTES`].
    #[inline]
    pub fn new(bytes: &[u8]) -> Key {
        assert!(bytes.len() <= MAX_KEY_BYTES);
        let mut short = [0; SHORT_KEY_BYTES];
        let Some(room) = short.get_mut(..bytes.len()) else {
            return Key(KeyBytes::Long(bytes.into()));
        };
        room.copy_from_slice(bytes);
        Key(KeyBytes::Short(bytes.len() as u8, short))
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            KeyBytes::Short(length, bytes) => &bytes[..usize::from(*length)],
            KeyBytes::Long(bytes) => bytes,
        }
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Key) -> bool {
        **self == **other
    }
}

impl Eq for Key {}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Key {
    fn cmp(&self, other: &Key) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

/// One write of one register, immutable and cheap to clone.
///
/// It is a single allocation, laid out as it travels: the authorship, the tag, flags, the key's
/// length, the key, the value and, if a salvage has lifted it, the epoch that it came from. If it was
/// lifted before that too, the epoch in which it was written follows.
/// [`RecordWriter`](crate::RecordWriter) gives its stored form.
///
/// Records that differ only in their authorship are equal.
///
/// A *bare tag* is a record without its value: a redone salvage leaves one where two histories
/// disagree, and the notaries of release 0.2 made them. Only a complete record was ever made bare, so each is settled.
#[derive(Clone)]
pub struct Record(Arc<[u8]>);

/// A record taken apart, for the codecs. It goes from a file or a peer into a table without an allocation.
#[derive(Clone)]
pub struct Parts<'a> {
    pub key: &'a [u8],
    pub tag: Tag,
    pub authorship: Authorship,
    pub content: Content,
    pub kind: Kind,
    /// Empty unless the content is a value.
    pub body: &'a [u8],
    pub(crate) origins: Origins,
}

/// A record's epoch before its last lift, and then the one before its first.
pub(crate) type Origins = SmallVec<[Epoch; 2]>;

fn origins_after_lift(last: Epoch, origins: &[Epoch]) -> Origins {
    let first = origins.iter().copied().fold(last, Epoch::min);
    Origins::from_slice(&[last, first][..1 + usize::from(first < last)])
}

const AUTHORSHIP_BYTES: usize = 16;
pub(crate) const TAG_BYTES: usize = 40;
const FLAGS_AT: usize = AUTHORSHIP_BYTES + TAG_BYTES;
const HEADER_BYTES: usize = FLAGS_AT + 3;
const ORIGIN_BYTES: usize = size_of::<Epoch>();

const TOMBSTONE: u8 = 1;
const LIFTED: u8 = 2;
const BARE: u8 = 4;
const LIFTED_AGAIN: u8 = 8;
const HASH: u8 = 16;

impl Record {
    /// A `value` of `None` makes a tombstone.
    ///
    /// # Panics
    /// If the key or the value is over its limit.
    pub fn new(key: &[u8], tag: Tag, value: Option<&[u8]>) -> Record {
        Record::written(key, tag, value, Authorship::default())
    }

    /// As [`Record::new`], with its authorship.
    pub fn written(key: &[u8], tag: Tag, value: Option<&[u8]>, authorship: Authorship) -> Record {
        Parts { authorship, ..Parts::of(key, tag, value) }.assemble()
    }

    /// # Panics
    /// If the key is over its limit, or the encoded fields are over [`MAX_HASH_BYTES`].
    pub fn hash(key: &[u8], tag: Tag, fields: &[u8], authorship: Authorship) -> Record {
        Parts { authorship, kind: Kind::Hash, ..Parts::of(key, tag, Some(fields)) }.assemble()
    }

    pub fn with_authorship(&self, authorship: Authorship) -> Record {
        Parts { authorship, ..self.parts() }.assemble()
    }

    /// What is left of a record with this content when its value is gone. A tombstone has nothing to lose.
    pub fn without_value(key: &[u8], tag: Tag, content: Content) -> Record {
        let content = if content == Content::Value { Content::Bare } else { content };
        Parts { content, ..Parts::of(key, tag, None) }.assemble()
    }

    /// The same write, ranked as if it had been made in `epoch`. Only the salvages of earlier releases did this.
    pub fn lifted(&self, epoch: Epoch) -> Record {
        self.in_epoch(epoch, &origins_after_lift(self.tag().epoch, &self.parts().origins))
    }

    /// Undoes [`Record::lifted`]. `None` if this record is not lifted.
    pub fn lowered(&self) -> Option<Record> {
        let mut origins = self.origins();
        Some(self.in_epoch(origins.next()?, origins.next().as_slice()))
    }

    /// The tag that it would have if no salvage had ever lifted it.
    pub(crate) fn first_tag(&self) -> Tag {
        let tag = self.tag();
        Tag { epoch: self.origins().fold(tag.epoch, Epoch::min), ..tag }
    }

    pub(crate) fn is_lifted(&self) -> bool {
        self.has(LIFTED)
    }

    /// Whether it names two earlier epochs. Release 0.2 would take one of them for part of the value.
    pub fn is_lifted_again(&self) -> bool {
        self.has(LIFTED_AGAIN)
    }

    #[inline]
    pub fn tag(&self) -> Tag {
        Tag::from_bytes(self.0[AUTHORSHIP_BYTES..].first_chunk().expect("it has a header"))
    }

    pub fn authorship(&self) -> Authorship {
        let [password, time] = words(&self.0);
        Authorship { password, time }
    }

    pub fn kind(&self) -> Kind {
        if self.has(HASH) { Kind::Hash } else { Kind::String }
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.0[HEADER_BYTES..self.key_end()]
    }

    /// `None` for a tombstone.
    ///
    /// # Panics
    /// For a bare tag, since either answer would be a wrong one.
    pub fn value(&self) -> Option<&[u8]> {
        assert!(!self.is_bare(), "a bare tag was taken for a record");
        (!self.has(TOMBSTONE)).then(|| self.body())
    }

    #[inline]
    pub fn content(&self) -> Content {
        match (self.has(BARE), self.has(TOMBSTONE)) {
            (true, _) => Content::Bare,
            (false, true) => Content::Tombstone,
            (false, false) => Content::Value,
        }
    }

    pub fn is_bare(&self) -> bool {
        self.has(BARE)
    }

    /// Orders records by their tags, and puts a whole record above its own bare tag.
    #[inline]
    pub fn rank(&self) -> (Tag, bool) {
        (self.tag(), !self.is_bare())
    }

    pub(crate) fn outranks(&self, other: Option<&Record>) -> bool {
        other.is_none_or(|other| self.rank() > other.rank())
    }

    /// The size of the key, the value and the header together.
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    /// As it travels.
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Record> {
        Some(Record(bytes.into())).filter(Record::is_well_formed)
    }

    /// Loads its header and the start of its key.
    pub(crate) fn touch(&self) {
        crate::table::fetch_shared(&*self.0, crate::table::RECORD_BYTES);
    }

    pub(crate) fn size_for(key: &[u8], value: Option<&[u8]>) -> usize {
        HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len)
    }

    /// The epoch before its last lift, and then the one before its first.
    fn origins(&self) -> impl Iterator<Item = Epoch> {
        self.0[self.value_end()..self.0.len()]
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(Epoch::from_le_bytes)
    }

    fn in_epoch(&self, epoch: Epoch, origins: &[Epoch]) -> Record {
        let tag = Tag { epoch, ..self.tag() };
        Parts { tag, origins: origins.into(), ..self.parts() }.assemble()
    }

    #[inline]
    pub fn parts(&self) -> Parts<'_> {
        Parts {
            key: self.key(),
            tag: self.tag(),
            authorship: self.authorship(),
            content: self.content(),
            kind: self.kind(),
            body: self.body(),
            origins: if self.is_lifted() { self.origins().collect() } else { Origins::new() },
        }
    }

    fn body(&self) -> &[u8] {
        &self.0[self.key_end()..self.value_end()]
    }

    fn has(&self, flag: u8) -> bool {
        self.0[FLAGS_AT] & flag != 0
    }

    fn value_end(&self) -> usize {
        let origins = usize::from(self.has(LIFTED)) + usize::from(self.has(LIFTED_AGAIN));
        self.0.len() - origins * ORIGIN_BYTES
    }

    fn key_end(&self) -> usize {
        HEADER_BYTES + usize::from(u16::from_le_bytes([self.0[FLAGS_AT + 1], self.0[FLAGS_AT + 2]]))
    }

    fn is_well_formed(&self) -> bool {
        self.0.len() >= HEADER_BYTES
            && (self.has(LIFTED) || !self.has(LIFTED_AGAIN))
            && self.key_end() <= self.value_end().min(HEADER_BYTES + MAX_KEY_BYTES)
            && self.value_end() - self.key_end() <= self.kind().max_bytes()
            && (self.content() == Content::Value || self.body().is_empty())
    }
}

impl Kind {
    /// The size of the largest value.
    pub const fn max_bytes(self) -> usize {
        match self {
            Kind::String => MAX_VALUE_BYTES,
            Kind::Hash => MAX_HASH_BYTES,
        }
    }
}

impl<'a> Parts<'a> {
    pub(crate) fn of(key: &'a [u8], tag: Tag, value: Option<&'a [u8]>) -> Parts<'a> {
        Parts {
            key,
            tag,
            authorship: Authorship::default(),
            content: value.map_or(Content::Tombstone, |_| Content::Value),
            kind: Kind::String,
            body: value.unwrap_or_default(),
            origins: SmallVec::new(),
        }
    }

    /// Whether they are a record's parts.
    pub(crate) fn is_well_formed(&self) -> bool {
        let limit = if self.content == Content::Value { self.kind.max_bytes() } else { 0 };
        self.key.len() <= MAX_KEY_BYTES && self.body.len() <= limit && self.origins.len() <= 2
    }

    /// As [`Record::rank`].
    pub(crate) fn rank(&self) -> (Tag, bool) {
        (self.tag, self.content != Content::Bare)
    }

    /// As [`Record::size_bytes`].
    pub(crate) fn size_bytes(&self) -> usize {
        Record::size_for(self.key, Some(self.body)) + self.origins.len() * ORIGIN_BYTES
    }

    /// Whether its epoch must have served. A salvage or a reset makes records under a ballot that may
    /// never open: a lift is marked, unless it has been made bare, and a reset names its ballot as the writer.
    pub(crate) fn shows_service(&self) -> bool {
        self.origins.is_empty() && self.content != Content::Bare && { self.tag.writer }
            != self.tag.epoch.into()
    }

    /// # Panics
    /// If the key or the value is over its limit.
    pub fn assemble(&self) -> Record {
        assert!(self.is_well_formed(), "a key or a value is over its limit");
        self.assemble_around(0, [])
    }

    /// With these pieces, of so many bytes in all, at the end of its body.
    #[inline]
    pub(crate) fn assemble_around<'b>(
        &self,
        more_bytes: usize,
        more: impl IntoIterator<Item = &'b [u8]>,
    ) -> Record {
        let mut bytes: Arc<[u8]> = repeat_n(0, self.size_bytes() + more_bytes).collect();
        let mut rest = Arc::get_mut(&mut bytes).expect("not shared yet");
        self.lay_out(more, &mut rest).expect("the size is exact");
        Record(bytes)
    }

    #[inline]
    pub(crate) fn lay_out<'b>(
        &self,
        more: impl IntoIterator<Item = &'b [u8]>,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        let Parts { key, tag, authorship, content, kind, body, ref origins } = *self;
        let content = match content {
            Content::Value => 0,
            Content::Tombstone => TOMBSTONE,
            Content::Bare => BARE,
        };
        let lifts = [0, LIFTED, LIFTED | LIFTED_AGAIN][origins.len()];
        let flags = content | lifts | if kind == Kind::Hash { HASH } else { 0 };
        let words = [authorship.password, authorship.time, tag.epoch, tag.version, tag.counter];
        let mut header = [flags; HEADER_BYTES];
        header[..size_of_val(&words)].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        header[size_of_val(&words)..FLAGS_AT].copy_from_slice(&tag.writer.to_le_bytes());
        header[FLAGS_AT + 1..].copy_from_slice(&(key.len() as u16).to_le_bytes());
        writer.write_all(&header)?;
        writer.write_all(key)?;
        if !body.is_empty() {
            writer.write_all(body)?;
        }
        more.into_iter().try_for_each(|piece| writer.write_all(piece))?;
        origins.iter().try_for_each(|origin| writer.write_all(&origin.to_le_bytes()))
    }
}

/// As its record is.
impl BorshSerialize for Parts<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.size_bytes() as u16).serialize(writer)?;
        self.lay_out([], writer)
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Record) -> bool {
        self.0[AUTHORSHIP_BYTES..] == other.0[AUTHORSHIP_BYTES..]
    }
}

impl Eq for Record {}

impl Hash for Record {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0[AUTHORSHIP_BYTES..].hash(state);
    }
}

// Keys and values stay out of logs and panic messages.
impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({} bytes)", self.len())
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}({:?})", if self.is_bare() { "Bare" } else { "Record" }, self.tag())
    }
}

impl BorshSerialize for Key {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_bytes(self, writer)
    }
}

impl BorshDeserialize for Key {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Key> {
        let length = read_length(reader, MAX_KEY_BYTES)?;
        let mut bytes = SmallVec::<[u8; 64]>::from_elem(0, length);
        reader.read_exact(&mut bytes)?;
        Ok(Key::new(&bytes))
    }
}

impl BorshSerialize for Record {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_bytes(&self.0, writer)
    }
}

impl BorshDeserialize for Record {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Record> {
        let limit = HEADER_BYTES + MAX_KEY_BYTES + MAX_HASH_BYTES + 2 * ORIGIN_BYTES;
        let mut bytes: Arc<[u8]> = repeat_n(0, read_length(reader, limit)?).collect();
        reader.read_exact(Arc::get_mut(&mut bytes).expect("not shared yet"))?;
        let record = Record(bytes);
        if record.is_well_formed() { Ok(record) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

fn write_bytes(bytes: &[u8], writer: &mut impl Write) -> io::Result<()> {
    (bytes.len() as u16).serialize(writer)?;
    writer.write_all(bytes)
}

fn read_length(reader: &mut impl Read, limit: usize) -> io::Result<usize> {
    let length = usize::from(u16::deserialize_reader(reader)?);
    if length > limit { Err(io::ErrorKind::InvalidData.into()) } else { Ok(length) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lifted_record_travels_whole_and_can_be_lowered_once() {
        let tag = Tag { epoch: 3, version: 1, ..Tag::NONE };
        for value in [None, Some(&[][..]), Some(&[2; MAX_VALUE_BYTES])] {
            let record = Record::new(&[1; MAX_KEY_BYTES], tag, value);
            let lifted: Record =
                borsh::from_slice(&borsh::to_vec(&record.lifted(7)).unwrap()).unwrap();
            assert_eq!((lifted.tag(), lifted.value()), (Tag { epoch: 7, ..tag }, value));
            assert_eq!(record.lowered(), None);
            assert_eq!(lifted.lowered(), Some(record));
        }
    }

    #[test]
    fn a_record_keeps_its_first_epoch_through_any_number_of_lifts() {
        let tag = Tag { epoch: 3, version: 1, ..Tag::NONE };
        for value in [None, Some(&[][..]), Some(&[2; MAX_VALUE_BYTES])] {
            let once = Record::new(&[1; MAX_KEY_BYTES], tag, value).lifted(5);
            assert_eq!(once.lifted(7).lowered().as_ref(), Some(&once));
            let thrice = borsh::to_vec(&once.lifted(7).lifted(9)).unwrap();
            let thrice: Record = borsh::from_slice(&thrice).unwrap();
            for (record, epoch) in [(thrice.lowered().unwrap(), 7), (thrice, 9)] {
                let found = (record.tag(), record.first_tag(), record.value());
                assert_eq!(found, (Tag { epoch, ..tag }, tag, value));
            }
        }
    }

    #[test]
    fn a_lifted_record_with_no_room_for_its_origin_is_refused() {
        let mut bytes = borsh::to_vec(&Record::new(b"key", Tag::NONE, Some(b"abc"))).unwrap();
        for flags in [LIFTED, LIFTED_AGAIN, LIFTED | LIFTED_AGAIN] {
            bytes[2 + FLAGS_AT] = flags;
            assert!(borsh::from_slice::<Record>(&bytes).is_err());
        }
    }
}
