//! A whole state folder. It is slow, since a load starts threads; `segment` goes deeper.

#![no_main]

use std::fs;

use libfuzzer_sys::fuzz_target;
use pawl_disk::Folder;
use pawl_fuzz::Edit;
use pawl_fuzz::segment::{KEY, assert_genuine, edited_checkpoint, edited_segment};

/// Those of kept disks, whose names are parsed, and of segments.
const EXTENSIONS: [&str; 4] = ["kept", "keeps", "unread", "seg"];

fuzz_target!(|input: ([Vec<Edit>; 3], [(String, u8); 3])| {
    let (files, names) = input;
    let state = tempfile::tempdir().unwrap();
    for (stem, kind) in names {
        let extension = EXTENSIONS[usize::from(kind) % EXTENSIONS.len()];
        // It fails for a name that no file can have.
        fs::write(state.path().join(format!("{}.{extension}", stem.replace('/', "-"))), []).ok();
    }
    for (number, edits) in files.into_iter().enumerate() {
        let edited = if number == 1 { edited_checkpoint } else { edited_segment };
        fs::write(state.path().join(format!("{number}.seg")), edited(edits)).unwrap();
    }
    let folder = Folder::lock(state.path(), KEY, || [0; 32]).unwrap();
    let (_log, loader) = folder.open(|_, _| ()).expect("damage is no error");
    loader.load(|_, entries| entries.for_each(|entry| assert_genuine(&entry)), drop);
});
