//! Checks tables against plain maps, for the property test and the fuzzer.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::digest::{Digests, Totals};
use super::{HashRange, Table};
use crate::table::register::{Register, Summary};
use crate::{Authorship, Content, MAX_HASH_BYTES, MAX_KEY_BYTES, Record, Settings, Tag};

/// One operation. Any bytes are one.
pub type Step = [u8; 8];

/// By position and key.
type Map = BTreeMap<(u64, Vec<u8>), Plain>;

#[derive(Clone, Debug, Default, PartialEq)]
struct Plain {
    settled: Option<Record>,
    unsettled: BTreeMap<Tag, Record>,
}

/// Runs the steps on two tables that copy from each other. Segments hold eight times `page_keys`.
///
/// # Panics
/// If a table ever differs from its map.
pub fn check_table(page_keys: usize, steps: &[Step]) {
    let settings = Arc::new(Settings { page_keys, ..Settings::new(Vec::new(), [1; 32]) });
    let mut both = [(); 2].map(|()| (Table::new(&settings), Map::new()));
    for (at, &step) in steps.iter().enumerate() {
        both.swap(0, usize::from(step[0] >= 240));
        let [(table, map), (other, other_map)] = &mut both;
        let record = record_of(step);
        let (key, tag) = (record.key(), record.tag());
        let name = (table.position(key), key.to_vec());
        let range = HashRange::new(name.0, [0, 1, 2, 3, 4, 6, 11, 64][usize::from(step[7] % 8)]);
        match step[0] % 32 {
            0 => {
                let group =
                    steps[at..].iter().take(usize::from(step[7] % 40)).map(|&step| record_of(step));
                insert_settled(table, map, &Vec::from_iter(group));
            }
            1..=19 => insert(table, map, &record, step[0] % 2 == 0 || record.is_bare()),
            20..=23 => {
                let plain = map.get_mut(&name);
                let held = plain.as_ref().and_then(|it| it.unsettled.range(tag..).next());
                let tag = held.map_or(tag, |(&tag, _)| tag);
                table.settle(key, tag);
                plain.into_iter().for_each(|plain| plain.settle(tag));
            }
            24 | 25 => {
                table.remove(key);
                map.remove(&name);
            }
            26 => {
                table.copy_range(other, range);
                map.retain(|name, _| !range.contains(name.0));
                map.extend(within(other_map, range).map(|(name, it)| (name.clone(), it.clone())));
            }
            27 => {
                table.adopt_range(other, range);
                for (name, theirs) in within(other_map, range) {
                    map.entry(name.clone()).or_default().insert(theirs.newest(), true);
                }
            }
            kind => {
                compare(table, map, range);
                compare_writes_under_way(table, map, range);
                if kind == 31 {
                    let later =
                        Settings { digest_key: [step[1]; 32], ..Settings::clone(&settings) };
                    let later = Arc::new(later);
                    [&mut *table, other].into_iter().for_each(|it| it.rekey(&later));
                }
            }
        }
        assert_eq!(table.get(key).map(Plain::of).as_ref(), map.get(&name));
    }
    for (table, map) in &both {
        compare(table, map, HashRange::ALL);
        assert_eq!(*table.totals(), totals(table, map, HashRange::ALL));
    }
}

fn record_of([_, key, length, tag, shape, size, author, _]: Step) -> Record {
    let key = vec![key % 32; [1, 2, 24, 130, MAX_KEY_BYTES, 0][usize::from(length % 6)]];
    let number = |bits: u8| [0, 1, 1 << 50, u64::MAX - 1][usize::from(bits % 4)];
    let [epoch, version, counter, writer] = [0, 2, 4, 6].map(|shift| number(tag >> shift));
    let tag = Tag { epoch, version, counter, writer: u128::from(writer) << 40 };
    let authorship = Authorship { password: u64::from(author) << 56, time: number(author) };
    let value = |length| Vec::from_iter((0..=250).cycle().skip(size.into()).take(length));
    let size = usize::from(size);
    match shape % 8 {
        0 => Record::written(&key, tag, None, authorship),
        1 => Record::without_value(&key, tag, Content::Value),
        2 | 3 => Record::hash(&key, tag, &value(MAX_HASH_BYTES - size), authorship),
        4 => Record::written(&key, tag, Some(&value(size * 16)), authorship),
        _ => Record::written(&key, tag, Some(&value(size % 4)), authorship),
    }
}

fn insert(table: &mut Table, map: &mut Map, record: &Record, is_settled: bool) {
    let name = (table.position(record.key()), record.key().to_vec());
    let held = map.get(&name).map(Plain::newest);
    assert_eq!(table.insert(record, is_settled), record.outranks(held).then(|| Tag::of(held)));
    map.entry(name).or_default().insert(record, is_settled);
}

