//! The slow part of adopting a manifest, which no event loop waits for.

use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use pawl_core::Replica;

use crate::layout::check_format;
use crate::state::Node;

const SAVE_RETRY: Duration = Duration::from_secs(1);

/// Each message on `adopted` stands for a manifest, and has the replicas and notaries that it took
/// away. The disk must have been read. Returns when a manifest shuts this node out.
pub(crate) fn finish_each(node: &Node, adopted: &Receiver<Vec<Replica>>) -> anyhow::Result<()> {
    let (mut saved_serial, mut is_failing) = (node.folder.manifest.serial, false);
    loop {
        let layout = node.adopted_layout();
        if layout.serial() > saved_serial {
            match node.folder.remember_manifest(&layout.roster.manifest) {
                Ok(()) => {
                    saved_serial = layout.serial();
                    node.shards.start_new_replicas(saved_serial);
                    node.status_loop.wake();
                }
                Err(error) if !is_failing => {
                    tracing::warn!(%error, "cannot save the manifest; new replicas wait for that")
                }
                Err(_) => {}
            }
            is_failing = saved_serial < layout.serial();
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
        } else {
            drop(adopted.recv()?);
        }
    }
}
