//! What a survey says about the links between the nodes.
//!
//! The operator may reach nodes that cannot reach one another. Each of those reports that it serves,
//! and none can find a quorum, so the members' states alone do not say what a shard can do.

use pawl_core::{Membership, NodeId, Report, ShardId, ShardState, Standing};

use crate::survey::Survey;
use crate::words;

impl Survey {
    /// A cut never makes a shard halted, since those that it hides still remember.
    pub fn state(&self, shard: ShardId) -> ShardState {
        self.state_among(shard, &self.reports(shard))
    }

    /// The shard's state if it had only these members.
    pub fn state_among(&self, shard: ShardId, reports: &[(NodeId, Report)]) -> ShardState {
        self.state_under(self.membership(shard), reports)
    }

    /// The same for a membership that has yet to be issued. Every command judges by this rule.
    pub fn state_under(&self, membership: &Membership, reports: &[(NodeId, Report)]) -> ShardState {
        let state = |reports: &[_]| ShardState::of(membership, reports);
        let if_connected = state(reports);
        if matches!(if_connected, ShardState::Unavailable | ShardState::Halted) {
            return if_connected;
        }
        let only = |keeps: &dyn Fn(NodeId) -> bool| {
            Vec::from_iter(reports.iter().copied().filter(|&(node, _)| keeps(node)))
        };
        let counts = |node, peer| {
            self.reaches(node, peer) && !self.is_shut_out(node) && !self.is_shut_out(peer)
        };
        let seen_by = |node| state(&only(&|peer| counts(node, peer)));
        // Clients may come to any member, so one that reaches a write quorum is not enough.
        if state(&only(&|node| seen_by(node) == ShardState::Serving)) == ShardState::Serving {
            return ShardState::Serving;
        }
        let can_read = |node| matches!(seen_by(node), ShardState::Serving | ShardState::ReadOnly);
        if only(&can_read).is_empty() { ShardState::Unavailable } else { ShardState::ReadOnly }
    }

    /// Whether these members would do more for the shard if they could all reach one another.
    pub fn is_split(&self, shard: ShardId, reports: &[(NodeId, Report)]) -> bool {
        self.state_among(shard, reports) != ShardState::of(self.membership(shard), reports)
    }

    /// Whether a write quorum of the shard is running, and this node fails to reach one.
    pub fn is_cut_off(&self, node: NodeId, shard: ShardId) -> bool {
        let is_reached = |peer| self.report(peer, shard).is_some() && self.reaches(node, peer);
        self.has_write_quorum(shard) && !self.membership(shard).is_write_quorum(is_reached)
    }

    /// Whether a write quorum of the shard is running, and too few of it reach this node.
    pub fn is_out_of_reach(&self, node: NodeId, shard: ShardId) -> bool {
        let calls = |peer| self.report(peer, shard).is_some() && self.reaches(peer, node);
        self.has_write_quorum(shard) && !self.membership(shard).is_write_quorum(calls)
    }

    /// Whether the node runs, and calls pass both ways between it and the shard's members.
    pub fn is_linked(&self, node: NodeId, shard: ShardId) -> bool {
        self.status(node).is_ok()
            && !self.is_left_out(node)
            && !self.is_cut_off(node, shard)
            && !self.is_out_of_reach(node, shard)
    }

    /// The members that say that they lack witnesses, though enough are in the operator's sight.
    pub fn missing_their_witnesses(&self, shard: ShardId) -> Vec<NodeId> {
        let mut reports = self.reports(shard);
        let (membership, serving) = (self.membership(shard), self.serving(shard));
        // One that has fetched ahead must ask its witnesses again once it is admitted.
        let will_miss_them = |node| {
            self.process_state(node) == Some(pawl_core::ProcessState::Unadmitted)
                && !membership.is_read_quorum(|it| serving.contains(&it) && self.reaches(node, it))
        };
        reports.retain(|&(node, report)| {
            matches!(report.standing, Standing::Recovering { lacks_witnesses, .. } if lacks_witnesses || will_miss_them(node))
                && self.has_witnesses(shard)
        });
        reports.into_iter().map(|(node, _)| node).collect()
    }

    /// Each member of these shards that fails to reach some fellow members, with those. Only the
    /// nodes that answer the operator count.
    pub fn broken_links(&self, shards: &[ShardId]) -> Vec<(NodeId, Vec<NodeId>)> {
        let share_a_shard = |one, other| {
            let mut memberships = shards.iter().map(|&shard| self.membership(shard));
            memberships.any(|it| it.contains(one) && it.contains(other))
        };
        self.broken_links_where(share_a_shard)
    }

    /// Those of nodes that share no shard too, since any node coordinates, and may receive a shard.
    pub fn all_broken_links(&self) -> Vec<(NodeId, Vec<NodeId>)> {
        self.broken_links_where(|_, _| true)
    }

    fn broken_links_where(
        &self,
        counts: impl Fn(NodeId, NodeId) -> bool,
    ) -> Vec<(NodeId, Vec<NodeId>)> {
        let unreached = self.present().map(|(node, status)| {
            let peers = status.absent_peers.iter().copied();
            let matters = |&peer: &NodeId| counts(node, peer) && self.status(peer).is_ok();
            (node, Vec::from_iter(peers.filter(matters)))
        });
        unreached.filter(|(_, peers)| !peers.is_empty()).collect()
    }

    /// The pairs of this shard's members of which the first says that it cannot reach the second.
    /// One that is left out by its cell is as good as cut off.
    pub fn broken_links_of(&self, shard: ShardId) -> Vec<(NodeId, NodeId)> {
        let members = self.membership(shard).members();
        let pairs = members.iter().flat_map(|&from| members.iter().map(move |&to| (from, to)));
        let has_one_left_out =
            |from, to| from != to && (self.is_left_out(from) || self.is_left_out(to));
        pairs
            .filter(|&(from, to)| {
                self.status(from).is_ok() && (!self.reaches(from, to) || has_one_left_out(from, to))
            })
            .collect()
    }

    /// "nodes 0-3 cannot reach node 4; node 4 cannot reach nodes 0-3", if any link is broken.
    pub fn describe_cuts(&self, shards: &[ShardId]) -> Option<String> {
        describe(self.broken_links(shards))
    }

    fn reaches(&self, node: NodeId, peer: NodeId) -> bool {
        self.status(node).is_ok_and(|status| !status.absent_peers.contains(&peer))
    }
}

pub(crate) fn describe(broken_links: Vec<(NodeId, Vec<NodeId>)>) -> Option<String> {
    let cuts = words::group(broken_links).into_iter().map(|(peers, nodes)| {
        format!("{} cannot reach {}", words::list("node", nodes), words::list("node", peers))
    });
    Some(Vec::from_iter(cuts).join("; ")).filter(|cuts| !cuts.is_empty())
}
