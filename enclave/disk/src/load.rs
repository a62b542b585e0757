//! Reads a whole folder at start-up, on many cores, whatever state the host left it in.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use parking_lot::{Condvar, Mutex, MutexGuard};
use pawl_core::{Entry, Position, ShardId};

use crate::calls::Call;
use crate::catalog::{Catalog, Closed, Contents};
use crate::folder::{FileId, number_in_name, open_segment, remove};
use crate::format::{BadHeader, Number, advance, manifest_serial};
use crate::kept::KeptDisks;
use crate::load_queue::{LoadQueue, Sorted, Source, Task, total_bytes};
use crate::log::Shared;
use crate::provisional::PartialRun;
use crate::reader::Reader;
use crate::section::{Entries, section_of, sections};
use crate::superseded::Superseded;
use crate::uncached::Uncached;
use crate::{DiskLog, Error, Folder, Summary};

/// A folder is loaded by no more than a thread for each so many bytes.
const BYTES_PER_THREAD: u64 = 1 << 20;

type Flush = fn(&File) -> io::Result<()>;

/// The segments that a log began with, which have yet to be read.
pub struct Loader {
    shared: Arc<Shared>,
    segments: Vec<Closed>,
    superseded: Superseded,
    first_number: Number,
    /// The segments that this pass has failed to read.
    failed: Mutex<Vec<Closed>>,
    /// In an earlier pass.
    finished: BTreeSet<ShardId>,
    summary: Mutex<Summary>,
    urgency: Box<dyn Fn(ShardId) -> u32 + Send + Sync>,
}

/// What the headers say.
#[derive(Default)]
struct Survey {
    summary: Summary,
    catalog: Catalog,
    kept: KeptDisks,
    next_number: Number,
}

impl Folder {
    /// The serial of the manifest that the log was written under. Under an older one, the node
    /// would take the records of shards that have since come to it for garbage.
    pub fn manifest_serial(&self) -> Result<u64, Error> {
        let number = |path: &PathBuf| {
            self.note_progress();
            Some(self.read_header(path)?.ok()?.number)
        };
        self.note_progress();
        let paths = self.list().map_err(|cause| self.unusable(cause))?;
        let highest = paths.iter().filter_map(number).max();
        self.watch.0.stop();
        Ok(highest.map_or(0, manifest_serial))
    }

    /// Starts the writer. After each flush, it calls `on_flush` with the new durable position and
    /// the time that sealing, writing and flushing took. A shard may be appended to once it is loaded.
    pub fn open(
        self,
        on_flush: impl FnMut(Position, Duration) + Send + 'static,
    ) -> Result<(DiskLog, Loader), Error> {
        self.open_and_flush(on_flush, File::sync_data)
    }

    fn open_and_flush(
        self,
        on_flush: impl FnMut(Position, Duration) + Send + 'static,
        flush: Flush,
    ) -> Result<(DiskLog, Loader), Error> {
        let Survey { mut summary, mut catalog, kept, next_number } = self.survey()?;
        // What is loaded is taken as durable, so make it so: the last run may have been killed
        // before a flush, or the folder may be a fresh copy.
        in_parallel(catalog.closed.iter_mut(), |segment| {
            let Ok(Some(file)) = open_segment(&segment.path) else { return };
            segment.id = file.metadata().ok().map(|it| FileId::of(&it));
            segment.is_flushed = Call::Flush
                .on(&segment.path, || flush(&file))
                .inspect_err(|error| tracing::warn!(%error, "cannot flush a segment"))
                .is_ok();
            self.note_progress();
        });
        // The segments' names must outlast a power cut, as their contents will. A second flush may
        // claim success for names that were lost, so the segments are then written again.
        if let Err(error) = self.first_sync() {
            tracing::error!(%error, "cannot flush the state folder; nothing in it counts as durable yet");
            catalog.closed.iter_mut().for_each(|segment| segment.is_flushed = false);
        }
        let (segments, unread) =
            (catalog.closed.clone(), Vec::from_iter(catalog.aside.iter().cloned()));
        summary.unflushed = segments.iter().filter(|it| !it.is_flushed).count() as u64;
        // One number is left for commits, which an empty folder never needs.
        let log = DiskLog::start(
            self,
            catalog,
            kept,
            next_number + Number::from(next_number > 0),
            on_flush,
        )?;
        let (shared, superseded) = (Arc::clone(&log.shared), Superseded::by(&segments));
        if let Err(error) = shared.keep_for_earlier_release(&segments, &unread) {
            tracing::error!(%error, "cannot keep the files that a salvage could not read");
        }
        let (summary, urgency) = (summary.into(), Box::new(|_| 0));
        let (first_number, (failed, finished)) = (next_number, Default::default());
        Ok((
            log,
            Loader {
                shared,
                segments,
                superseded,
                first_number,
                failed,
                finished,
                summary,
                urgency,
            },
        ))
    }

