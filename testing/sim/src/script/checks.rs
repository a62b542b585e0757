//! Checks in a script. Each reaches its voters at once, and so ahead of its round's requests, unless the test says not.

use std::sync::Arc;

use pawl_core::{
    Cells, CrashVector, Defence, INTERVAL, LateChecks, Message, NodeId, OwnProcess, ProcessNumber,
    Snapshot,
};

use super::{Envelope, Round, Script};
use crate::node::Sent;

/// The process of a request's coordinator, where that is none of the nodes'.
#[derive(Clone, Default, Hash)]
pub(super) struct Outsider(Option<Arc<Snapshot>>);

impl Outsider {
    /// One whose home has been replaced hears no more from that process, so it cannot vote for it.
    pub fn follow(&mut self, any: ProcessNumber, cells: &Arc<Cells>, has_a_home: bool) {
        let is_admitted = !has_a_home || cells.defence == Defence::TrustSingleCopies;
        if self.0.as_ref().is_none_or(|it| it.cells != *cells) {
            let new = Snapshot::new(any, is_admitted, Arc::clone(cells), CrashVector::default());
            self.0 = Some(Arc::new(new));
        }
    }
}

impl OwnProcess for Outsider {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        self.0.as_ref()
    }

    fn merge(&mut self, vector: &CrashVector) {
        let Some(old) = &mut self.0 else { return };
        let merged = old.vector().entries().chain(vector.entries()).collect();
        *old = Arc::new(Snapshot::new(old.own, old.is_admitted, Arc::clone(&old.cells), merged));
    }
}

impl Script {
    /// Ends a turn of a node's own coordinator.
    pub(super) fn post_with_checks(&mut self, id: NodeId, mut out: Sent) {
        let (now, node) = (self.now, self.node(id));
        node.engine.coordinator.send_checks(&mut node.cell_state, now, &mut out);
        self.post(id, out);
        if !self.holds_checks {
            self.deliver_checks(id, id);
        }
    }

    /// Delivers the checks that `from` has sent, to the voters that hear its node.
    pub(super) fn deliver_checks(&mut self, from: NodeId, home: NodeId) {
        let is_check = |it: &Envelope| it.from == from && it.round() == Round::Check;
        if let Some(node) = self.nodes.get(usize::from(home)) {
            self.in_flight
                .retain(|it| !(is_check(it) && node.cell_state.unheard_by.contains(&it.to)));
        }
        self.exchange_all(is_check);
    }

    /// Only the checks' own clock moves meanwhile, and only for as long as it takes to try every voter.
    pub(super) fn passes_a_late_check(&mut self, id: NodeId) -> bool {
        let (mut late, start) = (LateChecks::default(), self.now);
        let node = self.node(id);
        node.engine.coordinator.send_checks(&mut node.cell_state, start, &mut Sent::new());
        late.hold((), &mut node.engine.coordinator, start);
        for now in (0..4).map(|tries| start + tries * INTERVAL) {
            let (node, mut out) = (self.node(id), Sent::new());
            if let Some(checked) =
                late.release(&mut node.engine.coordinator, &mut node.cell_state, now)
            {
                return checked.has_passed;
            }
            node.engine.coordinator.send_checks(&mut node.cell_state, now, &mut out);
            self.post(id, out);
            self.deliver_checks(id, id);
        }
        false
    }

    /// The same for the node's pages, which it adds to `answers`. Those that still wait then run out of time.
    pub(super) fn await_late_checks(&mut self, id: NodeId, answers: &mut Sent) {
        let start = self.now;
        for wait in (0..4).map(|tries| tries * INTERVAL).chain([self.settings.deadline]) {
            if !self.nodes[usize::from(id)].engine.awaits_a_check() {
                return;
            }
            let mut out = Sent::new();
            self.node(id).end_turn(start + wait, &mut out);
            answers.extend(out.extract_if(.., |it| matches!(it.1, Message::Page { .. })));
            self.post(id, out);
            self.deliver_checks(id, id);
        }
    }
}
