//! A session and a node whose operations end when, and how, the test says.

use std::collections::HashMap;
use std::sync::Arc;

use pawl_core::{
    Advice, Contents, Key, Membership, Micros, NodeId, Operation, Outcome, Period, Presence,
    Record, ShardId, Tag, Write,
};
use pawl_resp::client::encode_command;
use pawl_resp::{
    Binding, Epochs, Identity, Isolation, Refusal, Replicas, Server, Session, Sightings, Topology,
    Unread, WatchRequest, shard_of, slot,
};
use pawl_trust::Access;

pub struct Node {
    pub running: Vec<(u32, ShardId, Operation)>,
    pub registers: HashMap<Key, Record>,
    pub access: Option<Access>,
    pub may_lack_users: bool,
    pub memberships: Vec<Membership>,
    pub node_count: usize,
    pub dead: Vec<NodeId>,
    pub rebuilding: Vec<NodeId>,
    pub isolation: Isolation,
    pub is_shedding: bool,
    pub is_short_of_memory: bool,
    pub is_out_of_time: bool,
    pub is_proxy: bool,
    pub dated_back: Vec<(usize, Micros)>,
    pub epochs: Epochs,
    pub clock: Micros,
    pub advice: Arc<Advice>,
}

pub struct Client {
    pub node: Node,
    pub session: Session,
    pub out: Vec<u8>,
    pub now: Micros,
}

impl Client {
    pub fn new() -> Client {
        let node = Node {
            running: Vec::new(),
            registers: HashMap::new(),
            access: None,
            may_lack_users: false,
            memberships: vec![Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap(); 4],
            node_count: 7,
            dead: Vec::new(),
            rebuilding: Vec::new(),
            isolation: Isolation::None,
            is_shedding: false,
            is_short_of_memory: false,
            is_out_of_time: false,
            is_proxy: false,
            dated_back: Vec::new(),
            epochs: Epochs::default(),
            clock: 0,
            advice: Arc::default(),
        };
        Client { node, session: Session::new(7), out: Vec::new(), now: 0 }
    }

    pub fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.session.receive(bytes.as_ref(), &mut self.node, &mut self.out);
    }

    /// Ends a running operation as a healthy shard would.
    pub fn apply(&mut self, index: usize) {
        let (_, shard, operation) = self.node.running[index].clone();
        let outcome = self.node.apply(shard, operation);
        self.end(index, outcome);
    }

    pub fn end(&mut self, index: usize, outcome: Outcome) {
        let (ticket, ..) = self.node.running.remove(index);
        self.session.complete(ticket, outcome, &mut self.node, &mut self.out);
    }

    /// Runs everything to its end, and takes the replies.
    pub fn settle(&mut self) -> String {
        let mut replies = Vec::new();
        while !self.session.is_idle() {
            if self.session.waits_for_output() {
                replies.append(&mut self.out);
                self.session.resume(&mut self.node, &mut self.out);
            } else {
                self.apply(0);
            }
        }
        replies.append(&mut self.out);
        while let Some(until) = self.withholds_until(0) {
            self.now = until;
        }
        String::from_utf8_lossy(&replies).into_owned()
    }

    pub fn withholds_until(&mut self, in_socket: usize) -> Option<Micros> {
        self.session.withholds_until(|| Unread { in_socket, undecrypted: 0 }, self.now)
    }

    pub fn ask(&mut self, command: &str) -> String {
        self.send(encode(command));
        self.settle()
    }

    /// Each command's reply must begin as given.
    #[track_caller]
    pub fn expect(&mut self, dialogue: &[(&str, &str)]) {
        for (command, expected) in dialogue {
            let reply = self.ask(command);
            assert!(reply.starts_with(expected), "{command:.60} got {reply:?}, not {expected:?}");
        }
    }
}

/// Words are parted by spaces, and commands by semicolons.
pub fn encode(commands: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    for command in commands.split(';') {
        encode_command(&mut bytes, &command.split(' ').map(str::as_bytes).collect::<Vec<_>>());
    }
    bytes
}

