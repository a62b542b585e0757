//! The words in which scenarios are written: faults to inject, and things to expect of them.

mod canaries;
mod demand;
mod expect;
mod finishing;
mod moves;
pub mod outage;
mod registers;
mod request;
pub mod undone;

use std::ops::Range;
use std::process::ExitStatus;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anstream::eprintln;
use anyhow::ensure;
use pawl_check::Op;
use pawl_load::clock::now_ns;
use pawl_load::{Options, Recording};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use self::canaries::Canaries;
pub use self::demand::{Demand, Wanted, worst_cut};
pub use self::moves::Move;
use self::outage::Outage;
pub use self::undone::Undone;
use crate::Args;
use crate::cluster::{Cluster, Disk, Snapshot};
use crate::findings::{Finding, Promise};
use crate::layout::Layout;

pub struct Stage<'a> {
    pub cluster: &'a Cluster,
    pub layout: &'a Layout,
    pub rng: StdRng,
    /// When the load began.
    pub origin_ns: u64,
    pub notes: Notes,
    deaths_ns: Vec<Range<u64>>,
    load: &'a Options,
    beat: Duration,
    canaries: Canaries<'a>,
    /// How long each node's log was when the node last started.
    log_lengths: Vec<usize>,
    interrupted: &'a AtomicBool,
}

/// What a scenario leaves for the report.
#[derive(Default)]
pub struct Notes {
    /// The shards under attack, which the report shows apart from the rest.
    pub hit: Vec<usize>,
    pub marks: Vec<Mark>,
    pub heals: Vec<Heal>,
    pub findings: Vec<Finding>,
    pub demands: Vec<Demand>,
    pub outages: Vec<Outage>,
    pub undone: Vec<Undone>,
    /// Reads of whole shards, made beside the load.
    pub sweeps: Vec<Recording>,
    pub canary_ops: Vec<Op>,
    /// How many requests to a canary got `LOST`.
    pub canaries_lost: usize,
}

#[derive(Clone, Serialize)]
pub struct Mark {
    pub at_s: f64,
    pub text: String,
}

/// Times from the end of a fault.
#[derive(Clone, Copy, Serialize)]
pub struct Heal {
    pub at_s: f64,
    /// Until every shard had taken a write and answered a read.
    pub serving_after_s: f64,
    /// Until `pawl status` had shown every replica serving.
    pub whole_after_s: f64,
}

impl<'a> Stage<'a> {
    pub fn new(
        cluster: &'a Cluster,
        layout: &'a Layout,
        load: &'a Options,
        args: &Args,
        interrupted: &'a AtomicBool,
    ) -> Self {
        Self {
            cluster,
            layout,
            rng: StdRng::seed_from_u64(args.seed),
            origin_ns: 0,
            notes: Notes::default(),
            deaths_ns: Vec::new(),
            load,
            beat: args.size.beat(),
            canaries: Canaries::new(cluster, layout.placement.len()),
            log_lengths: vec![0; layout.nodes],
            interrupted,
        }
    }

    /// Notes an event on the timeline, and returns its time.
    pub fn mark(&mut self, text: impl Into<String>) -> u64 {
        let (at_ns, text) = (now_ns(), text.into());
        let at_s = self.seconds_at(at_ns);
        eprintln!("{at_s:8.2} s  {text}");
        self.notes.marks.push(Mark { at_s, text });
        at_ns
    }

    pub fn find(
        &mut self,
        promise: impl Into<Option<Promise>>,
        passed: bool,
        text: impl Into<String>,
    ) {
        self.notes.findings.push(Finding::new(promise, passed, text));
    }

    /// Lets the load run for some of the size's beats.
    pub fn wait(&self, beats: u32) -> anyhow::Result<()> {
        self.sleep(self.beat * beats)
    }

    pub fn sleep(&self, time: Duration) -> anyhow::Result<()> {
        thread::sleep(time);
        ensure!(!self.interrupted.load(Relaxed), "interrupted");
        Ok(())
    }

    /// Copies the nodes' disks, and then makes sure that the copies are out of date: in every
    /// shard they hold a value since replaced, a version since retired and a key since deleted.
    pub fn snapshots(&mut self, nodes: &[usize]) -> anyhow::Result<Vec<Snapshot>> {
        self.canaries.advance(false)?;
        if !nodes.is_empty() {
            self.mark(format!("snapshot of {}", named(nodes)));
        }
        let snapshots = nodes.iter().map(|&node| self.cluster.snapshot(node)).collect();
        self.canaries.advance(true)?;
        self.wait(1)?;
        snapshots
    }

    pub fn old_disks(&mut self, nodes: &[usize]) -> anyhow::Result<Vec<Disk>> {
        Ok(self.snapshots(nodes)?.into_iter().map(Disk::Old).collect())
    }

    /// A disk for each of `nodes`: an old one if it is among `rolled_back`, and otherwise its own.
    pub fn disks_with_old(
        &mut self,
        nodes: &[usize],
        rolled_back: &[usize],
    ) -> anyhow::Result<Vec<Disk>> {
        let old = self.old_disks(rolled_back)?;
        let disk =
            |node| rolled_back.iter().position(|other| other == node).map(|at| old[at].clone());
        Ok(nodes.iter().map(|node| disk(node).unwrap_or(Disk::Honest)).collect())
    }

