//! Measures logs that share a disk: a bulk fill, its checkpoint, steady Zipf writes with checkpoints, and a load into tables.
//!
//! `cargo run --release -p pawl-disk --example measure -- FOLDER LOGS SHARDS REGISTERS BYTES RATE SECONDS`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use parking_lot::Mutex;
use pawl_core::{
    Cache, DiskStamp, Entry, Log, Record, ScanPosition, Settings, ShardId, Tag, Usage,
};
use pawl_disk::{Checkpointer, DiskLog, Folder, Live};
use rand_distr::{Distribution, Zipf};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let usage = "expected FOLDER LOGS SHARDS REGISTERS BYTES RATE SECONDS";
    let (folder, numbers) = arguments.split_first().ok_or(usage)?;
    let numbers = numbers.iter().map(|number| number.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [logs, shards, registers, bytes, rate, seconds] = numbers.try_into().or(Err(usage))?;
    fs::create_dir(folder)?;
    thread::scope(|scope| {
        for log in 0..logs {
            let path = Path::new(folder).join(log.to_string());
            scope.spawn(move || {
                let (report, flushes) = std::sync::mpsc::channel();
                let log =
                    lock(&path).open(move |upto, _| report.send((upto, Instant::now())).unwrap());
                let counters = (0..registers).map(|_| Mutex::new(0)).collect();
                let store = Arc::new(Store {
                    log: log.unwrap().0,
                    shards,
                    counters,
                    value: vec![7; bytes],
                });
                store.fill();
                store.checkpoint();
                let sent = store.write_steadily(rate, seconds);
                drop(store);
                print_latency(&sent, &flushes.iter().collect::<Vec<_>>());
                [false, true].into_iter().for_each(|fills| load(&path, shards, fills));
            });
        }
    });
    Ok(fs::remove_dir_all(folder)?)
}

fn lock(path: &Path) -> Folder {
    Folder::lock(path, [1; 32], rand::random).unwrap()
}

/// Unless it `fills_tables`, each record is dropped once it is decoded.
fn load(path: &Path, shards: usize, fills_tables: bool) {
    let (started, first) = (Instant::now(), std::sync::OnceLock::new());
    let settings = Arc::new(Settings::new(Vec::new(), [1; 32]));
    let caches = Vec::from_iter((0..shards).map(|_| Mutex::new(None)));
    let deliver = |shard, entries: pawl_disk::Entries| match fills_tables {
        true => caches[usize::from(shard)]
            .lock()
            .get_or_insert_with(|| Cache::new(&settings))
            .load(entries.in_place()),
        false => entries.for_each(drop),
    };
    let (_log, loader) = lock(path).open(|_, _| ()).unwrap();
    let summary = loader.load(deliver, |_| _ = first.set(started.elapsed()));
    let (took, first) = (started.elapsed(), first.get().unwrap());
    println!(
        "load (tables: {fills_tables}): {took:.2?}, the first shard after {first:.2?}; {summary}"
    );
}

fn print_latency(sent: &[(u64, Instant)], flushes: &[(u64, Instant)]) {
    let flushed = |position| flushes[flushes.partition_point(|&(upto, _)| upto < position)].1;
    let mut waits: Vec<_> = sent.iter().map(|&(position, at)| flushed(position) - at).collect();
    waits.sort();
    if !waits.is_empty() {
        let [p50, p99, p999] = [500, 990, 999].map(|rank| waits[waits.len() * rank / 1000]);
        println!("append to durable: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}");
    }
}

/// Holds only each register's counter, and makes up its record when that is needed.
struct Store {
    log: DiskLog,
    shards: usize,
    counters: Vec<Mutex<u64>>,
    value: Vec<u8>,
}

impl Store {
    fn fill(&self) {
        let started = Instant::now();
        for register in 0..self.counters.len() {
            self.append(register, 0);
            self.log.defer((register % self.shards) as ShardId);
            while self.log.backlog_bytes() > 16 << 20 {
                thread::sleep(Duration::from_micros(200));
            }
        }
        assert!(self.log.flush(Duration::from_secs(60)));
        println!("fill: {} MB in {:.2?}", self.live_bytes() / 1_000_000, started.elapsed());
    }

    /// Of the shards that the fill has marked as behind, which is all of them if it outran the disk.
    fn checkpoint(self: &Arc<Self>) {
        let (started, _checkpointer) =
            (Instant::now(), Checkpointer::start(&self.log, self.clone()).unwrap());
        while (0..self.shards).any(|shard| self.log.is_behind(shard as ShardId)) {
            thread::sleep(Duration::from_millis(10));
        }
        println!("checkpoint: {:.2?}", started.elapsed());
    }

    /// Returns the position of each write, and when it was appended.
    fn write_steadily(self: &Arc<Self>, rate: usize, seconds: usize) -> Vec<(u64, Instant)> {
        let _checkpointer = Checkpointer::start(&self.log, self.clone()).unwrap();
        let zipf = Zipf::new(self.counters.len() as f64, 0.99).unwrap();
        let (started, mut sent, mut peak_bytes) = (Instant::now(), Vec::new(), 0);
        for write in 0..rate * seconds {
            let due = Duration::from_secs_f64(write as f64 / rate as f64);
            thread::sleep(due.saturating_sub(started.elapsed()));
            let register = zipf.sample(&mut rand::rng()) as usize - 1;
            let (now, mut counter) = (Instant::now(), self.counters[register].lock());
            *counter += 1;
            sent.push((self.append(register, *counter), now));
            peak_bytes = self.log.disk_bytes().max(peak_bytes);
        }
        assert!(self.log.flush(Duration::from_secs(60)));
        println!(
            "peak size: {:.2} times the live data",
            peak_bytes as f64 / self.live_bytes() as f64
        );
        sent
    }

    fn append(&self, register: usize, counter: u64) -> u64 {
        self.log.append(
            (register % self.shards) as ShardId,
            Entry::Keep(self.record(register, counter)),
        )
    }

    fn record(&self, register: usize, counter: u64) -> Record {
        Record::new(
            [register.to_le_bytes(); 3].as_flattened(),
            Tag { counter: counter + (1 << 50), ..Tag::NONE },
            Some(&self.value),
        )
    }

    fn live_bytes(&self) -> u64 {
        (self.counters.len() * self.record(0, 0).size_bytes()) as u64
    }
}

impl Live for Store {
    fn usage(&self) -> Vec<Option<Usage>> {
        let registers = (self.counters.len() / self.shards) as u64;
        vec![Some(Usage { registers, bytes: self.live_bytes() / self.shards as u64 }); self.shards]
    }

    fn scan(
        &self,
        shard: ShardId,
        next: &mut ScanPosition,
        out: &mut Vec<Record>,
    ) -> Option<DiskStamp> {
        let register = next.0 as usize * self.shards + usize::from(shard);
        let Some(counter) = self.counters.get(register) else { return Some(DiskStamp::default()) };
        out.push(self.record(register, *counter.lock()));
        next.0 += 1;
        None
    }

    fn position_of(&self, _: ShardId, _: &[u8]) -> Option<ScanPosition> {
        panic!("the disk filled during the measurement");
    }
}
