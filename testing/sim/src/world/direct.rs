//! Direct clients, which run the library's logic, and their connections.
//!
//! A connection delays and reorders, but never repeats. Where it loses something, it breaks, and the
//! client finds that out some time later.

use std::collections::BTreeSet;

use pawl_client_core::DirectClient;
use pawl_core::{
    Advice, Ask, Call, CallId, CallReply, Condition, Key, Micros, NodeId, Operation, Outcome,
    Settings, ShardId, Ticket,
};

use super::events::{Event, Stimulus};
use super::oracle::Intent;
use super::{MILLISECOND, World};
use crate::Mark;
use crate::node::Sent;

/// Tickets from here up are a coordinator's for the calls of direct clients.
const FIRST_CALL_TICKET: Ticket = 1 << 32;
const LOOK_INTERVAL: Micros = 400 * MILLISECOND;

pub struct Client {
    core: DirectClient,
    /// By node: the number of the connection, and the life of the node that it is to.
    connections: Vec<Option<(u32, Option<u32>)>>,
    opened: u32,
    /// The calls that a node has been told to run, by connection, until their outcomes are back.
    running: BTreeSet<(u32, CallId)>,
    tick_at: Option<Micros>,
}

/// Names one call, and the connection that its replies go back by.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    client: usize,
    connection: u32,
    id: CallId,
    shard: ShardId,
    edition: u64,
}

#[derive(Debug)]
pub enum ClientEvent {
    Reply(NodeId, Caller, CallReply),
    Tick(usize),
    /// The client finds which of its connections have broken, and opens others.
    Look(usize),
}

type Out = Vec<(NodeId, Call)>;

impl Client {
    pub fn new(settings: &Settings, nodes: usize, entropy: u64) -> Client {
        let core = DirectClient::new(settings.memberships.clone(), entropy);
        let (connections, running) = (vec![None; nodes], BTreeSet::new());
        Client { core, connections, opened: 0, running, tick_at: None }
    }

    /// How many requests it has refused on advice.
    pub fn shed(&self) -> u64 {
        self.core.counts().shed
    }
}

impl World {
    /// Sometimes a read is made twice at once, so that the two share a round. Now and then it is made
    /// again and again, so that a round is held back for later reads to join.
    pub fn submit_directly(&mut self, client: usize, key: usize, intent: Intent) -> Ticket {
        if matches!(intent, Intent::Read) && self.misfortune(0.03) {
            (0..4).for_each(|_| _ = self.submit_together(client, key, intent, 1));
        }
        let copies = 1 + usize::from(matches!(intent, Intent::Read) && self.misfortune(0.2));
        self.submit_together(client, key, intent, copies)
    }

    fn submit_together(
        &mut self,
        client: usize,
        key: usize,
        intent: Intent,
        copies: usize,
    ) -> Ticket {
        let (now, mut out, mut last) = (self.agenda.now(), Out::new(), 0);
        for _ in 0..copies {
            let (ticket, shard, operation) = self.open_request(None, key, intent);
            self.trace(format_args!("REQUEST {ticket} by client {client}: key {key}, {intent:?}"));
            self.clients[client].core.submit(ticket, shard, operation, now, &mut out);
            last = ticket;
        }
        self.follow_up_client(client, out);
        last
    }

    pub fn submit_for_watches(
        &mut self,
        client: usize,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
    ) {
        let (now, mut out) = (self.agenda.now(), Out::new());
        self.clients[client].core.submit(ticket, shard, operation, now, &mut out);
        self.follow_up_client(client, out);
    }

    /// From a node to the clients that have followed the shard through it.
    pub fn pass_on_hint(&mut self, id: NodeId, shard: ShardId, keys: &[Key]) {
        for ((client, connection), keys) in
            Vec::from_iter(self.machine(id).listeners.hints(shard, keys))
        {
            let caller = Caller { client, connection, id: 0, shard, edition: 0 };
            self.reply_to(caller, id, CallReply::Hint(shard, keys));
        }
    }

    pub fn on_client_event(&mut self, event: ClientEvent) {
        let (now, mut out) = (self.agenda.now(), Out::new());
        let client = match event {
            ClientEvent::Reply(from, Caller { client, connection, id, .. }, reply) => {
                self.trace(format_args!("{from} -> client {client} {id:x} {reply:x?}"));
                if let CallReply::Hint(shard, keys) = &reply {
                    self.on_hint(self.plan.nodes + client, *shard, keys);
                }
                let Client { core, connections, running, .. } = &mut self.clients[client];
                if matches!(reply, CallReply::Ran(_)) {
                    running.remove(&(connection, id));
                }
                if connections[usize::from(from)].is_some_and(|(open, _)| open == connection) {
                    core.on_reply(from, id, reply, now, &mut out);
                }
                client
            }
            ClientEvent::Tick(client) => {
                self.clients[client].tick_at.take_if(|tick_at| *tick_at <= now);
                self.clients[client].core.tick(now, &mut out);
                client
            }
            ClientEvent::Look(client) => {
                self.look(client, &mut out);
                client
            }
        };
        self.follow_up_client(client, out);
    }

