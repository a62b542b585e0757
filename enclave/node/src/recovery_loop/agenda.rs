//! Which of a recovery loop's shards to poll next.
//!
//! They go in order, so the first are back soonest. A shard that has been polled waits for its page, or
//! for the next pass. Any event may call for a pass, but most of its polls find nothing to do. So passes
//! are spaced by what they cost, or thousands of shards would leave no time for the pages.

use std::collections::{BTreeSet, HashMap};

use pawl_core::{INTERVAL, MEMORY, Micros, ShardId};

/// After a pass, the loop leaves this many times as long to its other work. That has a limit, since the whole
/// process may have been paused in the pass.
const PAUSE_PER_PASS: Micros = 8;

#[derive(Default)]
pub(super) struct Agenda {
    /// Each shard of the last pass, with its place in the order.
    places: HashMap<ShardId, usize>,
    due: BTreeSet<(usize, ShardId)>,
    may_pass_at: Micros,
    is_pass_owed: bool,
}

impl Agenda {
    /// Begins a pass over `shards`, or else notes that one is owed. If it begins, [`Agenda::on_passed`] must follow.
    pub fn try_pass(&mut self, shards: impl FnOnce() -> Vec<ShardId>, now: Micros) -> bool {
        self.is_pass_owed = now < self.may_pass_at;
        if !self.is_pass_owed {
            self.due = shards().into_iter().enumerate().collect();
            self.places = self.due.iter().map(|&(place, shard)| (shard, place)).collect();
        }
        !self.is_pass_owed
    }

    /// The pass has gone as far as there was room for. One that was cut short has cost little, but to
    /// begin again at each page would poll every shard that awaits one.
    pub fn on_passed(&mut self, began: Micros, now: Micros) {
        let least = if self.due.is_empty() { 0 } else { INTERVAL };
        self.may_pass_at = now + (PAUSE_PER_PASS * (now - began)).clamp(least, MEMORY);
    }

    pub fn owed_pass_at(&self) -> Option<Micros> {
        self.is_pass_owed.then_some(self.may_pass_at)
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn take_next(&mut self) -> Option<ShardId> {
        self.due.pop_first().map(|(_, shard)| shard)
    }

    /// Unless the last pass has left it out.
    pub fn put_back(&mut self, shard: ShardId) {
        self.due.extend(self.places.get(&shard).map(|&place| (place, shard)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_of_the_process_in_a_pass_does_not_put_off_the_next() {
        let mut agenda = Agenda::default();
        agenda.on_passed(0, 10 * MEMORY);
        assert!(agenda.try_pass(Vec::new, 11 * MEMORY));
    }

    #[test]
    fn between_passes_only_a_shard_with_a_page_is_polled_again() {
        let mut agenda = Agenda::default();
        assert!(agenda.try_pass(|| vec![9, 4, 7], 0));
        assert_eq!([agenda.take_next(), agenda.take_next()], [Some(9), Some(4)]);
        agenda.on_passed(0, 10);

        [4, 5].into_iter().for_each(|shard| agenda.put_back(shard));
        assert!(!agenda.try_pass(|| vec![9, 4, 7], 11));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| agenda.take_next())), [4, 7]);

        assert!(agenda.try_pass(|| vec![9, 4, 7], agenda.owed_pass_at().unwrap()));
        assert_eq!((agenda.take_next(), agenda.owed_pass_at()), (Some(9), None));
    }
}
