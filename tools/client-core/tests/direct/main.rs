//! A direct client alone, with the test playing the nodes: whom it asks, and what it concludes.
//! Runs with real replicas are in `pawl-sim`.

mod cells;
mod choice;
mod covers;
mod crowd;
mod deaths;
mod dials;
mod forwarding;
mod held;
mod reads;
mod room;
mod shedding;
mod swamped;
mod writes;

use pawl_client_core::DirectClient;
use pawl_core::{
    Ask, Call, CallId, CallReply, Key, Membership, Micros, NodeId, Operation, Outcome, Period,
    QuorumRule, Record, Tag,
};

const MILLISECOND: Micros = 1_000;
const SECOND: Micros = 1_000_000;
const REPLICAS: [NodeId; 5] = [0, 1, 2, 3, 4];

struct Rig {
    client: DirectClient,
    now: Micros,
    /// The calls that have not been answered, oldest first.
    asked: Vec<(NodeId, Call)>,
}

impl Rig {
    fn new() -> Rig {
        Rig::connected_to(&REPLICAS)
    }

    fn connected_to(nodes: &[NodeId]) -> Rig {
        let membership = Membership::new(&REPLICAS, &[5, 6, 7], QuorumRule::ByRack, rack).unwrap();
        let mut client = DirectClient::new(vec![membership], 0x9e37_79b9_7f4a_7c15);
        nodes.iter().for_each(|&node| client.on_connected(node));
        Rig { client, now: 1_000 * SECOND, asked: Vec::new() }
    }

    fn submit(&mut self, operation: Operation) {
        self.client.submit(0, 0, operation, self.now, &mut self.asked);
        self.client.before_sending();
    }

    /// The nodes that owe a reply to a ping, a read or a question for the epoch.
    fn readers(&self) -> Vec<NodeId> {
        self.asked.iter().filter(|(_, call)| is_brief(call)).map(|(node, _)| *node).collect()
    }

    /// The nodes that have been given any other operation, and owe its outcome.
    fn coordinators(&self) -> Vec<NodeId> {
        self.asked.iter().filter(|(_, call)| !is_brief(call)).map(|(node, _)| *node).collect()
    }

    /// Answers the oldest call to `node` that this is a reply to.
    fn reply(&mut self, node: NodeId, reply: CallReply) -> CallId {
        let fits = |call: &Call| (call.ask == Ask::Ping) == (reply == CallReply::Pong);
        let index = self.asked.iter().position(|(to, call)| *to == node && fits(call));
        let (_, Call { id, .. }) = self.asked.remove(index.expect("it was asked"));
        self.client.on_reply(node, id, reply, self.now, &mut self.asked);
        id
    }

    /// Answers the oldest brief call to `node`.
    fn show(&mut self, node: NodeId, shown: Shown) -> CallId {
        let index = self.asked.iter().position(|(to, call)| *to == node && is_brief(call));
        let (_, call) = self.asked.remove(index.expect("it was asked"));
        self.client.on_reply(node, call.id, shown.reply_to(&call), self.now, &mut self.asked);
        call.id
    }

    /// Answers every brief call that has been made so far.
    fn show_all(&mut self, shown: &Shown) {
        for node in self.readers() {
            self.show(node, *shown);
        }
    }

    fn end(&mut self, node: NodeId, outcome: Outcome) {
        self.reply(node, CallReply::Ran(outcome));
    }

    fn disconnect(&mut self, node: NodeId) {
        self.asked.retain(|(to, _)| *to != node);
        self.client.on_disconnected(node, self.now, &mut self.asked);
    }

    fn wake(&mut self) {
        self.now = self.client.wake_at().expect("an operation is under way").max(self.now);
        self.client.tick(self.now, &mut self.asked);
    }

    fn pass(&mut self, time: Micros) {
        let end = self.now + time;
        while self.client.wake_at().is_some_and(|at| at <= end) {
            self.wake();
        }
        self.now = end;
    }

    fn outcomes(&mut self) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        self.client.take_outcomes(&mut outcomes);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }
}

/// Nodes 0 and 1 share a rack, and so do 2 and 3.
fn rack(node: NodeId) -> u16 {
    node / 2
}

fn is_brief(call: &Call) -> bool {
    match &call.ask {
        Ask::Ping | Ask::Run(Operation::Read { .. }) => true,
        Ask::Run(Operation::Write(write)) => write.only_seeks_epoch(),
        _ => false,
    }
}

fn read() -> Operation {
    Operation::Read { key: Key::new(b"key") }
}

fn record(version: u64) -> Record {
    Record::new(b"key", Tag { epoch: 1, version, counter: 0, writer: 1 }, Some(b"value"))
}

fn found(version: u64) -> Outcome {
    Outcome::Read(Some(record(version)))
}

/// What a healthy node finds.
#[derive(Clone, Copy)]
struct Shown {
    version: u64,
    epoch: Period,
}

impl Shown {
    fn reply_to(self, call: &Call) -> CallReply {
        match call.ask {
            Ask::Ping => CallReply::Pong,
            Ask::Run(Operation::Read { .. }) => CallReply::Ran(found(self.version)),
            _ => CallReply::Ran(Outcome::Epoch(self.epoch)),
        }
    }
}

fn settled(version: u64) -> Shown {
    Shown { version, epoch: 1.into() }
}
