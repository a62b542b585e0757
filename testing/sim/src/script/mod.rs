//! One shard in which nothing happens unless a test says so.
//!
//! Every request has a coordinator of its own, outside the shard unless the test gives it a home.
//! What it sends stays in flight until the test delivers it; the replica then flushes, and its reply
//! comes straight back.

mod cells;
mod checks;
mod clients;
mod clones;
mod moves;
mod operator;
mod tombstones;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use pawl_core::{
    Cells, Confirmation, Membership, MembershipNumber, Message, Micros, NodeId, Page, PasswordId,
    Pull, Report, Request, Settings, ShardState, Standing, Tag,
};
use pawl_operator_core::{Brought, Issuer, Ledger, NoteTaker};

use self::clients::Client;
pub use self::clients::{Job, KEY};
pub use self::clones::Hidden;
use crate::Image;
use crate::node::{Node, Sent};

pub const A: NodeId = 0;
pub const B: NodeId = 1;
pub const C: NodeId = 2;
pub const D: NodeId = 3;
pub const E: NodeId = 4;
pub const N1: NodeId = 5;
pub const N2: NodeId = 6;
pub const N3: NodeId = 7;
/// The replicas.
pub const ALL: [NodeId; 5] = [A, B, C, D, E];
pub const NOTARIES: [NodeId; 3] = [N1, N2, N3];
pub const EVERYONE: [NodeId; 8] = [A, B, C, D, E, N1, N2, N3];
pub const EMPTY: Image = Image::new();

/// Enough for any transfer of a script's few keys, with every witness tried.
const MOST_POLLS: usize = 200;

#[derive(Clone)]
pub struct Script {
    pub ledger: Ledger,
    pub keeper: NoteTaker,
    /// What replicas have asked of each other so far, and have answered.
    pub pulls: Vec<Pull>,
    pub pages: Vec<Page>,
    /// The next request is coordinated as if on this node, though it outlives the node's restarts.
    pub home: Option<NodeId>,
    /// The next request is coordinated under this membership, and not under the latest.
    pub behind: Option<MembershipNumber>,
    /// The next request has a copy of this one's coordinator, with all that it has heard.
    pub after: Option<Job>,
    next_time: Micros,
    /// The checks of requests stay in flight too, until the test delivers them.
    pub holds_checks: bool,
    /// In each pair, the first node cannot call the second.
    pub cuts: Vec<(NodeId, NodeId)>,
    /// Procedures take their ballots from this, if it is set, as the shards of one command do.
    pub shared_issuer: Option<Issuer>,
    /// A redo compares these too.
    pub brought: Brought,
    cells: Option<Cells>,
    /// The operator's latest.
    settings: Arc<Settings>,
    /// The settings that the operator has replaced.
    replaced: Vec<Arc<Settings>>,
    /// The membership that each node would start with.
    saved: Vec<MembershipNumber>,
    /// Shared, so that the model checker copies only the node that a step changes.
    nodes: Vec<Arc<Node>>,
    /// How many times each node has been started again. Each start is a new life.
    lives: Vec<u16>,
    clients: Vec<Arc<Client>>,
    pub(crate) in_flight: Vec<Envelope>,
    now: Micros,
    operators_clock: Micros,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Round {
    Read,
    /// With any rounds that raise the limit, and the query that follows those.
    Query,
    Store,
    Confirm,
    Settle,
    Retract,
    List,
    Follow,
    Pull,
    Check,
}

impl Script {
    /// Members that have started with empty disks, and have not been initialised. They must be
    /// numbered from 0.
    pub fn new(membership: Membership) -> Script {
        Script::among(membership.members().len(), membership)
    }

    /// As [`Script::new`], with `count` nodes in all, so that the shard has somewhere to move to.
    pub fn among(count: usize, membership: Membership) -> Script {
        Script::with_buckets(count, membership, 1)
    }

