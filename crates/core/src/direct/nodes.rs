//! What a client has seen of each node: whom to ask, and how long to wait. Nothing here bears on
//! safety.

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::time::is_due;
use crate::{Micros, NodeId};

/// A node that has owed a reply for this long, and has sent nothing, is taken to be dead.
const SILENCE: Micros = 100_000;
/// How long a node is asked last after it has refused or failed a request.
const AVOIDANCE: Micros = 1_000_000;
/// A node that this many peeks have passed over is tried again, since it may be faster now.
const PEEKS_BEFORE_RETRIAL: u64 = 1_024;

/// The margin is steered so that this share of replies are late. That is about the share of
/// requests that are hedged when all is well.
const LATE_SHARE: f32 = 0.02;
const MARGIN_STEP: f32 = 1.0 / 16.0;
const FIRST_MARGIN: f32 = 3_000.0;
const NARROWEST_MARGIN: f32 = 300.0;

#[derive(Clone)]
pub(super) struct Nodes {
    /// Indexed by node.
    all: Vec<Node>,
    /// How much longer than usual a node may take before its reply is late, in microseconds.
    margin: f32,
    peeks: u64,
    random: u64,
}

#[derive(Clone, Default)]
struct Node {
    is_connected: bool,
    /// A running mean. It is 0 until the first reply.
    round_trip: Micros,
    /// When each unanswered peek was sent, oldest first.
    owed: VecDeque<Micros>,
    heard_at: Micros,
    avoided_until: Micros,
    /// The count of all peeks when this node was last sent one.
    last_peek: u64,
}

impl Nodes {
    pub fn new(entropy: u64) -> Nodes {
        Nodes { all: Vec::new(), margin: FIRST_MARGIN, peeks: 0, random: entropy | 1 }
    }

    pub fn set_connected(&mut self, node: NodeId, is_connected: bool) {
        let index = usize::from(node);
        self.all.resize(self.all.len().max(index + 1), Node::default());
        self.all[index] = Node { is_connected, ..Node::default() };
    }

    pub fn on_peek(&mut self, node: NodeId, now: Micros) {
        self.peeks += 1;
        let node = &mut self.all[usize::from(node)];
        if self.peeks - std::mem::replace(&mut node.last_peek, self.peeks) > PEEKS_BEFORE_RETRIAL {
            node.round_trip /= 2;
        }
        node.owed.push_back(now);
    }

    pub fn on_peeked(&mut self, id: NodeId, now: Micros) {
        let patience = self.patience(id);
        let node = &mut self.all[usize::from(id)];
        let Some(sent_at) = node.owed.pop_front() else { return };
        let was_silent = now.abs_diff(sent_at.max(node.heard_at)) >= SILENCE;
        node.heard_at = now;
        // What a frozen node answers on waking says nothing of how long to wait for the others.
        if was_silent {
            node.owed.iter_mut().for_each(|sent_at| *sent_at = now);
            return;
        }
        // Replies that were under way together tell much the same story, so they share its weight.
        // Otherwise a busy client would follow every ripple, and be surprised by the next.
        let together = node.owed.len() as u64 + 1;
        let took = now.abs_diff(sent_at).min(2 * patience);
        let weight = if node.round_trip == 0 { 1 } else { 8 * together };
        node.round_trip = ((weight - 1) * node.round_trip + took + weight / 2) / weight;
        let step = if took > patience { 1.0 - LATE_SHARE } else { -LATE_SHARE };
        let margin = self.margin * (1.0 + step * MARGIN_STEP / together as f32);
        self.margin = margin.clamp(NARROWEST_MARGIN, SILENCE as f32);
    }

    pub fn avoid(&mut self, node: NodeId, now: Micros) {
        self.all[usize::from(node)].avoided_until = now.saturating_add(AVOIDANCE);
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.all.get(usize::from(node)).is_some_and(|node| node.is_connected)
    }

    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        (0..self.all.len() as NodeId).filter(|&node| self.is_connected(node))
    }

    /// How long after a peek this node's reply is late.
    pub fn patience(&self, node: NodeId) -> Micros {
        self.all[usize::from(node)].round_trip + self.margin as Micros
    }

    /// For how long this node has owed a reply and sent none.
    pub fn silence(&self, node: NodeId, now: Micros) -> Micros {
        let Some(node) = self.all.get(usize::from(node)) else { return 0 };
        node.owed.front().map_or(0, |&sent_at| now.abs_diff(sent_at.max(node.heard_at)))
    }

    pub fn is_silent(&self, node: NodeId, now: Micros) -> bool {
        self.silence(node, now) >= SILENCE
    }

    /// Connected, not silent, and has refused nothing lately.
    pub fn is_promising(&self, id: NodeId, now: Micros) -> bool {
        self.is_connected(id)
            && !self.is_silent(id, now)
            && is_due(self.all[usize::from(id)].avoided_until, AVOIDANCE, now)
    }

    pub fn is_late(&self, node: NodeId, now: Micros) -> bool {
        let oldest = self.all[usize::from(node)].owed.front();
        oldest.is_some_and(|&sent_at| now.abs_diff(sent_at) > self.patience(node))
    }

    /// Lower is better: 0 if all is well with the node, and highest if it seems to be dead.
    pub fn suspicion(&self, id: NodeId, now: Micros) -> u8 {
        let node = &self.all[usize::from(id)];
        match self.is_late(id, now) {
            true if self.is_silent(id, now) => 3,
            true => 2,
            false => u8::from(!is_due(node.avoided_until, AVOIDANCE, now)),
        }
    }

    /// Those of `candidates` that are connected, best first. Chance spreads the load among those
    /// that are within a factor of two of each other, and gives the faster ones more of it.
    pub fn rank(
        &mut self,
        candidates: impl Iterator<Item = NodeId>,
        is_doubtful: impl Fn(NodeId) -> bool,
        now: Micros,
    ) -> SmallVec<[NodeId; 8]> {
        let mut scored = SmallVec::<[_; 8]>::new();
        for id in candidates {
            let chance = self.draw();
            let Some(node) = self.all.get(usize::from(id)).filter(|it| it.is_connected) else {
                continue;
            };
            let is_forgotten = self.peeks - node.last_peek > PEEKS_BEFORE_RETRIAL;
            let round_trip = if is_forgotten { 0 } else { node.round_trip };
            let score = (round_trip + 1) * (256 + chance);
            scored.push((self.suspicion(id, now), is_doubtful(id), score, id));
        }
        scored.sort_unstable();
        scored.into_iter().map(|(.., node)| node).collect()
    }

    /// From 0 to 255, by Marsaglia's xorshift.
    fn draw(&mut self) -> u64 {
        self.random ^= self.random << 13;
        self.random ^= self.random >> 7;
        self.random ^= self.random << 17;
        self.random >> 56
    }
}
