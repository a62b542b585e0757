//! The thread that keeps the log short and the folder near twice the live data. It writes shards out
//! from memory, and deletes the segments that those checkpoints supersede.
//!
//! The same work makes good a folder that the host has changed, and stores what a recovery has deferred.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pawl_core::{DiskStamp, Record, ScanPosition, ShardId, Usage};

use crate::census::{Census, FLOOR_BYTES};
use crate::health::means_full;
use crate::log::Shared;
use crate::pace::{LONGEST_LAG, Pace};
use crate::round::{Part, Round};
use crate::sizes::{LARGEST_PART_BYTES, Sizes};
use crate::{DiskLog, Error};

const CHECK_INTERVAL: Duration = Duration::from_micros(2 * pawl_core::TICK);
/// How soon it sees that a recovery has ended, or that a flush will not come.
const SHORT_INTERVAL: Duration = Duration::from_micros(pawl_core::INTERVAL / 2);
/// How soon it sees that the writes have sped up.
const PACING_INTERVAL: Duration = Duration::from_micros(pawl_core::INTERVAL);
/// A segment is scanned in at most an eighth of its time and written in two thirds, so that the speed can rise.
const SCANNING_SPEEDUP: f64 = 8.0;
const WRITING_SPEEDUP: f64 = 1.5;
const DELETING_SPEEDUP: f64 = 8.0;
const SMALLEST_PART_BYTES: u64 = 8 << 10;
/// A rebuild shrinks segments once it has made garbage of one part in so many of the data.
const REBUILD_GARBAGE_PART: u64 = 8;

/// The records in the node's memory, which are what the disk must hold.
pub trait Live: Send + Sync {
    /// Indexed by shard. Where it is `None`, all of the shard's entries are garbage.
    fn usage(&self) -> Vec<Option<Usage>>;

    /// See [`Replica::scan`](pawl_core::Replica::scan). The scan of a shard that has left is at its end.
    /// One that is at its end gives the stamp again.
    fn scan(
        &self,
        shard: ShardId,
        next: &mut ScanPosition,
        out: &mut Vec<Record>,
    ) -> Option<DiskStamp>;

    /// See [`Replica::is_recovering`](pawl_core::Replica::is_recovering).
    fn is_recovering(&self, _shard: ShardId) -> bool {
        false
    }

    /// `None` if the shard has left.
    fn position_of(&self, shard: ShardId, key: &[u8]) -> Option<ScanPosition>;
}

/// Writes checkpoints on a thread of its own, until it is dropped.
pub struct Checkpointer {
    must_stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Checkpointer {
    /// `live` must already hold all that was loaded: the rest is taken for garbage.
    pub fn start(log: &DiskLog, live: Arc<dyn Live>) -> Result<Checkpointer, Error> {
        let task = Task::new(log, live);
        let must_stop = Arc::clone(&task.must_stop);
        let thread = thread::Builder::new().name("checkpointer".into()).spawn(|| task.run());
        let thread = thread.map_err(Error::Thread)?;
        log.shared.catalog.lock().checkpointer = Some(thread.thread().clone());
        Ok(Checkpointer { must_stop, thread: Some(thread) })
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.must_stop.store(true, Relaxed);
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            // A panic there has been printed already.
            let _ = thread.join();
        }
    }
}

pub(crate) struct Task {
    shared: Arc<Shared>,
    live: Arc<dyn Live>,
    must_stop: Arc<AtomicBool>,
    round: Option<Round>,
    /// The round is of shards whose records the disk lacks, and no earlier entry is replayed after it.
    makes_good: bool,
    has_failed: bool,
    /// In bytes a second. There is no limit if the disk lacks records, or writes are about to be held back.
    speed: Option<f64>,
    /// How much longer segments have taken than that speed allows.
    lag: Duration,
    /// These losses are made good once those shards have been written.
    losses: u64,
    to_rebuild: BTreeSet<ShardId>,
    /// Falls while the disk refuses segments, since it may have less room than it says.
    largest_part_bytes: u64,
    last_part: LastPart,
}

