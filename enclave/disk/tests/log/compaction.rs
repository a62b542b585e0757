use std::fs;
use std::path::Path;
use std::sync::Arc;

use pawl_disk::{Compactor, Live};
use tempfile::tempdir;

use crate::store::{Store, edit, files, wait_until};

fn assert_shrinks_and_survives(compactor: Compactor, store: Arc<Store>, path: &Path) {
    let size = |file| fs::metadata(file).map_or(0, |metadata| metadata.len());
    wait_until(|| {
        files(path).into_iter().map(size).sum::<u64>() < 2 * store.usage().bytes + (1 << 20)
    });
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
