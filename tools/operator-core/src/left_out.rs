//! Which disks a salvage may do without, on a yes that was given before its report.
//!
//! Only those of nodes that show no sign of running, since the operator knew that those were off. Any other
//! disk may be the only intact one that has some write. Four old disks that agree look just like four intact ones,
//! so it makes no difference why the fifth is missing, or for how long it has been.

use pawl_core::{DiskProgress, Membership, NodeId, Report};

use super::{Goal, Procedure, Reports};

/// The members that such a salvage may not leave out, and would.
///
/// `whole` has the members that now show all that is on their disks. `running` has each member that is known to
/// have run during the command, with the best whole disk that it showed before it last restarted or went away.
pub fn missing_disks(
    membership: &Membership,
    whole: Reports,
    running: &[(NodeId, Option<Report>)],
) -> Vec<NodeId> {
    let salvage = Procedure::new(membership, 0, Goal::Salvage);
    let is_missing = |&&(node, seen): &&(NodeId, Option<Report>)| {
        let (own, others): (Vec<(NodeId, Report)>, Vec<_>) =
            whole.iter().partition(|it| it.0 == node);
        // A notary has no disk, so what it has forgotten in a restart is gone.
        let has_fallen =
            |now| seen.is_some_and(|it| membership.is_replica(node) && is_behind(now, &it));
        let is_shown = own.iter().any(|it| !has_fallen(&it.1));
        let adds_nothing = |seen: Report| {
            !seen.has_kept && salvage.adds_nothing(node, &[&others[..], &[(node, seen)]].concat())
        };
        !is_shown && !seen.is_some_and(adds_nothing)
    };
    running.iter().filter(is_missing).map(|it| it.0).collect()
}

/// Whether a member's disk may lack something that it was `seen` to have. A disk that is damaged, or of a release
/// that recorded no progress, can be compared only by what it holds.
pub fn is_behind(now: &Report, seen: &Report) -> bool {
    let age = |it: &Report| (it.disk_epoch, it.disk_progress);
    let is_dated = seen.disk_epoch > 0 && seen.disk_progress != DiskProgress::default();
    let has_gone_on =
        if is_dated { age(now) >= age(seen) } else { now.standing.serving_epoch().is_some() };
    let is_same = now.has_tags_of(seen) && now.lost <= seen.lost;
    !(has_gone_on || is_same) || (seen.has_kept && !now.has_kept)
}
