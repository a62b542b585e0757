//! How long a coordinator's writes take from their stores to their ends.
//!
//! A write that runs out of time before its store is refused cleanly. One that runs out afterwards is left in doubt,
//! and other nodes must finish it. So no store begins unless there is time for it.
//!
//! Writes end in bunches of like times, so a running mean and its deviation would forget a stall within one bunch.
//! So a backlog goes by the longest. See `journal/time-to-store.md`.

use super::Micros;

/// A queue that is growing may multiply a store's time by this before the first slow one has ended.
const MARGIN: Micros = 3;
/// A time fades by one part in so many of the time since.
const FADE: Micros = 8;

#[derive(Clone)]
pub(crate) struct StoreTimes {
    deadline: Micros,
    latest: Sample,
    longest: Sample,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    time: Micros,
    at: Micros,
}

impl StoreTimes {
    pub fn new(deadline: Micros) -> StoreTimes {
        StoreTimes { deadline, latest: Sample::default(), longest: Sample::default() }
    }

    pub fn on_ended(&mut self, time: Micros, now: Micros) {
        self.latest = Sample { time: time.min(self.deadline), at: now };
        self.on_waiting(time, now);
    }

    pub fn on_waiting(&mut self, time: Micros, now: Micros) {
        if time >= self.longest.faded(now) {
            // So that the longest stall has faded well within the time in which a fault must heal.
            self.longest = Sample { time: time.min(self.deadline / 2), at: now };
        }
    }

    /// The age at which a write is too old to begin its store, if no queue is growing.
    pub fn last_start(&self, now: Micros) -> Micros {
        self.leaving(self.latest.faded(now))
    }

    pub fn last_start_in_a_backlog(&self, now: Micros) -> Micros {
        self.leaving(MARGIN * self.longest.faded(now))
    }

    /// Whether a write in a backlog needs more than half of its time for its store.
    pub fn is_slow(&self, now: Micros) -> bool {
        self.last_start_in_a_backlog(now) < self.deadline / 2
    }

    /// A prompt write is never too old, since the slowness may be another shard's, or be over.
    fn leaving(&self, time: Micros) -> Micros {
        self.deadline.saturating_sub(time).max(self.deadline / (MARGIN + 1))
    }
}

impl Sample {
    fn faded(self, now: Micros) -> Micros {
        self.time.saturating_sub(now.abs_diff(self.at) / FADE)
    }
}
