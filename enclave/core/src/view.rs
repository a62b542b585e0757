//! What this node last heard from the others. It steers recovery and clients; it proves nothing.

use std::collections::HashSet;

use crate::{
    Alarm, Epochs, Era, Membership, Micros, NodeId, Report, Settings, ShardId, Standing, Status,
    serving_peers,
};

#[derive(Clone)]
pub struct View {
    /// Indexed by node, this one included. It ends after the last that has been asked.
    nodes: Vec<Heard>,
    /// The nodes that are not watched, and that were gone or stopping when they were last glanced at.
    shunned: HashSet<NodeId>,
    pub epochs: Epochs,
}

/// What a node can make of a shard's writes, with the members that it hears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prospect {
    TooFew,
    /// They are a write quorum only with some that last said that they take no new record. That may have changed.
    Doubtful,
    Good,
}

#[derive(Clone)]
enum Heard {
    /// Not asked yet, or, in a large cluster, not watched.
    Nothing,
    Status {
        status: Box<Status>,
        at: Micros,
    },
    Unreachable,
}

impl View {
    pub fn knowing(eras: &[(ShardId, Era)]) -> View {
        View { nodes: Vec::new(), shunned: HashSet::new(), epochs: Epochs::knowing(eras) }
    }

    pub fn status(&self, node: NodeId) -> Option<&Status> {
        match self.heard(node) {
            Heard::Status { status, .. } => Some(status),
            Heard::Nothing | Heard::Unreachable => None,
        }
    }

    pub fn has_asked(&self, node: NodeId) -> bool {
        !matches!(self.heard(node), Heard::Nothing)
    }

    /// One for each of the shard's members that can be reached, and is not shut out by its lease.
    pub fn reports(&self, shard: ShardId, settings: &Settings) -> Vec<(NodeId, Report)> {
        let members = settings.membership(shard).members().iter();
        let status = |node| self.status(node).filter(|status| !status.is_shut_out());
        members.filter_map(|&node| Some((node, *status(node)?.report(shard)?))).collect()
    }

    /// Whether no shard has a use for any disk.
    pub fn is_all_in_memory(&self, settings: &Settings) -> bool {
        let mut shards = (0..).zip(&settings.memberships);
        shards.all(|(shard, membership)| is_in_memory(membership, &self.reports(shard, settings)))
    }

    pub fn failing_disks(&self, membership: &Membership) -> Vec<NodeId> {
        let says_so = |&node: &NodeId| {
            self.status(node).is_some_and(|it| it.alarms.contains(&Alarm::DiskFailing(node)))
        };
        membership.replicas().iter().copied().filter(says_so).collect()
    }

    /// The newest manifest of any node on which something serves.
    pub fn serving_manifest_serial(&self) -> Option<u64> {
        let serves = |status: &&Status| {
            status.reports.iter().any(|it| it.standing.serving_epoch().is_some())
        };
        let statuses = (0..self.nodes.len() as NodeId).filter_map(|node| self.status(node));
        statuses.filter(serves).map(|status| status.manifest_serial).max()
    }

    /// Of this node, and of every other that it watches and can reach.
    pub fn all_reports(&self) -> impl Iterator<Item = &Report> {
        let statuses = (0..self.nodes.len() as NodeId).filter_map(|node| self.status(node));
        statuses.flat_map(|status| &status.reports)
    }

    /// Whether some node is seen to serve, and none to have a manifest later than this serial.
    pub fn confirms_manifest(&self, serial: u64) -> bool {
        let statuses = || (0..self.nodes.len() as NodeId).filter_map(|node| self.status(node));
        let serves =
            |it: &Status| it.reports.iter().any(|it| it.standing.serving_epoch().is_some());
        statuses().any(serves) && statuses().all(|it| it.manifest_serial <= serial)
    }

    pub fn says_it_hears(&self, peer: NodeId, other: NodeId) -> bool {
        self.status(peer).is_some_and(|it| !it.absent_peers.contains(&other))
    }

    /// A member that is out of sight is taken to store.
    pub fn prospect(
        &self,
        shard: ShardId,
        membership: &Membership,
        hears: impl Fn(NodeId) -> bool,
    ) -> Prospect {
        let stores = |node| {
            let report = self.status(node).and_then(|it| it.report(shard));
            report.is_none_or(|it| matches!(it.standing, Standing::Serving { writable: true, .. }))
                && !self.is_at_quota(node)
        };
        if membership.is_write_quorum(|node| hears(node) && stores(node)) {
            Prospect::Good
        } else if membership.is_write_quorum(hears) {
            Prospect::Doubtful
        } else {
            Prospect::TooFew
        }
    }

    /// Whether a write quorum has room, counting members that this node has lost and that others hear.
    pub fn has_room_beyond_a_cut(
        &self,
        membership: &Membership,
        is_lost: impl Fn(NodeId) -> bool,
    ) -> bool {
        let members = || membership.members().iter().copied();
        let is_heard =
            |node| members().any(|peer| !is_lost(peer) && self.says_it_hears(peer, node));
        members().any(|node| is_lost(node) && is_heard(node))
            && membership.is_write_quorum(|node| {
                !self.is_at_quota(node) && (!is_lost(node) || is_heard(node))
            })
    }

    pub fn takes_clients(&self, node: NodeId) -> bool {
        match self.heard(node) {
            Heard::Nothing => !self.shunned.contains(&node),
            Heard::Status { status, .. } => !(status.is_stopping || status.is_shut_out()),
            Heard::Unreachable => false,
        }
    }

