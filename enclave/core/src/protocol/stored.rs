//! The stored form of records, which must not change when their form in memory or on the wire does.
//! `docs/formats.md` gives the bytes.
//!
//! Records are stored in runs. A run spells out each epoch and password once, and then refers to it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::protocol::record::{Origins, Parts};
use crate::{Authorship, Content, Epoch, Kind, Record, Tag, legacy};

/// The two lowest bits of the flags index this.
const CONTENTS: [Content; 3] = [Content::Value, Content::Tombstone, Content::Bare];
/// The next two count the origins.
const ORIGINS_SHIFT: u8 = 2;
const HASH: u8 = 1 << 4;
const HAS_TIME: u8 = 1 << 5;
/// Earlier releases followed the tag of a record that only repeats another with that one's, which nothing needs.
const COPY: u8 = 1 << 6;
const UNUSED_FLAGS: u8 = 1 << 7;

/// Writes one run of records.
#[derive(Default)]
pub struct RecordWriter(Dictionaries);

/// Reads one run of records, from its beginning.
#[derive(Default)]
pub struct RecordReader(Dictionaries);

/// A whole run, as a page of a transfer carries it.
#[derive(Clone, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Run(pub(crate) Vec<u8>);

/// A record in a JSON file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Json", into = "Json")]
pub struct StoredRecord(pub Record);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Json {
    Current { format_5: Vec<u8> },
    Legacy(Vec<u8>),
}

#[derive(Default)]
struct Dictionaries {
    epochs: Dictionary,
    passwords: Dictionary,
}

/// The numbers that a run has spelt out, each after a byte of 0. A byte of `n` repeats the `n`th.
#[derive(Default)]
struct Dictionary(SmallVec<[u64; 8]>);

impl RecordWriter {
    pub fn write(&mut self, record: &Parts, out: &mut Vec<u8>) {
        let Dictionaries { epochs, passwords } = &mut self.0;
        let Parts { key, tag, authorship, content, kind, body, ref origins } = *record;
        let flag = |flag, is_set| if is_set { flag } else { 0 };
        out.push(
            CONTENTS.iter().position(|&it| it == content).expect("all are listed") as u8
                | (origins.len() as u8) << ORIGINS_SHIFT
                | flag(HASH, kind == Kind::Hash)
                | flag(HAS_TIME, authorship.time != 0),
        );
        epochs.write(tag.epoch, out);
        origins.iter().for_each(|&origin| epochs.write(origin, out));
        write_rest_of_tag(tag, out);
        passwords.write(authorship.password, out);
        if authorship.time != 0 {
            // A counter is usually the time of the write.
            let offset = authorship.time.wrapping_sub(tag.counter).cast_signed();
            leb128::write::signed(out, offset).expect("a vector takes every write");
        }
        for bytes in [key, body] {
            write_varint(bytes.len() as u64, out);
            out.extend_from_slice(bytes);
        }
    }
}

impl RecordReader {
    /// Takes a record from the front of `bytes`. After a `None`, the rest of the run cannot be read.
    #[inline]
    pub fn read<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Parts<'a>> {
        let Dictionaries { epochs, passwords } = &mut self.0;
        let flags = *bytes.split_off_first().filter(|&flags| flags & UNUSED_FLAGS == 0)?;
        let content = *CONTENTS.get(usize::from(flags & 0b11))?;
        let kind = if flags & HASH == 0 { Kind::String } else { Kind::Hash };
        let epoch = epochs.read(bytes)?;
        let mut origins = Origins::new();
        for _ in 0..flags >> ORIGINS_SHIFT & 0b11 {
            origins.push(epochs.read(bytes)?);
        }
        let tag = read_rest_of_tag(epoch, bytes)?;
        if flags & COPY != 0 {
            read_rest_of_tag(epochs.read(bytes)?, bytes)?;
        }
        let mut authorship = Authorship { password: passwords.read(bytes)?, time: 0 };
        if flags & HAS_TIME != 0 {
            authorship.time = tag.counter.wrapping_add_signed(leb128::read::signed(bytes).ok()?);
        }
        let (key, body) = (read_bytes(bytes)?, read_bytes(bytes)?);
        let parts = Parts { key, tag, authorship, content, kind, body, origins };
        if parts.is_well_formed() { Some(parts) } else { None }
    }
}

