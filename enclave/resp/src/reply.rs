//! Writes replies in the protocol version that the connection asked for.

use std::fmt::Display;
use std::io::Write;

use crate::wire::{put_bulk, put_header};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

pub struct Replies<'a> {
    pub out: &'a mut Vec<u8>,
    pub protocol: Protocol,
    /// See [`crate::library`].
    pub forbids_resending: bool,
    /// The client may read an integer into a JavaScript number.
    pub rounds_integers: bool,
}

/// JavaScript's `Number.MAX_SAFE_INTEGER`.
const HIGHEST_UNROUNDED: u64 = (1 << 53) - 1;

/// A cluster client sends a command again if its error begins with one of these. With a tab in place of the
/// space it does not, and its caller still finds the same first word.
const RESENT: [&str; 2] = ["-TRYAGAIN ", "-CLUSTERDOWN "];

impl Replies<'_> {
    pub fn ok(&mut self) {
        self.status("OK");
    }

    pub fn status(&mut self, status: &str) {
        self.out.push(b'+');
        self.out.extend_from_slice(status.as_bytes());
        self.out.extend_from_slice(b"\r\n");
    }

    pub fn error(&mut self, error: impl Display) {
        let start = self.out.len();
        write!(self.out, "-{error}\r\n").expect("a Vec takes every write");
        let line = &mut self.out[start..];
        if self.forbids_resending
            && let Some(word) = RESENT.iter().find(|word| line.starts_with(word.as_bytes()))
        {
            line[word.len() - 1] = b'\t';
        }
    }

    pub fn integer(&mut self, integer: impl itoa::Integer) -> &mut Self {
        put_header(self.out, b':', integer);
        self
    }

    /// An integer, unless the client would then read another.
    pub fn version(&mut self, version: u64) -> &mut Self {
        match self.protocol {
            _ if !self.rounds_integers || version <= HIGHEST_UNROUNDED => self.integer(version),
            Protocol::Resp2 => self.bulk(version.to_string()),
            Protocol::Resp3 => {
                put_header(self.out, b'(', version);
                self
            }
        }
    }

    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        put_bulk(self.out, bytes.as_ref());
        self
    }

    pub fn bulk_or_nil(&mut self, bytes: Option<&[u8]>) {
        match (bytes, self.protocol) {
            (Some(bytes), _) => put_bulk(self.out, bytes),
            (None, Protocol::Resp2) => self.out.extend_from_slice(b"$-1\r\n"),
            (None, Protocol::Resp3) => self.out.extend_from_slice(b"_\r\n"),
        }
    }

    /// Lines for a person, which `redis-cli` then prints without escapes.
    pub fn text(&mut self, text: &str) {
        match self.protocol {
            Protocol::Resp2 => put_bulk(self.out, text.as_bytes()),
            Protocol::Resp3 => {
                put_header(self.out, b'=', "txt:".len() + text.len());
                self.out.extend_from_slice(format!("txt:{text}\r\n").as_bytes());
            }
        }
    }

    pub fn array(&mut self, length: usize) -> &mut Self {
        put_header(self.out, b'*', length);
        self
    }

    pub fn map(&mut self, pairs: usize) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => put_header(self.out, b'*', 2 * pairs),
            Protocol::Resp3 => put_header(self.out, b'%', pairs),
        }
        self
    }
}
