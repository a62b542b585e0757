//! Finds out within half a second which peers have fallen silent, and whether it is this node that
//! has been cut off. What it finds steers requests and clients, and never decides an answer.
//!
//! At each beat a node pings only the next live node in a ring, so the cost does not grow with the
//! cluster. If that one is late, the node calls a roll: it and everyone it can reach ping all their
//! peers, once. So each node judges for itself, and one bad link takes nobody out of other maps.
//!
//! Time is counted in beats that this node has made, so a pause of its own, however long, counts
//! as one beat against its peers.

use pawl_core::{Micros, NodeId};

pub(super) const BEAT: Micros = 50_000;

type Beats = u64;

/// A ping that has gone unanswered for this long is reason for a roll call.
const LATE: Beats = 2;
/// After this long, the peer is silent.
const SILENT: Beats = 5;
/// After this long, its links are given up. A stall that is shorter must not fail a request.
const GONE: Beats = 30;
/// What a peer is given on top, when this node starts, for a handshake on a busy machine.
const START_UP: Beats = 20;
/// A peer that was down is silent instead, once a dial has gone this long with no word from it.
const UNANSWERED_DIAL: Beats = 20;
/// The least time between this node's own roll calls, which bounds their cost under overload.
const ROLL_CALL_INTERVAL: Beats = 4;
/// Peers that are lost within this time of each other may have been lost to one cause.
const TOGETHER: Beats = 20;

pub(super) struct Heartbeat {
    /// In the order of the ring, from this node on.
    peers: Vec<Peer>,
    beats: Beats,
    next_roll_call: Beats,
    is_roll_call_wanted: bool,
    is_cut_off: bool,
}

struct Peer {
    id: NodeId,
    /// Whether an answer from it shows that this node is not cut off.
    is_outside: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Answered,
    /// It has answered nothing since this beat.
    Asked(Beats),
    /// Its link failed before it had been silent. That takes a word from its machine, so the fault
    /// is the peer's and not the network's. A new dial has been waiting for this many beats.
    Down(Beats),
}

/// What the status loop is to do at a beat.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Beat {
    pub pings: Vec<NodeId>,
    /// Whether those pings ask for a roll call.
    pub calls_roll: bool,
    pub newly_silent: Vec<NodeId>,
    pub newly_gone: Vec<NodeId>,
}

impl Heartbeat {
    /// `watched` is in rising order. A node is cut off only if no peer that `is_outside` answers.
    pub fn new(me: NodeId, watched: &[NodeId], is_outside: impl Fn(NodeId) -> bool) -> Heartbeat {
        let (before, after) = watched.split_at(watched.partition_point(|&peer| peer < me));
        let peer = |&id| Peer { id, is_outside: is_outside(id), state: State::Asked(START_UP) };
        Heartbeat {
            peers: after.iter().chain(before).map(peer).collect(),
            beats: 0,
            next_roll_call: 0,
            is_roll_call_wanted: false,
            is_cut_off: false,
        }
    }

    /// Watches those of `fresh` from now on, and keeps what it knows of the peers that stay.
    pub fn change_peers(&mut self, fresh: Heartbeat) {
        let before = std::mem::replace(&mut self.peers, fresh.peers);
        for peer in &mut self.peers {
            let known = before.iter().find(|known| known.id == peer.id);
            peer.state = known.map_or(State::Asked(self.beats + START_UP), |known| known.state);
        }
    }

    /// The peers that are silent or down.
    pub fn absent(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|peer| peer.is_absent(self.beats)).map(|peer| peer.id)
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// The status loop has surveyed every peer, which does as well as a ping.
    pub fn on_survey(&mut self) {
        self.peers.iter_mut().for_each(|peer| _ = peer.ask(self.beats));
    }

    pub fn on_answer(&mut self, from: NodeId) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == from) {
            peer.state = State::Answered;
            self.is_cut_off &= !peer.is_outside;
        }
    }

    pub fn on_link_failed(&mut self, to: NodeId) {
        let is_news = |peer: &&mut Peer| peer.id == to && peer.owed(self.beats) < SILENT;
        if let Some(peer) = self.peers.iter_mut().find(is_news) {
            peer.state = State::Down(0);
        }
    }

    /// For each peer that is being dialled, before each beat. Otherwise a node would never notice a
    /// cut that came while its peers were down.
    pub fn on_dialling(&mut self, to: NodeId) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == to) else { return };
        peer.state = match peer.state {
            State::Down(UNANSWERED_DIAL) => State::Asked(self.beats - SILENT),
            State::Down(waited) => State::Down(waited + 1),
            other => other,
        };
    }

    pub fn on_roll_call(&mut self) {
        self.is_roll_call_wanted = true;
    }

    pub fn beat(&mut self) -> Beat {
        self.beats += 1;
        let now = self.beats;
        let owing = |beats| {
            let peers = self.peers.iter().filter(move |peer| peer.owed(now) == beats);
            peers.map(|peer| peer.id).collect()
        };
        let mut beat =
            Beat { newly_silent: owing(SILENT), newly_gone: owing(GONE), ..Beat::default() };

        let next = self.peers.iter().position(|peer| !peer.is_absent(now));
        let is_next_late = next.is_some_and(|next| self.peers[next].owed(now) >= LATE);
        if now >= self.next_roll_call && (is_next_late || self.is_roll_call_wanted) {
            (self.next_roll_call, self.is_roll_call_wanted) = (now + ROLL_CALL_INTERVAL, false);
            beat.calls_roll = is_next_late;
            let asked = self.peers.iter_mut().filter_map(|peer| peer.ask(now).then_some(peer.id));
            beat.pings = asked.collect();
        } else if let Some(peer) = next.map(|next| &mut self.peers[next]) {
            beat.pings.extend(peer.ask(now).then_some(peer.id));
        }
        self.is_cut_off = self.judge_cut_off();
        beat
    }

    /// No node can tell for certain a cut from the loss of everyone else. But peers that fail do so
    /// a rack at a time, or with a reset, and a cut silences them all at once.
    fn judge_cut_off(&self) -> bool {
        let outside = || self.peers.iter().filter(|peer| peer.is_outside);
        let has_just_fallen_silent =
            |peer: &&Peer| (SILENT..SILENT + TOGETHER).contains(&peer.owed(self.beats));
        outside().all(|peer| peer.is_absent(self.beats))
            && (self.is_cut_off
                || 2 * outside().filter(has_just_fallen_silent).count() > outside().count())
    }
}