impl Node {
    fn apply(&mut self, shard: ShardId, operation: Operation) -> Outcome {
        match operation {
            Operation::Read { key } => Outcome::Read(self.registers.get(&key).cloned()),
            Operation::Inspect { key } => {
                let record = self.registers.get(&key).cloned();
                Outcome::Inspected { record, user: Some("remote".into()) }
            }
            Operation::Write(Write { key, version, command, authorship, .. }) => {
                let mut contents = Contents::of(self.registers.get(&key));
                let applied = contents.apply(version, &command);
                if applied.has_written {
                    self.registers
                        .insert(key.clone(), contents.to_record(&key, Tag::NONE, authorship));
                }
                applied.outcome
            }
            Operation::Follow(_) => unreachable!("a test gives a follow its outcome"),
            Operation::List { bucket } => {
                let mut listing = pawl_core::Listing::default();
                for (key, record) in &self.registers {
                    if shard_of(slot(key), self.shard_count()) == shard {
                        let is_live = record.value().is_some();
                        listing.size.registers += 1;
                        listing.size.live += u64::from(is_live);
                        let presence = if is_live { Presence::Live } else { Presence::Deleted };
                        listing
                            .keys
                            .extend((slot(key) % 100 == bucket).then(|| (key.clone(), presence)));
                    }
                }
                Outcome::Listed(listing)
            }
        }
    }
}

impl Replicas for Node {
    fn check_of_logins(&self) -> Operation {
        Operation::Read { key: Key::new(&[1; 16]) }
    }

    fn map(&self) -> Arc<pawl_resp::ClientMap> {
        pawl_resp::ClientMap::of(self).into()
    }

    fn readable_shard(&self) -> ShardId {
        0
    }

    fn advice(&self) -> &Arc<Advice> {
        &self.advice
    }

    fn epochs(&self, since: Option<u64>) -> (Vec<(ShardId, Period)>, u64) {
        (self.epochs.news(since), self.epochs.sightings())
    }
}

impl Server for Node {
    fn now(&self) -> Micros {
        self.clock
    }

    fn binding(&self, shard: ShardId, connected_at: Sightings) -> Binding {
        self.epochs.binding(shard, connected_at)
    }

    fn may_lack_users(&self) -> bool {
        self.may_lack_users
    }

    fn replicas(&mut self) -> Option<&mut dyn Replicas> {
        Some(self)
    }

    fn submit(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        self.running.push((ticket, shard, operation));
    }

    fn date_back(&mut self, operations: usize, began: Micros) {
        self.dated_back.push((operations, began));
    }

    fn begin_watch(&mut self, _: WatchRequest) -> Result<(), Refusal> {
        Ok(())
    }

    fn has_memory_to_spare(&self, _: bool) -> bool {
        !self.is_short_of_memory
    }

    fn shed(&mut self) -> bool {
        self.is_shedding
    }

    fn shed_queued(&mut self) -> bool {
        self.is_shedding
    }

    fn is_crowded(&self) -> bool {
        self.is_shedding
    }

    fn is_out_of_time(&self) -> bool {
        self.is_out_of_time
    }

    fn access(&self) -> Option<&Access> {
        self.access.as_ref()
    }

    fn isolation(&self) -> Isolation {
        self.isolation
    }

    fn shard_count(&self) -> usize {
        self.memberships.len()
    }

    fn identity(&self) -> Identity<'_> {
        if self.is_proxy {
            Identity::Proxy { host: "proxy", port: 1 }
        } else {
            Identity::Node(self)
        }
    }

    fn facts(&self) -> Vec<(&'static str, String)> {
        vec![("connected_clients", "1".into())]
    }
}

impl Topology for Node {
    fn node_count(&self) -> usize {
        self.node_count
    }

    fn this_node(&self) -> NodeId {
        6
    }

    fn membership(&self, shard: ShardId) -> &Membership {
        &self.memberships[usize::from(shard)]
    }

    fn is_live(&self, node: NodeId) -> bool {
        !self.dead.contains(&node)
    }

    fn is_last_resort(&self, node: NodeId) -> bool {
        self.rebuilding.contains(&node)
    }

    fn client_address(&self, node: NodeId) -> (String, u16) {
        ("10.0.0.1".into(), 7000 + node)
    }
}
