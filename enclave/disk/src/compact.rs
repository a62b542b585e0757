//! Keeps the log within twice the live data, by moving what is still needed from the oldest
//! segments to the newest and deleting the oldest. Writes that outrun that are held back.
//!
//! Strictly oldest first: a `Replace` may be forgotten only after every record that it overrode.

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pawl_core::{Entry, Record, ShardId, Usage};

use crate::catalog::Closed;
use crate::folder::{open_segment, remove};
use crate::format::{ITEM_OVERHEAD_BYTES, size_bytes};
use crate::log::Shared;
use crate::reader::Reader;
use crate::remains::Remains;
use crate::squeeze::{renew_unflushed, squeeze};
use crate::{DiskLog, Error};

/// Compaction starts gently when the log is this many times the live data, and doubles its speed
/// with each step beyond. So it settles at whatever speed the writes call for.
const START_RATIO: f64 = 1.6;
const DOUBLING_STEP: f64 = 0.06;
const GENTLEST_BYTES_PER_SECOND: f64 = 16e6;
/// Below this, waste is not worth a thought.
const FLOOR_BYTES: u64 = 512 << 10;
/// Live writes queue behind compaction's, so it adds only so much to one flush. That share doubles
/// with its speed.
const GENTLEST_SHARE_BYTES: u64 = 512 << 10;
const LARGEST_SHARE_BYTES: u64 = 8 << 20;
/// Segments that hold little but garbage share one flush, up to about this much of them.
const ROUND_BYTES: u64 = 64 << 20;

/// Writes are held back once the log is this many times the live data, and the slack. The slack
/// lets a small log take a burst.
const LIMIT_RATIO: u64 = 2;
const SLACK_BYTES: u64 = 16 << 20;
/// A disk that is short of room lowers that limit, but no further than compaction is sure to reach.
const TIGHTEST_RATIO: f64 = START_RATIO + 2.0 * DOUBLING_STEP;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How soon a wait for a flush sees that the disk is full.
const FULL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The records in the node's memory, which are what the log must hold.
pub trait Live: Send + Sync {
    /// Of the live records of all shards.
    fn usage(&self) -> Usage;

    /// If not, all of the shard's records in the log are garbage.
    fn holds(&self, shard: ShardId) -> bool;

    /// Appends this record again, under its shard's lock, if it is still the highest held for its
    /// key. Says whether it did.
    fn rewrite(&self, shard: ShardId, logged: &Record) -> bool;

    /// Appends again each live record, of any shard, that is wanted. Calls `pace`, with no lock held,
    /// after every few hundred.
    fn rewrite_all(&self, is_wanted: &dyn Fn(ShardId, &Record) -> bool, pace: &mut dyn FnMut());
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
        let task = Task {
            shared: Arc::clone(&log.shared),
            live,
            must_stop: Arc::clone(&must_stop),
            squeeze_at: Instant::now().into(),
        };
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
    /// A full disk is not squeezed again before this.
    squeeze_at: Cell<Instant>,
}

/// One pass over the segments that there were when it began.
#[derive(Default)]
struct Lap {
    segments_left: usize,
    live_bytes: u64,
    moved_bytes: u64,
}

/// A segment whose live records have been appended again.
struct Spent {
    segment: Closed,
    /// How many entries could be read from it, live or not.
    found: u64,
    /// Some entry in it drops records that come earlier in the log.
    overrides: bool,
}

impl Task {
    fn run(&self) -> Result<Infallible, Stopped> {
        let (mut check_at, mut lap) = (Instant::now(), Lap::default());
        loop {
            self.shared.health.compaction.start();
            if Instant::now() >= check_at {
                check_at = Instant::now() + CHECK_INTERVAL;
                self.shared.inspect();
                self.shared.remove_foreign(false);
            }
            self.make_room();
            let (needed, closed) = (self.set_limit(LIMIT_RATIO), self.closed());
            let has_unflushed = closed.iter().any(|segment| !segment.is_flushed);
            if !has_unflushed && self.shared.has_unflushed.swap(false, SeqCst) {
                // Those who wait for the log hear of it only through a flush.
                self.shared.queue.push_nothing();
            }
            if !self.shared.is_whole() {
                self.rebuild()?;
                lap = Lap::default();
            } else if has_unflushed || (!closed.is_empty() && self.ratio(needed, 0) > START_RATIO) {
                self.compact(&closed, needed, &mut lap)?;
            } else {
                self.sleep(check_at.saturating_duration_since(Instant::now()))?;
            }
        }
    }

