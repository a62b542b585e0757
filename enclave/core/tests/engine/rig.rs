//! Two loops of one node, with the test playing its replicas and its peers.

use std::sync::Arc;

use pawl_core::{
    Answer, CrashVector, Engine, Host, KeyHomes, Links, Marks, Membership, Message, Micros, NodeId,
    Origin, Outbox, Outcome, OwnProcess, Position, Prospect, Relay, Replica, Response, Settings,
    ShardId, Snapshot, Step, Ticket,
};

pub const ME: NodeId = 0;
pub const PEER: NodeId = 1;

/// The loop that read a message, and its sender.
pub type Route = (u16, NodeId);

#[derive(Debug, PartialEq)]
pub enum Sent {
    Message(NodeId, Box<Message>),
    Access,
    Mark,
    Dismissal,
}

#[derive(Default)]
pub struct Process {
    pub access_version: u64,
    pub drains: u64,
    pub drained: u64,
    pub durable: Position,
    /// What the replica's next reply waits for.
    pub appended: Position,
    /// Another thread takes up this list while the replica answers.
    pub next_access_version: Option<u64>,
    homes: KeyHomes,
}

#[derive(Default)]
pub struct Wires {
    number: u16,
    pub sent: Vec<Sent>,
    pub is_owed_a_mark: bool,
    /// For a loop of this node.
    mail: Vec<(u16, Route, Relay)>,
}

pub struct Rig {
    engines: [Engine<Route>; 2],
    pub wires: [Wires; 2],
    pub process: Process,
    pub now: Micros,
}

impl Rig {
    pub fn new() -> Rig {
        let membership = Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap();
        let settings = Arc::new(Settings::new(vec![membership], [0; 32]));
        let engine = |it| Engine::new(&settings, (ME, it), 0, u128::from(it + 1) << 100);
        let wires = [0, 1].map(|number| Wires { number, ..Wires::default() });
        Rig { engines: [0, 1].map(engine), wires, process: Process::default(), now: 1 << 40 }
    }

    pub fn step(&mut self, number: u16) -> Step<'_, Process, Wires> {
        let (engine, links) =
            (&mut self.engines[usize::from(number)], &mut self.wires[usize::from(number)]);
        Step { engine, host: &mut self.process, links, now: self.now }
    }

    pub fn receive(&mut self, number: u16, message: Message) {
        self.step(number).on_message(origin((number, PEER)), message);
        self.carry_mail();
    }

    /// Gives the outcomes of that loop's clients, once the loops have said all that they have to each other.
    pub fn outcomes(&mut self, number: u16) -> Vec<(Ticket, Outcome)> {
        let mut outcomes = [Vec::new(), Vec::new()];
        for it in [1 - number, number] {
            self.carry_mail();
            self.step(it).take_outcomes(&mut outcomes[usize::from(it)]);
        }
        std::mem::take(&mut outcomes[usize::from(number)])
    }

    pub fn carry_mail(&mut self) {
        while let Some(wires) = self.wires.iter_mut().find(|it| !it.mail.is_empty()) {
            let (to, route, relay) = wires.mail.remove(0);
            self.step(to).on_message(origin(route), Message::Relay(relay));
        }
    }
}

pub fn origin(route: Route) -> Origin<Route> {
    Origin { node: route.1, process: 1, route }
}

impl OwnProcess for Process {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        None
    }

    fn merge(&mut self, _: &CrashVector) {}
}

impl Host for Process {
    fn take_newer_settings(&mut self) -> Option<Arc<Settings>> {
        None
    }

    fn access_version(&self) -> u64 {
        self.access_version
    }

    fn drains(&self) -> u64 {
        self.drains
    }

    fn on_drained(&mut self, drain: u64) {
        self.drained = drain;
    }

    fn receive(&mut self, _: NodeId, _: ShardId, message: &Message) -> Option<Response> {
        let Message::Request { round, .. } = *message else { return None };
        self.access_version = self.next_access_version.take().unwrap_or(self.access_version);
        let message = Message::Reply { round, reply: Ok((1, Answer::Confirmed)) };
        Some(Response { message, after: self.appended })
    }

    fn listen<T>(&mut self, _: ShardId, _: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        None
    }

    fn durable(&self) -> Position {
        self.durable
    }

    fn key_homes(&self) -> Option<(&KeyHomes, u16)> {
        Some((&self.homes, 2))
    }

    fn is_stopping(&self) -> bool {
        false
    }

    fn is_absent(&self, _: NodeId) -> bool {
        false
    }

    fn is_cut_off_from(&self, _: ShardId) -> bool {
        false
    }

    fn better_writers(&self, _: ShardId) -> Vec<(NodeId, Prospect)> {
        Vec::new()
    }

    fn first_writer(&self, _: ShardId, _: Option<NodeId>) -> Option<NodeId> {
        None
    }
}

impl Outbox for Wires {
    fn send(&mut self, to: NodeId, message: Message) {
        self.reply((self.number, to), message);
    }
}

impl Marks for Wires {
    fn send_marks(&mut self) {
        self.sent.push(Sent::Mark);
        self.is_owed_a_mark = true;
    }

    fn await_marks(&mut self) -> bool {
        self.is_owed_a_mark
    }

    fn drop_undialled(&mut self) {}
}

impl Links for Wires {
    type Route = Route;

    fn reply(&mut self, route: Route, message: Message) {
        match (route, message) {
            ((to, ME), Message::Relay(relay)) => self.mail.push((to, route, relay)),
            ((_, to), message) => self.sent.push(Sent::Message(to, Box::new(message))),
        }
    }

    fn pass_on(&mut self, to: u16, from: Origin<Route>, relay: Relay) -> Option<Relay> {
        self.mail.push((to, from.route, relay));
        None
    }

    fn announce_access(&mut self) {
        self.sent.push(Sent::Access);
    }

    fn dismiss(&mut self, _: Route) {
        self.sent.push(Sent::Dismissal);
    }

    fn follow_manifest(&mut self) {}

    fn has_link(&self, _: NodeId) -> bool {
        true
    }

    fn sends_by(&self, _: Route) -> bool {
        true
    }
}
