//! One edited segment, in memory.

#![no_main]

use libfuzzer_sys::fuzz_target;
use pawl_core::{RecordReader, legacy};
use pawl_fuzz::Edit;
use pawl_fuzz::segment::{KEY, assert_genuine, edited_segment};

fuzz_target!(|input: (Vec<Edit>, &[u8])| {
    let (edits, raw) = input;
    for (_, entry) in pawl_disk::decode_segment(&KEY, &edited_segment(edits)) {
        assert_genuine(&entry);
    }
    // What lies inside the seal, which only a bug of ours could damage.
    let stored = RecordReader::default().read(&mut &raw[..]);
    stored.iter().chain(&legacy::read_record(&mut &raw[..])).for_each(pawl_fuzz::take_apart);
});
