//! When a checkpoint is due, how fast it is written, and when writes are held back for it.

use std::time::Duration;

use pawl_core::ShardId;

use crate::census::Census;
use crate::log::Shared;
use crate::throttle::{Limit, Milestone, Schedule};

/// Checkpoints begin when the folder is this many times the live data.
const START_RATIO: f64 = 1.6;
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
const TIGHTEST_RATIO: f64 = 1.72;

/// Checkpoints go faster than this only if the writes call for it.
const GENTLEST_BYTES_PER_SECOND: f64 = 16e6;
/// They go at the disk's full speed once only so much headroom is left.
const MARGIN_BYTES: u64 = SMALLEST_SLACK_BYTES / 4 * 3;

/// A round holds at most one part in so many of the live data.
const ROUND_PART: u64 = 16;
/// The same for a segment of it, which is in memory twice while it is written.
const SEGMENT_PART: u64 = 64;
const SMALLEST_PART_BYTES: u64 = 256 << 10;
pub(crate) const LARGEST_PART_BYTES: u64 = 8 << 20;

pub(crate) struct Sizes {
    pub needed_bytes: u64,
    registers: u64,
    log_bytes: u64,
    folder_bytes: u64,
    /// Of one segment.
    pub largest_bytes: u64,
    pub free_bytes: u64,
    milestones: Vec<Milestone>,
}

impl Sizes {
    pub fn measure(shared: &Shared, census: &Census) -> Sizes {
        let free_bytes = shared.folder.free_bytes().unwrap_or(u64::MAX);
        let milestones = census.milestones();
        let catalog = shared.catalog.lock();
        Sizes {
            needed_bytes: census.needed_bytes,
            registers: census.registers,
            log_bytes: catalog.log_bytes() + catalog.open_bytes,
            folder_bytes: catalog.bytes(),
            largest_bytes: catalog.largest_bytes(),
            free_bytes,
            milestones,
        }
    }

    /// A long log without garbage is left alone on a disk that has no room for a copy of it.
    pub fn is_checkpoint_due(&self) -> bool {
        // A log that holds most of the data is written out all the same, as after an import or an upgrade.
        let short_bytes = self.short_log_bytes().min(self.needed_bytes / 4 * 3);
        let long_bytes =
            short_bytes.max(self.needed_bytes / LONG_LOG_PART + SMALLEST_SLACK_BYTES / 2);
        let is_long = self.log_bytes > long_bytes && !self.is_tight();
        let is_in_slack = self.log_bytes > self.needed_bytes + self.slack_bytes() / 4;
        is_long || is_in_slack || self.ratio() > START_RATIO
    }

    fn short_log_bytes(&self) -> u64 {
        (self.needed_bytes / self.registers.max(1)).saturating_mul(SHORT_LOG_RECORDS)
    }

    fn is_tight(&self) -> bool {
        self.free_bytes < self.log_bytes + self.slack_bytes()
    }

    /// The speed for checkpoints, in bytes a second, if the headroom was `before_bytes` so long ago.
    /// It is the lowest that can be kept up to the end. `None` if they must go as fast as they can.
    pub fn speed(&self, limit: Limit, before_bytes: u64, elapsed: Duration) -> Option<f64> {
        let (schedule, headroom_bytes) = (self.schedule(), self.headroom_bytes());
        // A quarter of the room is outside the ration, unless the checkpoint has fallen behind.
        let unrationed =
            schedule.allowance(limit.bytes.saturating_sub(self.log_bytes)) - limit.ration;
        let allowance = schedule.allowance(headroom_bytes).min(4.0 * unrationed);
        let rate = before_bytes.saturating_sub(headroom_bytes) as f64 / elapsed.as_secs_f64();
        let is_gentle = headroom_bytes >= MARGIN_BYTES && allowance > 0.0;
        is_gentle.then_some(GENTLEST_BYTES_PER_SECOND.max(rate / allowance))
    }