    /// Lists this node's segments in the order of their replay.
    fn survey(&self) -> Result<Survey, Error> {
        self.note_progress();
        remove(&self.draft_path()).ok();
        let Survey { mut summary, mut catalog, mut next_number, .. } = Survey::default();
        let paths = self.list().map_err(|cause| self.unusable(cause))?;
        let kept = KeptDisks::among(&paths);
        for path in paths {
            self.note_progress();
            match self.read_header(&path) {
                None => summary.ignored += 1,
                Some(Ok(header)) => {
                    next_number = advance(next_number, header.number.saturating_add(1));
                    let bytes = path.metadata().map_or(0, |it| it.len());
                    let segment = Closed::new(path, header, bytes);
                    catalog.closed.push(Closed {
                        is_flushed: false,
                        may_hold_more: true,
                        ..segment
                    });
                }
                Some(Err(BadHeader::Unreadable)) => {
                    next_number = advance(next_number, number_in_name(&path) + 1);
                    summary.unread += 1;
                    catalog.aside.insert(path);
                }
                Some(Err(BadHeader::Version(found))) => return Err(Error::Version { path, found }),
                // Too short to hold anything for anyone.
                Some(Err(BadHeader::Short)) if remove(&path).is_ok() => summary.torn += 1,
                Some(Err(_)) => {
                    // The disk may have given bad bytes for a good header.
                    next_number = advance(next_number, number_in_name(&path) + 1);
                    summary.foreign += 1;
                    catalog.foreign.insert(path, Instant::now());
                }
            }
        }
        catalog.closed.sort_by_cached_key(Closed::replay_order);
        Ok(Survey { summary, catalog, kept, next_number })
    }

    fn note_progress(&self) {
        self.watch.0.start();
    }

    fn unusable(&self, cause: io::Error) -> Error {
        Error::Folder { path: self.path().to_owned(), cause }
    }
}

impl Loader {
    /// As [`Folder::manifest_serial`], of the segments that are to be loaded.
    pub fn manifest_serial(&self) -> u64 {
        self.segments.iter().map(|it| manifest_serial(it.header.number)).max().unwrap_or(0)
    }

    /// Shards are to be loaded in the order of this, highest first. It may change meanwhile.
    pub fn by_urgency(self, urgency: impl Fn(ShardId) -> u32 + Send + Sync + 'static) -> Loader {
        Loader { urgency: Box::new(urgency), ..self }
    }

    /// Hands each shard's entries to `deliver` in order, a part at a time, and then calls `finish`.
    /// Different shards are delivered concurrently, the lowest first among equals. One without entries may be left out.
    ///
    /// If a read fails, the shards that it concerns are cleared, and loaded again without that segment. A later start
    /// could not otherwise [find](crate::provisional) what this one has built on.
    pub fn load(
        mut self,
        deliver: impl Fn(ShardId, Entries) + Sync,
        finish: impl Fn(ShardId) + Sync,
    ) -> Summary {
        let (surveyed, mut is_partial) =
            (*self.summary.get_mut(), self.summary.get_mut().unread > 0);
        if is_partial {
            self.begin_partial_run(None);
        }
        loop {
            let ended = Mutex::new(Vec::new());
            let is_wanted = |shard| !self.finished.contains(&shard);
            let end = |shard| {
                let concerns = |it: &Closed| it.only_shard().is_none_or(|only| only == shard);
                let is_final = !is_partial && !self.failed.lock().iter().any(concerns);
                is_final.then(|| finish(shard));
                ended.lock().push((shard, is_final));
            };
            self.pass(
                |shard, entries| _ = is_wanted(shard).then(|| deliver(shard, entries)),
                |shard| _ = is_wanted(shard).then(|| end(shard)),
            );
            let (failed, found) = (std::mem::take(self.failed.get_mut()), *self.summary.get_mut());
            for (shard, is_final) in ended.into_inner() {
                if is_final {
                    self.finished.insert(shard);
                } else if failed.is_empty() {
                    finish(shard);
                } else {
                    deliver(shard, Entries::of(&section_of(shard, Entry::Clear)));
                }
            }
            if failed.is_empty() {
                return found;
            }
            self.segments.retain(|segment| failed.iter().all(|it| it.path != segment.path));
            self.superseded = Superseded::by(&self.segments);
            self.begin_partial_run(failed.iter().map(Closed::only_shard).collect());
            (self.summary, is_partial) =
                (Summary { unread: found.unread, ..surveyed }.into(), true);
        }
    }

