//! One edited segment, in memory.

#![no_main]

use libfuzzer_sys::fuzz_target;
use pawl_core::{RecordReader, legacy};
use pawl_fuzz::Edit;
use pawl_fuzz::segment::{KEY, assert_genuine, edited_checkpoint, edited_segment};

fuzz_target!(|input: (bool, Vec<Edit>, &[u8])| {
    let (is_checkpoint, edits, raw) = input;
    let bytes = if is_checkpoint { edited_checkpoint(edits) } else { edited_segment(edits) };
    for (_, entry) in pawl_disk::decode_segment(&KEY, &bytes) {
        assert_genuine(&entry);
    }
    // What lies inside the seal, which only a bug of ours could damage.
    pawl_disk::decode_frame(raw).for_each(drop);
    let stored = RecordReader::default().read(&mut &raw[..]).map(|it| it.assemble());
    stored.iter().chain(&legacy::read_record(&mut &raw[..])).for_each(pawl_fuzz::take_apart);
});
