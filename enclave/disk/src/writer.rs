//! The thread that turns batches into flushed frames, and outlasts a failing disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use pawl_core::Position;

use crate::log::Shared;
use crate::queue::Batch;
use crate::segment::{Buffer, OpenSegment};

/// A flush costs about the same however little it carries, so small ones start at least this far
/// apart. The first write after a quiet spell does not wait.
const FLUSH_SPACING: Duration = Duration::from_millis(1);
const WORTH_A_FLUSH_BYTES: u64 = 256 << 10;

/// A segment is a small part of the log, since compaction frees whole segments only.
const SEGMENTS_IN_LOG: u64 = 16;
const SMALLEST_SEGMENT_BYTES: u64 = 240 << 10;
/// With one more batch this must stay below `MAX_SEGMENT_BYTES`.
const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;

const FIRST_RETRY: Duration = Duration::from_millis(10);
const SLOWEST_RETRY: Duration = Duration::from_secs(1);

pub(crate) struct Writer {
    shared: Arc<Shared>,
    segment: Option<OpenSegment>,
    next_number: u64,
    buffer: Buffer,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, next_number: u64) -> Writer {
        Writer { shared, segment: None, next_number, buffer: Buffer::default() }
    }

    pub fn run(mut self, mut on_flush: impl FnMut(Position, Duration)) {
        while let Some(batch) = self.shared.queue.take() {
            let started = Instant::now();
            if !self.write_until_durable(&batch) {
                return;
            }
            self.shared.queue.mark_durable(&batch);
            on_flush(batch.last, started.elapsed());
            if batch.bytes + self.shared.queue.backlog_bytes() < WORTH_A_FLUSH_BYTES {
                thread::sleep(FLUSH_SPACING.saturating_sub(started.elapsed()));
            }
        }
    }

    /// Gives up only when the log is dropped.
    fn write_until_durable(&mut self, batch: &Batch) -> bool {
        let mut pause = FIRST_RETRY;
        while let Err(error) = self.write(batch) {
            self.close_segment();
            if !self.shared.queue.is_failing.swap(true, Relaxed) {
                let folder = self.shared.folder.path().display();
                tracing::error!(%error, %folder, "the disk is failing; acknowledging no writes");
            }
            thread::park_timeout(pause);
            pause = SLOWEST_RETRY.min(2 * pause);
            if self.shared.queue.is_closed() {
                return false;
            }
        }
        if self.shared.queue.is_failing.swap(false, Relaxed) {
            tracing::info!("the disk takes writes again");
        }
        true
    }

    fn write(&mut self, batch: &Batch) -> io::Result<()> {
        let folder = &self.shared.folder;
        let segment = match &mut self.segment {
            Some(segment) => segment,
            None => {
                let segment = OpenSegment::create(folder, self.next_number)?;
                self.next_number += 1;
                self.segment.insert(segment)
            }
        };
        segment.write(folder, &batch.items, &mut self.buffer)?;

        let mut catalog = self.shared.catalog.lock();
        catalog.open_bytes = segment.file_bytes();
        let share = catalog.bytes() / SEGMENTS_IN_LOG;
        drop(catalog);
        if segment.used_bytes() >= share.clamp(SMALLEST_SEGMENT_BYTES, LARGEST_SEGMENT_BYTES) {
            self.close_segment();
        }
        Ok(())
    }

    fn close_segment(&mut self) {
        let closed = self.segment.take().and_then(OpenSegment::close);
        let mut catalog = self.shared.catalog.lock();
        catalog.closed.extend(closed);
        catalog.open_bytes = 0;
        if let Some(compactor) = &catalog.compactor {
            compactor.unpark();
        }
    }
}
