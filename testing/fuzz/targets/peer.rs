//! A peer's bytes, once TLS has been taken off. What decodes must encode to the same bytes, or in a batch to the same messages.

#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use libfuzzer_sys::fuzz_target;
use pawl_fuzz::{bytes, samples, seed};
use pawl_wire::{Decoder, Encoder, Frame, Hello, decode, encode};

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let frames = samples::frames();
    let others = [bytes(&samples::hello()), in_batches(&frames)];
    frames.into_iter().map(|frame| bytes(&frame)).chain(others)
}

fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    round_trip::<Frame>(input);
    // With a true length in front, so that most inputs get as far as the body.
    let framed = [&(input.len() as u32).to_le_bytes(), input].concat();
    round_trip::<Frame>(&framed);
    round_trip::<Hello>(&framed);
    // The first byte says how many messages the batch has.
 let (count, body) = input.split_first().unwrap_or((&0, input));
 let prefix = 1 << 31 | u32::from(*count) << 24 | body.len() as u32;
 let batch = [&prefix.to_le_bytes(), body].concat();
    for frames in [input, &batch].map(out_of_batches) {
        assert_eq!(bytes(&out_of_batches(&in_batches(&frames))), bytes(&frames));
    }
});

fn in_batches(frames: &[Frame]) -> Vec<u8> {
    let (mut encoder, mut output) = (Encoder::default(), Vec::new());
    frames.iter().for_each(|frame| encoder.encode(frame, &mut output));
    output
}

fn out_of_batches(mut input: &[u8]) -> Vec<Frame> {
    let mut frames = Vec::new();
    Decoder::default().decode(&mut input, |frame| frames.push(frame)).ok();
    frames
}

fn round_trip<T: BorshDeserialize + BorshSerialize>(input: &[u8]) {
    let (mut rest, mut again) = (input, Vec::new());
    while let Ok(Some(decoded)) = decode::<T>(&mut rest) {
        encode(&decoded, &mut again);
    }
    assert!(input.starts_with(&again));
}
