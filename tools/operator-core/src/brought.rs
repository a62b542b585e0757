//! The disks that the operator brings to a redo, from machines that no longer hold the shard.
//!
//! Each passes for a disk that its node has kept, so a redo compares it like any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use pawl_core::{Epoch, Finding, Inquiry, Kept, KeptDisk, NodeId, PasswordId};

use super::Reports;

/// Of one shard.
#[derive(Clone, Default)]
pub struct Brought {
    /// By node, and by a name that no salvage has.
    disks: BTreeMap<(NodeId, Epoch), Arc<KeptDisk>>,
}

impl Brought {
    /// Takes the disk only if it is from before the last salvage that lacked this node's.
    pub fn add(&mut self, (salvage, node): (Epoch, NodeId), disk: Arc<KeptDisk>) {
        if disk.epoch() < salvage {
            self.disks.insert((node, Epoch::MAX - self.disks.len() as Epoch), disk);
        }
    }

    /// Answers from these disks, and passes other questions on to the `members`.
    pub fn beside(
        &self,
        members: Reports,
        ask: impl Fn(NodeId, Inquiry) -> Option<Finding>,
        is_revoked: impl Fn(PasswordId) -> bool,
    ) -> impl Fn(NodeId, Inquiry) -> Option<Finding> {
        move |node, inquiry| {
            if let Some(disk) = inquiry.kept().and_then(|name| self.disks.get(&(node, name))) {
                return Some(disk.answer(inquiry, &is_revoked));
            }
            let is_member = members.iter().any(|it| it.0 == node);
            match if is_member { ask(node, inquiry)? } else { Finding::Kept(Vec::new()) } {
                Finding::Kept(mut all) => {
                    let names = self.disks.range((node, 0)..=(node, Epoch::MAX));
                    all.extend(names.map(|(name, _)| Kept { salvage: name.1, is_unread: false }));
                    Some(Finding::Kept(all))
                }
                other => Some(other),
            }
        }
    }
}
