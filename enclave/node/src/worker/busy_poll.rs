//! Whether a worker with nothing to do should stay awake a moment longer.
//!
//! A read meets a worker three times, and under load the next event is microseconds away. Going to
//! sleep and being woken costs about as much CPU as polling for a moment, and far more latency.
//! But polling on a shared core keeps out the very thread that it waits for, so it ends when it
//! finds that others want the core.

use pawl_core::Micros;

/// How long after its last event a worker keeps polling.
const POLL_FOR: Micros = 50;
/// A poll that finds nothing and takes this long was preempted.
const PREEMPTED: Micros = 100;
/// Losing more than this to preemption within one period means that the core is shared.
const MOST_LOST: Micros = 5_000;
const PERIOD: Micros = 100_000;
const SHORTEST_REST: Micros = 100_000;
const LONGEST_REST: Micros = 30_000_000;

#[derive(Default)]
pub(super) struct BusyPoll {
    last_event_at: Micros,
    period_began: Micros,
    lost: Micros,
    rest: Micros,
    rests_until: Micros,
}

impl BusyPoll {
    pub fn is_polling(&self, now: Micros) -> bool {
        now < self.last_event_at + POLL_FOR && now >= self.rests_until
    }

    pub fn on_events_handled(&mut self, now: Micros) {
        self.last_event_at = now;
    }

    /// Notes a poll that should have returned at once.
    pub fn on_poll(&mut self, began: Micros, now: Micros) {
        if now - began < PREEMPTED {
            return;
        }
        if now - self.period_began > PERIOD {
            (self.period_began, self.lost) = (now, 0);
        }
        self.lost += now - began;
        if self.lost > MOST_LOST {
            let is_relapse = now < self.rests_until + 10 * PERIOD;
            self.rest = if is_relapse { (self.rest * 4).min(LONGEST_REST) } else { SHORTEST_REST };
            (self.rests_until, self.lost) = (now + self.rest, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute's events, in percent, after which the worker polled.
    fn polled(preempted_every: Micros) -> u64 {
        let (mut busy_poll, mut polled) = (BusyPoll::default(), 0);
        for now in (10_000_000..70_000_000).step_by(10_000) {
            busy_poll.on_events_handled(now);
            if busy_poll.is_polling(now) {
                polled += 1;
                busy_poll.on_poll(now, now + if now % preempted_every == 0 { 3_000 } else { 1 });
            }
        }
        polled / 60
    }

    #[test]
    fn it_polls_on_its_own_core_and_not_on_a_shared_one() {
        assert_eq!(polled(1_000_000), 100);
        assert_eq!(polled(10_000), 0);
    }

    #[test]
    fn an_idle_worker_sleeps() {
        let mut busy_poll = BusyPoll::default();
        busy_poll.on_events_handled(1_000);
        assert!(busy_poll.is_polling(1_010) && !busy_poll.is_polling(1_100));
    }
}
