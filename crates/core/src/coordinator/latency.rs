//! Which replicas to ask first, and how long to wait for them. Nothing here bears on safety.

use smallvec::SmallVec;

use crate::time::is_due;
use crate::{Micros, NodeId, RoundId, Settings, ShardId};

/// A peer that has owed a reply for this long is taken to be dead or frozen.
const SILENCE: Micros = 200_000;
/// How often a peer that reads avoid is timed again.
const PROBE_INTERVAL: Micros = 200_000;
/// How long a replica that has said it is not serving is left alone.
const REFUSAL_MEMORY: Micros = 150_000;
/// A peer is as good as the fastest if it is within half as much again, plus this.
const TOLERANCE: Micros = 300;
const SHORTEST_HEDGE: Micros = 1_000;
const LONGEST_HEDGE: Micros = 50_000;

#[derive(Clone)]
pub(super) struct Latencies {
    peers: Vec<Peer>,
    /// For each seat of each shard, until when it is avoided.
    refusing_until: Vec<Micros>,
    seats: usize,
}

#[derive(Clone, Default)]
struct Peer {
    smoothed: Micros,
    /// One request at a time is timed.
    timing: Option<RoundId>,
    timed_at: Micros,
    heard_at: Micros,
    /// Its link has failed since its last reply.
    is_cut_off: bool,
    silent: bool,
}

impl Peer {
    /// A reply counts from when it is overdue, so that only a frozen peer's first reads must hedge.
    /// Leaving any sooner would scatter reads over cold peers at every hiccup.
    fn estimate(&self, now: Micros) -> Micros {
        let owed = self.timing.map_or(0, |_| now.saturating_sub(self.timed_at));
        let overdue = if owed >= self.hedge() { owed } else { 0 };
        if self.silent { SILENCE } else { self.smoothed.max(overdue).min(SILENCE) }
    }

    fn hedge(&self) -> Micros {
        (self.smoothed * 4).clamp(SHORTEST_HEDGE, LONGEST_HEDGE)
    }
}

impl Latencies {
    pub fn new(settings: &Settings) -> Latencies {
        let nodes =
            settings.placement.iter().flatten().max().map_or(0, |&last| usize::from(last) + 1);
        let seats = settings.quorums.replicas();
        let refusing_until = vec![0; settings.placement.len() * seats];
        Latencies { peers: vec![Peer::default(); nodes], refusing_until, seats }
    }

    pub fn on_request(&mut self, node: NodeId, round: RoundId, now: Micros) {
        let peer = &mut self.peers[usize::from(node)];
        let is_lost = peer.timing.is_some() && now.abs_diff(peer.timed_at) >= SILENCE;
        if peer.timing.is_none() || is_lost {
            *peer = Peer {
                timing: Some(round),
                timed_at: now,
                silent: peer.silent || is_lost,
                ..*peer
            };
        }
    }

    pub fn on_reply(&mut self, node: NodeId, round: RoundId, now: Micros) {
        let Some(peer) = self.peers.get_mut(usize::from(node)) else { return };
        (peer.is_cut_off, peer.heard_at) = (false, now);
        if std::mem::take(&mut peer.silent) && peer.timing != Some(round) {
            peer.timing = None;
        }
        if peer.timing.take_if(|timed| *timed == round).is_some() {
            let sample = now.saturating_sub(peer.timed_at).min(SILENCE);
            // Quick to forgive, since a peer that is avoided is seldom timed.
            let weight = if sample < peer.smoothed { 2 } else { 16 };
            peer.smoothed = (peer.smoothed * (weight - 1) + sample) / weight;
        }
    }

    pub fn on_refusal(&mut self, shard: ShardId, seat: usize, now: Micros) {
        self.refusing_until[usize::from(shard) * self.seats + seat] =
            now.saturating_add(REFUSAL_MEMORY);
    }

    pub fn on_unreachable(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(usize::from(node)) {
            (peer.silent, peer.is_cut_off) = (true, true);
        }
    }

