//! The nodes of a race, the links between them, and the operator.

use std::collections::BTreeMap;
use std::sync::Arc;

use pawl_core::{
    HEALING, Membership, Message, Micros, NodeId, Order, Report, Settings, Side, TICK,
};
use pawl_operator_core::{Goal, Issuer, Ledger, MoveStep, Mover, Procedure, Step};

use super::clients::Clients;

use super::proxy::{Callers, Frame, Proxy};
use super::{FIRST_REPLICAS, MILLISECOND, NODES, Race, WITH_DISKS};
use crate::agenda::Agenda;
use crate::node::{Node, Sent};
use crate::{Dice, Image};

const CLOCK_AT_START: Micros = 1 << 40;
const POLL_INTERVAL: Micros = 50 * MILLISECOND;
/// As between the polls of a real command.
const STEP: Micros = 30 * MILLISECOND;
const MOST_STEPS: usize = 1_000;

pub struct Cluster {
    race: Race,
    dice: Dice,
    agenda: Agenda<(NodeId, Event)>,
    machines: Vec<Machine>,
    /// When the last message on each link arrives, since a link keeps its order.
    links: BTreeMap<(NodeId, NodeId), Micros>,
    /// The operator's latest.
    settings: Arc<Settings>,
    ledger: Ledger,
    clients: Clients,
    is_ending: bool,
}

struct Machine {
    node: Node,
    callers: Callers,
    proxy: Proxy,
    settings: Arc<Settings>,
    /// What has come while it stands still.
    backlog: Option<Vec<Event>>,
    tick_at: Option<Micros>,
    is_flushing: bool,
    disk_stalls_until: Micros,
}

enum Event {
    /// A link passes its sender's manifest on ahead of each message.
    Message(NodeId, Arc<Settings>, Message),
    Client(NodeId, Frame),
    Manifest(Arc<Settings>),
    Order(Order),
    Request,
    Tick,
    Flush,
    Poll,
    Sweep,
    Stall,
    Resume,
}

impl Cluster {
    /// With a client at each node that has a disk and will not restart.
    pub fn open(race: Race, seed: u64) -> Cluster {
        let membership = Membership::of(0, race.side(&FIRST_REPLICAS), None).expect("it is sound");
        let settings = Settings::new(vec![membership], [7; 32]);
        let settings = Arc::new(Settings { deadline: race.deadline(), ..settings });
        let mut dice = Dice::new(seed);
        let machines = (0..NODES).map(|id| Machine::new(&settings, id, dice.entropy())).collect();
        let (agenda, links, ledger, is_ending) = Default::default();
        let clients = Clients::new(race);
        let mut cluster =
            Cluster { race, dice, agenda, machines, links, settings, ledger, clients, is_ending };
        for id in 0..NODES {
            for event in [Event::Poll, Event::Sweep, Event::Resume] {
                cluster.agenda.add(cluster.dice.span(POLL_INTERVAL), (id, event));
            }
        }
        let mut init = Procedure::new(cluster.settings.membership(0), 0, Goal::Init);
        cluster.operate(|cluster, issuer, reports| {
            init.set_issuer(issuer);
            match init.step(&mut cluster.ledger, reports) {
                Step::Send(orders) => Some(orders),
                Step::Done => None,
                end => panic!("init ended as {end:?}"),
            }
        });
        let homes = (0..WITH_DISKS).filter(|id| !race.victims().contains(id));
        homes.for_each(|id| cluster.agenda.add(0, (id, Event::Request)));
        cluster
    }

    pub fn run_for(&mut self, span: Micros) {
        let limit = self.agenda.now() + span;
        while let Some((id, event)) = self.agenda.next_until(limit) {
            match &mut self.machines[usize::from(id)].backlog {
                Some(backlog) if !matches!(event, Event::Resume) => backlog.push(event),
                _ => self.handle(id, event),
            }
        }
    }

    pub fn restart(&mut self, victims: &[NodeId]) {
        let now = CLOCK_AT_START + self.agenda.now();
        for &id in victims {
            let Machine { node, callers, .. } =
                Machine::new(&self.settings, id, self.dice.entropy());
            self.machines[usize::from(id)].node = node;
            self.machines[usize::from(id)].callers = callers;
            for machine in &mut self.machines {
                machine.node.engine.coordinator.on_unreachable(id, now);
                machine.node.engine.on_link_failed(id);
                machine.proxy.client.on_disconnected(id, now, &mut machine.proxy.calls);
                machine.proxy.client.on_connected(id);
            }
        }
        self.operate(|cluster, _, _| {
            let serves = |&id: &NodeId| cluster.machines[usize::from(id)].node.is_serving(0);
            (!victims.iter().all(serves)).then(Vec::new)
        });
    }

