//! What one coordinator or client has seen of each node.
//!
//! The clock cannot tell a dead node from a congested network, where asking more nodes does harm. So
//! a node is judged beside the others: it is late or silent only if they have done much better.

use super::round_trip::RoundTrip;
use super::{
    Advice, BRIEF_WAIT, Condition, DEADLINE, GRANULE, INTERVAL, MEMORY, Micros, SLOW_ROUND, TARGET,
};
use crate::NodeId;

/// Names a request, so that its reply can be timed.
type RequestId = u128;

/// A reply from a busy node may wait for a whole write, each of whose messages waits for a packet.
const PACED_HOPS: Micros = 10;
/// A request turns to another node after this many.
const USUAL_ROUND_TRIPS: Micros = 4;
/// A node that owes no more replies than this may only have lost the requests.
const FEW_OWED: u32 = 16;

#[derive(Clone, Default)]
pub struct Peers {
    /// Indexed by node. It ends after the last that has been asked.
    all: Vec<Peer>,
    /// Stands for those after that.
    stranger: Peer,
    /// Of the timed requests that have been answered, when the newest left and how long it took.
    newest: Option<(Micros, Micros)>,
    pub advice: Advice,
    /// The owner is one of a crowd of clients, each of which makes few requests.
    pub is_quiet: bool,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    round_trip: RoundTrip,
    /// One request at a time is timed, as in TCP. Those that are under way together tell one story.
    timed: Option<(RequestId, Micros)>,
    /// The last request, until it is answered, and since when the node has owed one and been silent.
    /// A connection keeps its order, so with that reply the node has answered everything.
    owed: Option<(RequestId, Micros)>,
    /// How many replies it owes, and how many of those are to requests that left after the timed one.
    backlog: [u32; 2],
    asked_at: Micros,
    heard_at: Micros,
    /// When the last reply came that took far longer than usual, and how long that took.
    stall: (Micros, Micros),
}

impl Peers {
    /// Only for a request that is answered at once, and not after a flush or a round of its own.
    pub fn on_request(&mut self, node: NodeId, id: RequestId, now: Micros) {
        let peer = self.entry(node);
        if peer.timed.take_if(|&mut (_, at)| now.abs_diff(at) >= DEADLINE).is_some() {
            peer.round_trip.last = DEADLINE;
        }
        peer.backlog = peer.backlog.map(|count| count.saturating_add(1));
        peer.backlog[1] *= u32::from(peer.timed.is_some());
        peer.timed.get_or_insert((id, now));
        peer.owed = Some((id, peer.owed.map_or(now, |(_, since)| since)));
        peer.asked_at = now;
    }

    pub fn on_reply(&mut self, node: NodeId, id: RequestId, now: Micros) {
        let peer = self.entry(node);
        peer.heard_at = now;
        peer.owed = peer.owed.filter(|&(last, _)| last != id).map(|(last, _)| (last, now));
        peer.backlog[0] = peer.owed.map_or(0, |_| peer.backlog[0].saturating_sub(1));
        let timed = peer.timed.take_if(|(timed, _)| *timed == id || peer.owed.is_none());
        if let Some((_, sent_at)) = timed.filter(|&(timed, _)| timed == id) {
            // Any that left earlier have been lost.
            peer.backlog[0] = peer.backlog[0].min(peer.backlog[1]);
            if now.abs_diff(sent_at) >= peer.round_trip.usual() + SLOW_ROUND {
                peer.stall = (now, now.abs_diff(sent_at).min(DEADLINE));
            }
            peer.round_trip.record(now.abs_diff(sent_at));
            self.newest = self.newest.max(Some((sent_at, now.abs_diff(sent_at))));
        }
    }

    /// When this request left, if it is the one that is being timed.
    pub fn timed_since(&self, node: NodeId, id: RequestId) -> Option<Micros> {
        self.of(node).timed.filter(|&(timed, _)| timed == id).map(|(_, sent_at)| sent_at)
    }

    /// A node that is well again is timed afresh. Otherwise a quiet client would shun it for minutes.
    pub fn heed(&mut self, advice: &Advice) {
        if self.advice.is_same_as(advice) {
            return;
        }
        let is_well = |advice: &Advice, node| advice.of(node) == Condition::default();
        for (node, peer) in (0..).zip(&mut self.all) {
            if is_well(advice, node) && !is_well(&self.advice, node) {
                peer.round_trip = RoundTrip::default();
            }
        }
        self.advice.clone_from(advice);
    }

    /// For a new connection, which owes nothing.
    pub fn forget(&mut self, node: NodeId) {
        *self.entry(node) = Peer::default();
    }

    /// How long a reply may take before it is late. A quiet client's means take minutes to follow a
    /// network that has slowed, but its newest reply shows that at once.
    ///
    /// The means are as slow to forget a stall. So they, and a reply that is no longer news, must leave a
    /// request the time to try several nodes.
    pub fn patience(&self, node: NodeId) -> Micros {
        let newest = self.newest_took() * 3 / 2;
        // A crowd's hedges must not begin before a node can see its own queue, or they will swell it.
        let unseen_queue = if self.is_quiet { 2 * TARGET } else { 0 };
        let paced = (PACED_HOPS * self.advice.of(node).pace()).min(2 * INTERVAL);
        let Peer { round_trip, asked_at, .. } = *self.of(node);
        let remembered = round_trip.timeout().max(newest).min(BRIEF_WAIT);
        let is_news = self
            .newest
            .is_some_and(|(at, took)| asked_at.saturating_sub(at).saturating_sub(took) < DEADLINE);
        remembered.max(unseen_queue).max(if is_news { newest } else { 0 }) + paced
    }

