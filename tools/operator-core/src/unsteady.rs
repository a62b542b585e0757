//! Doing without a member that answers the operator, but takes no fence or does not stay up.
//!
//! Every member of an attempt must be fenced at one instant, so one such member would spoil each attempt while
//! the rest stayed fenced. To leave it out is safe, since the operator might as well have failed to reach it.
//! A salvage does so only if the union stays the same, since that disk may have the last copy of a write.

use pawl_core::{NodeId, Report};

use super::{Goal, Ledger, Procedure, Reports};

impl Procedure {
    /// Later attempts include these nodes only if they cannot do without them. So a wrong list is safe.
    /// A salvage goes only by what its attempts meet, since after a power cut no node is admitted.
    pub fn note_unsteady(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        if self.goal != Goal::Salvage {
            self.add_unsteady(nodes);
        }
    }

    /// Ends an attempt, of whose `members` only the `rest` are still of use. It has not vouched, so another may follow.
    pub(super) fn give_up(&mut self, members: impl Iterator<Item = NodeId>, rest: Reports) {
        self.add_unsteady(members.filter(|&node| rest.iter().all(|it| it.0 != node)));
        self.spent = false;
    }

    fn add_unsteady(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes.into_iter().filter(|&it| self.membership.contains(it)) {
            self.unsteady.retain(|&it| it != node);
            self.unsteady.push(node);
        }
    }

    /// The latest to be noted goes first. One that was noted earlier may have restarted only once.
    pub(super) fn without_unsteady(
        &self,
        ledger: &Ledger,
        mut members: Vec<(NodeId, Report)>,
    ) -> Vec<(NodeId, Report)> {
        for &node in self.unsteady.iter().rev() {
            let rest = Vec::from_iter(members.iter().copied().filter(|it| it.0 != node));
            if self.can_do_with(ledger, &rest) {
                members = rest;
            }
        }
        members
    }

    pub(super) fn can_do_with(&self, ledger: &Ledger, members: Reports) -> bool {
        self.sources_if_quorate(ledger, members).is_some_and(|it| self.can_gather(&it, members))
            && self.have_all_that_was_shown(members)
    }

    fn have_all_that_was_shown(&self, members: Reports) -> bool {
        let (kept, gone): (Vec<(NodeId, Report)>, Vec<_>) = self
            .shown
            .iter()
            .partition(|shown| members.iter().any(|it| it.0 == shown.0 && self.was_shown(it)));
        gone.iter().all(|it| self.adds_nothing(it.0, &[&kept[..], &[*it]].concat()))
    }

    /// A member that has restarted since may have another disk, and counts again only once it has recovered.
    pub(super) fn was_shown(&self, (node, report): &(NodeId, Report)) -> bool {
        report.standing.serving_epoch().is_some()
            || self.shown.iter().any(|it| it.0 == *node && it.1.incarnation == report.incarnation)
    }
}