    /// Moves the live records of the oldest few segments, waits for one flush, and deletes them.
    fn compact(&self, closed: &[Closed], needed: u64, lap: &mut Lap) -> Result<(), Stopped> {
        if lap.segments_left == 0 {
            *lap = Lap { segments_left: closed.len(), live_bytes: needed, moved_bytes: 0 };
        }
        // Nothing is acknowledged until these are gone, so there is nobody to be gentle for.
        let unflushed = closed.iter().rposition(|it| !it.is_flushed).map_or(0, |index| index + 1);
        let ratio = if unflushed > 0 { LIMIT_RATIO as f64 } else { self.ratio(needed, 0) };
        let haste = haste(ratio);
        let (mut spent, mut spent_bytes, moved_before) = (Vec::new(), 0, lap.moved_bytes);
        for segment in closed.iter().take(lap.segments_left) {
            // These copies are not made for want of room, so there may be no garbage to make way for them.
            if unflushed > 0 && !self.has_room_for(segment) {
                if !spent.is_empty() {
                    break;
                }
                if self.renew_in_place(closed) {
                    *lap = Lap::default();
                    return Ok(());
                }
            }
            let read = self.move_live_records(segment, haste, lap, |_, _| ())?;
            if read.found < segment.entries {
                self.report_damage(segment);
                return Ok(());
            }
            spent.push(read);
            spent_bytes += segment.bytes;
            let is_enough =
                spent.len() >= unflushed && self.ratio(needed, spent_bytes) <= START_RATIO;
            let has_had_share = lap.moved_bytes - moved_before >= share_bytes(haste);
            if is_enough || has_had_share || spent_bytes >= ROUND_BYTES {
                break;
            }
        }
        self.delete(&spent)?;
        lap.segments_left -= spent.len();
        // A crash in mid-compaction or a mix of snapshots leaves two copies of a record. Both
        // look live, so moving them would go on for ever and free nothing.
        let live_bytes = lap.live_bytes.max(needed);
        if lap.moved_bytes > live_bytes + live_bytes / 4 {
            tracing::warn!("many records are on disk twice; dropping the earlier copies");
            squeeze(&self.shared, &*self.live);
            *lap = Lap::default();
        }
        Ok(())
    }

    /// Says whether that has left fewer segments unflushed.
    fn renew_in_place(&self, before: &[Closed]) -> bool {
        let mut reserve = self.shared.reserve.lock();
        reserve.spend(&self.shared.folder);
        renew_unflushed(&self.shared);
        let unflushed = |closed: &[Closed]| closed.iter().filter(|it| !it.is_flushed).count();
        unflushed(&self.closed()) < unflushed(before)
    }

    fn move_live_records(
        &self,
        segment: &Closed,
        haste: f64,
        lap: &mut Lap,
        mut on_moved: impl FnMut(ShardId, &Record),
    ) -> Result<Spent, Stopped> {
        let mut spent = Spent { segment: segment.clone(), found: 0, overrides: false };
        let Ok(Some(file)) = open_segment(&segment.path) else { return Ok(spent) };
        // Reading ahead would put megabytes in front of the next flush.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        let (mut due, mut moved_before) = (Instant::now(), lap.moved_bytes);
        for frame in Reader::new(&self.shared.folder.key, file).into_iter().flatten() {
            spent.found += frame.len() as u64;
            let bytes: usize = frame.iter().map(|(_, entry)| size_bytes(entry)).sum();
            for (shard, entry) in frame {
                spent.overrides |= !matches!(entry, Entry::Keep(_));
                if let Entry::Keep(record) | Entry::Replace(_, Some(record)) = entry
                    && self.live.rewrite(shard, &record)
                {
                    on_moved(shard, &record);
                    lap.moved_bytes += (ITEM_OVERHEAD_BYTES + record.size_bytes()) as u64;
                }
            }
            due += Duration::from_secs_f64(bytes as f64 / (GENTLEST_BYTES_PER_SECOND * haste));
            self.sleep(due.saturating_duration_since(Instant::now()))?;
            if lap.moved_bytes - moved_before >= share_bytes(haste) {
                moved_before = lap.moved_bytes;
                self.wait_for_room(GENTLEST_SHARE_BYTES)?;
            }
        }
        Ok(spent)
    }

