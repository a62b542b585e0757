//! Who is sent hints: those that have lately followed a shard. Nothing depends on a hint's arrival.

use std::collections::BTreeMap;

use super::follow::{Interest, RecentInterests};
use crate::flow::timing::{MEMORY, is_due};
use crate::{Key, Micros, ShardId};

/// A follower renews its interest at least twice in this time.
const GENERATION: Micros = 2 * MEMORY;

/// `T` names a listener: a peer at a member, or a direct client at the node that coordinates for it.
#[derive(Clone)]
pub struct Listeners<T> {
    /// One peer may speak for many followers.
    shards: BTreeMap<ShardId, BTreeMap<T, RecentInterests>>,
    ages_at: Micros,
}

impl<T> Default for Listeners<T> {
    fn default() -> Self {
        Listeners { shards: BTreeMap::new(), ages_at: 0 }
    }
}

impl<T: Copy + Ord> Listeners<T> {
    pub fn listen(&mut self, who: T, shard: ShardId, interest: &Interest) {
        self.shards.entry(shard).or_default().entry(who).or_default().add(interest);
    }

    /// To be called often. It forgets those that have stopped following, and says whether it has looked for any.
    pub fn age(&mut self, now: Micros) -> bool {
        let is_time = is_due(self.ages_at, GENERATION, now);
        if is_time {
            self.ages_at = now.saturating_add(GENERATION);
            self.shards.retain(|_, listeners| {
                listeners.retain(|_, interests| interests.age());
                !listeners.is_empty()
            });
        }
        is_time
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// Each listener that wants some of these keys, with those.
    pub fn hints(&self, shard: ShardId, keys: &[Key]) -> impl Iterator<Item = (T, Vec<Key>)> {
        self.shards.get(&shard).into_iter().flatten().filter_map(|(&who, interests)| {
            let wanted = Vec::from_iter(keys.iter().filter(|key| interests.contains(key)).cloned());
            (!wanted.is_empty()).then_some((who, wanted))
        })
    }
}
