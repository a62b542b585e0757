//! A whole state folder. It is slow, since a load starts threads; `segment` goes deeper.

#![no_main]

mod host;

use std::fs;

use libfuzzer_sys::fuzz_target;
use pawl_disk::Folder;

fuzz_target!(|files: [Vec<host::Edit>; 3]| {
    let state = tempfile::tempdir().unwrap();
    for (number, edits) in files.into_iter().enumerate() {
        fs::write(state.path().join(format!("{number}.seg")), host::edited_segment(edits)).unwrap();
    }
    let folder = Folder::lock(state.path(), host::KEY, || [0; 32]).unwrap();
    folder
        .load(|_, entries| entries.iter().for_each(host::assert_genuine))
        .expect("damage is no error");
});
