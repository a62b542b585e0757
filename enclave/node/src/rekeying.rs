//! Takes up new keys and certificates from the node's folder, with no restart.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use pawl_core::Untaken;
use pawl_disk::SealingKeys;
use pawl_trust::folder::{CERTIFICATE, ENCLAVE, NEXT_CERTIFICATE};
use pawl_trust::{Enclave, KeyReport, NodeFolder, Roster};

use crate::state::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// `disk` is `None` in a node that is a notary only.
pub(crate) fn follow_folder(node: &Node, disk: Option<Arc<SealingKeys>>) -> ! {
    let (mut taken, mut enclave, mut refusal) = (None, Arc::clone(&node.folder.enclave), None);
    let mut followed_edition = 0;
    loop {
        let found = Some([ENCLAVE, CERTIFICATE, NEXT_CERTIFICATE].map(|name| {
            let file = node.folder.dir.join(name).metadata().ok()?;
            Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
        }));
        if found != taken {
            match take_up(node, &enclave, disk.as_deref()) {
                Ok(later) => (taken, enclave, refusal) = (found, later, None),
                Err(error) => {
                    let error = format!("{error:#}");
                    if refusal.replace(error.clone()).as_ref() != Some(&error) {
                        tracing::warn!(
                            error,
                            "cannot take up the folder's keys; keeping those in use"
                        );
                    }
                }
            }
        }
        let edition = node.adopted_layout().edition;
        if std::mem::replace(&mut followed_edition, edition) != edition {
            node.shards.held().into_iter().for_each(|shard| node.follow_digest_key(shard));
            node.shards.log.begin_flush();
        }
        *node.key_report.lock() = Some(report(node, &enclave, refusal.clone()));
        thread::sleep(CHECK_INTERVAL);
    }
}

/// Takes only a folder from which the node could start, and makes it durable first: the operator goes
/// on once it is told, and the disk is sealed with what it holds.
fn take_up(
    node: &Node,
    held: &Arc<dyn Enclave>,
    disk: Option<&SealingKeys>,
) -> anyhow::Result<Arc<dyn Enclave>> {
    let later = node.folder.reopen()?;
    check_disk_keys(node, held, &later.enclave)?;
    check_expiry(&node.folder, &later)?;
    let keys_of = |roster: &Roster| (roster.authority, roster.peer_tls.newest());
    let has_new_keys = keys_of(&later) != keys_of(&node.layout().roster);
    let has_changed = has_new_keys
        || later.enclave.disk_keys() != held.disk_keys()
        || chain_of(&later) != chain_of(&node.folder);
    if has_changed && let Some(error) = NodeFolder::flush_keys(&later.dir).pop() {
        return Err(error).context("they cannot be flushed");
    }
    if has_new_keys {
        // The new keys may need the folder's manifest and list, or those the new keys.
        let offer = || {
            let manifest = node.offer_manifest(later.manifest.signed().clone(), &later.dir);
            node.offer_access(later.access.signed().clone(), &later.dir).and(manifest)
        };
        let needs_keys = offer() == Err(Untaken::Unverified);
        node.take_up_keys(&later)?;
        if needs_keys {
            // No link relies on these.
            offer().ok();
        }
        tracing::info!(is_rotating = later.authority.next_operator.is_some(), "took up new keys");
    }
    if let Some(disk) = disk {
        disk.set(later.enclave.sealing_key(), later.enclave.other_sealing_keys());
    }
    if let (Some(shown), Some(later)) = (&node.folder.certificate, &later.certificate) {
        shown.replace_with(later);
    }
    Ok(later.enclave)
}

/// The only key that a node gains is a rotation's next. It loses none that its disk may need.
fn check_disk_keys(
    node: &Node,
    held: &Arc<dyn Enclave>,
    later: &Arc<dyn Enclave>,
) -> anyhow::Result<()> {
    let (before, after) = (held.disk_keys(), later.disk_keys());
    let next = later.next_keys().and(after.get(1));
    ensure!(
        after.iter().all(|key| before.contains(key) || Some(key) == next),
        "they have a disk key that this node has dropped, or never had. If they are the newest, restart the node"
    );
    let needed = if needs_former_disk_keys(node, held) { &before[..] } else { &before[..1] };
    ensure!(
        node.folder.is_notary_only || needed.iter().all(|key| after.contains(key)),
        "they lack a key that still seals its disk. If it is restarted with them, it recovers from its peers"
    );
    Ok(())
}

/// The clock is the host's, but a wrong one can only keep a certificate in use, as the host could anyway.
fn check_expiry(shown: &NodeFolder, later: &NodeFolder) -> anyhow::Result<()> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let is_valid =
        |it: &NodeFolder| it.certificate.as_ref().and_then(|it| it.expiry()) >= Some(now);
    ensure!(is_valid(later) || !is_valid(shown), "their certificate has expired");
    Ok(())
}

fn chain_of(folder: &NodeFolder) -> Vec<Vec<u8>> {
    folder.certificate.as_ref().map_or(Vec::new(), |it| it.chain())
}

/// The former digest keys are dropped with them.
fn needs_former_disk_keys(node: &Node, enclave: &Arc<dyn Enclave>) -> bool {
    let shards = &node.shards;
    !node.folder.is_notary_only
        && (shards.log.0.get().is_none_or(|log| log.needs_other_keys())
            || (!enclave.former_digest_keys().is_empty() && shards.need_former_digest_key()))
}

fn report(node: &Node, enclave: &Arc<dyn Enclave>, refusal: Option<String>) -> KeyReport {
    let authority = enclave.authority();
    KeyReport {
        operator: authority.operator,
        next_operator: authority.next_operator,
        peer_key: node.layout().roster.peer_tls.newest(),
        certificates: chain_of(&node.folder),
        disk_keys: enclave.disk_keys().iter().map(KeyReport::fingerprint).collect(),
        needs_former_disk_keys: needs_former_disk_keys(node, enclave),
        refusal,
    }
}
