//! What all of a node's threads share. It knows nothing of the event loops that use it.

mod copy_turns;
mod logins;
mod mailbox;
mod memory;
mod meter;
mod offers;
mod page_window;
mod peer_restarts;
mod process;
mod reach;
mod shard_set;
mod shards;
mod traffic;
mod worker_count;
mod yielding;

use std::collections::HashMap;
use std::mem::Discriminant;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::{Instant, SystemTime};

use parking_lot::{Mutex, RwLock};
use pawl_core::{
    CrashVector, Drainable, Incarnation, Membership, Micros, NodeId, Process, Prospect, Replica,
    RoundId, ShardId, Untaken, View,
};
pub(crate) use pawl_metrics::Throttle;
use pawl_metrics::{ClientLimit, Durations};
use pawl_resp::Isolation;
use pawl_trust::{KeyReport, NodeFolder, Roster, VerifiedAccess};
use pawl_wire::{Hello, Lane, Outlook};

use self::copy_turns::CopyTurns;
use self::logins::Logins;
pub(crate) use self::mailbox::{MAIL, Mail, Mailbox, WorkQueue, WorkerMail};
pub(crate) use self::meter::Meter;
pub(crate) use self::offers::{Obstacle, Parting};
pub(crate) use self::page_window::{OVERDUE, PAGE_TIME, PageWindow, Path};
use self::peer_restarts::PeerRestarts;
pub(crate) use self::process::ProcessHandle;
use self::process::SharedProcess;
use self::reach::Reach;
pub(crate) use self::shards::Shards;
use self::traffic::TrafficMeter;
pub(crate) use self::worker_count::{WorkerCount, WorkerLoad};
pub(crate) use self::yielding::give_way;
use crate::audit::AuditLog;
use crate::connection::Client;
use crate::layout::Layout;

pub(crate) struct Node {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// Its manifest, addresses and keys are those of the start. See [`Node::layout`].
    pub folder: NodeFolder,
    pub shards: Arc<Shards>,
    pub workers: Vec<WorkQueue<WorkerMail>>,
    pub worker_count: WorkerCount,
    pub key_homes: pawl_core::KeyHomes,
    pub status_loop: Mailbox,
    pub recovery_loops: Vec<Mailbox>,

