//! Goes round a worker's clients once a node has been added, so that the idle ones get its address too.
//!
//! That takes a packet for each. Sent at once, those of a crowd would hold up every reply behind them.

use pawl_core::{GRANULE, Micros};

/// All of a node's workers together tell one client this often.
const PACE: Micros = GRANULE;

#[derive(Default)]
pub(super) struct AddressRound {
    /// When the round began.
    node_count: usize,
    slots_left: Vec<usize>,
    next_at: Micros,
}

impl AddressRound {
    /// Begins a round of these slots if there are more nodes than before.
    pub fn follow(&mut self, node_count: usize, slots: impl Iterator<Item = usize>) {
        if std::mem::replace(&mut self.node_count, node_count) < node_count {
            self.slots_left = slots.collect();
        }
    }

    pub fn due_at(&self) -> Option<Micros> {
        (!self.slots_left.is_empty()).then_some(self.next_at)
    }

    /// The slot's client may have left since.
    pub fn take_due(&mut self, workers: usize, now: Micros) -> Option<usize> {
        self.due_at().filter(|&at| at <= now)?;
        self.next_at = now + PACE * workers as Micros;
        self.slots_left.pop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_client_is_told_of_a_new_node_once_and_no_two_together() {
        let (mut round, mut told) = (AddressRound::default(), Vec::new());
        round.follow(5, 0..0);
        for now in 0..10 * PACE {
            round.follow(6, 0..3);
            told.extend(round.take_due(2, now).map(|slot| (slot, now)));
        }
        assert_eq!(told, [(2, 0), (1, 2 * PACE), (0, 4 * PACE)]);
        assert_eq!(round.due_at(), None);
    }
}
