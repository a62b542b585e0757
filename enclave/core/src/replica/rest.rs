//! When a member needs no attention, so that a node with many idle shards does no work for them.

use super::{Replica, State};
use crate::{Log, NodeId, Report, Standing};

impl Replica {
    /// Whether polls and sweeps would do nothing, and its report would stay `own`, until a message or an order
    /// comes, one of the members' `reports` changes, or the log becomes backlogged or stops being so.
    pub fn is_at_rest(&self, own: &Report, reports: &[(NodeId, Report)]) -> bool {
        let contents = |it: &Report| (it.serving_period(), it.digest, it.lost, it.keeping);
        let agrees = |(_, it): &(NodeId, Report)| {
            it.serving_period().is_none() || contents(it) == contents(own)
        };
        matches!(&self.state, State::Serving(serving) if serving.is_idle())
            && self.successors.is_none()
            && !own.is_disk_behind
            && reports.iter().all(agrees)
    }

    /// Whether this member does not serve, and can do nothing until an order comes or one of its `peers` changes.
    pub fn is_waiting(&self, own: &Report, peers: &[(NodeId, Report)], log: &dyn Log) -> bool {
        // One that has yet to finish its fence reports just as one that lacks witnesses does.
        !self.wants_another_turn(log)
            && matches!(
                own.standing,
                Standing::Recovering { lacks_witnesses: true, .. }
                    | Standing::Fenced { gathered: true, .. }
            )
            && peers.iter().all(|(_, it)| it.serving_period().is_none())
    }
}
