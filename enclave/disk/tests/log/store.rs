//! The least of a node: records in memory, over a log.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_core::{DiskStamp, Entry, Log, Record, ScanPosition, ShardId, Tag, Usage};
use pawl_disk::{Checkpointer, DiskLog, Folder, Live, SealingKey, Summary};

pub const KEY: SealingKey = [1; 32];
pub const PATIENCE: Duration = Duration::from_secs(60);

pub type Records = BTreeMap<(ShardId, Vec<u8>), Record>;

pub struct Store {
    pub log: DiskLog,
    pub summary: Summary,
    /// How many were loaded, without the stamps.
    pub entries: u64,
    pub is_recovering: AtomicBool,
    records: Mutex<Records>,
}

impl Store {
    pub fn open(path: &Path) -> Arc<Store> {
        Store::open_with_key(path, KEY)
    }

    pub fn open_with_key(path: &Path, key: SealingKey) -> Arc<Store> {
        Store::open_with(Folder::lock(path, key, rand::random).unwrap(), || ())
    }

    /// The writer calls `after_flush`, which can make the disk slow.
    pub fn open_with(folder: Folder, after_flush: impl Fn() + Send + 'static) -> Arc<Store> {
        let (records, count) = (Mutex::default(), AtomicU64::new(0));
        let replay = |shard, entries: pawl_disk::Entries| {
            for entry in entries {
                count.fetch_add((!matches!(entry, Entry::Stamp(_))).into(), SeqCst);
                apply(&mut records.lock(), shard, entry);
            }
        };
        let (log, loader) = folder.open(move |_, _| after_flush()).unwrap();
        let summary = loader.load(replay, drop);
        Arc::new(Store {
            log,
            summary,
            entries: count.into_inner(),
            is_recovering: false.into(),
            records,
        })
    }

    pub fn checkpoint(self: &Arc<Store>) -> Checkpointer {
        Checkpointer::start(&self.log, self.clone()).unwrap()
    }

    pub fn append(&self, shard: ShardId, entry: Entry) {
        let mut records = self.records.lock();
        apply(&mut records, shard, entry.clone());
        self.log.append(shard, entry);
    }

    /// As a recovery does. Says whether the record was deferred.
    pub fn recover(&self, shard: ShardId, record: Record) -> bool {
        let mut records = self.records.lock();
        apply(&mut records, shard, Entry::Keep(record.clone()));
        self.log.defer(shard) || self.log.append(shard, Entry::Keep(record)) == 0
    }

    pub fn live_bytes(&self) -> u64 {
        self.usage().into_iter().flatten().map(|usage| usage.bytes).sum()
    }

    /// Writes the registers, and waits for the disk.
    pub fn write(&self, registers: impl IntoIterator<Item = u16>, counter: u64) {
        for register in registers {
            self.append(register % 4, Entry::Keep(record(register, counter)));
        }
        assert!(self.log.flush(PATIENCE));
    }

    pub fn records(&self) -> Records {
        self.records.lock().clone()
    }

    /// Stops, and checks that the folder alone gives back all that was in memory.
    pub fn assert_survives_restart(self: Arc<Store>, path: &Path) {
        assert!(self.log.flush(PATIENCE));
        let before = self.records();
        drop(self);
        assert!(Store::open(path).records() == before, "the records differ after a restart");
    }
}

impl Live for Store {
    fn usage(&self) -> Vec<Option<Usage>> {
        let records = self.records.lock();
        let shards = records.keys().next_back().map_or(0, |it| usize::from(it.0) + 1);
        let mut usage = vec![Usage::default(); shards.max(4)];
        for ((shard, _), record) in records.iter() {
            usage[usize::from(*shard)].bytes += record.size_bytes() as u64;
        }
        usage.into_iter().map(Some).collect()
    }

    fn scan(
        &self,
        shard: ShardId,
        next: &mut ScanPosition,
        out: &mut Vec<Record>,
    ) -> Option<DiskStamp> {
        let records = self.records.lock();
        let from =
            [b"register-", next.0.to_be_bytes().split(|&byte| byte == 0).next().unwrap()].concat();
        let mut rest = records.range((shard, from)..(shard + 1, Vec::new())).map(|it| it.1);
        let Some(record) = rest.find(|it| position(it.key()) >= *next) else {
            return Some(DiskStamp::default());
        };
        next.0 = position(record.key()).0 + 1;
        out.push(record.clone());
        None
    }

    fn is_recovering(&self, _: ShardId) -> bool {
        self.is_recovering.load(SeqCst)
    }

    fn position_of(&self, _: ShardId, key: &[u8]) -> Option<ScanPosition> {
        Some(position(key))
    }
}

/// In the order of the keys.
fn position(key: &[u8]) -> ScanPosition {
    let digits = [&key[b"register-".len()..], &[0; 8]].concat();
    ScanPosition(u64::from_be_bytes(*digits.first_chunk().unwrap()))
}

/// A store whose checkpointer calls the hook whenever it measures memory, and with `true` when it scans.
pub struct Watched<F>(pub Arc<Store>, pub F);

impl<F: Fn(bool) + Send + Sync + 'static> Watched<F> {
    pub fn checkpoint(self) -> Checkpointer {
        Checkpointer::start(&self.0.clone().log, Arc::new(self)).unwrap()
    }
}

impl<F: Fn(bool) + Send + Sync> Live for Watched<F> {
    fn usage(&self) -> Vec<Option<Usage>> {
        self.1(false);
        self.0.usage()
    }

    fn scan(
        &self,
        shard: ShardId,
        next: &mut ScanPosition,
        out: &mut Vec<Record>,
    ) -> Option<DiskStamp> {
        self.1(true);
        self.0.scan(shard, next, out)
    }

    fn position_of(&self, shard: ShardId, key: &[u8]) -> Option<ScanPosition> {
        self.0.position_of(shard, key)
    }
}

/// About 4 KB.
pub fn record(register: u16, counter: u64) -> Record {
    let key = format!("register-{register}");
    Record::new(key.as_bytes(), Tag { counter, ..Tag::NONE }, Some(&b"a secret".repeat(500)))
}

/// The files of a folder but for its reserve, oldest segment first.
pub fn files(path: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(path).unwrap().map(|file| file.unwrap().path()).collect();
    files.retain(|file| !file.ends_with("reserve"));
    files.sort();
    files
}

pub fn folder_bytes(path: &Path) -> u64 {
    files(path).iter().flat_map(fs::metadata).map(|metadata| metadata.len()).sum()
}

pub fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in files(from) {
        fs::copy(&file, to.join(file.file_name().unwrap())).unwrap();
    }
}

pub fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "waited in vain");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn apply(records: &mut Records, shard: ShardId, entry: Entry) {
    match entry {
        Entry::Keep(record) => {
            let name = (shard, record.key().to_vec());
            if records.get(&name).is_none_or(|held| record.rank() > held.rank()) {
                records.insert(name, record);
            }
        }
        Entry::Replace(key, Some(record)) => drop(records.insert((shard, key.to_vec()), record)),
        Entry::Stamp(_) => {}
        Entry::Clear => records.retain(|(of, _), _| *of != shard),
        Entry::Replace(key, None) => drop(records.remove(&(shard, key.to_vec()))),
    }
}