impl Run {
    pub fn of(records: &[Record]) -> Run {
        let (mut writer, mut bytes) = (RecordWriter::default(), Vec::new());
        records.iter().for_each(|record| writer.write(&record.parts(), &mut bytes));
        Run(bytes)
    }

    /// `None` if any of it is malformed.
    pub fn records(&self) -> Option<Vec<Parts<'_>>> {
        let (mut reader, mut rest, mut records) =
            (RecordReader::default(), &self.0[..], Vec::new());
        while !rest.is_empty() {
            records.push(reader.read(&mut rest)?);
        }
        Some(records)
    }
}

// Keys and values stay out of logs and panic messages.
impl fmt::Debug for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Run({} bytes)", self.0.len())
    }
}

impl Dictionary {
    fn write(&mut self, number: u64, out: &mut Vec<u8>) {
        if let Some(index) = self.0.iter().position(|&known| known == number) {
            return out.push(index as u8 + 1);
        }
        out.push(0);
        out.extend(number.to_le_bytes());
        self.add(number);
    }

    #[inline(always)]
    fn read(&mut self, bytes: &mut &[u8]) -> Option<u64> {
        match bytes.split_off_first()?.checked_sub(1) {
            Some(index) => self.0.get(usize::from(index)).copied(),
            None => read_array(bytes).map(u64::from_le_bytes).inspect(|&number| self.add(number)),
        }
    }

    fn add(&mut self, number: u64) {
        if self.0.len() < usize::from(u8::MAX) {
            self.0.push(number);
        }
    }
}

impl From<StoredRecord> for Json {
    fn from(StoredRecord(record): StoredRecord) -> Json {
        let mut format_5 = Vec::new();
        RecordWriter::default().write(&record.parts(), &mut format_5);
        Json::Current { format_5 }
    }
}

impl TryFrom<Json> for StoredRecord {
    type Error = &'static str;

    fn try_from(json: Json) -> Result<StoredRecord, &'static str> {
        let (Json::Current { format_5: bytes } | Json::Legacy(bytes)) = &json;
        let mut rest = &bytes[..];
        let record = match json {
            Json::Current { .. } => RecordReader::default().read(&mut rest).map(|it| it.assemble()),
            Json::Legacy(_) => legacy::read_record(&mut rest),
        };
        record.filter(|_| rest.is_empty()).map(StoredRecord).ok_or("a stored record is damaged")
    }
}

fn write_rest_of_tag(tag: Tag, out: &mut Vec<u8>) {
    write_varint(tag.version, out);
    write_varint(tag.counter, out);
    out.extend(tag.writer.to_le_bytes());
}

#[inline(always)]
fn read_rest_of_tag(epoch: Epoch, bytes: &mut &[u8]) -> Option<Tag> {
    let (version, counter) = (read_varint(bytes)?, read_varint(bytes)?);
    Some(Tag { epoch, version, counter, writer: u128::from_le_bytes(read_array(bytes)?) })
}

fn write_varint(number: u64, out: &mut Vec<u8>) {
    leb128::write::unsigned(out, number).expect("a vector takes every write");
}

/// Nearly all take one byte, and the library's loop is several times as long for those.
#[inline(always)]
pub(crate) fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    if let [byte @ ..0x80, after @ ..] = *bytes {
        *bytes = after;
        return Some((*byte).into());
    }
    leb128::read::unsigned(bytes).ok()
}

