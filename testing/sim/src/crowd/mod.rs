//! A crowd of quiet clients, and nodes that may each send only so many packets a second.
//!
//! The seeded runs judge answers. This counts them too: how many are served, and how late. It is the
//! model of `testing/crowd`, with the real client and the real protocol, and it repeats exactly.

mod cases;
mod clients;
mod cores;
mod dials;
mod machines;
mod network;
mod tally;
mod traffic;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use pawl_check::{History, Initial, Kind, Op, Outcome};
use pawl_client_core::{DirectClient, LinkChange};
use pawl_core::{
    Advice, BEAT, Membership, Micros, NodeId, QuorumRule, Room, Routes, Settings, ShardId,
};
use slab::Slab;

pub use self::cases::{Case, LEAD_IN, Trial};
use self::clients::Open;
use self::cores::{Cores, Input};
use self::machines::Machine;
pub use self::network::Link;
use self::network::{End, Network, Payload, Way};
pub use self::tally::{Requests, Tally};
pub use self::traffic::Traffic;
use crate::agenda::Agenda;
use crate::dice::Dice;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
pub const NODES: NodeId = 20;
pub const ZONES: NodeId = 3;
const SHARDS: ShardId = 200;

pub struct Crowd {
    agenda: Agenda<Event>,
    dice: Dice,
    network: Network,
    machines: Vec<Machine>,
    /// Each with the time of its next tick.
    clients: Vec<(DirectClient, Option<Micros>)>,
    /// The clients that take requests. One that has been restarted only finishes those that it has.
    places: Vec<usize>,
    /// The place that each new client is to take.
    starting: BTreeMap<usize, usize>,
    /// What every node says that it has.
    room: Room,
    traffic: Traffic,
    /// No request begins after this.
    ends_at: Micros,
    /// When each request was due that has found no free connection yet.
    backlog: VecDeque<Micros>,
    /// By their clients' places. `None` if there is no limit.
    free_connections: Option<Vec<usize>>,
    cores: Option<Cores>,
    open: Slab<Open>,
    /// Each operation with its request's place in `open`.
    history: Vec<(Op, usize)>,
    /// By the second.
    tallies: Vec<Tally>,
}

enum Event {
    Request,
    Packet(Way, Vec<Payload>),
    Flush(Way),
    Acknowledge(Way),
    Retransmit(Way),
    NodeTick(NodeId),
    /// With how many the node has made.
    Beat(NodeId, u64),
    DiskFlushed(NodeId, usize),
    ClientTick(usize),
    ClientTurn,
}

/// What a run came to, second by second.
pub struct Seconds(Vec<Tally>);

impl Crowd {
    /// Twenty nodes in three zones, with notaries. Node N is in zone N modulo 3.
    pub fn new(clients: usize, packets_a_second: Option<u64>, seed: u64) -> Crowd {
        Crowd::with_room(Room::Empty, clients, packets_a_second, seed)
    }

    /// With less room the shards lie on a ring, where covers are smallest.
    pub fn with_room(
        room: Room,
        clients: usize,
        packets_a_second: Option<u64>,
        seed: u64,
    ) -> Crowd {
        let mut dice = Dice::new(seed);
        let memberships = Vec::from_iter((0..SHARDS).map(|shard| match room {
            Room::Empty => place(shard, &mut dice),
            _ => place_on_a_ring(shard),
        }));
        let settings = Arc::new(Settings { buckets: 1, ..Settings::new(memberships, [1; 32]) });
        let routes = Routes::from(settings.memberships.clone());
        let client = |_| {
            let mut client = DirectClient::new(routes.clone(), dice.entropy() as u64);
            client.on_connected(0);
            client.on_welcome(0, Advice::default().with_room(room), 0);
            while let Some(change) = client.take_change(0, &mut Vec::new()) {
                if let LinkChange::Dial { node, .. } = change {
                    client.on_connected(node);
                    client.on_welcome(node, Advice::default().with_room(room), 0);
                }
            }
            (client, None)
        };
        let mut crowd = Crowd {
            agenda: Agenda::default(),
            clients: (0..clients).map(client).collect(),
            places: (0..clients).collect(),
            starting: BTreeMap::new(),
            dice,
            network: Network::default(),
            machines: machines::initialised(&settings, NODES),
            room,
            traffic: Traffic::usual(1.0),
            ends_at: 0,
            backlog: VecDeque::new(),
            free_connections: None,
            cores: None,
            open: Slab::new(),
            history: Vec::new(),
            tallies: Vec::new(),
        };
        crowd.network.links = vec![Link::default(); NODES.into()];
        (0..NODES).for_each(|node| crowd.link(node).packets_a_second = packets_a_second);
        for node in 0..NODES {
            crowd
                .agenda
                .add(crowd.dice.below(BEAT as usize) as Micros, Event::Beat(node, node.into()));
        }
        crowd.agenda.add(0, Event::Request);
        crowd
    }

    pub fn now(&self) -> Micros {
        self.agenda.now()
    }

    /// A node's way out, to narrow, delay or stall.
    pub fn link(&mut self, node: NodeId) -> &mut Link {
        &mut self.network.links[usize::from(node)]
    }

    /// The node does nothing for this long, and then finds all that has come.
    pub fn freeze(&mut self, node: NodeId, time: Micros) {
        self.machine(node).frozen_until = self.now() + time;
    }

