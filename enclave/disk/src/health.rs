//! Whether the disk takes writes, as the writer's attempts show it.

use std::io;
use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

/// No client waits this long for a write, so a disk that does is of no more use than a failing one.
const HUNG_AFTER: Duration = Duration::from_secs(2);
const IDLE: u64 = u64::MAX;

pub(crate) struct Health {
    has_failed: AtomicBool,
    is_full: AtomicBool,
    /// When the attempt that is under way began, in microseconds since `started`.
    busy_since: AtomicU64,
    started: Instant,
}

impl Health {
    pub fn new() -> Health {
        let (has_failed, is_full) = Default::default();
        Health { has_failed, is_full, busy_since: IDLE.into(), started: Instant::now() }
    }

    /// Makes one attempt to write to the folder, and says whether it succeeded.
    pub fn observe(&self, folder: &Path, write: impl FnOnce() -> io::Result<()>) -> bool {
        self.busy_since.store(self.now(), Relaxed);
        let outcome = write();
        let kind = outcome.as_ref().err().map(io::Error::kind);
        let is_full = matches!(kind, Some(StorageFull | QuotaExceeded | FileTooLarge));
        self.is_full.store(is_full, Relaxed);
        let (had_failed, had_hung) = (self.has_failed.swap(kind.is_some(), Relaxed), self.hangs());
        self.busy_since.store(IDLE, Relaxed);
        match &outcome {
            Err(error) if !had_failed => {
                let folder = folder.display();
                tracing::error!(%error, %folder, "the disk is failing; acknowledging no writes");
            }
            Ok(()) if had_failed => tracing::info!("the disk takes writes again"),
            Ok(()) if had_hung => tracing::warn!("the disk had hung, and takes writes again"),
            _ => {}
        }
        outcome.is_ok()
    }

    pub fn is_failing(&self) -> bool {
        self.has_failed.load(Relaxed) || self.hangs()
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    fn hangs(&self) -> bool {
        let since = self.busy_since.load(Relaxed);
        since != IDLE && Duration::from_micros(self.now().saturating_sub(since)) > HUNG_AFTER
    }

    fn now(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}
