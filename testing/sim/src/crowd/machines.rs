//! The nodes of a crowd's cluster: the real protocol, behind a server that takes no time.

use std::collections::BTreeMap;
use std::sync::Arc;

use hashbrown::HashMap;
use pawl_core::{
    Advice, Ask, BEAT, Call, CallId, CallReply, Failure, Heartbeat, Load, Message, Micros, NodeId,
    Outbox, Outcome, Request, SLOW_ROUND, Settings, ShardId, TARGET, hot_shard,
};
use pawl_operator_core::{Goal, Ledger, Procedure, Step};
use slab::Slab;

use super::network::{End, Lane, Payload, Way};
use super::{Crowd, Event, MILLISECOND, NODES, SECOND, ZONES};
use crate::Image;
use crate::node::{Node, Sent};

const BEATS_PER_SURVEY: u64 = 500 * MILLISECOND / BEAT;
const FLUSH_TIME: Micros = MILLISECOND;

pub struct Machine {
    pub node: Node,
    /// By the coordinator's ticket.
    calls: Slab<Caller>,
    heartbeat: Heartbeat,
    advice: Advice,
    /// What each client was last told.
    advised: HashMap<End, Advice>,
    arrivals: u64,
    /// Since the last beat.
    reads: BTreeMap<ShardId, u64>,
    tick_at: Option<Micros>,
    is_flushing: bool,
    pub frozen_until: Micros,
    ready_at: Micros,
    /// The share of its time that a hypervisor takes, in slices of up to two beats.
    pub stolen: f64,
}

/// The way back to a client, and its call.
type Caller = (Way, CallId);

#[derive(Default)]
struct Out {
    hurried: Sent,
    unhurried: Sent,
}

impl Outbox for Out {
    fn send(&mut self, to: NodeId, message: Message) {
        self.hurried.push((to, message));
    }

    fn send_unhurried(&mut self, to: NodeId, message: Message) {
        self.unhurried.push((to, message));
    }
}

/// Nodes whose shards all serve, and are empty.
pub fn initialised(settings: &Arc<Settings>, count: NodeId) -> Vec<Machine> {
    let start = |id| Node::start(settings, id, (u128::from(id) + 1) << 96, Image::new());
    let mut nodes = Vec::from_iter((0..count).map(start));
    nodes.iter_mut().for_each(|node| node.load(settings));
    for (shard, membership) in (0..).zip(&settings.memberships) {
        let (mut init, mut ledger) =
            (Procedure::new(membership, shard, Goal::Init), Ledger::default());
        loop {
            let report = |&id: &NodeId| Some((id, nodes[usize::from(id)].report(shard)?));
            let reports = Vec::from_iter(membership.members().iter().filter_map(report));
            let Step::Send(orders) = init.step(&mut ledger, &reports) else { break };
            for (id, order) in orders {
                let node = &mut nodes[usize::from(id)];
                node.obey(&order, 0);
                node.poll(shard, 0, &[], &mut Sent::new());
                node.flush(node.disk.unflushed(), 0, &mut Sent::new());
            }
        }
    }
    let machine = |(id, node)| Machine {
        node,
        heartbeat: heartbeat(id),
        advice: Advice::default(),
        advised: HashMap::new(),
        arrivals: 0,
        reads: BTreeMap::new(),
        calls: Slab::new(),
        tick_at: None,
        is_flushing: false,
        frozen_until: 0,
        ready_at: 0,
        stolen: 0.0,
    };
    (0..).zip(nodes).map(machine).collect()
}

fn heartbeat(id: NodeId) -> Heartbeat {
    let peers = Vec::from_iter((0..NODES).filter(|&peer| peer != id));
    Heartbeat::new(id, &peers, |peer| peer % ZONES != id % ZONES)
}

impl Crowd {
    /// One cell, in which each node has one vote.
    pub(super) fn use_cells(&mut self) {
        let cell = pawl_core::Cell::of_equals((0..).take(self.machines.len()));
        let planned = pawl_core::Cells::new(pawl_core::Defence::Majority, vec![cell]);
        let processes = self.machines.iter_mut().map(|it| &mut it.node.cell_state);
        crate::cell_state::begin_first_generation(processes, &planned);
    }