    /// The speed that keeps the log to its usual share of the data, if that was `before_bytes` so long ago.
    /// An import uses no headroom, so nothing else would keep it from leaving most of the data in the log.
    pub fn speed_for_growth(&self, before_bytes: u64, elapsed: Duration) -> Option<f64> {
        let rate = self.needed_bytes.checked_sub(before_bytes)? as f64 / elapsed.as_secs_f64();
        (self.log_bytes > self.short_log_bytes()).then_some(LONG_LOG_PART as f64 * rate)
    }

    fn schedule(&self) -> Schedule<'_> {
        let milestones = if self.is_checkpoint_due() { &self.milestones[..] } else { &[] };
        Schedule { milestones, data_bytes: self.needed_bytes }
    }

    /// How much more may be logged before writes are held back. Garbage in checkpoints counts as log.
    pub fn headroom_bytes(&self) -> u64 {
        let limit = (self.needed_bytes + self.slack_bytes()).min(self.fitting_bytes());
        limit.saturating_sub(self.folder_bytes - self.checkpointed_bytes())
    }

    /// How large the log may grow. It may be over that through no write, as when a shard has moved away.
    /// The limit then follows it down, so that writes go on for as long as checkpoints gain on them.
    pub fn limit(&self, before: Option<Limit>) -> Limit {
        let growth = self.cap(self.log_bytes / 8 + SMALLEST_SLACK_BYTES, self.log_bytes);
        let following = before.map_or(u64::MAX, |it| it.bytes).min(self.log_bytes + growth);
        let bytes = following.max(self.needed_bytes + self.slack_bytes()).min(self.fitting_bytes());
        before.unwrap_or_default().next(bytes, self.log_bytes, self.schedule())
    }

    /// The largest log that fits beside the checkpoints that there are.
    fn fitting_bytes(&self) -> u64 {
        let tightest = (TIGHTEST_RATIO * self.needed_bytes as f64) as u64;
        self.capacity_bytes().max(tightest) - self.checkpointed_bytes()
    }

    fn checkpointed_bytes(&self) -> u64 {
        self.needed_bytes.min(self.folder_bytes - self.log_bytes)
    }

    /// The open segment and one of a checkpoint come on top of this.
    fn capacity_bytes(&self) -> u64 {
        let on_top = 2 * self.largest_bytes + LARGEST_PART_BYTES;
        self.folder_bytes.saturating_add(self.free_bytes).saturating_sub(on_top)
    }

    /// How many of these shards one round takes.
    pub fn round_length(&self, census: &Census, shards: &[ShardId]) -> usize {
        let (full_bytes, mut bytes) = (SMALLEST_SLACK_BYTES.max(self.needed_bytes / ROUND_PART), 0);
        let has_room = |&&shard: &&ShardId| {
            let has_room = bytes < full_bytes;
            bytes += census.bytes_of(shard).unwrap_or(0);
            has_room
        };
        shards.iter().take_while(has_room).count()
    }

    pub fn part_bytes(&self) -> u64 {
        (self.needed_bytes / SEGMENT_PART).clamp(SMALLEST_PART_BYTES, LARGEST_PART_BYTES)
    }

    fn slack_bytes(&self) -> u64 {
        self.cap(self.needed_bytes / SLACK_PART, self.needed_bytes)
    }

    /// As much of this growth of a log as leaves the disk room for checkpoints of all the data.
    fn cap(&self, growth_bytes: u64, log_bytes: u64) -> u64 {
        let spare_bytes = self.capacity_bytes().saturating_sub(log_bytes + self.needed_bytes);
        growth_bytes.min(spare_bytes).max(SMALLEST_SLACK_BYTES)
    }

    fn ratio(&self) -> f64 {
        self.folder_bytes as f64 / self.needed_bytes as f64
    }
}

#[cfg(test)]
mod tests;
