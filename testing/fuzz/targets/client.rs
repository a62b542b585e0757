//! A client's bytes, in pieces of any size, through the parser and a whole session.

#![no_main]

mod session;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    session::serve(input.chunks(1 << (setting >> 4)), setting & 1 == 1);
    // Pawl's own tools parse what a node sends them.
    pawl_resp::client::parse_reply(input).ok();
});
