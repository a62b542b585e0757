//! What all of a node's threads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::SyncSender;
use std::time::{Instant, SystemTime};

use parking_lot::{Mutex, RwLock};
use pawl_core::{Incarnation, Micros, NodeId, Settings, ShardId};
use pawl_trust::{Access, NodeFolder, Signed, Verified};
use pawl_wire::{Hello, Lane};

use crate::keeper::{Sightings, View};
use crate::mailbox::{Mailbox, Tray};
use crate::meter::{Durations, Meter};
use crate::reach::Reach;
use crate::scribe::Write;
use crate::shards::Shards;
use crate::worker::{Crew, Errand};

pub(crate) struct Node {
    pub id: NodeId,
    pub incarnation: Incarnation,
    pub folder: NodeFolder,
    pub settings: Arc<Settings>,
    pub shards: Arc<Shards>,
    pub workers: Vec<Tray<Errand>>,
    pub crew: Crew,
    pub scribe: Tray<Write>,
    pub keeper: Mailbox,
    pub porters: Vec<Mailbox>,
    pub view: RwLock<View>,
    pub reach: Reach,
    /// The replicas and notaries that the porters are to rebuild now, as the keeper has chosen them.
    pub agenda: RwLock<Vec<ShardId>>,
    pub sightings: Mutex<Sightings>,
    /// One for each worker, which alone writes to it.
    pub meters: Vec<Meter>,
    /// Written by the log's thread.
    pub flushes: Durations,
    pub clients: AtomicUsize,
    pub is_stopping: AtomicBool,
    /// Tells the main thread to stop the node.
    pub stop: SyncSender<anyhow::Result<()>>,
    pub started_unix: Micros,
    access: RwLock<Arc<Verified<Access>>>,
    access_serial: AtomicU64,
    started: Instant,
}

impl Node {
    pub fn new(
        folder: NodeFolder,
        workers: Vec<Tray<Errand>>,
        crew: Crew,
        scribe: Tray<Write>,
        keeper: Mailbox,
        porters: Vec<Mailbox>,
        stop: SyncSender<anyhow::Result<()>>,
    ) -> Node {
        let (id, manifest) = (folder.node, &folder.manifest);
        let settings = Settings::new(manifest.memberships().to_vec(), folder.enclave.digest_key());
        let settings = Arc::new(settings);
        Node {
            id,
            incarnation: rand::random(),
            shards: Arc::new(Shards::new(&settings, id)),
            reach: Reach::new(manifest.nodes.len(), settings.memberships.len()),
            settings,
            meters: workers.iter().map(|_| Meter::default()).collect(),
            flushes: Durations::default(),
            crew,
            workers,
            scribe,
            keeper,
            porters,
            view: RwLock::new(View::new(manifest.nodes.len())),
            agenda: RwLock::default(),
            sightings: Mutex::default(),
            clients: AtomicUsize::new(0),
            is_stopping: AtomicBool::new(false),
            stop,
            access: RwLock::new(Arc::new(folder.access.clone())),
            access_serial: AtomicU64::new(folder.access.serial),
            started: Instant::now(),
            started_unix: SystemTime::UNIX_EPOCH
                .elapsed()
                .map_or(0, |since| since.as_micros() as Micros),
            folder,
        }
    }

    /// Close to the Unix time, but it does not jump when the clock is set.
    pub fn now(&self) -> Micros {
        self.started_unix + self.started.elapsed().as_micros() as Micros
    }

    pub fn mailbox(&self, lane: Lane) -> &Mailbox {
        match lane {
            Lane::Worker(index) => &self.workers[usize::from(index) % self.workers.len()].mailbox,
            Lane::Scribe => &self.scribe.mailbox,
            Lane::Keeper => &self.keeper,
            Lane::Porter(index) => &self.porters[usize::from(index) % self.porters.len()],
        }
    }

    pub fn mailboxes(&self) -> impl Iterator<Item = &Mailbox> {
        [&self.scribe.mailbox, &self.keeper]
            .into_iter()
            .chain(&self.porters)
            .chain(self.workers.iter().map(|tray| &tray.mailbox))
    }

    pub fn hello(&self, lane: Lane) -> Hello {
        let (manifest_serial, access) =
            (self.folder.manifest.serial, Some(self.access().signed().clone()));
        Hello { manifest_serial, incarnation: self.incarnation, lane, access }
    }

    pub fn access(&self) -> Arc<Verified<Access>> {
        Arc::clone(&self.access.read())
    }

    pub fn access_serial(&self) -> u64 {
        self.access_serial.load(SeqCst)
    }

    /// Adopts the list if it is genuine and newer. Every event loop then passes it on.
    pub fn offer_access(&self, offered: Signed<Access>) {
        let Some(newer) = self.access().successor(offered, &self.folder.enclave.authority()) else {
            return;
        };
        let mut access = self.access.write();
        if newer.serial > access.serial {
            tracing::info!(serial = newer.serial, "adopted a newer access list");
            self.access_serial.store(newer.serial, SeqCst);
            *access = Arc::new(newer);
            self.mailboxes().for_each(Mailbox::wake);
        }
    }
}
