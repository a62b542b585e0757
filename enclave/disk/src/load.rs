//! Reads a whole folder at start-up, on many cores, whatever state the host left it in.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io, thread};

use pawl_core::{Entry, ShardId};
use rayon::prelude::*;

use crate::catalog::{Catalog, Closed};
use crate::folder::{open_segment, remove};
use crate::format::{BadHeader, MAX_SEGMENT_BYTES};
use crate::reader::Reader;
use crate::{Error, Folder};

/// Each thread decodes one segment at a time, so this also bounds the memory that loading takes.
const MAX_THREADS: usize = 16;

/// A folder that has been read, and can now be written.
pub struct Loaded {
    pub summary: Summary,
    pub(crate) folder: Folder,
    pub(crate) catalog: Catalog,
    pub(crate) next_number: u64,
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
    /// Segments that do not open: another node's, or damaged in the header.
    pub foreign: u64,
    /// Things that are no segment at all, such as the node's saved manifest. They are left alone.
    pub ignored: u64,
}

impl Summary {
    pub fn is_clean(&self) -> bool {
        self.torn + self.damaged + self.foreign == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { segments, entries, bytes, torn, damaged, foreign, ignored } = self;
        write!(f, "{entries} entries in {segments} segments of {bytes} bytes ")?;
        write!(f, "({torn} torn, {damaged} damaged, {foreign} foreign, {ignored} ignored)")
    }
}

impl Folder {
    /// Hands each shard's entries to `deliver` in log order, a part at a time. Different shards
    /// are delivered concurrently.
    pub fn load(self, deliver: impl Fn(ShardId, Vec<Entry>) + Sync) -> Result<Loaded, Error> {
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
            pool.install(|| loaded.load_wave(wave, &deliver));
        }
        // Dropping a pool only asks its threads to end.
        drop(pool);
        helpers.into_iter().for_each(|helper| helper.join().expect("rayon passes panics on"));

        // The segments' names must outlast a power cut, as their contents will.
        let path = loaded.folder.path().to_owned();
        loaded.folder.sync().map_err(|cause| Error::Folder { path, cause })?;
        Ok(loaded)
    }
}

impl Loaded {
    /// Looks at every header, and returns this node's segments in log order.
    fn survey(&mut self) -> Result<Vec<PathBuf>, Error> {
        let folder = self.folder.path();
        let unusable = |cause| Error::Folder { path: folder.to_owned(), cause };
        let mut ours = Vec::new();
        for found in fs::read_dir(folder).map_err(unusable)? {
            let path = found.map_err(unusable)?.path();
            let header = match open_segment(&path) {
                Ok(Some(file)) => Reader::new(&self.folder.key, file).map(|reader| reader.number),
                Ok(None) => {
                    self.summary.ignored += 1;
                    continue;
                }
                Err(_) => Err(BadHeader::Foreign),
            };
            match header {
                Ok(number) => ours.push((number, path)),
                Err(BadHeader::Version(found)) => return Err(Error::Version { path, found }),
                // Too short to hold anything for anyone.
                Err(BadHeader::Short) if remove(&path).is_ok() => self.summary.torn += 1,
                Err(_) => {
                    self.summary.foreign += 1;
                    self.catalog.foreign.push(path);
                }
            }
        }
        ours.sort();
        self.next_number = ours.last().map_or(0, |(number, _)| number + 1);
        Ok(ours.into_iter().map(|(_, path)| path).collect())
    }

    /// Decodes neighbouring segments side by side, then delivers their shards side by side.
    fn load_wave(&mut self, wave: &[PathBuf], deliver: &(impl Fn(ShardId, Vec<Entry>) + Sync)) {
        let decode = |path: &PathBuf| Decoded::read(&self.folder, path);
        let segments: Vec<_> = wave.par_iter().map(decode).collect();

        let mut shards: BTreeMap<ShardId, Vec<Vec<Entry>>> = BTreeMap::new();
        for (path, segment) in wave.iter().zip(segments) {
            let segment = segment.unwrap_or(Decoded { is_damaged: true, ..Decoded::default() });
            let Decoded { bytes, entries, .. } = segment;
            self.summary.segments += 1;
            self.summary.entries += entries;
            self.summary.bytes += bytes;
            self.summary.torn += u64::from(segment.is_torn);
            self.summary.damaged += u64::from(segment.is_damaged);
            self.catalog.closed.push_back(Closed { path: path.clone(), bytes, entries });
            for (shard, part) in segment.shards {
                shards.entry(shard).or_default().push(part);
            }
        }
        shards.into_par_iter().for_each(|(shard, parts)| {
            parts.into_iter().for_each(|part| deliver(shard, part));
        });
    }
}

#[derive(Default)]
struct Decoded {
    shards: BTreeMap<ShardId, Vec<Entry>>,
    entries: u64,
    bytes: u64,
    is_torn: bool,
    is_damaged: bool,
}

impl Decoded {
    fn read(folder: &Folder, path: &Path) -> Option<Decoded> {
        let file = open_segment(path).ok()??;
        // What is loaded is taken as durable, so make it so: the last run may have been killed
        // before a flush, or the folder may be a fresh copy. One that cannot be counts as damaged.
        let flushed = file.sync_data();
        flushed.inspect_err(|error| tracing::warn!(%error, "cannot flush a segment")).ok()?;
        let bytes = file.metadata().ok()?.len();
        let mut reader = Reader::new(&folder.key, file).ok()?;
        let mut decoded = Decoded { bytes: bytes.min(MAX_SEGMENT_BYTES), ..Decoded::default() };
        for (shard, entry) in reader.by_ref().flatten() {
            decoded.shards.entry(shard).or_default().push(entry);
            decoded.entries += 1;
        }
        decoded.is_torn = reader.is_torn;
        decoded.is_damaged = reader.is_damaged || bytes > MAX_SEGMENT_BYTES;
        Some(decoded)
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::{Record, Tag};

    use super::*;
    use crate::FORMAT_VERSION;
    use crate::format::Cipher;

    #[test]
    fn every_earlier_format_is_loaded() {
        for version in 1..FORMAT_VERSION {
            let state = tempfile::tempdir().unwrap();
            let entry = Entry::Keep(Record::new(b"key", Tag::MAX, Some(b"value")));
            let (cipher, mut bytes) = Cipher::create(&[1; 32], rand::random(), version, 0).unwrap();
            cipher.seal_frames(&[(0, entry.clone())], 0, &mut bytes);
            fs::write(state.path().join("old.seg"), bytes).unwrap();

            let found = parking_lot::Mutex::new(Vec::new());
            let folder = Folder::lock(state.path(), [1; 32], rand::random).unwrap();
            folder.load(|_, entries| found.lock().extend(entries)).unwrap();
            assert_eq!(found.into_inner(), [entry]);
        }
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
