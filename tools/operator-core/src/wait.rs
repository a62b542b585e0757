//! How long a command waits for its members. A step lasts as long as its slowest answer, so steps are not counted.

use pawl_core::{BRIEF_WAIT, Micros};

/// An attempt is given up once one of its members has been missing for this long.
pub(super) const SILENT_MEMBER_WAIT: Micros = BRIEF_WAIT;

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
