//! Disks that are kept for a redo of a salvage.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use pawl_core::{
    Finding, Inquiry, Keeping, Kept, Key, Log, Membership, Record, Replica, Settings, ShardId,
};
use tempfile::tempdir;

use crate::store::{Store, files, record, wait_until};
use crate::unread::{commit, open_without};

const READ: Kept = Kept { salvage: 7, is_unread: false };
const UNREAD: Kept = Kept { salvage: 7, is_unread: true };
const SALVAGED: Keeping = Keeping { salvage: 7, confirmed: 0, erased: 0 };

#[test]
fn a_kept_disk_has_what_was_there_before_and_outlasts_checkpoints_and_restarts() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0, 1], 1);
    let store = Store::open(state.path());
    store.write([4], 1);
    [0, 1].into_iter().for_each(|shard| wait_until(|| store.log.keep(shard, READ)));
    let (mut before, checkpointer) = (files(state.path()), store.checkpoint());
    before.retain(|it| it.extension().is_some_and(|it| it == "seg"));
    (2..400).for_each(|counter| store.write([0, 1, 4, 8], counter));
    wait_until(|| before.iter().all(|it| !it.exists()));
    drop(checkpointer);
    store.assert_survives_restart(state.path());

    let store = Store::open(state.path());
    assert_eq!([0, 1, 2].map(|it| store.log.kept(it)), [vec![READ], vec![READ], vec![]]);
    assert_eq!(kept_records(&store, 0), [record(0, 1), record(4, 1)]);
    assert_eq!(kept_records(&store, 1), [record(1, 1)]);
}

#[test]
fn it_is_whole_once_any_file_that_could_not_be_read_is_mended() {
    for unread in 0..3 {
        let state = tempdir().unwrap();
        (0..3).for_each(|it| Store::open(state.path()).write([0, 4 + 4 * it], u64::from(it) + 1));
        let before = Vec::from_iter(Store::open(state.path()).records().into_values());
        let segment = &files(state.path())[unread];
        let store = open_without(state.path(), segment);
        wait_until(|| store.log.keep(0, UNREAD));
        commit(&store);
        store.write([0], 9);
        store.log.review_kept(0, Keeping { salvage: 9, confirmed: 9, erased: 9 });
        assert_eq!(store.log.kept(0), [UNREAD], "nobody has been able to read it");
        drop(store);

        let store = Store::open(state.path());
        let _checkpointer = store.checkpoint();
        wait_until(|| !segment.exists());
        assert_eq!(kept_records(&store, 0), before);
    }
}

#[test]
fn it_is_unread_only_until_a_later_salvage_has_had_all_the_files() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0], 1);
    let store = Store::open(state.path());
    wait_until(|| store.log.keep(0, UNREAD));
    store.log.review_kept(0, SALVAGED);
    assert_eq!(store.log.kept(0), [UNREAD]);
    store.log.review_kept(0, Keeping { salvage: 8, ..SALVAGED });
    let checkpointer = store.checkpoint();
    wait_until(|| count(state.path(), "unread") == 0);
    drop((checkpointer, store));
    assert_eq!(Store::open(state.path()).log.kept(0), [READ]);
}

#[test]
fn a_segment_that_only_a_recovery_did_without_is_not_kept() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0], 1);
    let store = open_without(state.path(), &files(state.path())[0]);
    commit(&store);
    drop(store);
    assert_eq!(Store::open(state.path()).log.kept(0), []);
}

#[test]
fn the_operators_word_discards_one_shards_and_an_erasure_all() {
    for (keeping, left) in
        [(Keeping { confirmed: 7, ..SALVAGED }, 1), (Keeping { erased: 8, ..SALVAGED }, 0)]
    {
        let state = tempdir().unwrap();
        let store = Store::open(state.path());
        store.write([0, 1], 1);
        [0, 1].into_iter().for_each(|shard| wait_until(|| store.log.keep(shard, READ)));
        store.log.review_kept(0, Keeping { confirmed: 6, erased: 6, ..SALVAGED });
        assert_eq!(store.log.kept(0), [READ]);
        store.log.review_kept(0, keeping);
        let _checkpointer = store.checkpoint();
        wait_until(|| [count(state.path(), "keeps"), count(state.path(), "kept")] == [left; 2]);
        assert_eq!((store.log.kept(0), store.log.kept(1).len()), (vec![], left));
    }
}

#[test]
fn links_that_a_crash_left_without_a_mark_are_deleted() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0], 1);
    fs::hard_link(&files(state.path())[0], state.path().join("7-first.kept")).unwrap();
    let store = Store::open(state.path());
    let _checkpointer = store.checkpoint();
    wait_until(|| count(state.path(), "kept") == 0);
}

#[test]
fn a_change_of_keys_leaves_no_link_that_the_old_one_opens() {
    let state = tempdir().unwrap();
    let folder = pawl_disk::Folder::lock(state.path(), crate::store::KEY, rand::random).unwrap();
    let (keys, store) = (Arc::clone(&folder.keys), Store::open_with(folder, || ()));
    store.write([0], 1);
    wait_until(|| store.log.keep(0, READ));
    keys.set([9; 32], vec![crate::store::KEY]);
    let _checkpointer = store.checkpoint();
    wait_until(|| count(state.path(), "kept") == 0);
}

fn count(state: &Path, extension: &str) -> usize {
    let paths = fs::read_dir(state).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.extension().is_some_and(|it| it == extension)).count()
}

/// Of the first sixteen registers, as the operator would be told.
fn kept_records(store: &Store, shard: ShardId) -> Vec<Record> {
    let membership = Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap();
    let settings = Arc::new(Settings::new(vec![membership; 4], [1; 32]));
    let keys = Vec::from_iter((0..16).map(|it| Key::new(record(it, 0).key())));
    let replica = Replica::new(&settings, 0, shard, 1);
    let ask = || {
        let inquiry = Inquiry::Values { kept: Some(READ.salvage), keys: keys.clone() };
        replica.inquire(inquiry, &store.log, |_| false).1
    };
    wait_until(|| !matches!(ask(), Finding::Reading));
    let Finding::Values(mut records) = ask() else { panic!("the disk is not kept") };
    records.sort_by(|one, other| one.key().cmp(other.key()));
    records
}
