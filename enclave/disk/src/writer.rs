//! The thread that turns batches into flushed frames, and outlasts a failing disk.

use std::collections::VecDeque;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use std::{io, thread};

use pawl_core::{Entry, Position};

use crate::catalog::Closed;
use crate::format::{Header, count_of};
use crate::health::means_full;
use crate::log::Shared;
use crate::queue::Batch;
use crate::section::Item;
use crate::segment::{Buffer, OpenSegment, ZEROS_AHEAD_BYTES};

/// A flush costs about the same however little it carries, so small ones start at least this far
/// apart. The first write after a quiet spell does not wait.
const FLUSH_SPACING: Duration = Duration::from_micros(pawl_core::GRANULE);
const WORTH_A_FLUSH_BYTES: u64 = 256 << 10;

/// Under a backlog one flush takes this much, since a disk may be slow to flush and yet quick to write.
pub const LARGEST_BATCH_BYTES: u64 = 22 << 20;

/// An idle disk is tried this often, so that a fault is known before a write depends on it.
const PROBE_INTERVAL: Duration = Duration::from_micros(2 * pawl_core::TICK);

const FIRST_RETRY: Duration = Duration::from_micros(2 * pawl_core::TARGET);
const SLOWEST_RETRY: Duration = Duration::from_micros(2 * pawl_core::TICK);

pub(crate) struct Writer {
    shared: Arc<Shared>,
    segment: Option<OpenSegment>,
    buffer: Buffer,
    /// The segments that were loaded have lower counts.
    first_count: u64,
    /// Those that [the throttle](crate::throttle) delays, oldest first.
    unreported: VecDeque<Flush>,
}

struct Flush {
    last: Position,
    started: Instant,
    ended: Instant,
}

impl Writer {
    pub fn new(shared: Arc<Shared>) -> Writer {
        let first_count = count_of(*shared.next_number.lock());
        let (segment, buffer, unreported) = Default::default();
        Writer { shared, segment, buffer, first_count, unreported }
    }

    pub fn run(mut self, mut on_flush: impl FnMut(Position, Duration)) {
        loop {
            let longest = if self.unreported.is_empty() { PROBE_INTERVAL } else { FLUSH_SPACING };
            let Some(mut batch) = self.shared.queue.take(longest) else {
                if self.shared.queue.is_closed() {
                    return;
                }
                if !self.unreported.is_empty() {
                    self.report(self.delay(), &mut on_flush);
                    continue;
                }
                // An idle thread would keep the memory of its largest flush.
                self.buffer = Buffer::default();
                mimalloc::collect(false);
                self.probe();
                continue;
            };
            if batch.bytes > 0 && !self.await_renewals() {
                return;
            }
            if self.shared.queue.backlog_bytes() > batch.bytes + WORTH_A_FLUSH_BYTES {
                let usual_bytes = self.shared.catalog.lock().full_segment_bytes();
                self.shared.queue.top_up(
                    &mut batch,
                    self.shared.roomy_segment_bytes(usual_bytes, LARGEST_BATCH_BYTES),
                );
            }
            let started = Instant::now();
            if !self.write_until_durable(&mut batch, &mut on_flush) {
                return;
            }
            self.shared.queue.mark_written(&batch);
            self.unreported.push_back(Flush { last: batch.last, started, ended: Instant::now() });
            self.report(self.delay(), &mut on_flush);
            if batch.bytes + self.shared.queue.backlog_bytes() < WORTH_A_FLUSH_BYTES {
                thread::sleep(FLUSH_SPACING.saturating_sub(started.elapsed()));
            }
        }
    }

    fn delay(&self) -> Duration {
        self.shared.catalog.lock().delay()
    }

    fn report(&mut self, delay: Duration, on_flush: &mut impl FnMut(Position, Duration)) {
        while let Some(flush) = self.unreported.pop_front_if(|it| it.ended.elapsed() >= delay) {
            self.shared.queue.mark_durable(flush.last);
            on_flush(flush.last, flush.ended - flush.started);
        }
    }

    /// A stamp counts all that was loaded, so none may reach the disk before that has. Nothing counts as
    /// durable meanwhile in any case. Gives up only when the log is dropped.
    fn await_renewals(&mut self) -> bool {
        let (shared, first_count) = (Arc::clone(&self.shared), self.first_count);
        let is_awaited =
            |it: &Closed| it.needs_renewal() && count_of(it.header.number) < first_count;
        let mut probed = Instant::now();
        while shared.has_unflushed.load(SeqCst)
            && shared.catalog.lock().closed.iter().any(is_awaited)
        {
            thread::park_timeout(FIRST_RETRY);
            if shared.queue.is_closed() {
                return false;
            }
            if probed.elapsed() >= PROBE_INTERVAL {
                self.probe();
                probed = Instant::now();
            }
        }
        true
    }

    fn probe(&mut self) {
        Arc::clone(&self.shared).attempt(|| {
            let outcome = self.write_unnamed_file();
            // A full disk frees itself only while no segment is open.
            if outcome.as_ref().is_err_and(means_full) {
                self.close_segment();
            }
            outcome
        });
    }

