//! A client that reads in one round trip, by applying the read rule itself.
//!
//! It asks a read quorum of replicas at once, and another replica if one is late, so no node can
//! hold it up. Only replies to that one read count, and nothing is cached. Whatever else there is
//! to do, it hands to a node to coordinate.

mod budget;
mod call;
mod nodes;
mod peek;
mod relay;
mod rounds;
mod task;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use hashbrown::HashSet;
use slab::Slab;

use self::budget::{Budgets, Hedged};
pub use self::call::{Ask, Call, CallId, CallReply, Calls, Peeked};
use self::nodes::Nodes;
use self::rounds::{Place, Rounds};
use self::task::Task;
use crate::voters::Voters;
use crate::{Failure, Key, Membership, Micros, NodeId, Operation, Outcome, ShardId, Ticket};

const MAX_TASKS: usize = 1 << 16;
/// Ends before the shortest timeout of any stock client, for those that come through a proxy.
const LONGEST_WAIT: Micros = 1_800_000;
/// A round that is held back must be left most of that time. One that is older than this, as after
/// a pause of the process, takes no more reads, since they would share its deadline.
const LONGEST_HOLD: Micros = 250_000;

/// Its clock must never go back.
#[derive(Clone)]
pub struct DirectClient {
    memberships: Vec<Membership>,
    nodes: Nodes,
    budgets: Budgets,
    counts: DirectCounts,
    /// A call's id is a count of tasks, with the task's slot in its low bits.
    tasks: Slab<(Task, Micros)>,
    begun: u64,
    /// An entry is void unless its time is the one that its task is stored with.
    timers: BinaryHeap<Reverse<(Micros, CallId)>>,
    rounds: Rounds,
    /// The registers that a node is reading for this client.
    relayed: HashSet<Key>,
    outcomes: Vec<(Ticket, Outcome)>,
}

/// What a client has done since it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DirectCounts {
    /// Rounds of reading that the replicas' own replies answered.
    pub peeked: u64,
    /// Rounds of reading that were handed to a node.
    pub relayed: u64,
    /// Reads that joined another read's round.
    pub shared: u64,
    /// Rounds of reading that waited to begin, because their key had enough under way.
    pub held: u64,
    /// Second replies from replicas that had met a write.
    pub follow_ups: u64,
    pub hedges: u64,
    /// Hedges that the budget had no room for.
    pub hedges_withheld: u64,
}

impl DirectCounts {
    pub fn named(self) -> [(&'static str, u64); 7] {
        [
            ("peeked", self.peeked),
            ("relayed", self.relayed),
            ("shared", self.shared),
            ("held", self.held),
            ("follow_ups", self.follow_ups),
            ("hedges", self.hedges),
            ("hedges_withheld", self.hedges_withheld),
        ]
    }
}

/// What a task uses to take a step.
struct Context<'a> {
    id: CallId,
    shard: ShardId,
    membership: &'a Membership,
    nodes: &'a mut Nodes,
    budgets: &'a mut Budgets,
    rounds: &'a mut Rounds,
    relayed: &'a mut HashSet<Key>,
    counts: &'a mut DirectCounts,
    now: Micros,
    out: &'a mut dyn Calls,
}

impl DirectClient {
    /// `memberships` is indexed by shard, and must come from a node. No node is connected yet.
    pub fn new(memberships: Vec<Membership>, entropy: u64) -> DirectClient {
        DirectClient {
            memberships,
            nodes: Nodes::new(entropy),
            budgets: Budgets::new(),
            counts: DirectCounts::default(),
            tasks: Slab::new(),
            begun: 0,
            timers: BinaryHeap::new(),
            rounds: Rounds::default(),
            relayed: HashSet::new(),
            outcomes: Vec::new(),
        }
    }

    pub fn memberships(&self) -> &[Membership] {
        &self.memberships
    }