    pub fn stall_disks(&mut self, victims: &[NodeId], span: Micros) {
        for &id in victims {
            self.machines[usize::from(id)].disk_stalls_until = self.agenda.now() + span;
        }
        self.run_for(span + HEALING);
        self.clients.excused_until = self.agenda.now();
    }

    pub fn move_to(&mut self, side: &Side) {
        self.issue(self.settings.membership(0).preparing_for(side).expect("it is sound"));
        let mut mover = Mover::new(0);
        self.operate(|cluster, issuer, reports| {
            mover.set_issuer(issuer);
            match mover.step(&mut cluster.ledger, cluster.settings.membership(0), reports) {
                MoveStep::Send(orders) => return Some(orders),
                MoveStep::Issue(next) => cluster.issue(next),
                MoveStep::Done => return None,
            }
            Some(Vec::new())
        });
    }

    /// Lets the requests that are under way end.
    pub fn finish(mut self) -> Clients {
        self.is_ending = true;
        self.operate(|cluster, _, _| cluster.clients.are_waiting().then(Vec::new));
        self.clients
    }

    /// Takes steps, each of which gives its orders, until one gives `None`.
    fn operate(
        &mut self,
        mut step: impl FnMut(&mut Cluster, Issuer, &[(NodeId, Report)]) -> Option<Vec<(NodeId, Order)>>,
    ) {
        for _ in 0..MOST_STEPS {
            let (issuer, reports) = (Issuer::new(self.agenda.now() + STEP, 0), self.reports());
            let Some(orders) = step(self, issuer, &reports) else { return };
            for (id, order) in orders {
                let delay = self.delay();
                self.agenda.add(delay, (id, Event::Order(order)));
            }
            let round_trip = self.delay() + self.delay();
            self.run_for(STEP + round_trip);
        }
        panic!("the operator waited in vain");
    }

    fn issue(&mut self, membership: Membership) {
        Arc::make_mut(&mut self.settings).memberships[0] = membership;
        for id in 0..NODES {
            let delay = self.delay() + self.dice.span(10 * MILLISECOND);
            self.agenda.add(delay, (id, Event::Manifest(Arc::clone(&self.settings))));
        }
    }

    fn reports(&self) -> Vec<(NodeId, Report)> {
        (0..).zip(&self.machines).filter_map(|(id, it)| Some((id, it.node.report(0)?))).collect()
    }

    fn delay(&mut self) -> Micros {
        Micros::from(self.race.round_trip_ms) * MILLISECOND / 2
            + self.dice.span((4 + self.race.queue_ms) * MILLISECOND)
    }

