//! What a client has seen of each node: whom to ask, and how long to wait. Nothing here bears on
//! safety.
//!
//! The clock cannot tell a dead node from a congested network, where asking more nodes does harm. So
//! a node is judged beside the others: it is late or silent only if they have done much better.

use std::collections::VecDeque;

use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::LONGEST_WAIT;
use crate::time::is_due;
use crate::{Micros, NodeId, RackId};

/// No node is taken to be dead until it has owed a reply for this long, and has sent nothing.
const SHORTEST_SILENCE: Micros = 100_000;
/// A long wait that did end in a reply is forgotten by one part in this many with each later reply.
const SILENCE_MEMORY: u64 = 128;
/// A node that falls silent this soon after it ended a silence is probably busy, and serving its
/// clients by turns.
const RELAPSE: Micros = 1_000_000;
/// How long a node is asked last after it has refused a request, or been slow to coordinate one.
const AVOIDANCE: Micros = 1_000_000;
/// How long it may take to open a connection again, once it has closed.
const RECONNECTION: Micros = 250_000;
/// A node that this many peeks have passed over is tried again, since it may be faster now.
const PEEKS_BEFORE_RETRIAL: u64 = 1_024;

/// A node whose reply took this long has a queue.
const QUEUED: Micros = 400_000;
/// It may then owe only as many peeks as it can answer in this time. A longer queue would end in
/// replies that come after their reads have given up, and the node would work for nothing.
const LONGEST_QUEUE: Micros = 800_000;
/// A client with so few is not the cause of the queue, and the node may only have stalled.
const SMALLEST_WINDOW: usize = 128;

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
    /// Of the peeks that have been answered, when the newest was sent and how long it took.
    newest: Option<(Micros, Micros)>,
    /// Twice the longest recent silence of a node that turned out to be alive. So each node that is
    /// wrongly taken for dead makes the next mistake harder.
    tolerated_silence: Micros,
    /// A rack that may be down, and until when it is asked last.
    doubted: Option<(RackId, Micros)>,
    /// When a connection last closed.
    disconnected_at: Option<Micros>,
    peeks: u64,
    random: u64,
}

#[derive(Clone, Default)]
struct Node {
    is_connected: bool,
    /// As of its last peek.
    rack: Option<RackId>,
    /// A running mean. It is 0 until the first reply.
    round_trip: Micros,
    /// Oldest first.
    owed: VecDeque<Owed>,
    /// The most peeks that it should owe, while it has a queue.
    window: Option<usize>,
    heard_at: Micros,
    /// When it last ended a silence, and how long that had been.
    woke_at: Micros,
    last_silence: Micros,
    avoided_until: Micros,
    /// The same, counting only refusals and failures.
    refusing_until: Micros,
    /// The count of all peeks when this node was last sent one.
    last_peek: u64,
}

/// An unanswered peek.
#[derive(Clone, Copy)]
struct Owed {
    sent_at: Micros,
    /// How many the node owed already.
    ahead: usize,
}

impl Nodes {
    pub fn new(entropy: u64) -> Nodes {
        Nodes {
            all: Vec::new(),
            margin: FIRST_MARGIN,
            newest: None,
            tolerated_silence: 0,
            doubted: None,
            disconnected_at: None,
            peeks: 0,
            random: entropy,
        }
    }

    pub fn on_connected(&mut self, node: NodeId) {
        let index = usize::from(node);
        self.all.resize(self.all.len().max(index + 1), Node::default());
        self.all[index] = Node { is_connected: true, ..Node::default() };
    }

    pub fn on_disconnected(&mut self, node: NodeId, now: Micros) {
        self.all.get_mut(usize::from(node)).map(std::mem::take);
        self.disconnected_at = Some(now);
    }

    /// Whether a connection has closed so recently that it may be about to open again.
    pub fn may_be_reconnecting(&self, now: Micros) -> bool {
        self.disconnected_at.is_some_and(|at| now.abs_diff(at) < RECONNECTION)
    }

    pub fn on_peek(&mut self, node: NodeId, rack: Option<RackId>, now: Micros) {
        self.peeks += 1;
        let node = &mut self.all[usize::from(node)];
        if self.peeks - std::mem::replace(&mut node.last_peek, self.peeks) > PEEKS_BEFORE_RETRIAL {
            node.round_trip /= 2;
        }
        node.owed.push_back(Owed { sent_at: now, ahead: node.owed.len() });
        node.rack = rack;
    }

