//! A state folder. Random bytes would fail at the first seal, so the input edits a genuine segment.

#![no_main]

use std::fs;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use pawl_core::{Entry, Log, Record, Tag};
use pawl_disk::{Folder, SealingKey};

const KEY: SealingKey = [7; 32];
const ENTRIES: u8 = 12;

static SEGMENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let state = tempfile::tempdir().unwrap();
    let loaded = Folder::lock(state.path(), KEY).unwrap().load(|_, _| ()).unwrap();
    let log = loaded.start(|_, _| ()).unwrap();
    for number in 0..ENTRIES {
        log.append(0, entry(number));
        assert!(log.flush(Duration::from_secs(5)));
    }
    let file = fs::read_dir(state.path()).unwrap().next().unwrap().unwrap();
    // The rest is zeros.
    fs::read(file.path()).unwrap()[..2048].to_vec()
});

fuzz_target!(|input: (Vec<(u8, u16, u16, Vec<u8>)>, &[u8])| {
    let (edits, raw) = input;
    let mut files = [SEGMENT.clone(), SEGMENT.clone()];
    for (kind, at, length, bytes) in edits.into_iter().take(16) {
        let file = &mut files[usize::from(kind & 1)];
        let start = usize::from(at) % (file.len() + 1);
        let end = file.len().min(start + usize::from(length));
        match kind >> 6 {
            0 => drop(file.splice(start..end, bytes)),
            1 => file[start..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new),
            2 => file.extend(file[start..end].repeat(1 + usize::from(length % 4))),
            _ => file.truncate(start),
        }
    }

    let (state, found) = (tempfile::tempdir().unwrap(), Mutex::new(Vec::new()));
    for (number, bytes) in [&files[0], &files[1], raw].iter().enumerate() {
        fs::write(state.path().join(format!("{number}.seg")), bytes).unwrap();
    }
    let folder = Folder::lock(state.path(), KEY).unwrap();
    folder.load(|_, entries| found.lock().unwrap().extend(entries)).expect("damage is no error");
    for found in found.into_inner().unwrap() {
        assert!((0..ENTRIES).any(|number| found == entry(number)), "the host invented {found:?}");
    }
    // What lies inside the seal, which only a bug of ours could damage.
    Entry::deserialize(&mut &raw[..]).ok();
});

fn entry(number: u8) -> Entry {
    Entry::Keep(Record::new(&[number], Tag::MAX, Some(&[number; 40])))
}
