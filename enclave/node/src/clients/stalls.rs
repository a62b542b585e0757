//! Input that may have waited for so long that its client has given up on it.
//!
//! A Redis client's write is ranked when it is read. If that is long after it was sent, it would replace
//! what its client, or the operator, has written elsewhere since.

use pawl_core::{BRIEF_WAIT, LONGEST_UNREAD, Micros};

#[derive(Default)]
pub(super) struct Stalls {
    turned_at: Option<Micros>,
    ended_at: Micros,
}

impl Stalls {
    /// Whether the worker has been held up since its last turn. It never sleeps for that long.
    pub fn on_turn(&mut self, now: Micros) -> bool {
        let has_stalled = self.turned_at.replace(now).is_some_and(|at| now - at > LONGEST_UNREAD);
        if has_stalled {
            self.ended_at = now;
        }
        has_stalled
    }

    /// The earliest that a new connection can have been made. The kernel goes on taking them in a stall.
    pub fn earliest_connection(&self) -> Micros {
        self.turned_at.filter(|now| now - self.ended_at > BRIEF_WAIT).unwrap_or(0)
    }
}
