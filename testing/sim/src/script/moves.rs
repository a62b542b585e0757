//! A script's moves. A node has a membership only once the test has announced it there.

use std::sync::Arc;

use pawl_core::{Membership, MembershipNumber, NodeId, Order, Report, Settings};
use pawl_operator_core::{MoveStep, Mover};

use super::{Script, entropy, flush};
use crate::Image;
use crate::node::Sent;

impl Script {
    /// The operator records this as the latest membership, and tells nobody yet.
    pub fn issue(&mut self, membership: Membership) {
        self.replaced.push(Arc::clone(&self.settings));
        Arc::make_mut(&mut self.settings).memberships[0] = membership;
    }

    /// Each of `nodes` saves the latest membership and takes it up.
    pub fn announce(&mut self, nodes: &[NodeId]) {
        for &id in nodes {
            if self.saved[usize::from(id)] < self.membership().number() {
                self.impose(id);
            }
        }
    }

    /// The same even if the node has a higher number, as it may have from a history that a restore has left behind.
    pub fn impose(&mut self, id: NodeId) {
        let (settings, number, now) = (self.settings.clone(), self.membership().number(), self.now);
        let (index, mut out) = (usize::from(id), Sent::new());
        if std::mem::replace(&mut self.saved[index], number) != number {
            self.lives[index] += 1;
            let entropy = entropy(id, self.lives[index]);
            self.node(id).adopt(&settings, entropy, now, &mut out);
            flush(self.node(id), now, &mut out);
            self.post(id, out);
        }
    }

    /// A restart at which the host hands back an old manifest.
    pub fn restart_under(&mut self, number: MembershipNumber, node: NodeId, disk: Image) {
        self.saved[usize::from(node)] = number;
        self.restart(node, disk);
    }

    /// One step on these reports. Its orders are returned unsent, and a membership is only issued.
    pub fn step_move(
        &mut self,
        mover: &mut Mover,
        reports: &[(NodeId, Report)],
    ) -> Vec<(NodeId, Order)> {
        mover.set_issuer(self.issuer());
        match mover.step(&mut self.ledger, self.settings.membership(0), reports) {
            MoveStep::Send(orders) => return orders,
            MoveStep::Issue(next) => self.issue(next),
            MoveStep::Done => {}
        }
        Vec::new()
    }

    /// Announces the latest membership, and steps until the next is issued. False if it never is.
    /// The operator reaches every one of `groups`, but a node reaches only those of its own.
    pub fn move_on(&mut self, mover: &mut Mover, groups: &[&[NodeId]]) -> bool {
        let (number, mut nodes) = (self.membership().number(), groups.concat());
        nodes.sort_unstable();
        nodes.dedup();
        self.announce(&nodes);
        (0..30).any(|_| {
            let reports = self.checked_reports(&nodes);
            let orders = self.step_move(mover, &reports);
            groups.iter().for_each(|group| self.obey(&orders, group));
            self.membership().number() > number
        })
    }

    /// Carries a move as far as it will go, with an operator who can reach only `nodes`.
    pub fn finish_move(&mut self, nodes: &[NodeId]) {
        let mut mover = Mover::new(0);
        while self.move_on(&mut mover, &[nodes]) {}
    }

    pub(super) fn settings_with(&self, number: MembershipNumber) -> Arc<Settings> {
        let mut all = self.replaced.iter().chain([&self.settings]);
        Arc::clone(all.find(|it| it.membership(0).number() == number).expect("it was issued"))
    }
}
