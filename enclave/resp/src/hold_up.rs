//! How long a connection's input has been held up by its own earlier commands.
//!
//! Only the time behind watches, long scans and failures counts. A bulk load waits as long behind commands that
//! succeed, so such a wait ends only when its client [hangs up or goes silent](crate::hang_up).

use pawl_core::{LONGEST_UNREAD, Micros};

/// Since the connection last had no input waiting.
pub struct HoldUp {
    total: Micros,
    /// Since when the input has waited for the command that is now the oldest, or else [`NEVER`].
    since: Micros,
}

const NEVER: Micros = Micros::MAX;

impl HoldUp {
    pub const NONE: HoldUp = HoldUp { total: 0, since: NEVER };

    pub fn set_waiting(&mut self, is_waiting: bool, now: impl FnOnce() -> Micros) {
        self.since = if is_waiting { self.since.min(now()) } else { NEVER };
    }

    /// Whether the wait for the oldest command is too long by itself.
    pub fn is_long(&self, now: Micros) -> bool {
        now.saturating_sub(self.since) > LONGEST_UNREAD
    }

    /// The oldest command has been answered. Says whether the writes that wait are now to be refused.
    pub fn on_answer(&mut self, counts: bool, now: impl FnOnce() -> Micros) -> bool {
        let since = std::mem::replace(&mut self.since, NEVER);
        if counts {
            self.total += now().saturating_sub(since);
        }
        counts && self.total > LONGEST_UNREAD
    }

    pub fn end_if(&mut self, has_caught_up: impl FnOnce() -> bool) {
        if self.total > 0 && has_caught_up() {
            self.total = 0;
        }
    }
}
