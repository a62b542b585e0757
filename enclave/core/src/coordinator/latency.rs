//! Which members to ask first, and how long to wait for them. Nothing here bears on safety.

use smallvec::SmallVec;

use crate::time::is_due;
use crate::{Membership, Micros, NodeId, RoundId, Settings, ShardId};

/// A peer that has owed a reply for this long is taken to be dead or frozen.
const SILENCE: Micros = 200_000;
/// How often a peer that reads avoid is timed again.
const PROBE_INTERVAL: Micros = 200_000;
/// How long a replica that has said it is not serving is left alone.
const REFUSAL_MEMORY: Micros = 150_000;

/// A peer is as good as the fastest if it is within half as much again, plus this.
const TOLERANCE: Micros = 300;
/// How long a shard's reads go the same way, if nothing is seen to be wrong with it.
const ROUTE_LIFE: Micros = 20_000;
const SHORTEST_HEDGE: Micros = 1_000;
const LONGEST_HEDGE: Micros = 50_000;

/// Whom a read asks, last first, each with whether its reply is needed.
pub(super) type Route = SmallVec<[(NodeId, bool); 4]>;

#[derive(Clone)]
pub(super) struct Latencies {
    /// For each shard, the way that its last read went, and when that was chosen.
    routes: Vec<Option<(Route, Micros)>>,
    peers: Vec<Peer>,
    /// For each shard, the members that have said anything of their part in it.
    seats: Vec<Vec<(NodeId, Seat)>>,
}

/// The last that one member said about one shard.
#[derive(Clone, Copy)]
enum Seat {
    /// It is not serving, and is avoided until this time.
    Refusing(Micros),
    /// It stored a record, when its link had failed this many times.
    Ready(u32),
    /// It has refused a request, so a write should ask first.
    Doubtful,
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
    link_failures: u32,
    /// By its last store reply, for any shard.
    is_at_quota: bool,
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

    /// Neither silent nor overdue.
    fn is_as_usual(&self, now: Micros) -> bool {
        self.estimate(now) == self.smoothed
    }

    fn hedge(&self) -> Micros {
        (self.smoothed * 4).clamp(SHORTEST_HEDGE, LONGEST_HEDGE)
    }
}

impl Latencies {
    pub fn new(settings: &Settings) -> Latencies {
        let seats = vec![Vec::new(); settings.memberships.len()];
        let mut latencies = Latencies { routes: Vec::new(), peers: Vec::new(), seats };
        latencies.on_new_memberships(settings);
        latencies
    }

