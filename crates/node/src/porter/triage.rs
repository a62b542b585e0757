//! Which recoveries a shard is waiting for.
//!
//! After a rack event three replicas recover, but the shard writes again once two have. If each
//! node leaves till last the shards for which it is the third, all write a third sooner.

use std::hash::{DefaultHasher, Hash, Hasher};

use pawl_core::{NodeId, Quorums, Report, ShardId, Standing, serving_peers};

/// Whether the shard can reach a write quorum without `me`, from replicas that serve or that are
/// ahead of `me` in an order which all nodes compute alike.
pub(super) fn can_wait(
    quorums: Quorums,
    shard: ShardId,
    me: NodeId,
    reports: &[(NodeId, Report)],
) -> bool {
    let place = |node: NodeId| {
        let mut hasher = DefaultHasher::new();
        (shard, node).hash(&mut hasher);
        hasher.finish()
    };
    let is_ahead = |(node, report): &&(NodeId, Report)| {
        matches!(report.standing, Standing::Recovering { .. }) && place(*node) < place(me)
    };
    serving_peers(reports).1.len() + reports.iter().filter(is_ahead).count() >= quorums.write()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_three_that_recover_each_shard_can_wait_for_one() {
        let mut deferred = [0; 3];
        for shard in 0..300 {
            let report = |node| {
                let standing = match node {
                    0..3 => Standing::Recovering { percent: 0, lacks_witnesses: false },
                    _ => Standing::Serving { epoch: 1, writable: true },
                };
                let usage = Default::default();
                (
                    node,
                    Report { shard, incarnation: 0, standing, digest: 0, usage, highest_epoch: 0 },
                )
            };
            let reports: Vec<_> = (0..5).map(report).collect();
            let waits =
                |&node: &NodeId| can_wait(Quorums::new(5, 4).unwrap(), shard, node, &reports);
            let waiting: Vec<_> = (0..3).filter(waits).collect();
            assert_eq!(waiting.len(), 1);
            deferred[usize::from(waiting[0])] += 1;
        }
        assert!(deferred.iter().all(|&count| count > 70), "{deferred:?}");
    }
}
