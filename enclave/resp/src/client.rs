//! The client's half of RESP2, for Pawl's own tools. Replies borrow from the caller's buffer.

use crate::wire;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    Simple(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Nil,
    Array(Items<'a>),
}

/// The members of an array that has arrived whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Items<'a> {
    bytes: &'a [u8],
    left: usize,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server's reply is not RESP2")]
pub struct Malformed;

pub fn encode_command(out: &mut Vec<u8>, arguments: &[&[u8]]) {
    wire::put_header(out, b'*', arguments.len());
    arguments.iter().for_each(|argument| wire::put_bulk(out, argument));
}

/// The first reply in `bytes` and its length, or `None` if it has not all arrived.
pub fn parse_reply(bytes: &[u8]) -> Result<Option<(Reply<'_>, usize)>, Malformed> {
    parse(bytes, MAX_DEPTH)
}

impl<'a> Iterator for Items<'a> {
    type Item = Reply<'a>;

    fn next(&mut self) -> Option<Reply<'a>> {
        self.left = self.left.checked_sub(1)?;
        let (reply, length) = parse_reply(self.bytes).ok().flatten()?;
        self.bytes = &self.bytes[length..];
        Some(reply)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Items<'_> {}

const MAX_DEPTH: usize = 16;

fn parse(bytes: &[u8], depth_left: usize) -> Result<Option<(Reply<'_>, usize)>, Malformed> {
    let Some(newline) = memchr::memchr(b'\n', bytes) else { return Ok(None) };
    let [kind, line @ .., b'\r'] = &bytes[..newline] else { return Err(Malformed) };
    let body = &bytes[newline + 1..];
    let count = || wire::number(line).and_then(|n| u32::try_from(n).ok()).ok_or(Malformed);
    let (reply, body_length) = match kind {
        b'+' => (Reply::Simple(line), 0),
        b'-' => (Reply::Error(line), 0),
        b':' => {
            let integer = str::from_utf8(line).ok().and_then(|text| text.parse().ok());
            (Reply::Integer(integer.ok_or(Malformed)?), 0)
        }
        b'$' | b'*' if line == b"-1" => (Reply::Nil, 0),
        b'$' => {
            let Some(framed) = body.get(..count()? as usize + 2) else { return Ok(None) };
            (Reply::Bulk(framed.strip_suffix(b"\r\n").ok_or(Malformed)?), framed.len())
        }
        b'*' if depth_left > 0 => {
            let left = count()? as usize;
            let mut end = 0;
            for _ in 0..left {
                let Some((_, length)) = parse(&body[end..], depth_left - 1)? else {
                    return Ok(None);
                };
                end += length;
            }
            (Reply::Array(Items { bytes: &body[..end], left }), end)
        }
        _ => return Err(Malformed),
    };
    Ok(Some((reply, newline + 1 + body_length)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn every_kind_of_reply() {
        let bytes = b"*6\r\n+OK\r\n-ERR no\r\n:-7\r\n$2\r\n\r\n\r\n$-1\r\n*-1\r\n";
        let Ok(Some((Reply::Array(items), length))) = parse_reply(bytes) else { panic!() };
        assert_eq!(length, bytes.len());
        use Reply::*;
        assert!(items.eq([Simple(b"OK"), Error(b"ERR no"), Integer(-7), Bulk(b"\r\n"), Nil, Nil]));
    }

    #[test]
    fn deep_nesting_is_an_error_and_no_stack_overflow() {
        assert_eq!(parse_reply(&b"*1\r\n".repeat(100_000)), Err(Malformed));
    }

    proptest! {
        #[test]
        fn an_array_parses_only_once_it_is_whole(members: Vec<Vec<u8>>, cut: prop::sample::Index) {
            let members: Vec<&[u8]> = members.iter().map(Vec::as_slice).collect();
            let mut bytes = Vec::new();
            encode_command(&mut bytes, &members);
            prop_assert_eq!(parse_reply(&bytes[..cut.index(bytes.len())]), Ok(None));
            let Ok(Some((Reply::Array(items), _))) = parse_reply(&bytes) else { panic!() };
            prop_assert!(items.eq(members.into_iter().map(Reply::Bulk)));
        }
    }
}
