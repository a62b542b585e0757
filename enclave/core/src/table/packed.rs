//! The form that records take in a segment's pages. It is never stored or sent.
//!
//! A record is its key's length, the key, its body's length, its [`Details`], its version if it has one, its writer,
//! its original's tag if it is a copy, and its body. The lengths and the version are varints.

use std::io::{self, Write};
use std::ops::Range;

use borsh::BorshSerialize;
use smallvec::SmallVec;

use super::holes::Holes;
use super::index::Index;
use super::pages::{Address, Pages};
use crate::protocol::record::{Origins, Parts};
use crate::protocol::stored::read_varint;
use crate::{Authorship, Content, Epoch, Kind, MAX_KEY_BYTES, PasswordId, Record, Tag};

const MAX_HEAD_BYTES: usize = MAX_KEY_BYTES + 64;
/// As a Unix time in microseconds, it lasts until the year 2112.
const SHORT_COUNTER_BITS: u32 = 52;
/// Half a second, either way.
const SHORT_SKEW: u64 = 1 << 19;
const SHORT_DETAILS_BYTES: usize = 10;
const LONG_DETAILS: u8 = u8::MAX;
/// Records are moved once so small a part of their pages is dead.
pub(super) const DEAD_PART: usize = 16;
/// Beyond this part, a record that fits no hole moves a few others before it takes new pages.
const TOLERATED_PART: usize = 3 * DEAD_PART;
const MOST_MOVED_BYTES: usize = 64 << 10;

/// The records of one segment, with what they have in common spelt out once.
#[derive(Clone, Default)]
pub(super) struct Records {
    pub pages: Pages,
    shapes: SmallVec<[Shape; 2]>,
    passwords: SmallVec<[PasswordId; 2]>,
    /// It leaves out the padding at the ends of pages, so it is negative if records have filled some of that too.
    dead_bytes: isize,
    holes: Holes,
}

