//! What it means when a client closes its end of the connection.
//!
//! One that hangs up at once may be waiting for its replies. One that does so later may have given up, and the
//! writes that it has left must not go on to replace what it writes next. If either method here says so, the
//! server calls [`crate::Session::on_held_up`] when it sees the hang-up. A hang-up does not cross a partition, so
//! a busy client that has stopped acknowledging its replies is taken to have hung up.
//!
//! A hang-up also waits in the client's kernel, behind the commands that the server has not read. Only the reset that
//! answers a reply shows it then. So while input is unread, a client that may have given up has its writes paused
//! after each reply, until that reply has drawn no reset.

use pawl_core::{INTERVAL, LONGEST_UNREAD, Micros, TARGET};
use pawl_trust::Delivery;

use crate::Session;

/// A timer takes a millisecond or two, which would slow a near client's writes of one key several times over.
const SHORTER_THAN_A_TIMER: Micros = 300;

#[derive(Default)]
pub struct Activity {
    busy_since: Option<Micros>,
    read_at: Option<Micros>,
    next_check_at: Micros,
    /// When the first reply left since its writes were paused.
    replied_at: Option<Micros>,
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

    /// Comes before an outcome is given to the session, since the next write would begin with it. A client that
    /// `has_hung_up` early may still be reading, and sends nothing more when it closes.
    pub fn pause_writes_if_unsure(
        &self,
        session: &mut Session,
        has_hung_up: bool,
        in_socket: impl FnOnce() -> usize,
        now: Micros,
    ) {
        let may_hide_a_close = self.has_long_been_busy(now)
            && !(session.are_writes_paused() || session.is_held_up())
            && (has_hung_up || (!session.wants_input() && in_socket() > 0));
        if may_hide_a_close {
            session.set_writes_paused(true);
        }
    }

    /// Comes after each attempt to send, while its writes are paused, but not while its replies are withheld. Gives a time at which to come again, or else
    /// the next outcome will do. If it ends the pause, [`Session::resume`] must follow at once.
    pub fn review_pause(
        &mut self,
        session: &mut Session,
        has_sent: bool,
        delivery: Delivery,
        now: Micros,
    ) -> Option<Micros> {
        // With nothing under way, there will be no later reply to go by.
        if has_sent || session.under_way() == 0 {
            self.replied_at.get_or_insert(now);
        }
        let reset_due_at = self.replied_at? + 2 * delivery.least_round_trip;
        // An acknowledgement can be put off for 40 ms, and a reset never is. But a reset can be lost, so its absence
        // counts only for a client that has just been heard. One that has left replies unread resets as it closes.
        let is_open =
            delivery.segments == 0 || (now >= reset_due_at && delivery.unheard_for < INTERVAL);
        if delivery.is_reset {
            session.on_held_up();
        }
        if !(is_open || session.is_held_up()) {
            if (now..now + SHORTER_THAN_A_TIMER).contains(&reset_due_at) {
                return Some(now);
            }
            return Some(
                Some(reset_due_at)
                    .filter(|&it| now < it)
                    .unwrap_or((now + 1).next_multiple_of(TARGET)),
            );
        }
        self.replied_at = None;
        session.set_writes_paused(false);
        None
    }

    /// Whether the network may have held what comes now, until its client gave up.
    pub fn has_long_been_quiet(&self, now: Micros) -> bool {
        self.read_at.is_some_and(|at| now > at + LONGEST_UNREAD)
    }
}
