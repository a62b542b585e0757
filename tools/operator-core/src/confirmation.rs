//! When the host can no longer undo a change of the users or the manifest. `docs/protocol/keys.md` has the argument.

use pawl_core::{Defence, Membership, NodeId, Report};

use crate::Ledger;

/// What two surveys have shown of one change.
pub struct Confirmations<'a> {
    pub defence: Option<Defence>,
    /// No shard has an open epoch.
    pub is_at_rest: bool,
    /// One process of the node had the change in both surveys.
    pub has_kept_it: &'a dyn Fn(NodeId) -> bool,
    /// That process has passed its cell's check. Otherwise it may be a decoy beside the one that answers clients.
    pub is_checked: &'a dyn Fn(NodeId) -> bool,
}

impl Confirmations<'_> {
    /// Whether every later request of this shard will learn of the change. `reports` are from the second survey.
    pub fn cover(
        &self,
        membership: &Membership,
        ledger: &Ledger,
        reports: &[(NodeId, Report)],
    ) -> bool {
        let is_alone = |node| self.is_at_rest || (self.is_checked)(node);
        let remembers = |it: &(_, Report)| is_alone(it.0) && it.1.remembered_epoch().is_some();
        // A check knows of no earlier generation, whose hidden processes may still serve that epoch.
        let may_be_hidden = self.defence != Some(Defence::TrustSingleCopies)
            && !ledger.is_at_rest()
            && !reports.iter().any(remembers);
        !may_be_hidden && membership.is_write_quorum(|it| (self.has_kept_it)(it) && is_alone(it))
    }
}
