//! This process's lease, and what every request needs to know of it without taking a lock.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use parking_lot::Mutex;
use pawl_core::{
    Cells, Defence, Gate, Incarnation, Lease, LeaseReport, LeaseState, Micros, NodeId, OwnProcess,
    ProcessId, Roll, Snapshot, Term,
};

use super::Node;

pub(crate) struct Leasing {
    me: NodeId,
    process: Incarnation,
    started: Instant,
    held: Mutex<Held>,
    /// Counts the snapshots.
    edition: AtomicU64,
    opens_at: AtomicU64,
    ends_at: AtomicU64,
    begun: AtomicU64,
    passed: AtomicU64,
    /// See [`Lease::want`].
    wanted: AtomicU64,
    /// For each node, see [`Lease::latest`].
    latest: Vec<AtomicU64>,
    /// It has been without a lease for longer than its clients should wait.
    pub turns_clients_away: AtomicBool,
    /// How often a lease that was held has run out.
    pub lapses: AtomicU64,
}

#[derive(Default)]
struct Held {
    /// `None` in a cluster without leases.
    lease: Option<Lease>,
    /// Of the roll that has been published.
    version: u32,
    snapshot: Option<Arc<Snapshot>>,
}

/// One loop's access to the process. It takes the lock only when that has changed.
pub(crate) struct ProcessHandle {
    node: Arc<Node>,
    edition: u64,
    snapshot: Option<Arc<Snapshot>>,
}

impl ProcessHandle {
    pub fn new(node: &Arc<Node>) -> ProcessHandle {
        ProcessHandle { node: Arc::clone(node), edition: 0, snapshot: None }
    }
}

impl OwnProcess for ProcessHandle {
    #[inline]
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        let edition = self.node.leasing.edition.load(SeqCst);
        if std::mem::replace(&mut self.edition, edition) != edition {
            self.snapshot.clone_from(&self.node.leasing.held.lock().snapshot);
        }
        self.snapshot.as_ref()
    }

    fn merge(&mut self, vector: &Roll) {
        self.node.leasing.with(|lease, _| lease.merge(vector));
    }
}

impl Leasing {
    pub fn new(me: NodeId, process: Incarnation) -> Leasing {
        Leasing {
            me,
            process,
            started: Instant::now(),
            held: Mutex::default(),
            edition: AtomicU64::new(0),
            opens_at: AtomicU64::new(0),
            ends_at: AtomicU64::new(0),
            begun: AtomicU64::new(0),
            passed: AtomicU64::new(0),
            wanted: AtomicU64::new(0),
            latest: (0..=NodeId::MAX).map(|_| AtomicU64::new(0)).collect(),
            turns_clients_away: AtomicBool::new(false),
            lapses: AtomicU64::new(0),
        }
    }

    /// Call it after the input has been read.
    pub fn gate(&self) -> Gate {
        let term = self.term();
        term.gate(if term == Term::ENDLESS { 0 } else { self.now() })
    }

    fn now(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    fn term(&self) -> Term {
        let [opens_at, ends_at, begun, passed] = self.published().map(|it| it.load(SeqCst));
        Term { opens_at, ends_at, begun, passed }
    }

    fn published(&self) -> [&AtomicU64; 4] {
        [&self.opens_at, &self.ends_at, &self.begun, &self.passed]
    }

    pub fn latest(&self, node: NodeId) -> ProcessId {
        self.latest[usize::from(node)].load(SeqCst)
    }

    /// Every process is, in a cluster without leases.
    pub fn is_latest(&self, node: NodeId, process: ProcessId) -> bool {
        self.latest(node) == process || self.ends_at.load(SeqCst) == Term::ENDLESS.ends_at
    }

    pub fn report(&self) -> Option<LeaseReport> {
        Some(self.held.lock().lease.as_ref()?.report(self.now()))
    }

    pub fn state(&self) -> Option<LeaseState> {
        self.report().map(|report| report.state)
    }

    /// It must come before anything is done under the manifest that has this cells.
    pub fn adopt(&self, cells: Option<&Cells>, unix_time: Micros) {
        let cells = cells.filter(|it| it.defence != Defence::TrustSingleCopies);
        let held = &mut *self.held.lock();
        match (&mut held.lease, cells) {
            (Some(lease), Some(cells)) if lease.can_follow(cells) => lease.adopt(cells),
            // It may have been replaced, and without a lease nothing would tell it so.
            (Some(lease), _) if lease.has_begun() => lease.end(),
            (lease, _) => {
                *lease = cells.map(|it| {
                    Lease::new(self.me, self.process, it, unix_time).replacing(lease.as_ref())
                });
                if std::mem::take(&mut held.version) > 0 {
                    self.latest.iter().for_each(|process| process.store(0, SeqCst));
                }
            }
        }
        self.publish(held);
    }

    /// Gives the lease and the time to `step`. `None` in a cluster without leases.
    pub fn with<T>(&self, step: impl FnOnce(&mut Lease, Micros) -> T) -> Option<T> {
        let held = &mut *self.held.lock();
        let lease = held.lease.as_mut()?;
        lease.want(self.wanted.load(SeqCst));
        let outcome = step(lease, self.now());
        self.publish(held);
        Some(outcome)
    }

    /// The roll comes first, so that whoever sees a renewal also sees what the voters said with it.
    fn publish(&self, Held { lease, version, snapshot }: &mut Held) {
        let latest = lease.as_mut().and_then(Lease::snapshot);
        if latest != snapshot.as_ref() {
            *snapshot = latest.cloned();
            self.edition.fetch_add(1, SeqCst);
        }
        for (node, process) in lease.iter().flat_map(|lease| lease.latest_since(version)) {
            self.latest[usize::from(node)].store(process, SeqCst);
        }
        let term = lease.as_ref().map_or(Term::ENDLESS, Lease::term);
        let Term { opens_at, ends_at, begun, passed } = term;
        for (published, value) in
            self.published().into_iter().zip([opens_at, ends_at, begun, passed])
        {
            // Every request reads these, so a store that changed nothing would cost each worker a cache miss.
            if published.load(SeqCst) != value {
                published.store(value, SeqCst);
            }
        }
    }
}
