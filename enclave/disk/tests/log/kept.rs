//! Disks that are kept for a redo of a salvage.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use pawl_core::{
    DiskStamp, Entry, Finding, Inquiry, Keeping, Kept, KeptDisk, Key, Log, Membership, Record,
    Replica, ScanPosition, Settings, ShardId, Usage,
};
use pawl_disk::{Checkpointer, Live};
use tempfile::tempdir;

use crate::store::{KEY, PATIENCE, Store, files, record, wait_until};
use crate::unread::{commit, open_without};

const READ: Kept = Kept { salvage: 7, is_unread: false };
const UNREAD: Kept = Kept { salvage: 7, is_unread: true };
const SALVAGED: Keeping = Keeping { salvage: 7, confirmed: 0 };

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
        store.log.review_kept(0, Keeping { salvage: 9, confirmed: 9 });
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
fn but_it_is_while_a_salvage_is_in_doubt() {
    let state = tempdir().unwrap();
    Store::open(state.path()).write([0], 1);
    let segment = &files(state.path())[0];
    let store = open_without(state.path(), segment);
    store.log.review_kept(0, SALVAGED);
    commit(&store);
    drop(store);

    let store = Store::open(state.path());
    let _checkpointer = store.checkpoint();
    wait_until(|| !segment.exists());
    assert_eq!(records_of(&store, 0, store.log.kept(0)[0]), [record(0, 1)]);
}

