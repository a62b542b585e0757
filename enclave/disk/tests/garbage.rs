//! A disk that is full of garbage frees itself. As in `full_disk.rs`, a limit on file size stands in
//! for a full disk, so this test has a process to itself.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "log/store.rs"]
mod store;

use std::sync::Arc;

use pawl_core::Entry;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::store::{Store, files, folder_bytes, record, wait_until};

#[test]
fn a_full_disk_drops_its_garbage_and_keeps_the_records_whose_successors_it_cannot_take() {
    let state = tempfile::tempdir().unwrap();
    Store::open_with_key(state.path(), [2; 32]).write([0], 1);
    let foreign = files(state.path()).remove(0);
    let store = Store::open(state.path());
    // Every segment has a record that stays live.
    for counter in 1..=40 {
        store.write((0..50).chain([100 + counter]), counter.into());
    }
    let acknowledged = store.records();

    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default()).unwrap();
    let usual = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(20 << 10), ..usual }).unwrap();
    (0..50).for_each(|register| store.append(register % 4, Entry::Keep(record(register, 41))));
    wait_until(|| store.log.is_failing());
    wait_until(|| !store.log.needs_help());
    let checkpointer = store.checkpoint();
    wait_until(|| folder_bytes(state.path()) < 2 << 20);
    wait_until(|| store.log.needs_help());
    store.log.review_foreign(|| true);
    wait_until(|| !foreign.exists());
    drop(checkpointer);

    let waiting = store.records();
    drop(store);
    setrlimit(Resource::Fsize, usual).unwrap();
    let found = Store::open(state.path()).records();
    assert_eq!(found.len(), acknowledged.len());
    for (name, record) in found {
        assert!(record == acknowledged[&name] || record == waiting[&name]);
    }
}
