//! Finding a peer for which `addresses.toml` and the manifest name different hosts.
//!
//! Either may be the later word. So the host in use yields if the peer answers only at the other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pawl_core::NodeId;
use tokio::task::{JoinHandle, spawn, spawn_blocking};
use tokio::time::sleep;

use super::handshake::answers;
use crate::state::Node;

const PAUSE: Duration = Duration::from_micros(pawl_core::TICK);

pub(super) async fn follow_peers(node: Arc<Node>) {
    let (mut edition, mut tasks) = (None, BTreeMap::<NodeId, JoinHandle<()>>::new());
    loop {
        let layout = node.layout();
        if edition.replace(layout.edition) != Some(layout.edition) {
            tasks.retain(|_, task| !task.is_finished());
            for peer in layout.manifest().active_node_ids() {
                tasks.entry(peer).or_insert_with(|| spawn(follow(Arc::clone(&node), peer)));
            }
        }
        drop(layout);
        sleep(PAUSE).await;
    }
}

/// The first search waits for no failed dial, since the slot map also names peers that are never dialled.
async fn follow(node: Arc<Node>, peer: NodeId) {
    let mut found_at = None;
    loop {
        let roster = Arc::clone(&node.layout().roster);
        let Some(other) = roster.with_other_addresses(peer) else { return };
        let in_use = &roster.addresses[usize::from(peer)];
        if found_at.as_ref() != Some(in_use) || node.reach.is_lost(peer) {
            let has_moved = answers(&other, peer).await.is_ok();
            found_at = answers(&roster, peer).await.is_ok().then(|| in_use.clone());
            if has_moved && found_at.is_none() {
                let node = Arc::clone(&node);
                spawn_blocking(move || node.take_up_other_addresses(peer, &roster)).await.ok();
            }
        }
        sleep(PAUSE).await;
    }
}
