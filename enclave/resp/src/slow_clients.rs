//! Clients that a node or a proxy is waiting for: to log in, to finish a request, or to read a reply.
//!
//! Each is bounded by its session, but there may be thousands, so they also share a budget. A
//! client that keeps up never appears here.

use std::collections::BTreeSet;

use pawl_core::Micros;

use crate::session::{LONG_BYTES, Session};

const PATIENCE: Micros = pawl_core::HEALING;
const SETTLING: Micros = PATIENCE / 20;

pub struct SlowClients {
    pub budget_bytes: usize,
    /// When each last made progress, and its slot.
    queue: BTreeSet<(Micros, usize)>,
    /// Those that have left the queue until their next turn. They go only if nobody else can.
    passed_over: BTreeSet<(Micros, usize)>,
    held_bytes: usize,
}

/// One client's place among the slow clients.
#[derive(Clone, Copy)]
pub struct Lag {
    pub since: Micros,
    pub held_bytes: usize,
}

/// What a connection holds outside its session, at the end of a turn.
#[derive(Default)]
pub struct Transport {
    /// It has yet to log in.
    pub is_stranger: bool,
    /// Input that has not reached the session.
    pub unread_bytes: usize,
    pub unsent_bytes: usize,
    /// Values that wait behind a slow step, if the server would rather discard them than drop the client.
    pub waiting_bytes: usize,
    /// It took some of its replies in this turn.
    pub has_read: bool,
}

impl Lag {
    /// Only logging in ends a stranger's lag. Anyone else's starts again with each reply taken.
    pub fn of(
        session: &Session,
        transport: Transport,
        before: Option<Lag>,
        now: Micros,
    ) -> Option<Lag> {
        let Transport { is_stranger, unread_bytes, unsent_bytes, waiting_bytes, has_read } =
            transport;
        let buffered_bytes = unread_bytes + session.buffered_bytes();
        let is_mid_request = buffered_bytes > 0 && session.is_idle();
        (is_stranger || is_mid_request || unsent_bytes > 0 || waiting_bytes > LONG_BYTES).then(
            || Lag {
                since: before.filter(|_| is_stranger || !has_read).map_or(now, |lag| lag.since),
                held_bytes: buffered_bytes + unsent_bytes + waiting_bytes,
            },
        )
    }

    /// When to write once more. A socket that has just filled often has some room left, and a write that
    /// found it only at the deadline would be taken for a sign that the client reads.
    pub fn settles_at(&self) -> Micros {
        self.since + SETTLING
    }

    pub fn deadline(&self) -> Micros {
        self.since + PATIENCE
    }
}

impl SlowClients {
    pub fn new(budget_bytes: usize) -> SlowClients {
        SlowClients {
            budget_bytes,
            queue: BTreeSet::new(),
            passed_over: BTreeSet::new(),
            held_bytes: 0,
        }
    }

    pub fn update(&mut self, slot: usize, lag: &mut Option<Lag>, new: Option<Lag>) {
        if let Some(old) = std::mem::replace(lag, new) {
            self.queue.remove(&(old.since, slot));
            self.passed_over.remove(&(old.since, slot));
            self.held_bytes -= old.held_bytes;
        }
        if let Some(new) = new {
            self.queue.insert((new.since, slot));
            self.held_bytes += new.held_bytes;
        }
    }

    /// For a client that turns out to wait for the server, and whose lag is thus soon updated. False if
    /// it has been passed over already.
    pub fn pass_over(&mut self, slot: usize, lag: Lag) -> bool {
        self.queue.remove(&(lag.since, slot)) && self.passed_over.insert((lag.since, slot))
    }

    /// The longest lagging first.
    pub fn slots(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.queue.iter().map(|&(_, slot)| slot)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.queue.first().map(|(since, _)| since + PATIENCE)
    }

    /// The slot of the client that has lagged longest, if it must go.
    pub fn overdue(&self, now: Micros) -> Option<usize> {
        let late = self.queue.first().filter(|&&(since, _)| now >= since + PATIENCE);
        late.map(|&(_, slot)| slot).or(self.over_budget())
    }

    /// The same, if it must go for want of memory.
    pub fn over_budget(&self) -> Option<usize> {
        let first = self.queue.first().or(self.passed_over.first());
        first.filter(|_| self.held_bytes > self.budget_bytes).map(|&(_, slot)| slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: usize = 1 << 20;

    #[test]
    fn the_longest_lagging_goes_when_time_or_memory_runs_out() {
        let (mut slow_clients, mut lags) = (SlowClients::new(BUDGET_BYTES), [None; 2]);
        let lag = |since, held_bytes| Some(Lag { since, held_bytes });
        slow_clients.update(0, &mut lags[0], lag(5, BUDGET_BYTES));
        slow_clients.update(1, &mut lags[1], lag(3, 0));
        assert_eq!(
            (slow_clients.overdue(PATIENCE), slow_clients.overdue(PATIENCE + 3)),
            (None, Some(1))
        );

        slow_clients.update(1, &mut lags[1], lag(7, 1));
        assert_eq!(slow_clients.overdue(8), Some(0));
        slow_clients.update(0, &mut lags[0], None);
        assert_eq!((slow_clients.overdue(8), slow_clients.deadline()), (None, Some(PATIENCE + 7)));
    }

    #[test]
    fn one_that_is_passed_over_goes_last_and_only_until_its_next_turn() {
        let (mut slow_clients, mut lags) = (SlowClients::new(BUDGET_BYTES), [None; 2]);
        let (older, younger) =
            (Lag { since: 3, held_bytes: BUDGET_BYTES + 1 }, Lag { since: 5, held_bytes: 1 });
        slow_clients.update(0, &mut lags[0], Some(older));
        slow_clients.update(1, &mut lags[1], Some(younger));
        assert!(slow_clients.pass_over(0, older));
        assert_eq!(slow_clients.overdue(8), Some(1));
        slow_clients.update(0, &mut lags[0], Some(older));
        assert_eq!(slow_clients.overdue(8), Some(0));

        assert!(slow_clients.pass_over(0, older));
        slow_clients.update(1, &mut lags[1], None);
        assert_eq!(slow_clients.overdue(8), Some(0));
        assert!(!slow_clients.pass_over(0, older));
    }
}
