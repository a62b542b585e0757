//! Adding nodes, and running the commands that move shards.

use std::time::Duration;

use anyhow::Context;
use pawl_core::MoveStage;

use super::{Stage, named, seconds_since};
use crate::cluster::{Disk, Running};
use crate::layout::{rack_name, zone_of};

/// A move that stands still for this long has failed.
const PATIENCE: &str = "--wait=60";

/// `pawl rebalance` or `pawl retire`.
pub struct Move {
    name: String,
    args: Vec<String>,
}

impl Move {
    pub fn rebalance() -> Self {
        Self::new("rebalance".into(), vec!["rebalance".into()])
    }

    pub fn retire(nodes: &[usize]) -> Self {
        let flags = nodes.iter().map(|node| format!("--node={node}"));
        Self::new(
            format!("retire {}", named(nodes)),
            ["retire".into()].into_iter().chain(flags).collect(),
        )
    }

    pub fn at_once(mut self, shards: usize) -> Self {
        self.args.push(format!("--at-once={shards}"));
        self
    }

    pub fn args(&self) -> Vec<&str> {
        self.args.iter().map(String::as_str).collect()
    }

    fn new(name: String, mut args: Vec<String>) -> Self {
        args.extend(["--yes".into(), PATIENCE.into()]);
        Self { name, args }
    }
}

impl Stage<'_> {
    /// Adds and starts nodes, in each zone in turn, until there are as many as the size allows.
    pub fn add_nodes(&mut self) -> anyhow::Result<()> {
        let missing = self.cluster.active_nodes()?.len()..self.layout.size.grown_nodes();
        let added = missing.map(|_| self.add_node()).collect::<anyhow::Result<Vec<_>>>()?;
        self.power_on(&added, &vec![Disk::Honest; added.len()]).map(drop)
    }

    /// Adds a node in the next zone, and does not start it.
    pub fn add_node(&mut self) -> anyhow::Result<usize> {
        self.add(&["--rack", &rack_name(zone_of(self.cluster.nodes().end))])
    }

    /// Runs `pawl add ARGS`, and does not start the node.
    pub fn add(&mut self, args: &[&str]) -> anyhow::Result<usize> {
        self.log_lengths.push(0);
        self.cluster.add(args)
    }

    /// The nodes that a grown cluster is to lose. They are the oldest, which clients were first given.
    pub fn leavers(&self) -> anyhow::Result<Vec<usize>> {
        let mut nodes = self.cluster.active_nodes()?;
        nodes.truncate(nodes.len() - self.layout.size.shrunk_nodes());
        Ok(nodes)
    }

    pub fn zone(&self, zone: usize) -> anyhow::Result<Vec<usize>> {
        let mut nodes = self.cluster.active_nodes()?;
        nodes.retain(|&node| zone_of(node) == zone);
        Ok(nodes)
    }

    /// Runs the command to its end, and reports what it moved and how long it took.
    pub fn make_move(&mut self, command: &Move) -> anyhow::Result<()> {
        let began_ns = self.mark(format!("pawl {}", command.name));
        let said = self.await_move(self.cluster.begin(&command.args())?)?;
        let plan = said.lines().find(|line| line.contains("new replicas")).unwrap_or_default();
        let text = format!("{} took {:.1} s: {plan}", command.name, seconds_since(began_ns));
        self.find(None, true, text);
        Ok(())
    }

    /// Runs the command until some shard is at this stage of its move, and pauses it there.
    pub fn move_until(&mut self, command: &Move, wanted: MoveStage) -> anyhow::Result<Running> {
        let cluster = self.cluster;
        self.mark(format!("pawl {}", command.name));
        let mut step = cluster.begin_step(&command.args())?;
        loop {
            let mut running = step.with_context(|| format!("no move was caught at {wanted:?}"))?;
            running.pause();
            let manifest = cluster.content_of_manifest()?;
            if cluster.move_stages()?.contains(&wanted) {
                self.mark(format!("a move is at {wanted:?}"));
                return Ok(running);
            }
            running.unpause();
            step = cluster.await_step(running, &manifest)?;
        }
    }

    /// Waits for the command to succeed, and returns what it printed.
    pub fn await_move(&mut self, mut running: Running) -> anyhow::Result<String> {
        while !running.has_exited() {
            self.sleep(Duration::from_millis(20))?;
        }
        let said = running.finish()?.success()?.stdout;
        self.mark(format!("the move has ended, on {} nodes", self.cluster.active_nodes()?.len()));
        Ok(said)
    }

    /// Lets the load run, and expects every node to answer some of its reads.
    pub fn expect_clients_at_every_node(&mut self, beats: u32) -> anyhow::Result<()> {
        let (cluster, nodes) = (self.cluster, self.cluster.active_nodes()?);
        let answered = |&node: &usize| Ok(cluster.metric(node, "pawl_reads_total")?);
        let count = || nodes.iter().map(answered).collect::<anyhow::Result<Vec<u64>>>();
        let before = count()?;
        self.wait(beats)?;
        let mut reads = Vec::from_iter(count()?.iter().zip(before).map(|(now, then)| now - then));
        reads.sort_unstable();
        let percent = |count: u64| 100.0 * count as f64 / reads.iter().sum::<u64>() as f64;
        let (least, most) = (percent(reads[0]), percent(reads[reads.len() - 1]));
        let text =
            format!("each of {} nodes took {least:.1}% to {most:.1}% of the reads", nodes.len());
        self.find(None, reads[0] > 0, text);
        Ok(())
    }
}
