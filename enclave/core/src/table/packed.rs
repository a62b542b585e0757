//! The form that records take in a segment's pages. It is never stored or sent.
//!
//! A record is its key's length, the key, its body's length, the numbers of its shape and of its password, its
//! version, its counter, its writer, its time less its counter, and its body. All numbers but the counter and the writer are varints.

use smallvec::SmallVec;

use super::pages::{Address, Pages};
use crate::record::{Origins, Parts, origins_after_lift};
use crate::stored::read_varint;
use crate::{Authorship, Content, Epoch, Kind, MAX_KEY_BYTES, PasswordId, Record, Tag};

const MAX_HEAD_BYTES: usize = MAX_KEY_BYTES + 64;
/// Records are moved once so small a part of their pages is dead. So a write that changes a record's size
/// moves about this many others, on average.
pub(super) const DEAD_PART: usize = 16;

/// The records of one segment, with what they have in common spelt out once.
#[derive(Clone, Default)]
pub(super) struct Records {
    pub pages: Pages,
    shapes: SmallVec<[Shape; 2]>,
    passwords: SmallVec<[PasswordId; 2]>,
    dead_bytes: usize,
}

#[derive(Clone, PartialEq)]
struct Shape {
    epoch: Epoch,
    origins: Origins,
    content: Content,
    kind: Kind,
    is_versioned: bool,
    has_time: bool,
}

/// A record where it lies. Its body has not been read.
#[derive(Clone, Copy)]
pub(crate) struct Packed<'a> {
    pub key: &'a [u8],
    pub tag: Tag,
    shape: &'a Shape,
    records: &'a Records,
    password: usize,
    time_offset: i64,
    body_at: Address,
    body_bytes: usize,
}

impl Records {
    pub fn key(&self, address: Address) -> &[u8] {
        take_key(&mut self.pages.rest_of_page(address))
    }

    #[inline]
    pub fn get(&self, address: Address) -> Packed<'_> {
        let page = self.pages.rest_of_page(address);
        let rest = &mut &*page;
        let (key, body_bytes) = (take_key(rest), take_varint(rest) as usize);
        let (shape, password) =
            (&self.shapes[take_varint(rest) as usize], take_varint(rest) as usize);
        let tag = Tag {
            epoch: shape.epoch,
            version: take_varint(rest),
            counter: u64::from_le_bytes(take_array(rest)),
            writer: u128::from_le_bytes(take_array(rest)),
        };
        let time_offset = leb128::read::signed(rest).expect("it was written whole");
        let body_at = address + page.len() - rest.len();
        Packed { key, tag, shape, records: self, password, time_offset, body_at, body_bytes }
    }

    /// Loads what [`Records::get`] needs besides the page.
    pub fn touch(&self) -> usize {
        self.pages.len() ^ self.shapes.len() ^ self.passwords.len()
    }

    /// Takes the place of the `replaced` record if it can.
    pub fn put(&mut self, parts: &Parts, replaced: Option<Address>) -> Address {
        let mut buffer = [0; MAX_HEAD_BYTES];
        let head = self.encode_head(parts, &mut buffer);
        if let Some(address) = replaced {
            let size = head.len() + parts.body.len();
            if size <= self.discard(address) && self.pages.overwrite(address, head, parts.body) {
                self.dead_bytes -= size;
                return address;
            }
        }
        self.pages.append(head, parts.body)
    }

    /// With no record, but with the same numbers for shapes and passwords.
    pub fn emptied(&self) -> Records {
        let (shapes, passwords) = (self.shapes.clone(), self.passwords.clone());
        Records { shapes, passwords, ..Records::default() }
    }

    /// Adds a record of those from which these were [emptied](Records::emptied), byte for byte.
    pub fn copy(&mut self, from: &Records, address: Address, record: &Packed) -> Address {
        let head = &from.pages.rest_of_page(address)[..record.body_at - address];
        self.pages.append(head, &from.pages.read(record.body_at, record.body_bytes))
    }

    /// Returns the bytes that the record took.
    pub fn discard(&mut self, address: Address) -> usize {
        let Packed { body_at, body_bytes, .. } = self.get(address);
        let size = body_at + body_bytes - address;
        self.dead_bytes += size;
        size
    }

    /// Whether its `live` records should move. Those that are overwritten in place leave only their shapes and passwords behind.
    pub fn is_wasteful(&self, live: usize) -> bool {
        self.dead_bytes * DEAD_PART > self.pages.len()
            || self.shapes.len().max(self.passwords.len()) > 2 * live
    }

    /// Lifts the versioned records of epochs before `below`, and touches no page.
    pub fn lift(&mut self, below: Epoch, epoch: Epoch) {
        for shape in self.shapes.iter_mut().filter(|it| it.is_versioned_before(below)) {
            (shape.epoch, shape.origins) = (epoch, origins_after_lift(shape.epoch, &shape.origins));
        }
    }

    pub fn may_have_versions_before(&self, below: Epoch) -> bool {
        self.shapes.iter().any(|it| it.is_versioned_before(below))
    }

    fn encode_head<'a>(&mut self, parts: &Parts, buffer: &'a mut [u8; MAX_HEAD_BYTES]) -> &'a [u8] {
        let Parts { key, tag, authorship, content, kind, body, ref origins } = *parts;
        let (is_versioned, has_time) = (tag.version > 0, authorship.time != 0);
        let origins = Origins::from_slice(origins);
        let shape = Shape { epoch: tag.epoch, origins, content, kind, is_versioned, has_time };
        let rest = &mut &mut buffer[..];
        put_varint(rest, key.len() as u64);
        put_bytes(rest, key);
        put_varint(rest, body.len() as u64);
        put_varint(rest, intern(&mut self.shapes, shape));
        put_varint(rest, intern(&mut self.passwords, authorship.password));
        put_varint(rest, tag.version);
        put_bytes(rest, &tag.counter.to_le_bytes());
        put_bytes(rest, &tag.writer.to_le_bytes());
        // A counter is usually the time of the write.
        let time_offset = if has_time { authorship.time.wrapping_sub(tag.counter) } else { 0 };
        leb128::write::signed(rest, time_offset.cast_signed()).expect("there is room");
        let length = MAX_HEAD_BYTES - rest.len();
        &buffer[..length]
    }
}