    fn with_buckets(count: usize, membership: Membership, buckets: u16) -> Script {
        let (ids, settings) = (0..count as NodeId, Settings::new(vec![membership], [7; 32]));
        let settings = Arc::new(Settings { buckets, page_keys: 2, page_bytes: 128, ..settings });
        Script {
            ledger: Ledger::default(),
            keeper: NoteTaker::default(),
            pulls: Vec::new(),
            pages: Vec::new(),
            home: None,
            behind: None,
            after: None,
            next_time: 0,
            holds_checks: false,
            cuts: Vec::new(),
            shared_issuer: None,
            brought: Brought::default(),
            cells: None,
            replaced: Vec::new(),
            saved: vec![0; count],
            nodes: ids.map(|id| boot(&settings, id, 0, EMPTY)).collect(),
            lives: vec![0; count],
            clients: Vec::new(),
            in_flight: Vec::new(),
            now: 0,
            operators_clock: 0,
            settings,
        }
    }

    /// Delivers to each of `nodes` in turn what is in flight to it for this round.
    pub fn deliver(&mut self, round: Round, nodes: &[NodeId]) {
        let mut has_delivered = false;
        for &node in nodes {
            has_delivered |= self.exchange_all(|it| it.to == node && it.round() == round);
        }
        if has_delivered && round == Round::Query {
            self.deliver(round, nodes);
        }
    }

