//! Another node's volume, mounted under a running node. As in `full_disk.rs`, a limit on file size stands
//! in for a full disk, so this test has a process to itself.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "log/store.rs"]
mod store;

use std::fs;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::store::{Store, files, wait_until};

#[test]
fn a_full_volume_that_is_swapped_in_gives_up_its_foreign_segments_once_they_can_be_spared() {
    let home = tempfile::tempdir().unwrap();
    let [state, theirs, old] = ["state", "theirs", "old"].map(|name| home.path().join(name));
    Store::open_with_key(&theirs, [2; 32]).write([0], 1);
    let foreign = state.join(files(&theirs)[0].file_name().unwrap());
    let store = Store::open(&state);
    store.write(0..10, 1);

    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default()).unwrap();
    let usual = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..usual }).unwrap();
    fs::rename(&state, old).unwrap();
    fs::rename(theirs, &state).unwrap();
    let checkpointer = store.checkpoint();
    wait_until(|| store.log.needs_help());
    assert!(foreign.exists());
    wait_until(|| {
        store.log.review_foreign(|| true);
        !foreign.exists()
    });

    setrlimit(Resource::Fsize, usual).unwrap();
    wait_until(|| store.log.is_whole());
    drop((checkpointer, store));
    assert_eq!(Store::open(&state).records().len(), 10);
}
