//! How long a command waits for its members. A step lasts as long as its slowest answer, so steps are not counted.

use crate::Micros;
use crate::timing::{BRIEF_WAIT, INTERVAL};

/// An attempt is given up once one of its members has been missing for this long.
pub(super) const SILENT_MEMBER_WAIT: Micros = BRIEF_WAIT;
/// Once a write quorum has gathered, the rest have this long. They can recover afterwards.
/// A broken link that holds up the gathering has as long to mend, and a laggard as long to be copied.
pub const LATE_MEMBER_WAIT: Micros = 15 * INTERVAL;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub(super) struct Stopwatch {
    since: Option<Micros>,
}

impl Stopwatch {
    /// For how long a condition has held at every step.
    pub fn measure(&mut self, holds: bool, now: Micros) -> Micros {
        self.since = holds.then_some(self.since.unwrap_or(now));
        self.since.map_or(0, |since| now.saturating_sub(since))
    }
}
