//! What a node knows of every node's condition, and passes on to its clients.
//!
//! A quiet client hears from each node only every few seconds, so it cannot find out in time by itself.
//! A node's *pressure* is a share and not a flag. If all its clients left a node at once it would stop
//! being busy, and they would all come back.

use borsh::{BorshDeserialize, BorshSerialize};

use super::room::SMALL_CROWD;
use super::{BEAT, GRANULE, INTERVAL, MEMORY, Micros, Room, TARGET};
use crate::{NodeId, Operation, ShardId};

/// Fewer clients may all dial at once. Counting in steps also keeps the advice from changing with each.
pub(super) const CROWD_STEP: u64 = 256;
/// A crowd that dials a node gives it a login this often.
const LOGIN_PACE: Micros = 2 * GRANULE;
/// Logins at that pace take most of a narrow link, and a small crowd loses little by taking longer.
const SHORTEST_WINDOW: Micros = 3 * MEMORY;
/// A write waits for a packet six times, and a relayed read twice. TCP acknowledges a request in a packet of its
/// own if the reply takes 40 ms.
const LONGEST_PACE: Micros = 3 * TARGET;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Advice {
    /// Indexed by node. It ends after the last of which there is anything to say, so it is usually empty.
    conditions: Vec<Condition>,
    /// The shards that have made some node busy, in order.
    hot_shards: Vec<ShardId>,
    /// How many clients the node has lately had, in steps of [`CROWD_STEP`].
    crowd: u16,
    pub room: Room,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Condition {
    /// Up to [`Condition::FULL`], the percentage of its requests that should go another way if there
    /// is one. Past that, the percentage that should not be sent even if there is none.
    pub pressure: u8,
    /// It is silent, or is not ready for clients.
    pub is_away: bool,
    /// How long its standing queue is.
    pub queue_ms: u8,
}

/// A request's luck, from 0 to 99. One draw is held against every node, so that a request is turned away
/// no more often than the least busy of its ways asks for.
#[derive(Clone, Copy, Debug)]
pub struct Draw(u8);

/// How a node would take a request with some draw. The better come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Welcome {
    Gladly,
    IfNeedBe,
    Not,
}

impl Advice {
    pub fn of(&self, node: NodeId) -> Condition {
        self.conditions.get(usize::from(node)).copied().unwrap_or_default()
    }

    /// As `==`, which would call `memcmp` for an empty list. With AVX-512 that takes as long as a cache miss.
    pub(crate) fn is_same_as(&self, other: &Advice) -> bool {
        let Advice { conditions, hot_shards, crowd, room } = self;
        (conditions, *crowd, *room) == (&other.conditions, other.crowd, other.room)
            && hot_shards.iter().eq(&other.hot_shards)
    }

    /// The nodes of which there is anything to say.
    pub fn troubled(&self) -> impl Iterator<Item = (NodeId, Condition)> {
        (0..=NodeId::MAX)
            .zip(self.conditions.iter().copied())
            .filter(|it| it.1 != Condition::default())
    }

    pub fn hot_shards(&self) -> &[ShardId] {
        &self.hot_shards
    }

    /// Rounded down.
    pub fn clients(&self) -> u64 {
        u64::from(self.crowd) * CROWD_STEP
    }

    pub fn is_all_well(&self) -> bool {
        self.conditions.is_empty()
    }

    /// The part that is still of use when the rest has lapsed, since a long queue takes long to drain.
    pub fn of_swamped_nodes(&self) -> Advice {
        let conditions = self.conditions.iter().map(|&it| Condition { is_away: false, ..it });
        (0..=NodeId::MAX).zip(conditions).filter(|it| it.1.is_swamped()).collect()
    }

    /// The same, except that these nodes are not called away.
    pub fn sparing(self, is_spared: impl Fn(NodeId) -> bool) -> Advice {
        let spare = |(node, it): (NodeId, Condition)| {
            (node, Condition { is_away: it.is_away && !is_spared(node), ..it })
        };
        Advice { conditions: Advice::from_iter(self.troubled().map(spare)).conditions, ..self }
    }

    pub fn with_hot_shards(self, hot_shards: Vec<ShardId>) -> Advice {
        Advice { hot_shards, ..self }
    }

    pub fn is_hot(&self, shard: ShardId) -> bool {
        self.hot_shards.contains(&shard)
    }

    pub fn for_a_crowd_of(self, clients: u64) -> Advice {
        Advice { crowd: (clients / CROWD_STEP).try_into().unwrap_or(u16::MAX), ..self }
    }

    pub(crate) fn has_a_crowd(&self) -> bool {
        self.crowd > 0
    }

    pub fn with_room(self, room: Room) -> Advice {
        Advice { room, ..self }
    }

    /// The time over which the crowd is to spread its dials to any one node.
    pub fn dial_window(&self) -> Micros {
        let window = self.clients() * LOGIN_PACE;
        if window > 0 { window.max(SHORTEST_WINDOW) } else { 0 }
    }

