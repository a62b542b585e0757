//! Segments that one start cannot read, and the next one can.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use pawl_core::{DiskStamp, Entry, Key, Log};
use pawl_disk::Folder;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use tempfile::tempdir;

use crate::store::{KEY, PATIENCE, Store, edit, files, folder_bytes, record, wait_until};

#[test]
fn a_segment_that_was_unread_undoes_no_later_write_under_an_older_manifest() {
    assert_undoes_no_later_write(open_without);
}

#[test]
fn nor_does_one_whose_header_was_misread() {
    assert_undoes_no_later_write(|state, segment| {
        edit(segment, |bytes| bytes[32] ^= 1);
        let store = Store::open(state);
        edit(segment, |bytes| bytes[32] ^= 1);
        assert_eq!(store.summary.foreign, 1);
        store
    });
}

#[test]
fn a_segment_that_was_unread_drops_older_records_unless_they_have_served_since() {
    for has_served in [false, true] {
        let state = tempdir().unwrap();
        Store::open(state.path()).write([0], 1);
        log_alone(state.path(), 0, Entry::Clear);
        let store = open_without(state.path(), &files(state.path())[1]);
        has_served.then(|| commit(&store));
        let checkpointer = store.checkpoint();
        assert_eq!(store.log.lacks_records(|| has_served), !has_served);
        wait_until(|| store.log.is_whole());
        drop((checkpointer, store));
        assert_eq!(Store::open(state.path()).records().len(), usize::from(has_served));
    }
}

#[test]
fn a_recovery_that_can_have_no_checkpoint_is_not_held_back_for_one() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0], 1);
    let store = open_without(state.path(), &files(state.path())[0]);
    let _checkpointer = store.checkpoint();
    for counter in (2..).take_while(|_| store.log.disk_bytes() < 48 << 20) {
        store.write(0..100, counter);
        assert!(!store.log.is_backlogged());
    }
}

#[test]
fn writing_the_log_afresh_takes_no_room_for_a_second_copy() {
    for is_damaged in [false, true] {
        let state = tempdir().unwrap();
        let store = Store::open(state.path());
        (0..40).for_each(|part| store.write(50 * part..50 * (part + 1), 1));
        drop(store);
        let (before, segments) = (folder_bytes(state.path()), files(state.path()));

        let (peak, path) = (Arc::new(AtomicU64::new(0)), state.path().to_owned());
        let measure = {
            let peak = Arc::clone(&peak);
            move || _ = peak.fetch_max(folder_bytes(&path), SeqCst)
        };
        let stray = state.path().join("stray");
        if !is_damaged {
            fs::rename(&segments[3], &stray).unwrap();
        }
        let folder = Folder::lock(state.path(), KEY, rand::random).unwrap();
        let store = Store::open_with(folder, measure);
        if is_damaged {
            edit(&segments[3], |bytes| bytes[100] ^= 1);
            fs::remove_file(&segments[5]).unwrap();
        } else {
            fs::rename(&stray, &segments[3]).unwrap();
        }
        let checkpointer = store.checkpoint();
        wait_until(|| store.log.losses() > 0 && store.log.is_whole());
        drop(checkpointer);
        assert!(peak.load(SeqCst) < before / 2 * 3, "{before} bytes grew to {peak:?}");
        if !is_damaged {
            fs::remove_file(&segments[3]).unwrap();
        }
        assert!(segments.iter().all(|segment| !segment.exists()));
        store.assert_survives_restart(state.path());
    }
}

#[test]
fn a_log_whose_shards_have_committed_lacks_nothing_and_is_not_written_afresh() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0], 1);
    log_alone(state.path(), 0, Entry::Clear);
    let store = open_without(state.path(), &files(state.path())[1]);
    commit(&store);
    assert!(store.log.may_lack_records());
    assert!(!store.log.lacks_records(|| true) && !store.log.may_lack_records());
    store.assert_survives_restart(state.path());
}

#[test]
fn a_log_that_finds_a_stray_may_lack_records_until_it_has_been_written_afresh() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0], 1);
    log_alone(state.path(), 0, Entry::Clear);
    let (segment, stray) = (&files(state.path())[1], state.path().join("stray"));
    fs::rename(segment, &stray).unwrap();
    let store = Store::open(state.path());
    fs::rename(stray, segment).unwrap();
    let checkpointer = store.checkpoint();
    wait_until(|| store.log.losses() > 0 && store.log.is_whole());
    drop(checkpointer);
    assert!(store.log.may_lack_records());
    assert!(!store.log.lacks_records(|| true) && store.log.may_lack_records());
    let _checkpointer = store.checkpoint();
    wait_until(|| !store.log.may_lack_records());
}

#[test]
fn a_segment_that_cannot_be_read_names_no_manifest_to_wait_for() {
    let state = tempdir().unwrap();
    log_alone(state.path(), 3, Entry::Clear);
    log_alone(state.path(), 7, Entry::Clear);
    let serial =
        || Folder::lock(state.path(), KEY, rand::random).unwrap().manifest_serial().unwrap();
    assert_eq!(serial(), 7);
    assert_eq!(without_reading(files(state.path()).last().unwrap(), serial), 3);
}

fn assert_undoes_no_later_write(open_without: impl Fn(&Path, &Path) -> Arc<Store>) {
    let (state, old) = (tempdir().unwrap(), record(0, 1));
    // As after compaction, the only segment is not the first that was written.
    Store::open(state.path()).write([0], 1);
    log_alone(state.path(), 7, Entry::Replace(Key::new(old.key()), Some(old)));
    let [compacted, segment] = files(state.path()).try_into().unwrap();
    fs::remove_file(compacted).unwrap();

    let store = open_without(state.path(), &segment);
    commit(&store);
    store.write([0], 2);
    store.assert_survives_restart(state.path());
}

pub fn commit(store: &Arc<Store>) {
    let _checkpointer = store.checkpoint();
    (0..4).for_each(|shard| wait_until(|| store.log.commit(shard, DiskStamp::default())));
}

/// Puts the entry in a segment of its own.
fn log_alone(state: &Path, manifest_serial: u64, entry: Entry) {
    let store = Store::open(state);
    store.log.write_under(manifest_serial);
    store.append(0, entry);
    assert!(store.log.flush(PATIENCE));
}

pub fn open_without(state: &Path, segment: &Path) -> Arc<Store> {
    let store = without_reading(segment, || Store::open(state));
    assert_eq!(store.summary.unread, 1);
    store
}

pub fn without_reading<T>(path: &Path, action: impl FnOnce() -> T) -> T {
    // Root would read the file whatever its mode. This binds only the test's own threads.
    let mut rights = capabilities(None).unwrap();
    rights.effective = CapabilitySet::empty();
    set_capabilities(None, rights).unwrap();

    let before = fs::metadata(path).unwrap().permissions();
    fs::set_permissions(path, Permissions::from_mode(0o100)).unwrap();
    let result = action();
    fs::set_permissions(path, before).unwrap();
    result
}
