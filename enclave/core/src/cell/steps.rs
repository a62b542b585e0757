//! The operator's steps. Each gives the cells for the next manifest.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use super::cells::in_order;
use crate::{Cell, CellId, Cells, CrashVector, Defence, Epoch, NodeId, ProcessReport};

/// A process that has missed more steps than this starts afresh.
const MOST_ANCESTORS: usize = 256;

/// One for each node that answers.
type Reports<'a> = &'a [(NodeId, ProcessReport)];

impl Cells {
    /// Whether the cell needs no operator: enough of these processes have been admitted to pass its checks, and to
    /// admit any that wait.
    pub fn is_quorate(&self, cell: CellId, reports: Reports) -> bool {
        let is_in =
            |it: &ProcessReport| it.state.was_admitted() && it.number.epoch >= self.generation;
        let votes = |node| reports.iter().any(|it| it.0 == node && is_in(&it.1));
        let waits =
            |it: &(NodeId, ProcessReport)| !is_in(&it.1) && self.cell_of(it.0) == Some(cell);
        self.is_check(cell, votes) && (self.is_admission(cell, votes) || !reports.iter().any(waits))
    }

    /// Those that are not [quorate](Self::is_quorate).
    pub fn without_quorum(&self, reports: Reports) -> Vec<CellId> {
        self.ids().filter(|&cell| !self.is_quorate(cell, reports)).collect()
    }

    /// Begins a generation, whose first processes are those that have never been admitted. It assumes
    /// nothing. But it ends every other process, and none of its own can join an epoch that those have left open.
    /// No process that the old voters knew is left, so it also ends a change of the cells.
    ///
    /// `fresh` is to be above any generation that a lost copy of the operator's folder may have begun.
    pub fn with_new_generation(&self, reports: Reports, fresh: Epoch) -> Cells {
        let next = self.with_defence(self.defence, reports, fresh);
        let unspent = reports.iter().filter(|(_, report)| !report.state.was_admitted());
        let first = Vec::from_iter(unspent.map(|(node, it)| (*node, it.number.process().into())));
        let is_first = |node| first.iter().any(|it| it.0 == node);
        // The rest start afresh. If these cannot admit them, the next generation would have to do without these.
        let can_follow = |node| next.cell_of(node).is_none_or(|it| next.is_admission(it, is_first));
        let will_do = reports.iter().all(|it| is_first(it.0) || can_follow(it.0))
            && next.ids().any(|cell| next.is_check(cell, is_first));
        let admitted = CrashVector::vouched(next.generation, if will_do { &first } else { &[] });
        self.followed_by(Cells { vector: admitted.clone(), admitted, ..next })
    }

    /// Begins a generation that admits nobody. One setting's checks need not meet another's admissions, so no
    /// process may outlast the change.
    pub fn with_defence(&self, defence: Defence, reports: Reports, fresh: Epoch) -> Cells {
        let seen = reports.iter().map(|it| it.1.number.epoch).fold(self.generation, Epoch::max);
        let generation = fresh.max(seen + 1);
        let (fresh, machines) = (Cells::new(defence, self.cells.clone()), self.machines.clone());
        self.followed_by(Cells { generation, machines, ..fresh })
    }

    /// Whether the operator has admitted some process of this node.
    pub fn admits(&self, node: NodeId) -> bool {
        self.admitted.of(node).is_some()
    }

    /// The first of a readmission's two steps. It admits nobody, and so assumes nothing. Once a process has it, that
    /// votes only for askers who have it too, and whose numbers are therefore above every earlier one.
    pub fn renumbered(&self) -> Cells {
        self.followed_by(self.clone())
    }