    pub fn on_peeked(&mut self, id: NodeId, now: Micros) {
        let silence = self.silence(id, now);
        let node = &mut self.all[usize::from(id)];
        let Some(Owed { sent_at, ahead }) = node.owed.pop_front() else { return };
        node.heard_at = now;
        let waited = now.abs_diff(sent_at);
        self.doubted.take_if(|(rack, _)| node.rack == Some(*rack));
        // A quiet client would take minutes to steer its way down to a fast network's margin.
        if self.newest.is_none() {
            self.margin = (waited as f32).clamp(NARROWEST_MARGIN, FIRST_MARGIN);
        }
        if self.newest.is_none_or(|(newest, _)| newest < sent_at) {
            self.newest = Some((sent_at, waited));
        }
        // Replies that were under way together tell much the same story, so they share its weight.
        // Otherwise a busy client would follow every ripple, and be surprised by the next.
        let together = node.owed.len() as u64 + 1;
        self.tolerated_silence -= self.tolerated_silence / (SILENCE_MEMORY * together);
        self.tolerated_silence = self.tolerated_silence.max(2 * silence.min(LONGEST_WAIT));
        // What a frozen node answers on waking says nothing of how long it usually takes.
        if silence >= SHORTEST_SILENCE {
            (node.woke_at, node.last_silence) = (now, silence);
        }
        // A stall is not a queue, so a wait that it explains leaves the window as it is. It must not
        // lift it, because a node that is far behind leaves each of its clients in silence for long.
        let has_stalled = sent_at < node.woke_at && node.last_silence >= QUEUED;
        if !has_stalled || waited.saturating_sub(node.last_silence) >= QUEUED {
            node.window = (waited >= QUEUED)
                .then(|| SMALLEST_WINDOW.max((ahead as u64 * LONGEST_QUEUE / waited) as usize));
        }
        if sent_at < node.woke_at {
            return;
        }
        // With no mean to be late by, a first reply says nothing about the margin.
        if node.round_trip == 0 {
            node.round_trip = waited;
            return;
        }
        let patience = node.round_trip + self.margin as Micros;
        let took = waited.min(2 * patience);
        let weight = 8 * together;
        node.round_trip = ((weight - 1) * node.round_trip + took + weight / 2) / weight;
        let step = if took > patience { 1.0 - LATE_SHARE } else { -LATE_SHARE };
        let margin = self.margin * (1.0 + step * MARGIN_STEP / together as f32);
        self.margin = margin.clamp(NARROWEST_MARGIN, SHORTEST_SILENCE as f32);
    }

    /// A peek that left at `sent_at` has been hedged. A quiet client would otherwise find the nodes
    /// of a dead zone one by one, and most of its reads would be hedged until it had.
    pub fn doubt_rack_of(&mut self, node: NodeId, sent_at: Micros, now: Micros) {
        let rack = self.all[usize::from(node)].rack;
        if !self.all.iter().any(|node| node.rack == rack && node.heard_at > sent_at) {
            self.doubted = rack.map(|rack| (rack, now.saturating_add(AVOIDANCE)));
        }
    }

    pub fn doubted_rack(&self, now: Micros) -> Option<RackId> {
        self.doubted.filter(|&(_, until)| !is_due(until, AVOIDANCE, now)).map(|(rack, _)| rack)
    }

    pub fn avoid(&mut self, node: NodeId, now: Micros) {
        self.all[usize::from(node)].avoided_until = now.saturating_add(AVOIDANCE);
    }

