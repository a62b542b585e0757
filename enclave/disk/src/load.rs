//! Reads a whole folder at start-up, on many cores, whatever state the host left it in.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fmt, io, thread};

use pawl_core::{Entry, ShardId};
use rayon::prelude::*;

use crate::catalog::{Catalog, Closed, Origin};
use crate::folder::{FileId, number_in_name, open_segment, remove};
use crate::format::{BadHeader, MAX_SEGMENT_BYTES, Number, advance, count_of, manifest_serial};
use crate::reader::Reader;
use crate::{Error, Folder};

/// Each thread decodes one segment at a time, so this also bounds the memory that loading takes.
const MAX_THREADS: usize = 16;

type Flush = fn(&File) -> io::Result<()>;

/// A folder that has been read, and can now be written.
pub struct Loaded {
    pub summary: Summary,
    pub(crate) folder: Folder,
    pub(crate) catalog: Catalog,
    pub(crate) next_number: Number,
}

/// What a folder held. None of it says whether the folder was current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Segments sealed by this node, whole or not, and the entries and bytes in them.
    pub segments: u64,
    pub entries: u64,
    pub bytes: u64,
    /// Segments that end in part of a frame or of the header, as after a power cut.
    pub torn: u64,
    /// Segments with bad bytes before intact frames.
    pub damaged: u64,
    /// Segments that the disk refused to read, in whole or in part. They are kept for the next start.
    pub unread: u64,
    /// Segments that the disk refused to flush, or whose names it did. They are loaded, and their records are logged again.
    pub unflushed: u64,
    /// Segments that do not open: another node's, or damaged in the header.
    pub foreign: u64,
    /// Things that are no segment at all, such as the node's saved manifest. They are left alone.
    pub ignored: u64,
}

impl Summary {
    pub fn is_clean(&self) -> bool {
        self.torn + self.damaged + self.unread + self.unflushed + self.foreign == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary {
            segments,
            entries,
            bytes,
            torn,
            damaged,
            unread,
            unflushed,
            foreign,
            ignored,
        } = self;
        write!(f, "{entries} entries in {segments} segments of {bytes} bytes ")?;
        write!(f, "({torn} torn, {damaged} damaged, {unread} unread, {unflushed} unflushed, ")?;
        write!(f, "{foreign} foreign, {ignored} ignored)")
    }
}

impl Folder {
    /// The serial of the manifest that the log was written under. Under an older one, the node
    /// would take the records of shards that have since come to it for garbage.
    pub fn manifest_serial(&self) -> Result<u64, Error> {
        let number = |path: &PathBuf| {
            self.note_progress();
            self.read_header(path)?.ok()
        };
        self.note_progress();
        let paths = self.list().map_err(|cause| self.unusable(cause))?;
        let highest = paths.iter().filter_map(number).max();
        self.watch.0.stop();
        Ok(highest.map_or(0, manifest_serial))
    }

    fn note_progress(&self) {
        self.watch.0.start();
    }

    fn unusable(&self, cause: io::Error) -> Error {
        Error::Folder { path: self.path().to_owned(), cause }
    }

    /// Hands each shard's entries to `deliver` in log order, a part at a time. Different shards
    /// are delivered concurrently.
    pub fn load(self, deliver: impl Fn(ShardId, Vec<Entry>) + Sync) -> Result<Loaded, Error> {
        self.load_and_flush(deliver, File::sync_data)
    }

    fn load_and_flush(
        self,
        deliver: impl Fn(ShardId, Vec<Entry>) + Sync,
        flush: Flush,
    ) -> Result<Loaded, Error> {
        let (summary, catalog) = (Summary::default(), Catalog::default());
        let mut loaded = Loaded { summary, folder: self, catalog, next_number: 0 };
        let paths = loaded.survey()?;

        let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
        let mut helpers = Vec::new();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).spawn_handler(|helper| {
            thread::Builder::new().spawn(|| helper.run()).map(|handle| helpers.push(handle))
        });
        let pool = pool.build().map_err(|error| Error::Thread(io::Error::other(error)))?;
        for wave in paths.chunks(threads) {
            pool.install(|| loaded.load_wave(wave, &deliver, flush));
        }
        // Dropping a pool only asks its threads to end.
        drop(pool);
        helpers.into_iter().for_each(|helper| helper.join().expect("rayon passes panics on"));