    /// How long to wait for it where another node would do as well. One that keeps pausing has earned much patience,
    /// and yet is chosen for its quick replies in between, so it is held to those.
    pub fn hedge_after(&self, node: NodeId) -> Micros {
        let usual = USUAL_ROUND_TRIPS * self.usual(node).max(self.newest_took() / 2);
        let is_exempt = self.is_quiet || self.advice.of(node).pace() > 0;
        self.patience(node).min(if is_exempt { Micros::MAX } else { usual + GRANULE })
    }

    /// How long its replies have lately taken.
    pub fn usual(&self, node: NodeId) -> Micros {
        self.of(node).round_trip.usual()
    }

    /// How long the newest reply from any node took.
    pub fn newest_took(&self) -> Micros {
        self.newest.map_or(0, |(_, took)| took.min(DEADLINE))
    }

    /// How long the slowest of these nodes usually takes. The newest reply may be a refusal, which waits for no check.
    pub fn slowest_usual(&self, nodes: impl Iterator<Item = NodeId>) -> Micros {
        nodes.map(|it| self.of(it).round_trip.usual()).fold(self.newest_took(), Micros::max)
    }

    /// How long its next reply is likely to take.
    pub fn expected(&self, node: NodeId, now: Micros) -> Micros {
        self.overdue(node, now).unwrap_or(self.of(node).round_trip.usual()).min(DEADLINE)
    }

    /// The same, for an asker that times every node several times a second. One that has just stood still may well
    /// do so again, however quick it is in between.
    pub fn feared(&self, node: NodeId, now: Micros) -> Micros {
        let (at, took) = self.of(node).stall;
        self.expected(node, now).max(if now.abs_diff(at) < MEMORY { took } else { 0 })
    }

    pub fn is_late(&self, node: NodeId, now: Micros) -> bool {
        self.overdue(node, now).is_some()
    }

    /// Whether replies are still coming in, however old their requests.
    pub fn is_answering(&self, node: NodeId, now: Micros) -> bool {
        self.quiet_for(node, now) < self.patience(node).min(INTERVAL)
    }

    /// Whether it is slow, and owes so many replies that it has a queue, and has not just lost a request.
    pub fn is_backed_up(&self, node: NodeId, now: Micros) -> bool {
        let Peer { backlog, timed, round_trip, .. } = self.of(node);
        let waited = timed.map_or(0, |(_, sent_at)| now.abs_diff(sent_at));
        backlog[0] > FEW_OWED && waited.max(round_trip.last) >= INTERVAL
    }

    pub fn quiet_for(&self, node: NodeId, now: Micros) -> Micros {
        now.abs_diff(self.of(node).heard_at)
    }

    pub fn unasked_for(&self, node: NodeId, now: Micros) -> Micros {
        now.abs_diff(self.of(node).asked_at)
    }

    pub fn owes_a_reply(&self, node: NodeId) -> bool {
        self.of(node).owed.is_some()
    }

    /// For how long it has owed a reply and sent none.
    pub fn silence(&self, node: NodeId, now: Micros) -> Micros {
        self.of(node).owed.map_or(0, |(_, since)| now.abs_diff(since))
    }

    /// Taken to be dead: it has sent nothing for long, though another node has answered a request
    /// that left no earlier. If it has died, its requests must be left the time to ask another.
    pub fn is_silent(&self, node: NodeId, now: Micros) -> bool {
        self.of(node).owed.is_some_and(|(_, since)| {
            let tolerated = || (2 * self.patience(node)).min(DEADLINE / 2);
            let silence = now.abs_diff(since);
            silence >= INTERVAL && silence >= tolerated() && self.is_overtaken(since)
        })
    }

    /// Silent, by what was seen here or by advice.
    pub fn is_away(&self, node: NodeId, now: Micros) -> bool {
        self.advice.of(node).is_away || self.is_silent(node, now)
    }

    /// Whether a request that left at this time or later has been answered.
    pub fn is_overtaken(&self, sent_at: Micros) -> bool {
        self.newest.is_some_and(|(newest, _)| sent_at <= newest)
    }

    /// Whether a request has been answered that left so much later that the nodes which still owe
    /// this one must be to blame. It has about the time left to ask others.
    pub fn is_left_behind(&self, sent_at: Micros) -> bool {
        self.is_overtaken(sent_at.saturating_add(DEADLINE / 2))
    }

    fn overdue(&self, node: NodeId, now: Micros) -> Option<Micros> {
        let (_, sent_at) = self.of(node).timed?;
        // No patience is shorter than a granule, and few requests take as long.
        let has_stopped = || self.silence(node, now) >= self.hedge_after(node);
        Some(now.abs_diff(sent_at))
            .filter(|&it| it >= GRANULE && (it >= self.patience(node) || has_stopped()))
    }

    #[inline]
    fn of(&self, node: NodeId) -> &Peer {
        self.all.get(usize::from(node)).unwrap_or(&self.stranger)
    }

    fn entry(&mut self, node: NodeId) -> &mut Peer {
        let index = usize::from(node);
        if index >= self.all.len() {
            self.all.resize(index + 1, self.stranger);
        }
        &mut self.all[index]
    }
}
