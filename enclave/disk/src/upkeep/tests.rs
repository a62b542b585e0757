use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use pawl_core::{DiskStamp, Key, Record, ScanPosition, ShardId, Tag, Usage};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::{DiskLog, Folder, decode_segment};

type Counters = BTreeMap<(ShardId, u8), u64>;

/// Holds shards 0 and 1, but not shard 2.
#[derive(Default)]
struct Memory(Mutex<Counters>);

impl Memory {
    fn apply(&self, shard: ShardId, entry: Entry) {
        let mut counters = self.0.lock();
        match &entry {
            Entry::Clear => counters.retain(|&(of, _), _| of != shard),
            Entry::Replace(key, _) => counters.retain(|&it, _| it != (shard, key[0])),
            Entry::Keep(_) | Entry::Stamp(_) => {}
        }
        if let (0 | 1, Entry::Keep(record) | Entry::Replace(_, Some(record))) = (shard, entry) {
            let counter = counters.entry((shard, record.key()[0])).or_insert(0);
            *counter = record.tag().counter.max(*counter);
        }
    }

    fn write(&self, log: &DiskLog, items: impl IntoIterator<Item = Item>) {
        for (shard, entry) in items {
            self.apply(shard, entry.clone());
            log.append_quietly(shard, [entry]);
        }
        assert!(log.flush(Duration::from_secs(60)));
    }
}

impl Live for Memory {
    fn usage(&self) -> Vec<Option<Usage>> {
        vec![Some(Usage::default()); 2]
    }

    fn scan(
        &self,
        shard: ShardId,
        next: &mut ScanPosition,
        out: &mut Vec<Record>,
    ) -> Option<DiskStamp> {
        let key = next.0 as u8;
        out.extend(self.0.lock().get(&(shard, key)).map(|&counter| record(key, counter)));
        next.0 += 1;
        (key == 3).then(DiskStamp::default)
    }

    fn position_of(&self, _: ShardId, key: &[u8]) -> Option<ScanPosition> {
        Some(ScanPosition(key[0].into()))
    }
}

fn record(key: u8, counter: u64) -> Record {
    Record::new(&[key], Tag { counter, ..Tag::NONE }, Some(b"value"))
}

fn items() -> impl Strategy<Value = Item> {
    (0..3_u16, 0..4_u8, 0..4_u64, 0..12).prop_map(|(shard, key, counter, kind)| {
        let entry = match kind {
            0 => Entry::Clear,
            1 => Entry::Replace(Key::new(&[key]), None),
            2 => Entry::Replace(Key::new(&[key]), Some(record(key, counter))),
            _ => Entry::Keep(record(key, counter)),
        };
        (shard, entry)
    })
}

fn open(path: &Path) -> (DiskLog, Memory) {
    let (log, loader) = Folder::lock(path, [1; 32], rand::random).unwrap().open(|_, _| ()).unwrap();
    let memory = Memory::default();
    loader.load(|shard, entries| entries.for_each(|it| memory.apply(shard, it)), drop);
    (log, memory)
}

fn open_with(path: &Path, segments: Vec<Vec<Item>>) -> (DiskLog, Memory) {
    for items in segments {
        let (log, memory) = open(path);
        memory.write(&log, items);
    }
    open(path)
}

fn files(path: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    fs::read_dir(path).unwrap().map(|it| it.unwrap().path()).filter(|it| !it.ends_with("reserve"))
}

fn after_a_crash(path: &Path) -> Counters {
    let copy = tempfile::tempdir().unwrap();
    files(path)
        .for_each(|it| _ = fs::copy(&it, copy.path().join(it.file_name().unwrap())).unwrap());
    open(copy.path()).1.0.into_inner()
}

/// Whether a start would take them or not.
fn stored(path: &Path) -> Vec<Item> {
    files(path).flat_map(|it| decode_segment(&[1; 32], &fs::read(it).unwrap())).collect()
}

/// As on a full disk: a segment of one record, and then whatever that frees.
fn step(log: &DiskLog, memory: &Memory, round: &mut Round) {
    let census = || Census::take(&log.shared, memory);
    let mut part = round.scan(memory, &census(), 1, Pace::hurried());
    round.write(&log.shared, memory, &mut part, Pace::hurried(), || Ok(())).unwrap();
    log.shared.shrink(&census(), Some(round), memory);
    log.shared.delete_dead(&census(), Pace::hurried()).unwrap();
}

fn begin(log: &DiskLog, memory: &Memory) -> Round {
    let round = Round::begin(&log.shared, vec![0, 1], [].into());
    memory.write(log, []);
    round
}

#[test]
fn an_unfinished_checkpoint_frees_the_keys_that_it_has_passed_and_no_others() {
    let state = tempfile::tempdir().unwrap();
    let both = |counter| Vec::from([0, 1].map(|key| (0, Entry::Keep(record(key, counter)))));
    let (log, memory) = open_with(state.path(), [3, 2, 2, 1].map(both).into());
    step(&log, &memory, &mut begin(&log, &memory));
    let copies = |key| {
        let is_of_key = |it: &&Item| matches!(&it.1, Entry::Keep(it) if it.key() == [key]);
        stored(state.path()).iter().filter(is_of_key).count()
    };
    assert_eq!([copies(0), copies(1)], [1, 4]);
}

#[test]
fn a_segment_that_is_misread_is_not_shrunk_to_what_could_be_read() {
    let state = tempfile::tempdir().unwrap();
    let items = [1, 2].map(|shard| (shard, Entry::Keep(record(0, 1))));
    let (log, memory) = open_with(state.path(), vec![items.into()]);
    let segment = files(state.path()).next().unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    bytes[100] ^= 1;
    fs::write(&segment, &bytes).unwrap();
    log.shared.shrink(&Census::take(&log.shared, &memory), None, &memory);
    assert!(fs::read(&segment).unwrap() == bytes);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_folder_loads_what_memory_has_after_each_step_of_a_round_among_writes(
        segments in vec(vec(items(), 1..40), 1..4),
        mut later in vec(items(), 0..10),
    ) {
        let state = tempfile::tempdir().unwrap();
        let (log, memory) = open_with(state.path(), segments);
        let mut round = begin(&log, &memory);
        while round.shard().is_some() {
            memory.write(&log, later.pop());
            step(&log, &memory, &mut round);
            prop_assert_eq!(&after_a_crash(state.path()), &*memory.0.lock());
        }
    }

    #[test]
    fn a_round_leaves_exactly_the_live_records_whichever_segment_was_lost(
        segments in vec(vec(items(), 1..40), 1..4),
        lost: Option<Index>,
    ) {
        let state = tempfile::tempdir().unwrap();
        let (log, memory) = open_with(state.path(), segments);
        lost.inspect(|it| fs::remove_file(it.get(&Vec::from_iter(files(state.path())))).unwrap());
        let mut round = begin(&log, &memory);
        while round.shard().is_some() {
            step(&log, &memory, &mut round);
        }
        let entries = stored(state.path()).into_iter().filter(|it| !matches!(it.1, Entry::Stamp(_)));
        prop_assert_eq!(entries.count(), memory.0.lock().len());
        prop_assert_eq!(&after_a_crash(state.path()), &*memory.0.lock());
    }
}
