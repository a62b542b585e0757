//! A limit on file size stands in for a full disk: the kernel takes part of a write and refuses
//! the rest. The limit holds for the whole process, so this test has one to itself.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use parking_lot::Mutex;
use pawl_core::{Entry, Log, Record, Tag};
use pawl_disk::Folder;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn a_full_disk_acknowledges_nothing_and_loses_nothing() {
    let state = tempfile::tempdir().unwrap();
    let lock = || Folder::lock(state.path(), [1; 32], rand::random).unwrap();
    let entry = |key: u8| Entry::Keep(Record::new(&[key], Tag::MAX, Some(&[0; 4096])));
    let (log, _) = lock().open(|_, _| ()).unwrap();
    log.append(0, entry(0));
    assert!(log.flush(Duration::from_secs(60)));

    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default()).unwrap();
    let usual = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(8192), ..usual }).unwrap();
    for key in 1..10 {
        log.append(0, entry(key));
    }
    let has_flushed = log.flush(Duration::from_millis(500));
    while !has_flushed && !log.is_failing() {
        thread::yield_now();
    }
    let (durable, files) = (log.durable(), fs::read_dir(state.path()).unwrap().count());
    setrlimit(Resource::Fsize, usual).unwrap();
    assert_eq!(durable, 1);
    assert!(files <= 2, "failed attempts left {files} files");

    assert!(log.flush(Duration::from_secs(60)) && !log.is_failing());
    drop(log);
    let found = Mutex::new(Vec::new());
    lock().open(|_, _| ()).unwrap().1.load(|_, entries| found.lock().extend(entries), drop);
    assert_eq!(found.into_inner(), (0..10).map(entry).collect::<Vec<_>>());
}