    /// Whether `node` refuses this at once from the library. Each client of a large crowd asks so seldom that it meets
    /// a flood unwarned. A refusal costs one packet, and a slow answer two.
    pub fn refuses(&self, node: NodeId, operation: &Operation) -> bool {
        self.clients() >= SMALL_CROWD as u64
            && matches!(operation, Operation::Read { .. })
            && self.of(node).is_flooded()
    }

    /// The least time between two packets on a link between these nodes. What is written meanwhile
    /// gathers in the next. A packet costs its receiver too, so the busier end decides.
    pub fn pace_between(&self, one: NodeId, other: NodeId) -> Micros {
        self.of(one).pace().max(self.of(other).pace())
    }
}

impl FromIterator<(NodeId, Condition)> for Advice {
    fn from_iter<I: IntoIterator<Item = (NodeId, Condition)>>(conditions: I) -> Advice {
        let mut all = Vec::new();
        for (node, condition) in conditions.into_iter().filter(|it| it.1 != Condition::default()) {
            all.resize(all.len().max(usize::from(node) + 1), Condition::default());
            all[usize::from(node)] = condition;
        }
        Advice { conditions: all, ..Advice::default() }
    }
}

impl Condition {
    pub const FULL: u8 = 100;
    pub const AWAY: Condition = Condition { pressure: 0, is_away: true, queue_ms: 0 };

    /// The percentage of its requests that should go another way if there is one.
    pub fn busy_percent(self) -> u8 {
        self.pressure.min(Condition::FULL)
    }

    /// The percentage that should be held back if there is none.
    pub fn shed_percent(self) -> u8 {
        (self.pressure - self.busy_percent()).min(Condition::FULL)
    }

    /// It sheds most requests, and has a queue all the same.
    fn is_flooded(self) -> bool {
        self.shed_percent() > Condition::FULL / 2 && self.queue() >= BEAT
    }

    /// That queue is as long as advice can say, or longer.
    pub fn is_swamped(self) -> bool {
        self.is_flooded() && self.queue() >= INTERVAL
    }

    pub fn queue(self) -> Micros {
        Micros::from(self.queue_ms) * 1_000
    }

    /// A second packet that joined the same queue would arrive little sooner than if it had waited.
    /// Waiting longer than that slows writes and their readers, which pays only while requests are shed.
    pub(super) fn pace(self) -> Micros {
        if self.shed_percent() > 0 {
            return LONGEST_PACE;
        }
        let full = self.queue().clamp(TARGET, LONGEST_PACE);
        full * Micros::from(self.busy_percent()) / Micros::from(Condition::FULL)
    }

    pub fn welcome(self, Draw(draw): Draw) -> Welcome {
        match (self.busy_percent() > draw, self.shed_percent() > draw) {
            (false, _) => Welcome::Gladly,
            (true, false) => Welcome::IfNeedBe,
            (true, true) => Welcome::Not,
        }
    }
}

impl Draw {
    pub fn of(random: u64) -> Draw {
        Draw((random % u64::from(Condition::FULL)) as u8)
    }

    /// Rotations are shed last: none until a third of the reads are.
    pub fn for_a_write(self) -> Draw {
        Draw(self.0 + (Condition::FULL - self.0) / 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::timing::DEADLINE;

    /// A client that is as far away adds two round trips to a write's three, of which only those are paced.
    #[test]
    fn a_delay_that_sheds_nothing_leaves_a_distant_write_its_time() {
        let slowed = Condition { pressure: Condition::FULL, is_away: false, queue_ms: 100 };
        assert!(5 * 240_000 + 6 * slowed.pace() < DEADLINE);
        assert_eq!(Condition { pressure: Condition::FULL + 1, ..slowed }.pace(), LONGEST_PACE);
    }

    #[test]
    fn only_a_large_crowds_reads_are_refused_and_only_by_a_node_that_cannot_wait_for_its_advice_to_work()
     {
        let refuses = |clients, pressure, queue_ms, operation: &Operation| {
            let advice = Advice::from_iter([(0, Condition { pressure, is_away: false, queue_ms })]);
            advice.for_a_crowd_of(clients).refuses(0, operation)
        };
        let read = &Operation::Read { key: crate::Key::new(b"key") };
        assert!(refuses(4_000, 180, 30, read));
        assert!(
            !refuses(1_000, 180, 30, read)
                && !refuses(4_000, 140, 30, read)
                && !refuses(4_000, 180, 20, read)
        );
        assert!(!refuses(4_000, 180, 30, &Operation::write(b"key", 1, None)));
    }

    #[test]
    fn links_save_all_the_packets_they_can_once_any_request_is_shed() {
        let pace = |pressure| Condition { pressure, ..Condition::default() }.pace();
        assert_eq!(pace(Condition::FULL + 1), pace(2 * Condition::FULL));
    }
}
