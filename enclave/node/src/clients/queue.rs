//! The clients that wait for a turn.
//!
//! They go in the order in which they came, until one turns out to have much work. Those that wait are then sorted by
//! how much they have sent, and each size gets an equal share of the operations. So a `GET` waits for one large
//! command, and not for a crowd of them.

use std::collections::VecDeque;

use pawl_core::{BRIEF_WAIT, LONGEST_UNREAD, Micros};

/// The first lane is for the unsorted, and the last for inputs that are longer than any of these.
const LANE_BYTES: [usize; 4] = [256, 1 << 10, 4 << 10, 16 << 10];
/// Sorted input that has waited this long is refused, which takes little time. So a lane moves before the writes in it
/// count as held up.
const LONGEST_WAIT: Micros = 2 * BRIEF_WAIT;
const _: () = assert!(LONGEST_WAIT < LONGEST_UNREAD);

#[derive(Default)]
pub(super) struct Queue {
    lanes: [Lane; LANE_BYTES.len() + 2],
    /// The work of the lane that was last served. One that has been idle begins there, with no credit.
    served_work: u64,
}

#[derive(Default)]
struct Lane {
    /// Each slot, and since when it has had input.
    waiting: VecDeque<(usize, Micros)>,
    work: u64,
}

pub(super) struct Turn {
    pub slot: usize,
    pub since: Micros,
    pub is_too_late: bool,
    lane: usize,
}

impl Queue {
    pub fn push(&mut self, slot: usize, now: Micros) {
        self.lanes[0].waiting.push_back((slot, now));
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.iter().all(|it| it.waiting.is_empty())
    }

    /// Unless the worker `has_room` for more, it gives only those that are to be refused.
    pub fn pop(&mut self, has_room: bool, now: Micros) -> Option<Turn> {
        let heads = self.lanes.iter().enumerate().filter_map(|(lane, it)| {
            let &(slot, since) = it.waiting.front()?;
            let is_too_late = lane > 0 && now >= since + LONGEST_WAIT;
            (has_room || is_too_late).then_some(Turn { slot, since, is_too_late, lane })
        });
        let turn = heads.min_by_key(|it| self.lanes[it.lane].work)?;
        let lane = &mut self.lanes[turn.lane];
        lane.waiting.pop_front();
        self.served_work = lane.work.max(self.served_work);
        Some(turn)
    }

    pub fn on_served(&mut self, turn: &Turn, operations: u64) {
        self.lanes[turn.lane].work = self.served_work + operations.max(1);
    }

    pub fn sort(&mut self, input_bytes: impl Fn(usize) -> usize) {
        while let Some((slot, since)) = self.lanes[0].waiting.pop_front() {
            let bytes = input_bytes(slot);
            let lane = 1 + LANE_BYTES.partition_point(|&most| most < bytes);
            self.lanes[lane].waiting.push_back((slot, since));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A client's slot is the length of its input, and it has an operation for each ten bytes.
    fn sorted(slots: impl IntoIterator<Item = usize>) -> Queue {
        let mut queue = Queue::default();
        slots.into_iter().for_each(|slot| queue.push(slot, 0));
        queue.sort(|slot| slot);
        queue
    }

    fn serve(queue: &mut Queue) -> usize {
        let turn = queue.pop(true, 0).unwrap();
        queue.on_served(&turn, turn.slot as u64 / 10);
        turn.slot
    }

    #[test]
    fn small_and_large_inputs_get_equal_shares_of_the_work() {
        let mut queue = sorted([10_000; 900].into_iter().chain([10; 5_000]));
        let served = Vec::from_iter((0..3_003).map(|_| serve(&mut queue)));
        assert_eq!(served.iter().filter(|&&it| it == 10_000).count(), 3);
    }

    #[test]
    fn a_lane_saves_up_nothing_while_it_is_idle() {
        let mut queue = sorted([10_000; 900]);
        (0..100).for_each(|_| _ = serve(&mut queue));
        (0..5_000).for_each(|_| queue.push(10, 0));
        assert_eq!((0..5_000).position(|_| serve(&mut queue) == 10_000), Some(1_001));
    }

    #[test]
    fn sorted_input_is_refused_in_time_even_while_there_is_no_room() {
        let mut queue = sorted([10_000]);
        queue.push(10, 0);
        assert!(queue.pop(false, LONGEST_WAIT - 1).is_none());
        let mut pop =
            |has_room| queue.pop(has_room, LONGEST_WAIT).map(|it| (it.slot, it.is_too_late));
        assert_eq!(
            [pop(false), pop(false), pop(true)],
            [Some((10_000, true)), None, Some((10, false))]
        );
    }
}
