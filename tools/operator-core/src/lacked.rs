//! The disks that each salvage went without, or could not read in full.
//!
//! Such a disk may have the only copy of an acknowledged write. So until the operator says that the salvage was right,
//! a redo must account for it, and no other command may destroy it.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{Epoch, Keep, Keeping, Kept, Membership, NodeId, serving_peers};

use super::{Ledger, Reports};

impl Ledger {
    /// By salvage, but for those that the operator has called right. A salvage of an earlier release, or one for which
    /// the manifest had no room, has no record. Any replica that did not open its epoch then counts.
    pub fn lacked_disks(&self, is_replica: impl Fn(NodeId) -> bool) -> Vec<(Epoch, NodeId)> {
        let mut lacked = BTreeSet::new();
        for (salvage, absent) in self.past.salvages_after(self.confirmed) {
            match self.lacked.get(&salvage) {
                Some(nodes) => lacked.extend(nodes.iter().map(|&it| (salvage, it))),
                None => lacked
                    .extend(absent.iter().map(|&it| (salvage, it)).filter(|it| is_replica(it.1))),
            }
        }
        Vec::from_iter(lacked)
    }

    /// The last of those salvages that lacked this node's disk.
    pub fn last_to_lack(&self, node: NodeId, membership: &Membership) -> Option<Epoch> {
        let lacked = self.lacked_disks(|it| membership.is_replica(it));
        Some(lacked.into_iter().rfind(|it| it.1 == node)?.0)
    }

    /// The replicas of a serving shard that keep a disk for a redo, or will once they are back.
    pub fn keepers(&self, membership: &Membership, reports: Reports) -> Vec<NodeId> {
        // The operator may have spoken from another copy of the folder.
        let keeping = reports.iter().map(|it| it.1.keeping).fold(self.keeping(), Keeping::merged);
        let is_wanted = |salvage| !keeping.discards(Kept { salvage, is_unread: false });
        let last = self.unvouched.iter().copied().fold(keeping.salvage, Epoch::max);
        let kept = reports.iter().filter(|it| it.1.has_kept && is_wanted(last)).map(|it| it.0);
        let serving = serving_peers(reports).1;
        let away = self.lacked_disks(|it| membership.is_replica(it)).into_iter().filter(|it| {
            is_wanted(it.0) && membership.is_replica(it.1) && !serving.contains(&it.1)
        });
        Vec::from_iter(BTreeSet::from_iter(kept.chain(away.map(|it| it.1))))
    }

    /// The operator says that the salvages up to this ballot were right.
    pub fn confirm(&mut self, ballot: Epoch) {
        self.confirmed = self.confirmed.max(ballot);
        self.lacked.retain(|&salvage, _| salvage > ballot);
    }

    /// For any command but a salvage. A disk that matches the stop loses nothing, but a redo may ask to see it.
    pub(super) fn keep_of(&self, member: NodeId, reports: Reports) -> Keep {
        let matches_stop = reports.iter().any(|it| it.0 == member && self.matches_stop(&it.1));
        if matches_stop && self.lacked_disks(|_| true).iter().all(|it| it.1 != member) {
            return Keep::Never;
        }
        Keep::IfWanted(self.keeping())
    }

    pub(super) fn keeping(&self) -> Keeping {
        Keeping { salvage: self.past.last_salvage(), confirmed: self.confirmed }
    }

    pub(super) fn record_lacked(&mut self, salvage: Epoch, nodes: BTreeSet<NodeId>) {
        // The log of epochs says as much of a salvage from which no node was absent.
        let absent = BTreeMap::from_iter(self.past.salvages_after(self.confirmed));
        let had_all = |salvage| absent.get(salvage).is_none_or(|it| it.is_empty());
        let needless = self.lacked.iter().filter(|it| it.1.is_empty() && had_all(it.0));
        for salvage in Vec::from_iter(needless.map(|it| *it.0)) {
            self.lacked.remove(&salvage);
        }
        self.lacked.insert(salvage, nodes);
    }
}
