//! Where a client had best send each shard's requests. Any node serves any shard, so none of this bears on safety.
//!
//! Neighbouring shards mostly have the same route, so their size follows the number of nodes and not that of the shards.

use std::ops::Index;
use std::sync::Arc;

use crate::{CellId, Membership, NodeId, RackId, ShardId};

/// What a client is told of a shard's membership.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    /// It rises whenever the nodes change.
    pub edition: u64,
    /// Never empty. Writes go to the first that is up, so that those of a register meet at one node.
    pub replicas: Vec<Seat>,
    /// Its notaries, and the nodes that it is moving to or from.
    pub others: Vec<Seat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seat {
    pub node: NodeId,
    pub rack: RackId,
    pub cell: CellId,
}

impl Route {
    pub fn of(membership: &Membership, cell_of: impl Fn(NodeId) -> CellId) -> Route {
        let sides = || [membership.side()].into_iter().chain(membership.moving().map(|it| it.1));
        let seat = |&node: &NodeId| {
            let rack = sides().find_map(|side| side.rack(node)).unwrap_or_default();
            Seat { node, rack, cell: cell_of(node) }
        };
        let replicas = membership.replicas();
        let others = membership.members().iter().filter(|node| !replicas.contains(node));
        Route {
            edition: membership.number(),
            replicas: replicas.iter().map(seat).collect(),
            others: others.map(seat).collect(),
        }
    }

    pub fn seats(&self) -> impl Iterator<Item = &Seat> + Clone {
        self.replicas.iter().chain(&self.others)
    }

    pub fn replicas(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().map(|seat| seat.node)
    }

    pub fn is_replica(&self, node: NodeId) -> bool {
        self.replicas().any(|it| it == node)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.seats().any(|seat| seat.node == node)
    }
}

/// In a cluster of one cell.
impl From<&Membership> for Route {
    fn from(membership: &Membership) -> Route {
        Route::of(membership, |_| 0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routes {
    /// Each run of shards that have one route, by its last shard.
    runs: Arc<[(ShardId, Route)]>,
}

impl Routes {
    /// `None` unless the runs are in order.
    pub fn of_runs(runs: Vec<(ShardId, Route)>) -> Option<Routes> {
        runs.is_sorted_by(|one, next| one.0 < next.0).then(|| Routes { runs: runs.into() })
    }

    pub fn by_last_shard(&self) -> &[(ShardId, Route)] {
        &self.runs
    }

    /// The number of shards.
    pub fn len(&self) -> usize {
        self.runs.last().map_or(0, |&(last, _)| usize::from(last) + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn get(&self, shard: ShardId) -> Option<&Route> {
        let run = self.runs.partition_point(|&(last, _)| last < shard);
        self.runs.get(run).map(|(_, route)| route)
    }

    /// One for each shard.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &Route)> {
        (0..=ShardId::MAX).map_while(|shard| Some((shard, self.get(shard)?)))
    }

    /// One for each run of shards.
    pub fn runs(&self) -> impl Iterator<Item = &Route> + Clone {
        self.runs.iter().map(|(_, route)| route)
    }
}

impl Index<ShardId> for Routes {
    type Output = Route;

    fn index(&self, shard: ShardId) -> &Route {
        self.get(shard).expect("the shard exists")
    }
}

impl<'a> FromIterator<&'a Route> for Routes {
    fn from_iter<I: IntoIterator<Item = &'a Route>>(routes: I) -> Routes {
        let mut runs: Vec<(ShardId, Route)> = Vec::new();
        for (shard, route) in (0..=ShardId::MAX).zip(routes) {
            match runs.last_mut() {
                Some((last, same)) if same == route => *last = shard,
                _ => runs.push((shard, route.clone())),
            }
        }
        Routes { runs: runs.into() }
    }
}

/// In a cluster of one cell.
impl From<Vec<Membership>> for Routes {
    fn from(memberships: Vec<Membership>) -> Routes {
        Vec::from_iter(memberships.iter().map(Route::from)).iter().collect()
    }
}
