//! Which node is given a request.

use pawl_core::{Draw, INTERVAL, MAX_CALLS, Micros, NodeId, Route, ShardId, Voters, Welcome};
use smallvec::SmallVec;

use super::{Fault, Nodes};

/// A node with room takes at most this many times an even share of the reads that look for one. Otherwise the whole
/// crowd would fall on the last such node, before any of them had heard that it had none left.
const MOST_SHARES: usize = 3;
/// A busy client's reads that leave together go to one replica, until it has been given this many.
const READS_IN_A_PACKET: usize = 32;

impl Nodes {
    /// The node that is to have the first copy of a read, or `Err` if the nodes have asked that the request be held
    /// back. A refusal would cost a node as much as an answer, so the client makes it.
    ///
    /// A quiet client chooses the node first, and then draws against it. Otherwise the whole crowd would fall on the
    /// one that sheds least.
    pub fn admit(
        &mut self,
        shard: ShardId,
        route: &Route,
        is_write: bool,
        now: Micros,
    ) -> Result<Option<NodeId>, ()> {
        let draw = if is_write { self.draw().for_a_write() } else { self.draw() };
        let (advice, none) = (&self.peers.advice, Voters::default());
        let best = || self.choose(route, &none, Some(draw).filter(|_| !self.is_quiet), now);
        let Some(node) = self.courier_for(route, draw, now).or_else(best) else { return Ok(None) };
        // A node that is no replica has one more to ask, which pays only if it has many reads to share a round among.
        let bearable = if advice.is_hot(shard) { Welcome::Gladly } else { Welcome::IfNeedBe };
        let welcome = advice.of(node).welcome(draw);
        if welcome <= bearable || !self.is_quiet {
            return Ok(Some(node));
        }
        match self.choose_one_with_room(welcome, draw, now) {
            None if welcome == Welcome::Not && self.advised_at.is_some() => {
                self.may_ask_again(now).then_some(Some(node)).ok_or(())
            }
            other => Ok(other.or(Some(node))),
        }
    }

    /// A client that holds back nearly everything would be slow to hear that it need not. So it lets one request
    /// through when its advice is old, and the larger its crowd, the older that must be.
    fn may_ask_again(&mut self, now: Micros) -> bool {
        let since = self.advised_at.unwrap_or(0).max(self.asked_again_at);
        let is_time = now.abs_diff(since) >= (self.dial_window / 20).max(2 * INTERVAL);
        if is_time {
            self.asked_again_at = now;
        }
        is_time
    }

    /// For a read that the `taken` nodes have not answered.
    pub fn choose_reader(&self, route: &Route, taken: &Voters, now: Micros) -> Option<NodeId> {
        self.choose(route, taken, Some(self.draw()), now)
    }

    /// How long a read may take at this node. It has no longer for being a slow one, if a replica is much quicker.
    ///
    /// Busy nodes save packets by answering later. A crowd that had not heard of that would hedge nearly every read.
    pub fn patience_for_a_read(&self, node: NodeId, route: &Route) -> Micros {
        let others = route.replicas().filter(|&it| self.is_connected(it));
        let patience = others
            .map(|it| 2 * self.peers.patience(it))
            .fold(self.peers.patience(node), Micros::min);
        if self.is_of_a_crowd() && self.advised_at.is_none() {
            patience.max(INTERVAL)
        } else {
            patience
        }
    }

    /// A replica makes the best coordinator of a write, and the same one for all clients keeps the writes of a
    /// register from meeting each other. A notary is next best. But any node will do, except those that are `taken`.
    ///
    /// A contested register leaves no node for being slow. Its other writers would stay, the two coordinators would outbid
    /// each other, and each write that this slowed would move the register again.
    pub fn choose_coordinator(
        &self,
        route: &Route,
        taken: &Voters,
        is_contested: bool,
        now: Micros,
    ) -> Option<NodeId> {
        let replicas = route.replicas().filter(|&it| self.is_connected(it));
        let late = replicas.clone().filter(|&node| !is_contested && self.peers.is_late(node, now));
        let late = Voters::from_iter(late.chain(taken.iter()));
        let standing = |&node: &NodeId| {
            (
                self.suspicion_as_coordinator(node, route, !is_contested, now),
                self.shares_a_rack(node, &late),
            )
        };
        let is_free = |node: &NodeId| !taken.contains(*node);
        let best = replicas.clone().filter(is_free).min_by_key(standing);
        if best.is_some() && replicas.clone().any(|node| self.is_promising(node, now)) {
            return best;
        }
        // The replicas in reach may be the ones that are cut off from the rest.
        let spread = |&node: &NodeId| {
            (
                standing(&node),
                !route.contains(node),
                self.distance(node, route),
                self.luck(node.into()),
            )
        };
        let free = || self.connected().filter(is_free);
        let promising = free().filter(|&it| self.is_promising(it, now) && self.is_in_use(it));
        promising.min_by_key(spread).or(best).or_else(|| free().min_by_key(spread))
    }

