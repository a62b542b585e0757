//! One edited segment, in memory.

#![no_main]

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use pawl_core::Entry;
use pawl_fuzz::Edit;
use pawl_fuzz::segment::{KEY, assert_genuine, edited_segment};

fuzz_target!(|input: (Vec<Edit>, &[u8])| {
    let (edits, raw) = input;
    for (_, entry) in pawl_disk::decode_segment(&KEY, &edited_segment(edits)) {
        assert_genuine(&entry);
    }
    // What lies inside the seal, which only a bug of ours could damage.
    if let Ok(Entry::Keep(record) | Entry::Replace(_, Some(record))) =
        Entry::deserialize(&mut &raw[..])
    {
        pawl_fuzz::take_apart(&record);
    }
});
