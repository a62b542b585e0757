//! What a pipelined versioned write costs nine nodes in three racks, with no sockets, TLS or disks.
//!
//! `writes [WRITES] [UNDER_WAY] [REGISTERS]` prints the time and the traffic of one. The run repeats exactly, so for a
//! count of instructions, use `valgrind --tool=callgrind --toggle-collect='*::measured'`.

use std::cell::{Cell as Counter, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use pawl_core::{
    Action, Cache, Cell, Cells, CrashVector, Defence, Engine, Entry, FIRST_ERA, Host, KeyHomes,
    Links, Log, Marks, Membership, Message, Micros, NodeId, Operation, Order, Origin, Outbox,
    Outcome, OwnProcess, PREFETCH_KEYS, Position, ProcessNumber, Prospect, QuorumRule, Relay,
    Replica, Response, Settings, ShardId, Snapshot, Step,
};
use pawl_wire::{Decoder, Encoder, Frame, Piece};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: NodeId = 9;
const SHARDS: u64 = 200;
/// The clock's step for each turn of all the nodes. Promises last for a few hundred turns, as on busy nodes.
const TURN: Micros = 4_000;

struct Cluster {
    nodes: Vec<(Engine<NodeId>, Process, Wires)>,
    now: Micros,
    registers: u64,
    begun: u64,
    ended: u64,
    messages: u64,
    bytes: usize,
}

struct Process {
    snapshot: Arc<Snapshot>,
    members: Vec<Option<Box<Replica>>>,
    disk: Disk,
}

/// Flushes between turns, and keeps nothing.
#[derive(Default)]
struct Disk {
    queue: RefCell<Vec<Entry>>,
    appended: Counter<Position>,
    durable: Position,
}

struct Wires {
    me: NodeId,
    outputs: Vec<(Encoder, Vec<u8>)>,
    inputs: Vec<(Decoder, Vec<u8>)>,
    inbox: VecDeque<(NodeId, Message)>,
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|it| it.parse().expect("a number"));
    let [writes, under_way, registers] =
        [200_000, 2_304, 200_000].map(|usual| numbers.next().unwrap_or(usual));
    let mut cluster = Cluster::new(registers);
    cluster.run(registers + 4 * under_way, under_way);
    let (began, ended) = (Instant::now(), cluster.ended);
    (cluster.messages, cluster.bytes) = (0, 0);
    measured(&mut cluster, writes, under_way);
    let each = |total: f64| total / (cluster.ended - ended) as f64;
    println!(
        "{} writes, each of {:.1} µs, {:.1} messages and {:.0} bytes",
        cluster.ended - ended,
        each(began.elapsed().as_secs_f64() * 1e6),
        each(cluster.messages as f64),
        each(cluster.bytes as f64)
    );
}

#[inline(never)]
fn measured(cluster: &mut Cluster, writes: u64, under_way: u64) {
    cluster.run(writes, under_way);
}

impl Cluster {
    fn new(registers: u64) -> Cluster {
        let membership = |shard| {
            let members = Vec::from_iter((0..8).map(|it| (shard as NodeId + it) % NODES));
            Membership::new(&members[..5], &members[5..], QuorumRule::ByRack, |it| it % 3).unwrap()
        };
        let settings = Arc::new(Settings::new((0..SHARDS).map(membership).collect(), [0; 32]));
        let own: ProcessNumber = borsh::from_slice(&[1; 24]).unwrap();
        let cells = Arc::new(Cells::new(Defence::Majority, vec![Cell::of_equals(0..NODES)]));
        let vector = (0..NODES).map(|node| (node, own)).collect();
        let snapshot = Arc::new(Snapshot::new(own, true, cells, vector));
        let node = |me| {
            let members =
                (0..SHARDS as ShardId).map(|shard| member(&settings, me, shard)).collect();
            let (outputs, inputs) = (0..NODES).map(|_| Default::default()).unzip();
            (
                Engine::new(&settings, (me, 0), 0, u128::from(me + 1) << 110),
                Process { snapshot: Arc::clone(&snapshot), members, disk: Disk::default() },
                Wires { me, outputs, inputs, inbox: VecDeque::new() },
            )
        };
        let nodes = (0..NODES).map(node).collect();
        Cluster { nodes, now: 1 << 50, registers, begun: 0, ended: 0, messages: 0, bytes: 0 }
    }

