//! Reads a whole folder at start-up, on many cores, whatever state the host left it in.
//!
//! Segments that hold many shards are opened first and their sections sorted by shard. Each thread
//! then takes a shard, replays its sections and its own segments in order, and hands it over.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use pawl_core::{BEAT, Position, ShardId};

use crate::catalog::{Catalog, Closed, Contents};
use crate::census::Superseded;
use crate::folder::{FileId, number_in_name, open_segment, remove};
use crate::format::{BadHeader, Number, advance, count_of, manifest_serial};
use crate::log::Shared;
use crate::section::{Entries, sections};
use crate::{DiskLog, Error, Folder, Summary};

/// Shared segments are sorted in memory, in waves. A wave is this large, or half as large as the other
/// segments together. So there is usually one, and a log of an older format does not double the memory.
const SMALLEST_WAVE_BYTES: u64 = 64 << 20;

/// The kernel reads no more for one piece of advice than the device takes in a request.
const ADVICE_BYTES: usize = 256 << 10;

const SORTING_INTERVAL: Duration = Duration::from_micros(BEAT);

type Flush = fn(&File) -> io::Result<()>;

/// The segments that a log began with, which have yet to be read.
pub struct Loader {
    shared: Arc<Shared>,
    segments: Vec<Closed>,
    superseded: Superseded,
    summary: Mutex<Summary>,
    urgency: Box<dyn Fn(ShardId) -> u32 + Send + Sync>,
}

/// Where some of a shard's entries are.
enum Source<'a> {
    Sorted(Vec<u8>),
    Own(&'a Closed),
}