    pub fn is_quiet(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn lose_messages(&mut self) {
        self.in_flight.clear();
    }

    /// A copy of the node's state folder.
    pub fn disk(&self, node: NodeId) -> Image {
        self.nodes[usize::from(node)].disk.image()
    }

    pub fn disks(&self) -> Vec<Image> {
        self.nodes.iter().map(|node| node.disk.image()).collect()
    }

    pub fn restart(&mut self, node: NodeId, disk: Image) {
        let settings = self.settings_with(self.saved[usize::from(node)]);
        let life = &mut self.lives[usize::from(node)];
        *life += 1;
        self.nodes[usize::from(node)] = boot(&settings, node, *life, disk);
        if let Some(cells) = self.cells.clone() {
            self.node(node).cell_state.adopt(node, &cells, 0);
        }
        self.in_flight.retain(|envelope| envelope.from != node);
    }

    /// The node starts, and never finishes reading its disk.
    pub fn hang_in_loading(&mut self, node: NodeId) {
        self.restart(node, EMPTY);
        let (settings, life) =
            (self.settings_with(self.saved[usize::from(node)]), self.lives[usize::from(node)]);
        *self.node(node) = Node::start(&settings, node, entropy(node, life), EMPTY);
    }

    /// Restarts each of `nodes` from its own disk among `disks`.
    pub fn roll_back(&mut self, nodes: &[NodeId], disks: &[Image]) {
        nodes.iter().for_each(|&node| self.restart(node, disks[usize::from(node)].clone()));
    }

    /// Lets `node` copy all that it can from `peers`. It is told that they all serve, whether or
    /// not they do, since safety must not rest on reports.
    pub fn recover(&mut self, node: NodeId, peers: &[NodeId]) {
        let hints = self.claim_serving(peers);
        self.converse(node, &hints);
        while self.nodes[usize::from(node)].wants_another_turn(0) {
            self.converse(node, &hints);
        }
    }

    /// As [`Script::recover`], but only the first of `peers` is heard from.
    pub fn recover_halfway(&mut self, node: NodeId, peers: &[NodeId]) {
        let hints = self.claim_serving(peers);
        self.poll(node, &hints);
        while self.exchange_all(|envelope| (envelope.from, envelope.to) == (node, peers[0])) {
            self.poll(node, &hints);
        }
    }

    /// Lets `nodes` talk to each other, with true reports, until they have nothing left to do.
    pub fn connect(&mut self, nodes: &[NodeId]) {
        for &node in nodes.iter().chain(nodes) {
            let mut peers = self.reports(nodes);
            peers.retain(|&(peer, _)| peer != node);
            self.converse(node, &peers);
        }
    }

    /// Has `node` look for abandoned writes, and returns how many it has begun to finish.
    pub fn sweep(&mut self, node: NodeId) -> usize {
        let (now, mut out) = (self.now, Sent::new());
        let count = self.node(node).finish_abandoned(now, &mut out);
        self.post_with_checks(node, out);
        count
    }

    /// Tells the lives that are running now.
    pub fn revoke(&mut self, password: PasswordId) {
        (0..self.nodes.len() as NodeId).for_each(|node| self.node(node).revoked = Some(password));
    }

    pub fn turn_clocks_back(&mut self) {
        self.now = 0;
    }

    pub fn wait(&mut self, time: Micros) {
        self.now += time;
    }

    /// While a disk is stalled, nothing is flushed to it.
    pub fn stall_disk(&mut self, node: NodeId) {
        self.node(node).disk.is_stalled = true;
    }

    /// Until its next start, the node keeps no disk for a redo.
    pub fn stall_keeping(&mut self, node: NodeId) {
        self.node(node).disk.cannot_keep = true;
    }

    /// As a stall, but the node knows of it.
    pub fn refuse_writes(&mut self, node: NodeId) {
        self.stall_disk(node);
        self.node(node).disk.is_backlogged = true;
    }

    pub fn defer_recovered_records(&mut self, node: NodeId) {
        self.node(node).disk.defers = true;
    }

    /// Drops from the node's disk all that its replica does not ask to keep.
    pub fn compact(&mut self, node: NodeId) {
        let node = self.node(node);
        flush(node, 0, &mut Sent::new());
        node.compact();
    }

    /// Tells a member that serves that its node has reached its memory quota.
    pub fn fill_memory(&mut self, node: NodeId) {
        self.node(node)
            .replicas
            .iter_mut()
            .flatten()
            .for_each(|it| it.set_quota(pawl_core::Quota::Reached));
    }

    /// Until the node restarts.
    pub fn replace_digest_key(&mut self, node: NodeId) {
        let later = Arc::new(Settings { digest_key: [8; 32], ..Settings::clone(&self.settings) });
        let Node { replicas, disk, .. } = self.node(node);
        replicas.iter_mut().flatten().for_each(|it| _ = it.rekey(&later, disk));
    }

    /// From now on a node starts with that key, and perhaps with the former too.
    pub fn start_with_later_digest_key(&mut self, keeps_former: bool) {
        let other_digest_keys = Vec::from_iter(keeps_former.then_some([7; 32]));
        let before = Settings::clone(&self.settings);
        self.settings = Arc::new(Settings { digest_key: [8; 32], other_digest_keys, ..before });
    }

    pub fn needs_former_digest_key(&self, node: NodeId) -> bool {
        let Node { replicas, disk, .. } = &*self.nodes[usize::from(node)];
        replicas.iter().flatten().any(|it| it.needs_former_digest_key(disk))
    }

    pub fn is_serving(&self, node: NodeId) -> bool {
        self.nodes[usize::from(node)].is_serving(0)
    }

    pub fn reports(&self, nodes: &[NodeId]) -> Vec<(NodeId, Report)> {
        nodes
            .iter()
            .filter_map(|&node| Some((node, self.nodes[usize::from(node)].report(0)?)))
            .collect()
    }

    pub fn state(&self) -> ShardState {
        ShardState::of(self.membership(), &self.reports(self.membership().members()))
    }

    pub fn membership(&self) -> &Membership {
        self.settings.membership(0)
    }

    pub(crate) fn claim_serving(&self, peers: &[NodeId]) -> Vec<(NodeId, Report)> {
        let mut reports = self.reports(peers);
        let epoch = pawl_core::serving_peers(&reports).0.max(1);
        for (_, report) in &mut reports {
            report.standing = Standing::Serving { epoch, writable: true };
        }
        reports
    }

    pub(crate) fn poll(&mut self, id: NodeId, peers: &[(NodeId, Report)]) {
        let (now, mut out) = (self.now, Sent::new());
        let node = self.node(id);
        node.poll(0, now, peers, &mut out);
        if flush(node, now, &mut out) {
            node.poll(0, now, peers, &mut out);
        }
        self.post(id, out);
    }

    /// Delivers one message in flight, and the reply to it.
    pub(crate) fn exchange(&mut self, index: usize) {
        let Envelope { from, to, message } = self.in_flight.remove(index);
        if let Message::Pull { pull, .. } = &message {
            self.pulls.push(pull.clone());
        }
        let (now, mut replies) = (self.now, Sent::new());
        let (home, process) = match usize::from(from).checked_sub(self.nodes.len()) {
            Some(client) => (self.clients[client].home, self.clients[client].process),
            None => (from, Some(self.nodes[usize::from(from)].cell_state.process)),
        };
        process.into_iter().for_each(|it| self.introduce((home, it), to));
        let node = self.node(to);
        let latest = node.cell_state.known().and_then(|it| it.vector().of(home));
        let process = process.or(latest.map(|it| it.process())).unwrap_or(0);
        node.receive((home, process), message, now, &mut replies);
        flush(node, now, &mut replies);
        let (answerer, asker) = ((to, node.cell_state.process), from);
        self.await_late_checks(to, &mut replies);
        self.introduce(answerer, home);
        for (_, reply) in replies {
            if let Message::Page { page: Some(page), .. } = &reply {
                self.pages.push(page.clone());
            }
            if usize::from(asker) < self.nodes.len() {
                let mut out = Sent::new();
                self.node(asker).receive(answerer, reply, now, &mut out);
                self.post_with_checks(asker, out);
            } else {
                self.reply_to_client(answerer, asker, reply);
            }
        }
    }

    /// Includes what is sent on the way. False if there was nothing to deliver.
    pub(crate) fn exchange_all(&mut self, is_chosen: impl Fn(&Envelope) -> bool) -> bool {
        let any = self.in_flight.iter().any(&is_chosen);
        while let Some(index) = self.in_flight.iter().position(&is_chosen) {
            self.exchange(index);
        }
        any
    }

    fn converse(&mut self, node: NodeId, peers: &[(NodeId, Report)]) {
        let cuts = self.cuts.clone();
        let is_reachable =
            |to| to == node || (peers.iter().any(|it| it.0 == to) && !cuts.contains(&(node, to)));
        for _ in 0..MOST_POLLS {
            self.poll(node, peers);
            let is_next = |it: &Envelope| it.from == node && is_reachable(it.to);
            let Some(index) = self.in_flight.iter().position(is_next) else { return };
            self.exchange(index);
        }
    }

    fn post(&mut self, from: NodeId, out: Sent) {
        self.in_flight.extend(out.into_iter().map(|(to, message)| Envelope { from, to, message }));
    }

    fn node(&mut self, id: NodeId) -> &mut Node {
        let node = Arc::make_mut(&mut self.nodes[usize::from(id)]);
        node.cell_state.set_time(self.now);
        node
    }
}

impl Envelope {
    pub fn round(&self) -> Round {
        match &self.message {
            Message::Request {
                request: Request::Read { .. } | Request::Compare { .. }, ..
            } => Round::Read,
            Message::Request {
                request:
                    Request::Query { .. }
                    | Request::RaiseLimits { .. }
                    | Request::Confirm { confirmation: Confirmation { tag: Tag::NONE, .. }, .. },
                ..
            }
            | Message::Settle { tag: Tag::NONE, .. } => Round::Query,
            Message::Request { request: Request::Store { .. }, .. } => Round::Store,
            Message::Request { request: Request::Confirm { .. }, .. } => Round::Confirm,
            Message::Request { request: Request::List { .. }, .. } => Round::List,
            Message::Request { request: Request::Follow { .. }, .. } => Round::Follow,
            Message::Settle { .. } => Round::Settle,
            Message::Retract { .. } | Message::Release { .. } => Round::Retract,
            Message::Pull { .. } => Round::Pull,
            Message::Check(_) => Round::Check,
            Message::Reply { .. }
            | Message::Page { .. }
            | Message::Hint { .. }
            | Message::Relay(_)
            | Message::Vote(_) => {
                unreachable!("replies never wait")
            }
        }
    }
}

/// For the model checker. The order of the messages in flight means nothing, so it is left out.
impl Hash for Script {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let fingerprint = |envelope: &Envelope| {
            let mut hasher = std::hash::DefaultHasher::new();
            envelope.hash(&mut hasher);
            hasher.finish()
        };
        let in_flight = self.in_flight.iter().map(fingerprint).fold(0, u64::wrapping_add);
        (&self.nodes, &self.clients, in_flight).hash(state);
    }
}

fn boot(settings: &Arc<Settings>, id: NodeId, life: u16, disk: Image) -> Arc<Node> {
    let mut node = Node::start(settings, id, entropy(id, life), disk);
    node.load(settings);
    Arc::new(node)
}

/// Distinct for each life, and the same however a run came to it, so that equal states merge.
fn entropy(id: NodeId, life: u16) -> u128 {
    u128::from(id) << 96 | u128::from(life) << 64
}

/// False if nothing was flushed.
fn flush(node: &mut Node, now: Micros, out: &mut Sent) -> bool {
    let entries = if node.disk.is_stalled { 0 } else { node.disk.unflushed() };
    node.flush(entries, now, out);
    entries > 0
}
