//! Only its place in the log lets a `Replace` beat a higher record, and a power cut may undo any deletion.

use std::fs;
use std::path::{Path, PathBuf};

use pawl_core::{Entry, Key, Record};

use tempfile::{TempDir, tempdir};

use crate::store::{Store, files, record, wait_until};

const LOWERED: u16 = 1000;
const ERASED: u16 = 1004;

#[test]
fn a_replaced_record_never_returns_as_its_segments_are_deleted() {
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
    let before = copy(&files(state.path()));
    let checkpointer = store.checkpoint();
    wait_until(|| segments.iter().all(|segment| !segment.exists()));
    drop(checkpointer);

    for undeleted in 0..1 << segments.len() {
        let back = segments.iter().enumerate().filter(|(place, _)| undeleted >> place & 1 == 1);
        let back = back.map(|(_, segment)| before.path().join(segment.file_name().unwrap()));
        let held = after_restart(copy(&Vec::from_iter(back.chain(files(state.path())))).path());
        assert!(
            held == [Some(lower.clone()), None],
            "a record is back with segments {undeleted:b}"
        );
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
