//! The bytes inside a frame's seal. `docs/formats.md` describes them.
//!
//! A frame holds sections, and a section holds entries of one shard. So a loader can sort a shared
//! segment by shard without decoding a record.

use std::io;
use std::iter::{Peekable, from_fn};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{
    DiskProgress, DiskStamp, Entry, Key, Parts, RecordReader, RecordWriter, ShardId, Tag,
};

pub(crate) type Item = (ShardId, Entry);

/// A frame ends once it has this much, which is also the most that one bad byte can cost.
pub(crate) const FULL_FRAME_BYTES: usize = 64 << 10;
/// The shard and the length.
const PREFIX_BYTES: usize = 6;
/// What a section takes beyond its records, if its stamp has no horizon.
pub(crate) const SECTION_BYTES: usize = PREFIX_BYTES + 51;

const KEEP: u8 = 0;
const REPLACE: u8 = 1;
const REMOVE: u8 = 2;
const CLEAR: u8 = 3;
const STAMP: u8 = 4;
const GATHERED_STAMP: u8 = 5;
/// Earlier releases wrote these: a list of forgotten keys, and a mark in place of a stamp's ballot. Nothing needs them.
const FORGOTTEN: u8 = 6;
const MARK_BIT: u64 = 1 << 63;
/// It comes before the stamp that it is part of.
const PROGRESS: u8 = 7;

/// Adds one frame's worth of the items to `out`. Neighbours of one shard share a section, and of
/// their stamps only the last is kept. No entry is parted from the stamp that follows it.
pub(crate) fn write_frame<'a>(
    items: &mut Peekable<impl Iterator<Item = &'a Item>>,
    out: &mut Vec<u8>,
) {
    let full = out.len() + FULL_FRAME_BYTES;
    while let Some(&&(shard, _)) = items.peek().filter(|_| out.len() < full) {
        let (body, mut records, mut stamp) =
            (begin_section(shard, out), RecordWriter::default(), None);
        let is_stamp = |entry: &Entry| matches!(entry, Entry::Stamp(_));
        let mut write = |entry, out: &mut Vec<u8>| {
            write_entry(entry, &mut records, out).expect("a vector takes every write")
        };
        while let Some((_, entry)) =
            items.next_if(|(of, entry)| *of == shard && (out.len() < full || is_stamp(entry)))
        {
            if is_stamp(entry) { stamp = Some(entry) } else { write(entry, out) }
        }
        stamp.into_iter().for_each(|stamp| write(stamp, out));
        end_section(body, out);
    }
}

pub(crate) fn section_of(shard: ShardId, entry: Entry) -> Vec<u8> {
    let mut section = Vec::new();
    write_frame(&mut [(shard, entry)].iter().peekable(), &mut section);
    section
}

/// The frames that [`write_frame`] would make of a `Keep` and a stamp for each of these.
pub(crate) fn frames_of_kept(
    shard: ShardId,
    mut kept: &[(&Parts, DiskStamp)],
) -> impl Iterator<Item = Vec<u8>> {
    from_fn(move || {
        let (mut out, mut records, mut last) = (Vec::new(), RecordWriter::default(), kept.first()?);
        let body = begin_section(shard, &mut out);
        while out.len() < FULL_FRAME_BYTES
            && let Some(next) = kept.split_off_first()
        {
            out.push(KEEP);
            records.write(next.0, &mut out);
            last = next;
        }
        write_entry(&Entry::Stamp(last.1), &mut records, &mut out)
            .expect("a vector takes every write");
        end_section(body, &mut out);
        Some(out)
    })
}

/// Says where its body begins.
fn begin_section(shard: ShardId, out: &mut Vec<u8>) -> usize {
    let body = out.len() + PREFIX_BYTES;
    out.extend(shard.to_le_bytes());
    out.resize(body, 0);
    body
}

fn end_section(body: usize, out: &mut [u8]) {
    let length = (out.len() - body) as u32;
    out[body - size_of::<u32>()..body].copy_from_slice(&length.to_le_bytes());
}

/// Each section's shard, and all its bytes.
pub(crate) fn sections(mut bytes: &[u8]) -> impl Iterator<Item = (ShardId, &[u8])> {
    from_fn(move || {
        let (shard, length) = <(ShardId, u32)>::deserialize(&mut &bytes[..]).ok()?;
        Some((shard, bytes.split_off(..PREFIX_BYTES.checked_add(length as usize)?)?))
    })
}

