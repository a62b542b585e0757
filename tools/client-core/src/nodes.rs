//! Which nodes a client asks. It goes by what it has seen, and by the advice that came with its last
//! reply. Nothing here bears on safety.

use std::collections::VecDeque;

use hashbrown::HashMap;
use pawl_core::{
    Advice, Ask, BRIEF_WAIT, Batching, Breadth, Call, CallId, Calls, DEADLINE, Draw, HEALING,
    INTERVAL, Key, MAX_LISTINGS, MEMORY, Membership, MembershipNumber, Micros, NodeId, Peers,
    RackId, Room, ShardId, Welcome, is_due,
};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{SOUNDING, ShardMap, cover};

/// A node that this many peeks have passed over is tried again, since it may be faster now.
const PEEKS_BEFORE_RETRIAL: u64 = 1_024;
/// One batch in so many goes to the replicas, since it may be only the relays that are slow.
const BATCHES_PER_RETRIAL: u64 = 16;
/// A relay takes at most this many times an even share of the reads that look for one. Otherwise the whole
/// crowd would fall on the last node with room, before any of them had heard that it had none left.
const MOST_RELAY_SHARES: usize = 3;
/// A client goes by the median room of this many nodes. One alone may have just started, or have a low limit.
const ROOM_SAMPLE: usize = 3;

type Few = SmallVec<[NodeId; 8]>;

#[derive(Clone)]
pub(super) struct Nodes {
    pub peers: Peers,
    pub batching: Batching,
    /// The node that has been given a read that has yet to leave. The rest of its batch go there too.
    pub courier: Option<NodeId>,
    /// Indexed by node.
    all: Vec<Node>,
    /// Indexed by node: its rack, if it is a member of any shard. One that is not may have been retired.
    racks: Vec<Option<RackId>>,
    /// When the advice in `peers` was last borne out by a reply.
    advised_at: Option<Micros>,
    /// Whose advice that is, and about when that node gave it.
    adviser: (NodeId, Micros),
    /// The longest that any connected node asks for. One that has just started knows of no crowd.
    pub dial_window: Micros,
    /// When a reply last came, or a node was last sounded for one.
    in_touch_at: Micros,
    /// For each list of replicas, the quorum of the reads that have yet to leave, and when it was chosen.
    quorums: HashMap<Few, (Few, Micros)>,
    peeks: u64,
    random: u64,
    draws: u64,
}

#[derive(Clone, Default)]
struct Node {
    is_connected: bool,
    /// The last that it gave. A node repeats none that still stands.
    advice: Advice,
    /// When it last replied or gave its welcome.
    heard_at: Micros,
    /// What it has lately done wrong, and until when that is held against it.
    fault: Option<(Fault, Micros)>,
    /// Since its last reply it has been blamed or called away, or advice has lapsed. So its connection may be dead.
    is_in_question: bool,
    /// It has replied since any node last began to call it away. So it is alive, and the fault may be its accuser's.
    has_answered_accusers: bool,
    /// The count of all peeks when this node was last sent one.
    last_peek: u64,
    /// When each peek left that has had no reply, and how many of those there were when calls last left.
    unanswered: VecDeque<Micros>,
    backlog: u64,
    /// The listings that it has been sent and has not answered.
    listings: Vec<CallId>,
}

/// The worse comes last. A node that is cut off from its peers refuses every copy of a write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fault {
    SlowToCoordinate,
    Refused,
}

/// How a read is to reach its shard.
#[derive(Default)]
pub(super) struct Way {
    /// A relay takes one packet where peeks take two, and its node shares packets and rounds among all who ask it.
    pub through: Option<NodeId>,
    /// Nobody has room. A refusal would cost a node as much as an answer, so the client makes it.
    pub is_shut: bool,
}

impl Nodes {
    pub fn new(entropy: u64) -> Nodes {
        let mut peers = Peers::default();
        peers.is_quiet = true;
        Nodes {
            peers,
            batching: Batching::default(),
            courier: None,
            all: Vec::new(),
            racks: Vec::new(),
            advised_at: None,
            adviser: (0, 0),
            dial_window: 0,
            in_touch_at: 0,
            quorums: HashMap::new(),
            peeks: 0,
            random: entropy,
            draws: 0,
        }
    }

