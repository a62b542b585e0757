//! Nagle's rule for a client of a crowd: the slower its reads, the more of them leave together.
//!
//! Advice waits in the very queues that it is about, and says nothing of the client's own link. So a
//! client also slows down by itself, on what it has seen. It cannot tell a queue from a stall or a long
//! way, and need not, since a read that waits for its batch is only delayed.

use super::{BRIEF_WAIT, DEADLINE, INTERVAL, Micros};

/// Advice that works keeps reads quicker than this. Holding those back would hide an overload from the
/// nodes, and leave it to queue in the callers.
const BEARABLE: Micros = 2 * INTERVAL;

#[derive(Clone, Default)]
pub struct Batching {
    /// When the last batch left, and when the next may.
    left_at: Micros,
    next_at: Micros,
    /// Of the batches of which some read has ended, when the newest left and how long that read took.
    answered: (Micros, Micros),
    /// When the first batch after that one left.
    unanswered_since: Option<Micros>,
    /// What the round trip that the plan states adds to a relayed read.
    distance: Micros,
}

impl Batching {
    /// Until when a read must wait that came at this time, if it must.
    pub fn hold(&self, came_at: Micros, now: Micros) -> Option<Micros> {
        let until = self.next_at.min(came_at.saturating_add(BRIEF_WAIT));
        (now < until && now != self.left_at).then_some(until)
    }

    pub fn on_sent(&mut self, deadline: Micros, now: Micros) {
        self.distance = deadline.saturating_sub(DEADLINE) / 6;
        self.unanswered_since.get_or_insert(now);
        (self.left_at, self.next_at) = (now, now.saturating_add(self.pace(now)));
    }

    pub fn on_ended(&mut self, sent_at: Micros, now: Micros) {
        if sent_at > self.answered.0 {
            self.answered = (sent_at, now.abs_diff(sent_at));
            self.unanswered_since = Some(self.left_at).filter(|&at| at > sent_at);
            self.next_at = self.left_at.saturating_add(self.pace(now));
        }
    }

    /// The least time between two batches.
    pub fn pace(&self, now: Micros) -> Micros {
        let waited = self.unanswered_since.map_or(0, |since| now.abs_diff(since));
        let (sent_at, took) = self.answered;
        let took = if now.abs_diff(sent_at + took) < DEADLINE { took } else { 0 };
        took.max(waited).saturating_sub(BEARABLE + self.distance).min(BRIEF_WAIT)
    }

    /// Whether its last read was slow, however long ago that was.
    pub fn was_slow(&self) -> bool {
        self.answered.1 > INTERVAL + self.distance
    }
}
