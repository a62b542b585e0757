//! What it means when a client closes its end of the connection.
//!
//! One that hangs up at once may be waiting for its replies. One that does so later may have given up, and the
//! writes that it has left must not go on to replace what it writes next. If either method here says so, the
//! server calls [`crate::Session::on_held_up`] when it sees the hang-up. A hang-up does not cross a partition, so
//! a busy client that has stopped acknowledging its replies is taken to have hung up.

use pawl_core::{INTERVAL, LONGEST_UNREAD, Micros};

#[derive(Default)]
pub struct Activity {
    busy_since: Option<Micros>,
    read_at: Option<Micros>,
    next_check_at: Micros,
}

impl Activity {
    /// A connection is busy while it has commands that wait or are under way.
    pub fn set_busy(&mut self, is_busy: bool, now: impl FnOnce() -> Micros) {
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or_else(now));
    }

    pub fn is_busy(&self) -> bool {
        self.busy_since.is_some()
    }

    /// When it was last read, or else the earliest that it can have been made.
    pub fn read_at(&self) -> Option<Micros> {
        self.read_at
    }

    pub fn on_read(&mut self, now: Micros) {
        self.read_at = Some(now);
    }

    /// Whether its client has waited for so long that it may have given up.
    pub fn has_long_been_busy(&self, now: Micros) -> bool {
        self.busy_since.is_some_and(|since| now > since + LONGEST_UNREAD)
    }

    /// Whether to ask the socket if its client has gone silent, before more of its commands start.
    pub fn take_silence_check(&mut self, now: Micros) -> bool {
        let is_due = self.has_long_been_busy(now) && now >= self.next_check_at;
        if is_due {
            self.next_check_at = now + INTERVAL;
        }
        is_due
    }

    /// Whether the network may have held what comes now, until its client gave up.
    pub fn has_long_been_quiet(&self, now: Micros) -> bool {
        self.read_at.is_some_and(|at| now > at + LONGEST_UNREAD)
    }
}