    /// Begins an operation. Exactly one outcome will follow under `ticket`.
    pub fn submit(
        &mut self,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
        now: Micros,
        out: &mut dyn Calls,
    ) {
        let mut place = match &operation {
            Operation::Read { key } => self.rounds.place(key),
            _ => Place::Begin,
        };
        // No replica has been asked yet, so every reply will be made after this read began too.
        if let Place::Join(id) = place
            && let Some(slot) = self.slot_of(id)
        {
            if self.tasks[slot].0.age(now) <= LONGEST_HOLD {
                self.counts.shared += 1;
                return self.tasks[slot].0.tickets.push(ticket);
            }
            place = Place::Hold;
        }
        if self.tasks.len() >= MAX_TASKS {
            return self.outcomes.push((ticket, Outcome::Failed(Failure::Overloaded)));
        }
        self.begun += 1;
        self.budgets.of(Hedged::Peek).on_request(now);
        let id = self.begun * MAX_TASKS as u64 + self.tasks.vacant_key() as u64;
        let mut task = Task::new(id, ticket, shard, operation, now);
        if let (Place::Hold, Some(key)) = (place, task.read_key()) {
            self.counts.held += 1;
            self.rounds.on_held(key, id);
            // The rounds ahead of it may be stuck where a new one would not be.
            let replicas = self.memberships[usize::from(shard)].replicas().iter();
            let connected = replicas.filter(|&&node| self.nodes.is_connected(node));
            let patience = connected.map(|&node| self.nodes.patience(node)).max();
            task.begin_at(now.saturating_add(patience.unwrap_or(0).min(LONGEST_HOLD)));
        }
        let slot = self.tasks.insert((task, 0));
        self.step(slot, now, out, |_, _| {});
    }

    /// Must be called before any of the calls made so far leaves. A read that begins later may not
    /// share their replies, since those could be older than it is.
    pub fn before_sending(&mut self) {
        self.rounds.before_sending();
        self.nodes.draw_again();
    }

    pub fn on_reply(
        &mut self,
        from: NodeId,
        id: CallId,
        reply: CallReply,
        now: Micros,
        out: &mut dyn Calls,
    ) {
        if !self.nodes.is_connected(from) {
            return;
        }
        match &reply {
            CallReply::Peeked(Some(_)) => self.nodes.on_peeked(from, now),
            CallReply::Peeked(None) => {
                self.nodes.on_peeked(from, now);
                self.nodes.on_refusal(from, now);
            }
            CallReply::FollowUp(_) => self.counts.follow_ups += 1,
            CallReply::Ran(_) => {}
            CallReply::Moved(shard, membership) => return self.adopt(*shard, membership, now, out),
            CallReply::Addresses(_) => return,
        }
        if let Some(slot) = self.slot_of(id) {
            self.step(slot, now, out, |task, context| task.on_reply(from, reply, context));
        }
    }

    /// Takes up a membership that a node has given, unless it is older. The caller should then
    /// connect to any replicas that are new.
    pub fn adopt(
        &mut self,
        shard: ShardId,
        membership: &Membership,
        now: Micros,
        out: &mut dyn Calls,
    ) {
        let held = self.memberships.get_mut(usize::from(shard));
        let Some(held) = held.filter(|held| held.number() < membership.number()) else { return };
        *held = membership.clone();
        let of_shard = self.tasks.iter().filter(|(_, (task, _))| task.shard == shard);
        let ids = of_shard.map(|(_, (task, _))| task.id).collect();
        self.step_each(ids, now, out, Task::on_new_membership);
    }

    /// The node must have said, over an authenticated connection, that this is its number.
    pub fn on_connected(&mut self, node: NodeId) {
        self.nodes.on_connected(node);
    }

    /// Nothing more will come of the calls that were sent to `node`.
    pub fn on_disconnected(&mut self, node: NodeId, now: Micros, out: &mut dyn Calls) {
        self.nodes.on_disconnected(node, now);
        let ids = self.tasks.iter().map(|(_, (task, _))| task.id).collect();
        self.step_each(ids, now, out, |task, context| task.on_disconnected(node, context));
    }

    /// For how long `node` has owed a reply and sent none.
    pub fn silence(&self, node: NodeId, now: Micros) -> Micros {
        self.nodes.silence(node, now)
    }

    /// Whether `node` seems to be dead, and not just behind a network that is slow for every node.
    pub fn is_silent(&self, node: NodeId, now: Micros) -> bool {
        self.nodes.is_silent(node, now)
    }

    /// A silence that live nodes have lately come close to, so that it is no sign of a fault.
    pub fn tolerated_silence(&self) -> Micros {
        self.nodes.tolerated_silence()
    }