/// The entries of some sections of one shard.
pub struct Entries<'a> {
    sections: &'a [u8],
    /// What is left of the present section.
    section: &'a [u8],
    records: RecordReader,
}

impl<'a> Entries<'a> {
    pub(crate) fn of(sections: &'a [u8]) -> Entries<'a> {
        Entries { sections, section: &[], records: RecordReader::default() }
    }

    /// The same entries, with their records left where they lie.
    pub fn in_place(mut self) -> impl Iterator<Item = Entry<Parts<'a>>> {
        from_fn(move || self.next_in_place())
    }

    fn next_in_place(&mut self) -> Option<Entry<Parts<'a>>> {
        loop {
            if let Some(entry) = read_entry(&mut self.records, &mut self.section) {
                return Some(entry);
            }
            let (_, section) = sections(self.sections).next()?;
            *self = Entries {
                section: &section[PREFIX_BYTES..],
                ..Entries::of(&self.sections[section.len()..])
            };
        }
    }
}

impl Iterator for Entries<'_> {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        Some(self.next_in_place()?.map(Parts::assemble))
    }
}

/// Every entry in the bytes of an opened frame.
pub fn decode_frame(bytes: &[u8]) -> impl Iterator<Item = (ShardId, Entry)> {
    sections(bytes)
        .flat_map(|(shard, section)| Entries::of(section).map(move |entry| (shard, entry)))
}

/// About what an entry takes on disk.
pub(crate) fn size_bytes(entry: &Entry) -> usize {
    match entry {
        Entry::Keep(record) | Entry::Replace(_, Some(record)) => record.size_bytes(),
        Entry::Replace(key, None) => PREFIX_BYTES + key.len(),
        Entry::Clear | Entry::Stamp(_) => PREFIX_BYTES,
    }
}

fn write_entry(entry: &Entry, records: &mut RecordWriter, out: &mut Vec<u8>) -> io::Result<()> {
    match entry {
        Entry::Keep(record) => KEEP.serialize(out).map(|()| records.write(&record.parts(), out)),
        Entry::Replace(_, Some(it)) => {
            REPLACE.serialize(out).map(|()| records.write(&it.parts(), out))
        }
        Entry::Replace(key, None) => (REMOVE, key).serialize(out),
        Entry::Clear => CLEAR.serialize(out),
        &Entry::Stamp(DiskStamp { epoch, gathered, horizon, digest, progress }) => {
            if progress != DiskProgress::default() {
                (PROGRESS, progress).serialize(out)?;
            }
            let stamp = (epoch, digest, Some(horizon).filter(|&it| it != Tag::NONE));
            match gathered {
                0 => (STAMP, stamp).serialize(out),
                ballot => (GATHERED_STAMP, ballot, stamp).serialize(out),
            }
        }
    }
}

