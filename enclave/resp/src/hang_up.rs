//! What it means when a client closes its end of the connection.
//!
//! It may have given up, and the writes that it has left must not go on to replace what is written next. Nodes and
//! proxies tell [`Activity::on_hang_up`] what they see, and [`HangUp::calls_off`] says which writes then take no new
//! tag or epoch. The session refuses those that have not begun. For the rest, the server must look at the socket
//! after it has read the replies that would rank a write, and before it uses them.
//!
//! A hang-up does not cross a partition, so a busy client that has stopped acknowledging its replies is taken to
//! have hung up. A hang-up also waits in the client's kernel, behind the commands that the server has not read. Only
//! the reset that answers a reply shows it then. So while input is unread, a client's writes are paused after each
//! reply, until that reply has drawn no reset.

use pawl_core::{INTERVAL, LONGEST_UNREAD, Micros, TARGET};
use pawl_trust::Delivery;

use crate::Session;

/// How far a client has closed its connection. It only ever goes down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum HangUp {
    #[default]
    None,
    /// It sends no more, and is known to be still reading. Only a Unix socket shows that.
    Half,
    /// It sends no more, and may or may not be reading. That is all that the end of TCP or of TLS shows.
    HalfOrFull,
    /// It has gone, or has given up.
    Full,
}

impl HangUp {
    /// A write with a version can replace only a lower one, in the era of its connection. So it may go on for
    /// a client that may be waiting.
    pub fn calls_off(self, version: u64) -> bool {
        self == HangUp::Full || (self == HangUp::HalfOrFull && version == 0)
    }
}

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

    /// A client that means to read on closes its half as soon as it has sent all. One that does so after a long wait
    /// has given up, and so may one whose close the network can have held for as long.
    pub fn on_hang_up(&self, session: &mut Session, seen: HangUp, now: Micros) {
        let is_late = self.has_long_been_busy(now)
            || (seen == HangUp::HalfOrFull && self.has_long_been_quiet(now));
        let is_news = seen != HangUp::None && session.hang_up() == HangUp::None;
        session.on_hang_up(if is_news && is_late { HangUp::Full } else { seen });
    }

    /// Whether its client has waited for so long that it may have given up.
    pub fn has_long_been_busy(&self, now: Micros) -> bool {
        self.busy_since.is_some_and(|since| now > since + LONGEST_UNREAD)
    }

    /// Whether to spend anything on finding a hidden hang-up. A connection that only reads is spared that, unless it
    /// is so slow that a first write may long have been waiting in its input.
    pub fn may_have_writes(&self, session: &Session, now: Micros) -> bool {
        session.has_written() || self.has_long_been_busy(now)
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
    /// has closed half of a TCP connection sends nothing more when it closes the rest.
    pub fn pause_writes_if_unsure(
        &self,
        session: &mut Session,
        in_socket: impl FnOnce() -> usize,
        now: Micros,
    ) {
        let may_hide_a_close = self.may_have_writes(session, now)
            && !(session.are_writes_paused() || session.refuses_all_writes())
            && (session.hang_up() == HangUp::HalfOrFull
                || (!session.wants_input() && in_socket() > 0));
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
            session.on_hang_up(HangUp::Full);
        }
        if !(is_open || session.refuses_all_writes()) {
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
