//! Doing without a source that has fallen behind the others.
//!
//! Every member lists each bucket in which such a *laggard* differs, all through its one link. If that
//! takes long, the command begins again, and leaves it out if the others are a write quorum that agree.
//! They keep what they have copied from one another, so writes that the first fence caught under way no
//! longer set them apart.
//!
//! That is safe, since the operator might as well have failed to reach the laggard. It is given no order
//! to gather, so it still remembers what it did. A salvage has none, since it must read every disk.

use pawl_core::{NodeId, Report};

use super::{Goal, Ledger, Procedure, Reports};

impl Procedure {
    /// Sources that agree are copied only once, so a gathering from those is best left to run.
    pub(super) fn may_have_laggards(&self, sources: &[NodeId], members: Reports) -> bool {
        let mut sources = members.iter().filter(|it| sources.contains(&it.0)).map(|it| &it.1);
        let first = sources.next();
        self.goal != Goal::Salvage
            && first.is_some_and(|first| sources.any(|it| !it.has_tags_of(first)))
    }

    /// All but the sources that differ from a write quorum. `None` if the rest could not gather by themselves.
    pub(super) fn without_laggards(
        &self,
        ledger: &Ledger,
        members: Reports,
    ) -> Option<Vec<(NodeId, Report)>> {
        let sources = self.sources(ledger, members).ok()?.nodes;
        let (_, usual) =
            members.iter().find(|it| sources.contains(&it.0) && self.is_usual(it, members))?;
        let stays = |(node, report): &(NodeId, Report)| {
            !sources.contains(node) || report.has_tags_of(usual)
        };
        let rest = Vec::from_iter(members.iter().copied().filter(stays));
        self.can_do_with(ledger, &rest).then_some(rest)
    }

    /// Whether enough of this member's kind hold what it holds for a write quorum. Otherwise the command
    /// would depend on one that has yet to copy, and that may be the slow one.
    fn is_usual(&self, (one, own): &(NodeId, Report), members: Reports) -> bool {
        let agrees = |(node, report): &(NodeId, Report)| {
            self.membership.is_notary(*node) != self.membership.is_notary(*one)
                || report.has_tags_of(own)
        };
        self.require_disks(&Vec::from_iter(members.iter().copied().filter(agrees))).is_ok()
    }
}
