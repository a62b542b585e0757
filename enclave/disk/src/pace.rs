//! Spreads the checkpointer's work evenly over time.
//!
//! A worker may have to wait for the core that a step runs on, and the log's flush for the disk that it
//! uses. So it is the length of one step that shows in their p99, and not the amount of work.

use std::thread;
use std::time::{Duration, Instant};

/// A core or a disk is done with so much in about the time of one flush of the log.
const GENTLE_STEP_BYTES: u64 = 64 << 10;
const HURRIED_STEP_BYTES: u64 = 4 << 20;
/// Work that has fallen this far behind its speed is hurried, since small steps are too slow for the disk.
pub(crate) const LONGEST_LAG: Duration = Duration::from_micros(pawl_core::TICK);

pub(crate) struct Pace {
    /// In bytes a second. `None` in a hurry.
    speed: Option<f64>,
    step_began: Instant,
    step_bytes: u64,
    lag: Duration,
}

impl Pace {
    pub fn at(speed: Option<f64>) -> Pace {
        Pace { speed, step_began: Instant::now(), step_bytes: 0, lag: Duration::ZERO }
    }

    pub fn hurried() -> Pace {
        Pace::at(None)
    }

    pub fn is_gentle(&self) -> bool {
        self.speed.is_some()
    }

    pub fn full_step_bytes(&self) -> u64 {
        if self.is_gentle() { GENTLE_STEP_BYTES } else { HURRIED_STEP_BYTES }
    }

    /// Counts work that has been done, and rests if that ends a step. Lost time is not made up.
    pub fn advance(&mut self, bytes: u64) {
        self.step_bytes += bytes;
        if let Some(speed) = self.speed.filter(|_| self.step_bytes >= self.full_step_bytes()) {
            let time = Duration::from_secs_f64(std::mem::take(&mut self.step_bytes) as f64 / speed);
            let now = Instant::now();
            self.lag += now.saturating_duration_since(self.step_began + time);
            self.speed.take_if(|_| self.lag >= LONGEST_LAG);
            self.step_began = now.max(self.step_began + time);
            thread::sleep(self.step_began - now);
        }
    }
}
