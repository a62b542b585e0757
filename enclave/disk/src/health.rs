//! Whether the disk answers, as the loader's progress and the writer's attempts show it.

use std::io;
use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

/// No client waits this long for a write, so a disk that does is of no more use than a failing one.
const HUNG_AFTER: Duration = Duration::from_micros(2 * pawl_core::MEMORY);
/// The loader runs at a low priority, and may have to flush a folder that has just been copied.
const LOAD_HUNG_AFTER: Duration = Duration::from_micros(pawl_core::HEALING);
const IDLE: u64 = u64::MAX;

/// Lets another thread see that a load has stopped making progress.
#[derive(Default)]
pub struct LoadWatch(pub(crate) Stopwatch);

#[derive(Default)]
pub(crate) struct Health {
    has_failed: AtomicBool,
    is_full: AtomicBool,
    /// The disk has been full since the last write, and has no garbage that can be dropped.
    pub has_nothing_to_free: AtomicBool,
    /// How many attempts to write have ended.
    pub attempts: AtomicU64,
    attempt: Stopwatch,
    /// Runs from each step that the checkpointer completes, and stands while it chooses to wait.
    pub checkpoint: Stopwatch,
}

/// Times the step that is under way, if there is one.
pub(crate) struct Stopwatch {
    /// In microseconds since `made`.
    began: AtomicU64,
    made: Instant,
}

impl LoadWatch {
    pub fn hangs(&self) -> bool {
        self.0.is_past(LOAD_HUNG_AFTER)
    }

    /// See [`DiskLog::excuse`](crate::DiskLog::excuse).
    pub fn excuse(&self, held_up: Duration) {
        self.0.excuse(held_up);
    }
}

impl Health {
    /// Makes one attempt to write to the folder, and says whether it succeeded.
    pub fn observe(&self, folder: &Path, write: impl FnOnce() -> io::Result<()>) -> bool {
        self.attempt.start();
        let outcome = write();
        let is_full = outcome.as_ref().is_err_and(means_full);
        self.is_full.store(is_full, Relaxed);
        self.has_nothing_to_free.fetch_and(is_full, Relaxed);
        let (had_failed, had_hung) =
            (self.has_failed.swap(outcome.is_err(), Relaxed), self.hangs());
        self.attempt.stop();
        self.attempts.fetch_add(1, SeqCst);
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

    pub fn needs_help(&self, is_checkpoint_awaited: impl FnOnce() -> bool) -> bool {
        let is_freeing = self.is_full() && !self.has_nothing_to_free.load(Relaxed);
        let is_stuck =
            self.checkpoint.is_past(HUNG_AFTER) && (is_freeing || is_checkpoint_awaited());
        is_stuck || self.hangs() || (self.has_failed.load(Relaxed) && !is_freeing)
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    pub fn excuse(&self, held_up: Duration) {
        self.attempt.excuse(held_up);
        self.checkpoint.excuse(held_up);
    }

    fn hangs(&self) -> bool {
        self.attempt.is_past(HUNG_AFTER)
    }
}

pub(crate) fn means_full(error: &io::Error) -> bool {
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

impl Stopwatch {
    pub fn start(&self) {
        self.began.store(self.now(), Relaxed);
    }

    pub fn stop(&self) {
        self.began.store(IDLE, Relaxed);
    }

    pub fn is_past(&self, limit: Duration) -> bool {
        let began = self.began.load(Relaxed);
        began != IDLE && Duration::from_micros(self.now().saturating_sub(began)) > limit
    }

    /// The step may have begun since the hold-up ended, and then it merely begins again.
    fn excuse(&self, held_up: Duration) {
        let later = |began: u64| {
            (began != IDLE)
                .then(|| began.saturating_add(held_up.as_micros() as u64).min(self.now()))
        };
        self.began.fetch_update(Relaxed, Relaxed, later).ok();
    }

    fn now(&self) -> u64 {
        self.made.elapsed().as_micros() as u64
    }
}

impl Default for Stopwatch {
    fn default() -> Stopwatch {
        Stopwatch { began: IDLE.into(), made: Instant::now() }
    }
}
