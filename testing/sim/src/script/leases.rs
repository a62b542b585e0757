//! A script whose nodes hold leases.

use std::sync::Arc;

use pawl_core::{
    Cell, Cells, Defence, INTERVAL, Message, Micros, NodeId, ProcessId, Report, Unchecked,
};

use super::Script;
use crate::leasing::begin_first_generation;

impl Script {
    /// One cell, in which each node has one vote.
    pub fn with_leases(self) -> Script {
        let cell = Cell::of_equals(0..self.nodes.len() as NodeId);
        self.with_cells(Cells::new(Defence::Majority, vec![cell]))
    }

    pub fn with_cells(mut self, planned: Cells) -> Script {
        let all = Vec::from_iter(0..self.nodes.len() as NodeId);
        let first = begin_first_generation(
            self.nodes.iter_mut().map(|it| &mut Arc::make_mut(it).leasing),
            &planned,
        );
        self.cells = Some(first);
        self.renew_leases(&all, INTERVAL);
        self
    }

    /// Lets this much time pass, in which `nodes` get one another's probes.
    pub fn renew_leases(&mut self, nodes: &[NodeId], time: Micros) {
        for _ in 0..time / INTERVAL {
            self.wait(INTERVAL);
            nodes.iter().for_each(|&asker| self.probe(asker, |voter| nodes.contains(&voter)));
        }
    }

    /// From now on, the probes of this node's present life reach only these voters.
    pub fn isolate_lease(&mut self, node: NodeId, heard_by: &[NodeId]) {
        let others = (0..self.nodes.len() as NodeId).filter(|it| !heard_by.contains(it));
        self.node(node).leasing.unheard_by = others.collect();
    }

    /// What leaves `node` in place of a reply that it has just made.
    pub(super) fn after_check(
        &mut self,
        node: NodeId,
        (asker, process): (NodeId, Option<ProcessId>),
        reply: Message,
    ) -> Option<Message> {
        if self.cells.is_none() || !reply.needs_a_check(asker == node && process.is_some()) {
            return Some(reply);
        }
        let has_passed = self.passes_a_check(node);
        reply.after_check(
            has_passed,
            process.is_none_or(|it| self.node(node).leasing.is_latest(asker, it)),
        )
    }

    /// The reports that reach the operator. Each waits for a check of its process.
    pub(super) fn checked_reports(&mut self, nodes: &[NodeId]) -> Vec<(NodeId, Report)> {
        let mut reports = self.reports(nodes);
        reports.retain(|&(node, _)| self.passes_a_check(node));
        reports
    }

    /// Only the lease's own clock moves meanwhile, and only for as long as it takes to try every voter.
    pub(super) fn passes_a_check(&mut self, node: NodeId) -> bool {
        let Some(check) = self.node(node).leasing.want_next_check() else { return true };
        let mut unchecked = Unchecked::default();
        unchecked.hold(check, ());
        for _ in 0..self.nodes.len() {
            self.node(node).leasing.await_next_check();
            self.probe(node, |_| true);
            if let Some(released) = unchecked.release(self.node(node).leasing.gate()) {
                return released.has_passed;
            }
        }
        false
    }

    fn probe(&mut self, asker: NodeId, is_reached: impl Fn(NodeId) -> bool) {
        for (voter, probe) in self.node(asker).leasing.poll() {
            if is_reached(voter)
                && !self.node(asker).leasing.unheard_by.contains(&voter)
                && let Some(echo) = self.node(voter).leasing.on_probe(asker, probe)
            {
                self.node(asker).leasing.on_echo(voter, echo);
            }
        }
    }

    /// As a virtual machine's may, while it is frozen.
    pub fn stop_lease_clock(&mut self, node: NodeId) {
        self.node(node).leasing.rate = 0;
    }
}