    fn begin_partial_run(&self, only_shards: Option<BTreeSet<ShardId>>) {
        let only_shards = only_shards.map(Vec::from_iter);
        let new = PartialRun::new(self.first_number, only_shards);
        let loaded = self.segments.iter().map(|it| it.header.name).collect();
        self.shared.catalog.lock().partial_run.get_or_insert(new).loaded = loaded;
        // Other shards may have begun a segment that is not marked.
        self.shared.begin_segment_from(0);
    }

    fn pass(&self, deliver: impl Fn(ShardId, Entries) + Sync, finish: impl Fn(ShardId) + Sync) {
        let take = |shard, sections: &[u8]| deliver(shard, Entries::of(sections));
        let replay = |shard, sources: Vec<Source>| {
            for source in sources {
                match source {
                    Source::Sections(sections) => take(shard, &sections),
                    Source::Own(segment) => {
                        self.read(segment, |shard, section, _| take(shard, section));
                    }
                }
                self.shared.folder.note_progress();
            }
        };
        let sort = |place: usize| {
            self.read(&self.segments[place], |_, section, kept| kept.extend_from_slice(section))
        };
        let (queue, changed) =
            (Mutex::new(LoadQueue::new(&self.segments, cores())), Condvar::new());
        // As many again as there are cores, since those that read mostly wait for the disk.
        let threads = (2 * cores() as u64).min(total_bytes(&self.segments) / BYTES_PER_THREAD);
        on_threads(threads as usize, || {
            let queue = &mut queue.lock();
            while !queue.is_empty() {
                let Some(task) = queue.next(&self.urgency) else {
                    changed.wait(queue);
                    continue;
                };
                // There may be another.
                changed.notify_one();
                match task {
                    Task::Read(place) => {
                        let sorted = MutexGuard::unlocked(queue, || sort(place));
                        queue.on_read(place, sorted);
                    }
                    Task::Replay(shard, sources) => {
                        MutexGuard::unlocked(queue, || replay(shard, sources));
                        queue.on_replayed(shard);
                    }
                    Task::Finish(shard, sources) => MutexGuard::unlocked(queue, || {
                        replay(shard, sources);
                        finish(shard);
                    }),
                }
            }
            changed.notify_all();
        });
        self.shared.folder.watch.0.stop();
    }

    /// Gives `take` each section that no checkpoint has superseded, and tells the catalog what was found.
    /// `take` also gets a buffer of the section's shard, and those that it has used are returned.
    fn read(&self, segment: &Closed, take: impl Fn(ShardId, &[u8], &mut Vec<u8>)) -> Sorted {
        let (folder, mut contents) = (&self.shared.folder, Contents::default());
        let source = |file| -> Box<dyn Read> {
            if segment.is_log() { Box::new(Uncached::new(file)) } else { Box::new(file) }
        };
        let mut reader = folder.read_through(segment, source).ok();
        // In the log a section is often one record, so each gets only one lookup.
        let mut shards = HashMap::new();
        while let Some(frame) = reader.as_mut().and_then(|it| it.next_frame()) {
            for (shard, section) in sections(frame) {
                let (bytes, live) = shards
                    .entry(shard)
                    .or_insert_with(|| (0, self.superseded.counts(segment, shard).then(Vec::new)));
                *bytes += section.len() as u64;
                live.iter_mut().for_each(|buffer| take(shard, section, buffer));
            }
            contents.frames += 1;
            folder.note_progress();
        }
        contents.shard_bytes.extend(shards.iter().map(|(&shard, &(bytes, ..))| (shard, bytes)));
        self.note_found(segment, reader, contents);
        let used = |(shard, (_, live)): (_, (_, Option<Vec<_>>))| {
            Some((shard, live.filter(|it| !it.is_empty())?))
        };
        shards.into_iter().filter_map(used).collect()
    }

    fn note_found(&self, segment: &Closed, reader: Option<Reader<impl Read>>, contents: Contents) {
        let mut summary = self.summary.lock();
        summary.segments += 1;
        let Some(reader) = reader.filter(|it| !it.has_failed) else {
            summary.unread += 1;
            self.failed.lock().push(segment.clone());
            if self.finished.is_empty() || segment.only_shard().is_some() {
                return self.shared.set_aside(segment);
            }
            // The finished shards have loaded it, so it is part of their log.
            let loaded = self
                .shared
                .catalog
                .lock()
                .closed
                .iter()
                .find(|it| it.path == segment.path)
                .cloned();
            return loaded.iter().for_each(|it| self.shared.note_damaged(it));
        };
        let bytes = segment.bytes.min(reader.offset());
        summary.bytes += bytes;
        summary.frames += contents.frames;
        summary.torn += u64::from(reader.is_torn);
        summary.damaged += u64::from(reader.is_damaged);
        let loaded = Closed { bytes, contents: contents.into(), ..segment.clone() };
        self.shared.edit_catalog(|catalog| catalog.put(loaded));
    }
}