    /// Runs the handshakes of all the loops' links.
    pub handshakes: tokio::runtime::Runtime,
    pub process: SharedProcess,
    pub view: RwLock<View>,
    pub reach: Reach,
    pub recovery_plan: RwLock<RecoveryPlan>,
    /// The pulls whose pages are on their way. One recovery loop may poll a shard for which another asked.
    pub pages_coming: Mutex<HashMap<RoundId, NodeId>>,
    pub page_windows: Mutex<HashMap<NodeId, PageWindow>>,
    pub copy_turns: Mutex<CopyTurns>,
    pub peer_restarts: Mutex<PeerRestarts>,
    pub traffic: Mutex<TrafficMeter>,
    /// The one that it was in when it last met a node of a rival history.
    pub rivalled_history: Mutex<Option<u64>>,
    /// So that one kind of refusal in the log hides no other.
    pub refusals: Mutex<HashMap<RefusalKind, Throttle>>,
    /// The same for each kind of offer.
    untaken: Mutex<HashMap<(&'static str, Untaken), Throttle>>,
    /// One for each worker, which alone writes to it.
    pub meters: Vec<Meter>,
    /// Written by the log's thread.
    pub flushes: Durations,
    pub clients: AtomicUsize,
    pub client_limit: ClientLimit,
    /// What `--max-memory` allows its registers.
    pub quota_bytes: Option<u64>,
    pub audit_log: Option<Arc<AuditLog>>,
    pub logins: Logins,
    /// How many drains the operator has asked this process to begin.
    drains: AtomicU64,
    /// The operator sends its manifest ahead of its first survey.
    pub has_met_operator: AtomicBool,
    /// It reads no more from its clients. A little later it is out of time to start what it has read.
    pub is_stopping: AtomicBool,
    pub is_out_of_time: AtomicBool,
    /// The writes that it is making for peers, and whether it has ever been given one.
    pub relayed_writes: AtomicUsize,
    pub was_forwarded_to: AtomicBool,
    /// Tells the main thread to stop the node.
    pub stop: SyncSender<anyhow::Result<()>>,
    pub started_unix: Micros,
    /// Of the last manifest and list of users that have reached its disk.
    pub saved_manifest_serial: AtomicU64,
    pub saved_access_version: AtomicU64,
    pub key_report: Mutex<Option<KeyReport>>,
    pub parting: OnceLock<Parting>,
    /// When it last asked a peer whether it has been replaced.
    pub asked_at: AtomicU64,
    access: RwLock<Arc<VerifiedAccess>>,
    access_version: AtomicU64,
    layout: RwLock<Arc<Layout>>,
    manifest_serial: AtomicU64,
    layout_edition: AtomicU64,
    /// Held while a manifest is adopted. It leads to the thread that does the slow part.
    adopting: Mutex<Sender<Box<dyn Send>>>,
    started: Instant,
}

/// The peer that was dialled, if this node was the caller, and the kind of error.
type RefusalKind = (Option<NodeId>, Discriminant<pawl_wire::Error>);

/// The recovery loops' work, as the status loop has chosen it.
#[derive(Default)]
pub(crate) struct RecoveryPlan {
    /// The replicas and notaries to rebuild now, at full speed, the most urgent first.
    pub recoveries: Vec<ShardId>,
    /// Some shard takes no writes until one of those serves.
    pub is_awaited: bool,
    /// They have given way to busy peers for long enough. Their pages still keep the queues short.
    pub is_overdue: bool,
    /// Those that fill or copy for a move, which are paced.
    pub moves: Vec<ShardId>,
}

impl Node {
    /// Also gives a receiver, which hears of each manifest that is adopted.
    pub fn new(
        folder: NodeFolder,
        (workers, worker_count): (Vec<WorkQueue<WorkerMail>>, WorkerCount),

        status_loop: Mailbox,
        recovery_loops: Vec<Mailbox>,
        handshakes: tokio::runtime::Runtime,
        stop: SyncSender<anyhow::Result<()>>,
    ) -> (Node, Receiver<Box<dyn Send>>) {
        let layout = Layout::new(Arc::clone(&folder.roster), Arc::clone(&folder.enclave));
        let (adopted, adoptions) = mpsc::channel();
        let incarnation = folder.enclave.random_u128();
        let started_unix =
            SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as Micros);
        let shards = Shards::new(&layout.settings, folder.node, Arc::clone(&folder.enclave));
        let node = Node {
            id: folder.node,
            incarnation,
            shards: Arc::new(shards),
            process: SharedProcess::new(Process::new(folder.node, incarnation, started_unix)),
            handshakes,
            reach: Reach::new(layout.settings.memberships.len()),
            manifest_serial: AtomicU64::new(layout.serial()),
            layout_edition: AtomicU64::new(layout.edition),
            saved_manifest_serial: AtomicU64::new(layout.serial()),
            logins: Logins::new(folder.enclave.random_u128()),
            saved_access_version: AtomicU64::new(folder.access.version),
            key_report: Mutex::default(),
            parting: OnceLock::new(),
            asked_at: AtomicU64::new(0),
            layout: RwLock::new(Arc::new(layout)),
            adopting: Mutex::new(adopted),
            meters: workers.iter().map(|_| Meter::default()).collect(),
            flushes: Durations::default(),
            worker_count,
            workers,
            key_homes: Default::default(),
            status_loop,
            recovery_loops,
            view: RwLock::new(View::new(folder.node, &folder.eras)),
            recovery_plan: RwLock::default(),
            pages_coming: Mutex::default(),
            page_windows: Mutex::default(),
            copy_turns: Mutex::default(),
            peer_restarts: Mutex::default(),
            traffic: Mutex::default(),
            rivalled_history: Mutex::default(),
            refusals: Mutex::default(),
            untaken: Mutex::default(),
            clients: AtomicUsize::new(0),
            client_limit: ClientLimit::default(),
            quota_bytes: None,
            audit_log: None,
            drains: AtomicU64::new(0),
            has_met_operator: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            is_out_of_time: AtomicBool::new(false),
            relayed_writes: AtomicUsize::new(0),
            was_forwarded_to: AtomicBool::new(false),
            stop,
            access: RwLock::new(Arc::new(folder.access.clone())),
            access_version: AtomicU64::new(folder.access.version),
            started: Instant::now(),
            started_unix,
            folder,
        };
        node.adopt_cells(&node.folder.manifest);
        (node, adoptions)
    }

