//! The pattern of `PAWL.SCAN`. One that is accepted must list just the keys that it matches.

#![no_main]

use pawl_fuzz::seed;
use pawl_fuzz::session::{self, KEYS, Kind};
use pawl_resp::client::{Reply, encode_command, parse_reply};

libfuzzer_sys::fuzz_target!(init: seed!(["*", "a\\**", "{a}*", "b\\?\\[*"]), |pattern: &[u8]| {
    let mut command = Vec::new();
    encode_command(&mut command, &[b"PAWL.SCAN", b"0", b"MATCH", pattern, b"COUNT", b"1"]);
    let out = session::serve([&command[..]].into_iter(), Kind::Open);
    let Ok(Some((Reply::Array(parts), _))) = parse_reply(&out) else {
        return assert!(out.starts_with(b"-"), "it is neither a listing nor a refusal");
    };
    let expected = KEYS.into_iter().filter(|key| matches(pattern, key)).map(Reply::Bulk);
    let Some(Reply::Array(listed)) = parts.last() else { panic!("it has no keys") };
    assert!(listed.eq(expected));
});

/// Redis's rule, but for classes in brackets, which are never accepted.
fn matches(pattern: &[u8], key: &[u8]) -> bool {
    match pattern {
        [] => key.is_empty(),
        [b'[', ..] => panic!("a class was accepted"),
        [b'*', rest @ ..] => (0..=key.len()).any(|skipped| matches(rest, &key[skipped..])),
        [b'?', rest @ ..] => !key.is_empty() && matches(rest, &key[1..]),
        [b'\\', byte, rest @ ..] | [byte, rest @ ..] => {
            key.first() == Some(byte) && matches(rest, &key[1..])
        }
    }
}
