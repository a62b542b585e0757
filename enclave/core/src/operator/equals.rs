//! Sharing out a resume among the disks that match the stop.
//!
//! A member must hear from every source that it is given, so each is given one. Any whole disk that matches
//! would do as the resume's source, and what each member ends with is checked against the stop's record.

use super::{Goal, Ledger, Procedure, Reports};
use crate::{NodeId, Report};

impl Procedure {
    /// The members that are to gather from an equal of `source`, each with that equal. An equal gathers from
    /// itself, and has at most one other member, which a write quorum can do without. So a bad link on
    /// an equal holds up nothing, and nor does one on `source` if there are equals enough.
    pub(super) fn stand_ins(
        &self,
        ledger: &Ledger,
        source: NodeId,
        members: Reports,
    ) -> Vec<(NodeId, NodeId)> {
        if self.goal != Goal::Resume || ledger.stopped.is_none() {
            return Vec::new();
        }
        let others = members.iter().copied().filter(|it| it.0 != source);
        let is_equal = |(node, report): &(NodeId, Report)| {
            self.membership.is_replica(*node)
                && ledger.proves_whole(report)
                && members.iter().any(|it| it.0 == source && it.1.has_tags_of(report))
        };
        let (mut unused, mut copiers): (Vec<_>, Vec<_>) = others.partition(is_equal);
        let mut pairs = Vec::from_iter(unused.iter().map(|it| (it.0, it.0)));
        // A rack's links fail together, so a member copies within its own if it can.
        let is_near = |one, other| self.membership.share_a_rack(one, other);
        copiers.sort_by_key(|copier| !unused.iter().any(|it| is_near(copier.0, it.0)));
        for (copier, _) in copiers {
            let has_near = is_near(copier, source) || unused.iter().any(|it| is_near(copier, it.0));
            let will_do =
                |equal| self.reaches(copier, &[equal]) && (!has_near || is_near(copier, equal));
            let rest = Vec::from_iter(members.iter().copied().filter(|it| it.0 != copier));
            if self.require_disks(&rest).is_ok()
                && let Some(place) = unused.iter().position(|it| will_do(it.0))
            {
                pairs.push((copier, unused.remove(place).0));
            }
        }
        pairs
    }
}