fn insert_settled(table: &mut Table, map: &mut Map, records: &[Record]) {
    let (mut expected, mut found) = (Vec::new(), Vec::new());
    for record in records {
        let name = (table.position(record.key()), record.key().to_vec());
        let held = map.get(&name).map(Plain::newest);
        let summary = held.map(|it| Summary { rank: it.rank(), size_bytes: it.size_bytes() });
        expected.extend(record.outranks(held).then(|| (record.clone(), summary)));
        map.entry(name).or_default().insert(record, true);
    }
    let parts = Vec::from_iter(records.iter().map(Record::parts));
    table.insert_settled(&parts, |record, held| found.push((record.assemble(), held)));
    assert_eq!(found, expected);
}

fn compare(table: &Table, map: &Map, range: HashRange) {
    let expected = Vec::from_iter(within(map, range).map(|(_, plain)| plain.clone()));
    assert_eq!(Vec::from_iter(table.range(range).map(Plain::of)), expected);
    let authors = table.range(range).map(|it| it.packed().unpack().authorship());
    assert!(authors.eq(expected.iter().map(|it| it.newest().authorship())));
    let totals = totals(table, map, range);
    assert_eq!(table.range_fingerprint(range), table.secrets.fingerprint(totals.digests.hidden));
    assert_eq!(
        (table.range_len(range), table.has_bare_tags(range)),
        (expected.len(), totals.bare > 0)
    );
    let batch = table.range_at(range.first(), 3);
    assert!(batch.first() == range.first() && within(map, batch).count() <= 3);
}

/// They lie beside the segments. So none may outlive its register, and a part of the table must take its own along.
fn compare_writes_under_way(table: &mut Table, map: &Map, range: HashRange) {
    let expected = map.values().filter_map(|it| it.unsettled.values().last().cloned());
    assert_eq!(table.select_unsettled(|_| true), Vec::from_iter(expected));
    let bytes_of = |it: &Plain| {
        let records = it.unsettled.values().chain(&it.settled).map(Record::size_bytes);
        (super::under_way::ENTRY_BYTES + records.sum::<usize>()) as u64
    };
    let under_way = map.values().filter(|it| !it.unsettled.is_empty());
    assert_eq!(table.unsettled_bytes(), under_way.map(bytes_of).sum::<u64>());
    let mut part = table.share([range.positions()]);
    assert!(part.range(range).map(Plain::of).eq(table.range(range).map(Plain::of)));
    assert_eq!(part.select_unsettled(|_| true).len(), part.totals().unsettled as usize);
}

fn totals(table: &Table, map: &Map, range: HashRange) -> Totals {
    let mut totals = Totals::default();
    for (_, plain) in within(map, range) {
        let (newest, settled) = (plain.newest(), plain.settled.as_ref());
        totals.digests ^= table.secrets.digests_of(settled)
            ^ Digests::unsettled(table.secrets.digests_of(plain.unsettled.values().last()));
        totals.bytes += newest.size_bytes() as u64;
        totals.registers += 1;
        totals.live += u32::from(newest.content() != Content::Tombstone);
        totals.unsettled += u32::from(!plain.unsettled.is_empty());
        totals.bare += u32::from(newest.is_bare());
        totals.settled_values += u32::from(settled.map(Record::content) == Some(Content::Value));
    }
    totals
}

fn within(map: &Map, range: HashRange) -> impl Iterator<Item = (&(u64, Vec<u8>), &Plain)> {
    map.iter().filter(move |(name, _)| range.contains(name.0))
}

impl Plain {
    fn of(register: Register) -> Plain {
        assert_eq!(register.packed().unpack(), register.newest());
        let unsettled = register.unsettled().iter().map(|it| (it.tag(), it.clone()));
        Plain { settled: register.settled(), unsettled: unsettled.collect() }
    }

    fn newest(&self) -> &Record {
        self.unsettled.values().last().or(self.settled.as_ref()).expect("it has a record")
    }

    fn insert(&mut self, record: &Record, is_settled: bool) {
        if record.outranks(self.unsettled.get(&record.tag()).or(self.settled.as_ref())) {
            self.unsettled.insert(record.tag(), record.clone());
        }
        if is_settled || self.settled.as_ref().map(Record::tag) == Some(record.tag()) {
            self.settle(record.tag());
        }
    }

    fn settle(&mut self, tag: Tag) {
        if let Some(record) = self.unsettled.remove(&tag) {
            self.settled = Some(record);
            self.unsettled.retain(|&it, _| it > tag);
        }
    }
}
