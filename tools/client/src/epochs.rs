//! The latest epoch that each shard has been seen in, and a time by which its era had begun.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use pawl_core::{Micros, Period, ShardId};

#[derive(Default)]
pub(crate) struct Epochs {
    /// A shard that is in its first takes no room.
    latest: HashMap<ShardId, (Period, Instant)>,
    /// How often a node has given them all.
    pub answers: u64,
}

impl Epochs {
    pub fn of(&self, shard: ShardId) -> (Period, Option<Instant>) {
        self.latest
            .get(&shard)
            .map_or((Period::FIRST, None), |&(epoch, since)| (epoch, Some(since)))
    }

    /// Says whether that was a change.
    pub fn set(&mut self, shard: ShardId, epoch: Period, age: Duration) -> bool {
        let since = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
        let is_news =
            self.latest.get(&shard).is_none_or(|known| known.0 != epoch || since < known.1);
        if is_news {
            self.latest.insert(shard, (epoch, since));
        }
        is_news
    }

    /// See [`Period::advance_to`].
    pub fn advance(&mut self, shard: ShardId, seen: Period, age: Duration) -> bool {
        let mut latest = self.of(shard).0;
        latest.advance_to(seen);
        latest == seen && seen != Period::FIRST && self.set(shard, seen, age)
    }

    pub fn learn(&mut self, answer: &[(ShardId, (Period, Micros))]) {
        for &(shard, (epoch, age)) in answer {
            self.advance(shard, epoch, Duration::from_micros(age));
        }
        self.answers += 1;
    }
}
