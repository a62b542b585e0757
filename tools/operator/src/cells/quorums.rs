//! Which cells have a quorum, by what their nodes report.

use std::collections::BTreeSet;

use pawl_core::{CellId, Cells, NodeId, ProcessReport, ProcessState, ShardId};

use crate::survey::Survey;
use crate::words;

impl Survey {
    pub fn cells(&self) -> Option<&Cells> {
        self.roster.manifest.cells.as_ref()
    }

    /// `None` if the node does not answer.
    pub fn process_state(&self, node: NodeId) -> Option<ProcessState> {
        Some(self.status(node).ok()?.process.state)
    }

    /// Whether it answers the operator, and nobody else since its cell shuts it out.
    pub fn is_shut_out(&self, node: NodeId) -> bool {
        self.status(node).is_ok_and(|status| status.is_shut_out())
    }

    /// Whether it is unadmitted or cut off, though its cell has a quorum.
    pub fn is_left_out(&self, node: NodeId) -> bool {
        self.process_state(node).is_some_and(|state| state != ProcessState::Admitted)
            && self.is_quorate_in(&self.cell_of(node))
    }

    /// The voters of every cell are enough to admit the rest.
    pub fn has_majority_in_sight(&self) -> bool {
        let answers = |node| self.status(node).is_ok();
        self.cells().is_none_or(|cells| cells.ids().all(|cell| cells.is_admission(cell, answers)))
    }

    /// Whether the silent voters of some cell are enough for a check, and so for a replacement or a readmission that
    /// no node in sight has heard of.
    pub fn may_be_partitioned(&self) -> bool {
        let is_known = |node| !self.is_silent(node);
        self.cells()
            .is_some_and(|cells| !cells.ids().all(|cell| cells.is_admission(cell, is_known)))
    }

    /// Whether the voters in sight can pass checks, and admit the processes that wait, in every cell.
    pub fn is_quorate(&self) -> bool {
        self.is_quorate_in(&self.all_cells())
    }

    /// The same, in the cells of a shard's members.
    pub fn is_quorate_for(&self, shard: ShardId) -> bool {
        self.is_quorate_in(&self.cells_of(&[shard]))
    }

    pub(super) fn is_quorate_in(&self, cells: &[CellId]) -> bool {
        !self.is_before_cells() && self.without_quorum(cells).is_empty()
    }

    /// Whether every cell could still admit a process with these voters.
    pub fn is_quorate_with(&self, stays: impl Fn(NodeId) -> bool) -> bool {
        let votes =
            |node| stays(node) && self.process_state(node).is_some_and(ProcessState::was_admitted);
        self.cells().is_none_or(|cells| cells.ids().all(|cell| cells.is_admission(cell, votes)))
    }

    pub(super) fn is_before_cells(&self) -> bool {
        self.roster.manifest.cells.is_none()
    }

    pub fn all_cells(&self) -> Vec<CellId> {
        self.cells().into_iter().flat_map(Cells::ids).collect()
    }

    pub fn cell_of(&self, node: NodeId) -> Vec<CellId> {
        self.cells().and_then(|cells| cells.cell_of(node)).into_iter().collect()
    }

    /// Those of the shards' members.
    pub fn cells_of(&self, shards: &[ShardId]) -> Vec<CellId> {
        let members = shards.iter().flat_map(|&shard| self.membership(shard).members());
        let cells = BTreeSet::from_iter(members).into_iter().flat_map(|&node| self.cell_of(node));
        BTreeSet::from_iter(cells).into_iter().collect()
    }

    pub(super) fn without_quorum(&self, among: &[CellId]) -> Vec<CellId> {
        let lacks = |&cell: &CellId| {
            let reports = self.reports_in(&[cell]);
            self.cells().is_some_and(|cells| !cells.is_quorate(cell, &reports))
        };
        among.iter().copied().filter(lacks).collect()
    }

    pub(super) fn has_check_in_sight(&self, cell: CellId) -> bool {
        self.cells().is_none_or(|cells| cells.is_check(cell, |node| self.status(node).is_ok()))
    }

    /// The cells that need the operator, and of which enough voters answer.
    pub fn readmissible(&self) -> Vec<CellId> {
        let lacking = self.without_quorum(&self.all_cells()).into_iter();
        lacking.filter(|&cell| self.has_check_in_sight(cell)).collect()
    }

