//! Keeping tombstones for a while after a salvage.
//!
//! If the salvage was made from the wrong disks, it will be redone with the right ones. A key that only those have
//! was then either lost or deleted since, and only its tombstone can tell which. Once a member has forgotten any,
//! the operator has to be asked about every such key. So nothing that is read depends on these limits.

use super::serving::Serving;
use super::{Context, Replica};
use crate::timing::MINUTE;
use crate::{Micros, Size};

const RETENTION: Micros = 24 * 60 * MINUTE;
/// A shard keeps its share of so many, and one more for each few live registers.
const MOST_TOMBSTONES: u64 = 1 << 17;
const LIVE_FOR_EACH_TOMBSTONE: u64 = 4;

impl Replica {
    /// Gives the Unix time of the shard's last salvage, if it has had one.
    pub fn set_salvaged_at(&mut self, time: Option<Micros>) {
        self.salvaged_at = time;
    }
}

impl Serving {
    pub(super) fn keeps_tombstones(&self, context: &Context) -> bool {
        let Size { registers, live } = self.table.size();
        let share = MOST_TOMBSTONES / self.table.settings().memberships.len() as u64;
        context.salvaged_at.is_some_and(|time| context.now.abs_diff(time) < RETENTION)
            && registers - live <= share + live / LIVE_FOR_EACH_TOMBSTONE
            && !self.quota.is_reached()
    }
}
