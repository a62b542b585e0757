//! Which write puts a backup's value back in force. A version cannot go down, so it takes the next one.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use xxhash_rust::xxh3::xxh3_128;

use super::line::Register;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Restore {
    /// Only the registers that have no value now
    Deleted,
    /// Every register whose value differs from the file's. This undoes later writes too
    Changed,
}

impl Restore {
    /// The version at which to write `saved`, or `None` to leave the register as it is `now`.
    pub fn version(self, saved: &Register, now: &Register) -> Option<u64> {
        match self {
            Restore::Deleted if now.value.is_some() => None,
            _ if saved.version > now.version => Some(saved.version),
            _ if saved.has_the_value_of(now) => None,
            _ if now.version == 0 => Some(0),
            _ => Some(now.version + 1),
        }
    }
}

/// The hashes of the keys that a restore has met. Of two lines for one key, the first would take the next
/// version even if its value were the older, so a second is refused.
#[derive(Default)]
pub struct Keys(HashSet<u128>);

impl Keys {
    pub fn add(&mut self, key: &[u8]) -> Result<()> {
        ensure!(
            self.0.insert(xxh3_128(key)),
            "{} has more than one line, and --restore cannot choose between them: restore from one export at a time",
            key.escape_ascii()
        );
        Ok(())
    }
}
