//! How much of its machine a node may use: cores for workers, and open files for clients.

use std::num::NonZero;
use std::{fs, thread};

use pawl_trust::NodeFolder;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::peers::FILES_PER_PLACE;

/// For the log, the listeners, the event loops and HTTP.
const OTHER_FILES: usize = 128;
/// For handshakes on the peer port. Members and strangers each have so many.
const MOST_PLACES: usize = 128;
const FEWEST_PLACES: usize = 16;
/// On a crowded host, the node with the hottest keys may use this many, whatever its share.
const CORES_TO_BORROW: usize = 4;
/// Enough to keep the log's one writer busy.
const MOST_RECOVERY_LOOPS: usize = 3;

pub(crate) struct Cores {
    /// Nodes that were planned on one host divide its cores among themselves, unless this one has
    /// been confined to fewer still.
    pub share: usize,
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

    pub fn recovery_loops(&self) -> usize {
        self.allowed.min(MOST_RECOVERY_LOOPS)
    }

    /// The write loop and the log's writer need a core between them.
    pub fn workers(&self) -> usize {
        (self.share.max(CORES_TO_BORROW).min(self.allowed) - 1).max(1)
    }
}

fn nodes_on_this_host(folder: &NodeFolder) -> usize {
    let host = |node| &folder.addresses[usize::from(node)].client.host;
    folder.manifest.active_node_ids().filter(|&node| host(node) == host(folder.node)).count()
}

/// How the open files that the disk and the links do not need are divided, so that no flood of clients or
/// strangers can cut the node off or fail its disk.
pub(crate) struct Files {
    pub clients: usize,
    /// On the peer port.
    pub places: usize,
}

impl Files {
    /// Raises the open-file limit as far as is allowed.
    pub fn claim(folder: &NodeFolder, workers: usize) -> Files {
        let maximum = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
            tracing::warn!(%error, "cannot raise the open-file limit");
        }
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let links = 2 * folder.addresses.len() * (workers + MOST_RECOVERY_LOOPS + 2);
        Files::divide(limit, OTHER_FILES + links)
    }

    /// The peer port gives way before the clients get less than half. They always get a quarter, since
    /// `needed` counts every link that there could be.
    fn divide(limit: usize, needed: usize) -> Files {
        let spare = (limit / 2).saturating_sub(needed);
        let places = (spare / FILES_PER_PLACE).clamp(FEWEST_PLACES, MOST_PLACES);
        let clients = limit.saturating_sub(needed + places * FILES_PER_PLACE).max(limit / 4);
        Files { clients, places }
    }
}

#[cfg(test)]
mod tests {
    use pawl_plan::{NewNode, OperatorFolder, PlanArgs, node_dir, plan};

    use super::*;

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