        // The segments' names must outlast a power cut, as their contents will. A second flush may
        // claim success for names that were lost, so their records are then logged again under new ones.
        if let Err(error) = loaded.folder.first_sync() {
            tracing::error!(%error, "cannot flush the state folder; nothing in it counts as durable yet");
            loaded.catalog.closed.iter_mut().for_each(|segment| segment.is_flushed = false);
            loaded.summary.unflushed = loaded.catalog.closed.len() as u64;
        }
        loaded.folder.watch.0.stop();
        Ok(loaded)
    }
}

impl Loaded {
    /// As [`Folder::manifest_serial`], of the segments that were there to be loaded.
    pub fn manifest_serial(&self) -> u64 {
        manifest_serial(self.next_number)
    }

    /// Looks at every header, and returns this node's segments in log order.
    fn survey(&mut self) -> Result<Vec<PathBuf>, Error> {
        self.folder.note_progress();
        remove(&self.folder.draft_path()).ok();
        let mut ours = Vec::new();
        for path in self.folder.list().map_err(|cause| self.folder.unusable(cause))? {
            self.folder.note_progress();
            match self.folder.read_header(&path) {
                None => self.summary.ignored += 1,
                Some(Ok(number)) => {
                    self.next_number = advance(self.next_number, number.saturating_add(1));
                    ours.push((number, path));
                }
                Some(Err(BadHeader::Unreadable)) => {
                    self.next_number = advance(self.next_number, number_in_name(&path) + 1);
                    self.summary.unread += 1;
                    self.catalog.aside.insert(path);
                }
                Some(Err(BadHeader::Version(found))) => return Err(Error::Version { path, found }),
                // Too short to hold anything for anyone.
                Some(Err(BadHeader::Short)) if remove(&path).is_ok() => self.summary.torn += 1,
                Some(Err(_)) => {
                    // The disk may have given bad bytes for a good header.
                    self.next_number = advance(self.next_number, number_in_name(&path) + 1);
                    self.summary.foreign += 1;
                    self.catalog.foreign.insert(path, Instant::now());
                }
            }
        }
        ours.sort_by_cached_key(|(number, path)| (count_of(*number), *number, path.clone()));
        Ok(ours.into_iter().map(|(_, path)| path).collect())
    }

    /// Decodes neighbouring segments side by side, then delivers their shards side by side.
    fn load_wave(
        &mut self,
        wave: &[PathBuf],
        deliver: &(impl Fn(ShardId, Vec<Entry>) + Sync),
        flush: Flush,
    ) {
        let decode = |path: &PathBuf| Decoded::read(&self.folder, path, flush);
        let segments: Vec<_> = wave.par_iter().map(decode).collect();

        let mut shards: BTreeMap<ShardId, Vec<Vec<Entry>>> = BTreeMap::new();
        for (path, segment) in wave.iter().zip(segments) {
            let segment = segment.unwrap_or(Decoded { has_failed: true, ..Decoded::default() });
            let Decoded { id, bytes, entries, has_failed, is_unflushed, .. } = segment;
            self.summary.segments += 1;
            self.summary.entries += entries;
            self.summary.bytes += bytes;
            self.summary.torn += u64::from(segment.is_torn);
            self.summary.damaged += u64::from(segment.is_damaged);
            self.summary.unread += u64::from(has_failed);
            self.summary.unflushed += u64::from(is_unflushed);
            let origin = if has_failed { Origin::PartlyLoaded } else { Origin::Loaded };
            let (path, is_flushed) = (path.clone(), !is_unflushed);
            self.catalog.closed.push_back(Closed { path, id, bytes, entries, origin, is_flushed });
            for (shard, part) in segment.shards {
                shards.entry(shard).or_default().push(part);
            }
        }
        shards.into_par_iter().for_each(|(shard, parts)| {
            parts.into_iter().for_each(|part| deliver(shard, part));
            self.folder.note_progress();
        });
    }
}

#[derive(Default)]
struct Decoded {
    shards: BTreeMap<ShardId, Vec<Entry>>,
    id: Option<FileId>,
    entries: u64,
    bytes: u64,
    is_torn: bool,
    is_damaged: bool,
    has_failed: bool,
    is_unflushed: bool,
}

