//! Takes up new keys and certificates from the node's folder, with no restart.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use pawl_disk::SealingKeys;
use pawl_trust::folder::{CERTIFICATE, ENCLAVE, NEXT_CERTIFICATE};
use pawl_trust::{Enclave, KeyReport, NodeFolder, Roster};

use crate::state::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// `disk` is `None` in a node that is a notary only.
pub(crate) fn follow_folder(node: &Node, disk: Option<Arc<SealingKeys>>) -> ! {
    let (mut taken, mut enclave, mut refusal) = (None, Arc::clone(&node.folder.enclave), None);
    loop {
        let found = Some([ENCLAVE, CERTIFICATE, NEXT_CERTIFICATE].map(|name| {
            let file = node.folder.dir.join(name).metadata().ok()?;
            Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
        }));
        if found != taken {
            match take_up(node, disk.as_deref()) {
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
        *node.key_report.lock() = Some(report(node, &*enclave, refusal.clone()));
        thread::sleep(CHECK_INTERVAL);
    }
}

/// Takes only a folder from which the node could start, and makes it durable first: the operator goes
/// on once it is told, and the disk is sealed with what it holds.
fn take_up(node: &Node, disk: Option<&SealingKeys>) -> anyhow::Result<Arc<dyn Enclave>> {
    let later = node.folder.reopen()?;
    let keys_of = |roster: &Roster| (roster.authority, roster.peer_tls.newest());
    if keys_of(&later) != keys_of(&node.layout().roster) {
        if let Some(error) = NodeFolder::flush_keys(&later.dir).pop() {
            return Err(error).context("they cannot be flushed");
        }
        node.offer_manifest(later.manifest.signed().clone());
        node.offer_access(later.access.signed().clone());
        node.take_up_keys(&later)?;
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

fn report(node: &Node, enclave: &dyn Enclave, refusal: Option<String>) -> KeyReport {
    let (authority, log) = (enclave.authority(), node.shards.log.0.get());
    KeyReport {
        operator: authority.operator,
        next_operator: authority.next_operator,
        peer_key: node.layout().roster.peer_tls.newest(),
        has_former_disk_keys: !enclave.other_sealing_keys().is_empty(),
        needs_former_disk_keys: !node.folder.is_notary_only
            && log.is_none_or(|log| log.needs_other_keys()),
        refusal,
    }
}
