//! How an export shows that it is whole.
//!
//! Its first line gives the format, and its last a count and a checksum of the registers. Both are extra
//! members of a register's own line, so a program that expects a key on every line still finds one.
//! The checksum is a sum over the registers. So it needs no memory, and holds however the lines are ordered,
//! spaced or joined with other exports. It guards against accidents, and not against forgery.

use anyhow::{Result, ensure};
use pawl_core::Value;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::line::{Line, Register};

/// Format 1 had no first or last mark, and so is read as lines that a user wrote.
pub const FORMAT: u64 = 2;

/// The member `export` of the first line. A later format may add to it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub format: u64,
}

/// The member `end` of the last line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    registers: u64,
    /// A dump of another store gives only the count.
    checksum: Option<Checksum>,
}

/// In hexadecimal, since many programs round a large number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Checksum(#[serde(with = "hex")] [u8; 8]);

#[derive(Default, PartialEq)]
pub struct Tally {
    pub registers: u64,
    checksum: u64,
}

/// What an import has read, and what the marks among it say that there should be.
#[derive(Default)]
pub struct Proof {
    found: Tally,
    declared: Tally,
    starts: u64,
    ends: u64,
    lacks_checksum: bool,
}

impl Tally {
    pub fn count(&mut self, Register { key, version, value }: &Register) {
        let of_key = xxh3_64_with_seed(key, *version);
        let of_field = |(name, value)| xxh3_64_with_seed(value, xxh3_64_with_seed(name, of_key));
        let checksum = match value {
            None => of_key,
            Some(Value::String(bytes)) => xxh3_64_with_seed(bytes, of_key),
            // Many programs sort an object's members.
            Some(Value::Hash(fields)) => fields.iter().map(of_field).fold(0, u64::wrapping_add),
        };
        self.add(1, checksum);
    }

    pub fn include(&mut self, other: Tally) {
        self.add(other.registers, other.checksum);
    }

    pub fn end(&self) -> End {
        End { registers: self.registers, checksum: Some(Checksum(self.checksum.to_be_bytes())) }
    }

    fn add(&mut self, registers: u64, checksum: u64) {
        self.registers = self.registers.saturating_add(registers);
        self.checksum = self.checksum.wrapping_add(checksum);
    }
}

impl Proof {
    pub fn note(&mut self, line: &Line) {
        self.starts += u64::from(line.start.is_some());
        if let Some(register) = &line.register {
            self.found.count(register);
        }
        if let Some(End { registers, checksum }) = line.end {
            self.ends += 1;
            self.lacks_checksum |= checksum.is_none();
            self.declared.add(registers, checksum.map_or(0, |it| u64::from_be_bytes(it.0)));
        }
    }

    /// Passes whole exports, and lines with no marks.
    pub fn check(&self) -> Result<()> {
        let (found, declared) = (self.found.registers, self.declared.registers);
        if self.starts + self.ends == 0 {
            // This is what a pipe carries from an export that could not begin.
            ensure!(found > 0, "the input is empty");
            return Ok(());
        }
        ensure!(self.starts <= self.ends, "the export is cut short: its last line is missing");
        ensure!(self.starts >= self.ends, "the export's first line is missing");
        ensure!(found == declared, "the export had {declared} registers, and this has {found}");
        ensure!(
            self.lacks_checksum || self.found == self.declared,
            "the export's checksum is wrong: a key, version or value has been changed"
        );
        Ok(())
    }
}