#[test]
fn the_operators_word_discards_each_shards_and_the_files_go_with_the_last() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.write([0, 1], 1);
    [0, 1].into_iter().for_each(|shard| wait_until(|| store.log.keep(shard, READ)));
    store.log.review_kept(0, Keeping { confirmed: 6, ..SALVAGED });
    assert_eq!(store.log.kept(0), [READ]);
    let _checkpointer = store.checkpoint();
    for (shard, left) in [(0, 1), (1, 0)] {
        store.log.review_kept(shard, Keeping { confirmed: 7, ..SALVAGED });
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
fn a_change_of_keys_leaves_it_as_it_was() {
    let state = tempdir().unwrap();
    let folder = pawl_disk::Folder::lock(state.path(), KEY, rand::random).unwrap();
    let (keys, store) = (Arc::clone(&folder.keys), Store::open_with(folder, || ()));
    store.write([0], 1);
    wait_until(|| store.log.keep(0, READ));
    store.write([0], 2);
    keys.set([9; 32], vec![KEY]);
    let _checkpointer = store.checkpoint();
    wait_until(|| !store.log.needs_other_keys());
    assert_eq!(kept_records(&store, 0), [record(0, 1)]);
}

/// A folder in a file's way stands for any failure to make that file.
#[test]
fn a_disk_that_cannot_be_kept_takes_no_write_until_it_is_mended_or_given_up() {
    for is_mended in [true, false] {
        let state = tempdir().unwrap();
        let store = Store::open(state.path());
        store.write([0], 1);
        let (obstacle, _checkpointer) = (state.path().join("7-0.keeps"), store.checkpoint());
        fs::create_dir(&obstacle).unwrap();
        assert!(!store.log.keep(0, READ));
        store.append(0, Entry::Keep(record(0, 2)));
        wait_until(|| store.log.needs_help());
        assert!(!store.log.keep(0, READ) && !store.log.flush(Duration::from_millis(100)));
        assert_eq!(kept_records(&store, 0), [record(0, 1)]);

        if is_mended {
            fs::remove_dir(obstacle).unwrap();
        } else {
            store.log.review_kept(0, Keeping { confirmed: 7, ..SALVAGED });
        }
        assert!(store.log.flush(PATIENCE));
        store.log.review_kept(0, SALVAGED);
        assert_eq!(store.log.kept(0), Vec::from_iter(is_mended.then_some(READ)));
        assert!(!is_mended || kept_records(&store, 0) == [record(0, 1)]);
    }
}

#[test]
fn a_segment_that_could_not_be_linked_is_kept_when_it_is_replaced_or_deleted() {
    for is_replaced in [true, false] {
        let state = tempdir().unwrap();
        let store = Store::open(state.path());
        store.write([0], 1);
        let later = Kept { salvage: 8, ..READ };
        [READ, later].into_iter().for_each(|kept| wait_until(|| store.log.keep(0, kept)));
        drop(store);
        for link in files(state.path()).iter().filter(|it| it.extension() == Some("kept".as_ref()))
        {
            fs::remove_file(link).unwrap();
            fs::write(link.with_extension("pin"), []).unwrap();
        }

        let folder = pawl_disk::Folder::lock(state.path(), KEY, rand::random).unwrap();
        let (keys, store) = (Arc::clone(&folder.keys), Store::open_with(folder, || ()));
        assert_eq!(kept_records(&store, 0), [record(0, 1)]);
        let _checkpointer = store.checkpoint();
        store.write([0], 2);
        if is_replaced {
            keys.set([9; 32], vec![KEY]);
        } else {
            (3..400).for_each(|counter| store.write([0, 1, 4, 8], counter));
        }
        wait_until(|| count(state.path(), "pin") == 0);
        store.log.review_kept(0, SALVAGED);
        assert_eq!(kept_records(&store, 0), [record(0, 1)]);
        store.log.review_kept(0, Keeping { confirmed: 7, ..SALVAGED });
        assert_eq!(records_of(&store, 0, later), [record(0, 1)]);
    }
}

#[test]
fn it_outlasts_its_shards_leaving_and_can_be_read_without_its_node() {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    store.write([0], 1);
    wait_until(|| store.log.keep(0, READ));
    let segment = files(state.path()).into_iter().find(|it| it.extension() == Some("seg".as_ref()));
    let checkpointer = Checkpointer::start(&store.log, Arc::new(NoShards)).unwrap();
    wait_until(|| !segment.as_ref().unwrap().exists());
    drop((checkpointer, store));

    let disks = pawl_disk::read_folder(state.path(), &[KEY], &[0], &settings()).unwrap();
    let inquiry = Inquiry::Values { kept: None, keys: vec![Key::new(record(0, 1).key())] };
    let has_it = |it: &&(ShardId, KeptDisk)| matches!(it.1.answer(inquiry.clone(), |_| false), Finding::Values(found) if found == [record(0, 1)]);
    assert_eq!(disks.iter().filter(has_it).count(), 1);
}

struct NoShards;

impl Live for NoShards {
    fn usage(&self) -> Vec<Option<Usage>> {
        vec![None; 4]
    }

    fn scan(&self, _: ShardId, _: &mut ScanPosition, _: &mut Vec<Record>) -> Option<DiskStamp> {
        Some(DiskStamp::default())
    }

    fn position_of(&self, _: ShardId, _: &[u8]) -> Option<ScanPosition> {
        None
    }
}

fn count(state: &Path, extension: &str) -> usize {
    let paths = fs::read_dir(state).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.extension().is_some_and(|it| it == extension)).count()
}

fn settings() -> Arc<Settings> {
    let membership = Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap();
    Arc::new(Settings::new(vec![membership; 4], [1; 32]))
}

fn kept_records(store: &Store, shard: ShardId) -> Vec<Record> {
    records_of(store, shard, READ)
}

/// Of the first sixteen registers, as the operator would be told.
fn records_of(store: &Store, shard: ShardId, kept: Kept) -> Vec<Record> {
    let keys = Vec::from_iter((0..16).map(|it| Key::new(record(it, 0).key())));
    let replica = Replica::new(&settings(), 0, shard, 1);
    let ask = || {
        let inquiry = Inquiry::Values { kept: Some(kept.salvage), keys: keys.clone() };
        replica.inquire(inquiry, &store.log, |_| false).1
    };
    wait_until(|| !matches!(ask(), Finding::Reading));
    let Finding::Values(mut records) = ask() else { panic!("the disk is not kept") };
    records.sort_by(|one, other| one.key().cmp(other.key()));
    records
}
