//! A whole state folder. It is slow, since a load starts threads; `segment` goes deeper.

#![no_main]

use std::fs;

use libfuzzer_sys::fuzz_target;
use pawl_disk::Folder;
use pawl_fuzz::Edit;
use pawl_fuzz::segment::{KEY, assert_genuine, edited_segment};

fuzz_target!(|files: [Vec<Edit>; 3]| {
    let state = tempfile::tempdir().unwrap();
    for (number, edits) in files.into_iter().enumerate() {
        fs::write(state.path().join(format!("{number}.seg")), edited_segment(edits)).unwrap();
    }
    let folder = Folder::lock(state.path(), KEY, || [0; 32]).unwrap();
    folder.load(|_, entries| entries.iter().for_each(assert_genuine)).expect("damage is no error");
});