    /// A frozen node loses its clients and all that it knew of the load. It is ready 2 s after it wakes.
    pub fn restart_node(&mut self, id: NodeId) {
        let machine = self.machine(id);
        (machine.heartbeat, machine.ready_at) = (heartbeat(id), machine.frozen_until + 2 * SECOND);
        self.hang_up(id);
    }

    pub(super) fn node_receives(&mut self, id: NodeId, way: Way, payloads: Vec<Payload>) {
        let (now, mut out) = (self.now(), Out::default());
        if let [Payload::Call(_), ..] = payloads[..] {
            let mut shards = Vec::from_iter(payloads.iter().filter_map(|payload| match payload {
                Payload::Call(Call { ask: Ask::Run(_), shard, .. }) => Some(shard),
                _ => None,
            }));
            shards.dedup();
            self.machine(id).arrivals += Load::arrivals_of(shards.len() as u64);
        }
        for payload in payloads {
            match (way.from, payload) {
                (End::Node(from), Payload::Message(message)) => {
                    self.deliver(id, from, message, &mut out)
                }
                (End::Node(from), Payload::Probe(probe)) => {
                    let echo = self.machine(id).heartbeat.on_probe(from, probe);
                    self.write(way.back(), Payload::Echo(echo));
                }
                (End::Node(from), Payload::Echo(echo)) => {
                    self.machine(id).heartbeat.on_echo(from, echo, now)
                }
                (client, Payload::Handshake(left, _)) => {
                    let Machine { advice, advised, .. } = self.machine(id);
                    let advice = advised.entry(client).insert(advice.clone()).get().clone();
                    self.write(way.back(), Payload::Handshake(left, advice));
                }
                (_, Payload::Call(call)) => self.answer(id, way.back(), call, &mut out),
                _ => unreachable!("nobody else sends a node anything"),
            }
        }
        self.end_node_turn(id, out);
    }

    /// A probe of every peer stands in for the surveys of a real node.
    pub(super) fn beat(&mut self, id: NodeId, count: u64) {
        let (now, machine) = (self.now(), &mut self.machines[usize::from(id)]);
        let hot_shard = hot_shard(std::mem::take(&mut machine.reads).into_iter());
        let (arrivals, clients) = (std::mem::take(&mut machine.arrivals), self.places.len() as u64);
        let load = Load {
            is_unready: now < machine.ready_at,
            hot_shard,
            arrivals,
            clients,
            room: self.room,
            ..Load::default()
        };
        let mut beat = machine.heartbeat.beat(load, now);
        if count.is_multiple_of(BEATS_PER_SURVEY) {
            machine.heartbeat.on_survey(|_| true);
            beat.probed = (0..NODES).filter(|&peer| peer != id).collect();
        }
        machine.advice = machine.heartbeat.advice();
        machine.node.engine.coordinator.on_advice(&machine.advice);

        let (probe, condition) = (beat.probe, machine.advice.of(id));
        self.tally(now).note_pressure(condition.pressure);
        for peer in beat.probed {
            let way = Way { from: End::Node(id), to: End::Node(peer), lane: Lane::Status };
            self.write(way, Payload::Probe(probe));
        }
        self.agenda.add(BEAT, Event::Beat(id, count + 1));
        self.steal_time(id);
    }

    /// Such a machine's network is in software, so it slows and stops with the machine.
    fn steal_time(&mut self, id: NodeId) {
        let stolen = self.machine(id).stolen;
        if stolen > 0.0 {
            self.link(id).delay = self.dice.below(TARGET as usize) as Micros;
        }
        if stolen > 0.0 && self.dice.chance(stolen) {
            let time = self.dice.below(2 * BEAT as usize) as Micros;
            self.freeze(id, time);
            self.link(id).stalled_until = self.now() + time;
        }
    }

    /// The least time between two packets.
    pub(super) fn pace(&self, way: Way) -> Micros {
        match way {
            Way { from: End::Node(from), to: End::Node(to), lane: Lane::Requests } => {
                self.machines[usize::from(from)].advice.pace_between(from, to)
            }
            _ => 0,
        }
    }

    pub(super) fn tick_node(&mut self, id: NodeId) {
        let (now, mut out) = (self.now(), Out::default());
        if self.machine(id).tick_at.take_if(|at| *at <= now).is_some() {
            self.machine(id).node.tick(now, &mut out);
            self.end_node_turn(id, out);
        }
    }

