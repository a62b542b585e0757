//! The running log, as the node sees it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_core::{
    DiskStamp, Entry, Epoch, Keeping, Kept, KeptDisk, Log, Parts, Position, Settings, ShardId,
};

use crate::behind::Behind;
use crate::catalog::{Catalog, Closed};
use crate::format::{Number, advance, first_number_under};
use crate::health::Health;
use crate::kept::KeptDisks;
use crate::queue::Queue;
use crate::round::OWN_SEGMENT_BYTES;
use crate::section::frames_of_kept;
use crate::writer::Writer;
use crate::{Error, Folder};

const MAX_BACKLOG_BYTES: i64 = 64 << 20;
/// Beyond this backlog a recovery leaves its records to a checkpoint, and so does not wait for the disk.
const DEFERRING_BACKLOG_BYTES: u64 = 8 << 20;

/// Dropping it abandons what is not yet flushed, as a crash would, and unlocks the folder.
pub struct DiskLog {
    pub(crate) shared: Arc<Shared>,
    loaded_position: Position,
    writer: Option<JoinHandle<()>>,
}

/// What the node's threads, the writer and the checkpointer have in common.
pub(crate) struct Shared {
    pub folder: Folder,
    pub queue: Queue,
    pub health: Health,
    /// Never held while the disk is asked for anything.
    pub catalog: Mutex<Catalog>,
    /// Held during each attempt to write.
    pub writing: Mutex<()>,
    pub reserve_in_use: Mutex<()>,
    pub reserve_lacks_bytes: AtomicU64,
    /// The log may take the reserve's room for the entries up to this position.
    pub lent_until: AtomicU64,
    pub behind: Behind,
    pub kept: KeptDisks,
    pub next_number: Mutex<Number>,
    /// For the headers of new segments.
    pub access_version: AtomicU64,
    /// The open segment is to take no more entries.
    pub must_begin_segment: AtomicBool,
    /// Each time that the folder is found not to hold the log is a loss, which a rebuild makes good.
    pub losses: AtomicU64,
    pub losses_made_good: AtomicU64,
    /// How many segments were unloaded when memory was last found to be complete without them.
    unloaded_made_good: AtomicU64,
    /// Some of what was loaded is not yet known to be on the disk, so nothing counts as durable.
    pub has_unflushed: AtomicBool,
    /// See [`DiskLog::review_foreign`].
    pub may_drop_foreign: AtomicBool,
    /// The backlog beyond which writes are held back. Below zero, the log is over its limit.
    room_bytes: AtomicI64,
}

impl Shared {
    pub fn edit_catalog<T>(&self, edit: impl FnOnce(&mut Catalog) -> T) -> T {
        let mut catalog = self.catalog.lock();
        let outcome = edit(&mut catalog);
        let room_bytes = catalog.room_bytes().unwrap_or(i64::MAX);
        self.room_bytes.store(room_bytes.min(MAX_BACKLOG_BYTES), Relaxed);
        outcome
    }

    /// Says whether the write succeeded, and lets it count toward the disk's health.
    pub fn attempt(&self, write: impl FnOnce() -> io::Result<()>) -> bool {
        let _writing = self.writing.lock();
        self.health.observe(self.folder.path(), write)
    }

    /// What is appended from now on goes into a new segment, which has at least this number.
    pub fn begin_segment_from(&self, number: Number) {
        let mut next = self.next_number.lock();
        *next = advance(*next, number);
        self.must_begin_segment.store(true, SeqCst);
    }

    pub fn take_number(&self) -> Number {
        let mut next = self.next_number.lock();
        *next += 1;
        *next - 1
    }

    /// Ends the open segment. All that is appended from now on is replayed after the number returned.
    pub fn cut(&self) -> Number {
        let number = self.take_number();
        self.begin_segment_from(0);
        self.queue.push_nothing();
        number
    }

    /// Keeps a segment that was not all loaded for the next start.
    pub fn set_aside(&self, segment: &Closed) {
        tracing::warn!(path = ?segment.path, "keeping a segment that was not all loaded, for the next start");
        self.edit_catalog(|catalog| {
            catalog.closed.retain(|it| it.path != segment.path);
            catalog.aside.insert(segment.path.clone());
        });
    }

    /// Whether segments that were not loaded may hold records that memory lacks.
    pub fn is_partly_loaded(&self) -> bool {
        self.catalog.lock().unloaded() > self.unloaded_made_good.load(SeqCst)
    }

    /// Every segment is flushed, and so many losses have been made good.
    pub fn note_whole(&self, losses: u64) {
        self.losses_made_good.store(losses, SeqCst);
        if self.is_whole() && self.has_unflushed.swap(false, SeqCst) {
            // Those who wait for the log hear of it only through a flush.
            self.queue.push_nothing();
        }
    }

    pub fn demand_rebuild(&self) {
        self.losses.fetch_add(1, SeqCst);
        self.catalog.lock().wake_checkpointer();
    }