impl Shape {
    fn is_versioned_before(&self, below: Epoch) -> bool {
        self.is_versioned && self.epoch < below
    }
}

impl Packed<'_> {
    pub fn content(&self) -> Content {
        self.shape.content
    }

    pub fn is_lifted(&self) -> bool {
        !self.shape.origins.is_empty()
    }

    pub fn authorship(&self) -> Authorship {
        let time = self.tag.counter.wrapping_add_signed(self.time_offset);
        let password = self.records.passwords[self.password];
        Authorship { password, time: if self.shape.has_time { time } else { 0 } }
    }

    /// As [`Record::size_bytes`].
    pub fn size_bytes(&self) -> usize {
        Record::size_for(self.key, None) + self.body_bytes + size_of_val(&self.shape.origins[..])
    }

    pub fn unpack(&self) -> Record {
        self.with_parts(|parts| parts.assemble())
    }

    pub fn with_parts<T>(&self, take: impl FnOnce(&Parts) -> T) -> T {
        take(&Parts {
            key: self.key,
            tag: self.tag,
            authorship: self.authorship(),
            content: self.shape.content,
            kind: self.shape.kind,
            body: &self.records.pages.read(self.body_at, self.body_bytes),
            origins: Origins::from_slice(&self.shape.origins),
        })
    }
}

fn intern<T: PartialEq>(known: &mut SmallVec<[T; 2]>, item: T) -> u64 {
    known.iter().position(|it| *it == item).unwrap_or_else(|| {
        known.push(item);
        known.len() - 1
    }) as u64
}

/// Nearly all take one byte, and the library's loop is several times as long for those.
#[inline]
fn put_varint(rest: &mut &mut [u8], number: u64) {
    if number < 0x80 {
        return put_bytes(rest, &[number as u8]);
    }
    leb128::write::unsigned(rest, number).expect("there is room");
}

#[inline]
fn put_bytes(rest: &mut &mut [u8], bytes: &[u8]) {
    rest.split_off_mut(..bytes.len()).expect("there is room").copy_from_slice(bytes);
}

#[inline]
fn take_varint(rest: &mut &[u8]) -> u64 {
    read_varint(rest).expect("it was written whole")
}

#[inline]
fn take_key<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let length = take_varint(rest) as usize;
    rest.split_off(..length).expect("it was written whole")
}

fn take_array<const N: usize>(rest: &mut &[u8]) -> [u8; N] {
    *rest.split_off(..N).and_then(<[u8]>::first_chunk).expect("it was written whole")
}