    pub(super) fn flush_disk(&mut self, id: NodeId, entries: usize) {
        let (now, machine, mut out) = (self.now(), self.machine(id), Out::default());
        machine.is_flushing = false;
        machine.node.flush(entries, now, &mut out);
        machine.node.disk.flushed.clear();
        self.end_node_turn(id, out);
    }

    pub(super) fn machine(&mut self, id: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(id)]
    }

    fn deliver(&mut self, id: NodeId, from: NodeId, message: Message, out: &mut Out) {
        if let Message::Request {
            shard,
            request: Request::Read { .. } | Request::Compare { .. },
            ..
        } = message
        {
            *self.machine(id).reads.entry(shard).or_default() += 1;
        }
        let (sender, now) = ((from, self.machine(from).node.cell_state.process), self.now());
        self.machine(id).node.receive(sender, message, now, out);
    }

    fn answer(&mut self, id: NodeId, back: Way, call: Call, out: &mut Out) {
        let (now, machine) = (self.now(), self.machine(id));
        match call.ask {
            Ask::Ping => self.reply((back, call.id), CallReply::Pong),
            Ask::Run(operation) if machine.advice.refuses(id, &operation) => {
                self.reply((back, call.id), CallReply::Ran(Outcome::Failed(Failure::Overloaded)))
            }
            Ask::Run(operation) => {
                let ticket = machine.calls.insert((back, call.id)) as u64;
                machine.node.submit((ticket, call.shard, operation), now, out);
            }
            Ask::Epochs | Ask::Unknown => unreachable!("only a proxy asks that"),
        }
    }

    fn reply(&mut self, (way, call): Caller, reply: CallReply) {
        let End::Node(id) = way.from else { unreachable!("only nodes reply") };
        self.write_answer(id, way, Payload::Reply(call, reply));
    }

    /// One for a client brings any new advice.
    pub(super) fn write_answer(&mut self, id: NodeId, way: Way, answer: Payload) {
        let Machine { advice, advised, .. } = self.machine(id);
        if let Payload::Reply(call, _) = answer
            && let given = advised.entry(way.to).or_default()
            && given != advice
        {
            given.clone_from(advice);
            let note = CallReply::Advice(advice.clone());
            self.write(way, Payload::Reply(call, note));
        }
        self.write(way, answer);
    }

    fn end_node_turn(&mut self, id: NodeId, mut out: Out) {
        let way = |to| Way { from: End::Node(id), to: End::Node(to), lane: Lane::Requests };
        loop {
            if out.hurried.is_empty() {
                let now = self.now();
                self.machine(id).node.end_turn(now, &mut out.hurried);
            }
            if out.hurried.is_empty() && out.unhurried.is_empty() {
                break;
            }
            let Out { hurried, unhurried } = std::mem::take(&mut out);
            let all = hurried.into_iter().map(|it| (it, true));
            for ((to, message), is_hurried) in
                all.chain(unhurried.into_iter().map(|it| (it, false)))
            {
                if to == id {
                    self.deliver(id, id, message, &mut out);
                } else if is_hurried {
                    self.write(way(to), Payload::Message(message));
                } else {
                    self.write_unhurried(way(to), Payload::Message(message), SLOW_ROUND);
                }
            }
        }
        let (now, Machine { node, calls, .. }) = (self.now(), self.machine(id));
        let outcomes = node.take_outcomes(now, &mut out);
        let ran = |(ticket, outcome)| (calls.remove(ticket as usize), CallReply::Ran(outcome));
        let replies = Vec::from_iter(outcomes.into_iter().map(ran));
        replies.into_iter().for_each(|(caller, reply)| self.reply(caller, reply));
        self.set_node_timers(id);
    }

    fn set_node_timers(&mut self, id: NodeId) {
        let (now, machine) = (self.now(), &mut self.machines[usize::from(id)]);
        let wake_at = machine.node.engine.wake_at(now).map(|at| at.max(now + 1));
        if let Some(at) = wake_at.filter(|&at| machine.tick_at.is_none_or(|set| at < set)) {
            machine.tick_at = Some(at);
            self.agenda.add(at - now, Event::NodeTick(id));
        }
        let entries = machine.node.disk.unflushed();
        if entries > 0 && !std::mem::replace(&mut machine.is_flushing, true) {
            self.agenda.add(FLUSH_TIME, Event::DiskFlushed(id, entries));
        }
    }
}
