//! Keeps a member whose node is at its memory quota from growing, whatever room the others have.
//!
//! Such a member is then merely one that misses writes, which the protocol allows of any.

use crate::register::Register;
use crate::table::Table;
use crate::{Record, Size, Usage};

/// Writes that were promised room may still be on their way, and should not be left in doubt. So a
/// member may grow by one part in so many, and by some 15 of the largest hashes.
const MARGIN_PART: u64 = 16;
const MARGIN_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Default, Hash)]
pub(super) struct Quota {
    /// While the node is at its quota: the memory beyond which this member does not grow.
    ceiling_bytes: Option<u64>,
}

impl Quota {
    pub fn reviewed(self, is_reached: bool, table: &Table) -> Quota {
        let bytes = table.usage().memory_bytes();
        let ceiling_bytes =
            self.ceiling_bytes.unwrap_or(bytes + bytes / MARGIN_PART + MARGIN_BYTES);
        Quota { ceiling_bytes: is_reached.then_some(ceiling_bytes) }
    }

    pub fn is_reached(self) -> bool {
        self.ceiling_bytes.is_some()
    }

    pub fn is_spent(self, table: &Table) -> bool {
        self.ceiling_bytes.is_some_and(|ceiling| table.usage().memory_bytes() >= ceiling)
    }

    /// A member that is full of tombstones must copy a little more before it can forget them.
    pub fn is_spent_on_values(self, table: &Table) -> bool {
        let Size { registers, live } = table.size();
        let tombstones =
            Usage::of_one(Record::size_for(&[], None)).memory_bytes() * (registers - live);
        self.ceiling_bytes
            .is_some_and(|ceiling| table.usage().memory_bytes() >= ceiling + tombstones)
    }

    pub fn refuses(self, record: &Record, table: &Table) -> bool {
        let grows =
            |held: Register| record.rank() > held.rank() && record.size_bytes() > held.size_bytes();
        self.is_spent(table) && table.get(record.key()).is_none_or(grows)
    }
}
