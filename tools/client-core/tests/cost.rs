//! What a request costs, in counts that repeat exactly. The library, the coordinators and the members run
//! here without sockets, and every message is encoded and decoded.
//!
//! A count that falls should be lowered here. `journal/request-cost.md` says what each costs in time.

#![cfg(debug_assertions)]

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use pawl_client_core::DirectClient;
use pawl_core::counts::{DIGESTS, LOOKUPS};
use pawl_core::{
    Action, Ask, Cache, Call, CallReply, Coordinator, Entry, FIRST_ERA, Key, Log, Membership,
    Message, Micros, NodeId, Operation, Order, Outcome, Position, QuorumRule, Replica, Settings,
    ShardId, Ticket,
};

const KEYS: u64 = 2_048;
const PIPELINE: usize = 128;
const VALUE: [u8; 64] = [7; 64];

/// For one request, to the nearest whole number. A node's messages to itself are left out.
#[derive(Debug, PartialEq)]
struct Cost {
    messages: u64,
    bytes: u64,
    allocations: u64,
    lookups: u64,
    digests: u64,
}

#[test]
fn requests_on_five_replicas() {
    let mut cluster = Cluster::filled(Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap());
    assert_eq!(
        cluster.measure(read),
        Cost { messages: 4, bytes: 418, allocations: 2, lookups: 1, digests: 0 }
    );
    assert_eq!(
        cluster.measure(versioned(3)),
        Cost { messages: 24, bytes: 2_586, allocations: 16, lookups: 7, digests: 10 }
    );
    assert_eq!(
        cluster.measure(plain),
        Cost { messages: 30, bytes: 3_222, allocations: 29, lookups: 9, digests: 10 }
    );
}

#[test]
fn requests_on_three_racks_with_notaries() {
    let racks = Membership::new(&[0, 1, 2, 3, 4], &[5, 6, 7], QuorumRule::ByRack, |node| node % 3);
    let mut cluster = Cluster::filled(racks.unwrap());
    assert_eq!(
        cluster.measure(read),
        Cost { messages: 4, bytes: 418, allocations: 2, lookups: 1, digests: 0 }
    );
    assert_eq!(
        cluster.measure(versioned(3)),
        Cost { messages: 37, bytes: 4_053, allocations: 22, lookups: 10, digests: 16 }
    );
    assert_eq!(
        cluster.measure(plain),
        Cost { messages: 43, bytes: 4_617, allocations: 35, lookups: 12, digests: 16 }
    );
}

#[test]
fn a_stock_clients_set_costs_no_offer() {
    let mut cluster = Cluster::filled(Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap());
    cluster.stock_outcomes = Some(Vec::new());
    cluster.measure(plain);
    assert_eq!(
        cluster.measure(plain),
        Cost { messages: 26, bytes: 2_830, allocations: 14, lookups: 9, digests: 10 }
    );
}

fn read(key: u64) -> Operation {
    Operation::Read { key: Key::new(format!("merchant:{key:011}:key").as_bytes()) }
}

fn versioned(version: u64) -> impl Fn(u64) -> Operation {
    move |key| Operation::write(format!("merchant:{key:011}:key").as_bytes(), version, Some(&VALUE))
}

fn plain(key: u64) -> Operation {
    Operation::write(format!("merchant:{key:011}:tag").as_bytes(), 0, Some(&VALUE))
}

type Messages = Vec<(NodeId, Message)>;

/// One shard, and one client.
struct Cluster {
    client: DirectClient,
    nodes: Vec<(Coordinator, Replica, Messages)>,
    calls: Vec<(NodeId, Call)>,
    sending: Messages,
    wire: Wire,
    /// If there is a list, requests go straight to node 0, and what a Redis client sends is not counted.
    stock_outcomes: Option<Vec<(Ticket, Outcome)>>,
    now: Micros,
}

#[derive(Default)]
struct Wire {
    buffer: Vec<u8>,
    messages: u64,
    bytes: u64,
}

/// Flushes at once, and keeps nothing.
struct Disk;

impl Cluster {
    fn filled(membership: Membership) -> Cluster {
        let settings = Arc::new(Settings::new(vec![membership.clone()], [0; 32]));
        let mut client = DirectClient::new(vec![membership.clone()], 1);
        let node = |&node: &NodeId| {
            client.on_connected(node);
            let coordinator = Coordinator::new(&settings, node, u128::from(node + 1) << 110);
            (coordinator, serving(&settings, node), Vec::new())
        };
        let nodes = membership.members().iter().map(node).collect();
        let (calls, sending, wire, stock_outcomes) = Default::default();
        let mut cluster =
            Cluster { client, nodes, calls, sending, wire, stock_outcomes, now: 1 << 50 };
        for version in 1..=2 {
            cluster.measure(versioned(version));
            cluster.measure(plain);
        }
        cluster
    }