    /// The silent voters of each of these cells that is out of sight, and would not be if they answered.
    pub fn awaited_voters(&self, among: &[CellId]) -> BTreeSet<NodeId> {
        let Some(cells) = self.cells() else { return BTreeSet::new() };
        let may_answer = |node| self.status(node).is_ok() || self.is_silent(node);
        let unseen = among.iter().copied().filter(|&it| !self.has_check_in_sight(it));
        let slow = unseen.filter(|&it| cells.is_check(it, may_answer));
        slow.flat_map(|it| cells.voters_of(it)).filter(|&node| self.is_silent(node)).collect()
    }

    /// The processes of these cells that nobody has admitted.
    pub fn waiting_in(&self, cells: &[CellId]) -> Vec<NodeId> {
        let reports = self.reports_in(cells).into_iter();
        reports.filter(|it| !it.1.state.was_admitted()).map(|it| it.0).collect()
    }

    pub fn with_state(&self, test: impl Fn(ProcessState) -> bool) -> Vec<NodeId> {
        self.present()
            .map(|it| it.0)
            .filter(|&node| self.process_state(node).is_some_and(&test))
            .collect()
    }

    /// Why it is not quorate, and what to do.
    pub fn lack_of_majority(&self) -> (String, String) {
        if self.is_before_cells() {
            return (
                "the cluster has not served since it was upgraded".to_owned(),
                format!("`{}` says what it needs.", words::command("status", &self.roster.dir)),
            );
        }
        let readmit = words::command("readmit", &self.roster.dir);
        let (lacking, helped) = (self.without_quorum(&self.all_cells()), self.readmissible());
        let away = self.nodes_of(&lacking).into_iter().filter(|&node| self.status(node).is_err());
        let away = Vec::from_iter(away);
        let (is_whole, absent) = (away.is_empty(), words::list("node", away));
        let awaited = self.awaited_voters(&lacking);
        if helped.is_empty() && !awaited.is_empty() {
            return (
                "too few voters answer to check the nodes".to_owned(),
                format!(
                    "No answer has come from {}, which may be busy, frozen, cut off or off. Restart nothing \
                     that runs. If too many have restarted, run `{readmit}` once they answer.",
                    words::list("node", awaited)
                ),
            );
        }
        let restarted = words::list("node", self.waiting_in(&helped));
        if helped.is_empty() {
            return (
                "too few voters answer to check the nodes".to_owned(),
                format!(
                    "Start or reconnect {absent}, and restart nothing that runs. If too many have restarted, then run `{readmit}`."
                ),
            );
        }
        let first = match is_whole {
            true => "Make".to_owned(),
            false => format!("Bring back {absent}, if only cut off. Or make"),
        };
        (
            format!("too few voters stayed up to admit {restarted} after a restart"),
            format!("{first} sure that no node is running twice, and run `{readmit}`."),
        )
    }

    /// If so, the processes that a new generation would end are no read quorum of any shard.
    pub(super) fn has_all_restarted(&self) -> bool {
        !self.is_quorate()
            && self.has_write_quorums()
            && self.with_state(ProcessState::was_admitted).is_empty()
    }

    /// If so, readmission would bring nothing back.
    pub(super) fn has_forgotten_every_shard(&self) -> bool {
        self.roster.manifest.shard_ids().all(|shard| {
            self.has_write_quorum(shard)
                && !self.is_remembered(shard)
                && !self.may_be_remembered_out_of_sight(shard)
        })
    }

    fn nodes_of(&self, among: &[CellId]) -> BTreeSet<NodeId> {
        let nodes = |&cell| self.cells().into_iter().flat_map(move |cells| cells.concerned(cell));
        among.iter().flat_map(nodes).collect()
    }

    pub(super) fn reports_in(&self, cells: &[CellId]) -> Vec<(NodeId, ProcessReport)> {
        let report = |node| Some((node, self.status(node).ok()?.process.clone()));
        self.nodes_of(cells).into_iter().filter_map(report).collect()
    }

    pub(super) fn process_reports(&self) -> Vec<(NodeId, ProcessReport)> {
        self.reports_in(&self.all_cells())
    }
}
