//! When a checkpoint is due, how fast it is written, and when writes are held back for it.

use std::time::Duration;

use crate::census::Census;
use crate::log::Shared;

/// Checkpoints begin gently when the folder is this many times the live data, and double their speed
/// with each step beyond. So they settle at whatever speed the writes call for.
const START_RATIO: f64 = 1.6;
const DOUBLING_STEP: f64 = 0.06;
const GENTLEST_BYTES_PER_SECOND: f64 = 16e6;
/// They also begin when the log is one part in so many of the live data, since a long log is slow to load.
const LONG_LOG_PART: u64 = 4;
/// But so many records load in about a second on one core, and each checkpoint slows the log's flushes.
const SHORT_LOG_RECORDS: u64 = 2_000_000;

/// Writes are held back once the log exceeds the live data by the slack, which lets it take a burst.
const SMALLEST_SLACK_BYTES: u64 = 16 << 20;
/// After an import the log holds all the data, and shrinks only once every shard has a checkpoint. The slack
/// takes the writes of that whole time, so it is one part in so many of the data.
const SLACK_PART: u64 = 4;
/// A disk that is short of room lowers that limit, but no further than checkpoints are sure to reach.
const TIGHTEST_RATIO: f64 = START_RATIO + 2.0 * DOUBLING_STEP;

/// A round holds at most one part in so many of the live data.
const ROUND_PART: u64 = 16;
/// The same for a segment of it, which is in memory twice while it is written.
const SEGMENT_PART: u64 = 64;
const SMALLEST_PART_BYTES: u64 = 256 << 10;
const LARGEST_PART_BYTES: u64 = 8 << 20;

pub(crate) struct Sizes {
    needed_bytes: u64,
    registers: u64,
    log_bytes: u64,
    folder_bytes: u64,
    /// Of one segment.
    pub largest_bytes: u64,
    pub free_bytes: u64,
}

impl Sizes {
    pub fn measure(shared: &Shared, census: &Census) -> Sizes {
        let free_bytes = shared.folder.free_bytes().unwrap_or(u64::MAX);
        let catalog = shared.catalog.lock();
        Sizes {
            needed_bytes: census.needed_bytes,
            registers: census.registers,
            log_bytes: catalog.log_bytes() + catalog.open_bytes,
            folder_bytes: catalog.bytes(),
            largest_bytes: catalog.largest_bytes(),
            free_bytes,
        }
    }

    /// A long log without garbage is left alone on a disk that has no room for a copy of it.
    pub fn is_checkpoint_due(&self) -> bool {
        let record_bytes = self.needed_bytes / self.registers.max(1);
        // A log that holds most of the data is written out all the same, as after an import or an upgrade.
        let short_bytes =
            record_bytes.saturating_mul(SHORT_LOG_RECORDS).min(self.needed_bytes / 4 * 3);
        let long_bytes =
            short_bytes.max(self.needed_bytes / LONG_LOG_PART + SMALLEST_SLACK_BYTES / 2);
        let is_long = self.log_bytes > long_bytes && !self.is_tight();
        is_long || self.is_near_limit() || self.ratio() > START_RATIO
    }

    fn is_tight(&self) -> bool {
        self.free_bytes < self.log_bytes + self.slack_bytes()
    }

    /// How long to take over writing so much.
    pub fn time_for(&self, bytes: u64) -> Duration {
        let haste = ((self.ratio() - START_RATIO) / DOUBLING_STEP).clamp(0.0, 32.0).exp2();
        Duration::from_secs_f64(bytes as f64 / (GENTLEST_BYTES_PER_SECOND * haste))
    }

    /// How large the log may grow. It may be over that through no write, as when a shard has moved away.
    /// The limit then follows it down, so that writes go on for as long as checkpoints gain on them.
    pub fn limit(&self, before: Option<u64>) -> u64 {
        let following =
            before.unwrap_or(u64::MAX).min(self.log_bytes / 8 * 9 + SMALLEST_SLACK_BYTES);
        // The open segment and one of a checkpoint come on top of the limit.
        let on_top = 2 * self.largest_bytes + LARGEST_PART_BYTES;
        let fitting = self.folder_bytes.saturating_add(self.free_bytes).saturating_sub(on_top);
        let fitting = fitting.max((TIGHTEST_RATIO * self.needed_bytes as f64) as u64);
        let fitting =
            fitting.saturating_sub(self.needed_bytes.min(self.folder_bytes - self.log_bytes));
        following.max(self.needed_bytes + self.slack_bytes()).min(fitting)
    }

    pub fn round_bytes(&self) -> u64 {
        SMALLEST_SLACK_BYTES.max(self.needed_bytes / ROUND_PART)
    }

    pub fn part_bytes(&self) -> u64 {
        (self.needed_bytes / SEGMENT_PART).clamp(SMALLEST_PART_BYTES, LARGEST_PART_BYTES)
    }

    pub fn is_near_limit(&self) -> bool {
        self.log_bytes > self.needed_bytes + self.slack_bytes() / 4
    }

    fn slack_bytes(&self) -> u64 {
        SMALLEST_SLACK_BYTES.max(self.needed_bytes / SLACK_PART)
    }

    fn ratio(&self) -> f64 {
        self.folder_bytes as f64 / self.needed_bytes as f64
    }
}
