//! The slow part of adopting a manifest, a list of users or an era, which no event loop waits for.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::bail;
use pawl_core::Log;
use pawl_trust::NodeFolder;

use crate::layout::check_format;
use crate::state::{Node, Obstacle, Parting};

/// What could not be saved, or has been lost with the folder, is saved again after this.
const SAVE_RETRY: Duration = Duration::from_micros(2 * pawl_core::TICK);
const CHECK_INTERVAL: Duration = Duration::from_micros(pawl_core::TICK / 2);

/// Each message on `adopted` is something to free, such as the replicas and notaries that a new manifest took
/// away. The disk must have been read. Returns when a manifest shuts this node out.
pub(crate) fn finish_each(node: &Node, adopted: &Receiver<Box<dyn Send>>) -> anyhow::Result<()> {
    let (mut saved, mut is_failing) = ((node.folder.manifest.serial, 0), false);
    loop {
        let layout = node.adopted_layout();
        let due = (layout.serial(), node.shards.log.losses());
        if saved != due {
            match folder_now(node).remember_manifest(&layout.roster.manifest) {
                Ok(()) => {
                    saved = due;
                    node.saved_manifest_serial.store(layout.serial(), SeqCst);
                    node.shards.start_new_replicas(layout.serial());
                    node.status_loop.wake();
                }
                Err(error) if !is_failing => {
                    tracing::warn!(%error, "cannot save the manifest; new replicas wait for that")
                }
                Err(_) => {}
            }
            is_failing = saved != due;
        }
        check_format(layout.manifest())?;
        if layout.manifest().is_retired(node.id) {
            tracing::warn!("this node has been retired, and exits for good");
            return Ok(());
        }
        // Freeing a shard's memory takes long, which is why it is done here.
        if is_failing {
            adopted.try_iter().for_each(drop);
            thread::sleep(SAVE_RETRY);
        } else if let Err(gone @ RecvTimeoutError::Disconnected) = adopted.recv_timeout(SAVE_RETRY)
        {
            return Err(gone.into());
        }
    }
}

/// Waits for a manifest that this process cannot go by. Returns once that is saved for the next start, with whether
/// there is to be one. Otherwise the machine has been replaced.
pub(crate) fn await_parting(node: &Node) -> anyhow::Result<bool> {
    let Parting { manifest, obstacle } = node.parting.wait();
    if let Obstacle::Unusable(cause) = obstacle {
        if let Err(error) = folder_now(node).remember_manifest(manifest) {
            tracing::warn!(%error, "cannot save the manifest");
        }
        bail!("this node has stopped serving, since it cannot use a newer manifest: {cause}");
    }
    let number = manifest.node_of(node.folder.enclave.node());
    let (is_retired, mut is_failing) = (manifest.is_retired(number), false);
    while let Err(error) = folder_now(node).remember_manifest(manifest)
        && !is_retired
    {
        if !std::mem::replace(&mut is_failing, true) {
            tracing::warn!(%error, "cannot save the manifest; the node's new number waits for that");
        }
        thread::sleep(SAVE_RETRY);
    }
    if is_retired {
        tracing::warn!("a spare has taken this node's place, so it exits for good");
    } else {
        tracing::info!(node = number, "this machine has a new number, and starts afresh");
    }
    Ok(!is_retired)
}

/// Has a thread of its own, which waits for nothing but the disk.
pub(crate) fn save_access_lists(node: &Node) -> ! {
    // A rotation signs the list again under the same version, and what was saved is then void.
    let on_disk = (node.folder.saved_access_version(), node.folder.access.signatures(), 0);
    let (mut saved, mut is_failing) = (on_disk, false);
    let mut named_at = 0;
    loop {
        thread::sleep(if is_failing { SAVE_RETRY } else { CHECK_INTERVAL });
        let access = node.access();
        let due = (access.version, access.signatures(), node.shards.log.losses());
        if saved != due {
            match folder_now(node).remember_access(&access) {
                Ok(()) => saved = due.clone(),
                Err(error) if !is_failing => {
                    tracing::warn!(%error, "cannot save the access list; peers will supply it after a restart")
                }
                Err(_) => {}
            }
            is_failing = saved != due;
        }
        let log = node.shards.log.0.get().filter(|_| !is_failing && access.revoked.count() > 0);
        named_at = named_at.max(log.map_or(0, |it| it.name_access(access.version)));
        if !is_failing && log.is_none_or(|it| it.durable() >= named_at) {
            node.saved_access_version.store(access.version, SeqCst);
        }
    }
}

/// So that the connections which wait for a resume are not taken to be older than the last reset. A failure
/// costs no more than that, and the disk's alarm tells of it.
pub(crate) fn save_eras(node: &Node) -> ! {
    let mut saved = (node.folder.eras.clone(), 0);
    loop {
        thread::sleep(CHECK_INTERVAL);
        let due = (node.view.read().epochs.eras(), node.shards.log.losses());
        if saved == due || (saved.0.is_empty() && due.0.is_empty()) {
            continue;
        }
        match node.folder.remember_eras(&due.0) {
            Ok(()) => saved = due,
            Err(_) => thread::sleep(SAVE_RETRY),
        }
    }
}

/// With the keys that the node has and trusts now, by which it judges what has been saved before.
fn folder_now(node: &Node) -> NodeFolder {
    let layout = node.layout();
    NodeFolder {
        roster: layout.roster.clone(),
        enclave: layout.enclave.clone(),
        ..node.folder.clone()
    }
}
