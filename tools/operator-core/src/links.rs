//! Choosing the members of an attempt when some of them cannot reach one another.
//!
//! Each member copies from every source, so one source that is cut off would hold up all the rest. To
//! leave it out is safe, since the operator might as well have failed to reach it. That does not hold for a
//! salvage, whose assumption is about the disks. It does without a member only if the union is the same.
//!
//! A link may pass heartbeats and lose large packets. So one also counts as broken if a member's pages do not arrive by it.

use pawl_core::{NodeId, Report, Standing};

use super::{Attempt, Goal, Ledger, Procedure, Reports, Sources};

impl Procedure {
    /// Names the pairs of which the first node cannot call the second, for the steps from now on. This
    /// only decides whom to leave out, so a wrong list is safe.
    pub fn set_broken_links(&mut self, links: impl IntoIterator<Item = (NodeId, NodeId)>) {
        let is_ours = |&(from, to): &(NodeId, NodeId)| {
            self.membership.contains(from) && self.membership.contains(to)
        };
        self.broken_links = links.into_iter().filter(is_ours).collect();
    }

    /// A salvage makes no second attempt, so it does best to keep asking.
    pub(super) fn note_lost_pages(&mut self, attempt: &Attempt, members: Reports) {
        self.lossy_links.truncate(attempt.earlier_losses);
        if self.goal != Goal::Salvage && attempt.sources.is_some() {
            let lost = members.iter().filter_map(|(node, it)| Some((*node, it.lost_page_from?)));
            self.lossy_links.extend(lost);
        }
    }

    /// If too few would be left without the ends of the lossy links, they all stay, and those links are tried again.
    pub(super) fn pass_over_a_lossy_source(&mut self, ledger: &Ledger, reports: Reports) {
        if self.cut_off(ledger, reports).is_none() {
            self.passed_over = self.source_to_pass_over(ledger, reports).or(self.passed_over);
            self.lossy_links.clear();
        }
    }

    /// Any read quorum of those that remember holds every complete write.
    pub(super) fn without_passed_over(&self, intact: Vec<NodeId>) -> Vec<NodeId> {
        let rest =
            Vec::from_iter(intact.iter().copied().filter(|&it| Some(it) != self.passed_over));
        if self.membership.is_read_quorum(|node| rest.contains(&node)) { rest } else { intact }
    }

    /// A replica that gathers and is no source forgets its epoch, as in a restart. So a command does this to only one.
    fn source_to_pass_over(&self, ledger: &Ledger, reports: Reports) -> Option<NodeId> {
        let ends = self.lossy_links.iter().map(|it| it.1).filter(|_| self.passed_over.is_none());
        let worst = ends.clone().max_by_key(|&end| ends.clone().filter(|&it| it == end).count())?;
        let trial = Procedure { passed_over: Some(worst), ..self.clone() };
        (!trial.sources(ledger, reports).ok()?.nodes.contains(&worst)).then_some(worst)
    }

    fn cuts(&self) -> impl Iterator<Item = &(NodeId, NodeId)> {
        self.broken_links.iter().chain(&self.lossy_links)
    }

    /// Those who must be left out for a write quorum to gather, the worst connected first. `None` if
    /// the rest would then be too few, or would lack the sources.
    pub fn cut_off(&self, ledger: &Ledger, reports: Reports) -> Option<Vec<NodeId>> {
        if self.cuts().next().is_none() {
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
                let among_rest = self.cuts().filter(|it| is_here(it.0) && is_here(it.1));
                among_rest.filter(|&&(from, to)| from == node || to == node).count()
            };
            let is_spare = |node: &NodeId| {
                breaks(node) > 0
                    && (self.goal != Goal::Salvage || self.adds_nothing(*node, &rest))
                    && self.sources_if_quorate(ledger, &without(*node)).is_some()
            };
            let worst = rest.iter().map(|it| it.0).filter(is_spare).max_by_key(breaks)?;
            rest = without(worst);
            left_out.push(worst);
        }
    }

    pub(super) fn connected(
        &self,
        ledger: &Ledger,
        reports: Reports,
    ) -> Option<Vec<(NodeId, Report)>> {
        let left_out = self.cut_off(ledger, reports)?;
        Some(reports.iter().copied().filter(|(node, _)| !left_out.contains(node)).collect())
    }

    /// Whether these members of an attempt cannot gather, and it is better given up. A salvage makes no
    /// second attempt, so it need not ask whether one would do better.
    pub(super) fn is_held_up(&self, ledger: &Ledger, attempt: &Attempt, members: Reports) -> bool {
        let Some(left_out) = self.cut_off(ledger, members) else {
            return self.goal == Goal::Salvage
                || self.source_to_pass_over(ledger, members).is_some();
        };
        // A resume may need nobody left out, but only other sources than it has named.
        let can_copy = |&(node, _): &(NodeId, Report)| {
            attempt.sources.as_ref().is_none_or(|sources| self.reaches(node, sources))
        };
        let able = Vec::from_iter(members.iter().copied().filter(can_copy));
        let has_cut_source = self.require_disks(&able).is_err();
        !left_out.is_empty() || (has_cut_source && self.require_disks(members).is_ok())
    }

    fn reaches(&self, node: NodeId, sources: &Sources) -> bool {
        let is_linked = |&source: &NodeId| !self.cuts().any(|&it| it == (node, source));
        let mut nodes = sources.nodes.iter();
        if sources.any_will_do { nodes.any(is_linked) } else { nodes.all(is_linked) }
    }

    /// Whether this member holds nothing, or just what a replica among the others holds. A digest does
    /// not show values, so that replica must lack none. An empty disk may still be the only one to show a delete.
    pub fn adds_nothing(&self, node: NodeId, reports: Reports) -> bool {
        let is_matched = |own: &Report| {
            let mut others = reports.iter().filter(|it| it.0 != node);
            others.any(|&(other, it)| {
                self.membership.is_replica(other) && it.has_tags_of(own) && it.lost == 0
            })
        };
        let mut own = reports.iter().filter(|it| it.0 == node).map(|it| &it.1);
        own.all(|own| {
            let is_as_late =
                |it: &(NodeId, Report)| it.0 != node && it.1.disk_epoch >= own.disk_epoch;
            let is_blank = own.usage.registers == 0 && own.horizon_epoch == 0;
            shows_all(own) && reports.iter().any(is_as_late) && (is_blank || is_matched(own))
        })
    }

    pub(super) fn sources_if_quorate(&self, ledger: &Ledger, reports: Reports) -> Option<Sources> {
        self.require_disks(reports).and_then(|()| self.sources(ledger, reports)).ok()
    }

    pub(super) fn can_gather(&self, sources: &Sources, members: Reports) -> bool {
        let able = Vec::from_iter(members.iter().copied().filter(|it| self.reaches(it.0, sources)));
        self.require_disks(&able).is_ok()
    }
}

/// A member that is part of the way through a recovery has records on its disk that its report lacks.
/// So does one with files that no salvage has read.
pub(super) fn shows_all(report: &Report) -> bool {
    !report.has_kept_unread
        && !matches!(report.standing, Standing::Loading | Standing::Recovering { percent: 1.., .. })
}
