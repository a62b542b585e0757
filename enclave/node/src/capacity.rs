//! How much of its machine a node may use: cores for workers, memory for registers, and open files for clients.

use std::num::NonZero;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use anyhow::ensure;
use mimalloc::sys::mi_option_purge_delay;
use pawl_metrics::process::resident_bytes;
use pawl_trust::NodeFolder;
use rustix::thread::sched_getaffinity;

use crate::peers::FILES_PER_PLACE;
use crate::state::{Mail, Node};

/// How many clients beyond the limit may be in a TLS handshake, so that they can be told why they are refused.
pub(crate) const REFUSALS_AT_ONCE: usize = 8;
/// For the log, the listeners and HTTP.
const OTHER_FILES: usize = 128 + REFUSALS_AT_ONCE;
/// For an event loop's poll, the copies of it, its timer and its waker.
const FILES_PER_LOOP: usize = 5;
const FEWEST_CLIENTS: usize = 64;
/// For handshakes on the peer port. Members and strangers each have so many.
const MOST_PLACES: usize = 128;
const FEWEST_PLACES: usize = 16;
/// On a crowded host, the node with the hottest keys may use this many, whatever its share.
const CORES_TO_BORROW: usize = 3;
/// For the program, its connections and the log's queue. A small container keeps half its memory for them.
const RESERVED_BYTES: u64 = 256 << 20;
const RELEASE_INTERVAL: Duration = Duration::from_micros(pawl_core::HEALING / 2);

pub(crate) struct Cores {
    /// Nodes that were planned on one host divide its cores among themselves, unless this one has
    /// been confined to fewer still.
    share: usize,
    allowed: usize,
}

impl Cores {
    pub fn of(folder: &NodeFolder) -> Cores {
        let allowed = thread::available_parallelism().map_or(1, NonZero::get);
        let present = fs::read_to_string("/proc/cpuinfo")
            .map_or(0, |cpus| cpus.matches("processor\t").count());
        Cores {
            share: (present.max(allowed) / nodes_on_this_host(folder)).clamp(1, allowed),
            allowed,
        }
    }

    pub fn recovery_loops(&self, workers: usize) -> usize {
        self.allowed.min(workers + 1)
    }

    /// How many workers may poll. Under a quota of CPU time they leave one core's worth unused, since the kernel
    /// stops all the threads of a container that has spent its own.
    pub fn pollers(&self) -> usize {
        let unconfined = sched_getaffinity(None).map_or(usize::MAX, |it| it.count() as usize);
        self.allowed - usize::from(unconfined > self.allowed)
    }

    pub fn workers(&self) -> usize {
        self.share.max(CORES_TO_BORROW).min(self.allowed)
    }
}

/// The quota of a node that is given none. Replicas fill up together, so without one the kernel might kill them
/// together. The last quarter is for writes that are under way at the quota, and for recoveries.
pub(crate) fn default_quota_bytes(folder: &NodeFolder) -> Option<u64> {
    let limit = memory_limit_bytes(Path::new("/"), nodes_on_this_host(folder).max(1) as u64)?;
    Some((limit - RESERVED_BYTES.min(limit / 2)) / 4 * 3)
}

/// The allocator gives free pages back to the kernel only seconds later, and only while the node stays busy.
/// This has a thread to itself, since it takes long after a shard has left.
///
/// Only near the quota do pages go back as soon as they are free, since most are soon wanted again. That costs CPU: see journal/packed-table.md.
pub(crate) fn return_free_memory(quota_bytes: u64) -> ! {
    let usual_delay = mimalloc::option_get(mi_option_purge_delay);
    loop {
        let is_near = resident_bytes().is_some_and(|bytes| bytes + RESERVED_BYTES > quota_bytes);
        mimalloc::option_set(mi_option_purge_delay, if is_near { 0 } else { usual_delay });
        thread::sleep(Duration::from_millis(500));
        mimalloc::collect(is_near);
    }
}

/// An event loop keeps the buffers and the pages of its busiest moment for as long as it is idle. So once a load,
/// an erasure or a move has changed the data by an eighth, each is told to let go, until that change has ended.
/// The same follows an overload.
pub(crate) fn release_after_bursts(node: &Node) -> ! {
    let (mut settled_bytes, mut last_bytes, mut was_short) = (0u64, 0u64, false);
    loop {
        thread::sleep(RELEASE_INTERVAL);
        let bytes = node.view.read().usage_with(&[]).memory_bytes();
        let is_short = node.shards.memory.was_short.swap(false, Relaxed);
        if std::mem::replace(&mut was_short, is_short)
            || is_short
            || bytes.abs_diff(settled_bytes) > settled_bytes / 8
        {
            node.mailboxes().for_each(|mailbox| mailbox.post(Mail::ReleaseMemory));
            if bytes.abs_diff(last_bytes) <= bytes / 1024 {
                settled_bytes = bytes;
            }
        }
        last_bytes = bytes;
    }
}

/// The lowest limit of this process's control group and those above it. If none is below the machine's memory,
/// the `nodes` divide that.
fn memory_limit_bytes(root: &Path, nodes: u64) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let number = |text: &str| text.split_whitespace().next()?.parse::<u64>().ok();
    let machine =
        number(read(Path::new("proc/meminfo")).strip_prefix("MemTotal:")?)?.saturating_mul(1 << 10);
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controllers {
            "" => "memory.max",
            "memory" => "memory.limit_in_bytes",
            _ => return None,
        };
        let mount = Path::new("sys/fs/cgroup").join(controllers);
        Path::new(group)
            .ancestors()
            .filter_map(|it| number(&read(&mount.join(it).join(file))))
            .min()
    };
    let container = read(Path::new("proc/self/cgroup")).lines().filter_map(limit_of).min();
    Some(container.filter(|&limit| limit < machine).unwrap_or(machine / nodes))
}

