use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pawl_core::{Entry, Log};
use pawl_disk::{Compactor, Folder, Live};
use tempfile::tempdir;

use crate::store::{KEY, Store, edit, files, folder_bytes, record, wait_until};

fn assert_shrinks_and_survives(compactor: Compactor, store: Arc<Store>, path: &Path) {
    wait_until(|| folder_bytes(path) < 2 * store.usage().bytes + (1 << 20));
    drop(compactor);
    store.assert_survives_restart(path);
}

/// 2 MB that are written once, then 8 MB of writes to a few other registers.
fn write_cold_then_hot(store: &Store) {
    store.write(100..600, 1);
    (1..=40).for_each(|counter| store.write(0..50, counter));
}

#[test]
fn the_folder_shrinks_and_keeps_every_live_record() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    let compactor = store.compact();
    write_cold_then_hot(&store);
    assert_shrinks_and_survives(compactor, store, state.path());
}

#[test]
fn room_for_one_segment_stays_set_aside_while_the_node_is_off() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.write(0..500, 1);
    let (compactor, reserve) = (store.compact(), state.path().join("reserve"));
    let first_bytes = fs::metadata(&files(state.path())[0]).unwrap().len();
    let is_set_aside = || fs::metadata(&reserve).is_ok_and(|it| it.blocks() * 512 >= first_bytes);
    wait_until(is_set_aside);
    drop((compactor, store));
    assert!(is_set_aside());
}

#[test]
fn a_segment_damaged_under_a_running_node_is_made_good_from_memory() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    write_cold_then_hot(&store);
    edit(&files(state.path())[0], |bytes| bytes[100] ^= 1);
    assert_shrinks_and_survives(store.compact(), store, state.path());
}

#[test]
fn copies_of_live_records_are_garbage_too() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    (0..5).for_each(|_| store.write(0..500, 1));
    assert_shrinks_and_survives(store.compact(), store, state.path());
}

#[test]
fn writes_that_heed_the_backlog_cannot_outrun_compaction_on_a_slow_disk() {
    let state = tempdir().unwrap();
    let folder = Folder::lock(state.path(), KEY, rand::random).unwrap();
    let store = Store::open_with(folder, || thread::sleep(Duration::from_millis(25)));
    let compactor = store.compact();
    // The limit is set by the time that a segment has been deleted.
    (1..=20).for_each(|counter| store.write(0..50, counter));
    wait_until(|| store.log.disk_bytes() < 2 << 20);

    // 160 MB over 2 MB. The bound is twice the data, the slack, and the segment that is open.
    for counter in 21..100 {
        for register in 0..500 {
            wait_until(|| !store.log.is_backlogged());
            store.append(register % 4, Entry::Keep(record(register, counter)));
        }
        let bytes = store.log.disk_bytes();
        assert!(bytes < 32 << 20, "the log has {bytes} bytes");
    }
    assert_shrinks_and_survives(compactor, store, state.path());
}
