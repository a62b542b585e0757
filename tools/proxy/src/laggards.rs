//! Where a worker keeps the connections that it is waiting for, between their turns.
//!
//! They are judged as a node's [`SlowClients`] are. They rest here and not in their own tasks, so
//! that dropping one frees its memory at once, before any other connection builds a reply.

use std::collections::HashMap;
use std::task::Waker;

use pawl_resp::{Lag, SlowClients};

/// One command can leave a reply of 4 MB.
const BUDGET_BYTES: usize = 128 << 20;

pub(crate) struct Laggards<T> {
    slow_clients: SlowClients,
    /// By id, each with the task that must close its socket.
    resting: HashMap<usize, (T, Option<Lag>, Waker)>,
}

impl<T> Default for Laggards<T> {
    fn default() -> Self {
        Laggards { slow_clients: SlowClients::new(BUDGET_BYTES), resting: HashMap::new() }
    }
}

impl<T> Laggards<T> {
    /// Drops those that the budget has no room for, of which this may be one.
    pub fn keep(&mut self, id: usize, connection: T, lag: Lag, task: &Waker) {
        let mut place = None;
        self.slow_clients.update(id, &mut place, Some(lag));
        self.resting.insert(id, (connection, place, task.clone()));
        while let Some((_, task)) = self.slow_clients.over_budget().and_then(|id| self.remove(id)) {
            task.wake();
        }
    }

    /// `None` if it has been dropped.
    pub fn take_back(&mut self, id: usize) -> Option<T> {
        self.remove(id).map(|(connection, _)| connection)
    }

    fn remove(&mut self, id: usize) -> Option<(T, Waker)> {
        let (connection, mut lag, task) = self.resting.remove(&id)?;
        self.slow_clients.update(id, &mut lag, None);
        Some((connection, task))
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    #[test]
    fn past_the_budget_the_longest_lagging_is_freed_at_once_and_the_newcomer_stays() {
        let (mut laggards, connection) = (Laggards::default(), Rc::new(()));
        for id in 0..3 {
            let lag = Lag { since: id as u64, held_bytes: BUDGET_BYTES / 2 };
            laggards.keep(id, Rc::clone(&connection), lag, Waker::noop());
        }
        assert_eq!(Rc::strong_count(&connection), 1 + 2);
        assert_eq!([0, 1, 2].map(|id| laggards.take_back(id).is_some()), [false, true, true]);
    }
}
