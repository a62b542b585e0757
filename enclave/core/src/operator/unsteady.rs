//! Doing without a member that answers the operator, but takes no fence or does not stay up.
//!
//! Every member of an attempt must be fenced at one instant, so one such member would spoil each attempt while
//! the rest stayed fenced. To leave it out is safe, since the operator might as well have failed to reach it.
//! A salvage does not, since it must read every disk that it has shown.

use super::{Goal, Ledger, Procedure, Reports};
use crate::{NodeId, Report};

impl Procedure {
    /// Later attempts include these nodes only if they cannot do without them. So a wrong list is safe.
    pub fn note_unsteady(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let counts = |node: &NodeId| self.goal != Goal::Salvage && self.membership.contains(*node);
        let nodes = Vec::from_iter(nodes.into_iter().filter(counts));
        self.unsteady.extend(nodes);
    }

    pub(super) fn without_unsteady(
        &self,
        ledger: &Ledger,
        mut members: Vec<(NodeId, Report)>,
    ) -> Vec<(NodeId, Report)> {
        for &node in &self.unsteady {
            let rest = Vec::from_iter(members.iter().copied().filter(|it| it.0 != node));
            if self.can_do_with(ledger, &rest) {
                members = rest;
            }
        }
        members
    }

    pub(super) fn can_do_with(&self, ledger: &Ledger, members: Reports) -> bool {
        self.sources_if_quorate(ledger, members).is_some_and(|it| self.can_gather(&it, members))
    }
}
