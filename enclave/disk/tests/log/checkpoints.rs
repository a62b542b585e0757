use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_core::{Entry, Log, Record, Tag};
use pawl_disk::{Checkpointer, Folder};
use tempfile::tempdir;

use crate::store::{
    KEY, PATIENCE, Store, Watched, copy_files, edit, files, folder_bytes, record, wait_until,
};

fn assert_shrinks_and_survives(checkpointer: Checkpointer, store: Arc<Store>, path: &Path) {
    wait_until(|| folder_bytes(path) < 2 * store.live_bytes() + (1 << 20));
    drop(checkpointer);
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
    let checkpointer = store.checkpoint();
    write_cold_then_hot(&store);
    assert_shrinks_and_survives(checkpointer, store, state.path());
}

#[test]
fn room_for_one_segment_stays_set_aside_while_the_node_is_off() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.write(0..500, 1);
    let (checkpointer, reserve) = (store.checkpoint(), state.path().join("reserve"));
    let first_bytes = fs::metadata(&files(state.path())[0]).unwrap().len();
    let is_set_aside = || fs::metadata(&reserve).is_ok_and(|it| it.blocks() * 512 >= first_bytes);
    wait_until(is_set_aside);
    drop((checkpointer, store));
    assert!(is_set_aside());
}

#[test]
fn a_segment_damaged_under_a_running_node_is_made_good_from_memory() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    write_cold_then_hot(&store);
    edit(&files(state.path())[0], |bytes| bytes[100] ^= 1);
    assert_shrinks_and_survives(store.checkpoint(), store, state.path());
}

#[test]
fn copies_of_live_records_are_garbage_too() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    (0..5).for_each(|_| store.write(0..500, 1));
    assert_shrinks_and_survives(store.checkpoint(), store, state.path());
}

#[test]
fn writes_that_heed_the_backlog_cannot_outrun_checkpoints_on_a_slow_disk() {
    let state = tempdir().unwrap();
    let folder = Folder::lock(state.path(), KEY, rand::random).unwrap();
    let store = Store::open_with(folder, || thread::sleep(Duration::from_millis(25)));
    let checkpointer = store.checkpoint();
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
    assert_shrinks_and_survives(checkpointer, store, state.path());
}

/// The checkpointer reads a record only when the test lets it, so the writer always outruns it.
#[test]
fn after_a_bulk_load_writes_go_on_in_step_with_a_slow_checkpoint() {
    const REGISTERS: u16 = 16_000;
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.write(0..REGISTERS, 1);
    let (first, (allow, allowed)) = (files(state.path()).remove(0), mpsc::sync_channel(0));
    let allowed = Mutex::new(allowed);
    let hook = move |is_scan: bool| _ = is_scan.then(|| allowed.lock().recv());
    // The sender is dropped first, or a failure would wait for the checkpointer for ever.
    let (checkpointer, allow) = (Watched(store.clone(), hook).checkpoint(), allow);
    allow.send(()).unwrap();

    let mut counter = 1;
    // Each of the four shards takes two of these steps.
    for eighth in 0..8 {
        assert!(first.exists() && !store.log.is_backlogged(), "refused after {eighth} eighths");
        while !store.log.is_backlogged() {
            counter += 1;
            (0..50).for_each(|it| store.append(it % 4, Entry::Keep(record(it, counter))));
            wait_until(|| store.log.backlog_bytes() == 0);
        }
        let began = Instant::now();
        store.write([100], counter);
        assert!(began.elapsed() > Duration::from_millis(100), "no write was slowed");
        (0..REGISTERS / 8).for_each(|_| allow.send(()).unwrap());
    }
    drop(allow);
    assert_shrinks_and_survives(checkpointer, store, state.path());
}

fn checkpoints(state: &Path) -> Vec<std::path::PathBuf> {
    files(state)
        .into_iter()
        .filter(|it| it.to_string_lossy().ends_with(".checkpoint.seg"))
        .collect()
}

#[test]
fn a_long_log_becomes_checkpoints_and_damage_to_one_costs_only_a_frame() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.write(0..4000, 1);
    let (log, checkpointer) = (files(state.path()), store.checkpoint());
    wait_until(|| log.iter().all(|segment| !segment.exists()));
    drop(checkpointer);
    store.assert_survives_restart(state.path());

    edit(&checkpoints(state.path())[0], |bytes| bytes[2000] ^= 1);
    let store = Store::open(state.path());
    assert!((4000 - 17..4000).contains(&store.entries) && !store.summary.is_clean());
}