    pub fn on_refusal(&mut self, node: NodeId, now: Micros) {
        self.avoid(node, now);
        self.all[usize::from(node)].refusing_until = now.saturating_add(AVOIDANCE);
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.all.get(usize::from(node)).is_some_and(|node| node.is_connected)
    }

    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        (0..self.all.len() as NodeId).filter(|&node| self.is_connected(node))
    }

    /// How long after a peek this node's reply is late. A quiet client's means take minutes to
    /// follow a network that has slowed, but its newest reply shows that at once.
    pub fn patience(&self, node: NodeId) -> Micros {
        let usual = self.all[usize::from(node)].round_trip + self.margin as Micros;
        usual.max(self.newest.map_or(0, |(_, took)| took.saturating_add(took / 2)))
    }

    /// For how long this node has owed a reply and sent none.
    pub fn silence(&self, node: NodeId, now: Micros) -> Micros {
        let Some(node) = self.all.get(usize::from(node)) else { return 0 };
        node.owed.front().map_or(0, |it| now.abs_diff(it.sent_at.max(node.heard_at)))
    }

    /// Taken to be dead: it has sent nothing for long, though another node has answered a peek that
    /// left no earlier than its own.
    pub fn is_silent(&self, id: NodeId, now: Micros) -> bool {
        let silence = self.silence(id, now);
        if silence < self.tolerated_silence.max(SHORTEST_SILENCE) {
            return false;
        }
        // The replies of many idle nodes soon wear `tolerated_silence` down, so the few that hold a
        // hot shard are also judged by their own past.
        let node = &self.all[usize::from(id)];
        let is_relapse = now.abs_diff(node.woke_at) < silence.saturating_add(RELAPSE);
        // If it has died after all, its reads must be left time to ask another.
        let excused = node.last_silence.saturating_mul(2).min(LONGEST_WAIT / 2);
        !(is_relapse && silence < excused) && self.is_overtaken(node.owed[0].sent_at)
    }

    pub fn tolerated_silence(&self) -> Micros {
        self.tolerated_silence
    }

    /// Whether a peek that left at this time or later has been answered.
    pub fn is_overtaken(&self, sent_at: Micros) -> bool {
        self.newest.is_some_and(|(newest, _)| sent_at <= newest)
    }

    /// Connected, not silent, and has refused nothing lately.
    pub fn is_promising(&self, id: NodeId, now: Micros) -> bool {
        self.is_connected(id) && !self.is_silent(id, now) && !self.is_avoided(id, now)
    }

    fn is_avoided(&self, id: NodeId, now: Micros) -> bool {
        !is_due(self.all[usize::from(id)].avoided_until, AVOIDANCE, now)
    }

    pub fn is_late(&self, id: NodeId, now: Micros) -> bool {
        let node = &self.all[usize::from(id)];
        let owed_since = node.owed.front().map(|it| it.sent_at.max(node.woke_at));
        owed_since.is_some_and(|since| now.abs_diff(since) > self.patience(id))
    }

    /// Whether it is alive, but owes as much as it can answer in good time.
    pub fn is_full(&self, id: NodeId, now: Micros) -> bool {
        let Some(node) = self.all.get(usize::from(id)) else { return false };
        node.window.is_some_and(|window| node.owed.len() >= window) && !self.is_silent(id, now)
    }

    /// Lower is better: 0 if all is well with the node, and highest if it seems to be dead.
    pub fn suspicion(&self, id: NodeId, now: Micros) -> u8 {
        match self.is_late(id, now) {
            true if self.is_silent(id, now) => 4,
            _ if self.is_full(id, now) => 3,
            true => 2,
            false => u8::from(self.is_avoided(id, now)),
        }
    }

    /// Lower is better here too, but a refusal is worse than any slowness. A refused peek costs one
    /// round trip, whereas a node that is cut off from its peers refuses every copy of a write.
    pub fn suspicion_as_coordinator(&self, id: NodeId, now: Micros) -> impl Ord + use<> {
        let has_refused = !is_due(self.all[usize::from(id)].refusing_until, AVOIDANCE, now);
        (self.is_silent(id, now), has_refused, self.is_avoided(id, now), self.is_late(id, now))
    }

    /// Those of `candidates` that are connected, best first. Chance spreads the load among those
    /// that are within a factor of two of each other, and gives the faster ones more of it.
    pub fn rank(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        is_doubtful: impl Fn(NodeId) -> bool,
        now: Micros,
    ) -> SmallVec<[NodeId; 8]> {
        let mut scored = SmallVec::<[_; 8]>::new();
        for id in candidates {
            let chance = xxh3_64_with_seed(&id.to_le_bytes(), self.random) >> 56;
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

    /// Until this is called each node keeps its luck. So reads that leave together choose the same
    /// nodes, and share their packets.
    pub fn draw_again(&mut self) {
        self.random = xxh3_64(&self.random.to_le_bytes());
    }
}