/// A segment has few shapes and passwords, and a counter is usually about the time of its write. These then take
/// ten bytes, so that a value of the same size fits where the last one was.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Details {
    shape: u64,
    password: u64,
    counter: u64,
    time: u64,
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
    time: u64,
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
        let Details { shape, password, counter, time } = Details::take(rest);
        let (shape, password) = (&self.shapes[shape as usize], password as usize);
        let tag = Tag {
            epoch: shape.epoch,
            version: if shape.is_versioned { take_varint(rest) } else { 0 },
            counter,
            writer: u128::from_le_bytes(take_array(rest)),
        };
        let body_at = address + page.len() - rest.len();
        Packed { key, tag, shape, records: self, password, time, body_at, body_bytes }
    }

    /// Takes the place of the `replaced` record if it can. Others of the `index` may move to make room.
    pub fn put(&mut self, parts: &Parts, replaced: Option<Address>, index: &mut Index) -> Address {
        let mut buffer = [0; MAX_HEAD_BYTES];
        let head = self.encode_head(parts, parts.body.len(), &mut buffer);
        let size = head.len() + parts.body.len();
        if let Some(address) = replaced {
            if size == self.extent(address).len() && self.pages.overwrite(address, head, parts.body)
            {
                return address;
            }
            self.discard(address);
        }
        if replaced.is_some() && self.is_dead_beyond(TOLERATED_PART) && !self.holes.has_one_of(size)
        {
            self.merge_holes(size, replaced, index);
        }
        let filled = self.holes.fill(size, |at| self.pages.overwrite(at, head, parts.body));
        self.dead_bytes -= filled.map_or(0, |_| size.cast_signed());
        filled.unwrap_or_else(|| self.pages.append(head, parts.body))
    }

    /// With no record, but with the same numbers for shapes and passwords.
    pub fn emptied(&self) -> Records {
        let (shapes, passwords) = (self.shapes.clone(), self.passwords.clone());
        Records { shapes, passwords, ..Records::default() }
    }

    /// Adds a record of those from which these were [emptied](Records::emptied), byte for byte.
    pub fn copy(&mut self, from: &Records, address: Address, record: &Packed) -> Address {
        let head = &from.pages.rest_of_page(address)[..record.body_at - address];
        self.append(head, record)
    }

    /// Adds a record of any others.
    pub fn repack(&mut self, record: &Packed) -> Address {
        let mut buffer = [0; MAX_HEAD_BYTES];
        let head = self.encode_head(&record.parts(&[]), record.body_bytes, &mut buffer);
        self.append(head, record)
    }

    pub fn discard(&mut self, address: Address) {
        let extent = self.extent(address);
        self.dead_bytes += extent.len().cast_signed();
        self.holes.add(extent);
    }

    /// Whether its `live` records should move. Those that are overwritten in place leave only their shapes and passwords behind.
    pub fn is_wasteful(&self, live: usize) -> bool {
        self.is_dead_beyond(DEAD_PART) || self.shapes.len().max(self.passwords.len()) > 2 * live
    }

    /// The epochs that its records may have, each with whether a lift put them there.
    pub fn epochs(&self) -> impl Iterator<Item = (Epoch, bool)> {
        self.shapes.iter().map(|it| (it.epoch, !it.origins.is_empty()))
    }

    fn append(&mut self, head: &[u8], record: &Packed) -> Address {
        let mut body = record.body();
        let address = self.pages.append(head, body.next().unwrap_or_default());
        body.for_each(|piece| _ = self.pages.append(&[], piece));
        address
    }

    /// Makes one hole of this size, by sliding down the records between several.
    fn merge_holes(&mut self, size: usize, discarded: Option<Address>, index: &mut Index) {
        let can_move =
            |it: &Range<Address>| it.len() <= MOST_MOVED_BYTES && self.pages.owns(it.clone());
        let Some(stretch) = self.holes.densest(size).filter(can_move) else { return };
        let is_inside = |&(address, _): &(Address, usize)| {
            stretch.contains(&address) && Some(address) != discarded
        };
        let mut inside = Vec::from_iter(
            (0..index.len()).map(|slot| (index.address(slot), slot)).filter(is_inside),
        );
        inside.sort_unstable();
        let mut free = stretch.start;
        for (address, slot) in inside {
            let (extent, head_bytes) = (self.extent(address), self.get(address).body_at - address);
            index.set_address(slot, self.pages.slide(extent.clone(), head_bytes, free));
            free = index.address(slot) + extent.len();
        }
        self.holes.forget(&stretch);
        self.holes.add(free..stretch.end);
    }

    fn is_dead_beyond(&self, part: usize) -> bool {
        self.dead_bytes > (self.pages.len() / part).cast_signed()
    }

    fn extent(&self, address: Address) -> Range<Address> {
        let Packed { body_at, body_bytes, .. } = self.get(address);
        address..body_at + body_bytes
    }

    fn encode_head<'a>(
        &mut self,
        parts: &Parts,
        body_bytes: usize,
        buffer: &'a mut [u8; MAX_HEAD_BYTES],
    ) -> &'a [u8] {
        let Parts { key, tag, authorship, content, kind, ref origins, .. } = *parts;
        let (is_versioned, has_time) = (tag.version > 0, authorship.time != 0);
        let origins = copy_of(origins);
        let shape = Shape { epoch: tag.epoch, origins, content, kind, is_versioned, has_time };
        let rest = &mut &mut buffer[..];
        put_varint(rest, key.len() as u64);
        put_bytes(rest, key);
        put_varint(rest, body_bytes as u64);
        let details = Details {
            shape: intern(&mut self.shapes, shape),
            password: intern(&mut self.passwords, authorship.password),
            counter: tag.counter,
            time: if has_time { authorship.time } else { tag.counter },
        };
        details.put(rest);
        if is_versioned {
            put_varint(rest, tag.version);
        }
        put_bytes(rest, &tag.writer.to_le_bytes());
        let length = MAX_HEAD_BYTES - rest.len();
        &buffer[..length]
    }
}

impl Details {
    #[inline]
    fn put(self, rest: &mut &mut [u8]) {
        let Details { shape, password, counter, time } = self;
        let skew = time.wrapping_sub(counter).wrapping_add(SHORT_SKEW);
        if shape < 15 && password < 16 && counter < 1 << SHORT_COUNTER_BITS && skew < 2 * SHORT_SKEW
        {
            let times = u128::from(skew) << SHORT_COUNTER_BITS | u128::from(counter);
            let all = times << 8 | u128::from(shape << 4 | password);
            put_bytes(rest, &all.to_le_bytes()[..SHORT_DETAILS_BYTES]);
        } else {
            put_bytes(rest, &[LONG_DETAILS]);
            put_varint(rest, shape);
            put_varint(rest, password);
            put_bytes(rest, &counter.to_le_bytes());
            leb128::write::signed(rest, time.wrapping_sub(counter).cast_signed())
                .expect("there is room");
        }
    }

