use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::LazyLock;

use pawl_disk::{Summary, decode_segment};
use proptest::prelude::*;
use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::{TempDir, tempdir};

use crate::store::{KEY, Store, edit, files};

const HEADER_BYTES: usize = 88;
/// Of a frame that holds one of the records 0 to 9.
const FRAME_BYTES: usize = 4081;

/// A folder with one segment of ten frames.
fn ten_frames() -> (TempDir, PathBuf) {
    let state = tempdir().unwrap();
    let store = Store::open(state.path());
    (0..10).for_each(|register| store.write([register], 1));
    let [segment] = files(state.path()).try_into().unwrap();
    (state, segment)
}

/// Entries, and the counts of torn, damaged and foreign segments, after a change to ten frames.
fn load_after(change: impl FnOnce(&mut Vec<u8>)) -> (u64, [u64; 3]) {
    let (state, segment) = ten_frames();
    edit(&segment, change);
    let store = Store::open(state.path());
    let (Summary { torn, damaged, foreign, .. }, entries) = (store.summary, store.entries);
    store.write([10], 1);
    store.assert_survives_restart(state.path());
    (entries, [torn, damaged, foreign])
}

fn frame(index: usize) -> usize {
    HEADER_BYTES + index * FRAME_BYTES
}

#[test]
fn a_torn_end_costs_only_the_last_frame() {
    assert_eq!(load_after(|_| ()), (10, [0, 0, 0]));
    assert_eq!(load_after(|bytes| bytes.truncate(frame(9) + 2)), (9, [1, 0, 0]));
    assert_eq!(load_after(|bytes| bytes.truncate(frame(10) - 1)), (9, [1, 0, 0]));
    assert_eq!(load_after(|bytes| bytes[frame(9) + 100..].fill(0)), (9, [1, 0, 0]));
}

#[test]
fn damage_to_a_marker_a_length_or_a_body_costs_only_that_frame() {
    for offset in [0, 4, 5, 6, 7, 100, FRAME_BYTES - 1] {
        assert_eq!(load_after(|bytes| bytes[frame(3) + offset] ^= 0x41), (9, [0, 1, 0]));
    }
    assert_eq!(load_after(|bytes| bytes[frame(3)..frame(5)].fill(0)), (8, [0, 1, 0]));
}

#[test]
fn a_frame_opens_only_in_its_own_place() {
    let replay = |bytes: &mut Vec<u8>| bytes.copy_within(frame(0)..frame(1), frame(5));
    assert_eq!(load_after(replay), (9, [0, 1, 0]));
}

#[test]
fn a_bad_header_costs_its_segment() {
    assert_eq!(load_after(|bytes| bytes[32] ^= 1), (0, [0, 0, 1]));
    assert_eq!(load_after(|bytes| bytes.truncate(HEADER_BYTES - 1)), (0, [1, 0, 0]));
    assert_eq!(load_after(Vec::clear), (0, [1, 0, 0]));
}

#[test]
fn a_flood_of_markers_ends_the_search() {
    let flood = |bytes: &mut Vec<u8>| {
        let lure = [&bytes[frame(0)..][..4], &100_000_u32.to_le_bytes()].concat();
        bytes.extend(lure.repeat(2_000_000));
    };
    assert_eq!(load_after(flood), (10, [1, 0, 0]));
}

#[test]
fn a_folder_lent_to_the_wrong_node_is_whole_when_it_comes_back() {
    let (state, _) = ten_frames();
    let stranger = Store::open_with_key(state.path(), [2; 32]);
    assert_eq!((stranger.summary.foreign, stranger.entries), (1, 0));
    let checkpointer = stranger.checkpoint();
    (1..20).for_each(|counter| stranger.write(0..50, counter));
    drop((checkpointer, stranger));
    assert_eq!(Store::open(state.path()).entries, 10);
}

#[test]
fn segments_from_different_pasts_are_all_loaded() {
    let (state, segment) = ten_frames();
    let other = tempdir().unwrap();
    Store::open(other.path()).write(5..15, 2);
    fs::copy(&files(other.path())[0], state.path().join("other.seg")).unwrap();
    fs::copy(segment, state.path().join("twin.seg")).unwrap();

    let records = Store::open(state.path()).records();
    let newer = records.values().filter(|record| record.tag().counter == 2).count();
    assert_eq!((records.len(), newer), (15, 10));
}

#[test]
fn odd_and_huge_files_are_passed_over() {
    let (state, segment) = ten_frames();
    let at = |name: &[u8]| state.path().join(OsStr::from_bytes(name));
    fs::create_dir(at(b"folder.seg")).unwrap();
    mkfifoat(CWD, at(b"pipe.seg"), Mode::RWXU).unwrap();
    symlink("/dev/zero", at(b"endless.seg")).unwrap();
    symlink(at(b"loop.seg"), at(b"loop.seg")).unwrap();
    fs::write(at(b"notes.txt"), "").unwrap();
    fs::write(at(b"\xff\n18446744073709551615.seg"), [7; 100]).unwrap();
    File::create(at(b"huge.seg")).unwrap().set_len(1 << 40).unwrap();
    File::options().write(true).open(segment).unwrap().set_len(1 << 40).unwrap();

    let store = Store::open(state.path());
    let Summary { damaged, foreign, ignored, .. } = store.summary;
    assert_eq!((store.entries, damaged, foreign, ignored), (10, 1, 2, 5));
    store.write([10], 1);
    store.assert_survives_restart(state.path());
}

static SEGMENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (_state, segment) = ten_frames();
    fs::read(segment).unwrap()
});

proptest! {
    #[test]
    fn exactly_the_untouched_frames_are_salvaged(
        hits in prop::collection::vec((frame(0)..frame(10), any::<u8>()), 0..12),
        length in frame(0)..frame(14),
    ) {
        let mut bytes = SEGMENT[..length].to_vec();
        for (offset, byte) in hits.into_iter().filter(|&(offset, _)| offset < length) {
            bytes[offset] = byte;
        }
        let span = |index| frame(index)..frame(index + 1);
        let untouched: Vec<_> = (decode_segment(&KEY, &SEGMENT).into_iter().enumerate())
            .filter(|&(index, _)| bytes.get(span(index)) == SEGMENT.get(span(index)))
            .map(|(_, item)| item)
            .collect();
        prop_assert_eq!(decode_segment(&KEY, &bytes), untouched);
    }
}
