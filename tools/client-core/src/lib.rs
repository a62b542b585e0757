//! The client library's logic: which node is given each request, and when another is.
//!
//! A node coordinates every request, so the client counts no quorums and caches nothing. A read goes to another node
//! as well once it is late, so no node can hold it up.

mod asked;
mod caller;
mod context;
mod cover;
mod dials;
mod nodes;
mod reading;
mod relay;
mod task;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use hashbrown::HashMap;
use pawl_core::{
    Admission, Advice, BRIEF_WAIT, Breadth, Budget, CallId, CallReply, Calls, Contests, Failure,
    INTERVAL, KnownEpochs, Micros, NodeId, Operation, Outcome, Period, Place, Rounds, Route,
    Routes, ShardId, Ticket,
};
use slab::Slab;

pub use self::asked::Asked;
pub use self::caller::Caller;
use self::context::Context;
use self::dials::Dials;
use self::nodes::Nodes;
use self::task::{Stage, Task};

const MAX_TASKS: usize = 1 << 16;
/// A round that is held back must be left most of its time. One that is older than this, as after a
/// pause of the process, takes no more reads, since they would share its deadline.
const LONGEST_HOLD: Micros = BRIEF_WAIT / 2;
/// A client that begins this many requests in an interval is not one of a crowd. It shares packets and
/// rounds by itself, and hears enough to keep to what the nodes can do. It may also be one that sends
/// only as fast as it is answered, and would just fail the faster if it refused itself.
const BUSY_CLIENT: u32 = 128;

/// The id of a ping. No task has it.
const SOUNDING: CallId = 0;

/// Its clock must never go back.
#[derive(Clone)]
pub struct DirectClient {
    routes: Routes,
    /// The time that each request has. It is for the nodes to say.
    pub deadline: Micros,
    /// The time that a plain write has once it may have been stored, if that is longer.
    pub time_in_doubt: Micros,
    nodes: Nodes,
    dials: Dials,
    epochs: KnownEpochs,
    /// Indexed by [`Hedged`].
    budgets: [Budget; 2],
    /// For reads, and for writes. A shard that cannot write may still read, so neither waits behind the other.
    admissions: [Admission<CallId>; 2],
    /// The present interval, and how many requests began in it and in the one before.
    rate: (u64, [u32; 2]),
    counts: DirectCounts,
    /// A call's id is a count of tasks, with the task's slot in its low bits.
    tasks: Slab<(Task, Micros)>,
    /// Of the shards that have any.
    tasks_per_shard: HashMap<ShardId, usize>,
    begun: u64,
    /// An entry is void unless its time is the one that its task is stored with.
    timers: BinaryHeap<Reverse<(Micros, CallId)>>,
    rounds: Rounds,
    contests: Contests,
    outcomes: Vec<(Ticket, Outcome, Asked)>,
}

/// Each kind earns its own hedges. A write costs the nodes many times what a read does, and there
/// are few enough of them that the reads' budget would pay for two more copies of every one.
#[derive(Clone, Copy)]
enum Hedged {
    Read,
    Relay,
}

/// What is to be done about one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkChange {
    /// It ends in a welcome, or in [`DirectClient::on_dial_failed`]. So many dials have failed before it.
    Dial { node: NodeId, failures: u32 },
    /// No request waits for this node, and the client already takes it for disconnected.
    Close(NodeId),
}

/// What a client has done since it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DirectCounts {
    /// Rounds of reading that a replica of the key answered.
    pub direct: u64,
    /// Those that another node answered.
    pub relayed: u64,
    /// Requests that were refused without being sent, because no node had room.
    pub shed: u64,
    /// Reads that joined another read's round.
    pub shared: u64,
    /// Rounds of reading that waited to begin, because their key had enough under way.
    pub held: u64,
    pub hedges: u64,
    /// Hedges that the budget had no room for.
    pub hedges_withheld: u64,
}