fn nodes_on_this_host(folder: &NodeFolder) -> usize {
    let host = |node| &folder.addresses[usize::from(node)].client.host;
    folder.manifest.active_node_ids().filter(|&node| host(node) == host(folder.node)).count()
}

/// How the open files that the disk and the links do not need are divided, so that no flood of clients or
/// strangers can cut the node off or fail its disk.
#[derive(Clone, Copy)]
pub(crate) struct Files {
    limit: usize,
    loops: usize,

    /// On the peer port.
    pub places: usize,
}

impl Files {
    /// Raises the open-file limit as far as is allowed.
    pub fn claim(folder: &NodeFolder, workers: usize) -> anyhow::Result<Files> {
        let limit = pawl_metrics::process::raise_file_limit();
        let nodes = folder.manifest.active_node_ids().count();
        Files::divide(limit, workers, nodes)
    }

    /// How many clients there is room for in a cluster of so many nodes.
    pub fn clients_among(self, nodes: usize) -> usize {
        self.limit.saturating_sub(self.needed(nodes) + self.places * FILES_PER_PLACE)
    }

    /// The peer port gives way before the clients get less than half.
    fn divide(limit: usize, workers: usize, nodes: usize) -> anyhow::Result<Files> {
        let mut files = Files { limit, loops: workers + (workers + 1) + 2, places: 0 };
        let least = files.needed(nodes) + FEWEST_PLACES * FILES_PER_PLACE + FEWEST_CLIENTS;
        ensure!(
            limit >= least,
            "this node may open only {limit} files, and needs {least} for {workers} workers in a \
             cluster of {nodes} nodes; raise the hard limit (`ulimit -Hn`, or LimitNOFILE under \
             systemd), or give it fewer --workers"
        );
        let spare = (limit / 2).saturating_sub(files.needed(nodes));
        files.places = (spare / FILES_PER_PLACE).clamp(FEWEST_PLACES, MOST_PLACES);
        Ok(files)
    }

    fn needed(self, nodes: usize) -> usize {
        OTHER_FILES + self.loops * files_per_loop(nodes)
    }
}

/// Each loop may have a link to each peer, and one from it.
fn files_per_loop(nodes: usize) -> usize {
    FILES_PER_LOOP + 2 * nodes.saturating_sub(1)
}

#[cfg(test)]
mod tests {
    use pawl_plan::{NewNode, OperatorFolder, PlanArgs, node_dir, plan};

    use super::*;

    #[test]
    fn the_links_to_nodes_that_are_added_come_out_of_the_clients_share() {
        let files = Files::divide(1_024, 2, 5).unwrap();
        assert_eq!(files.clients_among(5) - files.clients_among(6), 2 * files.loops);
        assert_eq!(files.clients_among(100), 0);
    }

    /// The tests of the clients' covers, in `pawl-plan`, count on these.
    #[test]
    fn a_node_of_four_cores_gives_clients_most_of_20_000_files() {
        let files = |nodes| Files::divide(20_000, 4, nodes).unwrap();
        let room = |nodes| files(nodes).clients_among(nodes);
        assert!(room(20) >= 18_300 && room(100) >= 16_400);
    }

    #[test]
    fn the_memory_limit_is_the_containers_or_else_a_share_of_the_machines() {
        let limit = |groups, files: &[(&str, &str)]| {
            let root = tempfile::tempdir().unwrap();
            let proc = [("proc/meminfo", "MemTotal:  1000 kB\n"), ("proc/self/cgroup", groups)];
            let files = files.iter().map(|&(path, text)| (format!("sys/fs/cgroup/{path}"), text));
            for (path, text) in files.chain(proc.map(|(path, text)| (path.to_string(), text))) {
                fs::create_dir_all(root.path().join(&path).parent().unwrap()).unwrap();
                fs::write(root.path().join(path), text).unwrap();
            }
            memory_limit_bytes(root.path(), 4).unwrap()
        };
        assert_eq!(limit("0::/\n", &[("memory.max", "900000\n")]), 900_000);
        assert_eq!(limit("0::/a/b\n", &[("a/b/memory.max", "max\n"), ("a/memory.max", "7\n")]), 7);
        let first_version = |text| {
            limit("5:cpu:/\n4:memory:/docker/id\n", &[("memory/memory.limit_in_bytes", text)])
        };
        assert_eq!(["8\n", "9223372036854771712\n"].map(first_version), [8, 256_000]);
    }

    #[test]
    fn a_retired_node_takes_no_share_of_its_hosts_cores() {
        let dir = tempfile::tempdir().unwrap();
        plan(&PlanArgs::loopback(dir.path(), 5, 1, 7000)).unwrap();
        let count = || nodes_on_this_host(&NodeFolder::open(&node_dir(dir.path(), 0)).unwrap());
        let operator = OperatorFolder::open(dir.path()).unwrap().add_node(&NewNode::default());
        assert_eq!(count(), 6);
        let retired = operator.unwrap().change_manifest(|manifest| {
            manifest.nodes[5].retired = true;
            Ok(())
        });
        retired.unwrap();
        assert_eq!(count(), 5);
    }
}
