//! A script whose nodes are in cells.

use std::sync::Arc;

use pawl_core::{
    Cell, Cells, Defence, INTERVAL, Micros, NodeId, OwnProcess, ProcessId, ProcessReport, Report,
};

use super::Script;
use crate::cell_state::begin_first_generation;

impl Script {
    /// One cell, in which each node has one vote.
    pub fn with_one_cell(self) -> Script {
        let cell = Cell::of_equals(0..self.nodes.len() as NodeId);
        self.with_cells(Cells::new(Defence::Majority, vec![cell]))
    }

    pub fn with_cells(mut self, planned: Cells) -> Script {
        let all = Vec::from_iter(0..self.nodes.len() as NodeId);
        let first = begin_first_generation(
            self.nodes.iter_mut().map(|it| &mut Arc::make_mut(it).cell_state),
            &planned,
        );
        self.cells = Some(first);
        self.poll_voters(&all, INTERVAL);
        self
    }

    /// On the operator's word that no node runs twice.
    pub fn readmit(&mut self, nodes: &[NodeId]) {
        let next = self.sign_readmission(nodes);
        self.issue_cells(next, nodes);
    }

    /// The same, but the host keeps the last step.
    pub fn sign_readmission(&mut self, nodes: &[NodeId]) -> Cells {
        self.issue_cells(self.cells().renumbered(), nodes);
        self.cells().readmitting(&self.process_reports(nodes)).expect("some wait")
    }

    /// The operator's latest.
    pub fn cells(&self) -> &Cells {
        self.cells.as_ref().expect("it has cells")
    }

    /// The operator signs these, and tells only `nodes`. A node that restarts has them too.
    pub fn issue_cells(&mut self, next: Cells, nodes: &[NodeId]) {
        self.cells = Some(next);
        self.announce_cells(nodes);
    }

    pub fn announce_cells(&mut self, nodes: &[NodeId]) {
        let cells = self.cells().clone();
        nodes.iter().for_each(|&id| self.node(id).cell_state.adopt(id, &cells, 0));
    }

    pub fn process_reports(&self, nodes: &[NodeId]) -> Vec<(NodeId, ProcessReport)> {
        let report = |&id: &NodeId| Some((id, self.nodes[usize::from(id)].cell_state.report()?));
        nodes.iter().filter_map(report).collect()
    }

    /// Lets this much time pass, in which `nodes` poll one another and ask for votes.
    pub fn poll_voters(&mut self, nodes: &[NodeId], time: Micros) {
        for _ in 0..time / INTERVAL {
            self.wait(INTERVAL);
            nodes.iter().for_each(|&asker| self.probe(asker, |voter| nodes.contains(&voter)));
        }
    }

    /// From now on, the probes and checks of this node's present process reach only these voters.
    pub fn isolate_from_voters(&mut self, node: NodeId, heard_by: &[NodeId]) {
        let others = (0..self.nodes.len() as NodeId).filter(|it| !heard_by.contains(it));
        self.node(node).cell_state.unheard_by = others.collect();
    }

    /// The reports that reach the operator. Each waits for a check of its process.
    pub(super) fn checked_reports(&mut self, nodes: &[NodeId]) -> Vec<(NodeId, Report)> {
        let mut reports = self.reports(nodes);
        reports.retain(|&(node, _)| self.passes_a_late_check(node));
        reports
    }

    /// What a link carries ahead of the sender's messages.
    pub(super) fn introduce(&mut self, (from, process): (NodeId, ProcessId), to: NodeId) {
        let sender =
            self.nodes.get(usize::from(from)).filter(|it| it.cell_state.process == process);
        if let Some(introduction) = sender.and_then(|it| it.cell_state.introduction())
            && usize::from(to) < self.nodes.len()
        {
            self.node(to).cell_state.merge(&introduction);
        }
    }

    fn probe(&mut self, asker: NodeId, is_reached: impl Fn(NodeId) -> bool) {
        for (voter, signal) in self.node(asker).cell_state.poll() {
            if is_reached(voter)
                && let Some(answer) = self.node(voter).cell_state.receive(asker, signal)
            {
                self.node(asker).cell_state.receive(voter, answer);
            }
        }
    }

    /// As a virtual machine's may, while it is frozen.
    pub fn stop_cell_clock(&mut self, node: NodeId) {
        self.node(node).cell_state.rate = 0;
    }
}
