//! Slows writes that outrun a checkpoint, so that they go on in step with it.
//!
//! The log may not shrink until the checkpoint ends. Writes that took all its room early would be refused
//! from then on. So a part of the room is rationed, and given out as the checkpoint advances. While the log
//! is in the first half of that part, its flushes are reported late, as by a slower disk. Writes are
//! refused only if they press on into the second half, and only until the checkpoint's next segment.

use std::time::Duration;

/// From half of this on, coordinators let fewer writes begin. One that has begun still ends within its deadline.
const LONGEST_DELAY: Duration = Duration::from_micros(2 * pawl_core::BRIEF_WAIT);
/// The most that is rationed for each byte of checkpoint. The slack after an import gives a third more.
const LARGEST_RATION: f64 = 1.0 / 6.0;
/// Checkpoints are planned as if there were more to write, by one part in so many, and so end with room to spare.
const SPARE_WORK_PART: u64 = 8;

/// Once `work_bytes` of checkpoints are written, a segment of the log can go. Until then only `freed_bytes` can.
#[derive(Clone, Copy)]
pub(crate) struct Milestone {
    pub work_bytes: u64,
    pub freed_bytes: u64,
}

/// What checkpoints have yet to do for the log to shrink.
#[derive(Clone, Copy)]
pub(crate) struct Schedule<'a> {
    pub milestones: &'a [Milestone],
    pub data_bytes: u64,
}

/// How large the log may grow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Limit {
    pub bytes: u64,
    /// For now, writes are slowed from this size on, and refused from that one.
    slowing_bytes: u64,
    pub refusing_bytes: u64,
    /// The room that is kept back for each byte of checkpoint that is still to be written.
    pub ration: f64,
    data_bytes: u64,
}

impl Schedule<'_> {
    /// How much may be logged for each byte of checkpoint, if this room is to last until every milestone.
    pub fn allowance(&self, room_bytes: u64) -> f64 {
        self.steps()
            .map(|(work, freed)| (room_bytes as f64 + freed) / work)
            .fold(f64::MAX, f64::min)
    }

    /// The room that gives this allowance.
    fn room_for(&self, allowance: f64) -> u64 {
        self.steps().map(|(work, freed)| (allowance * work - freed) as u64).max().unwrap_or(0)
    }

    fn steps(&self) -> impl Iterator<Item = (f64, f64)> {
        let spare_bytes = self.data_bytes / SPARE_WORK_PART;
        self.milestones
            .iter()
            .map(move |it| ((it.work_bytes + spare_bytes) as f64, it.freed_bytes as f64))
    }
}

impl Limit {
    /// The ration grows only into room that is free, and shrinks with any that is lost to other files or to
    /// new data. So only writes that make garbage can bring the log into it.
    pub fn next(self, bytes: u64, log_bytes: u64, schedule: Schedule) -> Limit {
        let part = |of: u64, whole: u64| if of < whole { of as f64 / whole as f64 } else { 1.0 };
        let (room_bytes, data_bytes) = (bytes.saturating_sub(log_bytes), schedule.data_bytes);
        let lost_bytes =
            (self.bytes + data_bytes.saturating_sub(self.data_bytes)).saturating_sub(bytes);
        let left = part(self.data_bytes, data_bytes) * part(room_bytes, room_bytes + lost_bytes);
        let ration =
            (self.ration * left).max(0.75 * schedule.allowance(room_bytes)).min(LARGEST_RATION);
        let ration = if schedule.milestones.is_empty() { 0.0 } else { ration };
        let [slowing_bytes, refusing_bytes] =
            [ration, ration / 2.0].map(|it| bytes.saturating_sub(schedule.room_for(it)));
        Limit { bytes, slowing_bytes, refusing_bytes, ration, data_bytes }
    }

    /// How late a flush is reported. It begins gently, since a few milliseconds slow most writers enough.
    pub fn delay(&self, log_bytes: u64) -> Duration {
        let band_bytes = self.refusing_bytes - self.slowing_bytes;
        let taken_bytes = log_bytes.saturating_sub(self.slowing_bytes).min(band_bytes);
        LONGEST_DELAY.mul_f64((taken_bytes as f64 / band_bytes.max(1) as f64).powi(2))
    }
}