    /// Filling for a move does not count, since that is paced.
    pub fn is_rebuilding(&self, node: NodeId, settings: &Settings) -> bool {
        let is_replica = |report: &&Report| {
            let membership = settings.memberships.get(usize::from(report.shard));
            membership
                .is_some_and(|it| it.number() == report.membership && it.replicas().contains(&node))
        };
        self.status(node).is_some_and(|it| it.reports.iter().filter(is_replica).any(is_rebuilding))
    }

    pub fn record_glance(&mut self, node: NodeId, takes_clients: bool) {
        if takes_clients {
            self.shunned.remove(&node);
        } else {
            self.shunned.insert(node);
        }
    }

    /// This much is kept even of a node that is not watched.
    pub fn record_epochs(&mut self, node: NodeId, status: &Status, now: Micros) {
        for report in &status.reports {
            if let Some(period) = report.serving_period() {
                self.epochs.on_report(node, report.shard, period, now);
            }
        }
    }

    /// Returns whether the node was unreachable until now.
    pub fn record(&mut self, node: NodeId, status: Box<Status>, now: Micros) -> bool {
        self.record_epochs(node, &status, now);
        let before = std::mem::replace(self.heard_mut(node), Heard::Status { status, at: now });
        matches!(before, Heard::Unreachable)
    }

    /// Marks a node unreachable unless it has been heard since `since`. Returns whether that lost a node.
    pub fn expire(&mut self, node: NodeId, since: Micros) -> bool {
        let heard = self.heard_mut(node);
        if matches!(heard, Heard::Status { at, .. } if *at >= since) {
            return false;
        }
        matches!(std::mem::replace(heard, Heard::Unreachable), Heard::Status { .. })
    }

    /// Forgets the nodes that are no longer asked, whose last word would otherwise stand for ever.
    pub fn retain(&mut self, is_asked: impl Fn(NodeId) -> bool) {
        let others = (0..).zip(&mut self.nodes).filter(|(node, _)| !is_asked(*node));
        others.for_each(|(_, heard)| *heard = Heard::Nothing);
    }

    fn is_at_quota(&self, node: NodeId) -> bool {
        self.status(node).is_some_and(|it| it.alarms.contains(&Alarm::AtMemoryQuota(node)))
    }

    fn heard(&self, node: NodeId) -> &Heard {
        self.nodes.get(usize::from(node)).unwrap_or(&Heard::Nothing)
    }

    fn heard_mut(&mut self, node: NodeId) -> &mut Heard {
        let index = usize::from(node);
        self.nodes.resize(self.nodes.len().max(index + 1), Heard::Nothing);
        &mut self.nodes[index]
    }
}

/// Such a node could serve clients, but it is busy, and would ask two peers for each read. Healthy
/// reads do not use notaries, so the same is not true of a node that rebuilds only those.
fn is_rebuilding(report: &Report) -> bool {
    matches!(
        report.standing,
        Standing::Loading | Standing::Recovering { lacks_witnesses: false, .. }
    )
}

/// Whether a read quorum serves, and has every value.
fn is_in_memory(membership: &Membership, reports: &[(NodeId, Report)]) -> bool {
    let (_, serving) = serving_peers(reports);
    membership.is_read_quorum(|node| {
        serving.contains(&node) && reports.iter().any(|it| it.0 == node && it.1.lost == 0)
    })
}

#[cfg(test)]
mod tests {
    use crate::{QuorumRule, Usage};

    use super::*;

    fn serving(lost: u64, fingerprint: u128) -> Report {
        Report {
            shard: 0,
            incarnation: 0,
            standing: Standing::Serving { epoch: 1, writable: true },
            membership: 0,
            obeyed: 0,
            lost_page_from: None,
            digest: 0,
            usage: Usage::default(),
            highest_epoch: 1,
            lost,
            kept_values: 0,
            roll: 0,
            written_epoch: 0,
            disk_epoch: 0,
            is_disk_behind: false,
            era: 0,
            fingerprint,
        }
    }

    #[test]
    fn a_member_that_takes_no_record_makes_a_write_doubtful_only_where_it_is_needed() {
        let membership = Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap();
        let prospects = |standing, alarms| {
            let status = Status {
                incarnation: 0,
                reports: vec![Report { standing, ..serving(0, 1) }],
                alarms,
                access_serial: 0,
                revoked_passwords: 0,
                manifest_serial: 0,
                release: String::new(),
                format: 9,
                quota_bytes: 0,
                is_stopping: false,
                absent_peers: Vec::new(),
                lease: None,
            };
            let mut view = View::knowing(&[]);
            view.record(4, Box::new(status), 0);
            [0, 1, 2].map(|lowest| view.prospect(0, &membership, |node| node >= lowest))
        };
        let well = serving(0, 1).standing;
        assert_eq!(prospects(well, vec![]), [Prospect::Good, Prospect::Good, Prospect::TooFew]);
        for found in [
            prospects(Standing::Serving { epoch: 1, writable: false }, vec![]),
            prospects(Standing::Loading, vec![]),
            prospects(well, vec![Alarm::AtMemoryQuota(4)]),
        ] {
            assert_eq!(found, [Prospect::Good, Prospect::Doubtful, Prospect::TooFew]);
        }
    }

    #[test]
    fn witnesses_that_lack_values_do_not_make_a_disk_needless() {
        let rule = QuorumRule::Counted { write: 4 };
        let membership = Membership::new(&[0, 1, 2, 3, 4], &[5, 6, 7], rule, |it| it).unwrap();
        let judge = |nodes: [NodeId; 2], it| is_in_memory(&membership, &nodes.map(|id| (id, it)));
        let (whole, lacking) = (serving(0, 1), serving(1, 1));
        assert!(judge([5, 6], whole) && judge([0, 1], whole) && !judge([0, 5], whole));
        assert!(!judge([5, 6], lacking) && !judge([0, 1], lacking));
    }
}
