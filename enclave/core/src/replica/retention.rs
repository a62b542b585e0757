//! Keeping tombstones for a while after a salvage, or for a peer that copies this member slowly.
//!
//! If the salvage was made from the wrong disks, it will be redone with the right ones. A key that only those have
//! was then either lost or deleted since, and only its tombstone can tell which. Once a member has forgotten any,
//! the operator has to be asked about every such key. So nothing that is read depends on these limits.
//!
//! A transfer begins again if its source's horizon moves, which under deletes it does in every period. So one that
//! takes longer than a period ends only if the source waits for it.

use super::serving::Serving;
use super::{Context, Replica};
use crate::timing::{MINUTE, is_due};
use crate::{Micros, Size};

const RETENTION: Micros = 24 * 60 * MINUTE;
/// A shard keeps its share of so many, and one more for each few live registers.
const MOST_TOMBSTONES: u64 = 1 << 17;
const LIVE_FOR_EACH_TOMBSTONE: u64 = 4;

/// Any transfer may meet one move of the horizon.
const RESTARTS_BEFORE_A_HOLD: u8 = 2;

/// Whether a slow transfer has asked for a page within the last period.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Hold {
    #[default]
    None,
    Asked,
    Until(Micros),
}

impl Hold {
    pub fn on_pull(&mut self, restarts: u8) {
        if restarts >= RESTARTS_BEFORE_A_HOLD {
            *self = Hold::Asked;
        }
    }

    pub fn poll(&mut self, period: Micros, now: Micros) {
        match *self {
            Hold::Asked => *self = Hold::Until(now.saturating_add(period)),
            Hold::Until(end) if is_due(end, period, now) => *self = Hold::None,
            _ => {}
        }
    }
}

impl Replica {
    /// Gives the Unix time of the shard's last salvage, if it has had one.
    pub fn set_salvaged_at(&mut self, time: Option<Micros>) {
        self.salvaged_at = time;
    }
}

impl Serving {
    pub(super) fn keeps_tombstones(&self, context: &Context) -> bool {
        let is_recent = |time| context.now.abs_diff(time) < RETENTION;
        self.holds_horizon()
            || (context.salvaged_at.is_some_and(is_recent) && self.has_room_for_tombstones())
    }

    pub(super) fn holds_horizon(&self) -> bool {
        self.hold != Hold::None && !self.quota.is_reached()
    }

    fn has_room_for_tombstones(&self) -> bool {
        let Size { registers, live } = self.table.size();
        let share = MOST_TOMBSTONES / self.table.settings().memberships.len() as u64;
        registers - live <= share + live / LIVE_FOR_EACH_TOMBSTONE && !self.quota.is_reached()
    }
}