pub(crate) fn in_parallel<T>(
    tasks: impl ExactSizeIterator<Item = T> + Send,
    work: impl Fn(T) + Sync,
) {
    let (threads, tasks) = (tasks.len().min(cores()), Mutex::new(tasks));
    on_threads(threads, || std::iter::from_fn(|| tasks.lock().next()).for_each(&work));
}

/// The caller's is one of them, so the work is done even if no other can be started.
fn on_threads(threads: usize, run: impl Fn() + Sync) {
    thread::scope(|scope| {
        (1..threads).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, &run)));
        run();
    });
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use pawl_core::{DiskStamp, Log, Record, ScanPosition, Tag, Usage};

    use super::*;
    use crate::format::tests::segment_of;
    use crate::{Checkpointer, FORMAT_VERSION, Live};

    /// Holds shard 0.
    struct Node;

    impl Live for Node {
        fn usage(&self) -> Vec<Option<Usage>> {
            vec![Some(Usage::default())]
        }

        fn scan(&self, _: ShardId, _: &mut ScanPosition, _: &mut Vec<Record>) -> Option<DiskStamp> {
            panic!("nothing is damaged");
        }

        fn position_of(&self, _: ShardId, _: &[u8]) -> Option<ScanPosition> {
            panic!("nothing is scanned");
        }
    }

    #[test]
    fn a_segment_that_cannot_be_flushed_is_loaded_and_is_durable_only_once_it_is_written_again() {
        let (state, patience) = (tempfile::tempdir().unwrap(), Duration::from_secs(60));
        let entry = Entry::Keep(Record::new(b"key", Tag::MAX, Some(b"value")));
        let bytes = segment_of(FORMAT_VERSION, &[(0, entry.clone())]);
        let segment = state.path().join("first.seg");
        fs::write(&segment, &bytes).unwrap();
        let load = |flush| {
            let found = Mutex::new(Vec::new());
            let folder = Folder::lock(state.path(), [1; 32], rand::random).unwrap();
            let (log, loader) = folder.open_and_flush(|_, _| (), flush).unwrap();
            loader.load(|_, entries| found.lock().extend(entries), drop);
            assert_eq!(found.into_inner(), std::slice::from_ref(&entry));
            log
        };

        let log = load(|_| Err(io::Error::other("a passing fault")));
        let is_durable = || log.durable() >= log.loaded_position();
        assert!(log.flush(patience) && !is_durable());
        let (checkpointer, began) = (Checkpointer::start(&log, Arc::new(Node)), Instant::now());
        while !is_durable() {
            assert!(began.elapsed() < patience);
            thread::sleep(Duration::from_millis(5));
        }
        assert_ne!(fs::read(segment).unwrap(), bytes);
        drop((checkpointer, log));
        load(File::sync_data);
    }

    #[test]
    fn a_load_is_timed_while_it_waits_for_the_disk_and_not_after_it_has_ended() {
        static HANG: std::sync::Barrier = std::sync::Barrier::new(2);
        let state = tempfile::tempdir().unwrap();
        fs::write(state.path().join("first.seg"), segment_of(FORMAT_VERSION, &[])).unwrap();
        let folder = Folder::lock(state.path(), [1; 32], rand::random).unwrap();
        let watch = folder.watch();
        let is_timed = || {
            thread::sleep(Duration::from_millis(2));
            watch.0.is_past(Duration::from_millis(1))
        };
        folder.manifest_serial().unwrap();
        assert!(!is_timed(), "the wait for a manifest is not the disk's");

        let flush: Flush = |_| {
            HANG.wait();
            HANG.wait();
            Ok(())
        };
        let loader = thread::spawn(move || {
            folder.open_and_flush(|_, _| (), flush).unwrap().1.load(|_, _| (), drop).is_clean()
        });
        HANG.wait();
        let was_timed = is_timed();
        HANG.wait();
        assert!(loader.join().unwrap() && was_timed && !is_timed());
    }

    #[test]
    fn another_version_is_an_error_only_when_it_is_authentic() {
        let state = tempfile::tempdir().unwrap();
        fs::write(state.path().join("future.seg"), segment_of(FORMAT_VERSION + 1, &[])).unwrap();
        let open = |key| Folder::lock(state.path(), key, rand::random).unwrap().open(|_, _| ());

        let error = open([1; 32]).err().unwrap();
        assert!(matches!(error, Error::Version { found, .. } if found == FORMAT_VERSION + 1));
        assert_eq!(open([2; 32]).unwrap().1.load(|_, _| (), drop).foreign, 1);
    }
}
