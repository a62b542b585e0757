//! The requests that one worker's clients have under way, and the node as their sessions see it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pawl_core::{
    Advice, Failure, Membership, Micros, NodeId, Operation, Outcome, Period, Settings, ShardId,
    ShardState, Ticket, View,
};
use pawl_resp::{Binding, ClientMap, HangUp, Isolation, Sightings};
use pawl_trust::{Access, ClusterId, VerifiedAccess};
use slab::Slab;

use super::holdings::{Holding, Holdings};
use super::watching::Watching;
use crate::audit::Trail;
use crate::connection::{Backlog, Shedder};
use crate::peers::Exchange;
use crate::state::{Meter, Node};

pub(super) struct Requests {
    node: Arc<Node>,
    worker: u16,

    pending: Slab<Pending>,
    /// The versions of the stock clients' writes among those, by slot and ticket. The library calls off its own.
    writes: BTreeMap<(usize, Ticket), u64>,
    /// Counts operations.
    pub taken_on: u64,
    /// Counts operations, but only one for each run of a client's that are of one shard, as those of a fetch are.
    pub coordinated: u64,
    /// How long the operation took that has just ended.
    last_took: Micros,
    pub shedder: Shedder,
    pub holdings: Holdings,
    /// The outcomes of operations for which it had no memory.
    pub refused: Vec<(Ticket, Outcome)>,
    pub watching: Watching,
    pub audit: Option<Trail>,
    /// This worker's copy, so that checking a request takes no lock.
    access: Arc<VerifiedAccess>,
}

/// What one client's session is given, while it has the worker's attention.
pub(super) struct Serving<'a> {
    requests: &'a mut Requests,
    slot: usize,
    backlog: &'a mut Backlog,
    exchange: &'a mut Exchange,
    last_shard: Option<ShardId>,
    /// How many operations are still to come of the command that is beginning, and whether that is refused.
    command: (usize, Option<bool>),
}

/// A client's slot, and its session's ticket.
type Caller = (usize, u32);

/// An operation under way. Its place in the slab is the coordinator's ticket for it.
struct Pending {
    purpose: Purpose,
    shard: ShardId,
    began: Micros,
    holding: Holding,
}

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Client(Caller),
    /// With their own ticket for it.
    Watches(Ticket),
}

impl Requests {
    pub fn new(node: &Arc<Node>, worker: u16) -> Requests {
        Requests {
            node: Arc::clone(node),
            worker,

            pending: Slab::new(),
            writes: BTreeMap::new(),
            taken_on: 0,
            coordinated: 0,
            last_took: 0,
            shedder: Shedder::default(),
            holdings: Holdings::new(
                node.layout().settings.memberships.len(),
                node.worker_pool_bytes(),
                Arc::clone(&node.shards.memory.overdrawn_bytes),
            ),
            refused: Vec::new(),
            watching: Watching::new(
                node.folder.enclave.random_u128() as u64,
                pawl_core::deadline_for(node.folder.manifest.round_ms()),
            ),
            audit: node.audit_log.clone().map(Trail::new),
            access: node.access(),
        }
    }