struct LastPart {
    began: Instant,
    bytes: u64,
    /// Both as they were when it was begun.
    headroom_bytes: u64,
    needed_bytes: u64,
}

impl Task {
    pub fn new(log: &DiskLog, live: Arc<dyn Live>) -> Task {
        Task {
            shared: Arc::clone(&log.shared),
            live,
            must_stop: Arc::default(),
            round: None,
            makes_good: false,
            has_failed: false,
            speed: None,
            lag: Duration::ZERO,
            losses: 0,
            to_rebuild: BTreeSet::new(),
            largest_part_bytes: u64::MAX,
            last_part: LastPart {
                began: Instant::now(),
                bytes: 0,
                headroom_bytes: 0,
                needed_bytes: u64::MAX,
            },
        }
    }

    fn run(mut self) {
        let (shared, mut check_at) = (Arc::clone(&self.shared), Instant::now());
        let stopwatch = &shared.health.checkpoint;
        while !self.must_stop.load(Relaxed) {
            if !self.has_failed {
                stopwatch.start();
            }
            let began = Instant::now();
            if began >= check_at {
                check_at = began + CHECK_INTERVAL;
                shared.inspect();
                shared.remove_foreign(false);
                // It is tried again at the next check.
                shared.tidy_kept().ok();
                // An idle thread would keep the pages that its last round used.
                self.round.is_none().then(|| mimalloc::collect(false));
            }
            let outcome = self.step();
            match &outcome {
                Ok(pause) => {
                    stopwatch.stop();
                    thread::park_timeout(*pause);
                }
                Err(error) => {
                    if !self.has_failed {
                        tracing::warn!(%error, "cannot write a checkpoint or delete a segment; trying again");
                    }
                    self.pause();
                }
            }
            self.has_failed = outcome.is_err();
        }
    }

