//! What a task uses to take a step.

use pawl_core::{
    Ask, Budget, Call, CallId, Calls, Contests, KnownEpochs, Micros, NodeId, Period, Rounds, Route,
    ShardId, Voters,
};

use super::dials::Dials;
use super::nodes::{Fault, Nodes};
use super::{Asked, DirectCounts, Hedged};

pub(super) struct Context<'a> {
    pub id: CallId,
    pub shard: ShardId,
    pub route: &'a Route,
    pub nodes: &'a mut Nodes,
    pub dials: &'a Dials,
    pub epochs: &'a mut KnownEpochs,
    pub last_epoch: Option<Period>,
    pub deadline: Micros,
    pub budgets: &'a mut [Budget; 2],
    pub rounds: &'a mut Rounds,
    pub contests: &'a mut Contests,
    /// It is a plain write of a register that is among those.
    pub is_contested: bool,
    pub counts: &'a mut DirectCounts,
    pub asked: Asked,
    pub now: Micros,
    pub out: &'a mut dyn Calls,
}

impl Context<'_> {
    /// Whether a write that left now would name a later epoch than its caller allows.
    pub fn is_outdated(&self) -> bool {
        self.last_epoch.is_some() && self.epochs.is_past(self.shard, self.last_epoch)
    }

    /// See [`KnownEpochs::admit`].
    pub fn admit(&mut self, epoch: Period) -> Option<Period> {
        self.epochs.admit(self.shard, self.last_epoch, epoch)
    }

    pub fn call(&mut self, node: NodeId, ask: Ask) {
        self.nodes.on_call(node, self.now);
        self.asked.on_call(node);
        self.out
            .send(node, Call { id: self.id, shard: self.shard, edition: self.route.edition, ask });
    }

    pub fn sound(&mut self, node: NodeId) {
        self.nodes.sound(node, self.now, self.out);
    }

    pub fn choose_coordinator(&self, taken: &Voters) -> Option<NodeId> {
        self.nodes.choose_coordinator(self.route, taken, self.is_contested, self.now)
    }

    pub fn on_refusal(&mut self, node: NodeId) {
        self.nodes.blame(node, Fault::Refused, self.now);
        self.sound_the_accused(node);
    }

    /// A node that fails the client may be the one that is cut off, so the replicas that it calls away are
    /// given the chance to answer for themselves.
    pub fn sound_the_accused(&mut self, accuser: NodeId) {
        for node in self.route.replicas() {
            if self.nodes.is_connected(node) && self.nodes.has_yet_to_answer(node, accuser) {
                self.sound(node);
            }
        }
    }

    /// Whether a refusal is final, since no node that the client has or is about to have can reach the shard's cell.
    /// To wait would fill the caller's pool of connections, and so hold up the requests of other cells.
    pub fn is_cell_lost(&self, refuser: NodeId) -> bool {
        let has_lost = |node| self.nodes.has_lost_cell(node, self.route);
        has_lost(refuser)
            && self
                .nodes
                .connected()
                .all(|it| has_lost(it) || self.nodes.peers.is_away(it, self.now))
            && self.dials.has_tried_all(self.nodes)
    }

    /// Whether this node holds nothing, though the client is connected to others that do. It may have asked members
    /// that the shard has left long ago.
    pub fn is_outsider(&self, node: NodeId) -> bool {
        !self.nodes.is_in_use(node)
            && self.nodes.connected().any(|other| self.nodes.is_in_use(other))
    }

    /// Asking another node in place of dead ones adds no load, so a hedge is charged only for the others. A
    /// node that is silent under pressure is more likely swamped than dead.
    pub fn count_alive(&self, late: &Voters) -> usize {
        let peers = &self.nodes.peers;
        let is_dead = |node| peers.is_away(node, self.now) && peers.advice.of(node).pressure == 0;
        late.iter().filter(|&node| !is_dead(node)).count()
    }

    pub fn may_hedge(&mut self, hedged: Hedged, cost: usize) -> bool {
        // A node has others to ask, so if nearly all shed, a hedge would only join their queues.
        let has_room = |&node: &NodeId| self.nodes.peers.advice.of(node).shed_percent() == 0;
        let is_allowed = self.route.replicas().filter(has_room).count()
            >= self.route.replicas.len().min(2)
            && self.budgets[hedged as usize].spend(cost);
        *if is_allowed { &mut self.counts.hedges } else { &mut self.counts.hedges_withheld } += 1;
        is_allowed
    }
}
