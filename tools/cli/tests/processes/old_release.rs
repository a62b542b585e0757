//! What release 0.2 may have left behind. Its notaries forgot values, so a replica that recovered from
//! them could be left with bare tags on its disk. Nothing in this release makes one.

use std::collections::BTreeMap;
use std::sync::Mutex;

use pawl_chaos::cluster::{Cluster, PATIENCE};
use pawl_core::{Entry, Key, Log, Record};
use pawl_disk::Folder;
use pawl_trust::NodeFolder;

use crate::support::*;

/// Leaves `nodes` serving with only the bare tags of the chosen keys. They must be a write quorum, and
/// the operator must reach no other node.
pub fn lose_values(cluster: &Cluster, nodes: &[usize], is_chosen: impl Fn(&[u8]) -> bool) {
    cluster.kill(nodes);
    nodes.iter().for_each(|&node| strip_disk(cluster, node, &is_chosen));
    start(cluster, nodes);
    nodes.iter().for_each(|&node| drop(http_get(cluster, node, "/healthz")));
    succeeds(cluster, "salvage --yes");
}

fn strip_disk(cluster: &Cluster, node: usize, is_chosen: impl Fn(&[u8]) -> bool) {
    let folder = NodeFolder::open(&cluster.node_dir(node)).unwrap();
    let (enclave, newest) = (folder.enclave.clone(), Mutex::new(BTreeMap::new()));
    let state = Folder::lock(&folder.state_dir, enclave.sealing_key(), move || enclave.random());
    let (log, loader) = state.unwrap().open(|_, _| ()).unwrap();
    loader.load(
        |shard, entries| {
            for entry in entries {
                let Entry::Keep(record) = entry else { continue };
                let mut newest = newest.lock().unwrap();
                let held = newest.entry((shard, Key::new(record.key()))).or_insert(record.clone());
                *held = std::cmp::max_by_key(held.clone(), record, Record::rank);
            }
        },
        drop,
    );
    for ((shard, key), record) in newest.into_inner().unwrap() {
        if is_chosen(&key) {
            let bare = Record::without_value(&key, record.tag(), record.content());
            log.append(shard, Entry::Replace(key, Some(bare)));
        }
    }
    assert!(log.flush(PATIENCE));
}