    /// When [`DirectClient::tick`] next has something to do.
    pub fn wake_at(&mut self) -> Option<Micros> {
        while let Some(&Reverse((at, id))) = self.timers.peek() {
            if self.slot_of(id).is_some_and(|slot| self.tasks[slot].1 == at) {
                return Some(at);
            }
            self.timers.pop();
        }
        None
    }

    /// Hedges, retries and gives up, as each falls due. Hand over the replies that have come first,
    /// so that a pause of this process is not taken for the silence of the nodes.
    pub fn tick(&mut self, now: Micros, out: &mut dyn Calls) {
        while self.wake_at().is_some_and(|at| at <= now) {
            let Reverse((_, id)) = self.timers.pop().expect("a timer is due");
            let slot = self.slot_of(id).expect("its task is under way");
            self.tasks[slot].1 = 0;
            self.step(slot, now, out, Task::on_timeout);
        }
    }

    /// Moves the outcomes so far to the end of `into`.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        into.append(&mut self.outcomes);
    }

    pub fn counts(&self) -> DirectCounts {
        self.counts
    }

    fn slot_of(&self, id: CallId) -> Option<usize> {
        let slot = (id % MAX_TASKS as u64) as usize;
        self.tasks.get(slot).is_some_and(|(task, _)| task.id == id).then_some(slot)
    }

    /// A task that ends may release a held one, which may end before its turn here has come.
    fn step_each(
        &mut self,
        ids: Vec<CallId>,
        now: Micros,
        out: &mut dyn Calls,
        event: impl Fn(&mut Task, &mut Context),
    ) {
        for id in ids {
            if let Some(slot) = self.slot_of(id) {
                self.step(slot, now, out, &event);
            }
        }
    }

    fn release(&mut self, held: CallId, now: Micros, out: &mut dyn Calls) {
        let slot = self.slot_of(held).expect("a round that has ended is not held");
        self.step(slot, now, out, |task, _| task.begin_at(now));
    }

    /// Gives a task an event, and then either ends it or sees that it will be woken.
    fn step(
        &mut self,
        slot: usize,
        now: Micros,
        out: &mut dyn Calls,
        event: impl FnOnce(&mut Task, &mut Context),
    ) {
        let DirectClient { memberships, nodes, budgets, rounds, relayed, counts, tasks, .. } = self;
        let (task, timer) = &mut tasks[slot];
        let (id, shard) = (task.id, task.shard);
        let membership = &memberships[usize::from(shard)];
        let context = &mut Context {
            id,
            shard,
            membership,
            nodes,
            budgets,
            rounds,
            relayed,
            counts,
            now,
            out,
        };
        event(task, context);
        if let Some(outcome) = task.advance(context) {
            let (task, _) = tasks.remove(slot);
            task.relayed_read().map(|key| relayed.remove(key));
            let held = task.read_key().and_then(|key| rounds.on_ended(key, id, task.has_begun()));
            self.outcomes.extend(task.tickets.into_iter().map(|ticket| (ticket, outcome.clone())));
            held.into_iter().for_each(|id| self.release(id, now, out));
        } else if std::mem::replace(timer, task.due_at()) != *timer {
            self.timers.push(Reverse((*timer, task.id)));
        }
    }
}

impl Context<'_> {
    fn call(&mut self, node: NodeId, ask: Ask) {
        let membership = self.membership.number();
        self.out.send(node, Call { id: self.id, shard: self.shard, membership, ask });
    }

    /// Whether the shard's replicas cannot be asked for want of room. Any other fault is for the
    /// task to find.
    fn is_shard_full(&self) -> bool {
        let Context { membership, nodes, now, .. } = self;
        let has_room = |node| {
            membership.is_replica(node)
                && nodes.is_connected(node)
                && !(nodes.is_silent(node, *now) || nodes.is_full(node, *now))
        };
        membership.replicas().iter().any(|&node| nodes.is_full(node, *now))
            && !membership.is_read_quorum(has_room)
    }

    /// Asking another node in place of dead ones adds no load, so it is not charged to the budget.
    fn may_hedge(&mut self, hedged: Hedged, late: &Voters) -> bool {
        let alive = late.iter().filter(|&node| !self.nodes.is_silent(node, self.now));
        let is_allowed = self.budgets.of(hedged).spend(alive.count());
        *if is_allowed { &mut self.counts.hedges } else { &mut self.counts.hedges_withheld } += 1;
        is_allowed
    }
}
