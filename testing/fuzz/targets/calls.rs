//! A direct client's frames, in pieces of any size, through a session that has welcomed it.

#![no_main]

mod session;

use borsh::BorshDeserialize;
use pawl_core::Call;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    // A bad frame ends the connection, so whatever reads as a call is given its right length.
    let (mut rest, mut frames) = (input, Vec::new());
    while let Ok(call) = Call::deserialize(&mut rest) {
        pawl_resp::encode_frame(&mut frames, &Call { shard: call.shard % 4, ..call });
    }
    frames.extend_from_slice(input);

    let greeting = format!("PAWL.DIRECT {}\r\n", pawl_resp::DIRECT_FORMAT);
    let pieces = [greeting.as_bytes()].into_iter().chain(frames.chunks(1 << (setting >> 4)));
    session::serve(pieces, false);
});
