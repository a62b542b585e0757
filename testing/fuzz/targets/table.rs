//! Any operations on a shard's table. It must always hold what a plain map does.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (steps, rest) = bytes.as_chunks();
    pawl_core::check_table(1 << rest.len(), &steps[..steps.len().min(200)]);
});