    /// A node's side of a call.
    pub fn answer_call(&mut self, id: NodeId, caller: Caller, ask: Ask, out: &mut Sent) {
        let membership = self.known_to(id).membership(caller.shard).clone();
        if membership.number() > caller.edition {
            self.reply_to(
                caller,
                id,
                CallReply::Moved(caller.shard, Box::new((&membership).into())),
            );
        }
        self.trace(format_args!("client {} -> {id} {:x} {ask:x?}", caller.client, caller.id));
        if self.misfortune(self.plan.advice) {
            let advice = self.any_advice();
            self.machine(id).node.engine.coordinator.on_advice(&advice);
            self.reply_to(caller, id, CallReply::Advice(advice));
        }
        match ask {
            Ask::Epochs | Ask::Unknown => unreachable!("only a proxy asks that"),
            Ask::Ping => self.reply_to(caller, id, CallReply::Pong),
            Ask::Run(operation) => {
                let (ticket, clock) =
                    (FIRST_CALL_TICKET + self.callers.len() as u64, self.clock(id));
                self.callers.push(caller);
                if let Operation::Follow(follow) = &operation {
                    let who = (caller.client, caller.connection);
                    self.machine(id).listeners.listen(who, caller.shard, &follow.interest);
                }
                self.machine(id).node.submit((ticket, caller.shard, operation), clock, out);
            }
        }
    }

    /// Gives the outcome back unless it was for a direct client's call.
    pub fn return_outcome(
        &mut self,
        id: NodeId,
        ticket: Ticket,
        outcome: Outcome,
    ) -> Option<Outcome> {
        let Some(index) = ticket.checked_sub(FIRST_CALL_TICKET) else { return Some(outcome) };
        let caller = self.callers[index as usize];
        self.reply_to(caller, id, CallReply::Ran(outcome));
        None
    }

    pub fn count_direct_marks(&mut self) {
        for counts in self.clients.iter().map(|client| client.core.counts()) {
            self.coverage.add(Mark::DirectRead, counts.direct);
            self.coverage.add(Mark::DirectReadRelayed, counts.relayed);
            self.coverage.add(Mark::DirectReadShared, counts.shared);
            self.coverage.add(Mark::DirectReadHeld, counts.held);
            self.coverage.add(Mark::Hedged, counts.hedges);
        }
    }

    /// It has nothing to do with the truth, since no answer may rest on it.
    fn any_advice(&mut self) -> Advice {
        let condition = |node| {
            let (pressure, is_away) =
                (self.dice.pick(&[0, 0, 50, 100, 150]), self.dice.chance(0.1));
            (node, Condition { pressure, is_away, queue_ms: 0 })
        };
        let advice = Advice::from_iter((0..self.plan.nodes as NodeId).map(condition));
        advice.with_hot_shards(vec![0])
    }

    fn look(&mut self, client: usize, out: &mut Out) {
        let now = self.agenda.now();
        for id in 0..self.plan.nodes as NodeId {
            let (ghost, index) = (self.any_ghost(id), usize::from(id));
            let life =
                self.as_ghost(id, ghost, |it| it.machine(id).is_on.then_some(it.machine(id).life));
            let mut lives =
                self.ghosts[index].iter().map(|it| &it.machine).chain([&self.machines[index]]);
            let Client { core, connections, opened, .. } = &mut self.clients[client];
            let connection = &mut connections[index];
            if connection
                .take_if(|(_, to)| !lives.any(|it| it.is_on && Some(it.life) == *to))
                .is_some()
            {
                // What an earlier loss made it send to this node went into the connection that has broken.
                out.retain(|&(to, _)| to != id);
                core.on_disconnected(id, now, out);
            }
            if connection.is_none() && life.is_some() {
                *opened += 1;
                *connection = Some((*opened, life));
                core.on_connected(id);
                core.on_welcome(id, Advice::default(), now);
            }
        }
        let delay = self.dice.span(LOOK_INTERVAL);
        self.agenda.add(10 * MILLISECOND + delay, Event::AtClient(ClientEvent::Look(client)));
    }

    fn follow_up_client(&mut self, client: usize, out: Out) {
        self.clients[client].core.before_sending();
        for (to, Call { id, shard, edition, ask }) in out {
            let Some((connection, Some(life))) = self.clients[client].connections[usize::from(to)]
            else {
                continue;
            };
            assert!(
                !matches!(ask, Ask::Run(_))
                    || self.clients[client].running.insert((connection, id)),
                "node {to} has two requests under call {id:x}, so their outcomes could be confused"
            );
            let caller = Caller { client, connection, id, shard, edition };
            if let Some(delay) = self.delay_on(caller, to) {
                let is_a_write = matches!(ask, Ask::Run(Operation::Write(_)));
                let delay = delay + if is_a_write { self.hold_call_to(to) } else { 0 };
                self.agenda.add(delay, Event::At(to, Stimulus::Call(life, caller, ask)));
            }
        }
        let (now, mut outcomes) = (self.agenda.now(), Vec::new());
        let Client { core, tick_at, .. } = &mut self.clients[client];
        core.take_outcomes(&mut outcomes);
        if let Some(wake_at) = core.wake_at().filter(|&at| tick_at.is_none_or(|set| at < set)) {
            *tick_at = Some(wake_at);
            self.agenda
                .add(wake_at.saturating_sub(now), Event::AtClient(ClientEvent::Tick(client)));
        }
        for (ticket, outcome) in outcomes {
            self.give_to_watches(ticket, outcome).inspect(|outcome| self.judge(ticket, outcome));
        }
    }

    pub fn reply_to(&mut self, caller: Caller, from: NodeId, reply: CallReply) {
        if let Some(delay) = self.delay_on(caller, from) {
            let is_an_offer = matches!(reply, CallReply::Ran(Outcome::Offer(_)));
            let delay = delay + if is_an_offer { self.hold_write_at(from) } else { 0 };
            self.agenda.add(delay, Event::AtClient(ClientEvent::Reply(from, caller, reply)));
        }
    }

    /// `None` if the message is lost.
    fn delay_on(&mut self, caller: Caller, node: NodeId) -> Option<Micros> {
        let delay = self.delay();
        if let (None, Some((connection, life))) =
            (delay, &mut self.clients[caller.client].connections[usize::from(node)])
        {
            life.take_if(|_| *connection == caller.connection);
        }
        delay
    }
}
