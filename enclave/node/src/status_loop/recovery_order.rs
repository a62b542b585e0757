//! Which of this node's replicas and notaries to rebuild now.
//!
//! After a rack event a shard writes again before all of its members have recovered. If each node
//! holds back those that the shard can do without, there is that much less to copy until then.
//! Putting them last in the queue is not enough: many are copied at once, and all end together.

use std::cmp::Reverse;
use std::hash::{DefaultHasher, Hash, Hasher};

use pawl_core::{Membership, Micros, NodeId, Report, ShardId, Standing, serving_peers};

/// A notary gives way to this node's replicas for no longer, since they may be waiting for the
/// disk.
const NOTARY_PATIENCE: Micros = pawl_core::HEALING * 3 / 10;
/// A recovery gives way to busy peers for no longer. A peer may be busy all day, and meanwhile one more fault stops writes.
const DEFERENCE: Micros = 3 * pawl_core::HEALING;

#[derive(Default)]
pub(super) struct RecoveryOrder {
    /// Since when this node has had something to rebuild.
    recovering_since: Option<Micros>,
    /// Since when some shard has been waiting for this node.
    awaited_since: Option<Micros>,
}

/// A replica or a notary of this node that is not serving.
pub(super) struct Case {
    pub shard: ShardId,
    pub need: Need,
    pub urgency: u32,
    pub is_notary: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// The shard takes no writes until this member serves.
    Awaited,
    /// Loading, fenced, unadmitted or short of witnesses: it neither holds others back nor is held back.
    Other,
    /// The shard takes writes already, or will once other members serve.
    Spare,
}

impl RecoveryOrder {
    /// The most urgent first.
    pub fn recovery_plan(&mut self, cases: &[Case], now: Micros) -> Vec<ShardId> {
        self.recovering_since = (!cases.is_empty()).then(|| self.recovering_since.unwrap_or(now));
        let is_any_awaited = cases.iter().any(|case| case.need == Need::Awaited);
        self.awaited_since = is_any_awaited.then(|| self.awaited_since.unwrap_or(now));
        let is_a_notary_awaited = cases.iter().any(|it| it.need == Need::Awaited && it.is_notary);
        let gives_way = |case: &Case| {
            let is_patient =
                |since| !case.is_notary || is_a_notary_awaited || now < since + NOTARY_PATIENCE;
            case.need == Need::Spare && self.awaited_since.is_some_and(is_patient)
        };
        let mut due: Vec<_> = cases.iter().filter(|case| !gives_way(case)).collect();
        due.sort_by_key(|case| (case.need, Reverse(case.urgency)));
        due.iter().map(|case| case.shard).collect()
    }

    pub fn is_overdue(&self, now: Micros) -> bool {
        self.recovering_since.is_some_and(|since| now >= since + DEFERENCE)
    }
}

impl Need {
    /// `reports` are one shard's, this node's among them.
    pub fn of(membership: &Membership, me: NodeId, reports: &[(NodeId, Report)]) -> Need {
        Need::among(is_copying, membership, me, reports)
    }

    /// What it would be if every disk had been read, and so which replicas to read first.
    pub fn once_loaded(membership: &Membership, me: NodeId, reports: &[(NodeId, Report)]) -> Need {
        let is_coming = |it: &Report| is_copying(it) || it.standing == Standing::Loading;
        Need::among(is_coming, membership, me, reports)
    }

    fn among(
        is_coming: fn(&Report) -> bool,
        membership: &Membership,
        me: NodeId,
        reports: &[(NodeId, Report)],
    ) -> Need {
        let (_, serving) = serving_peers(reports);
        let copying = reports.iter().filter(|(_, report)| is_coming(report));
        let Some((_, own)) = copying.clone().find(|&&(node, _)| node == me) else {
            return Need::Other;
        };
        if !membership.is_read_quorum(|node| serving.contains(&node)) {
            return Need::Other;
        }
        // A notary cannot stand in for a replica, nor the reverse, so each kind decides alone.
        let is_my_kind = |node| membership.is_notary(node) == membership.is_notary(me);
        let mut rivals: Vec<_> = copying.map(|it| it.0).filter(|&node| is_my_kind(node)).collect();
        rivals.sort_by_key(|&node| place(own.shard, node));
        let suffice = |chosen: &[NodeId]| {
            let has = |node| !is_my_kind(node) || serving.contains(&node) || chosen.contains(&node);
            membership.is_write_quorum(has)
        };
        if fewest(&rivals, suffice).contains(&me) { Need::Awaited } else { Need::Spare }
    }
}

