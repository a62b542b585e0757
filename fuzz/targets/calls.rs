//! A direct client's frames, in pieces of any size, through a session that has welcomed it.

#![no_main]

mod session;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    let greeting = format!("PAWL.DIRECT {}\r\n", pawl_resp::DIRECT_FORMAT);
    let pieces = [greeting.as_bytes()].into_iter().chain(input.chunks(1 << (setting >> 4)));
    session::serve(pieces, false);
});
