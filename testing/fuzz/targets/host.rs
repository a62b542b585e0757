//! A host's edits to a genuine segment. Random bytes alone would never pass the first seal.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use pawl_core::{Content, Entry, Log, Record, Tag};
use pawl_disk::{Folder, SealingKey};

pub const KEY: SealingKey = [7; 32];
const ENTRIES: u8 = 12;

/// Its kind, its place, its length and its new bytes.
pub type Edit = (u8, u16, u16, Vec<u8>);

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
    let mut file = SEGMENT.clone();
    for (kind, at, length, bytes) in edits.into_iter().take(8) {
        let start = usize::from(at) % (file.len() + 1);
        let end = file.len().min(start + usize::from(length));
        match kind % 4 {
            0 => drop(file.splice(start..end, bytes)),
            1 => file[start..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new),
            2 => file.extend(file[start..end].repeat(usize::from(kind / 16))),
            _ => file.truncate(start),
        }
    }
    file
}

pub fn assert_genuine(found: &Entry) {
    assert!((0..ENTRIES).any(|number| *found == entry(number)), "the host invented {found:?}");
}

fn entry(number: u8) -> Entry {
    Entry::Keep(match number {
        5 => Record::without_value(&[number], Tag::MAX, Content::Value),
        _ => Record::new(&[number], Tag::MAX, Some(&[number; 40])),
    })
}
