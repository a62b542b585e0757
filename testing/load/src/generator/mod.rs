//! The part of a load that runs in one process. Each of its threads, a *lane*, has its own
//! connections, schedule and records, so that no request waits for a lock.

mod alarm;
mod instances;
mod lane;
mod link;
mod pool;
mod recorder;
mod request;
mod slot_map;
mod source;

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::anyhow;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::dialer::Dialer;
use crate::{LibraryCounts, Options, Recording, Routing, Way};
use lane::Lane;
use slot_map::SlotMap;

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub options: Options,
    pub task: Task,
    /// Which of the load's `options.threads` lanes run here.
    pub lanes: Range<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    Workload,
    /// Write each of these registers once.
    Write(Vec<u32>),
    /// Read each of these registers once.
    Read(Vec<u32>),
}

/// Steers the lanes from outside, and shows how far they are.
pub struct Control {
    /// `u64::MAX` until it is known, as is `stop_ns`.
    pub start_ns: AtomicU64,
    pub stop_ns: AtomicU64,
    counts: Mutex<Counts>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Counts {
    pub lanes_ready: u64,
    pub connections: u64,
    pub served: u64,
    pub failed: u64,
    pub cpu_ns: u64,
    pub library: LibraryCounts,
}

/// Connecting is over once no connection has opened for this long.
const CONNECT_PATIENCE_NS: u64 = 2_000_000_000;

pub fn run(job: &Job, control: &Control) -> anyhow::Result<Recording> {
    if let Way::Library { instances } = job.options.way {
        return run_lanes(job.lanes.clone(), control, |lane| {
            instances::run(job, lane, instances, control)
        });
    }
    let target = &job.options.target;
    let (dialer, slot_map) = (&Dialer::new(target)?, &SlotMap::new(&target.nodes));
    thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        if target.routing == Routing::Cluster {
            slot_map.fill(dialer);
            scope.spawn(move || slot_map.follow(dialer, &ended));
        }
        run_lanes(job.lanes.clone(), control, |lane| {
            Lane::new(job, lane, dialer, slot_map)?.run(control)
        })
    })
}

/// A lane that fails stops the others, which might otherwise wait for ever to begin.
fn run_lanes(
    lanes: Range<usize>,
    control: &Control,
    run: impl Fn(usize) -> anyhow::Result<Recording> + Sync,
) -> anyhow::Result<Recording> {
    let run = &|lane| run(lane).inspect_err(|_| control.stop_ns.store(0, Relaxed));
    let parts = thread::scope(|scope| {
        let threads: Vec<_> = lanes.map(|lane| scope.spawn(move || run(lane))).collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.map_err(|_| anyhow!("a load thread panicked"))?)
            .collect::<anyhow::Result<_>>()
    })?;
    Ok(Recording::merge(parts, Duration::ZERO))
}

impl Default for Control {
    fn default() -> Self {
        Self { start_ns: u64::MAX.into(), stop_ns: u64::MAX.into(), counts: Mutex::default() }
    }
}

impl Control {
    pub fn counts(&self) -> Counts {
        *self.counts.lock()
    }

    pub fn take_counts(&self) -> Counts {
        std::mem::take(&mut self.counts.lock())
    }

    pub fn add(&self, more: Counts) {
        let mut counts = self.counts.lock();
        counts.lanes_ready += more.lanes_ready;
        counts.connections += more.connections;
        counts.served += more.served;
        counts.failed += more.failed;
        counts.cpu_ns += more.cpu_ns;
        counts.library += more.library;
    }
}
