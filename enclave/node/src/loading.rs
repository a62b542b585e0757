//! Reads the disk into the replicas, while the node already answers its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Instant;

use anyhow::ensure;
use parking_lot::Mutex;
use pawl_core::{Cache, Micros, Replica, ShardId};
use pawl_disk::{Compactor, Folder};

use crate::state::Node;

/// Loading takes every core, and should give way to whatever is serving. So it must hold no lock
/// that another thread needs.
const LOADING_NICENESS: i32 = 10;

/// Reads the disk, starts the log and lets the replicas' recovery begin. `adopted` hears of each
/// manifest.
pub(crate) fn load(
    node: &Arc<Node>,
    state: Folder,
    adopted: &Receiver<Vec<Replica>>,
) -> anyhow::Result<Compactor> {
    node.shards.load_watch.get_or_init(|| state.watch());
    await_manifest(node, state.manifest_serial()?, adopted)?;
    let (began, (shards, layout)) = (Instant::now(), node.begin_loading());
    let empty = |shard: ShardId| (shard, Mutex::new(Cache::new(&layout.settings)));
    let caches = BTreeMap::from_iter(shards.into_iter().map(empty));
    let read = || {
        rustix::process::nice(LOADING_NICENESS).ok();
        state.load(|shard, entries| {
            if let Some(cache) = caches.get(&shard) {
                cache.lock().load(entries);
            }
        })
    };
    // On a thread of its own, since niceness is inherited and cannot be taken back.
    let loaded = thread::scope(|scope| scope.spawn(read).join()).expect("a panic aborts")?;
    ensure!(
        loaded.manifest_serial() <= layout.serial(),
        "the state folder changed while it was being read; start the node again"
    );
    let (found, took_ms) = (loaded.summary, began.elapsed().as_millis());
    if found.is_clean() {
        tracing::info!(%found, took_ms, "read the disk; recovering from peers");
    } else {
        tracing::warn!(%found, took_ms, "the state folder is not whole; recovering from peers");
    }
    let flushed = Arc::clone(node);
    let log = loaded.start(move |durable, took| {
        flushed.mailboxes().for_each(|mailbox| mailbox.on_flush(durable));
        flushed.flushes.observe(took.as_micros() as Micros);
    })?;
    log.write_under(layout.serial());
    let log = node.shards.log.0.get_or_init(|| log);
    for (shard, cache) in caches {
        node.shards.finish_loading(shard, cache.into_inner());
    }
    node.status_loop.wake();
    Ok(Compactor::start(log, node.shards.clone())?)
}

/// Under an older manifest than the log's, the records of shards that have since moved here would
/// be taken for garbage, and the shards for newcomers.
fn await_manifest(
    node: &Node,
    serial: u64,
    adopted: &Receiver<Vec<Replica>>,
) -> anyhow::Result<()> {
    if node.manifest_serial() < serial {
        tracing::warn!(
            serial,
            "the log was written under a newer manifest than this node has; waiting for a peer or \
             `pawl status` to bring it"
        );
    }
    while node.manifest_serial() < serial {
        drop(adopted.recv()?);
    }
    Ok(())
}