    pub fn refresh_access(&mut self) {
        if self.node.access_version() != self.access.version {
            self.access = self.node.access();
        }
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub fn has_writes_of(&self, slot: usize) -> bool {
        self.writes.range(writes_of(slot)).next().is_some()
    }

    /// The tickets of this client's writes that its hang-up calls off. Each is given once.
    pub fn take_called_off(&mut self, slot: usize, hang_up: HangUp) -> Vec<Ticket> {
        if hang_up == HangUp::None {
            return Vec::new();
        }
        let writes =
            self.writes.extract_if(writes_of(slot), |_, version| hang_up.calls_off(*version));
        writes.map(|((_, ticket), _)| ticket).collect()
    }

    pub fn meter(&self) -> &Meter {
        &self.node.meters[usize::from(self.worker)]
    }

    /// Clients give up on `OOM`. So a write that another node could make is told to try again.
    pub fn qualify(&self, ticket: Ticket, outcome: Outcome, exchange: &Exchange) -> Outcome {
        if outcome != Outcome::Failed(Failure::NoRoomInReach) {
            return outcome;
        }
        let membership =
            exchange.host.layout.settings.membership(self.pending[ticket as usize].shard);
        let is_lost = |node| self.node.reach.is_absent(node);
        let has_room = self.node.view.read().has_room_beyond_a_cut(membership, is_lost);
        Outcome::Failed(if has_room { Failure::NoQuorum } else { Failure::OutOfMemory })
    }

    /// Counts an outcome, and says whose it is.
    pub fn finish(&mut self, ticket: Ticket, outcome: &Outcome, now: Micros) -> Purpose {
        let Pending { purpose, shard, began, holding } = self.pending.remove(ticket as usize);
        self.holdings.on_ended(shard, holding, began);
        if let Some(audit) = &mut self.audit {
            audit.on_outcome(ticket as u32, outcome);
        }
        if let Purpose::Client((slot, _)) = purpose {
            self.writes.remove(&(slot, ticket));
            self.last_took = now - began;
            self.meter().count_outcome(outcome, self.last_took);
        }
        purpose
    }

    /// Begins an operation that is no client's.
    pub fn begin_own(
        &mut self,
        purpose: Purpose,
        shard: ShardId,
        operation: Operation,
        exchange: &mut Exchange,
    ) {
        let ticket = self.begin(purpose, shard, exchange.links.now);
        exchange.step().submit(ticket.into(), shard, operation, self.access.version);
    }

    pub fn access_version(&self) -> u64 {
        self.access.version
    }

    fn begin(&mut self, purpose: Purpose, shard: ShardId, now: Micros) -> u32 {
        self.pending.insert(Pending { purpose, shard, began: now, holding: Holding::default() })
            as u32
    }

    pub fn serve<'a>(
        &'a mut self,
        slot: usize,
        backlog: &'a mut Backlog,
        exchange: &'a mut Exchange,
    ) -> Serving<'a> {
        Serving { requests: self, slot, backlog, exchange, last_shard: None, command: (0, None) }
    }
}

impl Serving<'_> {
    fn take_on(&mut self, ticket: u32, shard: ShardId) -> u32 {
        self.count_operation();
        self.ticket_for(ticket, shard)
    }

    fn count_operation(&mut self) {
        self.requests.shedder.on_operation(self.backlog, self.exchange.links.now);
        self.requests.taken_on += 1;
    }

    /// Gives the coordinator's ticket for one of the session's.
    fn ticket_for(&mut self, ticket: u32, shard: ShardId) -> u32 {
        let now = self.exchange.links.now;
        self.requests.coordinated += u64::from(self.last_shard.replace(shard) != Some(shard));
        self.requests.begin(Purpose::Client((self.slot, ticket)), shard, now)
    }

    fn has_users(&self) -> bool {
        !self.requests.node.folder.manifest.insecure_clients
    }

    fn hand_over(&mut self, ticket: u32, shard: ShardId, mut operation: Operation) {
        if let Operation::Write(write) = &mut operation {
            write.authorship.time = crate::audit::unix_time();
            if write.relayed.is_none() {
                self.requests.writes.insert((self.slot, ticket.into()), write.version);
            }
            if let Some(audit) = &mut self.requests.audit {
                audit.on_write(ticket, write);
            }
        }
        let holding = Holding::of(&operation, self.exchange.record_sizes.mean_bytes());
        let Requests { holdings, pending, refused, access, .. } = &mut *self.requests;
        // To refuse an acceptance would free nothing, and to refuse an inquiry would leave a write in doubt.
        let is_under_way = matches!(&operation, Operation::Write(it) if it.accepts().is_some() || !it.attempts().is_empty());
        let (left, verdict) = self.command;
        let is_refused = verdict
            .unwrap_or_else(|| !is_under_way && holdings.refuses(shard, holding, left.max(1)));
        self.command = (left.saturating_sub(1), (left > 1).then_some(is_refused));
        if is_refused {
            return refused.push((ticket.into(), Outcome::Failed(Failure::Overloaded)));
        }
        holdings.on_begun(shard, holding);
        pending[ticket as usize].holding = holding;
        self.exchange.step().submit(ticket.into(), shard, operation, access.version);
    }
}

