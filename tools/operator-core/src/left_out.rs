//! Which disks a salvage may do without, on a yes that was given before its report.
//!
//! Only those of nodes that show no sign of running, since the operator knew that those were off. Any other
//! disk may be the only intact one that has some write. Four old disks that agree look just like four intact ones,
//! so it makes no difference why the fifth is missing, or for how long it has been.

use pawl_core::{Membership, NodeId, Report};

use super::{Goal, Procedure, Reports};

/// The members that such a salvage may not leave out, and would.
///
/// `whole` has the members that now show all that is on their disks. `running` has each member that is known to
/// have run during the command, with the last report in which it did so, if there was one.
pub fn missing_disks(
    membership: &Membership,
    whole: Reports,
    running: &[(NodeId, Option<Report>)],
) -> Vec<NodeId> {
    let salvage = Procedure::new(membership, 0, Goal::Salvage);
    let is_missing = |&&(node, last): &&(NodeId, Option<Report>)| {
        let adds_nothing = |last| salvage.adds_nothing(node, &[whole, &[(node, last)]].concat());
        whole.iter().all(|it| it.0 != node) && !last.is_some_and(adds_nothing)
    };
    running.iter().filter(is_missing).map(|it| it.0).collect()
}