    /// Copies the disks of nodes that are off, so that they can be handed back as they are now.
    pub fn copy_disks(&self, nodes: &[usize]) -> anyhow::Result<Vec<Disk>> {
        nodes.iter().map(|&node| self.cluster.snapshot(node).map(Disk::Old)).collect()
    }

    /// Any of the things that a host can make of a node's disk and an `old` copy of it.
    pub fn any_disk(&mut self, old: &Snapshot) -> Disk {
        match self.rng.random_range(0..6) {
            0 => Disk::Honest,
            1 => Disk::Empty,
            2 => Disk::Torn { seed: self.rng.random() },
            3 => Disk::Mixed { old: old.clone(), seed: self.rng.random() },
            _ => Disk::Old(old.clone()),
        }
    }

    /// Writes to a shard through one node, and waits for the acknowledgements.
    pub fn write_through(&mut self, node: usize, shard: usize) -> anyhow::Result<()> {
        self.canaries.advance_through(node, shard)
    }

    /// Returns the moment just before the power went.
    pub fn power_off(&mut self, nodes: &[usize]) -> u64 {
        self.note_crashes();
        let at_ns = self.mark(format!("power off: {}", named(nodes)));
        self.cluster.kill(nodes);
        self.deaths_ns.push(at_ns..now_ns());
        at_ns
    }

    /// Asks the node to exit, and waits until it has.
    pub fn terminate(&mut self, node: usize) -> anyhow::Result<()> {
        let at_ns = self.mark(format!("SIGTERM: node {node}"));
        self.cluster.terminate(node)?;
        self.deaths_ns.push(at_ns..now_ns());
        Ok(())
    }

    /// Hands each node its disk, and then starts them together. Returns the moment of the start.
    pub fn power_on(&mut self, nodes: &[usize], disks: &[Disk]) -> anyhow::Result<u64> {
        assert_eq!(nodes.len(), disks.len());
        nodes.iter().zip(disks).try_for_each(|(&node, disk)| self.cluster.restore(node, disk))?;
        nodes.iter().for_each(|&node| self.log_lengths[node] = self.cluster.log(node).len());
        let mut kinds: Vec<&str> = disks.iter().map(Disk::name).collect();
        kinds.sort_unstable();
        kinds.dedup();
        let at_ns = self.mark(format!("power on: {}, disks {}", named(nodes), kinds.join(", ")));
        nodes.iter().try_for_each(|&node| self.cluster.start(node))?;
        Ok(at_ns)
    }

    pub fn restart(&mut self, nodes: &[usize], disks: &[Disk]) -> anyhow::Result<u64> {
        self.power_off(nodes);
        self.power_on(nodes, disks)
    }

    /// Runs an operator's command that must succeed, and returns when it was given.
    pub fn command(&mut self, args: &[&str]) -> anyhow::Result<u64> {
        let at_ns = self.mark(format!("pawl {}", args.join(" ")));
        self.cluster.operate(args)?.success()?;
        Ok(at_ns)
    }

    /// Makes a planned stop, and waits until every node has exited.
    pub fn stop(&mut self) -> anyhow::Result<()> {
        self.command(&["stop"])?;
        self.cluster.nodes().try_for_each(|node| self.cluster.wait_for_exit(node))
    }

    /// Replaces a value, retires a version and deletes a key in every shard.
    pub fn write_canaries(&mut self) -> anyhow::Result<()> {
        self.canaries.advance(false)?;
        self.canaries.advance(true)
    }

    /// Waits until every canary has been read. The checker will say whether the answers were right.
    pub fn read_canaries(&mut self) -> anyhow::Result<()> {
        self.canaries.read_back()
    }

    /// Ends a scenario that has left the cluster whole.
    pub fn close(&mut self) -> anyhow::Result<()> {
        self.wait(2)?;
        self.note_crashes();
        if self.layout.has_notaries() {
            self.expect_nothing_lost("at the end")?;
        }
        self.read_canaries()
    }

    pub fn into_notes(self) -> Notes {
        let (canary_ops, canaries_lost) = self.canaries.into_ops_and_lost();
        Notes { canary_ops, canaries_lost, ..self.notes }
    }

    fn note_crashes(&mut self) {
        for node in self.cluster.nodes() {
            // A node that is started just after it was retired is right to refuse.
            let has_refused = |status: &ExitStatus| {
                status.code() == Some(1)
                    && self.cluster.active_nodes().is_ok_and(|active| !active.contains(&node))
                    && self.cluster.log(node).contains("this node has been retired for good")
            };
            if let Some(status) = self.cluster.failure(node).filter(|it| !has_refused(it)) {
                self.find(None, false, format!("node {node} died by itself, with {status}"));
            }
        }
    }

    fn seconds_at(&self, time_ns: u64) -> f64 {
        (time_ns - self.origin_ns) as f64 / 1e9
    }
}

fn seconds_since(time_ns: u64) -> f64 {
    (now_ns() - time_ns) as f64 / 1e9
}

/// "node 3", "nodes 0, 1, 2" or "20 nodes".
pub fn named(nodes: &[usize]) -> String {
    let numbers: Vec<String> = nodes.iter().map(usize::to_string).collect();
    match nodes.len() {
        1 => format!("node {}", nodes[0]),
        ..=6 => format!("nodes {}", numbers.join(", ")),
        count => format!("{count} nodes"),
    }
}