    pub fn is_whole(&self) -> bool {
        self.losses_made_good.load(SeqCst) == self.losses.load(SeqCst)
    }
}

impl DiskLog {
    pub(crate) fn start(
        folder: Folder,
        catalog: Catalog,
        kept: KeptDisks,
        next_number: Number,
        on_flush: impl FnMut(Position, Duration) + Send + 'static,
    ) -> Result<DiskLog, Error> {
        let has_unflushed = catalog.closed.iter().any(|it| !it.is_flushed);
        let access_version = catalog.closed.iter().map(|it| it.header.access_version).max();
        let shared = Arc::new(Shared {
            folder,
            queue: Queue::default(),
            health: Health::default(),
            catalog: catalog.into(),
            writing: Mutex::default(),
            reserve_in_use: Mutex::default(),
            reserve_lacks_bytes: 0.into(),
            lent_until: 0.into(),
            behind: Behind::default(),
            kept,
            next_number: next_number.into(),
            access_version: access_version.unwrap_or(0).into(),
            must_begin_segment: false.into(),
            losses: 0.into(),
            losses_made_good: 0.into(),
            unloaded_made_good: 0.into(),
            has_unflushed: has_unflushed.into(),
            may_drop_foreign: false.into(),
            room_bytes: MAX_BACKLOG_BYTES.into(),
        });
        // The last run may have ended while it had spent the reserve.
        shared.keep_reserve();
        let loaded_position = if has_unflushed { shared.queue.push_nothing() } else { 0 };
        let writer = Writer::new(Arc::clone(&shared));
        let writer =
            thread::Builder::new().name("log-writer".into()).spawn(|| writer.run(on_flush));
        let writer = writer.map_err(Error::Thread)?;
        shared.catalog.lock().writer = Some(writer.thread().clone());
        Ok(DiskLog { shared, loaded_position, writer: Some(writer) })
    }

    /// What was loaded is on the disk once the log is durable up to here. That takes a
    /// [`Checkpointer`](crate::Checkpointer), if a segment could not be flushed.
    pub fn loaded_position(&self) -> Position {
        self.loaded_position
    }

    /// Must come before the first entry of any shard that this manifest has brought. The next start
    /// finds the serial with [`Folder::manifest_serial`].
    pub fn write_under(&self, manifest_serial: u64) {
        let number = first_number_under(manifest_serial);
        if number > *self.shared.next_number.lock() {
            self.shared.begin_segment_from(number);
            // An idle log from release 0.2 gets its serial too.
            if self.disk_bytes() > 0 {
                self.shared.queue.push_nothing();
            }
        }
    }

    /// The highest version that [`DiskLog::name_access`] has been given, in this run or an earlier one.
    pub fn access_version(&self) -> u64 {
        self.shared.access_version.load(SeqCst)
    }

    /// All later entries go into segments that name this version of the list of users. So a host cannot keep
    /// them and hide that there was such a list. The disk names it once it is durable up to the position returned.
    pub fn name_access(&self, version: u64) -> Position {
        if self.shared.access_version.fetch_max(version, SeqCst) >= version {
            return 0;
        }
        self.shared.must_begin_segment.store(true, SeqCst);
        self.shared.queue.push_nothing()
    }

    /// Appends entries that reach the disk together. They may not be flushed until [`DiskLog::begin_flush`],
    /// so that all those of a burst share one flush.
    pub fn append_quietly<const N: usize>(&self, shard: ShardId, entries: [Entry; N]) -> Position {
        self.shared.queue.push(entries.map(|entry| (shard, entry)))
    }

