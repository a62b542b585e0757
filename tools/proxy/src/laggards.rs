//! Where a worker keeps the connections that hold memory, between their turns.
//!
//! They are judged as a node's [`SlowClients`] are. They rest here and not in their own tasks, so
//! that dropping one frees its memory at once, before any other connection builds a reply.
//!
//! Values that wait behind a slow key are no fault of their client's, and can be discarded without
//! dropping it. They have a budget of their own, so that neither kind pays for the other.

use std::collections::HashMap;
use std::task::Waker;

use pawl_resp::{Lag, SlowClients};

/// For each kind. One command can leave a reply of 4 MB.
const BUDGET_BYTES: usize = 128 << 20;

pub(crate) trait Laggard {
    /// Frees the values that wait behind a slow key.
    fn discard_waiting(&mut self);
}

pub(crate) struct Laggards<T> {
    slow_clients: SlowClients,
    waiting_values: SlowClients,
    /// By id.
    resting: HashMap<usize, Resting<T>>,
}

struct Resting<T> {
    connection: T,
    lag: Option<Lag>,
    wait: Option<Lag>,
    /// It must close the socket.
    task: Waker,
}

impl<T> Default for Laggards<T> {
    fn default() -> Self {
        Laggards {
            slow_clients: SlowClients::new(BUDGET_BYTES),
            waiting_values: SlowClients::new(BUDGET_BYTES),
            resting: HashMap::new(),
        }
    }
}

impl<T: Laggard> Laggards<T> {
    /// Drops the clients and discards the values that the budgets have no room for, which may be this one's.
    pub fn keep(
        &mut self,
        id: usize,
        connection: T,
        lag: Option<Lag>,
        wait: Option<Lag>,
        task: &Waker,
    ) {
        let mut new = Resting { connection, lag: None, wait: None, task: task.clone() };
        self.slow_clients.update(id, &mut new.lag, lag);
        self.waiting_values.update(id, &mut new.wait, wait);
        self.resting.insert(id, new);
        while let Some(dropped) = self.slow_clients.over_budget().and_then(|id| self.remove(id)) {
            dropped.task.wake();
        }
        while let Some(id) = self.waiting_values.over_budget() {
            let oldest = self.resting.get_mut(&id).expect("only those that rest are counted");
            oldest.connection.discard_waiting();
            self.waiting_values.update(id, &mut oldest.wait, None);
        }
    }

    /// `None` if it has been dropped.
    pub fn take_back(&mut self, id: usize) -> Option<T> {
        self.remove(id).map(|resting| resting.connection)
    }

    fn remove(&mut self, id: usize) -> Option<Resting<T>> {
        let mut resting = self.resting.remove(&id)?;
        self.slow_clients.update(id, &mut resting.lag, None);
        self.waiting_values.update(id, &mut resting.wait, None);
        Some(resting)
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    /// A connection with a value.
    impl Laggard for Option<Rc<()>> {
        fn discard_waiting(&mut self) {
            *self = None;
        }
    }

    fn half(id: usize) -> Option<Lag> {
        Some(Lag { since: id as u64, held_bytes: BUDGET_BYTES / 2 })
    }

    #[test]
    fn past_the_budget_the_longest_lagging_is_freed_at_once_and_the_newcomer_stays() {
        let (mut laggards, connection) = (Laggards::default(), Rc::new(()));
        for id in 0..3 {
            laggards.keep(id, Some(Rc::clone(&connection)), half(id), None, Waker::noop());
        }
        assert_eq!(Rc::strong_count(&connection), 1 + 2);
        assert_eq!([0, 1, 2].map(|id| laggards.take_back(id).is_some()), [false, true, true]);
    }

    #[test]
    fn the_values_that_have_waited_longest_are_discarded_and_nobody_is_dropped_for_them() {
        let (mut laggards, value) = (Laggards::default(), || Some(Rc::new(())));
        laggards.keep(0, value(), half(0), None, Waker::noop());
        (1..4).for_each(|id| laggards.keep(id, value(), None, half(id), Waker::noop()));
        let has_value = [0, 1, 2, 3].map(|id| laggards.take_back(id).unwrap().is_some());
        assert_eq!(has_value, [true, false, true, true]);
    }
}