    /// Close to the Unix time, but it does not jump when the clock is set.
    /// See [`memory::Memory::worker_pool_bytes`].
    pub fn worker_pool_bytes(&self) -> usize {
        self.shards.memory.worker_pool_bytes(self.worker_count.active())
    }

    pub fn now(&self) -> Micros {
        self.started_unix + self.started.elapsed().as_micros() as Micros
    }

    pub fn mailbox(&self, lane: Lane) -> &Mailbox {
        match lane {
            Lane::Worker(index) => &self.workers[usize::from(index) % self.workers.len()].mailbox,
            Lane::Status => &self.status_loop,
            Lane::Recovery(index) => {
                &self.recovery_loops[usize::from(index) % self.recovery_loops.len()]
            }
        }
    }

    pub fn hand_over(&self, client: Client, worker: usize) {
        self.workers[worker].post([WorkerMail::Serve(Box::new(client))]);
    }

    pub fn isolation(&self) -> Isolation {
        if self.process.is_duplicate.load(SeqCst) {
            Isolation::Total
        } else {
            self.reach.isolation()
        }
    }

    /// Of the loops that carry the shards' messages.
    pub fn mailboxes(&self) -> impl Iterator<Item = &Mailbox> {
        std::iter::once(&self.status_loop)
            .chain(&self.recovery_loops)
            .chain(self.workers.iter().map(|queue| &queue.mailbox))
    }

    /// `layout` is the one whose keys the handshake uses.
    pub fn hello(&self, lane: Lane, layout: &Layout) -> Hello {
        let (manifest_serial, access) = (layout.serial(), Some(self.access().signed().clone()));
        let outlook = Outlook {
            lineage: layout.manifest().lineage(),
            relocations: layout.roster.relocations(),
            is_disputed: self.is_disputed(layout),
        };
        Hello { manifest_serial, incarnation: self.incarnation, lane, access, outlook }
    }

    /// A node on an old disk could follow either of two rival histories, and can never leave the one that it
    /// takes. Only one that serves is known to be of any use to it.
    pub fn is_disputed(&self, layout: &Layout) -> bool {
        let serves = || {
            self.process.is_admitted()
                && !self.process.is_shut_out()
                && self.shards.reports().iter().any(|it| it.standing.serving_epoch().is_some())
        };
        let has_rival = *self.rivalled_history.lock() == Some(layout.manifest().history);
        has_rival && !serves()
    }

    /// The newest, which the replicas may still be taking up. No replica has a newer one.
    pub fn layout(&self) -> Arc<Layout> {
        Arc::clone(&self.layout.read())
    }

    /// The same, once the replicas have taken it up. The caller must hold no replica's lock.
    pub fn adopted_layout(&self) -> Arc<Layout> {
        let _done = self.adopting.lock();
        self.layout()
    }

    /// The shards whose replicas are to be loaded, and the layout that names them.
    pub fn begin_loading(&self) -> (Vec<ShardId>, Arc<Layout>) {
        let _done = self.adopting.lock();
        (self.shards.begin_loading(), self.layout())
    }

    pub fn manifest_serial(&self) -> u64 {
        self.manifest_serial.load(SeqCst)
    }

    pub fn layout_edition(&self) -> u64 {
        self.layout_edition.load(SeqCst)
    }

    /// Goes by the keys of `later` from now on. Every loop then closes the links that they shut out.
    pub fn take_up_keys(&self, later: &NodeFolder) -> anyhow::Result<()> {
        // Neither may change meanwhile, or a key that is dropped could get a last statement in.
        let (_manifest, access) = (self.adopting.lock(), self.access.upgradable_read());
        let before = self.layout();
        let mut layout = before.rekeyed(before.roster.rekeyed(later)?);
        layout.enclave = Arc::clone(&later.enclave);
        let is_genuine = access.signed().clone().verify(&later.authority).is_ok();
        anyhow::ensure!(is_genuine, "a key that they drop has signed its list of users");
        self.publish(Arc::new(layout));
        Ok(())
    }

    /// Gives a member the digest key of the newest manifest. If that is new, it holds the member up for two passes over its registers.
    pub fn follow_digest_key(&self, shard: ShardId) {
        let log = &self.shards.log;
        self.shards.change_if(shard, |replica| replica.rekey(&self.layout().settings, log));
    }

