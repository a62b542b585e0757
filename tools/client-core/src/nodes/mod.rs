//! Which nodes a client asks. It goes by what it has seen, and by the advice that came with its last
//! reply. Nothing here bears on safety.

use std::collections::VecDeque;

use pawl_core::{
    Advice, Ask, BRIEF_WAIT, Breadth, Call, CallId, Calls, CellId, DEADLINE, Draw, HEALING,
    INTERVAL, MAX_LISTINGS, MEMORY, Micros, NodeId, Peers, RackId, Room, Route, Routes, Seat,
    is_due,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::SOUNDING;

mod cells;
mod choice;

/// A node that this many reads have passed over is sounded, since it may be faster now.
const READS_BEFORE_RETRIAL: u64 = 1_024;
/// A client goes by the median room of this many nodes. One alone may have just started, or have a low limit.
const ROOM_SAMPLE: usize = 3;

#[derive(Clone)]
pub(super) struct Nodes {
    pub peers: Peers,
    /// The client makes few requests.
    pub is_quiet: bool,

    /// The node that has been given a read that has yet to leave. Those that leave with it go there too.
    courier: Option<NodeId>,
    /// When a read was last hedged.
    pub hedged_at: Option<Micros>,
    /// Indexed by node.
    all: Vec<Node>,
    /// Indexed by node: its place, if it is a member of any shard. One that is not may have been retired.
    seats: Vec<Option<Seat>>,
    /// When the advice in `peers` was last borne out by a reply.
    advised_at: Option<Micros>,
    /// When a request last left in spite of that advice.
    asked_again_at: Micros,
    /// Whose advice that is, and about when that node gave it.
    adviser: (NodeId, Micros),
    /// The longest that any connected node asks for. One that has just started knows of no crowd.
    pub dial_window: Micros,
    /// When a reply last came, or a node was last sounded for one.
    in_touch_at: Micros,
    reads: u64,
    random: u64,
    draws: u64,
}

#[derive(Clone, Default)]
struct Node {
    is_connected: bool,
    /// The last that it gave. A node repeats none that still stands.
    advice: Advice,
    /// The cells most of whose nodes that advice called away.
    lost_cells: Vec<CellId>,
    /// When it last replied or gave its welcome.
    heard_at: Micros,
    /// What it has lately done wrong, and until when that is held against it.
    fault: Option<(Fault, Micros)>,
    /// It has replied since any node last began to call it away. So it is alive, and the fault may be its accuser's.
    has_answered_accusers: bool,
    /// It has been sent a read since the last retrial.
    is_in_favour: bool,
    /// It owes a reply to a ping.
    is_sounded: bool,
    /// When each call left that has had no reply, and how many of those there were when calls last left.
    unanswered: VecDeque<Micros>,
    backlog: usize,
    /// The listings that it has been sent and has not answered.
    listings: Vec<CallId>,
}

/// The worse comes last. A node that is cut off from its peers refuses every copy of a write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fault {
    SlowToCoordinate,
    Refused,
}

impl Nodes {
    pub fn new(entropy: u64) -> Nodes {
        Nodes {
            peers: Peers::default(),
            is_quiet: true,

            courier: None,
            hedged_at: None,
            all: Vec::new(),
            seats: Vec::new(),
            advised_at: None,
            asked_again_at: 0,
            adviser: (0, 0),
            dial_window: 0,
            in_touch_at: 0,
            reads: 0,
            random: entropy,
            draws: 0,
        }
    }

    pub fn follow(&mut self, routes: &Routes) {
        self.seats.clear();
        for &seat in routes.runs().flat_map(Route::seats) {
            self.seats.resize(self.seats.len().max(usize::from(seat.node) + 1), None);
            self.seats[usize::from(seat.node)] = Some(seat);
        }
    }

    fn seat(&self, node: NodeId) -> Option<Seat> {
        *self.seats.get(usize::from(node))?
    }

    pub fn rack(&self, node: NodeId) -> Option<RackId> {
        self.seat(node).map(|it| it.rack)
    }

    pub fn is_in_use(&self, node: NodeId) -> bool {
        self.rack(node).is_some()
    }

    pub fn on_welcome(&mut self, node: NodeId, advice: Advice, now: Micros) {
        self.all[usize::from(node)].heard_at = now;
        self.on_advice(node, advice);
        self.heed(node, now, now);
    }

    pub fn least_room(&self) -> Option<Room> {
        self.connected().map(|node| self.all[usize::from(node)].advice.room).min()
    }

    /// By the nodes that were heard last.
    pub fn usual_room(&self) -> Option<Room> {
        let sample = self.last_heard().into_iter().take(ROOM_SAMPLE);
        let mut rooms = Vec::from_iter(sample.map(|it| self.all[usize::from(it)].advice.room));
        rooms.sort_unstable();
        rooms.get(rooms.len() / 2).copied()
    }