impl Peer {
    /// False if it has been asked already, or is down.
    fn ask(&mut self, now: Beats) -> bool {
        let is_due = self.state == State::Answered;
        if is_due {
            self.state = State::Asked(now);
        }
        is_due
    }

    fn owed(&self, now: Beats) -> Beats {
        match self.state {
            State::Asked(at) => now.saturating_sub(at),
            State::Answered | State::Down(_) => 0,
        }
    }

    fn is_absent(&self, now: Beats) -> bool {
        matches!(self.state, State::Down(_)) || self.owed(now) >= SILENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF_A_SECOND: Beats = 500_000 / BEAT;

    /// Nodes in racks of five, that have all heard from each other.
    fn cluster(size: NodeId) -> Vec<Heartbeat> {
        let node = |me| {
            let peers = Vec::from_iter((0..size).filter(|&peer| peer != me));
            let mut node = Heartbeat::new(me, &peers, |peer| peer / 5 != me / 5);
            peers.iter().for_each(|&peer| node.on_answer(peer));
            node
        };
        (0..size).map(node).collect()
    }

    /// Returns how many pings were sent.
    fn run(nodes: &mut [Heartbeat], beats: Beats, is_open: impl Fn(NodeId, NodeId) -> bool) -> u64 {
        let mut sent = 0;
        for _ in 0..beats {
            let made = Vec::from_iter(nodes.iter_mut().map(Heartbeat::beat));
            for (from, beat) in (0..).zip(made) {
                sent += beat.pings.len() as u64;
                for to in beat.pings.into_iter().filter(|&to| is_open(from, to)) {
                    nodes[usize::from(from)].on_answer(to);
                    if beat.calls_roll {
                        nodes[usize::from(to)].on_roll_call();
                    }
                }
            }
        }
        sent
    }

    fn cut_off(nodes: &[Heartbeat]) -> Vec<usize> {
        (0..nodes.len()).filter(|&node| nodes[node].is_cut_off()).collect()
    }

    #[test]
    fn a_healthy_node_sends_one_ping_for_each_beat() {
        assert_eq!(run(&mut cluster(100), 40, |_, _| true), 100 * 40);
    }

    #[test]
    fn both_sides_of_a_cut_know_in_half_a_second_and_only_the_small_one_is_cut_off() {
        for side in [7..8, 5..10] {
            let nodes = &mut cluster(20);
            for beats in [HALF_A_SECOND, 100] {
                run(nodes, beats, |from, to| side.contains(&from) == side.contains(&to));
                assert_eq!(cut_off(nodes), Vec::from_iter(side.clone().map(usize::from)));
                for (_, node) in (0..).zip(&*nodes).filter(|(id, _)| !side.contains(id)) {
                    assert!(node.absent().eq(side.clone()));
                }
            }
            nodes[7].on_answer(0);
            assert!(!nodes[7].is_cut_off());
        }
    }

    #[test]
    fn one_bad_link_concerns_only_its_ends() {
        let nodes = &mut cluster(20);
        run(nodes, 100, |from, to| (from.min(to), from.max(to)) != (3, 4));
        // Node 4 does not ping node 3, so it takes a survey to show it.
        nodes[4].on_survey();
        run(nodes, SILENT, |from, to| (from.min(to), from.max(to)) != (3, 4));
        assert!((0..20).filter(|&node| nodes[node].absent().count() > 0).eq([3, 4]));
    }

    #[test]
    fn a_node_whose_peers_fail_in_turn_or_with_resets_is_not_cut_off() {
        let nodes = &mut cluster(20);
        run(nodes, 100, |from, to| from < 10 && to < 10);
        run(nodes, 100, |from, to| from < 5 && to < 5);
        assert_eq!((nodes[0].absent().count(), nodes[0].is_cut_off()), (15, false));

        let nodes = &mut cluster(20);
        (1..20).for_each(|peer| nodes[0].on_link_failed(peer));
        run(nodes, 100, |_, _| false);
        assert!(!nodes[0].is_cut_off());
    }

    #[test]
    fn a_node_that_starts_gives_its_peers_a_second() {
        let nodes = &mut [Heartbeat::new(0, &[1, 2], |_| true)];
        run(nodes, 2 * HALF_A_SECOND, |_, _| false);
        assert_eq!(nodes[0].absent().count(), 0);
        run(nodes, HALF_A_SECOND, |_, _| false);
        assert!(nodes[0].is_cut_off());
    }
}
