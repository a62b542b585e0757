//! The latest epoch that each shard has been seen in, and the nodes that tell of new eras.

use std::collections::HashMap;

use pawl_core::{Ask, Call, Calls, Micros, NodeId, Period, ShardId};
use rand::seq::IteratorRandom;

use crate::link::Links;

/// One of them may have died unnoticed.
const SOURCES: usize = 2;

#[derive(Default)]
pub(crate) struct Epochs {
    /// A shard that is in its first takes no room.
    latest: HashMap<ShardId, Period>,
    /// Whether a node has given them all.
    pub is_answered: bool,
}

/// The nodes that have been asked for the epochs on their present connections. They go on to tell of each new era.
#[derive(Default)]
pub(crate) struct Sources(Vec<NodeId>);

impl Epochs {
    pub fn of(&self, shard: ShardId) -> Period {
        self.latest.get(&shard).copied().unwrap_or(Period::FIRST)
    }

    /// Says whether that was a change.
    pub fn set(&mut self, shard: ShardId, epoch: Period) -> bool {
        self.latest.insert(shard, epoch) != Some(epoch)
    }

    /// See [`Period::advance_to`].
    pub fn advance(&mut self, shard: ShardId, seen: Period) -> bool {
        self.of(shard).advance_to(seen) && self.set(shard, seen)
    }

    /// It takes no notice of the ages, which are by another machine's clock.
    pub fn learn(&mut self, answer: &[(ShardId, (Period, Micros))]) {
        for &(shard, (epoch, _)) in answer {
            self.advance(shard, epoch);
        }
        self.is_answered = true;
    }
}

impl Sources {
    pub fn on_closed(&mut self, node: NodeId) {
        self.0.retain(|&it| it != node);
    }

    /// Asks other nodes in place of those that have been lost.
    pub fn fill(&mut self, links: &mut Links) {
        while self.0.len() < SOURCES
            && let Some(node) =
                links.connected().filter(|it| !self.0.contains(it)).choose(&mut rand::rng())
        {
            links.send(node, Call { id: 0, shard: 0, edition: u64::MAX, ask: Ask::Epochs });
            self.0.push(node);
        }
    }
}