    /// Goes by this peer's other addresses from now on, and tells clients those. It does nothing if the roster
    /// that was `tried` has been replaced.
    pub fn take_up_other_addresses(&self, peer: NodeId, tried: &Arc<Roster>) {
        let (_manifest, before) = (self.adopting.lock(), self.layout());
        if Arc::ptr_eq(&before.roster, tried)
            && let Some(roster) = tried.with_other_addresses(peer)
        {
            let host = &roster.addresses[usize::from(peer)].peer.host;
            tracing::info!(
                peer,
                host,
                "found a peer on which the manifest and addresses.toml disagree"
            );
            self.publish(Arc::new(before.rekeyed(roster)));
        }
    }

    pub fn take_up_relocations(&self, peer: &Outlook) {
        let relocated =
            || self.layout().roster.with_relocations(peer.lineage.history, &peer.relocations);
        // Every handshake comes here, and hardly any need wait for an adoption.
        let Some(_manifest) = relocated().map(|_| self.adopting.lock()) else { return };
        if let Some(roster) = relocated() {
            tracing::info!("learnt of a node's new host that the manifest lacks");
            self.publish(Arc::new(self.layout().rekeyed(roster)));
        }
    }

    fn publish(&self, layout: Arc<Layout>) {
        *self.layout.write() = Arc::clone(&layout);
        self.layout_edition.store(layout.edition, SeqCst);
        self.mailboxes().for_each(Mailbox::wake);
    }

    /// For what would take an event loop too long to free.
    pub fn free_later(&self, garbage: Box<dyn Send>) {
        self.adopting.lock().send(garbage).ok();
    }

    /// Whether a peer has a better prospect of writing the shard. Both are judged by the same reports, so
    /// however old those are, that takes a peer which hears a member that this node has lost.
    pub fn must_forward(&self, shard: ShardId, membership: &Membership) -> bool {
        let hears = |node| !self.reach.is_lost(node);
        if membership.members().iter().copied().all(hears) {
            return false;
        }
        let own = self.view.read().prospect(shard, membership, hears);
        own < Prospect::Good
            && self.forward_targets(shard).iter().any(|&(_, prospect)| prospect > own)
    }

    /// The members of a shard that answer this node, and say that they hear a write quorum.
    pub fn forward_targets(&self, shard: ShardId) -> Vec<(NodeId, Prospect)> {
        let (layout, view) = (self.layout(), self.view.read());
        let membership = layout.settings.membership(shard);
        let is_at_hand = |&peer: &NodeId| {
            peer != self.id && !self.reach.is_absent(peer) && view.takes_clients(peer)
        };
        let judge = |peer| {
            let prospect =
                view.prospect(shard, membership, |other| view.says_it_hears(peer, other));
            (prospect > Prospect::TooFew).then_some((peer, prospect))
        };
        membership.members().iter().copied().filter(is_at_hand).filter_map(judge).collect()
    }

    /// Where the writes of a contested register meet: at the first replica that can make them, as the library's do.
    /// That may be this node, which is also the last resort.
    pub fn first_writer(&self, shard: ShardId, except: Option<NodeId>) -> Option<NodeId> {
        let (layout, forward_targets) = (self.layout(), self.forward_targets(shard));
        let membership = layout.settings.membership(shard);
        let can_write = |node| {
            forward_targets.contains(&(node, Prospect::Good))
                || (node == self.id && !self.must_forward(shard, membership))
        };
        let mut nodes = membership.replicas().iter().copied().chain([self.id]);
        nodes.find(|&node| Some(node) != except && can_write(node))
    }

    pub fn access(&self) -> Arc<VerifiedAccess> {
        Arc::clone(&self.access.read())
    }

    pub fn access_version(&self) -> u64 {
        self.access_version.load(SeqCst)
    }
}

impl Drainable for Node {
    fn merge(&self, vector: &CrashVector) {
        self.process.with(|process| process.merge(vector));
    }

    fn begin_drain(&self) {
        self.drains.fetch_add(1, SeqCst);
    }

    fn drains(&self) -> u64 {
        self.drains.load(SeqCst)
    }

    fn await_loops(&self, drain: u64) -> bool {
        let is_awaited = self.mailboxes().any(|mailbox| mailbox.drained.load(SeqCst) < drain);
        if is_awaited {
            self.mailboxes().for_each(Mailbox::wake);
        }
        is_awaited
    }

    fn held_shards(&self) -> Vec<ShardId> {
        self.shards.held()
    }

    fn with_replica<T>(&self, shard: ShardId, action: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        self.shards.with(shard, action)
    }
}