    /// Logs all that is in memory again, and deletes every earlier segment. What those lack comes first.
    /// The rest is moved one segment at a time, so that the disk need not hold the data twice.
    fn rebuild(&self) -> Result<(), Stopped> {
        tracing::warn!("writing the log afresh from memory");
        self.shared.begin_segment_from(0);
        self.shared.queue.push_nothing();
        self.wait_for_flush()?;
        let losses = self.shared.losses.load(SeqCst);
        let mut remains = Remains::read(&self.shared, &self.closed());
        self.set_limit(LIMIT_RATIO + 1);
        // A stop lets the rest through unpaced, and is seen at the next wait.
        let pace = &mut || drop(self.wait_for_room(LARGEST_SHARE_BYTES));
        self.live.rewrite_all(&|shard, record| !remains.have(shard, record), pace);
        let mut has_waited = false;
        // A squeeze may change the catalog during any wait.
        while let Some(segment) = self.closed().into_iter().next()
            && let Some(entries) = remains.entries_in(&segment)
        {
            if !self.can_move(&segment) {
                // No write need fail while this waits, so the disk may never count as full.
                if self.shared.remove_foreign(true) {
                    continue;
                }
                if !std::mem::replace(&mut has_waited, true) {
                    tracing::warn!("the disk needs more room before the log can be written afresh");
                }
                self.sleep(CHECK_INTERVAL)?;
                self.make_room();
                continue;
            }
            let spent = self.move_live_records(
                &segment,
                haste(LIMIT_RATIO as f64),
                &mut Lap::default(),
                |shard, record| remains.forget(shard, record),
            )?;
            if spent.found < entries {
                self.report_damage(&segment);
                return Ok(());
            }
            self.delete(&[spent])?;
        }
        // Whatever has become of the segments meanwhile, each record that was left to them and has not been
        // moved is logged now. A squeeze drops one that a `Clear` follows, though its newer copy was lost.
        self.live.rewrite_all(&|shard, record| remains.have(shard, record), pace);
        self.wait_for_flush()?;
        // The reserve may be gone too, or be a copy that takes no room.
        self.shared.reserve.lock().spend(&self.shared.folder);
        self.shared.losses_made_good.store(losses, SeqCst);
        Ok(())
    }

    /// Copies that did not fit would hold up every write behind them, until a squeeze made room. That
    /// takes garbage, so without any to spare the copies must fit.
    fn can_move(&self, segment: &Closed) -> bool {
        self.ratio(self.set_limit(LIMIT_RATIO + 1), 0) > START_RATIO || self.has_room_for(segment)
    }

    /// A segment whose file is gone has nothing to be copied.
    fn has_room_for(&self, segment: &Closed) -> bool {
        let wanted_bytes = segment.bytes + self.shared.queue.backlog_bytes() + FLOOR_BYTES;
        self.shared.folder.free_bytes().is_none_or(|free_bytes| free_bytes >= wanted_bytes)
            || segment.path.try_exists().is_ok_and(|exists| !exists)
    }

    fn report_damage(&self, segment: &Closed) {
        tracing::warn!(path = ?segment.path, "a segment is damaged");
        self.shared.demand_rebuild();
    }

    fn delete(&self, spent: &[Spent]) -> Result<(), Stopped> {
        // This covers the records that were moved, and also the newer ones that made others dead.
        self.wait_for_flush()?;
        let sync = || self.shared.folder.sync();
        for (index, &Spent { ref segment, found, overrides }) in spent.iter().enumerate() {
            let (path, is_accounted_for) = (&segment.path, segment.is_accounted_for(found));
            self.shared.health.compaction.start();
            if overrides && index > 0 {
                self.insist(sync)?;
            }
            if is_accounted_for {
                self.insist(|| remove(path))?;
            } else {
                tracing::warn!(
                    ?path,
                    "keeping a segment that was not all loaded, for the next start"
                );
            }
            self.shared.edit_catalog(|catalog| {
                catalog.closed.retain(|closed| closed.path != *path);
                catalog.aside.extend((!is_accounted_for).then(|| path.clone()));
            });
            self.set_limit(if self.shared.is_whole() { LIMIT_RATIO } else { LIMIT_RATIO + 1 });
        }
        self.insist(sync)
    }

    fn insist(&self, step: impl Fn() -> io::Result<()>) -> Result<(), Stopped> {
        if let Err(error) = step() {
            tracing::error!(%error, "cannot delete a segment; compaction waits until it can");
            // The folder may be gone, and then the writer makes it again.
            self.shared.queue.push_nothing();
            while step().is_err() {
                self.pause(CHECK_INTERVAL)?;
            }
        }
        Ok(())
    }