    /// The second. It admits the processes of each cell that is not quorate, on the operator's word that no other process
    /// of their nodes is running now. A cell is left out unless those that have the first step meet every admission, or
    /// the other voters could go on admitting without word of it. `None` if nobody would be admitted.
    ///
    /// They get the one number that is above every process from before the first step, and below every process
    /// that voters can admit from now on. So however late this arrives, it displaces none of those.
    pub fn readmitting(&self, reports: Reports) -> Option<Cells> {
        let current = reports.iter().filter(|(_, report)| report.number.epoch >= self.generation);
        let informed = current.filter(|(_, report)| report.has(self));
        let answers = |node| informed.clone().any(|it| it.0 == node);
        let helped =
            self.without_quorum(reports).into_iter().filter(|&it| self.is_check(it, answers));
        let nodes = BTreeSet::from_iter(helped.flat_map(|cell| self.concerned(cell)));
        let (running, waiting): (Vec<_>, Vec<_>) =
            informed.filter(|it| nodes.contains(&it.0)).partition(|it| it.1.state.was_admitted());
        let least = self.lowest_number();
        let new =
            waiting.iter().map(|(node, it)| (*node, it.number.above(None, self.generation, least)));
        let others = self.admitted.entries().filter(|it| !nodes.contains(&it.0));
        let admitted = new.clone().chain(others).collect();
        let running = running.iter().map(|(node, it)| (*node, it.number));
        let vector = running.chain(new).chain(self.vector.entries()).collect();
        (!waiting.is_empty()).then(|| self.followed_by(Cells { admitted, vector, ..self.clone() }))
    }

    /// A cell's nodes, and during a change the other voters that it needs.
    pub fn concerned(&self, cell: CellId) -> impl Iterator<Item = NodeId> {
        self.cells[usize::from(cell)].nodes.iter().copied().chain(self.voters_of(cell))
    }

    /// The first of the two steps that change the cells. A quorum is now one of the new cell, and of each old one
    /// that gives it a node. No change may be under way.
    pub fn changing_to(&self, next: Vec<Cell>) -> Cells {
        assert!(!self.is_changing(), "the old voters of the last change would be forgotten");
        let cells = in_order(next);
        let former = self.cells.iter().filter(|&old| !cells.contains(old)).cloned().collect();
        self.followed_by(Cells { cells, former, ..self.clone() })
    }

    /// The second, which hands the new voters all that the old ones knew. `None` until an admission's quorum of each
    /// old cell has taken the first. No process is admitted and no check passes without the new voters after that.
    pub fn changed(&self, reports: Reports) -> Option<Cells> {
        let is_informed = |it: &ProcessReport| it.has(self) && it.state.was_admitted();
        let informed = reports.iter().filter(|it| is_informed(&it.1));
        let informed = informed.map(|(node, it)| (*node, it.number, &it.vector));
        let vectors = informed.clone().map(|it| it.2).chain([&self.vector]);
        let vector: CrashVector = vectors.flat_map(CrashVector::entries).collect();
        let votes = |node| informed.clone().any(|it| it.0 == node && Some(it.1) == vector.of(node));
        let has_handed_over = self.former.iter().all(|old| old.is_admission(self.defence, votes));
        let next = Cells { former: Vec::new(), vector, ..self.clone() };
        has_handed_over.then(|| self.followed_by(next))
    }

    /// Puts each new node in the cell of `choice`, and takes out those that have been retired. No vote changes, so
    /// this takes one step. It leaves a retired voter in, for [`Cells::validate`] to refuse.
    pub fn seat(&mut self, active: &BTreeSet<NodeId>, choice: impl Fn(NodeId, &[Cell]) -> usize) {
        self.machines.spares.retain(|node| active.contains(node));
        for Cell { nodes, voters } in self.cells.iter_mut().chain(&mut self.former) {
            nodes.retain(|node| active.contains(node) || voters.iter().any(|it| it.node == *node));
        }
        for &node in active {
            if self.cell_of(node).is_none()
                && let chosen = choice(node, &self.cells)
                && let Some(cell) = self.cells.get_mut(chosen)
            {
                cell.nodes.insert(cell.nodes.partition_point(|&it| it < node), node);
            }
        }
    }

    /// Gives the next step its number and its id.
    fn followed_by(&self, next: Cells) -> Cells {
        let kept = &self.ancestors[self.ancestors.len().saturating_sub(MOST_ANCESTORS - 1)..];
        let ancestors = [kept, &[self.id]].concat();
        let next = Cells { number: self.number + 1, ancestors, ..next };
        Cells { id: xxh3_64(&borsh::to_vec(&next).expect("it is plain data")), ..next }
    }
}
