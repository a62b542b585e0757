//! How much a table holds, and what that costs.

use super::packed::DEAD_PART;

/// The newest record of each register, counted.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Usage {
    pub registers: u64,
    pub bytes: u64,
}

impl Usage {
    pub(crate) fn of_one(size_bytes: usize) -> Usage {
        Usage { registers: 1, bytes: size_bytes as u64 }
    }

    /// What counts toward a node's memory quota. A register is smaller in its table than its record is,
    /// index included, and up to a sixteenth of the table's pages is dead.
    pub fn memory_bytes(self) -> u64 {
        const SAVED_BYTES: u64 = 20;
        let with_dead = self.bytes + self.bytes / DEAD_PART as u64;
        with_dead.saturating_sub(self.registers * SAVED_BYTES)
    }
}

impl std::ops::Add for Usage {
    type Output = Usage;

    fn add(self, other: Usage) -> Usage {
        Usage { registers: self.registers + other.registers, bytes: self.bytes + other.bytes }
    }
}

impl std::ops::Sub for Usage {
    type Output = Usage;

    fn sub(self, other: Usage) -> Usage {
        Usage { registers: self.registers - other.registers, bytes: self.bytes - other.bytes }
    }
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(parts: I) -> Usage {
        parts.fold(Usage::default(), |sum, part| sum + part)
    }
}