    pub fn follow(&mut self, map: &ShardMap) {
        self.racks.clear();
        for side in cover::sides(map) {
            for &node in side.members() {
                self.racks.resize(self.racks.len().max(usize::from(node) + 1), None);
                self.racks[usize::from(node)] = side.rack(node);
            }
        }
    }

    pub fn rack(&self, node: NodeId) -> Option<RackId> {
        *self.racks.get(usize::from(node))?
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
        self.all[index] = Node { is_connected: true, last_peek: self.peeks, ..Node::default() };
        self.peers.forget(node);
    }

    pub fn on_disconnected(&mut self, node: NodeId) {
        self.all.get_mut(usize::from(node)).map(std::mem::take);
        self.peers.forget(node);
        self.courier = None;
        self.quorums.clear();
    }

    pub fn on_peek(&mut self, node: NodeId, id: CallId, now: Micros) {
        self.peeks += 1;
        let it = &mut self.all[usize::from(node)];
        it.last_peek = self.peeks;
        it.unanswered.push_back(now);
        self.peers.on_request(node, id.into(), now);
    }

    /// Only a peek is answered at once, so only a peek shows whether a node is alive or gets advice about the
    /// others. A node that owes one, or has just been asked, needs no other. Where packets are scarce,
    /// a crowd's soundings would otherwise outnumber its reads.
    pub fn sound(&mut self, node: NodeId, now: Micros, out: &mut dyn Calls) {
        let is_scarce =
            self.is_of_a_crowd() && (self.peers.advice.of(node).pressure > 0 || self.pace(now) > 0);
        let gap = if is_scarce { BRIEF_WAIT } else { INTERVAL };
        if !self.peers.advice.of(node).is_swamped()
            && !self.peers.owes_a_reply(node)
            && self.peers.unasked_for(node, now) >= gap
        {
            self.on_peek(node, SOUNDING, now);
            self.in_touch_at = now;
            // The empty key is of the first shard, and no membership of that is newer than this one.
            let ask = Ask::Peek { key: Key::new(b""), wants_value: false };
            let membership = MembershipNumber::MAX;
            out.send(node, Call { id: SOUNDING, shard: 0, membership, ask });
        }
    }

    /// Whether an interval has passed with no reply, and no node sounded for one.
    pub fn is_out_of_touch(&self, now: Micros) -> bool {
        now.abs_diff(self.in_touch_at) >= INTERVAL
    }

    /// Gives when that peek left.
    pub fn on_peeked(&mut self, node: NodeId) -> Option<Micros> {
        let it = &mut self.all[usize::from(node)];
        let asked_at = it.unanswered.pop_front();
        it.backlog = it.backlog.min(it.unanswered.len() as u64);
        asked_at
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
        let before = std::mem::take(&mut self.all[usize::from(node)].advice);
        for (id, it) in (0..).zip(&mut self.all) {
            it.has_answered_accusers &= before.of(id).is_away || !advice.of(id).is_away;
        }
        self.all[usize::from(node)].advice = advice;
        self.dial_window = self.all.iter().map(|it| it.advice.dial_window()).max().unwrap_or(0);
    }

