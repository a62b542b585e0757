//! Sharing out a resume among the disks that match the stop.
//!
//! Any whole disk that matches would do as the resume's source, and what each member ends with is checked against
//! the stop's record. So a member that has to copy is given them all, and no one link can hold it up.

use pawl_core::NodeId;

use super::{Ledger, Procedure, Reports};

/// Whose state the members are to gather.
#[derive(Clone, Debug, Hash)]
pub(super) struct Sources {
    pub nodes: Vec<NodeId>,
    /// Otherwise a member must hear from them all.
    pub any_will_do: bool,
}

impl Sources {
    pub fn all_of(nodes: Vec<NodeId>) -> Sources {
        Sources { nodes, any_will_do: false }
    }
}

impl Procedure {
    /// In the order in which this member is to ask them.
    pub(super) fn sources_for(&self, member: NodeId, sources: &Sources) -> Vec<NodeId> {
        let mut nodes = sources.nodes.clone();
        if sources.any_will_do && nodes.contains(&member) {
            nodes = vec![member];
        } else if sources.any_will_do {
            nodes
                .rotate_left((usize::from(member) + usize::from(self.shard)) % sources.nodes.len());
            // A rack's links fail together, so a member begins within its own if it can.
            nodes.sort_by_key(|&it| !self.membership.share_a_rack(member, it));
        }
        nodes
    }

    /// `None` if no replica matches the stop.
    pub(super) fn matching_disks(&self, ledger: &Ledger, reports: Reports) -> Option<Sources> {
        let replicas = reports.iter().filter(|it| self.membership.is_replica(it.0));
        let any_will_do = replicas.clone().any(|it| ledger.proves_whole(&it.1));
        let counts = if any_will_do { Ledger::proves_whole } else { Ledger::matches_stop };
        let nodes = Vec::from_iter(replicas.filter(|it| counts(ledger, &it.1)).map(|it| it.0));
        (!nodes.is_empty()).then_some(Sources { nodes, any_will_do })
    }
}