    fn measure(&mut self, request: impl Fn(u64) -> Operation) -> Cost {
        let mut requests = Vec::from_iter((0..KEYS).map(request)).into_iter();
        (self.wire.messages, self.wire.bytes) = (0, 0);
        let (lookups, digests) = (LOOKUPS.get(), DIGESTS.get());
        let allocated = allocation_counter::measure(|| {
            while requests.len() > 0 {
                self.run(requests.by_ref().take(PIPELINE));
            }
        });
        let each = |total| (total + KEYS / 2) / KEYS;
        Cost {
            messages: each(self.wire.messages),
            bytes: each(self.wire.bytes),
            allocations: each(allocated.count_total),
            lookups: each(LOOKUPS.get() - lookups),
            digests: each(DIGESTS.get() - digests),
        }
    }

    fn run(&mut self, requests: impl Iterator<Item = Operation>) {
        self.now += 100;
        let (coordinator, _, out) = &mut self.nodes[0];
        requests.for_each(|it| match self.stock_outcomes {
            Some(_) => coordinator.submit(0, 0, it, self.now, out),
            None => self.client.submit(0, 0, it, self.now, &mut self.calls),
        });
        while !(self.calls.is_empty() && self.nodes.iter().all(|node| node.2.is_empty())) {
            self.client.before_sending();
            std::mem::take(&mut self.calls).into_iter().for_each(|(to, it)| self.call(to, &it));
            (0..self.nodes.len() as NodeId).for_each(|node| self.send_from(node));
        }
        let mut outcomes = self.stock_outcomes.as_mut().map(std::mem::take).unwrap_or_default();
        self.client.take_outcomes(&mut outcomes);
        outcomes.retain(|(_, it)| matches!(it, Outcome::Written { .. } | Outcome::Read(Some(_))));
        assert_eq!((outcomes.len(), self.client.wake_at()), (PIPELINE, None));
    }

    fn call(&mut self, node: NodeId, call: &Call) {
        let Call { id, ask, .. } = self.wire.carry_frame(call);
        let (coordinator, _, out) = &mut self.nodes[usize::from(node)];
        match ask {
            Ask::Ping => self.reply(node, id, CallReply::Pong),
            Ask::Run(operation) => coordinator.submit(id, 0, operation, self.now, out),
            other => panic!("{other:?} is no part of a request"),
        }
    }

    fn reply(&mut self, node: NodeId, id: Ticket, reply: CallReply) {
        let (id, reply) = self.wire.carry_frame(&(id, reply));
        self.client.on_reply(node, id, reply, self.now, &mut self.calls);
    }

    fn send_from(&mut self, from: NodeId) {
        std::mem::swap(&mut self.sending, &mut self.nodes[usize::from(from)].2);
        for (to, message) in self.sending.drain(..) {
            let (coordinator, replica, out) = &mut self.nodes[usize::from(to)];
            match if to == from { message } else { self.wire.carry(&message) } {
                Message::Reply { round, reply } => {
                    coordinator.on_reply(from, round, reply, self.now, out)
                }
                other => {
                    out.extend(replica.receive(from, other, &Disk).map(|it| (from, it.message)))
                }
            }
        }
        let mut outcomes = Vec::new();
        let into = self.stock_outcomes.as_mut().unwrap_or(&mut outcomes);
        self.nodes[usize::from(from)].0.take_outcomes(into);
        outcomes.into_iter().for_each(|(id, it)| self.reply(from, id, CallReply::Ran(it)));
    }
}

fn serving(settings: &Arc<Settings>, node: NodeId) -> Replica {
    let mut replica = Replica::new(settings, node, 0, u128::from(node + 1) << 100);
    if !replica.is_notary() {
        replica.finish_loading(Cache::new(settings), 0);
    }
    for action in [
        Action::Fence { opened: 0, abandoned: Default::default() },
        Action::Gather {
            sources: vec![node],
            base: None,
            resets: vec![],
            erased: Default::default(),
            may_open: true,
            any_will_do: false,
        },
        Action::Vouch { digest: 0, era: FIRST_ERA, keeping: Default::default() },
    ] {
        let incarnation = replica.report(&Disk).incarnation;
        replica.obey(&Order { shard: 0, incarnation, ballot: 1, action }, 0, &Disk);
        replica.poll(0, &[], false, &Disk, &mut Vec::new());
    }
    assert!(replica.is_serving());
    replica
}

impl Wire {
    fn carry_frame<T: pawl_resp::Frame>(&mut self, frame: &T) -> T {
        self.buffer.clear();
        pawl_resp::encode_frame(&mut self.buffer, frame);
        self.messages += 1;
        self.bytes += self.buffer.len() as u64;
        pawl_resp::decode_frame(&self.buffer, usize::MAX).unwrap().unwrap().0
    }

    fn carry<T: BorshDeserialize>(&mut self, message: &impl BorshSerialize) -> T {
        self.buffer.clear();
        message.serialize(&mut self.buffer).unwrap();
        self.messages += 1;
        self.bytes += self.buffer.len() as u64;
        borsh::from_slice(&self.buffer).unwrap()
    }
}

impl Log for Disk {
    fn append(&self, _: ShardId, _: Entry) -> Position {
        0
    }

    fn durable(&self) -> Position {
        0
    }

    fn is_backlogged(&self) -> bool {
        false
    }
}
