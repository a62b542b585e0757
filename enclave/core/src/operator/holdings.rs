//! Who may have the last copy of a value, for a command that is about to drop some members' copies.
//!
//! A replica that lacks no value may simply never have heard of a write. But any read quorum includes
//! a holder of each complete write, which has either its value or its bare tag. So a register is safe
//! once the replicas that stay, and do not list it as lost, are a read quorum. Until then, a member may
//! go only if it has shown that it lacks the value too.

use std::collections::{BTreeMap, BTreeSet};

use super::Reports;
use crate::{Key, Membership, NodeId, serving_peers};

/// What a shard's members have shown that they lack.
pub struct Holdings {
    membership: Membership,
    /// For each serving member of either side, the registers of which it has only the bare tag. A notary
    /// that reports none is left out, since one of release 0.2 reports none whatever it lacks.
    lacking: BTreeMap<NodeId, BTreeSet<Key>>,
    /// The notaries that serve and keep no value at all.
    empty_notaries: Vec<NodeId>,
}

impl Holdings {
    /// `lost_keys` asks one member for its list, and gives `None` if there is no answer.
    pub fn of(
        membership: &Membership,
        reports: Reports,
        mut lost_keys: impl FnMut(NodeId) -> Option<Vec<Key>>,
    ) -> Holdings {
        let (_, serving) = serving_peers(reports);
        let (mut lacking, mut empty_notaries) = (BTreeMap::new(), Vec::new());
        for &(node, report) in reports.iter().filter(|(node, _)| serving.contains(node)) {
            if membership.is_notary(node) && report.lost == 0 {
                // Under another membership it may be a replica, which counts no value as kept.
                let is_empty = report.kept_values == 0 && report.membership == membership.number();
                empty_notaries.extend(is_empty.then_some(node));
            } else if let Some(keys) =
                if report.lost == 0 { Some(Vec::new()) } else { lost_keys(node) }
            {
                lacking.insert(node, BTreeSet::from_iter(keys));
            }
        }
        Holdings { membership: membership.clone(), lacking, empty_notaries }
    }

    /// Those of `leavers` that may have a value which the other members lack.
    pub fn needed_among(&self, leavers: &[NodeId]) -> Vec<NodeId> {
        let stays = |node| self.lacking.contains_key(&node) && !leavers.contains(&node);
        let is_safe = |key: &Key| {
            self.membership.is_read_quorum(|node| stays(node) && !self.lacks(node, key))
        };
        let is_known = self.membership.is_read_quorum(stays);
        let missing = Vec::from_iter(self.lacked_by_some().into_iter().filter(|key| !is_safe(key)));
        let is_spare = |&node: &NodeId| {
            let lacks_all = || missing.iter().all(|key| self.lacks(node, key));
            is_known && (self.empty_notaries.contains(&node) || lacks_all())
        };
        leavers.iter().copied().filter(|node| !is_spare(node)).collect()
    }

    /// Whether no member has answered.
    pub fn is_empty(&self) -> bool {
        self.lacking.is_empty()
    }

    /// Whether every member has shown what it lacks, so that none has a value to bring.
    pub fn is_complete(&self) -> bool {
        let has_shown = |it| self.lacking.contains_key(it) || self.empty_notaries.contains(it);
        self.membership.members().iter().all(has_shown)
    }

    pub fn lacked_by_some(&self) -> BTreeSet<&Key> {
        self.lacking.values().flatten().collect()
    }

    /// By all the members that have answered.
    pub fn lacked_by_all(&self) -> BTreeSet<&Key> {
        let mut keys = self.lacked_by_some();
        keys.retain(|key| self.lacking.values().all(|lacked| lacked.contains(key)));
        keys
    }

    fn lacks(&self, node: NodeId, key: &Key) -> bool {
        self.lacking.get(&node).is_some_and(|keys| keys.contains(key))
    }
}
