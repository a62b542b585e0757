//! What one thread has counted, for `/metrics`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pawl_core::{Failure, Micros, Outcome, ReadCounts};
use pawl_metrics::{Count, Durations};

/// The requests of one worker's clients.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Meter {
    pub reads: Durations,
    pub writes: Durations,
    pub commands: Count,
    pub one_round: Count,
    pub repeated: Count,
    pub finishing: Count,
    pub shared: Count,
    pub stale: Count,
    pub no_quorum: Count,
    pub overloaded: Count,
    pub halted: Count,
    pub lost: Count,
    pub out_of_memory: Count,
    pub uncertain: Count,
    pub wrong_passwords: Count,
    /// How many there are now.
    pub watches: AtomicU64,
    /// Since the last beat: how many times a client's input was read, and the least that one had waited.
    arrivals: AtomicU64,
    least_wait: AtomicU64,
}

impl Meter {
    pub fn count_outcome(&self, outcome: &Outcome, took: Micros) {
        match outcome {
            Outcome::Read(_) | Outcome::Inspected { .. } => self.reads.observe(took),
            Outcome::Written { .. } | Outcome::Changed { .. } => self.writes.observe(took),
            Outcome::Listed(_)
            | Outcome::Followed(_)
            | Outcome::Epoch(_)
            | Outcome::Offer(_)
            | Outcome::Resolved(_)
            | Outcome::Failed(Failure::Withdrawn | Failure::Forbidden)
            | Outcome::Failed(Failure::WrongType | Failure::HashTooLarge) => {}
            Outcome::Stale { .. } => self.stale.add(1),
            Outcome::Failed(Failure::NoQuorum) => self.no_quorum.add(1),
            Outcome::Failed(Failure::Overloaded) => self.overloaded.add(1),
            Outcome::Failed(Failure::Halted) => self.halted.add(1),
            Outcome::Failed(Failure::Lost) => self.lost.add(1),
            Outcome::Failed(Failure::OutOfMemory | Failure::NoRoomInReach) => {
                self.out_of_memory.add(1)
            }
            Outcome::Failed(Failure::Uncertain) => self.uncertain.add(1),
        }
    }

    pub fn count_reads(&self, counts: ReadCounts) {
        self.one_round.add(counts.one_round);
        self.repeated.add(counts.repeated);
        self.finishing.add(counts.finishing);
        self.shared.add(counts.shared);
    }

    pub fn count_arrivals(&self, count: u64, least_wait: Micros) {
        self.least_wait.fetch_min(least_wait, Relaxed);
        self.arrivals.fetch_add(count, Relaxed);
    }

    /// Gives the two figures of [`Meter::count_arrivals`], and begins them anew.
    pub fn take_arrivals(&self) -> (u64, Micros) {
        let (count, least_wait) =
            (self.arrivals.swap(0, Relaxed), self.least_wait.swap(Micros::MAX, Relaxed));
        (count, if least_wait == Micros::MAX { 0 } else { least_wait })
    }
}