    /// Does a bounded piece of work, and says how long to wait before the next.
    pub fn step(&mut self) -> io::Result<Duration> {
        let shared = Arc::clone(&self.shared);
        let losses = shared.losses.load(SeqCst);
        shared.keep_reserve();
        let keep = || {
            shared.keep_as_asked()?;
            shared.keep_unloaded(|| self.census().held().collect())
        };
        keep().or_else(
            |error| if means_full(&error) { shared.with_reserve(keep) } else { Err(error) },
        )?;
        let census = self.census();
        let sizes = Sizes::measure(&shared, &census);
        let limit = sizes.limit(shared.catalog.lock().limit);
        // Otherwise nothing shortens the log, so a limit would hold that shard's recovery back for ever.
        let can_shorten = census.provisional.is_empty();
        shared.edit_catalog(|it| it.limit = can_shorten.then_some(limit));
        if std::mem::replace(&mut self.losses, losses) != losses {
            tracing::warn!("writing the log afresh from memory");
            let shards = census.held().filter(|&it| !self.is_provisional(it));
            (self.to_rebuild, self.round) = (shards.collect(), None);
            // The writer makes the folder again, and finds the segments that these must follow.
            shared.cut();
        }
        // Until these are durable, they must not be the reason to drop anything.
        if let Some(segment) = census.segments.iter().find(|it| it.needs_renewal()) {
            return shared.with_reserve(|| shared.renew(segment)).map(|()| Duration::ZERO);
        }
        if shared.write_commit(|| self.wait_for_flush())? {
            // An earlier round would supersede the commit, and leave out no segment.
            self.round = None;
            return Ok(Duration::ZERO);
        }
        let (is_full, elapsed) = (shared.health.is_full(), self.last_part.began.elapsed());
        let lacks_records = shared.behind.shards().next().is_some() || !self.to_rebuild.is_empty();
        let speed = sizes.speed(limit, self.last_part.headroom_bytes, elapsed);
        // A recovery that goes through the log needs the disk for itself.
        let is_recovering = || census.held().any(|shard| self.live.is_recovering(shard));
        let for_growth = sizes.speed_for_growth(self.last_part.needed_bytes, elapsed);
        let speed = speed
            .map(|speed| for_growth.filter(|&it| it > speed && !is_recovering()).unwrap_or(speed));
        self.speed = speed.filter(|_| !is_full && !lacks_records);
        // The folder does not count as whole again until the deletions are over.
        let is_awaited = shared.has_unflushed.load(SeqCst) || !shared.is_whole();
        let pace = if is_awaited { Pace::hurried() } else { self.pace(DELETING_SPEEDUP) };
        if shared.delete_dead(&census, pace)? {
            return Ok(Duration::ZERO);
        }
        if self.to_rebuild.is_empty() {
            shared.note_whole(losses);
        }

        if self.round.is_none() {
            self.begin_round(&census, &sizes, is_full);
        }
        if self.round.is_none() && !is_full {
            self.lag = Duration::ZERO;
            let has_more = lacks_records || shared.reseal(&census)?;
            return Ok(if has_more { SHORT_INTERVAL } else { CHECK_INTERVAL });
        }
        let due_in = self.time_for(self.last_part.bytes).saturating_sub(elapsed);
        if !due_in.is_zero() && self.lag.is_zero() {
            return Ok(due_in.min(PACING_INTERVAL));
        }

        let kept_bytes =
            shared.reserve_lacks_bytes.load(SeqCst) + shared.queue.backlog_bytes() + FLOOR_BYTES;
        if is_full || sizes.free_bytes.saturating_sub(kept_bytes) < sizes.part_bytes() {
            return self.work_in_little_room(&census, &sizes).map(|()| Duration::ZERO);
        }
        let dead_bytes = || census.segments.iter().map(|it| census.dead_bytes_in(it)).sum::<u64>();
        if !self.to_rebuild.is_empty() && dead_bytes() > census.needed_bytes / REBUILD_GARBAGE_PART
        {
            shared.shrink(&census, None, &*self.live);
        }
        // What a recovery has deferred takes no more flushes than it must.
        let is_deferred = self.makes_good && self.to_rebuild.is_empty();
        let most_bytes = if is_deferred { LARGEST_PART_BYTES } else { sizes.part_bytes() };
        self.write_part(&census, &sizes, shared.roomy_segment_bytes(sizes.part_bytes(), most_bytes))
            .map(|()| Duration::ZERO)
    }

    fn begin_round(&mut self, census: &Census, sizes: &Sizes, is_full: bool) {
        let mut shards = if is_full || self.has_failed { census.wasteful() } else { Vec::new() };
        let lacking = self.lacking();
        self.makes_good = shards.is_empty() && !lacking.is_empty();
        if self.makes_good {
            lacking.iter().for_each(|&shard| self.shared.behind.begin(shard));
            // An entry from before a deferred record could drop it, if it were replayed after the checkpoint.
            shards = if self.wait_for_flush() { lacking } else { Vec::new() };
        } else if !is_full && lacking.is_empty() {
            shards = if sizes.is_checkpoint_due() { census.outdated() } else { Vec::new() };
        }
        shards.retain(|shard| !self.is_provisional(*shard));
        if self.shared.is_partly_loaded() {
            self.spare_unchanged(census, &mut shards);
        }
        shards.truncate(sizes.round_length(census, &shards));
        // Otherwise the next start would take forgotten keys from a segment that this one could not read.
        let catalog = self.shared.catalog.lock();
        let is_complete = |shard| self.makes_good || !self.shared.behind.has(shard);
        let has_recovered = |&it: &ShardId| {
            catalog.unloaded() > 0 && catalog.recovered.contains(&it) && is_complete(it)
        };
        let recovered = shards.iter().copied().filter(has_recovered).collect();
        drop(catalog);
        self.round = (!shards.is_empty()).then(|| Round::begin(&self.shared, shards, recovered));
        self.largest_part_bytes = u64::MAX;
    }