    /// On a full disk nothing can be moved, so the segments are shrunk where they are. The reserve
    /// is the room for that. If they have no garbage, and records are waiting in the queue or for a
    /// rebuild, foreign segments must go.
    fn make_room(&self) {
        let mut reserve = self.shared.reserve.lock();
        if self.shared.health.is_full() && Instant::now() >= self.squeeze_at.get() {
            let began = Instant::now();
            reserve.spend(&self.shared.folder);
            let freed_bytes = squeeze(&self.shared, &*self.live);
            if freed_bytes > 0 {
                tracing::warn!(freed_bytes, "the disk was full; dropped the garbage from the log");
            } else if (self.shared.queue.backlog_bytes() == 0 && self.shared.is_whole())
                || !self.shared.remove_foreign(true)
            {
                // Reading the whole log in vain may take a tenth of the time.
                self.squeeze_at.set(Instant::now() + CHECK_INTERVAL.max(10 * began.elapsed()));
            }
        }
        if self.shared.health.is_full() && Instant::now() < self.squeeze_at.get() {
            self.shared.health.has_nothing_to_free.store(true, Relaxed);
        }
        let largest_bytes = self.shared.catalog.lock().largest_bytes();
        reserve.grow(&self.shared.folder, largest_bytes);
    }

    fn closed(&self) -> Vec<Closed> {
        self.shared.catalog.lock().closed.iter().cloned().collect()
    }

    /// Returns the size that the log would have with no garbage.
    ///
    /// A log may be over its limit through no write, as when a shard has moved away. The limit then
    /// follows it down, so that writes go on for as long as compaction gains on them.
    fn set_limit(&self, ratio: u64) -> u64 {
        let live = self.live.usage();
        let needed = live.bytes + live.registers * ITEM_OVERHEAD_BYTES as u64 + FLOOR_BYTES;
        let free_bytes = self.shared.folder.free_bytes().unwrap_or(u64::MAX);
        self.shared.edit_catalog(|catalog| {
            let following = catalog.closed_bytes() / 8 * 9 + SLACK_BYTES;
            let following = catalog.limit_bytes.unwrap_or(u64::MAX).min(following);
            // The open segment and one round of compaction come on top of the limit.
            let on_top = 2 * catalog.largest_bytes() + LARGEST_SHARE_BYTES;
            let fitting = catalog.bytes().saturating_add(free_bytes).saturating_sub(on_top);
            let fitting = fitting.max((TIGHTEST_RATIO * needed as f64) as u64);
            catalog.limit_bytes = Some(following.max(ratio * needed + SLACK_BYTES).min(fitting));
        });
        needed
    }

    fn ratio(&self, needed: u64, spent_bytes: u64) -> f64 {
        self.shared.catalog.lock().bytes().saturating_sub(spent_bytes) as f64 / needed as f64
    }

    /// Does not wait for a full disk, which can be squeezed only once no segment is being read.
    fn wait_for_room(&self, backlog_bytes: u64) -> Result<(), Stopped> {
        let (queue, health) = (&self.shared.queue, &self.shared.health);
        health.compaction.start();
        let position = queue.appended();
        while queue.backlog_bytes() > backlog_bytes
            && !health.is_full()
            && !queue.wait_durable(position, Instant::now() + FULL_CHECK_INTERVAL)
        {
            self.sleep(Duration::ZERO)?;
        }
        Ok(())
    }

    fn wait_for_flush(&self) -> Result<(), Stopped> {
        let queue = &self.shared.queue;
        let position = queue.appended();
        while !queue.wait_durable(position, Instant::now() + FULL_CHECK_INTERVAL) {
            self.sleep(Duration::ZERO)?;
            self.make_room();
        }
        Ok(())
    }

    /// Ends early when a segment is closed, which may mean more work.
    fn sleep(&self, time: Duration) -> Result<(), Stopped> {
        self.shared.health.compaction.stop();
        self.pause(time)?;
        self.shared.health.compaction.start();
        Ok(())
    }

    /// The same, but the time counts as that of a step that has not ended.
    fn pause(&self, time: Duration) -> Result<(), Stopped> {
        thread::park_timeout(time);
        if self.must_stop.load(Relaxed) { Err(Stopped) } else { Ok(()) }
    }
}

fn haste(ratio: f64) -> f64 {
    ((ratio - START_RATIO) / DOUBLING_STEP).clamp(0.0, 32.0).exp2()
}

fn share_bytes(haste: f64) -> u64 {
    LARGEST_SHARE_BYTES.min((GENTLEST_SHARE_BYTES as f64 * haste) as u64)
}