/// The fewest of `nodes` that `suffice`, or all of them if they do not. Under quorums by rack the
/// first node to be left out decides which others can be, so each is tried in that place.
fn fewest(nodes: &[NodeId], suffice: impl Fn(&[NodeId]) -> bool) -> Vec<NodeId> {
    let leave_out_from = |first| {
        let mut chosen = nodes.to_vec();
        for &node in &nodes[first..] {
            chosen.retain(|&other| other != node);
            if !suffice(&chosen) {
                chosen.push(node);
            }
        }
        chosen
    };
    (0..nodes.len()).map(leave_out_from).min_by_key(Vec::len).unwrap_or_default()
}

fn is_copying(report: &Report) -> bool {
    matches!(report.standing, Standing::Recovering { lacks_witnesses: false, .. })
}

/// An order that all nodes compute alike, and that puts each first equally often.
fn place(shard: ShardId, node: NodeId) -> u64 {
    let mut hasher = DefaultHasher::new();
    (shard, node).hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use pawl_core::QuorumRule;

    use super::Need::*;
    use super::*;

    fn counted() -> Membership {
        Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap()
    }

    /// Replicas 0, 1 and 2 share a rack.
    fn by_rack() -> Membership {
        Membership::new(&[0, 1, 2, 3, 4], &[5, 6, 7], QuorumRule::ByRack, |node| node.max(2))
            .unwrap()
    }

    /// What each of the `recovering` nodes makes of the shard.
    fn needs(
        membership: &Membership,
        shard: ShardId,
        recovering: &[NodeId],
        down: Range<NodeId>,
    ) -> Vec<Need> {
        let standing = Standing::Recovering { percent: 0, lacks_witnesses: false };
        let reports = reports(membership, shard, (recovering, standing), down);
        recovering.iter().map(|&me| Need::of(membership, me, &reports)).collect()
    }

    fn reports(
        membership: &Membership,
        shard: ShardId,
        (restarted, standing): (&[NodeId], Standing),
        down: Range<NodeId>,
    ) -> Vec<(NodeId, Report)> {
        let report = |&node: &NodeId| {
            let standing = if restarted.contains(&node) {
                standing
            } else {
                Standing::Serving { epoch: 1, writable: true }
            };
            let report = Report {
                membership: 0,
                obeyed: 0,
                lost_page_from: None,
                shard,
                standing,
                incarnation: 0,
                digest: 0,
                usage: Default::default(),
                highest_epoch: 0,
                lost: 0,
                kept_values: 0,
                written_epoch: 0,
                disk_epoch: 0,
                horizon_epoch: 0,
                keeping: Default::default(),
                has_kept: false,
                has_kept_unread: false,
                has_unread_files: false,
                outcomes: None,
                is_disk_behind: false,
                disk_progress: Default::default(),
                era: 0,
                fingerprint: 0,
            };
            (node, report)
        };
        let reachable = membership.members().iter().filter(|node| !down.contains(node));
        reachable.map(report).collect()
    }

    #[test]
    fn the_disks_that_are_read_first_are_those_whose_recoveries_will_be_awaited() {
        for shard in 0..50 {
            let loading = reports(&counted(), shard, (&[0, 1, 2], Standing::Loading), 0..0);
            let foreseen = [0, 1, 2].map(|me| Need::once_loaded(&counted(), me, &loading));
            assert_eq!(needs(&counted(), shard, &[0, 1, 2], 0..0), foreseen);
            assert_eq!(Need::of(&counted(), 0, &loading), Other);
        }
    }

    #[test]
    fn of_three_that_recover_one_is_spare_and_each_takes_its_turn() {
        let mut spared = [0; 3];
        for needs in (0..300).map(|shard| needs(&counted(), shard, &[0, 1, 2], 0..0)) {
            assert_eq!(needs.iter().filter(|&&need| need == Awaited).count(), 2);
            spared[needs.iter().position(|&need| need == Spare).unwrap()] += 1;
        }
        assert!(spared.iter().all(|&count| count > 70), "{spared:?}");
    }

    #[test]
    fn nobody_is_spare_in_place_of_a_node_that_is_down() {
        assert_eq!(needs(&counted(), 0, &[0, 1], 4..5), [Awaited; 2]);
        assert_eq!(needs(&counted(), 0, &[0, 1, 2, 3], 0..0), [Other; 4]);
    }

    #[test]
    fn when_all_five_recover_from_notaries_the_smallest_write_quorum_goes_first() {
        for shard in 0..50 {
            let needs = needs(&by_rack(), shard, &[0, 1, 2, 3, 4], 0..0);
            assert_eq!(needs, [Spare, Spare, Spare, Awaited, Awaited]);
        }
    }

    #[test]
    fn replicas_and_notaries_that_return_together_are_judged_apart() {
        assert_eq!(needs(&by_rack(), 0, &[0, 1, 2, 5], 0..0), [Spare; 4]);
        assert_eq!(needs(&by_rack(), 0, &[0, 1, 2, 5], 7..8), [Spare, Spare, Spare, Awaited]);
        assert_eq!(needs(&by_rack(), 0, &[3, 5], 0..3), [Awaited, Spare]);
    }

    #[test]
    fn among_the_awaited_a_shard_with_a_caught_write_goes_first() {
        let case = |shard, urgency| Case { shard, need: Awaited, urgency, is_notary: false };
        let cases = [case(0, 0), case(1, 3), case(2, 0), case(3, 1)];
        assert_eq!(RecoveryOrder::default().recovery_plan(&cases, 0), [1, 3, 0, 2]);
    }

    #[test]
    fn the_spare_wait_only_for_the_awaited_and_a_notary_not_for_long() {
        let case = |shard, need, is_notary| Case { shard, need, urgency: 0, is_notary };
        let cases = [
            case(0, Spare, false),
            case(1, Spare, true),
            case(2, Other, false),
            case(3, Awaited, false),
        ];
        let mut recovery_order = RecoveryOrder::default();
        assert_eq!(recovery_order.recovery_plan(&cases, 0), [3, 2]);
        assert_eq!(recovery_order.recovery_plan(&cases, NOTARY_PATIENCE), [3, 2, 1]);
        assert_eq!(recovery_order.recovery_plan(&cases[..3], NOTARY_PATIENCE), [2, 0, 1]);
    }

    #[test]
    fn a_spare_notary_waits_for_an_awaited_one_however_long_that_takes() {
        let case = |shard, need| Case { shard, need, urgency: 0, is_notary: true };
        let (cases, mut order) = ([case(0, Spare), case(1, Awaited)], RecoveryOrder::default());
        for now in [0, 10 * NOTARY_PATIENCE] {
            assert_eq!(order.recovery_plan(&cases, now), [1]);
        }
    }

    #[test]
    fn each_recovery_gives_way_to_busy_peers_only_for_a_time() {
        let cases = [Case { shard: 0, need: Spare, urgency: 0, is_notary: false }];
        let mut order = RecoveryOrder::default();
        let mut is_overdue = |cases, now| {
            order.recovery_plan(cases, now);
            order.is_overdue(now)
        };
        assert!(!is_overdue(&cases, 0) && !is_overdue(&cases, DEFERENCE - 1));
        assert!(is_overdue(&cases, DEFERENCE));
        assert!(!is_overdue(&[], DEFERENCE) && !is_overdue(&cases, DEFERENCE + 1));
    }
}
