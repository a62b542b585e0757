//! How long a coordinator's writes take from their stores to their ends.
//!
//! A write that runs out of time before its store is refused cleanly. One that runs out afterwards is left in doubt,
//! and other nodes must finish it. So no store begins unless there is time for it.
//!
//! Writes end in bunches of like times, so a running mean and its deviation would forget a stall within one bunch.
//! This keeps the longest, and lets it fade. See `journal/time-to-store.md`.

use super::Micros;

/// A queue that is growing may multiply a store's time by this before the first slow one has ended.
const MARGIN: Micros = 3;
/// The longest time fades by one part in so many of the time since.
const FADE: Micros = 8;

#[derive(Clone)]
pub(crate) struct StoreTimes {
    deadline: Micros,
    longest: Micros,
    seen_at: Micros,
}

impl StoreTimes {
    pub fn new(deadline: Micros) -> StoreTimes {
        StoreTimes { deadline, longest: 0, seen_at: 0 }
    }

    /// Of a write that has ended, or that is still waiting.
    pub fn record(&mut self, time: Micros, now: Micros) {
        if time >= self.expected(now) {
            (self.longest, self.seen_at) = (time.min(self.deadline), now);
        }
    }

    /// The age at which a write is too old to begin its store. A prompt one never is, since the slowness may be
    /// another shard's, or be over.
    pub fn last_start(&self, now: Micros) -> Micros {
        self.deadline.saturating_sub(MARGIN * self.expected(now)).max(self.deadline / (MARGIN + 1))
    }

    /// Whether a write needs more than half of its time for its store.
    pub fn is_slow(&self, now: Micros) -> bool {
        self.last_start(now) < self.deadline / 2
    }

    fn expected(&self, now: Micros) -> Micros {
        self.longest.saturating_sub(now.abs_diff(self.seen_at) / FADE)
    }
}