impl DirectCounts {
    pub fn named(self) -> [(&'static str, u64); 7] {
        [
            ("direct", self.direct),
            ("relayed", self.relayed),
            ("shed", self.shed),
            ("shared", self.shared),
            ("held", self.held),
            ("hedges", self.hedges),
            ("hedges_withheld", self.hedges_withheld),
        ]
    }
}

impl DirectClient {
    /// `routes` must come from a node. No node is connected yet.
    pub fn new(routes: impl Into<Routes>, entropy: u64) -> DirectClient {
        let (routes, mut nodes) = (routes.into(), Nodes::new(entropy));
        nodes.follow(&routes);
        DirectClient {
            contests: Contests::new(pawl_core::DEADLINE),
            admissions: std::array::from_fn(|_| Admission::new(2 * BRIEF_WAIT)),
            tasks_per_shard: HashMap::new(),
            routes,
            deadline: pawl_core::DEADLINE,
            time_in_doubt: 0,
            dials: Dials::new(nodes.draw_below(u64::MAX)),
            nodes,
            epochs: KnownEpochs::default(),
            budgets: Default::default(),
            rate: Default::default(),
            counts: DirectCounts::default(),
            tasks: Slab::new(),
            begun: 0,
            timers: BinaryHeap::new(),
            rounds: Rounds::of_reads(),
            outcomes: Vec::new(),
        }
    }

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    /// The nodes that hold replicas.
    pub fn holders(&self) -> Vec<NodeId> {
        cover::holders(&self.routes).iter().map(|seat| seat.node).collect()
    }

    /// The nodes that it means to be connected to.
    pub fn wanted(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.dials.wanted.iter().copied()
    }

    pub fn breadth(&self) -> Breadth {
        self.dials.breadth
    }

    /// No other node will be dialled. To be called before the first welcome.
    pub fn pin(&mut self, node: NodeId) {
        self.dials.pin(node);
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
        self.submit_for(None, ticket, shard, operation, now, out);
    }

