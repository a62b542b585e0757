use std::fs;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pawl_core::{Entry, Log};
use pawl_disk::Folder;
use tempfile::tempdir;

use crate::store::{KEY, PATIENCE, Store, Watched, copy_files, edit, files, record, wait_until};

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

    let checkpointer = store.checkpoint();
    fs::remove_file(&path).unwrap();
    assert!(store.log.flush(PATIENCE) && !store.log.is_backlogged());
    assert!(Folder::lock(&path, KEY, rand::random).is_err(), "the new folder is not locked");
    wait_until(|| store.log.is_whole());
    drop(checkpointer);
    store.assert_survives_restart(&path);
}

#[cfg(target_os = "linux")]
#[test]
fn a_folder_that_cannot_be_flushed_is_loaded_and_is_not_yet_durable() {
    let parent = tempdir().unwrap();
    let path = parent.path().join("state");
    Store::open(&path).write(0..10, 1);

    // Its name cannot be flushed while its parent cannot be opened.
    let folder =
        crate::unread::without_reading(parent.path(), || Folder::lock(&path, KEY, rand::random));
    let store = Store::open_with(folder.unwrap(), || ());
    assert_eq!((store.entries, store.summary.unflushed), (10, 1));

    let log = &store.log;
    assert!(log.flush(PATIENCE) && log.durable() < log.loaded_position());
}

#[test]
fn nothing_is_acknowledged_into_a_file_whose_name_a_copy_has_taken() {
    for is_whole_folder in [true, false] {
        let parent = tempdir().unwrap();
        let (path, copy) = (parent.path().join("state"), parent.path().join("copy"));
        let store = Store::open(&path);
        store.write(0..10, 1);
        copy_files(&path, &copy);
        if is_whole_folder {
            fs::remove_dir_all(&path).unwrap();
            fs::rename(&copy, &path).unwrap();
        } else {
            fs::rename(&files(&copy)[0], &files(&path)[0]).unwrap();
        }
        store.write(0..10, 2);
        store.assert_survives_restart(&path);
    }
}

#[test]
fn an_idle_log_makes_good_an_older_copy_of_its_open_segment() {
    let (state, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let store = Store::open(state.path());
    store.write(0..10, 1);
    copy_files(state.path(), copy.path());
    store.write(0..10, 2);
    fs::rename(&files(copy.path())[0], &files(state.path())[0]).unwrap();
    let checkpointer = store.checkpoint();
    wait_until(|| store.log.losses() > 0 && store.log.is_whole());
    drop(checkpointer);
    store.assert_survives_restart(state.path());
}

#[test]
fn a_volume_that_is_mounted_late_keeps_its_records_and_clears_no_newer_ones() {
    let parent = tempdir().unwrap();
    let (path, volume) = (parent.path().join("state"), parent.path().join("volume"));
    (1..5).for_each(|counter| Store::open(&volume).write([1], counter));
    let earlier = Store::open(&volume);
    earlier.append(0, Entry::Clear);
    earlier.write([1], 5);
    let mut expected = earlier.records();
    drop(earlier);

    let store = Store::open(&path);
    store.write([0], 1);
    fs::rename(&path, parent.path().join("hidden")).unwrap();
    fs::rename(&volume, &path).unwrap();
    let checkpointer = store.checkpoint();
    // This node has not seen the volume's record of shard 1, and takes that shard for a newcomer.
    store.append(1, Entry::Clear);
    store.write([4], 1);
    wait_until(|| store.log.losses() > 0 && store.log.is_whole());
    assert_eq!(store.log.unloaded_segments(), 5);
    expected.extend(store.records());
    drop((checkpointer, store));
    assert_eq!(expected.len(), 3);
    assert!(Store::open(&path).records() == expected);
}

#[test]
fn a_longer_copy_that_takes_a_loaded_segments_place_is_kept_for_the_next_start() {
    let (state, volume) = (tempdir().unwrap(), tempdir().unwrap());
    let earlier = Store::open(volume.path());
    earlier.write([0], 1);
    copy_files(volume.path(), state.path());
    earlier.write([4], 1);
    drop(earlier);

    let store = Store::open(state.path());
    fs::rename(&files(volume.path())[0], &files(state.path())[0]).unwrap();
    let checkpointer = store.checkpoint();
    wait_until(|| store.log.losses() > 0 && store.log.is_whole());
    drop((checkpointer, store));
    assert_eq!(Store::open(state.path()).records().len(), 2);
}

#[test]
fn a_segment_that_was_misread_at_the_start_outlasts_compaction() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([1000], 1);
    let misread = files(state.path()).remove(0);
    edit(&misread, |bytes| bytes[100] ^= 1);
    let store = Store::open(state.path());
    edit(&misread, |bytes| bytes[100] ^= 1);
    assert!(store.records().is_empty());

    (1..=40).for_each(|counter| store.write(0..50, counter));
    let (next, checkpointer) = (files(state.path()).remove(1), store.checkpoint());
    wait_until(|| !next.exists());
    drop((checkpointer, store));
    assert_eq!(Store::open(state.path()).records().len(), 51);
}

#[test]
fn a_disk_that_hangs_is_failing_until_it_answers() {
    let (state, gate) = (tempdir().unwrap(), Arc::new(Mutex::new(())));
    let passed = Arc::clone(&gate);
    let draw_salt = move || {
        drop(passed.lock());
        rand::random()
    };
    let store = Store::open_with(Folder::lock(state.path(), KEY, draw_salt).unwrap(), || ());
    let hang = gate.lock();
    store.append(0, Entry::Keep(record(0, 1)));
    wait_until(|| store.log.is_failing() && store.log.is_backlogged());
    drop(hang);
    assert!(store.log.flush(PATIENCE));
    wait_until(|| !store.log.is_failing());
}

#[test]
fn an_idle_disk_is_found_to_fail_and_to_work_again() {
    let parent = tempdir().unwrap();
    let path = parent.path().join("state");
    let store = Store::open(&path);
    fs::remove_dir(&path).unwrap();
    fs::write(&path, "").unwrap();
    wait_until(|| store.log.is_failing());
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    wait_until(|| !store.log.is_failing());
    assert!(files(&path).is_empty());
}

#[test]
fn a_log_needs_help_once_it_holds_writes_back_for_a_checkpointer_that_is_stuck() {
    let (state, gate) = (tempdir().unwrap(), Arc::new(Mutex::new(())));
    let (store, passed) = (Store::open(state.path()), Arc::clone(&gate));
    // It hangs at the first record that it reads.
    let _checkpointer =
        Watched(store.clone(), move |is_scan: bool| drop(is_scan.then(|| passed.lock())))
            .checkpoint();
    let (hang, mut counter) = (gate.lock(), 0);
    wait_until(|| {
        counter += 1;
        store.write(0..200, counter);
        store.log.is_backlogged()
    });
    wait_until(|| store.log.needs_help());
    drop(hang);
    wait_until(|| !store.log.needs_help() && !store.log.is_backlogged());
}
