//! The start of a node whose own manifest says that it is retired.

use std::thread;

use anyhow::ensure;
use pawl_trust::{Error, NodeFolder, Roster};
use pawl_wire::introduction;

/// Each peer that answers sends a whole manifest, and each that is silent costs a wait.
const PEERS_AT_ONCE: usize = 16;

/// A restore from an earlier backup undoes a retirement, and only the peers can tell of that.
pub(crate) fn refuse_unless_undone(folder: NodeFolder) -> anyhow::Result<NodeFolder> {
    if !folder.manifest.is_retired(folder.node) {
        return Ok(folder);
    }
    let roster = latest_of_peers(&folder)?;
    let node = roster.manifest.node_of(folder.enclave.node());
    ensure!(
        !roster.manifest.is_retired(node),
        "this node has been retired for good. If a salvage lacked its disk, keep its folder for \
         `pawl salvage --redo --disk`. If you are restoring a backup from before that, start this node once `pawl resume` or `pawl salvage` has ended"
    );
    tracing::info!("a restore has undone this node's retirement");
    folder.remember_manifest(&roster.manifest)?;
    Ok(NodeFolder { node, roster: roster.into(), ..folder })
}

fn latest_of_peers(own: &Roster) -> Result<Roster, Error> {
    let fetch = |peers: &[_]| {
        thread::scope(|scope| {
            let call = |&peer| scope.spawn(move || introduction::fetch(own, peer));
            let calls = Vec::from_iter(peers.iter().map(call));
            Vec::from_iter(calls.into_iter().filter_map(|it| it.join().ok()?.ok()?))
        })
    };
    let peers = Vec::from_iter(own.manifest.active_node_ids());
    let offers = peers.chunks(PEERS_AT_ONCE).map(fetch).find(|it| !it.is_empty());
    let better = |best: Roster, it| Ok(best.successor(it)?.unwrap_or(best));
    offers.into_iter().flatten().try_fold(own.clone(), better)
}
