//! Only its place in the log lets a `Replace` beat a higher record, so the order of deletion matters.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use pawl_core::{Entry, Key, Record, ShardId, Usage};
use pawl_disk::{Compactor, Live};
use tempfile::{TempDir, tempdir};

use crate::store::{Store, files, record, wait_until};

const LOWERED: u16 = 1000;
const ERASED: u16 = 1004;

#[test]
fn a_replaced_record_never_returns_as_its_segments_are_compacted() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.write([LOWERED, ERASED], 9);
    store.write(100..300, 1);
    let lower = record(LOWERED, 2);
    store.append(0, Entry::Replace(Key::new(lower.key()), Some(lower.clone())));
    store.append(0, Entry::Replace(Key::new(record(ERASED, 9).key()), None));
    store.write([1], 1);
    let segments = files(state.path());
    assert_eq!(
        after_restart(copy(&segments[..1]).path()),
        [Some(record(LOWERED, 9)), Some(record(ERASED, 9))],
        "the oldest segment must hold the records, and not what replaced them"
    );

    (1..=40).for_each(|counter| store.write(0..50, counter));
    let (path, stills) = (state.path().to_owned(), Mutex::default());
    let camera = Arc::new(Camera { store, path, segments: segments.clone(), stills });
    let compactor = Compactor::start(&camera.store.log, camera.clone()).unwrap();
    wait_until(|| camera.stills.lock().last().is_some_and(|(left, _)| left.is_empty()));
    drop(compactor);

    let stills = camera.stills.lock();
    assert_eq!(stills.len(), segments.len() + 1, "a deletion went unseen");
    for (deleted, (left, folder)) in stills.iter().enumerate() {
        let held = after_restart(folder.path());
        assert!(held == [Some(lower.clone()), None], "a record is back after {deleted} deletions");
        assert_eq!(left, &segments[deleted..], "segments must go oldest first");
    }
}

/// Copies the folder whenever one of `segments` has gone. It does so on the compactor's own thread,
/// which measures the live data between any two deletions.
struct Camera {
    store: Arc<Store>,
    path: PathBuf,
    segments: Vec<PathBuf>,
    /// Those of `segments` that were left, and the copy.
    stills: Mutex<Vec<(Vec<PathBuf>, TempDir)>>,
}

impl Live for Camera {
    fn usage(&self) -> Usage {
        let left = Vec::from_iter(self.segments.iter().filter(|file| file.exists()).cloned());
        let mut stills = self.stills.lock();
        if stills.last().is_none_or(|(before, _)| *before != left) {
            stills.push((left, copy(&files(&self.path))));
        }
        self.store.usage()
    }

    fn holds(&self, shard: ShardId) -> bool {
        self.store.holds(shard)
    }

    fn rewrite(&self, shard: ShardId, logged: &Record) -> bool {
        self.store.rewrite(shard, logged)
    }

    fn rewrite_all(&self, is_wanted: &dyn Fn(ShardId, &Record) -> bool, pace: &mut dyn FnMut()) {
        self.store.rewrite_all(is_wanted, pace)
    }
}

fn copy(files: &[PathBuf]) -> TempDir {
    let folder = tempdir().unwrap();
    for file in files {
        fs::copy(file, folder.path().join(file.file_name().unwrap())).unwrap();
    }
    folder
}

fn after_restart(path: &Path) -> [Option<Record>; 2] {
    let mut records = Store::open(path).records();
    [LOWERED, ERASED].map(|register| records.remove(&(0, record(register, 0).key().to_vec())))
}
