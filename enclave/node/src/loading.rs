//! Reads the disk into the replicas, while the node already answers its peers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use parking_lot::Mutex;
use pawl_core::{BEAT, Cache, Micros, ShardId};
use pawl_disk::{Checkpointer, Entries, Folder};

use crate::state::Node;

/// Loading takes every core, and should give way to whatever is serving. So it must hold no lock
/// that another thread needs.
const LOADING_NICENESS: i32 = 10;

/// Starts the log, reads the disk, and lets each replica's recovery begin as soon as its shard is read.
/// `adopted` hears of each manifest.
pub(crate) fn load(
    node: &Arc<Node>,
    state: Folder,
    adopted: &Receiver<Box<dyn Send>>,
) -> anyhow::Result<Checkpointer> {
    node.shards.load_watch.get_or_init(|| state.watch());
    let serial = state.manifest_serial()?;
    await_manifest(node, serial, adopted)?;
    let (began, (mut shards, mut layout)) = (Instant::now(), node.begin_loading());
    let flushed = Arc::clone(node);
    let (log, loader) = state.open(move |durable, took| {
        flushed.mailboxes().for_each(|mailbox| mailbox.on_flush(durable));
        flushed.flushes.observe(took.as_micros() as Micros);
    })?;
    ensure!(
        loader.manifest_serial() <= layout.serial(),
        "the state folder changed while it was being read; start the node again"
    );
    // A log that names no manifest must go on naming none, until its shards are known to be this node's.
    if serial > 0 {
        log.write_under(layout.serial());
    }
    let log = node.shards.log.0.get_or_init(|| log);

    let settings = Arc::clone(&layout.settings);
    let caches = Vec::from_iter(settings.memberships.iter().map(|_| Mutex::new(None)));
    let empty = || Cache::new(&settings);
    let hand_over = |shard: ShardId| {
        node.shards.finish_loading(shard, || {
            caches[usize::from(shard)].lock().take().unwrap_or_else(empty)
        });
        node.follow_digest_key(shard);
        node.status_loop.wake();
    };
    let is_claimed = |shard: &ShardId| shards.binary_search(shard).is_ok();
    let deliver = |shard, entries: Entries| {
        let may_be_needed = serial == 0 || is_claimed(&shard);
        if let Some(cache) = caches.get(usize::from(shard)).filter(|_| may_be_needed) {
            cache.lock().get_or_insert_with(empty).load(entries.in_place());
        }
    };
    let asked = Arc::clone(&node.shards);
    let loader = loader.by_urgency(move |shard| asked.urgency(shard));
    // On threads of their own, since niceness is inherited and cannot be taken back.
    let found = thread::scope(|scope| {
        let (finish, finished) = mpsc::channel();
        let reader = scope.spawn(move || {
            rustix::process::nice(LOADING_NICENESS).ok();
            loader.load(deliver, |shard| _ = finish.send(shard))
        });
        finished.iter().filter(is_claimed).for_each(hand_over);
        reader.join().expect("a panic aborts")
    });
    let took_ms = began.elapsed().as_millis();
    if found.is_clean() {
        tracing::info!(%found, took_ms, "read the disk; recovering from peers");
    } else {
        tracing::warn!(%found, took_ms, "the state folder is not whole; recovering from peers");
    }
    let is_unclaimed = |(shard, cache): (ShardId, &Mutex<Option<Cache>>)| {
        cache.lock().is_some() && shards.binary_search(&shard).is_err()
    };
    if (0..).zip(&caches).any(is_unclaimed) {
        await_current_manifest(node);
        (shards, layout) = node.begin_loading();
    }
    log.write_under(layout.serial());
    shards.into_iter().for_each(hand_over);
    Ok(Checkpointer::start(log, node.shards.clone())?)
}

/// Under an older manifest than the log's, the records of shards that have since moved here would
/// be taken for garbage, and the shards for newcomers.
fn await_manifest(
    node: &Node,
    serial: u64,
    adopted: &Receiver<Box<dyn Send>>,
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

/// A log from release 0.2 does not name its manifest. So its records of other shards are garbage only
/// by the manifest of the operator, or of a node that serves.
fn await_current_manifest(node: &Node) {
    tracing::warn!(
        "the log has shards that this node's manifest does not give it; waiting for a peer that \
         serves, or for `pawl status`"
    );
    let is_current = || {
        let serving = node.view.read().serving_manifest_serial();
        node.has_met_operator.load(Relaxed)
            || serving.is_some_and(|it| it <= node.manifest_serial())
    };
    while !is_current() {
        thread::sleep(Duration::from_micros(BEAT));
    }
}