    /// The same, for a write whose caller may give up. No copy of it leaves after that, but one that has left may
    /// still give its outcome.
    pub fn submit_for(
        &mut self,
        caller: Option<Caller>,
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
        // No node has been asked yet, so every answer will be found after this read began too.
        if let Place::Join(id) = place
            && let Some(slot) = self.slot_of(id)
        {
            if self.tasks[slot].0.age(now) <= LONGEST_HOLD {
                self.counts.shared += 1;
                return self.tasks[slot].0.tickets.push(ticket);
            }
            place = Place::Hold;
        }
        // A shard may hold no more than is left free, so those that are down leave room for the rest.
        if self.tasks_per_shard.get(&shard).copied().unwrap_or(0) >= MAX_TASKS - self.tasks.len() {
            return self.outcomes.push((
                ticket,
                Outcome::Failed(Failure::Overloaded),
                Asked::default(),
            ));
        }
        *self.tasks_per_shard.entry(shard).or_default() += 1;
        self.begun += 1;
        // Watches follow their shards however quiet their program is.
        if !matches!(operation, Operation::Follow(_)) {
            self.count_request(now);
        }
        let id = self.begun * MAX_TASKS as u64 + self.tasks.vacant_key() as u64;
        let mut task = Task::new(id, ticket, shard, operation, self.deadline, now);
        (task.time_in_doubt, task.caller) = (self.time_in_doubt, caller);
        if let (Place::Hold, Some(key)) = (place, task.read_key()) {
            self.counts.held += 1;
            self.rounds.on_held(key, id);
            // The rounds ahead of it may be stuck where a new one would not be.
            let patience = self.nodes.longest_patience(&self.routes[shard]);
            task.stage = Stage::Held(now.saturating_add(patience.min(LONGEST_HOLD)));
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
        let outcome = match reply {
            CallReply::Ran(outcome) => outcome,
            CallReply::Unsupported => Outcome::Failed(Failure::Withdrawn),
            CallReply::Pong => return self.nodes.on_reply(from, id, now),
            CallReply::Moved(shard, route) => return self.adopt(shard, &route, now),
            CallReply::Advice(advice) => return self.nodes.on_advice(from, advice),
            CallReply::Addresses(_)
            | CallReply::Epochs(_)
            | CallReply::Revoked
            | CallReply::Unknown
            | CallReply::Hint(..) => return,
        };
        self.nodes.on_ran(from, id);
        self.nodes.on_reply(from, id, now);
        if let Some(slot) = self.slot_of(id) {
            self.step(slot, now, out, |task, context| task.on_reply(from, Some(outcome), context));
        }
    }

    /// Takes up a route that a node has given, unless it is older.
    pub fn adopt(&mut self, shard: ShardId, route: &Route, now: Micros) {
        if self.routes.get(shard).is_some_and(|held| held.edition < route.edition) {
            self.adopt_each(|it| (it == shard).then_some(route), now);
        }
    }

    /// The same for every shard.
    pub fn adopt_all(&mut self, given: &Routes, now: Micros) {
        if *given != self.routes {
            self.adopt_each(|shard| given.get(shard), now);
        }
    }

    /// The node must have said, over an authenticated connection, that this is its number.
    pub fn on_connected(&mut self, node: NodeId) {
        self.nodes.on_connected(node);
    }

    pub fn on_welcome(&mut self, node: NodeId, advice: Advice, now: Micros) {
        self.nodes.on_welcome(node, advice, now);
        self.dials.on_welcome(node, &self.routes, &mut self.nodes, now);
    }

    pub fn on_dial_failed(&mut self, node: NodeId, now: Micros) {
        self.dials.on_dial_failed(node, &self.routes, &mut self.nodes, now);
    }

    /// To be called after each turn's events, and at [`DirectClient::next_change_at`], until it gives `None`.
    pub fn take_change(&mut self, now: Micros, out: &mut dyn Calls) -> Option<LinkChange> {
        let DirectClient { routes, nodes, dials, tasks, .. } = self;
        nodes.forget_old_advice(now);
        dials.review(routes, nodes, now, out);
        if let Some((node, failures)) = dials.take_due(nodes, now) {
            return Some(LinkChange::Dial { node, failures });
        }
        let is_idle = |&node: &NodeId| !tasks.iter().any(|(_, (task, _))| task.awaits(node));
        let node = dials.surplus.iter().copied().find(is_idle)?;
        (!dials.is_short(nodes, now)).then(|| {
            self.on_disconnected(node, now, out);
            LinkChange::Close(node)
        })
    }

    pub fn next_change_at(&self, now: Micros) -> Option<Micros> {
        self.dials.due_at(&self.nodes, now)
    }

    /// Over how long to spread any other dial that the whole crowd may want at once.
    pub fn dial_window(&self, now: Micros) -> Micros {
        let is_urgent = !self.nodes.is_quiet || self.dials.is_short(&self.nodes, now);
        if is_urgent { 0 } else { self.nodes.dial_window }
    }

    /// Nothing more will come of the calls that were sent to `node`.
    pub fn on_disconnected(&mut self, node: NodeId, now: Micros, out: &mut dyn Calls) {
        self.nodes.on_disconnected(node);
        self.dials.on_disconnected(node, &self.routes, &mut self.nodes, now);
        let awaiting = self.tasks.iter().filter(|(_, (task, _))| task.awaits(node));
        for id in Vec::from_iter(awaiting.map(|(_, (task, _))| task.id)) {
            if let Some(slot) = self.slot_of(id) {
                self.step(slot, now, out, |task, context| task.on_reply(node, None, context));
            }
        }
    }

    /// For how long `node` has owed a reply and sent none.
    pub fn silence(&self, node: NodeId, now: Micros) -> Micros {
        self.nodes.peers.silence(node, now)
    }

    /// Whether `node` seems to be dead, and not just behind a network that is slow for every node.
    pub fn is_silent(&self, node: NodeId, now: Micros) -> bool {
        self.nodes.peers.is_silent(node, now)
    }

    /// How long a reply from `node` may take before it is late.
    pub fn patience(&self, node: NodeId) -> Micros {
        self.nodes.peers.patience(node)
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
        into.extend(self.drain_outcomes().map(|(ticket, outcome, _)| (ticket, outcome)));
    }

    /// The same, with the nodes that were asked for each.
    pub fn drain_outcomes(&mut self) -> impl Iterator<Item = (Ticket, Outcome, Asked)> {
        self.outcomes.drain(..)
    }

    /// When a call left, if it is among the reads and pings that are timed. Ask before its reply is handed over.
    /// The answer stands though another node has answered the same read meanwhile.
    pub fn timed_since(&self, node: NodeId, id: CallId) -> Option<Micros> {
        self.nodes.peers.timed_since(node, id.into())
    }

    /// The shards whose epoch has gone back since the last call. Take these before the new ones.
    pub fn take_fallen_epochs(&mut self) -> impl Iterator<Item = (ShardId, Period)> {
        self.epochs.fallen.drain()
    }

    /// The shards that have been seen in a new epoch since the last call.
    pub fn take_new_epochs(&mut self) -> impl Iterator<Item = (ShardId, Period)> {
        self.epochs.risen.drain()
    }

    pub fn counts(&self) -> DirectCounts {
        self.counts
    }

    fn adopt_each<'a>(&mut self, given: impl Fn(ShardId) -> Option<&'a Route>, now: Micros) {
        let held = &self.routes;
        // A node's cell may change though no shard moves.
        let newer = |shard| given(shard).filter(|it| held[shard].edition <= it.edition);
        self.routes = held.iter().map(|(shard, old)| newer(shard).unwrap_or(old)).collect();
        self.nodes.follow(&self.routes);
        self.dials.on_moved(&self.routes, &mut self.nodes, now);
    }

