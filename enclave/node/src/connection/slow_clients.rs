//! Clients that the node is waiting for: to log in, to finish a request, or to read a reply.
//!
//! Each is bounded by its session, but there may be thousands, so they also share a budget. A
//! client that keeps up never appears here.

use std::collections::BTreeSet;

use pawl_core::Micros;

const PATIENCE: Micros = 10_000_000;
/// For each worker.
const BUDGET_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct SlowClients {
    /// When each last made progress, and its slot.
    queue: BTreeSet<(Micros, usize)>,
    held_bytes: usize,
}

/// One client's place among the slow clients.
#[derive(Clone, Copy)]
pub(crate) struct Lag {
    pub since: Micros,
    pub held_bytes: usize,
}

impl SlowClients {
    pub fn update(&mut self, slot: usize, lag: &mut Option<Lag>, new: Option<Lag>) {
        if let Some(old) = std::mem::replace(lag, new) {
            self.queue.remove(&(old.since, slot));
            self.held_bytes -= old.held_bytes;
        }
        if let Some(new) = new {
            self.queue.insert((new.since, slot));
            self.held_bytes += new.held_bytes;
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.queue.first().map(|(since, _)| since + PATIENCE)
    }

    /// The slot of the client that has lagged longest, if it must go.
    pub fn overdue(&self, now: Micros) -> Option<usize> {
        let &(since, slot) = self.queue.first()?;
        (now >= since + PATIENCE || self.held_bytes > BUDGET_BYTES).then_some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_lagging_goes_when_time_or_memory_runs_out() {
        let (mut slow_clients, mut lags) = (SlowClients::default(), [None; 2]);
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
}
