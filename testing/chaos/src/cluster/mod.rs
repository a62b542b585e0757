//! Real node processes on loopback, and all that their host can do to them.
//!
//! Nodes are driven only from outside: by commands, signals, files and sockets.
//!
//! ```no_run
//! use pawl_chaos::cluster::{Cluster, Disk, Plan};
//!
//! let cluster = Cluster::launch(&Plan::new("target/release/pawl", 5, 4))?;
//! let old = cluster.snapshot(0)?;
//! cluster.client(0)?.call(&[b"SET", b"key", b"new"])?;
//! cluster.restart(0, &Disk::Old(old))?;
//! cluster.wait_until_whole()?;
//! # anyhow::Ok(())
//! ```

mod client;
mod disk;
mod http;
mod moves;
mod network;
mod operator;
mod plan;
mod ports;
mod status;
mod tap;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

pub use self::client::{Answer, Client};
pub use self::disk::{Disk, Snapshot};
pub use self::network::{End, Link, Network};
pub use self::operator::{Finished, Running};
pub use self::plan::{Members, Plan};
pub use self::ports::Ports;
pub use self::status::{ReplicaState, ReplicaStatus, ShardState, ShardStatus, Status};
pub use self::tap::Tap;

/// How long to wait for what must happen sooner or later. It is no promise of the store's.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Dropping it kills the nodes and removes their folders.
pub struct Cluster {
    plan: Plan,
    /// For the nodes and commands that are started next.
    binary: Mutex<PathBuf>,
    /// One for each node, the added and the retired ones included.
    processes: Mutex<Vec<Option<Child>>>,
    network: Network,
    advertised: Vec<SocketAddr>,
    ports: Ports,
    folder: TempDir,
}

/// What one node takes from the machine.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Usage {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

impl Cluster {
    /// Plans, starts and initialises a cluster, and waits until every member serves.
    pub fn launch(plan: &Plan) -> anyhow::Result<Self> {
        let cluster = Self::plan(plan)?;
        cluster.nodes().try_for_each(|node| cluster.start(node))?;
        cluster.operate(&["init"])?.success()?;
        cluster.wait_until_whole()?;
        Ok(cluster)
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.processes.lock().len()
    }

    /// The operator's folder, which `--dir` names.
    pub fn dir(&self) -> PathBuf {
        self.folder.path().join("cluster")
    }

    pub fn node_dir(&self, node: usize) -> PathBuf {
        self.dir().join(format!("node-{node}"))
    }

    pub fn client_address(&self, node: usize) -> SocketAddr {
        self.ports.address(3 * node)
    }

    /// Where the nodes send clients: each one's client address, or a proxy in front of it.
    pub fn advertised_addresses(&self) -> &[SocketAddr] {
        &self.advertised
    }

    pub fn peer_address(&self, node: usize) -> SocketAddr {
        self.ports.address(3 * node + 1)
    }

    pub fn http_address(&self, node: usize) -> SocketAddr {
        self.ports.address(3 * node + 2)
    }