fn read_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[inline(always)]
fn read_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(read_varint(bytes)?).ok()?;
    bytes.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES};

    const TAG: Tag = Tag { epoch: 1 << 56 | 3, version: 5, counter: 300, writer: 7 };

    fn run_of(records: &[Record]) -> Vec<u8> {
        Run::of(records).0
    }

    #[test]
    fn the_bytes_are_those_of_format_5() {
        let record = Record::written(b"k", TAG, Some(b"v"), Authorship { password: 9, time: 298 });
        let (counters, writer) = ([5, 0xac, 2], 7u128.to_le_bytes());
        let end = b"\x7e\x01k\x01v";
        let first =
            [&[32, 0][..], &TAG.epoch.to_le_bytes(), &counters, &writer, &[0, 9], &[0; 7], end];
        let second = [&[32, 1][..], &counters, &writer, &[1], end];
        assert_eq!(run_of(&[record.clone(), record]), [first.concat(), second.concat()].concat());
    }

    #[test]
    fn every_shape_comes_back_from_a_run_that_outgrows_its_dictionaries() {
        let shapes = |number: u64| {
            let tag = Tag { epoch: TAG.epoch + number, ..TAG };
            let authorship = Authorship { password: number, time: u64::MAX / (number + 1) };
            [
                Record::new(b"", Tag::NONE, None),
                Record::written(b"key", tag, Some(b""), authorship).lifted(1 << 60),
                Record::written(b"key", Tag::MAX, Some(&[2; MAX_VALUE_BYTES]), authorship),
                Record::without_value(b"key", tag, Content::Value),
                Record::hash(&[1; MAX_KEY_BYTES], tag, &[2; MAX_HASH_BYTES], authorship)
                    .lifted(1 << 60)
                    .lifted(1 << 61),
                Record::hash(&[1; MAX_KEY_BYTES], Tag::MAX, &[2; MAX_HASH_BYTES], authorship),
            ]
        };
        let records = Vec::from_iter((0..300).chain(0..300).flat_map(shapes));
        let (bytes, mut reader) = (run_of(&records), RecordReader::default());
        let mut rest = &bytes[..];
        for record in records {
            let json = serde_json::to_value(StoredRecord(record.clone())).unwrap();
            let from_json: StoredRecord = serde_json::from_value(json).unwrap();
            let from_wire = borsh::from_slice(&borsh::to_vec(&record).unwrap()).unwrap();
            for found in [reader.read(&mut rest).unwrap().assemble(), from_json.0, from_wire] {
                assert_eq!((&found, found.authorship()), (&record, record.authorship()));
            }
        }
        assert!(rest.is_empty());
    }

    #[test]
    fn a_copy_that_an_earlier_release_stored_is_read_as_a_plain_record() {
        let record = Record::new(b"k", Tag { version: 0, counter: 1, ..TAG }, Some(b"v"));
        let mut bytes = run_of(std::slice::from_ref(&record));
        bytes[0] |= COPY;
        let after_tag = 1 + 9 + 2 + 16;
        bytes.splice(after_tag..after_tag, [&[1, 0, 0][..], &[9; 16]].concat());
        let read = RecordReader::default().read(&mut &bytes[..]);
        assert_eq!(read.map(|it| it.assemble()), Some(record));
    }

    #[test]
    fn a_lift_keeps_the_kind_and_the_authorship_and_only_the_kind_tells_records_apart() {
        let authorship = Authorship { password: 9, time: 298 };
        let hash = Record::hash(b"k", TAG, b"v", authorship);
        let lifted = hash.lifted(1 << 60);
        assert_eq!((lifted.kind(), lifted.authorship()), (Kind::Hash, authorship));
        assert_eq!(hash, hash.with_authorship(Authorship::default()));
        assert_ne!(hash, Record::written(b"k", TAG, Some(b"v"), authorship));
    }

    #[test]
    fn a_record_that_is_cut_short_or_has_flags_that_do_not_fit_it_is_refused() {
        let read =
            |mut bytes: &[u8]| RecordReader::default().read(&mut bytes).map(|it| it.assemble());
        let hash = Record::hash(b"k", TAG, &[0; MAX_VALUE_BYTES + 1], Authorship::default());
        let mut bytes = run_of(&[hash]);
        assert!((0..bytes.len()).all(|length| read(&bytes[..length]).is_none()));
        for flags in [0, HASH | 1, HASH | 3, HASH | 128] {
            bytes[0] = flags;
            assert_eq!(read(&bytes), None);
        }
    }
}
