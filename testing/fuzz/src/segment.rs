//! A host's edits to a genuine segment. Random bytes alone would never pass the first seal.

use std::fs;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use pawl_core::{Content, DiskProgress, DiskStamp, Entry, Key, Log, Record, ScanPosition, ShardId, Tag, Usage};
use pawl_disk::{Checkpointer, Folder, Live, SealingKey};

use crate::{Edit, edited};

pub const KEY: SealingKey = [7; 32];
const ENTRIES: u8 = 12;
const STAMP: DiskStamp = DiskStamp { epoch: 1, gathered: 3, horizon: Tag::MAX, digest: 2, progress: DiskProgress { process: [4, 5], position: 6 } };

static SEGMENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let state = tempfile::tempdir().unwrap();
    let (log, _) = Folder::lock(state.path(), KEY, || [0; 32]).unwrap().open(|_, _| ()).unwrap();
    for number in 0..ENTRIES {
        log.append(0, entry(number));
        assert!(log.flush(Duration::from_secs(5)));
    }
    let file = fs::read_dir(state.path()).unwrap().next().unwrap().unwrap();
    // The rest is zeros.
    fs::read(file.path()).unwrap()[..2048].to_vec()
});

/// It supersedes `SEGMENT`, which has the salt of this log's first segment.
static CHECKPOINT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let state = tempfile::tempdir().unwrap();
    let salts = std::sync::atomic::AtomicU8::new(0);
    let draw_salt = move || [salts.fetch_add(1, std::sync::atomic::Ordering::SeqCst); 32];
    let (log, _) = Folder::lock(state.path(), KEY, draw_salt).unwrap().open(|_, _| ()).unwrap();
    (0..20_000).for_each(|_| _ = log.append(0, entry(0)));
    assert!(log.flush(Duration::from_secs(5)));
    let _checkpointer = Checkpointer::start(&log, Arc::new(OneRecord));
    let mut files =
        std::iter::repeat_with(|| fs::read_dir(state.path()).unwrap()).flatten().flatten();
    let file = files.find(|it| it.path().to_string_lossy().ends_with(".checkpoint.seg"));
    fs::read(file.unwrap().path()).unwrap()
});

struct OneRecord;

impl Live for OneRecord {
    fn usage(&self) -> Vec<Option<Usage>> {
        vec![Some(Usage::default())]
    }

    fn scan(&self, _: ShardId, _: &mut ScanPosition, out: &mut Vec<Record>) -> Option<DiskStamp> {
        out.push(Record::new(&[0], Tag::MAX, Some(&[0; 40])));
        Some(STAMP)
    }

    fn position_of(&self, _: ShardId, _: &[u8]) -> Option<ScanPosition> {
        None
    }
}

pub fn edited_checkpoint(edits: Vec<Edit>) -> Vec<u8> {
    edited(&CHECKPOINT, edits)
}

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
        4 => Entry::Stamp(STAMP),
        5 => Entry::Keep(Record::without_value(&[number], Tag::MAX, Content::Value)),
        6 => Entry::Keep(Record::new(&[number], Tag::MAX, None)),
        7 => Entry::Replace(Key::new(&[number]), Some(whole)),
        8 => Entry::Replace(Key::new(&[number]), None),
        _ => Entry::Keep(whole),
    }
}