    /// The position of the last entry.
    pub fn appended(&self) -> Position {
        self.shared.queue.appended()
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

    /// The last attempt to write failed, or the present one hangs. The writer keeps trying, and
    /// loses nothing.
    pub fn is_failing(&self) -> bool {
        self.shared.health.is_failing()
    }

    /// Like [`DiskLog::is_failing`], but not for a full disk that is freeing itself. And also when
    /// the checkpointer is stuck, while writes are held back for it or a shard is behind.
    pub fn needs_help(&self) -> bool {
        let Shared { health, room_bytes, behind, has_unflushed, .. } = &*self.shared;
        health.needs_help(|| {
            has_unflushed.load(SeqCst)
                || room_bytes.load(Relaxed) < 0
                || behind.shards().next().is_some()
        })
    }

    /// The whole process has just been held up for this long, so that time does not count toward a hang.
    pub fn excuse(&self, held_up: Duration) {
        self.shared.health.excuse(held_up);
    }

    /// How many segments may hold records that this run has not loaded. It never falls.
    pub fn unloaded_segments(&self) -> u64 {
        self.shared.catalog.lock().unloaded()
    }

    /// Whether segments that were not loaded may hold records that memory lacks. That ends once
    /// `is_memory_complete` says so. Those that no commit has left out may also hold entries that would drop loaded
    /// records at the next start, so the log is then written afresh after them, and is not whole until it has been.
    ///
    /// Doing that any sooner would bring back, from memory, records that they rightly drop.
    pub fn lacks_records(&self, is_memory_complete: impl FnOnce() -> bool) -> bool {
        let unloaded = self.unloaded_segments();
        let lacks = || unloaded > self.shared.unloaded_made_good.load(SeqCst);
        if lacks() && is_memory_complete() {
            // Both at once, or the rebuild might spare a shard as if it were still partly loaded.
            let catalog = self.shared.catalog.lock();
            self.shared.losses.fetch_add(catalog.has_strays.into(), SeqCst);
            self.shared.unloaded_made_good.fetch_max(unloaded, SeqCst);
            catalog.wake_checkpointer();
        }
        lacks()
    }

    /// If not, the folder is known to lack records, which are being written again from memory.
    pub fn is_whole(&self) -> bool {
        self.shared.is_whole()
    }

    /// Rises whenever the host is found to have removed or replaced files. Whatever else the node
    /// keeps in the folder may then be gone too.
    pub fn losses(&self) -> u64 {
        self.shared.losses.load(SeqCst)
    }

    /// Another node's segments may be the only true copy of a shard that is halted. So none is deleted
    /// unless `can_be_spared` said so when it was last asked, which is only if there are any.
    pub fn review_foreign(&self, can_be_spared: impl FnOnce() -> bool) {
        self.shared.may_drop_foreign.store(self.has_foreign() && can_be_spared(), SeqCst);
    }

    /// Whether the folder has segments that this node's keys do not open.
    pub fn has_foreign(&self) -> bool {
        !self.shared.catalog.lock().foreign.is_empty()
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

    /// A commit gives up the segments that were not loaded, so by then the log must have all that they did.
    fn defer_if(&self, shard: ShardId, is_wanted: bool) -> bool {
        let Shared { behind, catalog, .. } = &*self.shared;
        behind
            .defer(shard, is_wanted && !behind.has(shard) && !catalog.lock().is_provisional(shard))
    }
}

impl Log for DiskLog {
    fn append(&self, shard: ShardId, entry: Entry) -> Position {
        let position = self.append_quietly(shard, [entry]);
        self.begin_flush();
        position
    }

    fn append_stamped(&self, shard: ShardId, entry: Entry, stamp: DiskStamp) -> Position {
        let position = self.append_quietly(shard, [entry, Entry::Stamp(stamp)]);
        self.begin_flush();
        position
    }

    /// The caller's thread encodes them, since the one writer could not keep up with a recovery on many cores.
    fn append_kept(&self, shard: ShardId, records: &[(&Parts, DiskStamp)]) -> Position {
        let push = |_, frame| self.shared.queue.push_frame(frame);
        let position = frames_of_kept(shard, records).fold(0, push);
        self.begin_flush();
        position
    }

    fn defer(&self, shard: ShardId) -> bool {
        self.defer_if(shard, self.backlog_bytes() > DEFERRING_BACKLOG_BYTES)
    }

    /// A shard of this size gets a checkpoint of its own in any case, and that costs less than the log does.
    fn expect_shard(&self, shard: ShardId, bytes: u64) {
        self.defer_if(shard, bytes >= OWN_SEGMENT_BYTES && !self.is_failing());
    }

    fn commit(&self, shard: ShardId, stamp: DiskStamp) -> bool {
        self.shared.commit(shard, stamp)
    }

    fn has_unread_files(&self) -> bool {
        self.shared.is_partly_loaded()
    }

    fn keep(&self, shard: ShardId, kept: Kept) -> bool {
        self.shared.keep(shard, kept)
    }

    fn kept(&self, shard: ShardId) -> Vec<Kept> {
        self.shared.kept.of(shard)
    }

    fn read_kept(
        &self,
        shard: ShardId,
        salvage: Epoch,
        settings: &Arc<Settings>,
    ) -> Option<Arc<KeptDisk>> {
        self.shared.read_kept(shard, salvage, settings)
    }

    fn review_kept(&self, shard: ShardId, keeping: Keeping) {
        self.shared.review_kept(shard, keeping);
    }

    fn is_behind(&self, shard: ShardId) -> bool {
        self.shared.behind.has(shard)
    }

    fn durable(&self) -> Position {
        if self.shared.has_unflushed.load(SeqCst) { 0 } else { self.shared.queue.durable() }
    }

    fn is_backlogged(&self) -> bool {
        self.is_failing() || self.backlog_bytes() as i64 > self.shared.room_bytes.load(Relaxed)
    }

    /// In this order, since a rebuild is demanded before the unloaded segments count as made good.
    fn may_lack_records(&self) -> bool {
        self.shared.is_partly_loaded() || !self.is_whole()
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
