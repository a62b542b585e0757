//! Whether a worker polls for its next event, or sleeps.
//!
//! A read wakes its node twice and each of its voters once. Waking a thread costs the sender about as much as the
//! packet does, and the read more. So a busy worker stays awake between events, unless other threads need its core.
//! See journal/busy-loops.md.

use pawl_core::{GRANULE, INTERVAL, MEMORY, Micros};

/// After each turn that had work. It is about the time from one check to the next.
const POLLING_TIME: Micros = GRANULE / 5;
/// A worker polls only if its turns take this much of its time, which bounds what polling can waste.
const BUSY_PERCENT: u64 = 25;
/// One that waits for a core for more of its time than this shares it. The node's own log takes about a third as much.
const SHARED_PERCENT: u64 = 33;

#[derive(Default)]
pub(super) struct Polling {
    /// Of this period, which lasts an [`INTERVAL`].
    began: Micros,
    in_turns: Micros,
    /// The thread's whole wait for a core, at that time. It is read only while the worker is busy.
    waited: Option<Micros>,
    /// A thread that sleeps meets fewer of its rivals than one that polls, so they are remembered.
    shared_until: Micros,
    is_on: bool,
    worked_at: Micros,
}

impl Polling {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn stays_awake(&self, now: Micros) -> bool {
        self.is_on && now < self.worked_at + POLLING_TIME
    }

    /// For a turn that had work. `waited` gives the thread's whole wait for a core, if that is known.
    pub fn on_turn(&mut self, began: Micros, now: Micros, waited: impl FnOnce() -> Option<Micros>) {
        self.in_turns += now - began;
        self.worked_at = now;
        let period = now - self.began;
        if period < INTERVAL {
            return;
        }
        let waited = (100 * self.in_turns >= BUSY_PERCENT * period).then(waited).flatten();
        let lately = waited.zip(self.waited).map(|(new, old)| new.saturating_sub(old));
        if lately.is_some_and(|it| 100 * it > SHARED_PERCENT * period) {
            self.shared_until = now + MEMORY;
        }
        self.is_on = lately.is_some() && now >= self.shared_until;
        (self.began, self.in_turns, self.waited) = (now, 0, waited);
    }
}

/// For how long in all this thread has been ready to run, and has had no core.
pub(super) fn wait_for_a_core() -> Option<Micros> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let nanos: u64 = text.split(' ').nth(1)?.parse().ok()?;
    // A kernel that does not count gives 0.
    (nanos > 0).then_some(nanos / 1_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Micros = 10 * MEMORY;

    #[derive(Default)]
    struct Thread {
        polling: Polling,
        ran: Micros,
        waited: Micros,
    }

    impl Thread {
        /// Takes a turn in each millisecond, and says whether it polls after the last.
        fn run(&mut self, time: Micros, busy_percent: u64, waiting_percent: u64) -> bool {
            for _ in 0..time / GRANULE {
                self.ran += GRANULE;
                self.waited += GRANULE * waiting_percent / 100;
                let (now, turn) = (START + self.ran, GRANULE * busy_percent / 100);
                self.polling.on_turn(now - turn, now, || Some(self.waited));
            }
            self.polling.stays_awake(START + self.ran)
        }
    }

    #[test]
    fn only_a_busy_worker_polls_and_only_for_a_moment() {
        let mut thread = Thread::default();
        assert!(!thread.run(MEMORY, 20, 0));
        assert!(thread.run(3 * INTERVAL, 30, 10));
        assert!(!thread.polling.stays_awake(START + thread.ran + POLLING_TIME));
        assert!(!thread.run(2 * INTERVAL, 20, 0));
    }

    #[test]
    fn a_worker_that_shares_its_core_sleeps_until_it_has_had_it_alone_for_a_while() {
        let mut thread = Thread::default();
        assert!(thread.run(MEMORY, 90, 0));
        assert!(!thread.run(2 * INTERVAL, 90, 50));
        assert!(!thread.run(MEMORY / 2, 90, 0));
        assert!(thread.run(MEMORY, 90, 0));
    }

    #[test]
    fn a_worker_that_cannot_tell_never_polls() {
        let mut polling = Polling::default();
        for now in (START..2 * START).step_by(GRANULE as usize) {
            polling.on_turn(now - GRANULE, now, || None);
            assert!(!polling.stays_awake(now));
        }
    }
}
