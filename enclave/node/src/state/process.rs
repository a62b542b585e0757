//! This process's place in its cell, which all the loops share.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pawl_core::{
    CrashVector, Epoch, Micros, OwnProcess, Process, ProcessNumber, ProcessReport, Snapshot,
};

use super::Node;

pub(crate) struct SharedProcess {
    process: Mutex<Process>,
    /// Counts its snapshots.
    edition: AtomicU64,
    generation: AtomicU64,
    is_admitted: AtomicBool,
    introduction: OnceLock<CrashVector>,
    /// The status loop's findings. Too few voters of its own cell are in reach.
    pub is_cut_off: AtomicBool,
    /// It has waited for another copy of its node for longer than its clients should.
    pub is_duplicate: AtomicBool,
    /// How many cells have too few voters in reach, and how often its own has come to.
    pub lost_cells: AtomicUsize,
    pub cut_offs: AtomicU64,
}

/// One loop's access to the process. It takes the lock only when that has changed.
pub(crate) struct ProcessHandle {
    node: Arc<Node>,
    edition: u64,
    snapshot: Arc<Snapshot>,
}

impl SharedProcess {
    pub fn new(process: Process) -> SharedProcess {
        SharedProcess {
            process: Mutex::new(process),
            edition: AtomicU64::new(0),
            generation: AtomicU64::new(0),
            is_admitted: AtomicBool::new(false),
            introduction: OnceLock::new(),
            is_cut_off: AtomicBool::new(false),
            is_duplicate: AtomicBool::new(false),
            lost_cells: AtomicUsize::new(0),
            cut_offs: AtomicU64::new(0),
        }
    }

    /// Whatever `step` changes is published before this returns. Otherwise another loop could vote without a
    /// process that this one has already voted for.
    pub fn with<T>(&self, step: impl FnOnce(&mut Process) -> T) -> T {
        let process = &mut *self.process.lock();
        let before = Arc::clone(process.snapshot());
        let outcome = step(process);
        if !Arc::ptr_eq(&before, process.snapshot()) {
            if let Some(introduction) = process.introduction() {
                self.introduction.get_or_init(|| introduction);
            }
            self.generation.store(process.snapshot().own.generation(), SeqCst);
            self.is_admitted.store(process.snapshot().is_admitted, SeqCst);
            self.edition.fetch_add(1, SeqCst);
        }
        outcome
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        Arc::clone(self.process.lock().snapshot())
    }

    pub fn generation(&self) -> Epoch {
        self.generation.load(SeqCst)
    }

    pub fn is_admitted(&self) -> bool {
        self.is_admitted.load(SeqCst)
    }

    /// See [`Process::introduction`].
    pub fn introduction(&self) -> Option<&CrashVector> {
        self.introduction.get()
    }

    /// Known by the time that it [is admitted](Self::is_admitted), unless the cluster trusts single copies.
    pub fn number(&self) -> Option<ProcessNumber> {
        Some(self.introduction()?.entries().next()?.1)
    }

    /// Whether none of its members' answers would count just now.
    pub fn is_shut_out(&self) -> bool {
        self.is_cut_off.load(SeqCst) || self.is_duplicate.load(SeqCst)
    }

    pub fn report(&self, now: Micros) -> ProcessReport {
        let report = self.process.lock().report(now);
        if self.is_cut_off.load(SeqCst) { report.cut_off() } else { report }
    }
}

impl ProcessHandle {
    pub fn new(node: &Arc<Node>) -> ProcessHandle {
        let edition = node.process.edition.load(SeqCst);
        ProcessHandle { node: Arc::clone(node), edition, snapshot: node.process.snapshot() }
    }

    #[inline]
    pub fn latest(&mut self) -> &Arc<Snapshot> {
        let edition = self.node.process.edition.load(SeqCst);
        if std::mem::replace(&mut self.edition, edition) != edition {
            self.snapshot = self.node.process.snapshot();
        }
        &self.snapshot
    }
}

impl OwnProcess for ProcessHandle {
    #[inline]
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        Some(self.latest())
    }

    fn merge(&mut self, vector: &CrashVector) {
        self.node.process.with(|process| process.merge(vector));
    }
}