    pub fn run(&mut self, seconds: u64, traffic: Traffic) {
        (self.traffic, self.ends_at) = (traffic, self.now() + seconds * SECOND);
        self.run_until(self.ends_at);
    }

    /// Lets the last requests end, and checks every answer.
    ///
    /// # Panics
    /// If a request never ends, or a register is not linearizable.
    pub fn finish(mut self) -> Seconds {
        self.traffic = Traffic::usual(0.0);
        self.run_until(self.ends_at + 3 * SECOND);
        assert!(self.open.is_empty(), "{} requests never ended", self.open.len());
        let ops = self.history.iter().map(|&(op, _)| op);
        let ops = ops.filter(|op| op.kind == Kind::Write || op.outcome == Outcome::Ok).collect();
        let verdict = pawl_check::check(History { initial: Initial::Empty, ops });
        assert!(verdict.is_linearizable(), "{verdict}");
        self.tallies.truncate((self.ends_at / SECOND) as usize);
        Seconds(self.tallies)
    }

    fn run_until(&mut self, limit: Micros) {
        while let Some(event) = self.agenda.next_until(limit) {
            match event
                .node()
                .map(|node| self.machine(node).frozen_until.saturating_sub(self.now()))
            {
                Some(delay @ 1..) => self.agenda.add(delay, event),
                _ => self.handle(event),
            }
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Request if self.traffic.reads_a_second + self.traffic.writes_a_second == 0.0 => {
            }
            Event::Request => {
                self.agenda.add(self.traffic.gap(&mut self.dice), Event::Request);
                self.backlog.push_back(self.now());
            }
            Event::Packet(way, payloads) => {
                match (way.from, way.to) {
                    (_, End::Node(id)) => self.node_receives(id, way, payloads),
                    (End::Node(from), End::Client(to)) => {
                        self.give_client(to as usize, Input::Packet(from, payloads))
                    }
                    (End::Client(_), End::Client(_)) => unreachable!("clients call only nodes"),
                }
                self.end_turn();
                self.acknowledge(way);
            }
            Event::Flush(way) => self.on_flush_due(way),
            Event::Acknowledge(way) => self.on_acknowledgement_due(way),
            Event::Retransmit(way) => _ = self.send_packet(way),
            Event::NodeTick(id) => self.tick_node(id),
            Event::Beat(id, count) => self.beat(id, count),
            Event::DiskFlushed(id, entries) => self.flush_disk(id, entries),
            Event::ClientTick(client) => self.tick_client(client),
            Event::ClientTurn => self.run_next_client(),
        }
        self.make_requests();
        self.end_turn();
    }

    fn tally(&mut self, at: Micros) -> &mut Tally {
        let second = (at / SECOND) as usize;
        self.tallies.resize_with(self.tallies.len().max(second + 1), Tally::default);
        &mut self.tallies[second]
    }
}

impl Event {
    /// The node whose process must be running for this to happen.
    fn node(&self) -> Option<NodeId> {
        match *self {
            Event::Packet(Way { to: End::Node(id), .. }, _)
            | Event::NodeTick(id)
            | Event::Beat(id, _)
            | Event::DiskFlushed(id, _) => Some(id),
            _ => None,
        }
    }
}

impl Seconds {
    pub fn over(&self, seconds: Range<usize>) -> Tally {
        self.0[seconds].iter().fold(Tally::default(), Tally::add)
    }

    /// The highest read p99 of any one of these seconds.
    pub fn worst_read_p99(&self, seconds: Range<usize>) -> Micros {
        self.0[seconds].iter().map(|tally| tally.reads.p99()).max().unwrap_or(0)
    }
}

impl std::fmt::Display for Seconds {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0
            .iter()
            .enumerate()
            .try_for_each(|(second, tally)| writeln!(f, "{second:>3}  {tally}"))
    }
}

/// Neighbours hold the replicas, and the next node of each zone is a notary.
fn place_on_a_ring(shard: ShardId) -> Membership {
    let first = shard * NODES / SHARDS;
    let (mut replicas, mut notaries) = (Vec::new(), Vec::new());
    for node in (first..first + NODES).map(|it| it % NODES) {
        let mates = |of: &[NodeId]| of.iter().filter(|&&it| it % ZONES == node % ZONES).count();
        if replicas.len() < 5 && mates(&replicas) < 2 {
            replicas.push(node);
        } else if mates(&notaries) == 0 {
            notaries.push(node);
        }
    }
    Membership::new(&replicas, &notaries, QuorumRule::ByRack, |node| node % ZONES)
        .expect("it is sound")
}

/// Two replicas in each of two zones and one in the third, and a notary in each zone.
fn place(shard: ShardId, dice: &mut Dice) -> Membership {
    let (mut replicas, mut notaries) = (Vec::new(), Vec::new());
    for zone in 0..ZONES {
        let mut nodes = dice.nodes(NODES.into(), NODES.into());
        nodes.retain(|node| node % ZONES == zone);
        // The last zone is the smallest.
        let count = if zone == (shard % 4).min(ZONES - 1) { 1 } else { 2 };
        notaries.extend(nodes.pop());
        replicas.extend(&nodes[..count]);
    }
    replicas.rotate_left(usize::from(shard) % 5);
    Membership::new(&replicas, &notaries, QuorumRule::ByRack, |node| node % ZONES)
        .expect("it is sound")
}
