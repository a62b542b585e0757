//! A full disk gives up the files that it has kept for a redo only at the operator's word. As in `full_disk.rs`, a limit on file size stands in
//! for a full disk, so this test has a process to itself.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "log/store.rs"]
mod store;

use std::sync::Arc;

use pawl_core::{Entry, Keeping, Kept, Log};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::store::{PATIENCE, Store, files, record, wait_until};

#[test]
fn a_full_disk_asks_for_help_and_deletes_what_it_has_kept_only_when_told() {
    let state = tempfile::tempdir().unwrap();
    let store = Store::open(state.path());
    store.write([0], 1);
    let segment = files(state.path()).remove(0);
    wait_until(|| store.log.keep(0, Kept { salvage: 7, is_unread: false }));
    let _checkpointer = store.checkpoint();
    (2..400).for_each(|counter| store.write([0, 1, 4, 8], counter));
    wait_until(|| !segment.exists());
    let has_link =
        || files(state.path()).iter().any(|it| it.extension().is_some_and(|it| it == "kept"));
    assert!(has_link());

    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default()).unwrap();
    let usual = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(20 << 10), ..usual }).unwrap();
    (0..50).for_each(|register| store.append(register % 4, Entry::Keep(record(register, 400))));
    wait_until(|| store.log.needs_help());
    assert!(has_link() && !store.log.kept(0).is_empty());
    store.log.review_kept(0, Keeping { salvage: 7, confirmed: 7 });
    wait_until(|| !has_link() && store.log.kept(0).is_empty());
    setrlimit(Resource::Fsize, usual).unwrap();
    assert!(store.log.flush(PATIENCE));
}
