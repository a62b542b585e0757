//! Choosing the members of an attempt when some of them cannot reach one another.
//!
//! Each member copies from every source, so one source that is cut off would hold up all the rest. To
//! leave it out is safe, since the operator might as well have failed to reach it.

use super::{Goal, Ledger, Procedure, Reports};
use crate::{NodeId, Report};

impl Procedure {
    /// Names the pairs of which the first node cannot call the second, for the steps from now on. This
    /// only decides whom to leave out, so a wrong list is safe.
    pub fn set_broken_links(&mut self, links: impl IntoIterator<Item = (NodeId, NodeId)>) {
        let is_ours = |&(from, to): &(NodeId, NodeId)| {
            self.membership.contains(from) && self.membership.contains(to)
        };
        self.broken_links = links.into_iter().filter(is_ours).collect();
    }

    /// Those who must be left out for a write quorum to gather, the worst connected first. `None` if
    /// the rest would then be too few, or would lack the sources.
    pub fn cut_off(&self, ledger: &Ledger, reports: Reports) -> Option<Vec<NodeId>> {
        if self.broken_links.is_empty() {
            return Some(Vec::new());
        }
        let (mut rest, mut left_out) = (reports.to_vec(), Vec::new());
        loop {
            match self.sources_if_quorate(ledger, &rest) {
                Some(sources) if self.can_gather(&sources, &rest) => return Some(left_out),
                Some(_) => {}
                // Links are not what stands in the way.
                None => return Some(left_out),
            }
            let without = |node| Vec::from_iter(rest.iter().copied().filter(|it| it.0 != node));
            let is_here = |node| rest.iter().any(|it| it.0 == node);
            let breaks = |&node: &NodeId| {
                let among_rest =
                    self.broken_links.iter().filter(|it| is_here(it.0) && is_here(it.1));
                among_rest.filter(|&&(from, to)| from == node || to == node).count()
            };
            let is_spare = |node: &NodeId| {
                breaks(node) > 0 && self.sources_if_quorate(ledger, &without(*node)).is_some()
            };
            let worst = rest.iter().map(|it| it.0).filter(is_spare).max_by_key(breaks)?;
            rest = without(worst);
            left_out.push(worst);
        }
    }

    /// A salvage has the members that the operator was shown, so it leaves nobody out by itself.
    pub(super) fn connected(
        &self,
        ledger: &Ledger,
        reports: Reports,
    ) -> Option<Vec<(NodeId, Report)>> {
        let has_choice = self.goal != Goal::Salvage;
        let left_out = if has_choice { self.cut_off(ledger, reports)? } else { Vec::new() };
        Some(reports.iter().copied().filter(|(node, _)| !left_out.contains(node)).collect())
    }

    fn sources_if_quorate(&self, ledger: &Ledger, reports: Reports) -> Option<Vec<NodeId>> {
        self.require_disks(reports).and_then(|()| self.sources(self.goal, ledger, reports)).ok()
    }

    fn can_gather(&self, sources: &[NodeId], members: Reports) -> bool {
        let is_cut =
            |node| sources.iter().any(|&source| self.broken_links.contains(&(node, source)));
        let able = Vec::from_iter(members.iter().copied().filter(|(node, _)| !is_cut(*node)));
        self.require_disks(&able).is_ok()
    }
}