    fn handle(&mut self, id: NodeId, event: Event) {
        let (now, mut out) = (CLOCK_AT_START + self.agenda.now(), Sent::new());
        let polls = matches!(
            event,
            Event::Poll | Event::Order(_) | Event::Message(.., Message::Page { .. })
        );
        let peers = polls.then(|| self.reports());
        let replicas =
            self.machines[usize::from(id)].settings.membership(0).replicas().iter().copied();
        let writers =
            replicas.filter(|&it| self.machines[usize::from(it)].node.is_serving(0)).collect();
        self.machines[usize::from(id)].node.writers = writers;
        let (machine, agenda) = (&mut self.machines[usize::from(id)], &mut self.agenda);
        if let Event::Message(_, settings, _) | Event::Manifest(settings) = &event
            && settings.membership(0).number() > machine.settings.membership(0).number()
        {
            machine.settings = Arc::clone(settings);
            machine.node.adopt(settings, self.dice.entropy(), now, &mut out);
        }
        match event {
            Event::Message(from, _, message) => {
                machine.node.receive((from, 0), message, now, &mut out)
            }
            Event::Client(from, Frame::Call(call)) => {
                let Machine { node, callers, settings, .. } = machine;
                callers.answer((from, *call), node, settings, now, &mut out)
            }
            Event::Client(from, Frame::Reply(call, reply)) => {
                machine.proxy.client.on_reply(from, call, *reply, now, &mut machine.proxy.calls)
            }
            Event::Manifest(_) => {}
            Event::Order(order) => machine.node.obey(&order, now),
            Event::Request if self.is_ending => {}
            Event::Request if id >= WITH_DISKS - self.race.proxies => {
                let (ticket, operation) = self.clients.begin(agenda.now(), &mut self.dice);
                machine.proxy.submit(ticket, operation, now);
            }
            Event::Request => {
                let (ticket, operation) = self.clients.begin(agenda.now(), &mut self.dice);
                machine.node.submit((ticket, 0, operation), now, &mut out);
            }
            Event::Tick => {
                machine.tick_at.take_if(|at| *at <= now);
                machine.node.tick(now, &mut out);
            }
            Event::Flush if agenda.now() < machine.disk_stalls_until => {
                agenda.add(machine.disk_stalls_until - agenda.now(), (id, Event::Flush))
            }
            Event::Flush => {
                machine.is_flushing = false;
                machine.node.flush(machine.node.disk.unflushed(), now, &mut out);
            }
            Event::Poll => agenda.add(POLL_INTERVAL, (id, Event::Poll)),
            Event::Sweep => {
                machine.node.finish_abandoned(now, &mut out);
                agenda.add(2 * TICK, (id, Event::Sweep));
            }
            Event::Stall => {
                machine.backlog = Some(Vec::new());
                agenda.add(self.dice.span(self.race.stall_ms * MILLISECOND), (id, Event::Resume));
            }
            Event::Resume => {
                agenda.add(self.dice.span(TICK), (id, Event::Stall));
                let backlog = machine.backlog.take();
                return backlog.into_iter().flatten().for_each(|event| self.handle(id, event));
            }
        }
        if let Some(mut peers) = peers {
            peers.retain(|&(peer, _)| peer != id);
            machine.node.poll(0, now, &peers, &mut out);
        }

        let mut outcomes = machine.node.take_outcomes(now, &mut out);
        machine.node.end_turn(now, &mut out);
        machine.callers.reply(&mut outcomes);
        machine.proxy.end_turn(&mut outcomes, now);
        let calls = machine.proxy.calls.drain(..).map(|(to, call)| (to, Frame::Call(call.into())));
        machine.callers.sent.extend(calls);
        for (ticket, outcome) in outcomes {
            let pause = self.clients.end(ticket, outcome, agenda.now(), &mut self.dice);
            agenda.add(pause, (id, Event::Request));
        }
        self.set_timers(id, now);
        let machine = &mut self.machines[usize::from(id)];
        let (settings, frames) =
            (Arc::clone(&machine.settings), std::mem::take(&mut machine.callers.sent));
        for (to, message) in out {
            self.send(id, to, Event::Message(id, Arc::clone(&settings), message));
        }
        frames.into_iter().for_each(|(to, frame)| self.send(id, to, Event::Client(id, frame)));
    }

    fn set_timers(&mut self, id: NodeId, now: Micros) {
        let machine = &mut self.machines[usize::from(id)];
        if machine.node.disk.unflushed() > 0 && !std::mem::replace(&mut machine.is_flushing, true) {
            self.agenda.add(MILLISECOND + self.dice.span(8 * MILLISECOND), (id, Event::Flush));
        }
        let timers = [machine.node.engine.wake_at(now), machine.proxy.client.wake_at()];
        if let Some(at) = timers.into_iter().flatten().min()
            && machine.tick_at.is_none_or(|set| at < set)
        {
            machine.tick_at = Some(at);
            self.agenda.add(at.saturating_sub(now), (id, Event::Tick));
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, event: Event) {
        let (now, delay) = (self.agenda.now(), if from == to { 0 } else { self.delay() });
        let arrival = self.links.entry((from, to)).or_default();
        *arrival = (now + delay).max(*arrival);
        self.agenda.add(*arrival - now, (to, event));
    }
}

impl Machine {
    fn new(settings: &Arc<Settings>, id: NodeId, entropy: u128) -> Machine {
        let mut node = Node::start(settings, id, entropy, Image::new());
        node.load(settings);
        let settings = Arc::clone(settings);

        let proxy = Proxy::new(&settings, entropy as u64, CLOCK_AT_START);
        let (backlog, tick_at, is_flushing, disk_stalls_until) = Default::default();
        Machine {
            node,
            callers: Callers::default(),
            proxy,
            settings,
            backlog,
            tick_at,
            is_flushing,
            disk_stalls_until,
        }
    }
}
