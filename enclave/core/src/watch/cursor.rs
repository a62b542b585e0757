//! What a watcher holds in place of the last value that it was given.

use std::fmt;
use std::num::NonZeroU64;

use crate::{Kind, Record, Tag};

/// A hash of a register's version and value. It leaves the rest of the tag out, since a restore can
/// lower a tag, and a rewrite or a salvage can raise one with no change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor(NonZeroU64);

impl Cursor {
    pub fn of(record: Option<&Record>) -> Cursor {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&Tag::of(record).version.to_le_bytes());
        if let Some((kind, value)) = record.and_then(|it| Some((it.kind(), it.value()?))) {
            hasher.update(&[u8::from(kind == Kind::Hash)]).update(value);
        }
        let hash = *hasher.finalize().as_bytes().first_chunk().expect("32 bytes");
        Cursor(NonZeroU64::new(u64::from_le_bytes(hash)).unwrap_or(NonZeroU64::MIN))
    }

    /// Takes only what [`fmt::Display`] gives.
    pub fn parse(text: &[u8]) -> Option<Cursor> {
        // With no branch for each digit, since none could be predicted and a long poll has a thousand cursors.
        let (mut number, mut is_valid) = (0, true);
        for &byte in <&[u8; 16]>::try_from(text).ok()? {
            is_valid &= byte.is_ascii_digit() | (b'a'..=b'f').contains(&byte);
            number = number << 4 | u64::from((byte & 0xf) + 9 * (byte >> 6));
        }
        NonZeroU64::new(number).filter(|_| is_valid).map(Cursor)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