    fn slot_of(&self, id: CallId) -> Option<usize> {
        let slot = (id % MAX_TASKS as u64) as usize;
        self.tasks.get(slot).is_some_and(|(task, _)| task.id == id).then_some(slot)
    }

    fn count_request(&mut self, now: Micros) {
        self.budgets[Hedged::Read as usize].on_request(now);
        self.nodes.forget_old_advice(now);
        let (interval, counts) = &mut self.rate;
        match (now / INTERVAL).abs_diff(std::mem::replace(interval, now / INTERVAL)) {
            0 => counts[0] += 1,
            1 => *counts = [1, counts[0]],
            _ => *counts = [1, 0],
        }
        self.nodes.set_quiet(counts.iter().all(|&count| count < BUSY_CLIENT));
        if !self.nodes.is_quiet {
            self.dials.on_busy(&self.routes, &mut self.nodes, now);
        }
    }

    /// Gives a task an event. If that ends it, or its wait, then others of its shard may begin.
    fn step(
        &mut self,
        slot: usize,
        now: Micros,
        out: &mut dyn Calls,
        event: impl FnOnce(&mut Task, &mut Context),
    ) {
        let Task { shard, stage, .. } = self.tasks[slot].0;
        let kind = self.tasks[slot].0.kind();
        if matches!(stage, Stage::Held(until) if now >= until) {
            self.begin_or_queue(slot, now, out);
        } else {
            self.apply(slot, now, out, |task, context| {
                event(task, context);
                None
            });
        }
        while let Some(slot) =
            self.admissions[kind].expire(shard, now).and_then(|id| self.slot_of(id))
        {
            self.apply(slot, now, out, |_, _| Some(Outcome::Failed(Failure::Overloaded)));
        }
        while let Some(slot) =
            self.admissions[kind].admit(shard, now).and_then(|it| self.slot_of(it.0))
        {
            self.begin(slot, now, out);
        }
    }

    fn begin_or_queue(&mut self, slot: usize, now: Micros, out: &mut dyn Calls) {
        let task = &mut self.tasks[slot].0;
        let admission = &mut self.admissions[task.kind()];
        if admission.admit_at_once(task.shard, now) {
            return self.begin(slot, now, out);
        }
        task.stage = Stage::Queued(admission.push(task.shard, task.id, now));
        task.read_key().into_iter().for_each(|key| self.rounds.on_held(key, task.id));
        self.apply(slot, now, out, |_, _| None);
    }

    fn begin(&mut self, slot: usize, now: Micros, out: &mut dyn Calls) {
        self.apply(slot, now, out, Task::begin);
    }

    /// Runs `event`, and then either ends the task or sees that it will be woken.
    fn apply(
        &mut self,
        slot: usize,
        now: Micros,
        out: &mut dyn Calls,
        event: impl FnOnce(&mut Task, &mut Context) -> Option<Outcome>,
    ) {
        let DirectClient { routes, nodes, budgets, rounds, counts, tasks, .. } = self;
        let (task, timer) = &mut tasks[slot];
        let (id, shard) = (task.id, task.shard);
        let route = &routes[shard];

        let is_contested =
            task.plain_key().is_some_and(|key| self.contests.touch(key, now).is_some());
        let context = &mut Context {
            id,
            shard,
            route,
            nodes,
            dials: &self.dials,
            epochs: &mut self.epochs,
            last_epoch: task.last_epoch,
            deadline: self.deadline,
            budgets,
            rounds,
            contests: &mut self.contests,
            is_contested,
            counts,
            asked: task.asked,
            now,
            out,
        };
        let outcome = event(task, context).or_else(|| task.advance(context));
        task.asked = context.asked;
        let Some(outcome) = outcome else {
            if std::mem::replace(timer, task.due_at(now)) != *timer {
                self.timers.push(Reverse((*timer, id)));
            }
            return;
        };
        let (task, _) = tasks.remove(slot);
        self.tasks_per_shard.entry(shard).and_replace_entry_with(|_, it| (it > 1).then(|| it - 1));
        let had_begun = task.stage == Stage::Begun;
        if had_begun {
            self.admissions[task.kind()].on_ended(shard);
        }
        let held = task.read_key().and_then(|key| rounds.on_ended(key, id, had_begun));
        self.outcomes.extend(task.tickets.into_iter().map(|it| (it, outcome.clone(), task.asked)));
        if let Some(slot) = held.and_then(|id| self.slot_of(id))
            && matches!(self.tasks[slot].0.stage, Stage::Held(_))
        {
            self.begin_or_queue(slot, now, out);
        }
    }
}
