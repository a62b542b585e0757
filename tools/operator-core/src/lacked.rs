//! The disks that each salvage went without, could not read in full, or found blank.
//!
//! Such a disk may have the only copy of an acknowledged write. So until the operator says that the salvage was right,
//! a redo must account for it, and no other command may destroy it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Epoch, Keep, Keeping, Kept, Membership, NodeId, serving_peers};
use serde::{Deserialize, Serialize};

use super::salvage::Salvage;
use super::{Ledger, Reports};

/// What a salvage had in place of a replica's disk.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "lowercase")]
pub(super) enum Lack {
    /// Or only a part of it.
    Unread,
    /// It may have been a spare, a bare mount point, or another node's volume.
    Blank,
}

/// By replica.
pub(super) type Lacks = BTreeMap<NodeId, Lack>;

impl Ledger {
    /// By salvage, but for those that the operator has called right. A salvage of an earlier release, or one for which
    /// the manifest had no room, has no record. Any replica that did not open its epoch then counts.
    pub fn lacked_disks(&self, is_replica: impl Fn(NodeId) -> bool) -> Vec<(Epoch, NodeId)> {
        let mut lacked = BTreeSet::new();
        for (salvage, absent) in self.past.salvages_after(self.confirmed) {
            match self.lacked.get(&salvage) {
                Some(nodes) => lacked.extend(nodes.keys().map(|&it| (salvage, it))),
                None => lacked
                    .extend(absent.iter().map(|&it| (salvage, it)).filter(|it| is_replica(it.1))),
            }
        }
        Vec::from_iter(lacked)
    }

    pub(super) fn was_blank(&self, salvage: Epoch, node: NodeId) -> bool {
        self.lacked.get(&salvage).and_then(|it| it.get(&node)) == Some(&Lack::Blank)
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

    pub fn keeping(&self) -> Keeping {
        Keeping { salvage: self.past.last_salvage(), confirmed: self.confirmed }
    }

    /// Gives a record to the salvages that have none, before a move makes the membership a poor guide. Files that are
    /// unread now may have been so in the last.
    pub(super) fn complete_lacked(&mut self, membership: &Membership, reports: Reports) {
        let mut guessed = self.lacked_disks(|it| membership.is_replica(it));
        if let Some((last, _)) = self.past.salvages_after(self.confirmed).last() {
            let unread = reports.iter().filter(|it| it.1.has_unread_files || it.1.has_kept_unread);
            guessed.extend(unread.map(|it| (last, it.0)));
        }
        guessed.retain(|it| !self.lacked.contains_key(&it.0));
        for (salvage, node) in guessed {
            self.lacked.entry(salvage).or_default().insert(node, Lack::Unread);
        }
    }

    pub(super) fn record_lacked(
        &mut self,
        epoch: Epoch,
        salvage: &Salvage,
        membership: &Membership,
    ) {
        // The log of epochs says as much of a salvage from which no node was absent.
        let absent = BTreeMap::from_iter(self.past.salvages_after(self.confirmed));
        let had_all = |salvage| absent.get(salvage).is_none_or(|it| it.is_empty());
        let needless = self.lacked.iter().filter(|it| it.1.is_empty() && had_all(it.0));
        for salvage in Vec::from_iter(needless.map(|it| *it.0)) {
            self.lacked.remove(&salvage);
        }
        let lack = |&node: &NodeId| match salvage.read_whole.contains(&node) {
            true => (!salvage.epochs.contains_key(&node)).then_some((node, Lack::Blank)),
            false => Some((node, Lack::Unread)),
        };
        let replicas = membership.members().iter().filter(|&&it| membership.is_replica(it));
        self.lacked.insert(epoch, replicas.filter_map(lack).collect());
    }
}