    /// That leaves the folder as it is.
    fn write_unnamed_file(&self) -> io::Result<()> {
        let file = tempfile::tempfile_in(self.shared.folder.path());
        let flushed = file.and_then(|it| it.write_all_at(&[0], 0).and_then(|()| it.sync_data()));
        match flushed.as_ref().map_err(io::Error::kind) {
            // A missing folder is made again, and a limit on file size says nothing of the disk.
            Err(io::ErrorKind::NotFound | io::ErrorKind::FileTooLarge) => Ok(()),
            _ => flushed,
        }
    }

    /// Gives up only when the log is dropped.
    fn write_until_durable(
        &mut self,
        batch: &mut Batch,
        on_flush: &mut impl FnMut(Position, Duration),
    ) -> bool {
        let (shared, mut pause) = (Arc::clone(&self.shared), FIRST_RETRY);
        loop {
            if shared.queue.written() < shared.lent_until.load(SeqCst)
                && self.write_in_reserve(batch)
            {
                return true;
            }
            // The room that the checkpointer has taken from the reserve is not for this batch.
            let turn = shared.health.is_full().then(|| shared.reserve_in_use.lock());
            if shared.attempt(|| self.write(batch, false).inspect_err(|_| self.close_segment())) {
                return true;
            }
            drop(turn);
            self.report(Duration::ZERO, on_flush);
            thread::park_timeout(pause);
            pause = SLOWEST_RETRY.min(2 * pause);
            if shared.queue.is_closed() {
                return false;
            }
        }
    }

    /// The disk goes on counting as full, so that replicas add nothing to the queue.
    fn write_in_reserve(&mut self, batch: &mut Batch) -> bool {
        let shared = Arc::clone(&self.shared);
        let outcome = shared.with_reserve(|| {
            let _writing = shared.writing.lock();
            let outcome = self.write(batch, true);
            self.close_segment();
            outcome
        });
        outcome.inspect_err(|_| shared.lent_until.store(0, SeqCst)).is_ok()
    }

    fn write(&mut self, batch: &mut Batch, may_take_reserve: bool) -> io::Result<()> {
        self.shared.keep_as_asked()?;
        let overflows = |it: &OpenSegment| it.used_bytes() + batch.bytes > LARGEST_BATCH_BYTES;
        if self.shared.must_begin_segment.swap(false, SeqCst)
            || self.segment.as_ref().is_some_and(overflows)
        {
            self.close_segment();
        }
        let segment = match &mut self.segment {
            Some(segment) => segment,
            None => self.segment.insert(begin_segment(&self.shared)?),
        };
        // Only now, since a volume that has been swapped in must be locked even if it is full.
        if !may_take_reserve
            && self.shared.would_take_reserve(batch.bytes + ZEROS_AHEAD_BYTES as u64)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        // A shard that seems new may have its records in a segment that was not loaded. Without the
        // `Clear`, the next start finds more than this one knew, which a cache may always hold. But that
        // matches no stamp, so the shard needs a checkpoint once it has recovered.
        let is_clear = |(_, entry): &Item| *entry == Entry::Clear;
        if batch.items.iter().any(is_clear) && self.shared.catalog.lock().unloaded() > 0 {
            for (shard, _) in batch.items.iter().filter(|it| is_clear(it)) {
                self.shared.behind.defer(*shard, true);
                self.shared
                    .catalog
                    .lock()
                    .partial_run
                    .iter_mut()
                    .for_each(|it| it.on_return(*shard));
            }
            batch.remove_items(is_clear);
        }
        segment.write(&self.shared.folder, batch, &mut self.buffer)?;

        let full_bytes = self.shared.edit_catalog(|catalog| {
            catalog.open_bytes = segment.file_bytes();
            catalog.full_segment_bytes()
        });
        if segment.used_bytes() >= full_bytes {
            self.close_segment();
        }
        Ok(())
    }

    fn close_segment(&mut self) {
        let mut closed = self.segment.take().and_then(OpenSegment::close);
        let is_lost =
            closed.as_ref().is_some_and(|it| it.id.is_some_and(|id| id.has_left(&it.path)));
        closed.iter_mut().for_each(|it| it.is_lost = is_lost);
        self.shared.edit_catalog(|catalog| {
            catalog
                .logged_shards
                .extend(closed.iter().flat_map(|it| it.contents.shard_bytes.keys()));
            catalog.closed.extend(closed);
            (catalog.open, catalog.open_bytes) = (None, 0);
            catalog.wake_checkpointer();
        });
        if is_lost {
            self.shared.demand_rebuild();
        }
    }
}

fn begin_segment(shared: &Shared) -> io::Result<OpenSegment> {
    let folder = &shared.folder;
    if folder.restore()? {
        shared.demand_rebuild();
    }
    // The host may have put segments here, and this one must be replayed after them.
    if !shared.is_whole() {
        shared.look_for_strays()?;
    }
    let number = shared.take_number();
    let salt = (folder.draw_salt)();
    let mut header = Header::new(folder.keys.current(), &salt, number, None);
    header.access_version = shared.access_version.load(SeqCst);
    header.provisional = shared.catalog.lock().provisional_mark();
    let path = folder.segment_path(&header);
    shared.catalog.lock().open_key = header.key;
    shared.catalog.lock().open = Some((path.clone(), None));
    let segment = OpenSegment::create(path.clone(), header, salt)?;
    shared.catalog.lock().open = Some((path, Some(segment.id)));
    Ok(segment)
}
