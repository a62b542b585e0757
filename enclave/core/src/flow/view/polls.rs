//! Which peers a node asks for their status at each tick.
//!
//! It asks those that it shares a shard with, those that a fault concerns, and a few others in turn. So the
//! cost at rest does not grow with the cluster. A node with news for everyone polls them all, and they poll back.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Membership, NodeId};

/// How many of the other peers have their turn at each tick.
const TURNS_PER_TICK: usize = 4;

#[derive(Default)]
pub struct Polls {
    me: NodeId,
    /// In rising order.
    peers: Vec<NodeId>,
    /// For each node, those that it shares a shard with, itself among them.
    neighbours: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// Those that have announced news while they owed an answer, which may lack it.
    with_news: BTreeSet<NodeId>,
    turn: usize,
}

impl Polls {
    /// Takes up a manifest's nodes and memberships. `peers` is in rising order.
    pub fn adopt(&mut self, me: NodeId, peers: Vec<NodeId>, memberships: &[Membership]) {
        self.neighbours.clear();
        for alike in memberships.chunk_by(|one, next| one.members() == next.members()) {
            let members = alike[0].members();
            members.iter().for_each(|&it| self.neighbours.entry(it).or_default().extend(members));
        }
        (self.me, self.peers) = (me, peers);
    }

    pub fn peers(&self) -> &[NodeId] {
        &self.peers
    }

    pub fn is_peer(&self, node: NodeId) -> bool {
        self.peers.binary_search(&node).is_ok()
    }

    /// The peers that share a shard with this node or with one of `others`.
    pub fn neighbours(&self, others: impl IntoIterator<Item = NodeId>) -> BTreeSet<NodeId> {
        let sets = others.into_iter().chain([self.me]).filter_map(|it| self.neighbours.get(&it));
        sets.flatten().copied().filter(|&node| self.is_peer(node)).collect()
    }

    /// An `absent` peer's neighbours can say whether they hear it, and can make the writes that need it.
    /// A peer `is_settled` if its status is at hand and it owes no answer.
    pub fn due(
        &mut self,
        absent: impl IntoIterator<Item = NodeId>,
        is_settled: impl Fn(NodeId) -> bool,
    ) -> BTreeSet<NodeId> {
        let mut due = self.neighbours(absent);
        due.extend(self.peers.iter().filter(|&&peer| !is_settled(peer)));
        self.turn += TURNS_PER_TICK;
        let first = (usize::from(self.me) + self.turn) % self.peers.len().max(1);
        due.extend(self.peers.iter().cycle().skip(first).take(TURNS_PER_TICK));
        due
    }

    /// The peer has answered, or the link has failed by which it would. Returns whether it has news to ask for.
    pub fn on_ended(&mut self, peer: NodeId) -> bool {
        self.with_news.remove(&peer)
    }

    /// The peer is asked for it once it has answered.
    pub fn on_news(&mut self, peer: NodeId) {
        self.with_news.insert(peer);
    }
}