    #[inline]
    fn take(rest: &mut &[u8]) -> Details {
        let [first] = take_array(rest);
        if first == LONG_DETAILS {
            let (shape, password) = (take_varint(rest), take_varint(rest));
            let counter = u64::from_le_bytes(take_array(rest));
            let skew = leb128::read::signed(rest).expect("it was written whole");
            return Details { shape, password, counter, time: counter.wrapping_add_signed(skew) };
        }
        let (low, [high]) = (u64::from_le_bytes(take_array(rest)), take_array(rest));
        let counter = low % (1 << SHORT_COUNTER_BITS);
        let skew = u64::from(high) << (u64::BITS - SHORT_COUNTER_BITS) | low >> SHORT_COUNTER_BITS;
        let time = (counter + skew).wrapping_sub(SHORT_SKEW);
        Details { shape: (first >> 4).into(), password: (first & 15).into(), counter, time }
    }
}

impl Shape {}

impl Packed<'_> {
    pub fn content(&self) -> Content {
        self.shape.content
    }

    pub fn is_lifted(&self) -> bool {
        !self.shape.origins.is_empty()
    }

    pub fn authorship(&self) -> Authorship {
        let password = self.records.passwords[self.password];
        Authorship { password, time: if self.shape.has_time { self.time } else { 0 } }
    }

    /// As [`Record::size_bytes`].
    pub fn size_bytes(&self) -> usize {
        Record::size_for(self.key, None) + self.body_bytes + size_of_val(&self.shape.origins[..])
    }

    pub fn unpack(&self) -> Record {
        self.parts(&[]).assemble_around(self.body_bytes, self.body())
    }

    pub fn with_parts<T>(&self, take: impl FnOnce(&Parts) -> T) -> T {
        take(&self.parts(&self.records.pages.read(self.body_at, self.body_bytes)))
    }

    #[inline]
    fn body(&self) -> impl Iterator<Item = &[u8]> {
        self.records.pages.pieces(self.body_at, self.body_bytes)
    }

    #[inline]
    fn parts<'a>(&'a self, body: &'a [u8]) -> Parts<'a> {
        Parts {
            key: self.key,
            tag: self.tag,
            authorship: self.authorship(),
            content: self.shape.content,
            kind: self.shape.kind,
            body,
            origins: copy_of(&self.shape.origins),
        }
    }
}

/// As its record is.
impl BorshSerialize for Packed<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.size_bytes() as u16).serialize(writer)?;
        self.parts(&[]).lay_out(self.body(), writer)
    }
}

/// Nearly all are empty, and those need no call.
#[inline]
fn copy_of(origins: &Origins) -> Origins {
    if origins.is_empty() { Origins::new() } else { Origins::from_slice(origins) }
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
    *take_chunk(rest)
}

fn take_chunk<'a, const N: usize>(rest: &mut &'a [u8]) -> &'a [u8; N] {
    rest.split_off(..N).and_then(<[u8]>::first_chunk).expect("it was written whole")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn details_come_back_on_both_sides_of_each_limit_of_the_short_form() {
        let last = (1 << SHORT_COUNTER_BITS) - 1;
        let (most, back) = (SHORT_SKEW - 1, SHORT_SKEW.wrapping_neg());
        let numbers =
            [(0, 0, true), (14, 15, true), (15, 15, false), (0, 16, false), (300, 300, false)];
        let counters = [(0, true), (last, true), (last + 1, false), (u64::MAX, false)];
        let skews = [
            (0, true),
            (most, true),
            (back, true),
            (most + 1, false),
            (back - 1, false),
            (1 << 63, false),
        ];
        for (shape, password, are_few) in numbers {
            for (counter, is_low) in counters {
                for (skew, is_near) in skews {
                    let details =
                        Details { shape, password, counter, time: counter.wrapping_add(skew) };
                    let mut buffer = [0; 32];
                    details.put(&mut &mut buffer[..]);
                    let rest = &mut &buffer[..];
                    assert_eq!(Details::take(rest), details);
                    assert_eq!(
                        32 - rest.len() == SHORT_DETAILS_BYTES,
                        are_few && is_low && is_near
                    );
                }
            }
        }
    }
}
