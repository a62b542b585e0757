use std::sync::mpsc;
use std::{fs, thread};

use parking_lot::Mutex;
use pawl_core::{DiskStamp, Entry, Log};
use pawl_disk::{Error, Folder};
use tempfile::tempdir;

use crate::store::{KEY, PATIENCE, Store, files, record};

#[test]
fn each_shard_is_loaded_in_the_order_appended_whatever_the_files_are_called() {
    let state = tempdir().unwrap();
    let entry = |counter| Entry::Keep(record(0, counter));
    // More segments than are loaded at once.
    for run in 0..40 {
        let store = Store::open(state.path());
        thread::scope(|scope| {
            for shard in 0..3 {
                let store = &store;
                scope.spawn(move || (0..10).for_each(|n| store.append(shard, entry(run * 10 + n))));
            }
        });
        assert!(store.log.flush(PATIENCE));
    }
    for (place, file) in files(state.path()).iter().rev().enumerate() {
        fs::rename(file, state.path().join(format!("renamed-{place}.seg"))).unwrap();
    }

    let shards = Mutex::new(vec![Vec::new(); 3]);
    let deliver =
        |shard, entries: pawl_disk::Entries| shards.lock()[usize::from(shard)].extend(entries);
    let finished = Mutex::new(Vec::new());
    let finish = |shard| finished.lock().push(shards.lock()[usize::from(shard)].len());
    let (_log, loader) =
        Folder::lock(state.path(), KEY, rand::random).unwrap().open(|_, _| ()).unwrap();
    let summary = loader.load(deliver, finish);
    assert!(summary.is_clean() && finished.into_inner() == [400; 3], "{summary}");
    assert_eq!(shards.into_inner(), vec![(0..400).map(entry).collect::<Vec<_>>(); 3]);
}

#[test]
fn records_that_are_appended_at_once_keep_their_place_among_single_ones() {
    let state = tempdir().unwrap();
    let open = || Folder::lock(state.path(), KEY, rand::random).unwrap().open(|_, _| ()).unwrap();
    // Enough for many segments, and for a load on several threads.
    let records = Vec::from_iter((1..=20_000).map(|counter| record(0, counter)));
    let (log, _) = open();
    for (turn, shard) in records.chunks(500).flat_map(|it| [(it, 0), (it, 1)]) {
        log.append(shard, Entry::Keep(turn[0].clone()));
        let parts = Vec::from_iter(turn[1..].iter().map(|it| it.parts()));
        log.append_kept(shard, &Vec::from_iter(parts.iter().map(|it| (it, DiskStamp::default()))));
    }
    assert!(log.flush(PATIENCE));
    drop(log);

    let shards = Mutex::new([Vec::new(), Vec::new()]);
    let deliver = |shard, entries: pawl_disk::Entries| {
        shards.lock()[usize::from(shard)]
            .extend(entries.filter(|it| !matches!(it, Entry::Stamp(_))))
    };
    assert!(open().1.load(deliver, drop).is_clean());
    let expected = Vec::from_iter(records.into_iter().map(Entry::Keep));
    assert!(shards.into_inner().iter().all(|found| *found == expected));
}

#[test]
fn an_entry_is_in_its_file_by_the_time_it_is_reported() {
    let state = tempdir().unwrap();
    let path = state.path().to_owned();
    let (report, reports) = mpsc::channel();
    let folder = Folder::lock(&path, KEY, rand::random).unwrap();
    let on_flush = move |position, _| {
        let bytes = fs::read(&files(&path)[0]).unwrap();
        report.send((position, pawl_disk::decode_segment(&KEY, &bytes).len())).unwrap();
    };
    let (log, _) = folder.open(on_flush).unwrap();

    assert_eq!(log.durable(), 0);
    for position in 1..=5 {
        assert_eq!(log.append(0, Entry::Keep(record(0, position))), position);
        assert_eq!(reports.recv_timeout(PATIENCE), Ok((position, position as usize)));
        assert_eq!((log.durable(), log.backlog_bytes()), (position, 0));
    }
}

#[test]
fn a_slow_disk_backlogs_the_log_until_it_catches_up() {
    let state = tempdir().unwrap();
    let (release, held) = mpsc::channel::<()>();
    let folder = Folder::lock(state.path(), KEY, rand::random).unwrap();
    let (log, _) = folder.open(move |_, _| held.recv().unwrap_or_default()).unwrap();

    let entry = Entry::Keep(record(0, 1));
    let is_bounded = (0..20_000).any(|_| {
        log.append(0, entry.clone());
        log.is_backlogged()
    });
    drop(release);
    assert!(is_bounded && log.flush(PATIENCE) && !log.is_backlogged());

    let appended = log.durable();
    drop(log);
    assert_eq!(Store::open(state.path()).entries, appended);
}

#[test]
fn nothing_is_readable_and_a_rollback_repeats_no_key_stream() {
    let write_from_nothing = || {
        let state = tempdir().unwrap();
        Store::open(state.path()).write([0], 1);
        fs::read(&files(state.path())[0]).unwrap()
    };
    let (first, second) = (write_from_nothing(), write_from_nothing());
    for plain in [b"a secret", b"register"] {
        assert!(memchr::memmem::find(&first, plain).is_none());
    }
    assert!(first[..4000].chunks(16).zip(second.chunks(16)).all(|(a, b)| a != b));
}

#[test]
fn a_folder_is_created_and_has_one_user_at_a_time() {
    let parent = tempdir().unwrap();
    let path = parent.path().join("node/state");
    let first = Store::open(&path);
    assert!(matches!(Folder::lock(&path, KEY, rand::random), Err(Error::Locked(_))));
    drop(first);
    assert!(Folder::lock(&path, KEY, rand::random).is_ok());
}

#[test]
fn a_segments_salt_comes_from_the_source_that_the_folder_was_given() {
    let state = tempdir().unwrap();
    let (log, _) = Folder::lock(state.path(), KEY, || [0xA5; 32]).unwrap().open(|_, _| ()).unwrap();
    log.append(0, Entry::Clear);
    assert!(log.flush(PATIENCE));

    let segment = fs::read_dir(state.path()).unwrap().next().unwrap().unwrap();
    assert_eq!(fs::read(segment.path()).unwrap()[..32], [0xA5; 32]);
}

#[test]
fn a_folder_names_the_newest_manifest_that_it_was_written_under() {
    let state = tempdir().unwrap();
    let serial = || Folder::lock(state.path(), KEY, rand::random).unwrap().manifest_serial();
    Store::open(state.path()).write([0], 1);
    assert_eq!(serial().unwrap(), 0);
    for (told, found) in [(7, 7), (3, 7), (8, 8)] {
        let store = Store::open(state.path());
        store.write([0], 1);
        store.log.write_under(told);
        store.assert_survives_restart(state.path());
        assert_eq!(serial().unwrap(), found);
    }
}
