//! Keeps the log within about twice the live data, by moving what is still needed from the oldest
//! segment to the newest and deleting the oldest.
//!
//! Strictly oldest first: a `Replace` may be forgotten only after every record that it overrode.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pawl_core::{Entry, Record, ShardId, Usage};

use crate::catalog::Closed;
use crate::folder::{open_segment, remove};
use crate::format::{ITEM_OVERHEAD_BYTES, size_bytes};
use crate::log::Shared;
use crate::reader::Reader;
use crate::{DiskLog, Error};

/// Compaction starts gently when the log is this many times the live data, and doubles its speed
/// with each step beyond. So it settles at whatever speed the writes call for.
const START_RATIO: f64 = 1.6;
const DOUBLING_STEP: f64 = 0.06;
const GENTLEST_BYTES_PER_SECOND: f64 = 16e6;
/// Below this, waste is not worth a thought.
const FLOOR_BYTES: u64 = 512 << 10;
/// Live writes queue behind compaction's, so it adds none while this much is waiting.
const MAX_BACKLOG_BYTES: u64 = 512 << 10;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The records in the node's memory, which are what the log must hold.
pub trait Live: Send + Sync {
    /// Of the live records of all shards.
    fn usage(&self) -> Usage;

    /// Appends this record again, under its shard's lock, if it is still the highest held for its
    /// key. Says whether it did.
    fn rewrite(&self, shard: ShardId, logged: &Record) -> bool;

    /// Appends every live record of every shard again. Calls `pace`, with no lock held, after
    /// every few hundred.
    fn rewrite_all(&self, pace: &mut dyn FnMut());
}

/// Compacts a log on a thread of its own, until it is dropped.
pub struct Compactor {
    must_stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Compactor {
    /// `live` must already hold all that was loaded: the rest is taken for garbage.
    pub fn start(log: &DiskLog, live: Arc<dyn Live>) -> Result<Compactor, Error> {
        let must_stop = Arc::default();
        let task =
            Task { shared: Arc::clone(&log.shared), live, must_stop: Arc::clone(&must_stop) };
        let thread = thread::Builder::new().name("log-compactor".into()).spawn(move || {
            let Err(Stopped) = task.run();
        });
        let thread = thread.map_err(Error::Thread)?;
        log.shared.catalog.lock().compactor = Some(thread.thread().clone());
        Ok(Compactor { must_stop, thread: Some(thread) })
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.must_stop.store(true, Relaxed);
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            // A panic there has been printed already.
            let _ = thread.join();
        }
    }
}

struct Stopped;

struct Task {
    shared: Arc<Shared>,
    live: Arc<dyn Live>,
    must_stop: Arc<AtomicBool>,
}

/// One pass over the segments that there were when it began.
#[derive(Default)]
struct Lap {
    segments_left: usize,
    live_bytes: u64,
    moved_bytes: u64,
}

impl Task {
    fn run(&self) -> Result<Infallible, Stopped> {
        let started = Instant::now();
        let mut lap = Lap::default();
        loop {
            if !self.closed().iter().all(|segment| segment.path.is_file()) {
                self.rebuild("a segment is missing", &mut lap)?;
            }
            while self.ratio() > START_RATIO {
                let Some(oldest) = self.shared.catalog.lock().closed.front().cloned() else {
                    break;
                };
                self.compact(&oldest, &mut lap)?;
            }
            self.remove_foreign(started.elapsed());
            self.sleep(CHECK_INTERVAL)?;
        }
    }

    fn compact(&self, oldest: &Closed, lap: &mut Lap) -> Result<(), Stopped> {
        if lap.segments_left == 0 {
            let (segments_left, live_bytes) = (self.closed().len(), self.live.usage().bytes);
            *lap = Lap { segments_left, live_bytes, moved_bytes: 0 };
        }
        if self.move_live_records(oldest, lap)? < oldest.entries {
            return self.rebuild("a segment is damaged", lap);
        }
        self.delete_oldest(1)?;
        lap.segments_left -= 1;
        // A crash in mid-compaction or a mix of snapshots leaves two copies of a record. Both
        // look live, so moving them would go on for ever and free nothing.
        let live_bytes = lap.live_bytes.max(self.live.usage().bytes);
        if lap.moved_bytes > live_bytes + live_bytes / 4 {
            self.rebuild("many records are on disk twice", lap)?;
        }
        Ok(())
    }

