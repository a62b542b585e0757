//! One edited segment, in memory.

#![no_main]

mod host;

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use pawl_core::Entry;

fuzz_target!(|input: (Vec<host::Edit>, &[u8])| {
    let (edits, raw) = input;
    for (_, entry) in pawl_disk::decode_segment(&host::KEY, &host::edited_segment(edits)) {
        host::assert_genuine(&entry);
    }
    // What lies inside the seal, which only a bug of ours could damage.
    Entry::deserialize(&mut &raw[..]).ok();
});