impl pawl_resp::Replicas for Serving<'_> {
    fn readable_shard(&self) -> ShardId {
        readable_shard(&self.requests.node, &self.exchange.host.layout.settings)
    }

    fn check_of_logins(&self) -> Operation {
        self.requests.node.logins.check()
    }

    fn is_stopping(&self) -> bool {
        self.requests.node.is_stopping.load(Relaxed)
    }

    fn round_trip_ms(&self) -> u16 {
        self.exchange.host.layout.manifest().round_ms()
    }

    fn cluster(&self) -> Option<ClusterId> {
        Some(self.requests.node.folder.authority.cluster)
    }

    fn map(&self) -> Arc<ClientMap> {
        Arc::clone(self.exchange.host.layout.client_map.get_or_init(|| ClientMap::of(self).into()))
    }

    fn advice(&self) -> &Arc<Advice> {
        &self.exchange.links.advice
    }

    fn refuses(&self, operation: &Operation) -> bool {
        let is_refused = self.advice().refuses(self.requests.node.id, operation);
        if is_refused {
            self.requests.meter().count_outcome(&Outcome::Failed(Failure::Overloaded), 0);
        }
        is_refused
    }

    fn epochs(&self, since: Option<Sightings>) -> (Vec<(ShardId, Period)>, Sightings) {
        let epochs = &self.requests.node.view.read().epochs;
        (epochs.news(since), epochs.sightings())
    }

    fn on_direct_login(&mut self) {
        if self.requests.node.logins.is_first_of_the_library() {
            self.exchange.dial_ahead();
        }
    }

    fn listen(&mut self, shard: ShardId, interest: &pawl_core::Interest) {
        self.requests.watching.listeners.listen(self.slot, shard, interest);
    }
}

impl pawl_resp::Server for Serving<'_> {
    fn replicas(&mut self) -> Option<&mut dyn pawl_resp::Replicas> {
        Some(self)
    }

    fn submit(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        let ticket = self.take_on(ticket, shard);
        self.hand_over(ticket, shard, operation);
    }

    fn begin_watch(&mut self, request: pawl_resp::WatchRequest) -> Result<(), pawl_resp::Refusal> {
        // A long list of keys takes as long as many reads do.
        self.requests.taken_on += 1 + request.keys.len() as u64 / 4;
        // Long lists all come to one worker, so its pool does not shrink as others take clients.
        let pool_bytes = self.requests.node.shards.memory.worker_pool_bytes(1);
        self.requests.watching.begin(self.slot, request, pool_bytes, self.exchange.links.now)
    }

    fn shed(&mut self) -> bool {
        let (shedder, now) = (&mut self.requests.shedder, self.exchange.links.now);
        let is_shed = shedder.refuses(self.backlog, now);
        if is_shed {
            shedder.on_operation(self.backlog, now);
            self.requests.meter().count_outcome(&Outcome::Failed(Failure::Overloaded), 0);
        }
        is_shed
    }

    fn shed_queued(&mut self) -> bool {
        let is_shed = self.requests.shedder.refuses_counted(self.backlog, self.exchange.links.now);
        if is_shed {
            self.requests.meter().count_outcome(&Outcome::Failed(Failure::Overloaded), 0);
        }
        is_shed
    }

    fn on_beginning(&mut self, operations: usize) {
        self.command = (operations, None);
    }

    fn has_memory_to_spare(&self, for_a_write: bool) -> bool {
        self.requests.holdings.has_some_to_spare(for_a_write)
    }

    fn is_crowded(&self) -> bool {
        self.requests.shedder.is_crowded(self.exchange.links.now)
    }

    fn on_queued(&mut self, operations: usize) {
        (0..operations).for_each(|_| self.count_operation());
    }

    fn submit_queued(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        let ticket = self.ticket_for(ticket, shard);
        self.hand_over(ticket, shard, operation);
    }

    fn on_shared_outcome(&mut self, outcome: &Outcome) {
        self.requests.meter().count_outcome(outcome, self.requests.last_took);
        self.requests.meter().shared.add(matches!(outcome, Outcome::Read(_)).into());
    }

    fn is_out_of_time(&self) -> bool {
        self.requests.node.is_out_of_time.load(Relaxed)
    }

    fn now(&self) -> Micros {
        self.exchange.links.now
    }

    fn binding(&self, shard: ShardId, connected_at: Sightings) -> Binding {
        self.requests.node.view.read().epochs.binding(shard, connected_at)
    }

    fn access(&self) -> Option<&Access> {
        self.has_users().then_some(&**self.requests.access)
    }

    fn is_admitted(&self) -> bool {
        self.requests.node.process.is_admitted()
    }

    fn may_lack_users(&self) -> bool {
        let Requests { node, access, .. } = &*self.requests;
        // The peers that put it in touch may have brought a list since this worker took its copy.
        !node.reach.is_in_touch() || node.access_version() != access.version
    }

    fn on_wrong_password(&mut self) {
        self.requests.meter().wrong_passwords.add(1);
    }

    fn on_denied(&mut self, denial: pawl_resp::Denial) {
        if let Some(audit) = &mut self.requests.audit {
            audit.on_denied(denial);
        }
    }

    fn on_command(&mut self) {
        self.requests.meter().commands.add(1);
    }

    fn is_down(&self, shard: ShardId) -> bool {
        let view = self.requests.node.view.read();
        let members = self.exchange.host.layout.settings.membership(shard).members();
        members.iter().all(|&member| view.has_asked(member))
            && !is_readable(shard, &view, &self.exchange.host.layout.settings)
    }

    fn isolation(&self) -> Isolation {
        self.requests.node.isolation()
    }

    fn shard_count(&self) -> usize {
        self.exchange.host.layout.settings.memberships.len()
    }

    fn identity(&self) -> pawl_resp::Identity<'_> {
        pawl_resp::Identity::Node(self)
    }

    fn facts(&self) -> Vec<(&'static str, String)> {
        let node = &self.requests.node;
        let (replicas, notaries): (Vec<_>, Vec<_>) =
            node.shards.held().iter().partition(|&&shard| node.shards.is_on_disk(shard));
        let serving =
            |held: &[ShardId]| held.iter().filter(|&&shard| node.shards.is_serving(shard)).count();
        let usage = node.view.read().usage_with(&[]);
        let commands: u64 = node.meters.iter().map(|meter| meter.commands.get()).sum();
        let mut facts = vec![
            ("node", node.id.to_string()),
            ("replicas_held", replicas.len().to_string()),
            ("replicas_serving", serving(&replicas).to_string()),
            ("notaries_held", notaries.len().to_string()),
            ("notaries_serving", serving(&notaries).to_string()),
            ("connected_clients", node.clients.load(Relaxed).to_string()),
            ("run_id", format!("{:040x}", node.incarnation)),
            ("used_memory", usage.memory_bytes().to_string()),
            ("maxmemory", node.quota_bytes.unwrap_or(0).to_string()),
            ("total_commands_processed", commands.to_string()),
        ];
        facts.extend(node.client_limit.facts());
        facts.extend(pawl_metrics::process::facts(node.now() - node.started_unix));
        facts
    }
}