    /// A shard that this run has not changed will be whole at a start that can read every segment. A checkpoint
    /// of the part that was loaded would spoil that. So it gets one only for records that the folder has lost.
    fn spare_unchanged(&mut self, census: &Census, shards: &mut Vec<ShardId>) {
        let catalog = self.shared.catalog.lock();
        shards.retain(|&shard| {
            let has_changed =
                catalog.logged_shards.contains(&shard) || self.shared.behind.has(shard);
            if !has_changed && census.is_empty(shard) {
                self.to_rebuild.remove(&shard);
            }
            has_changed || self.to_rebuild.contains(&shard)
        });
    }

    /// The shards whose records the disk lacks. A recovery that is still deferring is left to finish.
    fn lacking(&self) -> Vec<ShardId> {
        let behind = self.shared.behind.shards().filter(|&it| !self.live.is_recovering(it));
        let lacking = BTreeSet::from_iter(behind.chain(self.to_rebuild.iter().copied()));
        lacking.into_iter().filter(|&it| !self.is_provisional(it)).collect()
    }

    /// Such a shard gets no checkpoint, which would commit it.
    fn is_provisional(&self, shard: ShardId) -> bool {
        self.shared.catalog.lock().is_provisional(shard)
    }

    /// Takes a step with the reserve's room, and gives that back by shrinking segments. If nothing comes of
    /// it, and records are waiting in the queue or in memory, foreign segments must go.
    fn work_in_little_room(&mut self, census: &Census, sizes: &Sizes) -> io::Result<()> {
        let (shared, was_full) = (Arc::clone(&self.shared), self.shared.health.is_full());
        let spare_bytes = sizes.free_bytes.saturating_sub(shared.reserve_lacks_bytes.load(SeqCst));
        let has_gained = shared.with_reserve(|| {
            let before_bytes = shared.catalog.lock().closed_bytes();
            let free_bytes = shared.folder.free_bytes().unwrap_or(u64::MAX);
            // Even if this part frees nothing, there is room for another, and then to shrink any segment.
            let lent_bytes = Some(free_bytes.saturating_sub(sizes.largest_bytes) / 2)
                .filter(|&it| it >= SMALLEST_PART_BYTES)
                .unwrap_or(free_bytes / 9);
            // Records that the disk lacks supersede nothing, so they would keep the reserve's room.
            let room_bytes =
                sizes.part_bytes().min(if self.makes_good { spare_bytes } else { lent_bytes });
            let has_written = self.round.is_some()
                && room_bytes >= SMALLEST_PART_BYTES
                && self.write_part(census, sizes, room_bytes).is_ok();
            let census = self.census();
            if !census.segments.iter().any(|it| it.needs_renewal()) {
                shared.delete_dead(&census, Pace::hurried())?;
                shared.shrink(&self.census(), self.round.as_ref(), &*self.live);
            }
            let after_bytes = shared.catalog.lock().closed_bytes();
            // No segment can shrink for keys that came after the round began, so it would spend the whole reserve.
            if after_bytes > before_bytes.saturating_add(spare_bytes) {
                self.round.take_if(|round| round.is_behind(&census));
            }
            io::Result::Ok(has_written || after_bytes < before_bytes)
        })?;
        let is_waiting = shared.queue.backlog_bytes() > 0 || !self.lacking().is_empty();
        let is_jammed = !self.makes_good && (was_full || shared.health.is_full());
        if has_gained
            || (is_waiting && shared.remove_foreign(true))
            || (is_jammed && shared.unjam(&self.census(), sizes, &self.must_stop))
        {
            return Ok(());
        }
        self.round = None;
        shared.health.has_nothing_to_free.store(shared.health.is_full(), Relaxed);
        Err(io::ErrorKind::StorageFull.into())
    }