fn read_entry<'a>(records: &mut RecordReader, bytes: &mut &'a [u8]) -> Option<Entry<Parts<'a>>> {
    while let Some(rest) = bytes.strip_prefix(&[FORGOTTEN]) {
        *bytes = rest;
        <(u64, Tag, Tag, Vec<u32>)>::deserialize(bytes).ok()?;
    }
    let mut progress = DiskProgress::default();
    if let Some(rest) = bytes.strip_prefix(&[PROGRESS]) {
        *bytes = rest;
        progress = DiskProgress::deserialize(bytes).ok()?;
    }
    Some(match *bytes.split_off_first()? {
        KEEP => Entry::Keep(records.read(bytes)?),
        REPLACE => records.read(bytes).map(|it| Entry::Replace(Key::new(it.key), Some(it)))?,
        REMOVE => Entry::Replace(Key::deserialize(bytes).ok()?, None),
        CLEAR => Entry::Clear,
        kind @ (STAMP | GATHERED_STAMP) => {
            let gathered = if kind == STAMP { 0 } else { u64::deserialize(bytes).ok()? };
            let (epoch, digest, horizon) = <(_, _, Option<Tag>)>::deserialize(bytes).ok()?;
            Entry::Stamp(DiskStamp {
                epoch,
                gathered: if gathered < MARK_BIT { gathered } else { 0 },
                digest,
                horizon: horizon.unwrap_or(Tag::NONE),
                progress,
            })
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use pawl_core::Record;

    use super::*;

    fn stamp(digest: u64, horizon: Tag) -> Entry {
        Entry::Stamp(DiskStamp { epoch: 2, horizon, digest, ..DiskStamp::default() })
    }

    #[test]
    fn the_bytes_are_those_of_format_5() {
        let removal = Entry::Replace(Key::new(b"k"), None);
        let items = [Entry::Clear, stamp(1, Tag::MAX), removal, stamp(3, Tag::NONE)];
        let mut bytes = Vec::new();
        write_frame(&mut items.map(|it| (7, it)).iter().peekable(), &mut bytes);
        let start = [7, 0, 23, 0, 0, 0, 3, 2, 1, 0, b'k', 4];
        assert_eq!(bytes, [&start[..], &2u64.to_le_bytes(), &3u64.to_le_bytes(), &[0]].concat());
    }

    #[test]
    fn a_stamp_keeps_the_ballot_of_a_gathering() {
        let stamp = DiskStamp { epoch: 2, gathered: 9, digest: 3, ..DiskStamp::default() };
        let (items, mut bytes) = ([(7, Entry::Stamp(stamp))], Vec::new());
        write_frame(&mut items.iter().peekable(), &mut bytes);
        let numbers = [9, 2, 3].map(u64::to_le_bytes);
        assert_eq!(bytes, [&[7, 0, 26, 0, 0, 0, 5], numbers.as_flattened(), &[0]].concat());
        assert_eq!(Vec::from_iter(decode_frame(&bytes)), items);
    }

    #[test]
    fn a_stamp_keeps_its_progress() {
        let progress = DiskProgress { process: [4, 5], position: 6 };
        let stamp = DiskStamp { epoch: 2, digest: 3, progress, ..DiskStamp::default() };
        let (items, mut bytes) = ([(7, Entry::Stamp(stamp))], Vec::new());
        write_frame(&mut items.iter().peekable(), &mut bytes);
        let (first, rest) = ([4, 5, 6].map(u64::to_le_bytes), [2, 3].map(u64::to_le_bytes));
        let start = [7, 0, 43, 0, 0, 0, 7];
        assert_eq!(bytes, [&start, first.as_flattened(), &[4], rest.as_flattened(), &[0]].concat());
        assert_eq!(Vec::from_iter(decode_frame(&bytes)), items);
    }

    #[test]
    fn records_that_are_kept_at_once_make_the_same_frames() {
        let tag = |counter| Tag { counter, ..Tag::NONE };
        let record = |it| {
            (
                Record::new(b"k", tag(it), Some(&[0; 4000])),
                DiskStamp { digest: it, ..DiskStamp::default() },
            )
        };
        let records = Vec::from_iter((1..100).map(record));
        let entries = records.iter().flat_map(|it| [Entry::Keep(it.0.clone()), Entry::Stamp(it.1)]);
        let items = Vec::from_iter(entries.map(|entry| (7, entry)));
        let parts = Vec::from_iter(records.iter().map(|it| (it.0.parts(), it.1)));
        let mut items = items.iter().peekable();
        for frame in frames_of_kept(7, &Vec::from_iter(parts.iter().map(|it| (&it.0, it.1)))) {
            let mut expected = Vec::new();
            write_frame(&mut items, &mut expected);
            assert!(frame == expected);
        }
        assert!(items.next().is_none());
    }

    #[test]
    fn every_frame_ends_with_the_stamp_of_its_last_record() {
        let tag = |counter| Tag { counter, ..Tag::NONE };
        let keep = |counter| Entry::Keep(Record::new(b"k", tag(counter), Some(&[0; 4000])));
        let items = (1..100).flat_map(|counter| [keep(counter), stamp(counter, tag(counter))]);
        let items = Vec::from_iter(items.map(|entry| (0, entry)));
        let (mut rest, mut records) = (items.iter().peekable(), 0);
        while rest.peek().is_some() {
            let mut bytes = Vec::new();
            write_frame(&mut rest, &mut bytes);
            let found = Vec::from_iter(decode_frame(&bytes).map(|(_, entry)| entry));
            records += found.len() as u64 - 1;
            assert!(found.ends_with(&[keep(records), stamp(records, tag(records))]));
            assert!(bytes.len() < FULL_FRAME_BYTES + 5000);
        }
    }
}
