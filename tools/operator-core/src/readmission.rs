//! Letting in new lives when too few members have stayed up to admit them.
//!
//! Admission guards against a member's other lives. The operator's word that none is running stands in
//! for that, but only for those that exist now. A life that is admitted later must still hear of this
//! one, so a read quorum has to have enrolled it first: any later admitters meet that quorum. Those
//! enrollers may restart and be readmitted in their turn, so the ledger remembers for them. And the new life
//! must show that none of them was replaced in that way before the ledger had it.

use pawl_core::{
    Action, Membership, NodeId, Order, Report, ShardId, Standing, awaiting_readmission,
};

use super::{Ledger, Obstacle, Reports};

/// Fails if waiting is of no use, once no order is left to send.
pub(super) fn check(
    membership: &Membership,
    alone: &[NodeId],
    failing: &[NodeId],
    reports: Reports,
) -> Result<(), Obstacle> {
    let waits =
        |it: &(NodeId, Report)| alone.contains(&it.0) && it.1.standing.serving_epoch().is_none();
    let are_all_in = !alone.is_empty() && !reports.iter().any(waits);
    if !awaiting_readmission(membership, reports, failing).is_empty() {
        Err(Obstacle::NotAdmitted)
    } else if are_all_in
        && !membership.is_write_quorum(|node| reports.iter().any(|it| it.0 == node))
    {
        Err(Obstacle::NoWriteQuorum)
    } else {
        Ok(())
    }
}

/// For those of `alone` that wait. No other life of theirs may be running.
pub(super) fn orders(
    ledger: &mut Ledger,
    shard: ShardId,
    alone: &[NodeId],
    reports: Reports,
) -> Vec<(NodeId, Order)> {
    let mut chosen = Vec::new();
    for &(node, report) in reports.iter().filter(|(node, _)| alone.contains(node)) {
        if let Standing::Unadmitted { life, roll } = report.standing {
            ledger.readmitted.enrol(node, life);
            chosen.push((node, report.incarnation, life.epoch, roll));
        }
    }
    let order = |(node, incarnation, ballot, reported)| {
        let action = Action::Readmit { readmitted: ledger.readmitted.clone(), reported };
        (node, Order { shard, incarnation, ballot, action })
    };
    chosen.into_iter().map(order).collect()
}