    /// A quiet client sends all that it reads of a cell in one packet.
    fn courier_for(&self, route: &Route, draw: Draw, now: Micros) -> Option<NodeId> {
        self.courier.filter(|&node| {
            self.is_quiet
                && self.takes_a_call(node)
                && self.distance(node, route) <= 1
                && !self.has_lost_cell(node, route)
                && self.is_promising(node, now)
                && self.peers.advice.of(node).welcome(draw) != Welcome::Not
        })
    }

    /// The other nodes are looked at only if the replicas leave no choice, since there may be many.
    fn choose(
        &self,
        route: &Route,
        taken: &Voters,
        draw: Option<Draw>,
        now: Micros,
    ) -> Option<NodeId> {
        let is_free = |node: &NodeId| self.takes_a_call(*node) && !taken.contains(*node);
        let rate = |node| {
            let welcome = draw.map(|draw| self.peers.advice.of(node).welcome(draw));
            let suspicion = (
                self.peers.is_away(node, now),
                self.has_lost_cell(node, route),
                !self.is_in_use(node),
                welcome == Some(Welcome::Not),
                self.fault(node, now) == Some(Fault::Refused),
                self.peers.is_late(node, now),
                // It would make a check of that cell for this read alone.
                self.distance(node, route) > 1,
                self.shares_a_rack(node, taken),
            );
            (suspicion, welcome, self.cost(node, route, now), node)
        };
        let replicas = SmallVec::<[_; 8]>::from_iter(route.replicas().filter(is_free).map(rate));
        let best = if replicas.iter().filter(|it| it.0 == Default::default()).count() > 1 {
            replicas.into_iter().min()
        } else {
            self.connected().filter(is_free).map(rate).min()
        };
        best.map(|(.., node)| node)
    }

    /// Chance spreads the load among the nodes that are within a factor of two of each other, and gives the faster
    /// ones more of it.
    fn cost(&self, node: NodeId, route: &Route, now: Micros) -> u64 {
        // A busy node sets its own share, and must get it to learn whether it can take more. When
        // every node is busy, their queues still tell them apart.
        let condition = self.peers.advice.of(node);
        let time =
            if condition.pressure > 0 { condition.queue() } else { self.peers.expected(node, now) };
        // One that has been slow would otherwise never again be the best of five.
        let time = time.max(self.peers.newest_took() * 3 / 2);
        // Its times are known only a queue late, and until then a busy client would give it everything.
        // A quiet one has too little under way to know of any queue.
        let it = &self.all[usize::from(node)];
        let unsent = it.unanswered.len() - it.backlog;
        let ahead =
            if self.is_quiet { 0 } else { it.unanswered.len() - unsent % READS_IN_A_PACKET };
        ((time + 1) * (ahead as u64 + 1) * (256 + self.luck(node.into()) % 256))
            << self.distance(node, route)
    }

    /// Some room is left for writes.
    fn takes_a_call(&self, node: NodeId) -> bool {
        self.is_connected(node) && self.all[usize::from(node)].unanswered.len() < MAX_CALLS * 3 / 4
    }

    /// 0 for a replica, 1 for another node of the shard's cell, and 2 for any other.
    fn distance(&self, node: NodeId, route: &Route) -> u32 {
        let is_of_its_cell = || self.seat(node).is_some_and(|it| it.cell == route.replicas[0].cell);
        if route.is_replica(node) { 0 } else { 2 - u32::from(is_of_its_cell()) }
    }

    /// Nodes in one rack fail together.
    fn shares_a_rack(&self, node: NodeId, others: &Voters) -> bool {
        others.iter().any(|it| self.rack(it) == self.rack(node))
    }

    /// One that is more welcoming than `worse`.
    fn choose_one_with_room(&self, worse: Welcome, draw: Draw, now: Micros) -> Option<NodeId> {
        let has_room = |&node: &NodeId| {
            let is_prompt = self.is_promising(node, now) && !self.peers.is_late(node, now);
            let welcome = self.peers.advice.of(node).welcome(draw);
            is_prompt && self.is_in_use(node) && welcome < worse
        };
        let nodes = SmallVec::<[_; 32]>::from_iter(self.connected().filter(has_room));
        let shares = nodes.len().max(self.connected().count().div_ceil(MOST_SHARES));
        nodes.get(self.luck(u64::MAX) as usize % shares.max(1)).copied()
    }

    /// Lower is better. A refusal is worse than any slowness. The two ends of a cut call each other away, so
    /// what the client has seen of a live node counts for more than what others say of it.
    fn suspicion_as_coordinator(
        &self,
        node: NodeId,
        route: &Route,
        minds_slowness: bool,
        now: Micros,
    ) -> impl Ord + use<> {
        let is_shedding =
            self.peers.advice.of(node).welcome(self.draw().for_a_write()) == Welcome::Not;
        let is_away = self.peers.is_away(node, now);
        (
            self.seems_dead(node, now),
            is_away && self.all[usize::from(node)].advice.of(node).is_away,
            self.has_lost_cell(node, route),
            self.fault(node, now).filter(|&it| minds_slowness || it != Fault::SlowToCoordinate),
            is_away,
            minds_slowness && self.peers.is_late(node, now),
            is_shedding,
        )
    }
}
