//! Which peers a node asks for their status at each tick.
//!
//! It asks those that it shares a shard with, those that a fault concerns, and a few others in turn. So the
//! cost at rest does not grow with the cluster. A node with news for everyone polls them all, and they poll back.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Membership, Micros, NodeId};

/// How many of the other peers have their turn at each tick.
const TURNS_PER_TICK: usize = 4;
/// A peer is unreachable once it has owed an answer for this long.
const TIMEOUT: Micros = 1_100_000;

#[derive(Default)]
pub struct Polls {
    me: NodeId,
    /// In rising order.
    peers: Vec<NodeId>,
    /// For each node, those that it shares a shard with, itself among them.
    neighbours: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// When the oldest poll left that each peer has not answered.
    owed_since: BTreeMap<NodeId, Micros>,
    /// Those that have announced news since, which their answers may lack.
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
        self.owed_since.retain(|peer, _| peers.binary_search(peer).is_ok());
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
    pub fn due(
        &mut self,
        absent: impl IntoIterator<Item = NodeId>,
        has_status: impl Fn(NodeId) -> bool,
    ) -> BTreeSet<NodeId> {
        let mut due = self.neighbours(absent);
        due.extend(self.peers.iter().filter(|&&peer| !has_status(peer)));
        due.extend(self.owed_since.keys());
        self.turn += TURNS_PER_TICK;
        let first = (usize::from(self.me) + self.turn) % self.peers.len().max(1);
        due.extend(self.peers.iter().cycle().skip(first).take(TURNS_PER_TICK));
        due
    }

    pub fn on_sent(&mut self, peer: NodeId, now: Micros) {
        self.owed_since.entry(peer).or_insert(now);
    }

    /// The peer has answered, or the link has failed by which it would. Returns whether it has news to ask for.
    pub fn on_ended(&mut self, peer: NodeId) -> bool {
        self.owed_since.remove(&peer);
        self.with_news.remove(&peer)
    }

    /// Returns whether to ask for it now, and not once the peer has answered.
    pub fn on_news(&mut self, peer: NodeId) -> bool {
        self.with_news.extend(self.is_awaited(peer).then_some(peer));
        !self.is_awaited(peer)
    }

    pub fn is_awaited(&self, peer: NodeId) -> bool {
        self.owed_since.contains_key(&peer)
    }

    pub fn is_overdue(&self, peer: NodeId, now: Micros) -> bool {
        self.owed_since.get(&peer).is_some_and(|&since| now > since + TIMEOUT)
    }
}