#[test]
fn a_gentle_checkpoint_keeps_every_record_and_spares_a_backup_of_hard_links() {
    let (state, backup) = (tempdir().unwrap(), tempdir().unwrap());
    let store = Store::open(state.path());
    store.write(0..9000, 1);
    let log = files(state.path());
    for segment in &log {
        fs::hard_link(segment, backup.path().join(segment.file_name().unwrap())).unwrap();
    }
    let checkpointer = store.checkpoint();
    wait_until(|| log.iter().all(|segment| !segment.exists()));
    drop(checkpointer);
    assert!(Store::open(backup.path()).records() == store.records());
    store.assert_survives_restart(state.path());
    let store = Store::open(state.path());
    assert!(store.entries == 9000 && store.summary.is_clean());
}

#[test]
fn many_small_shards_share_a_few_files() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    for counter in 1..=5 {
        let record = Record::new(b"register-0", Tag { counter, ..Tag::NONE }, Some(&[0; 30]));
        (0..16_384).for_each(|shard| store.append(shard, Entry::Keep(record.clone())));
    }
    assert!(store.log.flush(PATIENCE));
    assert_shrinks_and_survives(store.checkpoint(), store, state.path());
    assert!((1..10).contains(&checkpoints(state.path()).len()));
}

#[test]
fn a_crash_at_any_step_of_a_checkpoint_loses_nothing() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    write_cold_then_hot(&store);
    let (path, stills) = (state.path().to_owned(), Arc::new(Mutex::new(Vec::new())));
    let (taken, first) = (Arc::clone(&stills), files(state.path()).remove(0));
    let checkpointer = Watched(store.clone(), move |is_scan: bool| {
        taken.lock().extend(
            (!is_scan).then(|| tempdir().unwrap()).inspect(|it| copy_files(&path, it.path())),
        )
    })
    .checkpoint();
    wait_until(|| !first.exists());
    drop(checkpointer);
    assert!(stills.lock().len() > 4);
    assert!(stills.lock().iter().all(|it| Store::open(it.path()).records() == store.records()));
}

#[test]
fn a_checkpoint_does_not_supersede_an_older_segment_of_another_past() {
    let (state, other) = (tempdir().unwrap(), tempdir().unwrap());
    Store::open(other.path()).write([1000], 1);
    let store = Store::open(state.path());
    write_cold_then_hot(&store);
    assert_shrinks_and_survives(store.checkpoint(), store, state.path());
    copy_files(other.path(), state.path());
    assert_eq!(Store::open(state.path()).records().len(), 551);
}

#[test]
fn a_recovery_that_outruns_the_disk_is_behind_until_it_has_ended_and_has_a_checkpoint() {
    let (state, gate) = (tempdir().unwrap(), Arc::new(Mutex::new(())));
    let (passed, hang) = (Arc::clone(&gate), gate.lock());
    let folder = Folder::lock(state.path(), KEY, rand::random).unwrap();
    let store = Store::open_with(folder, move || drop(passed.lock()));
    store.write([1], 1);
    store.is_recovering.store(true, std::sync::atomic::Ordering::SeqCst);
    let checkpointer = store.checkpoint();
    // It is still waiting for the disk when the checkpoint could begin.
    store.append(0, Entry::Clear);
    let deferred = (0..3000).filter(|&register| store.recover(0, record(register, 1))).count();
    assert!((1..1000).contains(&deferred) && store.log.is_behind(0) && !store.log.is_behind(1));

    store.is_recovering.store(false, std::sync::atomic::Ordering::SeqCst);
    thread::sleep(Duration::from_millis(1200));
    drop(hang);
    wait_until(|| !store.log.is_behind(0));
    drop(checkpointer);
    store.assert_survives_restart(state.path());
}

#[test]
fn a_large_shard_that_is_copied_whole_skips_the_log() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.log.expect_shard(0, 2 << 20);
    store.log.expect_shard(1, 2 << 10);
    assert!(store.recover(0, record(0, 1)) && !store.recover(1, record(1, 1)));
    let checkpointer = store.checkpoint();
    wait_until(|| !store.log.is_behind(0));
    drop(checkpointer);
    store.assert_survives_restart(state.path());
}