    /// Sounds as many nodes as [`Nodes::usual_room`] needs to be up to date. If that has room for more than
    /// `breadth`, it also sounds those whose old word still holds the client back. False if it sounds none.
    pub fn ask_for_room(&mut self, breadth: Breadth, now: Micros, out: &mut dyn Calls) -> bool {
        let is_recent = |it: &NodeId| now.abs_diff(self.all[usize::from(*it)].heard_at) < DEADLINE;
        let (recent, mut old): (Vec<_>, Vec<_>) =
            self.last_heard().into_iter().partition(is_recent);
        old.retain(|&node| !self.peers.owes_a_reply(node));
        let mut asked =
            old.split_off(old.len().saturating_sub(ROOM_SAMPLE.saturating_sub(recent.len())));
        let calls_for_more = |room: Room| room.breadths().0 > breadth;
        if self.usual_room().is_some_and(calls_for_more) {
            asked.extend(
                old.iter().filter(|&&it| !calls_for_more(self.all[usize::from(it)].advice.room)),
            );
        }
        asked.iter().rev().for_each(|&node| self.sound(node, now, out));
        !asked.is_empty()
    }

    /// The connected nodes, the latest first.
    fn last_heard(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.connected());
        nodes.sort_by_key(|&node| std::cmp::Reverse(self.all[usize::from(node)].heard_at));
        nodes
    }

    pub fn on_connected(&mut self, node: NodeId) {
        let index = usize::from(node);
        self.all.resize(self.all.len().max(index + 1), Node::default());
        self.all[index] = Node { is_connected: true, ..Node::default() };
        self.peers.forget(node);
    }

    pub fn on_disconnected(&mut self, node: NodeId) {
        self.all.get_mut(usize::from(node)).map(std::mem::take);
        self.peers.forget(node);
        self.courier = None;
    }

    pub fn on_call(&mut self, node: NodeId, now: Micros) {
        self.all[usize::from(node)].unanswered.push_back(now);
    }

    /// A node that has been slow is tried again with a ping, since a read would have to wait for its hedge.
    pub fn on_read(&mut self, node: NodeId, id: CallId, now: Micros, out: &mut dyn Calls) {
        self.peers.on_request(node, id.into(), now);
        (self.courier, self.reads) = (Some(node), self.reads + 1);
        self.all[usize::from(node)].is_in_favour = true;
        if self.reads.is_multiple_of(READS_BEFORE_RETRIAL) {
            for node in Vec::from_iter(self.connected()) {
                if !std::mem::take(&mut self.all[usize::from(node)].is_in_favour) {
                    self.sound(node, now, out);
                }
            }
        }
    }

    pub fn set_quiet(&mut self, is_quiet: bool) {
        self.is_quiet = is_quiet;
        // Its first few round trips say little, and every new client of a crowd would spend its hedges at once.
        self.peers.is_quiet =
            self.is_of_a_crowd() || (is_quiet && self.reads < READS_BEFORE_RETRIAL);
    }

    /// Only a ping is answered at once, so only a ping shows whether a node with a slow request is alive. A node that
    /// owes one, or has just been asked, needs no other. Where packets are scarce, a crowd's pings would otherwise
    /// outnumber its reads.
    pub fn sound(&mut self, node: NodeId, now: Micros, out: &mut dyn Calls) {
        let is_scarce = self.is_of_a_crowd() && self.peers.advice.of(node).pressure > 0;
        let gap = if is_scarce { BRIEF_WAIT } else { INTERVAL };
        if !self.peers.advice.of(node).is_swamped()
            && !self.all[usize::from(node)].is_sounded
            && self.peers.unasked_for(node, now) >= gap
        {
            self.on_call(node, now);
            self.peers.on_request(node, SOUNDING.into(), now);
            self.all[usize::from(node)].is_sounded = true;
            self.in_touch_at = now;
            out.send(node, Call { id: SOUNDING, shard: 0, edition: u64::MAX, ask: Ask::Ping });
        }
    }

    /// Whether the client has heard nothing from it for as long as advice lasts, and has no advice either.
    pub fn is_unheard(&self, node: NodeId, now: Micros) -> bool {
        self.advised_at.is_none() && now.abs_diff(self.all[usize::from(node)].heard_at) >= DEADLINE
    }

    /// Whether an interval has passed with no reply, and no node sounded for one.
    pub fn is_out_of_touch(&self, now: Micros) -> bool {
        now.abs_diff(self.in_touch_at) >= INTERVAL
    }

    pub fn on_listing(&mut self, node: NodeId, id: CallId) {
        self.all[usize::from(node)].listings.push(id);
    }

    pub fn on_ran(&mut self, node: NodeId, id: CallId) {
        self.all[usize::from(node)].listings.retain(|&listing| listing != id);
    }

    /// Those that would refuse another listing.
    pub fn full_of_listings(&self) -> impl Iterator<Item = NodeId> {
        self.connected().filter(|&it| self.all[usize::from(it)].listings.len() >= MAX_LISTINGS)
    }

    pub fn on_advice(&mut self, node: NodeId, advice: Advice) {
        let advice = self.note_lost_cells(node, advice);
        let before = std::mem::take(&mut self.all[usize::from(node)].advice);
        for (id, it) in (0..=NodeId::MAX).zip(&mut self.all) {
            it.has_answered_accusers &= before.of(id).is_away || !advice.of(id).is_away;
        }
        self.all[usize::from(node)].advice = advice;
        self.dial_window = self.all.iter().map(|it| it.advice.dial_window()).max().unwrap_or(0);
        self.set_quiet(self.is_quiet);
    }

    /// A reply that has waited in a queue brings advice as old as that queue is long. The slowest would
    /// otherwise have the last word, and call back the clients that quicker ones had told of a flood.
    pub fn on_reply(&mut self, node: NodeId, id: CallId, now: Micros) {
        self.peers.on_reply(node, id.into(), now);
        self.in_touch_at = now;
        let it = &mut self.all[usize::from(node)];
        it.heard_at = now;
        it.has_answered_accusers = true;
        it.is_sounded &= id != SOUNDING;
        let given_at = it.unanswered.pop_front().unwrap_or(now);
        it.backlog = it.backlog.min(it.unanswered.len());
        if self.advised_at.is_none() || node == self.adviser.0 || given_at > self.adviser.1 {
            self.heed(node, given_at, now);
        }
    }

    /// Takes up the advice that `node` last gave. One that is not well may be the one that is wrong
    /// about the others, so it is not believed.
    pub fn heed(&mut self, node: NodeId, given_at: Micros, now: Micros) {
        let advice = &self.all[usize::from(node)].advice;
        if !advice.of(node).is_away || self.peers.advice.is_all_well() || self.advised_at.is_none()
        {
            self.peers.heed(advice);
            (self.advised_at, self.adviser) = (Some(now), (node, given_at));
        }
    }

    /// A client that holds every request back hears nothing more, so advice has to lapse. It then refuses nothing.
    /// But for a while it still goes round the nodes that were swamped, or a quiet crowd would keep their queues full.
    pub fn forget_old_advice(&mut self, now: Micros) {
        if self.advised_at.take_if(|at| now.abs_diff(*at) >= DEADLINE).is_some() {
            self.peers.advice = self.peers.advice.of_swamped_nodes();
        }
        if self.advised_at.is_none() && now.abs_diff(self.adviser.1) >= HEALING {
            self.peers.advice = Advice::default();
        }
    }

    pub fn blame(&mut self, node: NodeId, fault: Fault, now: Micros) {
        if self.fault(node, now) <= Some(fault) {
            self.all[usize::from(node)].fault = Some((fault, now.saturating_add(MEMORY)));
        }
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.all.get(usize::from(node)).is_some_and(|node| node.is_connected)
    }

    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        (0..self.all.len() as NodeId).filter(|&node| self.is_connected(node))
    }

    pub fn longest_patience(&self, route: &Route) -> Micros {
        route.replicas().map(|node| self.peers.patience(node)).max().unwrap_or(0)
    }

    /// Connected, not away, and has refused nothing lately.
    pub fn is_promising(&self, node: NodeId, now: Micros) -> bool {
        self.is_connected(node)
            && !self.peers.is_away(node, now)
            && self.fault(node, now) != Some(Fault::Refused)
    }

    /// Away, and not only on the word of nodes that it has since shown to be wrong about that.
    pub fn seems_dead(&self, node: NodeId, now: Micros) -> bool {
        let has_answered = self.all[usize::from(node)].has_answered_accusers;
        self.peers.is_silent(node, now) || (self.peers.advice.of(node).is_away && !has_answered)
    }

    /// Whether `accuser` calls `node` away, and `node` has not replied since.
    pub fn has_yet_to_answer(&self, node: NodeId, accuser: NodeId) -> bool {
        self.all[usize::from(accuser)].advice.of(node).is_away
            && !self.all[usize::from(node)].has_answered_accusers
    }

    pub fn is_of_a_crowd(&self) -> bool {
        self.is_quiet && self.dial_window > 0
    }

    /// Until this is called every request has the same luck. So reads that leave together go the same
    /// way, and share their packets.
    pub fn draw_again(&mut self) {
        self.courier = None;
        self.random = xxh3_64(&self.random.to_le_bytes());
        self.all.iter_mut().for_each(|it| it.backlog = it.unanswered.len());
    }

    /// 0 if `limit` is.
    pub fn draw_below(&mut self, limit: u64) -> u64 {
        self.draws += 1;
        self.luck(!self.draws) % limit.max(1)
    }

    fn draw(&self) -> Draw {
        Draw::of(self.random)
    }

    fn luck(&self, matter: u64) -> u64 {
        xxh3_64_with_seed(&matter.to_le_bytes(), self.random)
    }

    fn fault(&self, node: NodeId, now: Micros) -> Option<Fault> {
        let (fault, until) = self.all[usize::from(node)].fault?;
        (!is_due(until, MEMORY, now)).then_some(fault)
    }
}
