//! A coordinator alone, with the test playing the replicas: whom it asks, and when it gives up.
//! Runs with real replicas are in `pawl-sim`.

mod admission;
mod checks;
mod confirms;
mod contests;
mod epochs;
mod follows;
mod limits;
mod listings;
mod moves;
mod notaries;
mod offers;
mod read_rule;
mod reads;
mod restarts;
mod sharing;
mod withheld;
mod writes;

use std::sync::Arc;

use pawl_core::{
    Answer, Coordinator, Descent, Epoch, Exposure, Found, Key, Membership, Message, Micros, Newest,
    NodeId, Operation, Outcome, Promise, Reading, Record, Refusal, Relayed, Request, RoundId,
    Settings, Tag, Write,
};

const MILLISECOND: Micros = 1_000;
const START: Micros = 1_000_000_000;
/// Holds no replica.
const OUTSIDER: NodeId = 5;
const STORED: Answer = Answer::Stored { incarnation: 1, lacks_room: false };

struct Rig {
    coordinator: Coordinator,
    now: Micros,
    out: Vec<(NodeId, Message)>,
    /// The requests that have not been answered, oldest first.
    asked: Vec<(NodeId, RoundId, Request)>,
}

impl Rig {
    /// Every shard is on nodes 0 to 4, with a write quorum of 4.
    fn new(node: NodeId) -> Rig {
        Rig::with(node, Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap())
    }

    fn with(node: NodeId, membership: Membership) -> Rig {
        let settings = Arc::new(Settings::new(vec![membership; 5], [0; 32]));
        let coordinator = Coordinator::new(&settings, node, 1 << 100);
        Rig { coordinator, now: START, out: Vec::new(), asked: Vec::new() }
    }

    /// Forgets any requests that earlier operations left unanswered.
    fn submit(&mut self, operation: Operation) {
        self.asked.clear();
        self.coordinator.submit(0, 1, operation, self.now, &mut self.out);
        self.collect();
    }

    fn waiting(&self) -> Vec<NodeId> {
        self.asked.iter().map(|(node, ..)| *node).collect()
    }

    /// Replies to the latest request to `node`, and forgets any before it.
    fn reply(&mut self, node: NodeId, reply: Result<(Epoch, Answer), Refusal>) {
        let &(_, round, _) = self.asked.iter().rfind(|(to, ..)| *to == node).expect("it was asked");
        self.asked.retain(|(to, ..)| *to != node);
        self.coordinator.on_reply(node, round, reply, self.now, &mut self.out);
        self.collect();
    }

    fn answer(&mut self, nodes: &[NodeId], answer: &Answer) {
        nodes.iter().for_each(|&node| self.reply(node, Ok((1, answer.clone()))));
    }

    fn wake(&mut self) {
        self.now = self.coordinator.wake_at().expect("an operation is under way");
        self.coordinator.tick(self.now, &mut self.out);
        self.collect();
    }

    fn outcome(&mut self) -> Option<Outcome> {
        let mut outcomes = Vec::new();
        self.coordinator.take_outcomes(&mut outcomes);
        outcomes.pop().map(|(_, outcome)| outcome)
    }

    fn collect(&mut self) {
        for (node, message) in self.out.drain(..) {
            if let Message::Request { round, request, .. } = message {
                self.asked.push((node, round, request));
            }
        }
    }
}

/// A read that has met an unsettled record, and has sent it to be stored.
fn finishing_read() -> Rig {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(read());
    (0..4).for_each(|_| rig.answer(&[0, 1], &unsettled()));
    rig
}

fn read() -> Operation {
    Operation::Read { key: Key::new(b"key") }
}

fn write() -> Operation {
    Operation::write(b"key", 0, Some(&[1; 10]))
}

/// It reserves nothing, so a read quorum may answer its query.
fn versioned_write(key: u64) -> Operation {
    Operation::write(&key.to_le_bytes(), 1, Some(&[1; 10]))
}

/// Requests of different keys never share a round.
fn read_of(key: u64) -> Operation {
    Operation::Read { key: Key::new(&key.to_le_bytes()) }
}

fn write_of(key: u64) -> Operation {
    Operation::write(&key.to_le_bytes(), 0, Some(&[1; 10]))
}

fn record(version: u64) -> Record {
    Record::new(b"key", Tag { epoch: 1, version, counter: 1, writer: 1 }, Some(b"value"))
}

fn settled() -> Answer {
    Answer::Read(Reading {
        exposed: Exposure::firm(record(1).tag()),
        settled: Some(record(1)),
        ..Reading::default()
    })
}

fn unsettled() -> Answer {
    Answer::Read(Reading {
        exposed: Exposure::firm(record(2).tag()),
        settled: Some(record(1)),
        unsettled: Some(record(2)),
        lacks: pawl_core::Lack::Nothing,
    })
}

fn unwritten(no_room: bool) -> Answer {
    Answer::Newest(Newest {
        tag: Tag::NONE,
        is_settled: true,
        no_room,
        found: Found::Nothing,
        promise: Promise::Given(Descent::Apart),
        ..Newest::default()
    })
}
