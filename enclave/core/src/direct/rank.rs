//! The rank that a client gives a write before any copy of it leaves.
//!
//! A copy may wait in a paused node for any length of time. If that node then chose its tag, it would
//! outrank all that had been acknowledged meanwhile. So every write names its epoch, and a plain one
//! names its counter too.

use crate::record::{HIGHEST_CLOCK, HIGHEST_LEAP};
use crate::{Epoch, Micros, Operation, Tag};

/// The highest counter that a client has given, or the time if that is higher. So each of its writes
/// outranks those that it has left in doubt, whatever its clock says. The clock does the same between
/// clients, and has no part in the order of writes that were acknowledged.
#[derive(Clone, Default)]
pub(super) struct Counters(u64);

impl Counters {
    pub fn on_clock(&mut self, unix_time: Micros) {
        self.0 = self.0.max(unix_time.min(HIGHEST_CLOCK));
    }

    /// `floor` must have been found after the write began.
    pub fn rank(&mut self, write: &Operation, epoch: Epoch, floor: Tag) -> Operation {
        match write.clone() {
            Operation::Write { key, version: 0, value, .. } => {
                // A versioned floor may yet be retracted, and hides the counter of the record below it.
                let counter = (floor.version == 0).then(|| self.above(floor.counter));
                Operation::RankedWrite { key, value, epoch, counter }
            }
            Operation::Write { key, version, value, .. } => {
                Operation::Write { key, version, value, last_epoch: Some(epoch) }
            }
            other => other,
        }
    }

    fn above(&mut self, floor: u64) -> u64 {
        let counter = floor.max(self.0).saturating_add(1);
        self.0 = counter.min(HIGHEST_LEAP - 1);
        counter
    }
}
