//! Measures a node's tables on one thread: loading, resident memory, reads and writes. It checks every value that it reads.
//!
//! `cargo run --release -p pawl-core --example table -- SHARDS REGISTERS VALUE_BYTES`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pawl_core::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPOCH: Epoch = 1 << 62;
const NOW: Micros = 1_800_000_000_000_000;
const OPERATIONS: usize = 1 << 20;

struct NoDisk;

impl Log for NoDisk {
    fn append(&self, _: ShardId, _: Entry) -> Position {
        0
    }

    fn durable(&self) -> Position {
        0
    }

    fn is_backlogged(&self) -> bool {
        false
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let numbers =
        std::env::args().skip(1).map(|it| it.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [shards, registers, bytes] =
        numbers.try_into().or(Err("expected SHARDS REGISTERS VALUE_BYTES"))?;
    let membership = Membership::new(&[0, 1, 2], &[], QuorumRule::Counted { write: 2 }, |_| 0)?;
    let settings = Arc::new(Settings::new(vec![membership], rand::random()));
    let mut random = SmallRng::seed_from_u64(rand::random());

    let (empty, mut unordered, mut ordered) = (resident_bytes()?, Duration::ZERO, Duration::ZERO);
    let mut replicas = Vec::from_iter((0..shards).map(|shard| {
        let mut records = (shard..registers).step_by(shards).map(|number| record(number, 1, bytes));
        let first =
            load(&settings, &mut unordered, |batch| batch.extend(records.by_ref().take(400)));
        let mut next = ScanPosition::default();
        serve(load(&settings, &mut ordered, |batch| _ = first.scan(&mut next, batch)))
    }));
    let each = (resident_bytes()? - empty) as f64 / registers.max(shards) as f64;
    println!("resident: {each:.1} B for each {}", if registers > 0 { "register" } else { "shard" });
    if registers == 0 {
        return Ok(());
    }
    report("load of a log", unordered, registers);
    report("load of a checkpoint", ordered, registers);

    let even = Vec::from_iter((0..OPERATIONS).map(|_| random.random_range(0..registers)));
    let zipf = Vec::from_iter(
        (0..OPERATIONS).map(|_| (registers as f64).powf(random.random()) as usize - 1),
    );
    for (name, numbers) in [("even", &even), ("Zipf", &zipf)] {
        let keys = Vec::from_iter(numbers.iter().map(|&it| (&replicas[it % shards], key(it))));
        for at_once in [1, 16] {
            let started = Instant::now();
            for batch in keys.chunks(at_once) {
                if at_once > 1 {
                    let keys = batch
                        .iter()
                        .map(|(replica, key)| (*replica, &key[..], pawl_core::Visit::Read));
                    Replica::prefetch(&smallvec::SmallVec::<[_; PREFETCH_KEYS]>::from_iter(keys));
                }
                for (replica, key) in batch {
                    let record = replica.reading(key).and_then(|it| it.settled);
                    assert!(
                        record
                            .as_ref()
                            .and_then(Record::value)
                            .is_some_and(|it| it.starts_with(key))
                    );
                }
            }
            report(&format!("read, {name}, {at_once} at once"), started.elapsed(), OPERATIONS);
        }
    }
    for (version, name, spread) in
        [(2, "write of the same size", 0), (3, "write of any size", bytes / 2)]
    {
        let started = Instant::now();
        for &number in &even {
            let size = (bytes - spread + random.random_range(0..=2 * spread)).min(MAX_VALUE_BYTES);
            write(&mut replicas[number % shards], record(number, version, size));
        }
        report(name, started.elapsed(), OPERATIONS);
    }
    println!("resident after: {:.1} B", (resident_bytes()? - empty) as f64 / registers as f64);
    Ok(())
}

/// Only the loading is timed, and not `fill`.
fn load(
    settings: &Arc<Settings>,
    time: &mut Duration,
    mut fill: impl FnMut(&mut Vec<Record>),
) -> Replica {
    let (mut cache, mut batch) = (Cache::new(settings), Vec::new());
    fill(&mut batch);
    while !batch.is_empty() {
        let started = Instant::now();
        cache.load(batch.iter().map(|it| Entry::Keep(it.parts())));
        *time += started.elapsed();
        batch.clear();
        fill(&mut batch);
    }
    let mut replica = Replica::new(settings, 0, 0, 0);
    replica.finish_loading(cache, 0);
    replica
}

fn serve(mut replica: Replica) -> Replica {
    let Report { incarnation, digest, .. } = replica.report(&NoDisk);
    for action in [
        Action::Fence { opened: 0, abandoned: Default::default() },
        Action::Gather {
            sources: vec![0],
            base: None,
            resets: Vec::new(),
            erased: Default::default(),
            may_open: true,
            any_will_do: false,
        },
        Action::Vouch { digest, era: FIRST_ERA, keeping: Default::default() },
    ] {
        replica.obey(&Order { shard: 0, incarnation, ballot: EPOCH, action }, 0, &NoDisk);
        while replica.wants_another_turn(&NoDisk) {
            replica.poll(0, &[], false, &NoDisk, &mut Vec::new());
        }
    }
    replica
}

/// The four messages that a replica gets for a write.
fn write(replica: &mut Replica, record: Record) {
    let (key, tag, epoch, limits) =
        (Key::new(record.key()), record.tag(), EPOCH, Limits::default());
    let confirmation = Confirmation { tag, attempt: 0, decider: None };
    for request in [
        Request::Query { key: key.clone(), version: tag.version, size_bytes: 0, prepare: None },
        Request::Store { epoch, record, parent: Parent::None, limits },
        Request::Confirm { epoch, incarnation: None, key: key.clone(), confirmation },
    ] {
        let response = replica.receive(
            1,
            Message::Request { round: 0, shard: 0, membership: 0, request },
            &NoDisk,
        );
        assert!(matches!(response.map(|it| it.message), Some(Message::Reply { reply: Ok(_), .. })));
    }
    replica.receive(1, Message::Settle { shard: 0, epoch, key, tag, limits }, &NoDisk);
}

fn key(number: usize) -> [u8; 24] {
    let mut key = *b"merchant:tokens:00000000";
    key[16..].copy_from_slice(&(number as u64).to_be_bytes());
    key
}

/// Its value begins with its key.
fn record(number: usize, version: u64, bytes: usize) -> Record {
    let (key, mut value) = (key(number), key(number).to_vec());
    value.resize(bytes, 7);
    let tag = Tag { epoch: EPOCH, version, counter: NOW, writer: u128::MAX - number as u128 };
    Record::written(&key, tag, Some(&value), Authorship { password: u64::MAX, time: NOW - 500 })
}

fn resident_bytes() -> Result<usize, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kib = status.split_once("RssAnon:").and_then(|(_, rest)| rest.split_whitespace().next());
    Ok(kib.ok_or("no RssAnon")?.parse::<usize>()? << 10)
}

fn report(name: &str, time: Duration, count: usize) {
    println!("{name}: {} ns", time.as_nanos() / count as u128);
}