    fn run(&mut self, writes: u64, under_way: u64) {
        let enough = self.ended + writes;
        while self.ended < enough {
            self.now += TURN;
            (0..NODES).for_each(|node| self.take_turn(node, under_way));
        }
    }

    fn take_turn(&mut self, me: NodeId, under_way: u64) {
        let (engine, host, links) = &mut self.nodes[usize::from(me)];
        host.disk.queue.get_mut().clear();
        host.disk.durable = host.disk.appended.get();
        if self.now % pawl_core::TICK < TURN {
            for member in host.members.iter_mut().flatten() {
                member.poll(self.now, &[], false, &host.disk, &mut Vec::new());
            }
        }
        let mut step = Step { engine, host, links, now: self.now };
        step.release_durable();
        for peer in 0..NODES {
            let (mut decoder, mut input) = std::mem::take(&mut step.links.inputs[peer as usize]);
            let mut rest = &input[..];
            while let Some(piece) = Piece::take(&mut rest).unwrap() {
                let mut take = |message| {
                    self.messages += 1;
                    step.links.inbox.push_back((peer, message));
                };
                match piece {
                    Piece::Batch(batch) => decoder.unpack(&batch, take).unwrap(),
                    Piece::Frame(Frame::Message(message)) => take(message),
                    Piece::Frame(_) => unreachable!("engines send only messages"),
                }
                if step.links.inbox.len() >= PREFETCH_KEYS {
                    deliver(&mut step);
                }
            }
            input.clear();
            step.links.inputs[peer as usize] = (decoder, input);
        }
        deliver(&mut step);
        step.tick();
        let mut outcomes = Vec::new();
        step.take_outcomes(&mut outcomes);
        assert!(outcomes.iter().all(|it| matches!(it.1, Outcome::Written { .. })));
        self.ended += outcomes.len() as u64;
        // A client sends each write to the shard's first replica.
        for _ in (self.begun - self.ended..under_way).take(under_way as usize / 32) {
            let (version, register) = (self.begun / self.registers, self.begun % self.registers);
            let shard = register.wrapping_mul(0x9e37_79b9_7f4a_7c15) % SHARDS;
            let mut key = *b"bench:{0000000}:key-version";
            (0..7).for_each(|at| key[13 - at] += (register / 10u64.pow(at as u32) % 10) as u8);
            let write = Operation::write(&key, version + 1, Some(&[7; 64]));
            let (engine, host, links) = &mut self.nodes[shard as usize % usize::from(NODES)];
            Step { engine, host, links, now: self.now }.submit(0, shard as ShardId, write, 0);
            self.begun += 1;
        }
        let (engine, host, links) = &mut self.nodes[usize::from(me)];
        Step { engine, host, links, now: self.now }.end_turn();
        for peer in 0..usize::from(NODES) {
            let Ok([from, to]) = self.nodes.get_disjoint_mut([me.into(), peer]) else { continue };
            let (encoder, output) = &mut from.2.outputs[peer];
            encoder.end_batch();
            self.bytes += output.len();
            to.2.inputs[usize::from(me)].1.append(output);
        }
    }
}

/// As a node's exchange does.
fn deliver(step: &mut Step<Process, Wires>) {
    while !step.links.inbox.is_empty() {
        let messages = step.links.inbox.iter().take(PREFETCH_KEYS).map(|it| &it.1);
        let (count, members) = (messages.len(), &step.host.members);
        let mut keys = smallvec::SmallVec::<[_; PREFETCH_KEYS]>::new();
        for (shard, key, digest) in messages.clone().filter_map(Message::key_to_prefetch) {
            keys.push((members[usize::from(shard)].as_deref().unwrap(), key, digest));
        }
        Replica::prefetch(&keys);
        drop(keys);
        step.engine.coordinator.prefetch(messages);
        for _ in 0..count {
            let (node, message) = step.links.inbox.pop_front().unwrap();
            let process = step.host.snapshot.own.process();
            step.on_message(Origin { node, process, route: node }, message);
        }
    }
    step.links.inbox.clear();
}

