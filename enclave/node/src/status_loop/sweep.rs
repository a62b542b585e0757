//! Finishing the writes that their coordinators have abandoned.
//!
//! That work shares the heartbeat's links, and each record may cross them once for every member. Begun all at
//! once, it would fill a narrow link, run out of time, and be begun again by the next sweep. So it has a window,
//! which doubles for as long as that makes the records take no longer.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pawl_core::{Epoch, INTERVAL, Micros, Record, ShardId};

use crate::peers::Exchange;
use crate::state::Node;

const SMALLEST_WINDOW_BYTES: usize = 8 << 10;
const LARGEST_WINDOW_BYTES: usize = 4 << 20;
/// The coordinator takes no more than twice as many, and needs some for limits.
const MOST_UNDER_WAY: usize = 256;
/// Half of what the heartbeat takes for silence.
const LONGEST_QUEUE: Micros = INTERVAL / 2;

#[derive(Default)]
pub(super) struct Sweep {
    waiting: VecDeque<(ShardId, Epoch, Record)>,
    window: Window,
}

/// How many bytes of records may be under way.
#[derive(Default)]
struct Window {
    doublings: u32,
    /// A round ends when a window of records has been begun, and there is room for the next.
    round_began: Option<Micros>,
    begun_bytes: usize,
    begun: usize,
    shortest_round: Option<Micros>,
    /// Of the last few that were begun.
    mean_bytes: usize,
}

impl Sweep {
    /// Each node takes the records in another order, or all would outbid each other for the same ones.
    pub fn begin_again(&mut self, mut abandoned: Vec<(ShardId, Epoch, Record)>, luck: u128) {
        if self.waiting.is_empty() {
            self.window = Window::default();
        }
        let order = BuildHasherDefault::<DefaultHasher>::default();
        abandoned.sort_by_cached_key(|(_, _, record)| order.hash_one((luck, record.key())));
        self.waiting = abandoned.into();
    }

    pub fn begin_more(&mut self, node: &Node, Exchange { engine, links, .. }: &mut Exchange) {
        while let Some((shard, epoch, record)) =
            self.waiting.pop_front_if(|_| self.window.has_room(engine.coordinator.operations()))
        {
            // A revocation's drain does not wait for this queue, so only a record that is still held may leave it.
            if node.shards.with(shard, |it| it.holds_unsettled(epoch, &record)) == Some(true) {
                self.window.on_begun(record.size_bytes(), links.now);
                engine.coordinator.finish_abandoned(shard, epoch, record, links.now, links);
            }
        }
    }
}

impl Window {
    fn has_room(&self, under_way: usize) -> bool {
        under_way < MOST_UNDER_WAY && under_way * self.mean_bytes < self.bytes()
    }

    fn on_begun(&mut self, bytes: usize, now: Micros) {
        if self.begun_bytes >= self.bytes() || self.begun >= MOST_UNDER_WAY {
            self.end_round(now);
        }
        self.round_began.get_or_insert(now);
        (self.begun, self.begun_bytes) = (self.begun + 1, self.begun_bytes + bytes);
        self.mean_bytes = bytes.max(self.begun_bytes / self.begun);
    }

    /// By Little's law, a round takes as long as one record does.
    fn end_round(&mut self, now: Micros) {
        let Some(took) = self.round_began.take().map(|began| now.abs_diff(began)) else { return };
        let shortest = *self.shortest_round.insert(self.shortest_round.unwrap_or(took).min(took));
        if took > shortest + LONGEST_QUEUE {
            self.doublings = self.doublings.saturating_sub(1);
        } else if took < shortest + LONGEST_QUEUE / 2
            && self.begun_bytes >= self.bytes()
            && self.bytes() < LARGEST_WINDOW_BYTES
        {
            self.doublings += 1;
        }
        (self.begun, self.begun_bytes) = (0, 0);
    }

    fn bytes(&self) -> usize {
        SMALLEST_WINDOW_BYTES << self.doublings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Finishes records over one link. Gives the time that they took together, and the longest that one did.
    fn sweep(
        count: usize,
        bytes: usize,
        bytes_per_ms: usize,
        round_trip: Micros,
    ) -> (Micros, Micros) {
        let (mut window, mut ends) = (Window::default(), VecDeque::new());
        let (mut now, mut free_at, mut longest) = (0, 0, 0);
        for _ in 0..count {
            while !window.has_room(ends.len()) {
                now = ends.pop_front().unwrap();
            }
            window.on_begun(bytes, now);
            free_at = now.max(free_at) + (1000 * bytes / bytes_per_ms) as Micros;
            ends.push_back(free_at + round_trip);
            longest = longest.max(free_at + round_trip - now);
        }
        (free_at + round_trip, longest)
    }

    #[test]
    fn a_wide_link_is_kept_full() {
        assert!(sweep(4_000, 16_000, 100_000, 5_000).0 < 1_000_000);
        assert!(sweep(100_000, 100, 100_000, 5_000).0 < 2_500_000);
    }

    #[test]
    fn a_narrow_link_gets_only_a_short_queue() {
        for (bytes, bytes_per_ms) in [(100, 250), (4_000, 250), (16_000, 2_500)] {
            let longest = sweep(4_000, bytes, bytes_per_ms, 5_000).1;
            assert!(longest < 2 * INTERVAL, "{bytes}: {longest}");
        }
    }
}
