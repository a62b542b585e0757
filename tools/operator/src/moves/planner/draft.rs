//! A placement that is being worked on, with each node's share of it.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{NodeId, Side};

use super::flaws::Standard;
use super::{Request, Scope};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seats {
    pub replicas: Vec<NodeId>,
    pub notaries: Vec<NodeId>,
}

/// The things of which nodes should have even shares.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Replica,
    Notary,
    /// The replica that the slot map sends clients to.
    First,
}

pub const ROLES: [Role; 3] = [Role::Replica, Role::Notary, Role::First];

/// What it takes to reach some seats from where the shard is. Less is better.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Effort {
    pub new_on_full_nodes: usize,
    /// Each takes a further move.
    changes_of_kind: usize,
    new_replicas: usize,
    new_notaries: usize,
}

pub struct Draft<'a> {
    pub request: &'a Request<'a>,
    pub standard: Standard<'a>,
    shards: Vec<Seats>,
    /// By node and then by role.
    held: Vec<[BTreeSet<usize>; 3]>,
    /// By node, how many shards it shares with each other node.
    shared: Vec<BTreeMap<NodeId, isize>>,
}

impl Seats {
    pub fn of(side: &Side) -> Seats {
        Seats { replicas: side.replicas().into(), notaries: side.notaries().into() }
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().chain(&self.notaries).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.members().any(|member| member == node)
    }

    /// Puts `new` in the seat of `old`, which takes the seat that `new` had, if any.
    pub fn exchanging(&self, old: NodeId, new: NodeId) -> Seats {
        let exchange = |&node: &NodeId| match node {
            _ if node == old => new,
            _ if node == new => old,
            _ => node,
        };
        Seats {
            replicas: self.replicas.iter().map(exchange).collect(),
            notaries: self.notaries.iter().map(exchange).collect(),
        }
    }

    pub fn changes_of_kind(&self, from: &Side) -> usize {
        let promoted = self.replicas.iter().filter(|node| from.notaries().contains(node));
        let demoted = self.notaries.iter().filter(|node| from.replicas().contains(node));
        promoted.chain(demoted).count()
    }

    fn with_role(&self, role: Role) -> &[NodeId] {
        match role {
            Role::Replica => &self.replicas,
            Role::Notary => &self.notaries,
            Role::First => &self.replicas[..1],
        }
    }
}

impl<'a> Draft<'a> {
    pub fn new(request: &'a Request<'a>) -> Draft<'a> {
        let mut draft = Draft {
            request,
            standard: Standard::new(request),
            shards: request.sides.iter().map(Seats::of).collect(),
            held: vec![Default::default(); request.sites.len()],
            shared: vec![BTreeMap::new(); request.sites.len()],
        };
        for shard in request.shards() {
            draft.shards[shard].notaries.truncate(request.notaries_for(shard));
            draft.count(shard, 1);
        }
        draft
    }

    pub fn seats(&self, shard: usize) -> &Seats {
        &self.shards[shard]
    }

    pub fn set(&mut self, shard: usize, seats: Seats) {
        self.count(shard, -1);
        self.shards[shard] = seats;
        self.count(shard, 1);
    }

    pub fn held(&self, node: NodeId, role: Role) -> &BTreeSet<usize> {
        &self.held[usize::from(node)][role as usize]
    }

    pub fn load(&self, node: NodeId, role: Role) -> usize {
        self.held(node, role).len()
    }

    /// The nodes that may have this role, from the least loaded up.
    pub fn by_load(&self, role: Role) -> Vec<NodeId> {
        let is_able = |&node: &NodeId| role == Role::Notary || !self.request.site(node).notary_only;
        let mut nodes: Vec<_> = self.request.staying().filter(is_able).collect();
        nodes.sort_by_key(|&node| self.load(node, role));
        nodes
    }

    pub fn effort(&self, shard: usize, seats: &Seats) -> Effort {
        let from = &self.request.sides[shard];
        let new = |all: &[NodeId], old: &[NodeId]| all.iter().filter(|n| !old.contains(n)).count();
        let new_on_full = |all: &[NodeId], old: &[NodeId]| {
            all.iter().filter(|&&n| self.request.site(n).is_full && !old.contains(&n)).count()
        };
        Effort {
            new_on_full_nodes: new_on_full(&seats.replicas, from.replicas())
                + new_on_full(&seats.notaries, from.notaries()),
            changes_of_kind: seats.changes_of_kind(from),
            new_replicas: new(&seats.replicas, from.replicas()),
            new_notaries: new(&seats.notaries, from.notaries()),
        }
    }

    pub fn is_moving(&self, shard: usize) -> bool {
        !self.seats(shard).members().eq(self.request.sides[shard].members().iter().copied())
    }

    /// Whether the scope allows the node to be relieved of this role merely to even out shares.
    pub fn may_relieve(&self, shard: usize, node: NodeId, role: Role) -> bool {
        let is_newcomer = || !self.request.sides[shard].members().contains(&node);
        self.request.scope == Scope::Everything
            || if role == Role::First { self.is_moving(shard) } else { is_newcomer() }
    }

    /// With how many of these members the node shares no shard yet.
    pub fn strangers(&self, node: NodeId, seats: &Seats) -> usize {
        let shared = &self.shared[usize::from(node)];
        seats.members().filter(|other| shared.get(other).is_none_or(|&count| count == 0)).count()
    }

    fn count(&mut self, shard: usize, change: isize) {
        let seats = &self.shards[shard];
        for role in ROLES {
            for &node in seats.with_role(role) {
                let held = &mut self.held[usize::from(node)][role as usize];
                _ = if change > 0 { held.insert(shard) } else { held.remove(&shard) };
            }
        }
        for node in seats.members() {
            let shared = &mut self.shared[usize::from(node)];
            seats.members().for_each(|other| *shared.entry(other).or_default() += change);
        }
    }
}