fn member(settings: &Arc<Settings>, node: NodeId, shard: ShardId) -> Option<Box<Replica>> {
    settings.membership(shard).contains(node).then_some(())?;
    let entropy = u128::from(node + 1) << 100 | u128::from(shard) << 80;
    let (mut member, disk) = (Replica::new(settings, node, shard, entropy), &mut Disk::default());
    disk.durable = Position::MAX;
    if !member.is_notary() {
        member.finish_loading(Cache::new(settings), 0);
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
        let incarnation = member.report(disk).incarnation;
        member.obey(&Order { shard, incarnation, ballot: 1, action }, 0, disk);
        member.poll(0, &[], false, disk, &mut Vec::new());
    }
    assert!(member.is_serving());
    Some(Box::new(member))
}

impl Log for Disk {
    fn append(&self, _: ShardId, entry: Entry) -> Position {
        self.queue.borrow_mut().push(entry);
        self.appended.update(|it| it + 1);
        self.appended.get()
    }

    fn durable(&self) -> Position {
        self.durable
    }

    fn is_backlogged(&self) -> bool {
        false
    }
}

impl OwnProcess for Process {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        Some(&self.snapshot)
    }

    fn merge(&mut self, _: &CrashVector) {}
}

impl Host for Process {
    fn receive(&mut self, from: NodeId, shard: ShardId, message: &Message) -> Option<Response> {
        self.members[usize::from(shard)].as_mut()?.serve(from, message, &self.disk)
    }

    fn durable(&self) -> Position {
        self.disk.durable
    }

    fn take_newer_settings(&mut self) -> Option<Arc<Settings>> {
        None
    }

    fn access_version(&self) -> u64 {
        0
    }

    fn drains(&self) -> u64 {
        0
    }

    fn on_drained(&mut self, _: u64) {}

    fn is_stopping(&self) -> bool {
        false
    }

    fn listen<T>(&mut self, _: ShardId, _: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        None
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

    fn key_homes(&self) -> Option<(&KeyHomes, u16)> {
        None
    }
}

impl Outbox for Wires {
    fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            return self.inbox.push_back((to, message));
        }
        let (encoder, output) = &mut self.outputs[usize::from(to)];
        encoder.encode(&Frame::Message(message), output);
    }

    fn send_to_each(&mut self, nodes: &[(NodeId, bool)], message: Message) {
        let frame = Frame::Message(message);
        for &(to, _) in nodes.iter().filter(|it| it.0 != self.me) {
            let (encoder, output) = &mut self.outputs[usize::from(to)];
            encoder.encode(&frame, output);
        }
        if let (true, Frame::Message(message)) = (nodes.iter().any(|it| it.0 == self.me), frame) {
            self.send(self.me, message);
        }
    }
}

impl Marks for Wires {
    fn send_marks(&mut self) {}

    fn await_marks(&mut self) -> bool {
        false
    }

    fn drop_undialled(&mut self) {}
}

impl Links for Wires {
    type Route = NodeId;

    fn reply(&mut self, route: NodeId, message: Message) {
        self.send(route, message);
    }

    fn pass_on(&mut self, _: u16, _: Origin<NodeId>, relay: Relay) -> Option<Relay> {
        Some(relay)
    }

    fn announce_access(&mut self) {}

    fn follow_manifest(&mut self) {}

    fn dismiss(&mut self, _: NodeId) {}

    fn has_link(&self, _: NodeId) -> bool {
        true
    }

    fn sends_by(&self, _: NodeId) -> bool {
        true
    }
}
