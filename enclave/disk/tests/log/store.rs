//! The least of a node: records in memory, over a log.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_core::{Entry, Log, Record, ShardId, Tag, Usage};
use pawl_disk::{Compactor, DiskLog, Folder, Live, SealingKey, Summary};

pub const KEY: SealingKey = [1; 32];
pub const PATIENCE: Duration = Duration::from_secs(60);

pub type Records = BTreeMap<(ShardId, Vec<u8>), Record>;

pub struct Store {
    pub log: DiskLog,
    pub summary: Summary,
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
        let records = Mutex::default();
        let replay = |shard, entries: Vec<Entry>| {
            entries.into_iter().for_each(|entry| apply(&mut records.lock(), shard, entry));
        };
        let loaded = folder.load(replay).unwrap();
        let summary = loaded.summary;
        Arc::new(Store { log: loaded.start(move |_, _| after_flush()).unwrap(), summary, records })
    }

    pub fn compact(self: &Arc<Store>) -> Compactor {
        Compactor::start(&self.log, self.clone()).unwrap()
    }

    pub fn append(&self, shard: ShardId, entry: Entry) {
        let mut records = self.records.lock();
        apply(&mut records, shard, entry.clone());
        self.log.append(shard, entry);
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
    fn usage(&self) -> Usage {
        let usage = |record: &Record| Usage { registers: 1, bytes: record.size_bytes() as u64 };
        self.records.lock().values().map(usage).sum()
    }

    fn holds(&self, _: ShardId) -> bool {
        true
    }

    fn rewrite(&self, shard: ShardId, logged: &Record) -> bool {
        let records = self.records.lock();
        let held = records
            .get(&(shard, logged.key().to_vec()))
            .filter(|held| held.rank() == logged.rank());
        held.map(|held| self.log.append(shard, Entry::Keep(held.clone()))).is_some()
    }

    fn rewrite_all(&self, is_wanted: &dyn Fn(ShardId, &Record) -> bool, pace: &mut dyn FnMut()) {
        for ((shard, _), record) in Store::records(self) {
            if is_wanted(shard, &record) {
                self.rewrite(shard, &record);
            }
            pace();
        }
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
        Entry::Clear => records.retain(|(of, _), _| *of != shard),
        Entry::Replace(key, None) => drop(records.remove(&(shard, key.to_vec()))),
    }
}
