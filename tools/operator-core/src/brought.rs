//! The disks that the operator brings to a redo, from machines that no longer hold the shard.
//!
//! Each passes for a disk that its node has kept, so a redo compares it like any other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use pawl_core::{Epoch, Finding, Inquiry, Kept, KeptDisk, NodeId, PasswordId};

use super::Ledger;

/// Of one shard.
#[derive(Clone, Default)]
pub struct Brought {
    /// By node, and by a name that no salvage has. Each comes with the salvages that lacked it.
    disks: BTreeMap<(NodeId, Epoch), (Arc<KeptDisk>, Vec<Epoch>)>,
}

/// When a machine was a node. Ballots and manifests' serials are dated alike.
#[derive(Clone, Debug)]
pub struct Tenure {
    pub node: NodeId,
    pub own: Range<Epoch>,
    /// That of the spare which replaced it.
    pub successors: Range<Epoch>,
}

impl Brought {
    /// Takes the disk if it has anything from before the last salvage, and says whether it has.
    pub fn add(&mut self, ledger: &Ledger, tenure: &Tenure, disk: Arc<KeptDisk>) -> bool {
        if disk.is_blank() || disk.epoch() >= ledger.past.last_salvage() {
            return false;
        }
        // A spare that came in a halt had nothing to show.
        let was_its_disk = |&salvage: &Epoch| {
            tenure.own.contains(&salvage)
                || (tenure.successors.contains(&salvage) && ledger.was_blank(salvage, tenure.node))
        };
        let salvages = ledger.past.salvages_after(0).map(|it| it.0).filter(was_its_disk);
        let name = Epoch::MAX - self.disks.len() as Epoch;
        self.disks.insert((tenure.node, name), (disk, salvages.collect()));
        true
    }

    /// Answers from these disks, and passes other questions on.
    pub fn beside(
        &self,
        ask: impl Fn(NodeId, Inquiry) -> Option<Finding>,
        is_revoked: impl Fn(PasswordId) -> bool,
    ) -> impl Fn(NodeId, Inquiry) -> Option<Finding> {
        move |node, inquiry| match inquiry.kept().and_then(|name| self.disks.get(&(node, name))) {
            Some((disk, _)) => Some(disk.answer(inquiry, &is_revoked)),
            None => ask(node, inquiry),
        }
    }

    pub(super) fn names(&self) -> impl Iterator<Item = (NodeId, Kept)> {
        self.disks.keys().map(|&(node, salvage)| (node, Kept { salvage, is_unread: false }))
    }

    /// Whether this is the disk that the node had at that salvage. `None` if it was not brought.
    pub(super) fn was_lacked_by(&self, salvage: Epoch, node: NodeId, kept: Kept) -> Option<bool> {
        Some(self.disks.get(&(node, kept.salvage))?.1.contains(&salvage))
    }
}
