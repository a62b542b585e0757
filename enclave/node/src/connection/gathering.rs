//! Lets the replies of one pipeline share a packet, while the node has no worker to spare.
//!
//! Sending is a busy worker's largest cost, and a client that is answered in pieces sends in pieces too.

use std::ops::Range;

use pawl_core::{Micros, SLOW_ROUND};

/// With more than this, a packet's cost is mostly its bytes.
const ENOUGH_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Gathering(Option<Wait>);

#[derive(Clone, Copy)]
struct Wait {
    /// Later commands are not awaited, since a steady stream of them has no end.
    commands: u64,
    until: Micros,
}

impl Gathering {
    /// When the replies must leave, if not now. `unanswered` numbers the commands that are worth waiting for.
    pub fn until(
        &mut self,
        unanswered: Range<u64>,
        unsent_bytes: usize,
        now: Micros,
    ) -> Option<Micros> {
        let wait = self.0.unwrap_or(Wait { commands: unanswered.end, until: now + SLOW_ROUND });
        let goes_on = unanswered.start < unanswered.end.min(wait.commands)
            && (1..ENOUGH_BYTES).contains(&unsent_bytes)
            && now < wait.until;
        self.0 = goes_on.then_some(wait);
        goes_on.then_some(wait.until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_leave_once_they_are_complete_or_large_or_late() {
        for (unanswered, bytes, now) in [
            (0..0, 200, 60),
            (5..9, 200, 60),
            (4..5, ENOUGH_BYTES, 60),
            (4..5, 200, 50 + SLOW_ROUND),
        ] {
            let mut gathering = Gathering::default();
            assert_eq!(gathering.until(2..5, 100, 50), Some(50 + SLOW_ROUND));
            assert_eq!(gathering.until(3..7, 150, 55), Some(50 + SLOW_ROUND));
            assert_eq!(gathering.until(unanswered, bytes, now), None);
        }
    }
}