impl pawl_resp::Topology for Serving<'_> {
    fn node_count(&self) -> usize {
        self.exchange.host.layout.roster.addresses.len()
    }

    fn this_node(&self) -> NodeId {
        self.requests.node.id
    }

    fn membership(&self, shard: ShardId) -> &Membership {
        self.exchange.host.layout.settings.membership(shard)
    }

    fn is_live(&self, node: NodeId) -> bool {
        let Node { id, view, reach, .. } = &*self.requests.node;
        let manifest = self.exchange.host.layout.manifest();
        // Its peers have hung up on it, so their silence says nothing of them.
        if manifest.is_retired(*id) {
            return !manifest.is_retired(node);
        }
        node == *id || (!reach.is_absent(node) && view.read().takes_clients(node))
    }

    fn is_last_resort(&self, node: NodeId) -> bool {
        self.exchange.links.advice.of(node).is_away
            || self.requests.node.view.read().is_rebuilding(node)
    }

    fn cell_of(&self, node: NodeId) -> pawl_core::CellId {
        self.exchange
            .host
            .layout
            .manifest()
            .cells
            .as_ref()
            .and_then(|it| it.cell_of(node))
            .unwrap_or(0)
    }

    fn keys_in(&self, shard: ShardId) -> u64 {
        self.requests.node.shards.with(shard, |replica| replica.size().live).unwrap_or(0)
    }

    fn client_address(&self, node: NodeId) -> (String, u16) {
        let address = &self.exchange.host.layout.roster.addresses[usize::from(node)].client;
        (address.host.clone(), address.port)
    }
}

fn writes_of(slot: usize) -> RangeInclusive<(usize, Ticket)> {
    (slot, 0)..=(slot, Ticket::MAX)
}

/// One that the node expects to be able to read: one that it holds, if it can.
fn readable_shard(node: &Node, settings: &Settings) -> ShardId {
    let (view, all) = (node.view.read(), (0..=ShardId::MAX).take(settings.memberships.len()));
    let mut near = all.clone().filter(|&it| node.shards.is_held(it));
    let found = near.clone().chain(all).find(|&shard| is_readable(shard, &view, settings));
    found.or_else(|| near.next()).unwrap_or(0)
}

fn is_readable(shard: ShardId, view: &View, settings: &Settings) -> bool {
    let state = ShardState::of(settings.membership(shard), &view.brief_reports(shard, settings));
    matches!(state, ShardState::Serving | ShardState::ReadOnly)
}
