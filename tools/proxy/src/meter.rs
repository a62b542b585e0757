//! What one worker has counted, for `/metrics`.

use std::time::Duration;

use pawl_core::{Failure, Operation, Outcome};
use pawl_metrics::{Count, Durations};

/// Each register counts by itself, so an `MGET` of three is three reads.
#[derive(Default)]
pub(crate) struct Meter {
    pub reads: Count,
    /// Those that took the outcome of an earlier read on their connection, and never reached the library.
    pub shared_reads: Count,
    pub writes: Count,
    pub listings: Count,
    pub read_durations: Durations,
    pub write_durations: Durations,
    pub not_joined: Count,
    pub no_quorum: Count,
    pub overloaded: Count,
    pub halted: Count,
    pub lost: Count,
    pub out_of_memory: Count,
    pub forbidden: Count,
    pub uncertain: Count,
    pub stale: Count,
    /// Of every kind, however many registers each names.
    pub commands: Count,
}

impl Meter {
    pub fn count_operation(&self, operation: &Operation) {
        let count = match operation {
            Operation::Read { .. } | Operation::Inspect { .. } => &self.reads,
            Operation::List { .. } => &self.listings,
            _ => &self.writes,
        };
        count.add(1);
    }

    pub fn count_outcome(&self, outcome: &Outcome, took: Duration) {
        let refusals = match outcome {
            Outcome::Read(_) | Outcome::Inspected { .. } => {
                return self.read_durations.observe(took.as_micros() as u64);
            }
            Outcome::Written { .. } | Outcome::Changed { .. } => {
                return self.write_durations.observe(took.as_micros() as u64);
            }
            Outcome::Listed(_)
            | Outcome::Followed(_)
            | Outcome::Epoch(_)
            | Outcome::Offer(_)
            | Outcome::Resolved(_) => return,
            Outcome::Stale { .. } => &self.stale,
            Outcome::Failed(failure) => match failure {
                Failure::NoQuorum | Failure::Withdrawn => &self.no_quorum,
                Failure::Overloaded => &self.overloaded,
                Failure::Halted => &self.halted,
                Failure::Lost => &self.lost,
                Failure::OutOfMemory | Failure::NoRoomInReach => &self.out_of_memory,
                Failure::Forbidden => &self.forbidden,
                Failure::Uncertain => &self.uncertain,
                Failure::WrongType | Failure::HashTooLarge => return,
            },
        };
        refusals.add(1);
    }
}