    fn write_part(&mut self, census: &Census, sizes: &Sizes, full_bytes: u64) -> io::Result<()> {
        let (began, full_bytes) = (Instant::now(), full_bytes.min(self.largest_part_bytes));
        let Some(round) = &self.round else { return Ok(()) };
        let mut part = round.scan(&*self.live, census, full_bytes, self.pace(SCANNING_SPEEDUP));
        // The round outlasts this failure, or it might never end on a disk that keeps filling.
        self.match_log(round, &mut part)?;
        let Some(mut round) = self.round.take() else { return Ok(()) };
        let flush_log = || if self.wait_for_flush() { Ok(()) } else { Err(log_is_stuck()) };
        let pace = self.pace(WRITING_SPEEDUP);
        let written = round.write(&self.shared, &*self.live, &mut part, pace, flush_log);
        self.round = round.shard().and(Some(round));
        self.last_part = LastPart {
            began,
            bytes: part.bytes,
            headroom_bytes: sizes.headroom_bytes(),
            needed_bytes: sizes.needed_bytes,
        };
        self.lag = (self.lag + began.elapsed())
            .saturating_sub(self.time_for(part.bytes))
            .min(2 * LONGEST_LAG);
        let half_bytes = full_bytes.min(part.bytes) / 2;
        if written.as_ref().is_err_and(means_full) && half_bytes >= SMALLEST_PART_BYTES {
            self.largest_part_bytes = half_bytes;
            return self.write_part(census, sizes, half_bytes);
        }
        written?;
        if self.makes_good && !part.completes.is_empty() {
            for shard in part.completes {
                self.to_rebuild.remove(&shard);
                self.shared.behind.end(shard);
            }
            // Those who wait for the disk hear of it only through a flush.
            self.shared.queue.push_nothing();
        }
        Ok(())
    }

    /// Sees that the log has all that the part does: by a flush, or on a full disk by taking the part back.
    fn match_log(&self, round: &Round, part: &mut Part) -> io::Result<()> {
        while !self.wait_for_flush() {
            if self.makes_good || self.must_stop.load(Relaxed) {
                return Err(log_is_stuck());
            }
            if let Some(segments) = self.shared.segments_at_rest() {
                if self.shared.queue.backlog_bytes() == 0
                    && !round.shards().any(|it| self.shared.behind.has(it))
                {
                    return self.shared.flush_removals(&segments);
                }
                return round.rewind(&self.shared, &*self.live, part, &segments);
            }
        }
        Ok(())
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(self.speed.map_or(0.0, |speed| bytes as f64 / speed))
    }

    fn pace(&self, speedup: f64) -> Pace {
        Pace::at(self.speed.filter(|_| self.lag < LONGEST_LAG).map(|speed| speed * speedup))
    }

    fn census(&self) -> Census {
        Census::take(&self.shared, &*self.live)
    }

    /// For all that has been appended so far. It gives up on a full disk, which only this thread can free.
    fn wait_for_flush(&self) -> bool {
        let queue = &self.shared.queue;
        let position = queue.appended();
        queue.wake_writer();
        while !(self.shared.health.is_full() || self.must_stop.load(Relaxed)) {
            if queue.wait_written(position, Instant::now() + SHORT_INTERVAL) {
                break;
            }
            self.shared.health.checkpoint.start();
        }
        queue.wait_written(position, Instant::now())
    }

    /// A failing writer wakes this thread at each attempt, which is no reason to try again.
    fn pause(&self) {
        let until = Instant::now() + CHECK_INTERVAL;
        while Instant::now() < until && !self.must_stop.load(Relaxed) {
            thread::park_timeout(until.saturating_duration_since(Instant::now()));
        }
    }
}

fn log_is_stuck() -> io::Error {
    io::Error::new(io::ErrorKind::StorageFull, "the log cannot be flushed")
}