impl Decoded {
    fn read(folder: &Folder, path: &Path, flush: Flush) -> Option<Decoded> {
        let file = open_segment(path).ok()??;
        // What is loaded is taken as durable, so make it so: the last run may have been killed
        // before a flush, or the folder may be a fresh copy.
        let flushed =
            flush(&file).inspect_err(|error| tracing::warn!(%error, "cannot flush a segment"));
        let metadata = file.metadata().ok()?;
        let (id, bytes) = (Some(FileId::of(&metadata)), metadata.len());
        let mut reader = Reader::new(&folder.key, file).ok()?;
        let mut decoded = Decoded {
            id,
            bytes: bytes.min(MAX_SEGMENT_BYTES),
            is_unflushed: flushed.is_err(),
            ..Decoded::default()
        };
        for (shard, entry) in reader.by_ref().inspect(|_| folder.note_progress()).flatten() {
            decoded.shards.entry(shard).or_default().push(entry);
            decoded.entries += 1;
        }
        decoded.has_failed = reader.has_failed;
        decoded.is_torn = reader.is_torn;
        decoded.is_damaged = reader.is_damaged || bytes > MAX_SEGMENT_BYTES;
        Some(decoded)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;
    use std::time::Duration;

    use pawl_core::{Log, Record, Tag, Usage};

    use super::*;
    use crate::format::Cipher;
    use crate::{Compactor, DiskLog, FORMAT_VERSION, Live};

    /// A node for which every record is live.
    struct Hoarder(DiskLog);

    impl Live for Hoarder {
        fn usage(&self) -> Usage {
            Usage::default()
        }

        fn holds(&self, _: ShardId) -> bool {
            true
        }

        fn rewrite(&self, shard: ShardId, logged: &Record) -> bool {
            self.0.append(shard, Entry::Keep(logged.clone())) > 0
        }

        fn rewrite_all(&self, _: &dyn Fn(ShardId, &Record) -> bool, _: &mut dyn FnMut()) {
            panic!("nothing is damaged");
        }
    }

    #[test]
    fn a_segment_that_cannot_be_flushed_is_loaded_and_is_durable_only_once_it_is_logged_again() {
        let (state, patience) = (tempfile::tempdir().unwrap(), Duration::from_secs(60));
        let entry = Entry::Keep(Record::new(b"key", Tag::MAX, Some(b"value")));
        let (cipher, mut bytes) = Cipher::create(&[1; 32], [0; 32], FORMAT_VERSION, 0).unwrap();
        cipher.seal_frames(&[(0, entry.clone())], 0, &mut bytes);
        let segment = state.path().join("first.seg");
        fs::write(&segment, bytes).unwrap();
        let load = |flush| {
            let found = parking_lot::Mutex::new(Vec::new());
            let folder = Folder::lock(state.path(), [1; 32], rand::random).unwrap();
            let loaded = folder.load_and_flush(|_, entries| found.lock().extend(entries), flush);
            assert_eq!(found.into_inner(), std::slice::from_ref(&entry));
            loaded.unwrap()
        };

        let loaded = load(|_| Err(io::Error::other("a passing fault")));
        let node = Arc::new(Hoarder(loaded.start(|_, _| ()).unwrap()));
        let is_durable = || node.0.durable() >= node.0.loaded_position();
        assert!(node.0.flush(patience) && !is_durable());
        let (compactor, began) = (Compactor::start(&node.0, node.clone()).unwrap(), Instant::now());
        while !is_durable() {
            assert!(began.elapsed() < patience);
            thread::sleep(Duration::from_millis(5));
        }
        assert!(!segment.exists());
        drop(compactor);
        drop(node);
        load(File::sync_data);
    }

    #[test]
    fn a_load_is_timed_while_it_waits_for_the_disk_and_not_after_it_has_ended() {
        static HANG: std::sync::Barrier = std::sync::Barrier::new(2);
        let state = tempfile::tempdir().unwrap();
        let (_, header) = Cipher::create(&[1; 32], [0; 32], FORMAT_VERSION, 0).unwrap();
        fs::write(state.path().join("first.seg"), header).unwrap();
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
        let loader = thread::spawn(move || folder.load_and_flush(|_, _| (), flush).is_ok());
        HANG.wait();
        let was_timed = is_timed();
        HANG.wait();
        assert!(loader.join().unwrap() && was_timed && !is_timed());
    }

    #[test]
    fn another_version_is_an_error_only_when_it_is_authentic() {
        let state = tempfile::tempdir().unwrap();
        let (_, header) = Cipher::create(&[1; 32], rand::random(), FORMAT_VERSION + 1, 0).unwrap();
        fs::write(state.path().join("future.seg"), header).unwrap();
        let load = |key| Folder::lock(state.path(), key, rand::random).unwrap().load(|_, _| ());

        let error = load([1; 32]).err().unwrap();
        assert!(matches!(error, Error::Version { found, .. } if found == FORMAT_VERSION + 1));
        assert_eq!(load([2; 32]).unwrap().summary.foreign, 1);
    }
}
