//! Which of this node's replicas to rebuild now.
//!
//! After a rack event three replicas of a shard recover, but it writes again once two have. If each
//! node holds back the shards for which it is the third, there is a third less to copy until then.
//! Putting them last in the queue is not enough: many are copied at once, and all end together.

use std::hash::{DefaultHasher, Hash, Hasher};

use pawl_core::{NodeId, Quorums, Report, ShardId, Standing, serving_peers};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Need {
    /// The shard takes no writes until this replica serves.
    Awaited,
    /// It serves already, or will once the replicas ahead of this one do.
    Spare,
    /// Loading, fenced or short of witnesses: it neither holds others back nor is held back.
    Other,
}

impl Need {
    /// `reports` are one shard's, this node's among them.
    pub fn of(quorums: Quorums, me: NodeId, reports: &[(NodeId, Report)]) -> Need {
        let copying = || reports.iter().filter(|(_, report)| is_copying(report));
        let Some((_, own)) = copying().find(|&&(node, _)| node == me) else { return Need::Other };
        let ahead = copying().filter(|&&(node, _)| place(own.shard, node) < place(own.shard, me));
        match serving_peers(reports).1.len() {
            serving if serving < quorums.witnesses() => Need::Other,
            serving if serving + ahead.count() < quorums.write() => Need::Awaited,
            _ => Need::Spare,
        }
    }
}

pub(super) fn agenda(needs: &[(ShardId, Need)]) -> Vec<ShardId> {
    let is_any_awaited = needs.iter().any(|&(_, need)| need == Need::Awaited);
    let is_due = |need| need != Need::Spare || !is_any_awaited;
    needs.iter().filter(|&&(_, need)| is_due(need)).map(|&(shard, _)| shard).collect()
}

fn is_copying(report: &Report) -> bool {
    matches!(report.standing, Standing::Recovering { lacks_witnesses: false, .. })
}

/// An order that all nodes compute alike, and that puts each last equally often.
fn place(shard: ShardId, node: NodeId) -> u64 {
    let mut hasher = DefaultHasher::new();
    (shard, node).hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of the first `recovering` nodes makes of the shard. The last `down` are missing.
    fn needs(shard: ShardId, recovering: NodeId, down: NodeId) -> Vec<Need> {
        let report = |node| {
            let standing = if node < recovering {
                Standing::Recovering { percent: 0, lacks_witnesses: false }
            } else {
                Standing::Serving { epoch: 1, writable: true }
            };
            let usage = Default::default();
            (node, Report { shard, incarnation: 0, standing, digest: 0, usage, highest_epoch: 0 })
        };
        let reports: Vec<_> = (0..5 - down).map(report).collect();
        (0..recovering).map(|me| Need::of(Quorums::new(5, 4).unwrap(), me, &reports)).collect()
    }

    #[test]
    fn of_three_that_recover_one_is_spare_and_each_takes_its_turn() {
        let mut spared = [0; 3];
        for needs in (0..300).map(|shard| needs(shard, 3, 0)) {
            assert_eq!(needs.iter().filter(|&&need| need == Need::Awaited).count(), 2);
            spared[needs.iter().position(|&need| need == Need::Spare).unwrap()] += 1;
        }
        assert!(spared.iter().all(|&count| count > 70), "{spared:?}");
    }

    #[test]
    fn nobody_is_spare_in_place_of_a_node_that_is_down() {
        assert_eq!(needs(0, 2, 1), [Need::Awaited; 2]);
        assert_eq!(needs(0, 4, 0), [Need::Other; 4]);
    }

    #[test]
    fn a_spare_replica_waits_only_for_one_that_is_awaited() {
        assert_eq!(agenda(&[(0, Need::Spare), (1, Need::Awaited), (2, Need::Other)]), [1, 2]);
        assert_eq!(agenda(&[(0, Need::Spare), (2, Need::Other)]), [0, 2]);
    }
}
