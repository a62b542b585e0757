//! Finds where a client's next request ends, without copying it and without trusting its lengths.

use pawl_core::{FIELD_OVERHEAD_BYTES, MAX_HASH_BYTES, MAX_VALUE_BYTES};
use smallvec::SmallVec;

use crate::command::{Command, is};
use crate::refusal::Refusal;
use crate::{MAX_KEYS, inline, wire};

pub enum Request<'a> {
    /// An array of strings, which is what libraries send.
    Array(SmallVec<[&'a [u8]; 8]>),
    /// A line of words, as a person types it.
    Inline(Vec<Vec<u8>>),
    /// Refused on its headers alone. What is left of it must be thrown away as it arrives.
    Oversized(Refusal, Remainder),
}

/// The part of a refused request that has yet to be thrown away.
#[derive(Clone, Copy, Default)]
pub struct Remainder {
    bytes: usize,
    arguments: usize,
}

/// After this there is no telling where the next request starts, so the connection ends.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("ERR Protocol error: {0}")]
pub struct Malformed(pub &'static str);

/// The first request in `input` and how many bytes it took, or `None` if more are needed.
/// `None` is never the answer once `input` is a header longer than `limit_bytes`.
pub fn parse(input: &[u8], limit_bytes: usize) -> Result<Option<(Request<'_>, usize)>, Malformed> {
    if input.starts_with(b"*") {
        parse_array(input, limit_bytes)
    } else {
        parse_inline(input, limit_bytes)
    }
}

impl Remainder {
    pub fn is_empty(self) -> bool {
        self.bytes == 0 && self.arguments == 0
    }

    /// How many of the bytes at the start of `input` belong to the refused request.
    pub fn discard(&mut self, input: &[u8]) -> Result<usize, Malformed> {
        let mut at = 0;
        loop {
            let taken = self.bytes.min(input.len() - at);
            self.bytes -= taken;
            at += taken;
            if self.bytes > 0 || self.arguments == 0 {
                return Ok(at);
            }
            let Some(length) = header(input, &mut at, b'$')? else { return Ok(at) };
            *self = Remainder { bytes: length + 2, arguments: self.arguments - 1 };
        }
    }
}

/// Redis's own limit. A greater length is taken for garbage, not for a request worth skipping.
const MAX_LENGTH: u64 = 512 << 20;
const MAX_HEADER_BYTES: usize = 16;
/// A name, a key, a version, and as many fields as a hash could hold.
const MAX_HASH_WORDS: usize = 3 + 2 * MAX_HASH_BYTES / FIELD_OVERHEAD_BYTES;

fn parse_array(input: &[u8], limit: usize) -> Result<Option<(Request<'_>, usize)>, Malformed> {
    let mut at = 0;
    let Some(count) = header(input, &mut at, b'*')? else { return Ok(None) };
    if count > MAX_HASH_WORDS {
        let remainder = Remainder { bytes: 0, arguments: count };
        return Ok(Some((Request::Oversized(Refusal::TooManyKeys, remainder), at)));
    }
    let mut arguments = SmallVec::new();
    for left in (0..count).rev() {
        let Some(length) = header(input, &mut at, b'$')? else { return Ok(None) };
        let end = at + length + 2;
        let refusal = excess(arguments.first().copied(), arguments.len() + 1, length);
        if let Some(refusal) = refusal.or((end > limit).then_some(Refusal::RequestTooLarge(limit)))
        {
            let remainder = Remainder { bytes: length + 2, arguments: left };
            return Ok(Some((Request::Oversized(refusal, remainder), at)));
        }
        let Some(framed) = input.get(at..end) else { return Ok(None) };
        let argument = framed.strip_suffix(b"\r\n");
        arguments.push(argument.ok_or(Malformed("a string is longer than it said"))?);
        at = end;
    }
    Ok(Some((Request::Array(arguments), at)))
}

fn parse_inline(input: &[u8], limit: usize) -> Result<Option<(Request<'_>, usize)>, Malformed> {
    let Some(newline) = memchr::memchr(b'\n', &input[..input.len().min(limit)]) else {
        return if input.len() < limit { Ok(None) } else { Err(Malformed("line too long")) };
    };
    let words = inline::split(&input[..newline]).ok_or(Malformed("unbalanced quotes"))?;
    // A web page can make a browser post commands to a local port, under HTTP headers.
    let is_http = |word: &Vec<u8>| word == b"POST" || word.eq_ignore_ascii_case(b"host:");
    if words.first().is_some_and(is_http) {
        return Err(Malformed("this port speaks the Redis protocol, not HTTP"));
    }
    if let Some(refusal) = excess(words.first().map(Vec::as_slice), words.len(), 0) {
        let request = Request::Oversized(refusal, Remainder::default());
        return Ok(Some((request, newline + 1)));
    }
    Ok(Some((Request::Inline(words), newline + 1)))
}

/// Why the command of this name may not have so many words, or one of this length.
fn excess(name: Option<&[u8]>, words: usize, length: usize) -> Option<Refusal> {
    if words <= 1 + MAX_KEYS && length <= MAX_VALUE_BYTES {
        None
    } else if length <= MAX_VALUE_BYTES && name.is_some_and(|name| is(name, "pawl.watch")) {
        (words > 2 + 2 * MAX_KEYS).then_some(Refusal::TooManyKeys)
    } else if name.and_then(Command::named).is_some_and(Command::is_for_hashes) {
        (words > MAX_HASH_WORDS || length > MAX_HASH_BYTES).then_some(Refusal::HashTooLarge)
    } else if length > MAX_VALUE_BYTES {
        Some(Refusal::ArgumentTooLarge(length))
    } else {
        Some(Refusal::TooManyKeys)
    }
}

/// Reads a line such as `$5`, and moves `at` past it if it is whole.
fn header(input: &[u8], at: &mut usize, kind: u8) -> Result<Option<usize>, Malformed> {
    const INVALID: Malformed = Malformed("expected the length of an array of strings");
    let window = &input[*at..input.len().min(*at + MAX_HEADER_BYTES)];
    let Some(newline) = window.iter().position(|&byte| byte == b'\n') else {
        return if window.len() < MAX_HEADER_BYTES { Ok(None) } else { Err(INVALID) };
    };
    let length = match &window[..newline] {
        [first, digits @ .., b'\r'] if *first == kind => wire::number(digits),
        _ => None,
    };
    let length = length.filter(|&length| length <= MAX_LENGTH).ok_or(INVALID)?;
    *at += newline + 1;
    Ok(Some(length as usize))
}
