use std::fs;
use std::time::Duration;

use pawl_core::{Entry, Log};
use pawl_disk::{Folder, decode_segment};
use tempfile::tempdir;

use crate::store::{KEY, PATIENCE, Store, files, record, wait_until};

#[test]
fn a_lost_folder_stops_acknowledgements_and_is_then_rebuilt() {
    let parent = tempdir().unwrap();
    let path = parent.path().join("state");
    let store = Store::open(&path);
    (0..10).for_each(|register| store.write([register], 1));

    // A file in the folder's place keeps the log from creating it again.
    fs::remove_dir_all(&path).unwrap();
    fs::write(&path, "").unwrap();
    store.append(0, Entry::Keep(record(12, 1)));
    wait_until(|| store.log.is_failing());
    assert!(store.log.is_backlogged() && !store.log.flush(Duration::from_millis(100)));
    assert_eq!(store.log.durable(), 10);

    let compactor = store.compact();
    fs::remove_file(&path).unwrap();
    assert!(store.log.flush(PATIENCE) && !store.log.is_backlogged());
    assert!(Folder::lock(&path, KEY, rand::random).is_err(), "the new folder is not locked");
    wait_until(|| decode_segment(&KEY, &fs::read(&files(&path)[0]).unwrap()).len() >= 11);
    drop(compactor);
    store.assert_survives_restart(&path);
}