    pub fn client(&self, node: usize) -> std::io::Result<Client> {
        Client::connect(self.client_address(node), PATIENCE)
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Replaces the plan's `node_args`, for the nodes that are started from now on.
    pub fn set_node_args(&mut self, args: &[&str]) {
        self.plan.node_args = args.iter().map(ToString::to_string).collect();
    }

    pub fn binary(&self) -> PathBuf {
        self.binary.lock().clone()
    }

    /// Replaces the `pawl` program, for the nodes and commands that are started from now on.
    pub fn set_binary(&self, binary: &Path) {
        *self.binary.lock() = binary.into();
    }

    /// Starts the node's process and returns at once.
    pub fn start(&self, node: usize) -> anyhow::Result<()> {
        ensure!(self.pid(node).is_none(), "node {node} is running already");
        let log = File::options().create(true).append(true).open(self.log_path(node))?;
        let child = Command::new(self.binary())
            .args(["node", "--dir"])
            .arg(self.node_dir(node))
            .args(&self.plan.node_args)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        self.processes.lock()[node] = Some(child.context("cannot start a node")?);
        Ok(())
    }

    /// Cuts the nodes' power, all at one moment, and waits until they are gone.
    pub fn kill(&self, nodes: &[usize]) {
        // Frozen first, since a large process takes a while to die and the others must not see it.
        nodes.iter().for_each(|&node| self.signal(node, Signal::STOP));
        nodes.iter().for_each(|&node| self.signal(node, Signal::KILL));
        for mut child in nodes.iter().filter_map(|&node| self.processes.lock()[node].take()) {
            child.wait().expect("it is our own child");
        }
    }

    /// Kills the node if it runs, and starts it again on whatever `disk` the host hands it.
    pub fn restart(&self, node: usize, disk: &Disk) -> anyhow::Result<()> {
        self.kill(&[node]);
        self.restore(node, disk)?;
        self.start(node)
    }

    /// Asks the node to exit, as a service manager would, and waits for it.
    pub fn terminate(&self, node: usize) -> anyhow::Result<()> {
        self.signal(node, Signal::TERM);
        self.wait_for_exit(node)
    }

    pub fn wait_for_exit(&self, node: usize) -> anyhow::Result<()> {
        wait_for(&format!("node {node} to exit"), || Ok(self.pid(node).is_none().then_some(())))
    }

    /// Returns once every thread of the node has stopped, which is some time after the signal.
    pub fn pause(&self, node: usize) {
        self.signal(node, Signal::STOP);
        if let Some(pid) = self.pid(node).and_then(|pid| Pid::from_raw(pid as i32)) {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), options)).ok();
        }
    }

    /// The same for several nodes, all at one moment.
    pub fn pause_all(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.signal(node, Signal::STOP));
        nodes.iter().for_each(|&node| self.pause(node));
    }

    pub fn unpause(&self, node: usize) {
        self.signal(node, Signal::CONT);
    }

    /// `None` unless the node is running or paused.
    pub fn pid(&self, node: usize) -> Option<u32> {
        let mut processes = self.processes.lock();
        let child = processes[node].as_mut()?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    /// Nodes that have exited though nobody killed them, and not with success.
    pub fn crashed(&self) -> Vec<usize> {
        self.nodes().filter(|&node| self.failure(node).is_some()).collect()
    }

    /// How a node that has crashed came to its end.
    pub fn failure(&self, node: usize) -> Option<ExitStatus> {
        let status = self.processes.lock()[node].as_mut()?.try_wait().ok()?;
        status.filter(|status| !status.success())
    }

    /// All that the node has printed, over all its starts.
    pub fn log(&self, node: usize) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path(node)).unwrap_or_default()).into_owned()
    }

    /// Memory reads as 0 for a node that is off, and on systems without `/proc`.
    pub fn usage(&self, node: usize) -> Usage {
        let resident_kib = self.pid(node).and_then(|pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        });
        Usage { memory_bytes: resident_kib.unwrap_or(0) * 1024, disk_bytes: self.disk_bytes(node) }
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        // Until the lock is released nobody can reap the child, so its id names no other process.
        let mut processes = self.processes.lock();
        if let Some(child) = &mut processes[node]
            && matches!(child.try_wait(), Ok(None))
        {
            kill_process(Pid::from_child(child), signal).expect("it is our own child");
        }
    }

    fn log_path(&self, node: usize) -> PathBuf {
        self.folder.path().join(format!("node-{node}.log"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(&Vec::from_iter(self.nodes()));
    }
}

/// Polls until `attempt` yields something, or [`PATIENCE`] runs out.
pub fn wait_for<T>(
    what: &str,
    mut attempt: impl FnMut() -> anyhow::Result<Option<T>>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        if let Some(found) = attempt()? {
            return Ok(found);
        }
        thread::sleep(Duration::from_millis(25));
    }
    bail!("gave up waiting for {what} after {PATIENCE:?}")
}
