//! When one cell's next check leaves, and with it the requests that have gathered.
//!
//! A check costs as many packets whether it covers one request or a thousand. A request that finds none under way
//! has nobody to share with, so it leaves at once. One that does shows that more are coming, and waits for them.

use super::{GRANULE, INTERVAL, Micros};

/// From a check to the next, if a request came while it was under way. It is about two round trips in a rack.
const GAP: Micros = GRANULE / 5;
/// Distant voters are sent this many checks in a round trip, so the wait adds little to it.
const CHECKS_IN_FLIGHT: Micros = 16;
/// As few as this, if they are still no more than a [`GRANULE`] apart.
const FEWEST_IN_FLIGHT: Micros = 5;

/// How long after a link's last packet the frames of writes wait for another to leave in. A lone write seldom waits,
/// since its own frames to one peer are a round trip apart.
pub fn pace_of_writes(distance: Micros) -> Micros {
    GRANULE.min(distance / 2)
}

/// What is known of the slowest of the voters that a check counts on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Path {
    /// The round trip when nothing queues, or 0 if that is not known.
    pub distance: Micros,
    /// The round trip as it has lately been.
    pub usual: Micros,
    /// After this long a vote is late.
    pub patience: Micros,
    /// The least time between two packets, where a node is busy.
    pub link_pace: Micros,
}

#[derive(Clone, Default)]
pub(crate) struct Pacing {
    /// Of the last check.
    left_at: Micros,
    path: Path,
    /// A request has come while that was under way.
    is_in_demand: bool,
    /// Since when none has passed, if any is under way.
    owed_since: Option<Micros>,
    /// After this long, every voter is asked.
    timeout: Micros,
    /// That has been done, and no check has passed since.
    has_asked_all: bool,
}

impl Pacing {
    /// Something needs a check that has not begun.
    pub fn on_demand(&mut self) {
        self.is_in_demand |= self.owed_since.is_some();
    }

    /// Whether a check is to leave. `has_demand` says that something needs one that has not begun.
    pub fn is_due(&self, has_demand: bool, now: Micros) -> bool {
        // A gap would never end by a clock that stands still.
        let has_clock_stopped = self.owed_since.is_none() && now == self.left_at;
        self.is_late(now)
            || (has_demand && (now.abs_diff(self.left_at) >= self.gap() || has_clock_stopped))
    }

    pub fn due_at(&self, has_demand: bool) -> Option<Micros> {
        let late_at = self.owed_since.map(|since| since.saturating_add(self.timeout));
        late_at.into_iter().chain(has_demand.then(|| self.left_at.saturating_add(self.gap()))).min()
    }

    pub fn is_late(&self, now: Micros) -> bool {
        self.owed_since.is_some_and(|since| now.abs_diff(since) >= self.timeout)
    }

    pub fn on_sent(&mut self, path: Path, now: Micros) {
        let is_late = self.is_late(now);
        if is_late || self.owed_since.is_none() {
            self.timeout =
                path.patience.max(4 * self.timeout * Micros::from(is_late)).min(INTERVAL);
            (self.owed_since, self.has_asked_all) = (Some(now), is_late);
        }
        (self.left_at, self.path, self.is_in_demand) = (now, path, false);
    }

    pub fn on_passed(&mut self, was_the_last: bool, now: Micros) {
        self.owed_since = (!was_the_last).then_some(now);
        (self.timeout, self.has_asked_all) = (self.path.patience.min(INTERVAL), false);
    }

    /// A voter has said that it cannot vote, so there is no use in waiting for it.
    pub fn on_abstention(&mut self) {
        if !self.has_asked_all {
            self.timeout = 0;
        }
    }

    fn gap(&self) -> Micros {
        let Path { distance, usual, link_pace, .. } = self.path;
        // A busy node needs its packets for its clients.
        let least = 2 * link_pace;
        let shared =
            (distance / FEWEST_IN_FLIGHT).clamp(GAP, GRANULE).max(distance / CHECKS_IN_FLIGHT);
        least.max(match self.owed_since {
            None if self.is_in_demand => shared,
            None => 0,
            Some(_) if self.has_asked_all => shared.max(self.timeout / 4),
            // Where voters are slow because they are busy, a second check would only join the queue.
            Some(_) => shared.max(2 * usual.saturating_sub(distance)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Micros = 1_000_000;

    /// How long after the first check the second is due, for a request that comes before that has passed.
    fn gap(distance: Micros, usual: Micros, has_passed: bool) -> Micros {
        let mut pacing = Pacing::default();
        pacing
            .on_sent(Path { distance, usual, patience: usual + 10 * GRANULE, link_pace: 0 }, START);
        pacing.on_demand();
        if has_passed {
            pacing.on_passed(true, START + usual);
        }
        pacing.due_at(true).unwrap() - START
    }

    #[test]
    fn a_lone_client_never_waits() {
        let (mut pacing, path) = (Pacing::default(), Path { patience: GRANULE, ..Path::default() });
        for now in (START..START + GRANULE).step_by(60) {
            pacing.on_demand();
            assert!(pacing.is_due(true, now));
            pacing.on_sent(path, now);
            pacing.on_passed(true, now + 50);
        }
    }

    #[test]
    fn distance_holds_a_request_back_little_and_a_queue_until_the_last_check_has_passed() {
        assert_eq!(gap(80, 100, true), GAP);
        assert_eq!(gap(1_000, 1_050, false), GAP);
        assert_eq!((gap(2_000, 2_050, false), gap(10_000, 10_050, false)), (2 * GAP, GRANULE));
        assert!(gap(50_000, 50_100, false) <= 50_000 / 16);
        assert!(gap(80, 3_000, false) > 3_000 && gap(80, 3_000, true) <= 3_000);
    }

    #[test]
    fn silent_voters_are_asked_ever_less_often_however_many_requests_come() {
        let (mut pacing, path) = (Pacing::default(), Path { patience: GRANULE, ..Path::default() });
        let mut checks = 0;
        for now in (START..START + 10 * INTERVAL).step_by(50) {
            pacing.on_demand();
            if pacing.is_due(true, now) {
                pacing.on_sent(path, now);
                checks += 1;
            }
        }
        assert!(checks < 70, "{checks}");
    }
}