    /// Returns how many entries the segment still holds, live or not.
    fn move_live_records(&self, segment: &Closed, lap: &mut Lap) -> Result<u64, Stopped> {
        let Ok(Some(file)) = open_segment(&segment.path) else { return Ok(0) };
        // Reading ahead would put megabytes in front of the next flush.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        let doublings = (self.ratio() - START_RATIO) / DOUBLING_STEP;
        let bytes_per_second = GENTLEST_BYTES_PER_SECOND * doublings.max(0.0).exp2();
        let mut due = Instant::now();
        let mut entries = 0;
        for frame in Reader::new(&self.shared.folder.key, file).into_iter().flatten() {
            entries += frame.len() as u64;
            let bytes: usize = frame.iter().map(|(_, entry)| size_bytes(entry)).sum();
            for (shard, entry) in frame {
                if let Entry::Keep(record) | Entry::Replace(_, Some(record)) = entry
                    && self.live.rewrite(shard, &record)
                {
                    lap.moved_bytes += record.size_bytes() as u64;
                }
            }
            due += Duration::from_secs_f64(bytes as f64 / bytes_per_second);
            self.sleep(due.saturating_duration_since(Instant::now()))?;
            self.wait_for_room()?;
        }
        Ok(entries)
    }

    /// Replaces every closed segment by a fresh copy of what is in memory.
    fn rebuild(&self, reason: &str, lap: &mut Lap) -> Result<(), Stopped> {
        tracing::warn!(reason, "writing the log afresh from memory");
        let replaced = self.closed().len();
        // A stop lets the rest through unpaced, and is then seen by `delete_oldest`.
        self.live.rewrite_all(&mut || drop(self.wait_for_room()));
        *lap = Lap::default();
        self.delete_oldest(replaced)
    }

    fn delete_oldest(&self, count: usize) -> Result<(), Stopped> {
        // This covers the records that were moved, and also the newer ones that made others dead.
        self.wait_for_flush()?;
        for segment in &self.closed()[..count] {
            let delete = || remove(&segment.path).and_then(|()| self.shared.folder.sync());
            if let Err(error) = delete() {
                tracing::error!(%error, "cannot delete a segment; compaction waits until it can");
                while delete().is_err() {
                    self.sleep(CHECK_INTERVAL)?;
                }
            }
            self.shared.catalog.lock().closed.pop_front();
        }
        Ok(())
    }

    fn remove_foreign(&self, uptime: Duration) {
        let foreign = self.shared.catalog.lock().take_unclaimed(uptime);
        for path in foreign {
            let outcome = remove(&path);
            tracing::warn!(?path, ?outcome, "deleting a foreign segment that no one has claimed");
        }
    }

    fn closed(&self) -> Vec<Closed> {
        self.shared.catalog.lock().closed.iter().cloned().collect()
    }

    /// The size of the log over the size that it would have with no garbage.
    fn ratio(&self) -> f64 {
        let live = self.live.usage();
        let needed = live.bytes + live.registers * ITEM_OVERHEAD_BYTES as u64;
        self.shared.catalog.lock().bytes() as f64 / (needed + FLOOR_BYTES) as f64
    }

    fn wait_for_room(&self) -> Result<(), Stopped> {
        if self.shared.queue.backlog_bytes() > MAX_BACKLOG_BYTES {
            self.wait_for_flush()?;
        }
        Ok(())
    }

    fn wait_for_flush(&self) -> Result<(), Stopped> {
        let queue = &self.shared.queue;
        let position = queue.appended();
        while !queue.wait_durable(position, Instant::now() + CHECK_INTERVAL) {
            self.sleep(Duration::ZERO)?;
        }
        Ok(())
    }

    /// Ends early when a segment is closed, which may mean more work.
    fn sleep(&self, time: Duration) -> Result<(), Stopped> {
        thread::park_timeout(time);
        if self.must_stop.load(Relaxed) { Err(Stopped) } else { Ok(()) }
    }
}