/// What the headers say.
#[derive(Default)]
struct Survey {
    summary: Summary,
    catalog: Catalog,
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
        let Survey { mut summary, mut catalog, next_number } = self.survey()?;
        // What is loaded is taken as durable, so make it so: the last run may have been killed
        // before a flush, or the folder may be a fresh copy.
        in_parallel(catalog.closed.iter_mut(), |segment| {
            let Ok(Some(file)) = open_segment(&segment.path) else { return };
            segment.id = file.metadata().ok().map(|it| FileId::of(&it));
            segment.is_flushed = flush(&file)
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
        let segments = catalog.closed.clone();
        summary.unflushed = segments.iter().filter(|it| !it.is_flushed).count() as u64;
        let log = DiskLog::start(self, catalog, next_number, on_flush)?;
        let (shared, superseded) = (Arc::clone(&log.shared), Superseded::by(&segments));
        let (summary, urgency) = (summary.into(), Box::new(|_| 0));
        Ok((log, Loader { shared, segments, superseded, summary, urgency }))
    }

    /// Lists this node's segments in the order of their replay.
    fn survey(&self) -> Result<Survey, Error> {
        self.note_progress();
        remove(&self.draft_path()).ok();
        let Survey { mut summary, mut catalog, mut next_number } = Survey::default();
        for path in self.list().map_err(|cause| self.unusable(cause))? {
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
        let order = |it: &Closed| (count_of(it.header.number), it.header.number, it.path.clone());
        catalog.closed.sort_by_cached_key(order);
        Ok(Survey { summary, catalog, next_number })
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
    pub fn load(
        self,
        deliver: impl Fn(ShardId, Entries) + Sync,
        finish: impl Fn(ShardId) + Sync,
    ) -> Summary {
        let replay = |shard, sections: &[u8]| deliver(shard, Entries::of(sections));
        let (mut waves, mut shards) = (self.waves().peekable(), BTreeMap::<_, Vec<_>>::new());
        while let Some(wave) = waves.next() {
            let mut sorted = vec![BTreeMap::<_, Vec<u8>>::new(); wave.len()];
            let shared = wave.iter().zip(&mut sorted).filter(|it| it.0.only_shard().is_none());
            in_parallel(shared, |(segment, sorted)| {
                self.read(segment, |shard, section| {
                    sorted.entry(shard).or_default().extend(section)
                })
            });
            for (segment, sorted) in wave.iter().zip(sorted) {
                let sorted = sorted.into_iter().map(|(shard, it)| (shard, Source::Sorted(it)));
                let own = segment.only_shard().map(|shard| (shard, Source::Own(segment)));
                sorted.chain(own).for_each(|(shard, it)| shards.entry(shard).or_default().push(it));
            }
            let next_wave = waves.peek();
            let replay_shard = |(&shard, sources): (&ShardId, &mut Vec<Source>)| {
                for source in sources.drain(..) {
                    match source {
                        Source::Sorted(bytes) => replay(shard, &bytes),
                        Source::Own(segment) => self.read(segment, replay),
                    }
                    self.shared.folder.note_progress();
                }
                if next_wave.is_none() {
                    finish(shard);
                }
            };
            thread::scope(|scope| {
                let fetch = || next_wave.inspect(|wave| self.read_ahead(wave));
                thread::Builder::new().spawn_scoped(scope, fetch).ok();
                in_parallel(self.most_urgent_first(shards.iter_mut()), replay_shard);
            });
        }
        self.shared.folder.watch.0.stop();
        *self.summary.lock()
    }

    fn most_urgent_first<'a, T>(
        &self,
        shards: impl Iterator<Item = (&'a ShardId, T)>,
    ) -> impl Iterator<Item = (&'a ShardId, T)> {
        let (mut left, mut sorted_at) = (Vec::from_iter(shards), None::<Instant>);
        (0..left.len()).filter_map(move |_| {
            if sorted_at.is_none_or(|at| at.elapsed() >= SORTING_INTERVAL) {
                left.sort_by_cached_key(|&(&shard, _)| ((self.urgency)(shard), Reverse(shard)));
                sorted_at = Some(Instant::now());
            }
            left.pop()
        })
    }

    fn waves(&self) -> impl Iterator<Item = &[Closed]> {
        let own = self.segments.iter().filter(|it| it.only_shard().is_some());
        let own_bytes = own.fold(0, |sum, it| it.bytes.saturating_add(sum));
        let (full_bytes, mut bytes) = (SMALLEST_WAVE_BYTES.max(own_bytes / 2), 0u64);
        self.segments.split_inclusive(move |segment| {
            bytes = bytes.saturating_add(segment.only_shard().map_or(segment.bytes, |_| 0));
            bytes >= full_bytes && std::mem::take(&mut bytes) > 0
        })
    }

    /// The log is written past the page cache, so without this the disk and the cores would take turns.
    fn read_ahead(&self, wave: &[Closed]) {
        for segment in wave.iter().filter(|it| it.only_shard().is_none()) {
            let Ok(Some(file)) = open_segment(&segment.path) else { continue };
            // No segment is as long as a wave, but the host's file may be endless.
            for offset in (0..segment.bytes.min(SMALLEST_WAVE_BYTES)).step_by(ADVICE_BYTES) {
                #[cfg(target_os = "linux")]
                let _ = rustix::fs::fadvise(
                    &file,
                    offset,
                    NonZero::new(ADVICE_BYTES as u64),
                    rustix::fs::Advice::WillNeed,
                );
            }
            self.shared.folder.note_progress();
        }
    }

    /// Gives `take` each section that no checkpoint has superseded, and tells the catalog what was found.
    fn read(&self, segment: &Closed, mut take: impl FnMut(ShardId, &[u8])) {
        let (folder, mut contents) = (&self.shared.folder, Contents::default());
        let mut reader = folder.read(segment);
        while let Some(frame) = reader.as_mut().and_then(|it| it.next_frame()) {
            contents.add(frame);
            let live = sections(frame).filter(|it| !self.superseded.has(segment, it.0));
            live.for_each(|(shard, section)| take(shard, section));
            folder.note_progress();
        }
        let mut summary = self.summary.lock();
        summary.segments += 1;
        let Some(reader) = reader.filter(|it| !it.has_failed) else {
            summary.unread += 1;
            return self.shared.set_aside(segment);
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

/// The caller works too, so the work is done even if no thread can be started.
fn in_parallel<T>(tasks: impl Iterator<Item = T> + Send, work: impl Fn(T) + Sync) {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let threads = tasks.size_hint().1.map_or(cores, |tasks| tasks.min(cores));
    let tasks = Mutex::new(tasks);
    let run = || std::iter::from_fn(|| tasks.lock().next()).for_each(&work);
    thread::scope(|scope| {
        (1..threads).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, run)));
        run();
    });
}

#[cfg(test)]
mod tests {
    use std::fs;

    use pawl_core::{DiskStamp, Entry, Log, Record, ScanPosition, Tag, Usage};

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
    fn a_shard_that_becomes_urgent_during_a_load_goes_next() {
        static URGENT: Mutex<ShardId> = Mutex::new(3);
        let state = tempfile::tempdir().unwrap();
        let (_log, loader) =
            Folder::lock(state.path(), [1; 32], rand::random).unwrap().open(|_, _| ()).unwrap();
        let loader = loader.by_urgency(|shard| (shard == *URGENT.lock()).into());
        let mut order = loader.most_urgent_first([0, 1, 2, 3].iter().zip(0..)).map(|it| *it.0);
        assert_eq!([order.next(), order.next()], [Some(3), Some(0)]);
        *URGENT.lock() = 2;
        thread::sleep(SORTING_INTERVAL);
        assert_eq!(Vec::from_iter(order), [2, 1]);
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
