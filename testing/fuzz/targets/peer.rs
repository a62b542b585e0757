//! A peer's bytes, once TLS has been taken off. What decodes must encode to the same bytes.

#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use libfuzzer_sys::fuzz_target;
use pawl_fuzz::{bytes, samples, seed};
use pawl_wire::{Frame, Hello, decode, encode};

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    samples::frames().into_iter().map(|frame| bytes(&frame)).chain([bytes(&samples::hello())])
}

fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    round_trip::<Frame>(input);
    // With a true length in front, so that most inputs get as far as the body.
    let framed = [&(input.len() as u32).to_le_bytes(), input].concat();
    round_trip::<Frame>(&framed);
    round_trip::<Hello>(&framed);
});

fn round_trip<T: BorshDeserialize + BorshSerialize>(input: &[u8]) {
    let (mut rest, mut again) = (input, Vec::new());
    while let Ok(Some(decoded)) = decode::<T>(&mut rest) {
        encode(&decoded, &mut again);
    }
    assert!(input.starts_with(&again));
}