    pub fn on_new_memberships(&mut self, settings: &Settings) {
        self.routes = vec![None; settings.memberships.len()];
        let members = settings.memberships.iter().flat_map(Membership::members);
        let nodes = members.max().map_or(0, |&last| usize::from(last) + 1);
        self.peers.resize(nodes.max(self.peers.len()), Peer::default());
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

    pub fn on_refusal(&mut self, shard: ShardId, node: NodeId, now: Micros) {
        self.set_seat(shard, node, Seat::Refusing(now.saturating_add(REFUSAL_MEMORY)));
    }

    pub fn on_store_reply(&mut self, shard: ShardId, node: NodeId, has_stored: bool) {
        let link_failures = self.peers[usize::from(node)].link_failures;
        self.set_seat(
            shard,
            node,
            if has_stored { Seat::Ready(link_failures) } else { Seat::Doubtful },
        );
    }

    /// The slowest member's store replies all come after their writes have ended, and must count too.
    pub fn on_quota(&mut self, node: NodeId, is_at_quota: bool) {
        if let Some(peer) = self.peers.get_mut(usize::from(node)) {
            peer.is_at_quota = is_at_quota;
        }
    }

    pub fn on_silent(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(usize::from(node)) {
            peer.silent = true;
        }
    }

    pub fn on_unreachable(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(usize::from(node)) {
            (peer.silent, peer.is_cut_off) = (true, true);
            peer.link_failures = peer.link_failures.wrapping_add(1);
        }
    }

    /// The members, best first for a read. Among the replicas that are fast enough the order is
    /// fixed, so that a node's reads travel to the same peer and share packets. A replica goes by a
    /// distance that is the same from both ends, so that those packets also carry its replies to that
    /// peer's reads. Notaries come after every replica that is not absent.
    pub fn rank(
        &self,
        shard: ShardId,
        membership: &Membership,
        me: NodeId,
        now: Micros,
    ) -> SmallVec<[NodeId; 8]> {
        let estimated = |&node: &NodeId| (self.estimate(shard, node, now), node);
        let mut ranked: SmallVec<[_; 8]> = membership.replicas().iter().map(estimated).collect();
        if membership.replicas().contains(&me) {
            ranked.sort_unstable_by_key(|&(_, node)| node ^ me);
        } else {
            ranked.rotate_left(usize::from(me) % membership.replicas().len());
        }

        let fastest =
            ranked.iter().filter(|&&(_, node)| node != me).map(|&(estimate, _)| estimate).min();
        let good = (fastest.unwrap_or(0) * 3 / 2 + TOLERANCE).min(SILENCE - 1);
        for (estimate, node) in &mut ranked {
            *estimate = if *node == me && *estimate < SILENCE { 0 } else { good.max(*estimate) };
        }
        let notaries = membership.notaries().iter().map(estimated);
        ranked.extend(notaries.map(|(estimate, node)| (estimate.max(SILENCE - 1), node)));
        ranked.sort_by_key(|&(estimate, _)| estimate);
        ranked.into_iter().map(|(_, node)| node).collect()
    }

    /// Choosing a route takes longer than all the rest of a read, so one without probes is kept.
    pub fn remember_route(&mut self, shard: ShardId, route: &Route, now: Micros) {
        let is_plain = route.iter().all(|&(_, is_needed)| is_needed);
        self.routes[usize::from(shard)] = is_plain.then(|| (route.clone(), now));
    }

    /// `None` if it is old, or one of its members is overdue, silent or refusing.
    pub fn usual_route(&self, shard: ShardId, now: Micros) -> Option<Route> {
        let (route, chosen_at) = self.routes[usize::from(shard)].as_ref()?;
        let is_well = |&(node, _): &(NodeId, bool)| {
            self.peers[usize::from(node)].is_as_usual(now) && !self.is_refusing(shard, node, now)
        };
        (now.abs_diff(*chosen_at) < ROUTE_LIFE && route.iter().all(is_well)).then(|| route.clone())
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

    pub fn may_answer(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        !self.is_refusing(shard, node, now) && !self.peers[usize::from(node)].is_cut_off
    }

    pub fn is_absent(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        self.estimate(shard, node, now) >= SILENCE
    }

    /// Whether there is good reason to think that this member would store a record. A restart
    /// breaks the link, so what it last said of the shard stands for as long as the link does. It
    /// must also have been heard `within` this time.
    pub fn is_ready(&self, shard: ShardId, node: NodeId, within: Micros, now: Micros) -> bool {
        let peer = &self.peers[usize::from(node)];
        matches!(self.seat(shard, node), Some(Seat::Ready(then)) if then == peer.link_failures)
            && !peer.is_at_quota
            && now.abs_diff(peer.heard_at) < within
            && !self.is_absent(shard, node, now)
    }

    fn estimate(&self, shard: ShardId, node: NodeId, now: Micros) -> Micros {
        if self.is_refusing(shard, node, now) {
            SILENCE
        } else {
            self.peers[usize::from(node)].estimate(now)
        }
    }

    fn is_refusing(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        matches!(self.seat(shard, node), Some(Seat::Refusing(until)) if !is_due(until, REFUSAL_MEMORY, now))
    }

    fn seat(&self, shard: ShardId, node: NodeId) -> Option<Seat> {
        self.seats[usize::from(shard)].iter().find(|it| it.0 == node).map(|it| it.1)
    }

    fn set_seat(&mut self, shard: ShardId, node: NodeId, seat: Seat) {
        let seats = &mut self.seats[usize::from(shard)];
        match seats.iter_mut().find(|it| it.0 == node) {
            Some((_, held)) => *held = seat,
            None => seats.push((node, seat)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::unique::Unique;

    #[test]
    fn only_a_failed_link_or_a_refusal_rules_a_replica_out() {
        let (replicas, slow) = ([0, 1, 2], 0);
        let settings = Settings::new(vec![Membership::counted(&replicas, 2).unwrap()], [0; 32]);
        let possible = |latencies: &Latencies, now| {
            replicas.iter().filter(|&&node| latencies.may_answer(0, node, now)).count()
        };
        let (mut latencies, mut unique) = (Latencies::new(&settings), Unique::new(1));
        let (old, new) = (unique.draw(), unique.draw());
        replicas.iter().for_each(|&node| latencies.on_request(node, new, 0));
        latencies.on_reply(slow, old, SILENCE);
        assert_eq!(possible(&latencies, 2 * SILENCE), 3);
        latencies.on_unreachable(slow);
        assert_eq!(possible(&latencies, 2 * SILENCE), 2);
        latencies.on_refusal(0, 1, 2 * SILENCE);
        assert_eq!(possible(&latencies, 2 * SILENCE), 1);
        latencies.on_reply(slow, new, 3 * SILENCE);
        assert_eq!(possible(&latencies, 3 * SILENCE), 3);
    }
}
