//! One shard on five nodes, with no faults but those that the caller makes. A sixth node holds no
//! replica. It knows nothing of the protocol's rounds, so that it can compare two versions of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pawl_core::{
    Goal, Key, Ledger, Message, Micros, NodeId, Operation, Outcome, Procedure, Quorums, Report,
    Settings, Step, Ticket,
};
use pawl_sim::Node;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const STEP: Micros = 50;
const POLL_INTERVAL: Micros = 100_000;

pub struct Testbed {
    /// `None` while the power is off.
    pub nodes: Vec<Option<Node>>,
    pub now: Micros,
    pub sent: u64,
    pub outcomes: Vec<(Ticket, Outcome)>,
    pub rng: Xoshiro256PlusPlus,
    /// Messages from one node to another wait for as long as this is true of them.
    pub is_held: fn(NodeId, NodeId, &Message) -> bool,
    /// The first node gets no reports from the second.
    pub is_hidden: fn(NodeId, NodeId) -> bool,
    settings: Arc<Settings>,
    flush_time: Micros,
    /// When each node's flush ends, and how many entries it covers.
    flushes: [Option<(Micros, usize)>; 6],
    pub wire: BTreeMap<(Micros, u64), (NodeId, NodeId, Message)>,
}

impl Testbed {
    /// A message takes 100 to 300 µs, and a flush from half to one and a half times `flush_time`.
    pub fn new(write_quorum: usize, flush_time: Micros, seed: u64) -> Testbed {
        let quorums = Quorums::new(5, write_quorum).expect("a safe quorum");
        let mut bed = Testbed {
            nodes: vec![None; 6],
            now: 0,
            sent: 0,
            outcomes: Vec::new(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            is_held: |_, _, _| false,
            is_hidden: |_, _| false,
            settings: Arc::new(Settings::new(quorums, vec![(0..5).collect()], [0; 32])),
            flush_time,
            flushes: [None; 6],
            wire: BTreeMap::new(),
        };
        (0..6).for_each(|id| bed.restart(id));
        let (mut init, mut ledger) = (Procedure::new(quorums, 0, Goal::Init), Ledger::default());
        while let Step::Send(orders) = init.step(&mut ledger, &bed.reports()) {
            for (id, order) in orders {
                bed.act(id, |node, now, _| node.replica(0).obey(&order, now));
                bed.poll(id);
            }
        }
        bed
    }

    /// From an empty disk.
    pub fn restart(&mut self, id: NodeId) {
        let mut node = Node::start(&self.settings, id, self.rng.random(), Vec::new());
        node.load();
        (self.nodes[usize::from(id)], self.flushes[usize::from(id)]) = (Some(node), None);
    }

    pub fn is_serving(&self, id: NodeId) -> bool {
        self.nodes[usize::from(id)].as_ref().is_some_and(|node| node.is_serving(0))
    }

    /// The register's number is also the ticket.
    pub fn submit(&mut self, id: NodeId, register: u64, is_write: bool) {
        let key = Key::new(&register.to_le_bytes());
        let operation = if is_write {
            Operation::Write { key, version: 0, value: Some([1].into()) }
        } else {
            Operation::Read { key }
        };
        self.act(id, |node, now, out| node.coordinator.submit(register, 0, operation, now, out));
    }

    pub fn wait(&mut self, time: Micros) {
        for _ in 0..time / STEP {
            self.now += STEP;
            let is_held = self.is_held;
            let due = self.wire.extract_if(..(self.now, u64::MAX), |_, (from, to, message)| {
                !is_held(*from, *to, message)
            });
            for (_, (from, to, message)) in due.collect::<Vec<_>>() {
                let is_background = !matches!(
                    message,
                    Message::Request { .. } | Message::Reply { .. } | Message::Settle { .. }
                );
                self.act(to, |node, now, out| node.receive(from, message, now, out));
                if is_background {
                    self.poll(to);
                }
            }
            (0..6).for_each(|id| self.run_timers(id));
        }
    }

    fn run_timers(&mut self, id: NodeId) {
        let (now, index) = (self.now, usize::from(id));
        self.act(id, |node, now, out| node.coordinator.tick(now, out));
        if let Some((_, entries)) = self.flushes[index].take_if(|(end, _)| *end <= now) {
            self.act(id, |node, _, out| node.flush(entries, out));
        }
        let waiting = self.nodes[index].as_ref().map_or(0, |node| node.disk.unflushed());
        if waiting > 0 && self.flushes[index].is_none() {
            let time = self.flush_time / 2 + self.rng.random_range(0..=self.flush_time);
            self.flushes[index] = Some((now + time, waiting));
        }
        if now.is_multiple_of(POLL_INTERVAL) {
            self.poll(id);
        }
    }

    fn reports(&self) -> Vec<(NodeId, Report)> {
        let on = (0..5).zip(&self.nodes).filter_map(|(id, node)| Some((id, node.as_ref()?)));
        on.map(|(id, node)| (id, node.report(0))).collect()
    }

    fn poll(&mut self, id: NodeId) {
        let mut peers = self.reports();
        peers.retain(|&(peer, _)| peer != id && !(self.is_hidden)(id, peer));
        self.act(id, |node, now, out| node.poll(0, now, &peers, out));
    }

    fn act(
        &mut self,
        id: NodeId,
        action: impl FnOnce(&mut Node, Micros, &mut Vec<(NodeId, Message)>),
    ) {
        let (Some(node), mut out) = (&mut self.nodes[usize::from(id)], Vec::new()) else { return };
        action(node, self.now, &mut out);
        node.coordinator.take_outcomes(&mut self.outcomes);
        for (to, message) in out {
            self.sent += 1;
            let delay = if to == id { 0 } else { self.rng.random_range(100..=300) };
            self.wire.insert((self.now + delay, self.sent), (id, to, message));
        }
    }
}