    /// A reply that has waited in a queue brings advice as old as that queue is long. The slowest would
    /// otherwise have the last word, and call back the clients that quicker ones had told of a flood.
    pub fn on_reply(&mut self, node: NodeId, id: CallId, peeked_at: Option<Micros>, now: Micros) {
        self.peers.on_reply(node, id.into(), now);
        self.in_touch_at = now;
        let it = &mut self.all[usize::from(node)];
        it.heard_at = now;
        (it.is_in_question, it.has_answered_accusers) = (false, true);
        let given_at = peeked_at.unwrap_or(now.saturating_sub(self.peers.newest_took()));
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
            let all = (0..).zip(&mut self.all).filter(|_| !self.peers.advice.is_all_well());
            all.for_each(|(id, it)| it.is_in_question |= self.peers.advice.of(id).is_away);
        }
    }

    /// A client that holds every request back hears nothing more, so advice has to lapse. It then refuses nothing.
    /// But for a while it still goes round the nodes that were swamped, or a quiet crowd would keep their queues full.
    pub fn forget_old_advice(&mut self, now: Micros) {
        if self.advised_at.take_if(|at| now.abs_diff(*at) >= DEADLINE).is_some() {
            self.peers.advice = self.peers.advice.of_swamped_nodes();
            // Any of them may go and return unheard of, and leave a dead connection.
            self.all.iter_mut().for_each(|node| node.is_in_question = true);
        }
        if self.advised_at.is_none() && now.abs_diff(self.adviser.1) >= HEALING {
            self.peers.advice = Advice::default();
        }
    }

    pub fn blame(&mut self, node: NodeId, fault: Fault, now: Micros) {
        self.all[usize::from(node)].is_in_question = true;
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

    pub fn longest_patience(&self, nodes: &[NodeId]) -> Micros {
        nodes.iter().map(|&node| self.peers.patience(node)).max().unwrap_or(0)
    }

    /// Connected, not away, and has refused nothing lately.
    pub fn is_promising(&self, node: NodeId, now: Micros) -> bool {
        self.is_connected(node)
            && !self.peers.is_away(node, now)
            && self.fault(node, now) != Some(Fault::Refused)
    }

    /// Whether the shard seems to have a read quorum up, but only with replicas that are not connected.
    pub fn is_quorum_out_of_reach(&self, membership: &Membership, now: Micros) -> bool {
        let is_up = |node| membership.is_replica(node) && !self.peers.is_away(node, now);
        // One that is cut off from its peers is away too, but still answers peeks.
        let answers = |node| {
            membership.is_replica(node) && self.is_connected(node) && !self.seems_dead(node, now)
        };
        !membership.replicas().iter().all(|&node| self.is_connected(node))
            && !membership.is_read_quorum(answers)
            && membership.is_read_quorum(is_up)
    }

    /// Whether the client would have heard by now if this node had been dead for long.
    pub fn is_vouched_for(&self, node: NodeId, now: Micros) -> bool {
        self.advised_at.is_some()
            && self.is_promising(node, now)
            && !self.peers.is_late(node, now)
            && !self.all[usize::from(node)].is_in_question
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

    /// Only pressure or slowness turns a read aside. Any other fault is for the read itself to find.
    ///
    /// A share alone bounds no queue until the nodes have found the right one, and never if the caller has a
    /// backlog, since each refusal then brings the next request at once. So a client that `is_behind` sends
    /// nothing to flooded nodes.
    pub fn choose_way(
        &self,
        shard: ShardId,
        membership: &Membership,
        is_write: bool,
        is_behind: bool,
        now: Micros,
    ) -> Way {
        let is_a_batch =
            self.pace(now) > 0 && !self.luck(u64::MAX / 2).is_multiple_of(BATCHES_PER_RETRIAL);
        if (self.peers.advice.is_all_well() && !is_a_batch) || !self.peers.is_quiet {
            return Way::default();
        }
        let draw = if is_write { self.draw().for_a_write() } else { self.draw() };
        let draw = if is_behind { draw.when_behind() } else { draw };
        let direct = self.welcome_of_a_quorum(membership, draw, |it| self.is_promising(it, now));
        if direct == Some(Welcome::Gladly) && !is_a_batch {
            return Way::default();
        }
        let advice = &self.peers.advice;
        let is_hot = advice.is_hot(shard);
        // Once most replicas shed, relays would all fall on the last that does not. A cover leaves no such choice.
        let sheds = |&&it: &&NodeId| self.is_connected(it) && advice.of(it).shed_percent() > 0;
        let shedding = membership.replicas().iter().filter(sheds);
        let most_shed = 2 * shedding.count() > membership.replicas().len();
        let is_relay_best = match direct {
            Some(_) => is_a_batch || !(is_hot || most_shed),
            None => self.is_quorum_out_of_reach(membership, now),
        };
        let courier = (is_relay_best && !is_write && self.is_of_a_crowd())
            .then(|| {
                self.courier
                    .filter(|_| is_a_batch)
                    .or_else(|| self.choose_courier(membership, draw, now))
            })
            .flatten();
        // If too few replicas seem to be up, the others will be tried too.
        let of_replicas = (direct.filter(|_| courier.is_none()))
            .or_else(|| {
                self.welcome_of_a_quorum(membership, draw, |it| !self.peers.is_away(it, now))
            })
            .or_else(|| self.welcome_of_a_quorum(membership, draw, |_| true));
        let welcome = of_replicas.max(courier.map(|node| advice.of(node).welcome(draw)));
        // A node that is no replica has to ask two, which pays only if it has many reads to share a round among.
        let bearable = if is_hot { Welcome::Gladly } else { Welcome::IfNeedBe };
        match (welcome > Some(bearable)).then(|| self.choose_one_with_room(draw, now)).flatten() {
            None => Way {
                through: courier,
                is_shut: welcome == Some(Welcome::Not) && self.advised_at.is_some(),
            },
            through => Way { through, is_shut: false },
        }
    }

    /// The best that some read quorum of these replicas would give.
    fn welcome_of_a_quorum(
        &self,
        membership: &Membership,
        draw: Draw,
        may_ask: impl Fn(NodeId) -> bool,
    ) -> Option<Welcome> {
        [Welcome::Gladly, Welcome::IfNeedBe, Welcome::Not].into_iter().find(|&worst| {
            membership.is_read_quorum(|node| {
                membership.is_replica(node)
                    && may_ask(node)
                    && self.peers.advice.of(node).welcome(draw) <= worst
            })
        })
    }

    fn choose_one_with_room(&self, draw: Draw, now: Micros) -> Option<NodeId> {
        let has_room = |&node: &NodeId| {
            let is_prompt = self.is_promising(node, now) && !self.peers.is_late(node, now);
            let welcome = self.peers.advice.of(node).welcome(draw);
            is_prompt && self.is_in_use(node) && welcome == Welcome::Gladly
        };
        let relays = SmallVec::<[_; 32]>::from_iter(self.connected().filter(has_room));
        let shares = relays.len().max(self.connected().count().div_ceil(MOST_RELAY_SHARES));
        relays.get(self.luck(u64::MAX) as usize % shares.max(1)).copied()
    }

    /// A replica if there is one, since it has only one other to ask.
    fn choose_courier(&self, membership: &Membership, draw: Draw, now: Micros) -> Option<NodeId> {
        let is_fit = |&node: &NodeId| self.is_promising(node, now) && self.is_in_use(node);
        let best = |nodes: &mut dyn Iterator<Item = NodeId>| {
            let ranked = self.rank(nodes.filter(is_fit), |node| !membership.contains(node), now);
            ranked
                .into_iter()
                .min_by_key(|&it| self.peers.advice.of(it).welcome(draw) == Welcome::Not)
        };
        best(&mut membership.replicas().iter().copied()).or_else(|| best(&mut self.connected()))
    }

    fn is_of_a_crowd(&self) -> bool {
        self.peers.is_quiet && self.dial_window > 0
    }

    /// The least time between two batches of reads.
    pub fn pace(&self, now: Micros) -> Micros {
        if self.is_of_a_crowd() { self.batching.pace(now) } else { 0 }
    }

    pub fn was_slow(&self) -> bool {
        self.is_of_a_crowd() && self.batching.was_slow()
    }

    pub fn hold(&self, came_at: Micros, now: Micros) -> Option<Micros> {
        self.batching.hold(came_at, now).filter(|_| self.is_of_a_crowd())
    }

    /// Lower is better. A refusal is worse than any slowness. The two ends of a cut call each other away, so
    /// what the client has seen of a live node counts for more than what others say of it.
    pub fn suspicion_as_coordinator(
        &self,
        node: NodeId,
        minds_slowness: bool,
        now: Micros,
    ) -> impl Ord + use<> {
        let is_shedding =
            self.peers.advice.of(node).welcome(self.draw().for_a_write()) == Welcome::Not;
        let is_away = self.peers.is_away(node, now);
        (
            self.seems_dead(node, now),
            is_away && self.all[usize::from(node)].advice.of(node).is_away,
            self.fault(node, now).filter(|&it| minds_slowness || it != Fault::SlowToCoordinate),
            is_away,
            minds_slowness && self.peers.is_late(node, now),
            is_shedding,
        )
    }

    /// Those of `candidates` that are connected, best first for a peek. Chance spreads the load among
    /// those that are within a factor of two of each other, and gives the faster ones more of it.
    pub fn rank(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        is_doubtful: impl Fn(NodeId) -> bool,
        now: Micros,
    ) -> SmallVec<[NodeId; 8]> {
        let (peers, mut scored) = (&self.peers, SmallVec::<[_; 8]>::new());
        for node in candidates.filter(|&node| self.is_connected(node)) {
            // A busy node sets its own share, and must get it to learn whether it can take more. When
            // every node is busy, their queues still tell them apart.
            let time = match peers.advice.of(node) {
                condition if condition.pressure > 0 => condition.queue().max(peers.newest_took()),
                _ if self.is_forgotten(node) => 0,
                _ => peers.expected(node, now),
            };
            // Its times are known only a queue late, and until then a busy client would give it everything.
            // A quiet one has too little under way to know of any queue.
            let ahead = if peers.is_quiet { 0 } else { self.all[usize::from(node)].backlog };
            let score = (time + 1) * (ahead + 1) * (256 + self.luck(node.into()) % 256);
            let is_late = peers.is_late(node, now);
            let has_refused = self.fault(node, now) == Some(Fault::Refused);
            let suspicion = (peers.is_away(node, now), is_late, has_refused, is_doubtful(node));
            scored.push((suspicion, peers.advice.of(node).welcome(self.draw()), score, node));
        }
        scored.sort_unstable();
        scored.into_iter().map(|(.., node)| node).collect()
    }

    /// Whom a read asks first. That takes longer to choose than all the rest of the read, so a busy
    /// client chooses once for those that leave together.
    pub fn first_quorum(&mut self, membership: &Membership, now: Micros) -> Few {
        let replicas = membership.replicas();
        if let Some((quorum, _)) = self.quorums.get(replicas).filter(|(_, at)| *at == now) {
            return Few::from_slice(quorum);
        }
        let ranked = self.rank(replicas.iter().copied(), |_| false, now);
        let quorum = membership.complete_read_quorum(|_| false, &ranked).unwrap_or_default();
        // One read is enough to try a node again.
        let is_a_retrial = quorum.iter().any(|&node| self.is_forgotten(node));
        if !(self.peers.is_quiet || is_a_retrial || quorum.is_empty()) {
            self.quorums.insert(Few::from_slice(replicas), (quorum.clone(), now));
        }
        quorum
    }

    fn is_forgotten(&self, node: NodeId) -> bool {
        self.peeks - self.all[usize::from(node)].last_peek > PEEKS_BEFORE_RETRIAL
    }

    /// Until this is called every request has the same luck. So reads that leave together go the same
    /// way, and share their packets.
    pub fn draw_again(&mut self) {
        self.quorums.clear();
        self.courier = None;
        self.random = xxh3_64(&self.random.to_le_bytes());
        self.all.iter_mut().for_each(|it| it.backlog = it.unanswered.len() as u64);
    }

    /// 0 if `limit` is.
    pub fn draw_below(&mut self, limit: u64) -> u64 {
        self.draws += 1;
        self.luck(!self.draws) % limit.max(1)
    }

    fn draw(&self) -> Draw {
        Draw::of(self.random)
    }

    pub fn luck(&self, matter: u64) -> u64 {
        xxh3_64_with_seed(&matter.to_le_bytes(), self.random)
    }

    fn fault(&self, node: NodeId, now: Micros) -> Option<Fault> {
        let (fault, until) = self.all[usize::from(node)].fault?;
        (!is_due(until, MEMORY, now)).then_some(fault)
    }
}