    /// The replicas, best first. Among those that are fast enough the order is fixed, starting
    /// from `me`, so that a node's reads travel to the same peer and share packets.
    pub fn rank(
        &self,
        shard: ShardId,
        replicas: &[NodeId],
        me: NodeId,
        now: Micros,
    ) -> SmallVec<[(Micros, NodeId); 8]> {
        let first = replicas
            .iter()
            .position(|&node| node == me)
            .unwrap_or(usize::from(me) % replicas.len());
        let seats = (first..replicas.len()).chain(0..first);
        let mut ranked: SmallVec<[_; 8]> = seats
            .map(|seat| (self.estimate(shard, seat, replicas[seat], now), replicas[seat]))
            .collect();
        let fastest =
            ranked.iter().filter(|&&(_, node)| node != me).map(|&(estimate, _)| estimate).min();
        let good = (fastest.unwrap_or(0) * 3 / 2 + TOLERANCE).min(SILENCE - 1);
        ranked.sort_by_key(
            |&(estimate, node)| {
                if node == me && estimate < SILENCE { 0 } else { estimate.max(good) }
            },
        );
        ranked
    }

    pub fn is_due_for_probe(&self, node: NodeId, now: Micros) -> bool {
        now.abs_diff(self.peers[usize::from(node)].timed_at) >= PROBE_INTERVAL
    }

    /// How long to wait for `node` before asking others.
    pub fn hedge(&self, node: NodeId) -> Micros {
        self.peers[usize::from(node)].hedge()
    }

    /// Whether replies from `node` are still coming in, however old their requests.
    pub fn is_answering(&self, node: NodeId, now: Micros) -> bool {
        let peer = &self.peers[usize::from(node)];
        !peer.is_cut_off && now.abs_diff(peer.heard_at) < peer.hedge()
    }

    /// How many replicas may yet answer. Silence rules none out, since it may be only a stall.
    pub fn possible(&self, shard: ShardId, replicas: &[NodeId], now: Micros) -> usize {
        let may_answer = |&(seat, &node): &(usize, &NodeId)| {
            !self.is_refusing(shard, seat, now) && !self.peers[usize::from(node)].is_cut_off
        };
        replicas.iter().enumerate().filter(may_answer).count()
    }

    fn estimate(&self, shard: ShardId, seat: usize, node: NodeId, now: Micros) -> Micros {
        if self.is_refusing(shard, seat, now) {
            SILENCE
        } else {
            self.peers[usize::from(node)].estimate(now)
        }
    }

    fn is_refusing(&self, shard: ShardId, seat: usize, now: Micros) -> bool {
        !is_due(self.refusing_until[usize::from(shard) * self.seats + seat], REFUSAL_MEMORY, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Quorums;
    use crate::unique::Unique;

    #[test]
    fn only_a_failed_link_or_a_refusal_rules_a_replica_out() {
        let (replicas, slow) = ([0, 1, 2], 0);
        let settings = Settings::new(Quorums::new(3, 2).unwrap(), vec![replicas.into()], [0; 32]);
        let (mut latencies, mut unique) = (Latencies::new(&settings), Unique::new(1));
        let (old, new) = (unique.draw(), unique.draw());
        replicas.iter().for_each(|&node| latencies.on_request(node, new, 0));
        latencies.on_reply(slow, old, SILENCE);
        assert_eq!(latencies.possible(0, &replicas, 2 * SILENCE), 3);
        latencies.on_unreachable(slow);
        assert_eq!(latencies.possible(0, &replicas, 2 * SILENCE), 2);
        latencies.on_refusal(0, 1, 2 * SILENCE);
        assert_eq!(latencies.possible(0, &replicas, 2 * SILENCE), 1);
        latencies.on_reply(slow, new, 3 * SILENCE);
        assert_eq!(latencies.possible(0, &replicas, 3 * SILENCE), 3);
    }
}
