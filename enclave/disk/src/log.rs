//! The running log, as the node sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_core::{Entry, Log, Position, ShardId};

use crate::catalog::Catalog;
use crate::queue::Queue;
use crate::writer::Writer;
use crate::{Error, Folder, Loaded};

const MAX_BACKLOG_BYTES: u64 = 64 << 20;

/// Dropping it abandons what is not yet flushed, as a crash would, and unlocks the folder.
pub struct DiskLog {
    pub(crate) shared: Arc<Shared>,
    writer: Option<JoinHandle<()>>,
}

/// What the node's threads, the writer and compaction have in common.
pub(crate) struct Shared {
    pub folder: Folder,
    pub queue: Queue,
    pub catalog: Mutex<Catalog>,
}

impl Loaded {
    /// Starts the writer. After each flush, it calls `on_flush` with the new durable position and
    /// the time that sealing, writing and flushing took.
    pub fn start(
        self,
        on_flush: impl FnMut(Position, Duration) + Send + 'static,
    ) -> Result<DiskLog, Error> {
        let Loaded { folder, catalog, next_number, .. } = self;
        let shared = Arc::new(Shared { folder, queue: Queue::default(), catalog: catalog.into() });
        let writer = Writer::new(Arc::clone(&shared), next_number);
        let writer =
            thread::Builder::new().name("log-writer".into()).spawn(|| writer.run(on_flush));
        Ok(DiskLog { shared, writer: Some(writer.map_err(Error::Thread)?) })
    }
}

impl DiskLog {
    /// Appends an entry that may not be flushed until [`DiskLog::begin_flush`], so that all those
    /// of a burst share one flush.
    pub fn append_quietly(&self, shard: ShardId, entry: Entry) -> Position {
        self.shared.queue.push((shard, entry))
    }

    pub fn begin_flush(&self) {
        self.shared.queue.wake_writer();
    }

    /// Waits for all that has been appended so far, and says whether it was flushed in time.
    #[must_use]
    pub fn flush(&self, timeout: Duration) -> bool {
        let queue = &self.shared.queue;
        queue.wake_writer();
        queue.wait_durable(queue.appended(), Instant::now() + timeout)
    }

    /// The last attempt to write failed. The writer keeps trying, and loses nothing.
    pub fn is_failing(&self) -> bool {
        self.shared.queue.is_failing.load(Relaxed)
    }

    /// What is appended but not yet durable. A new entry waits behind all of it, so bulk work
    /// should keep this to a few megabytes.
    pub fn backlog_bytes(&self) -> u64 {
        self.shared.queue.backlog_bytes()
    }

    /// The size of this node's segments together.
    pub fn disk_bytes(&self) -> u64 {
        self.shared.catalog.lock().bytes()
    }
}

impl Log for DiskLog {
    fn append(&self, shard: ShardId, entry: Entry) -> Position {
        let position = self.append_quietly(shard, entry);
        self.begin_flush();
        position
    }

    fn durable(&self) -> Position {
        self.shared.queue.durable()
    }

    fn is_backlogged(&self) -> bool {
        self.is_failing() || self.backlog_bytes() > MAX_BACKLOG_BYTES
    }
}

impl Drop for DiskLog {
    fn drop(&mut self) {
        self.shared.queue.close();
        if let Some(writer) = self.writer.take() {
            writer.thread().unpark();
            // A panic there has been printed already.
            let _ = writer.join();
        }
    }
}
