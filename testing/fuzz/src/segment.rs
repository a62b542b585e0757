//! A host's edits to a genuine segment. Random bytes alone would never pass the first seal.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use pawl_core::{Content, Entry, Key, Log, Record, Tag};
use pawl_disk::{Folder, SealingKey};

use crate::{Edit, edited};

pub const KEY: SealingKey = [7; 32];
const ENTRIES: u8 = 12;

static SEGMENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let state = tempfile::tempdir().unwrap();
    let loaded = Folder::lock(state.path(), KEY, || [0; 32]).unwrap().load(|_, _| ()).unwrap();
    let log = loaded.start(|_, _| ()).unwrap();
    for number in 0..ENTRIES {
        log.append(0, entry(number));
        assert!(log.flush(Duration::from_secs(5)));
    }
    let file = fs::read_dir(state.path()).unwrap().next().unwrap().unwrap();
    // The rest is zeros.
    fs::read(file.path()).unwrap()[..2048].to_vec()
});

pub fn edited_segment(edits: Vec<Edit>) -> Vec<u8> {
    edited(&SEGMENT, edits)
}

pub fn assert_genuine(found: &Entry) {
    assert!((0..ENTRIES).any(|number| *found == entry(number)), "the host invented {found:?}");
}

fn entry(number: u8) -> Entry {
    let whole = Record::new(&[number], Tag::MAX, Some(&[number; 40]));
    match number {
        3 => Entry::Clear,
        5 => Entry::Keep(Record::without_value(&[number], Tag::MAX, Content::Value)),
        6 => Entry::Keep(Record::new(&[number], Tag::MAX, None)),
        7 => Entry::Replace(Key::new(&[number]), Some(whole)),
        8 => Entry::Replace(Key::new(&[number]), None),
        _ => Entry::Keep(whole),
    }
}
