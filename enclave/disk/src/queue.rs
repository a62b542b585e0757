//! The entries between `append` and the disk, and how far the disk has come.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use pawl_core::Position;

use crate::section::{Item, size_bytes};

/// The writer joins as many of these as its disk has room for.
const SMALLEST_BATCH_BYTES: u64 = 1 << 20;
const MOST_ITEMS_AHEAD: usize = 4_096;

#[derive(Default)]
pub(crate) struct Queue {
    waiting: Mutex<Waiting>,
    /// Signalled for the writer: there is work, or the queue has closed.
    filled: Condvar,
    /// Signalled by the writer: `durable` or `written` has moved.
    flushed: Condvar,
    durable: AtomicU64,
    backlog_bytes: AtomicU64,
}

/// Consecutive entries that are flushed together.
#[derive(Default)]
pub(crate) struct Batch {
    pub items: Vec<Item>,
    /// Entries that are encoded already. Each frame comes after so many of the items.
    pub frames: Vec<(usize, Vec<u8>)>,
    pub bytes: u64,
    pub last: Position,
}

#[derive(Default)]
struct Waiting {
    batches: VecDeque<Batch>,
    appended: Position,
    /// What is on the disk. `durable` lags behind this while writes are throttled.
    written: Position,
    /// How many the last batch had. The next begins with room for as many, and so is seldom moved.
    last_items: usize,
    is_closed: bool,
}

impl Batch {
    /// The frames keep their places among the rest.
    pub fn remove_items(&mut self, is_removed: impl Fn(&Item) -> bool) {
        for (after, _) in &mut self.frames {
            *after -= self.items[..*after].iter().filter(|it| is_removed(it)).count();
        }
        self.items.retain(|it| !is_removed(it));
    }
}

impl Queue {
    /// The items share the position, and a flush. An idle writer sleeps on until [`Queue::wake_writer`].
    pub fn push<const N: usize>(&self, items: [Item; N]) -> Position {
        let bytes = items.iter().map(|(_, entry)| size_bytes(entry) as u64).sum();
        self.take_position(bytes, |batch| batch.items.extend(items))
    }

    pub fn push_frame(&self, frame: Vec<u8>) -> Position {
        self.take_position(frame.len() as u64, |batch| {
            batch.frames.push((batch.items.len(), frame))
        })
    }

    /// Has the writer make a flush, though it may have no entry to write.
    pub fn push_nothing(&self) -> Position {
        let position = self.push([]);
        self.filled.notify_one();
        position
    }

    fn take_position(&self, bytes: u64, add: impl FnOnce(&mut Batch)) -> Position {
        let mut waiting = self.waiting.lock();

        waiting.appended += 1;
        let position = waiting.appended;
        if waiting.batches.back().is_none_or(|batch| batch.bytes >= SMALLEST_BATCH_BYTES) {
            let items = Vec::with_capacity(waiting.last_items);
            waiting.batches.push_back(Batch { items, ..Batch::default() });
        }
        let batch = waiting.batches.back_mut().expect("there is a batch with room");
        add(batch);
        batch.bytes += bytes;
        batch.last = position;
        self.backlog_bytes.fetch_add(bytes, Relaxed);
        position
    }

    /// Adds the batches that follow this one, as far as they fit.
    pub fn top_up(&self, batch: &mut Batch, most_bytes: u64) {
        let take =
            |room_bytes| self.waiting.lock().batches.pop_front_if(|it| it.bytes <= room_bytes);
        while let Some(Batch { items, frames, bytes, last }) =
            take(most_bytes.saturating_sub(batch.bytes))
        {
            let before = batch.items.len();
            batch.frames.extend(frames.into_iter().map(|(after, frame)| (before + after, frame)));
            batch.items.extend(items);
            (batch.bytes, batch.last) = (batch.bytes + bytes, last);
        }
    }

    pub fn wake_writer(&self) {
        if self.backlog_bytes() > 0 {
            self.filled.notify_one();
        }
    }

    /// Sleeps until there is a batch. Gives `None` after `longest`, or once the queue is closed.
    pub fn take(&self, longest: Duration) -> Option<Batch> {
        let mut waiting = self.waiting.lock();
        self.filled.wait_while_for(&mut waiting, |w| w.batches.is_empty() && !w.is_closed, longest);
        if waiting.is_closed { None } else { waiting.batches.pop_front() }
    }

    pub fn mark_written(&self, batch: &Batch) {
        self.backlog_bytes.fetch_sub(batch.bytes, Relaxed);
        let mut waiting = self.waiting.lock();
        (waiting.written, waiting.last_items) =
            (batch.last, batch.items.len().min(MOST_ITEMS_AHEAD));
        drop(waiting);
        self.flushed.notify_all();
    }

    /// Whether `position` was on the disk before the deadline.
    pub fn wait_written(&self, position: Position, deadline: Instant) -> bool {
        let mut waiting = self.waiting.lock();
        self.flushed.wait_while_until(&mut waiting, |it| it.written < position, deadline);
        waiting.written >= position
    }

    pub fn mark_durable(&self, position: Position) {
        // Under the lock, so that `wait_durable` cannot miss it between its test and its sleep.
        let waiting = self.waiting.lock();
        self.durable.store(position, Release);
        drop(waiting);
        self.flushed.notify_all();
    }

    /// Whether `position` became durable before the deadline.
    pub fn wait_durable(&self, position: Position, deadline: Instant) -> bool {
        let mut waiting = self.waiting.lock();
        self.flushed.wait_while_until(&mut waiting, |_| self.durable() < position, deadline);
        self.durable() >= position
    }

    pub fn appended(&self) -> Position {
        self.waiting.lock().appended
    }

    pub fn written(&self) -> Position {
        self.waiting.lock().written
    }

    pub fn durable(&self) -> Position {
        self.durable.load(Acquire)
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes.load(Relaxed)
    }

    pub fn close(&self) {
        self.waiting.lock().is_closed = true;
        self.filled.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.waiting.lock().is_closed
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::Entry;

    use super::*;

    #[test]
    fn frames_keep_their_places_when_items_are_removed() {
        let queue = Queue::default();
        for shard in [0, 1, 0, 2] {
            queue.push([(shard, Entry::Clear)]);
            queue.push_frame(Vec::new());
        }
        let mut batch = queue.take(Duration::ZERO).unwrap();
        batch.remove_items(|it| it.0 == 0);
        assert_eq!(Vec::from_iter(batch.frames.iter().map(|it| it.0)), [0, 1, 1, 2]);
    }
}
