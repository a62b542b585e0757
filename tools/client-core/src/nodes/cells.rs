//! What a client makes of a node that cannot reach most of some cell.
//!
//! That node cannot serve the cell, and may be the one that is cut off. So it is asked last for the cell's shards, and
//! its word keeps the client from none of the cell's nodes.

use std::collections::BTreeMap;

use pawl_core::{Advice, CellId, NodeId, Route};

use super::Nodes;

impl Nodes {
    pub fn has_lost_cell(&self, node: NodeId, route: &Route) -> bool {
        self.all[usize::from(node)].lost_cells.contains(&route.replicas[0].cell)
    }

    /// Gives the part of the advice that is to be believed.
    pub(super) fn note_lost_cells(&mut self, adviser: NodeId, advice: Advice) -> Advice {
        let lost = self.cells_lost_in(&advice);
        let is_spared =
            |node| node != adviser && self.seat(node).is_some_and(|it| lost.contains(&it.cell));
        let advice = if lost.is_empty() { advice } else { advice.sparing(is_spared) };
        self.all[usize::from(adviser)].lost_cells = lost;
        advice
    }

    /// None in a cluster of one cell, where a node that is cut off from most others says that it is away itself.
    fn cells_lost_in(&self, advice: &Advice) -> Vec<CellId> {
        if !advice.troubled().any(|(_, it)| it.is_away) {
            return Vec::new();
        }
        let mut margins = BTreeMap::<CellId, i32>::new();
        for seat in self.seats.iter().flatten() {
            *margins.entry(seat.cell).or_default() +=
                if advice.of(seat.node).is_away { -1 } else { 1 };
        }
        let has_several = margins.len() > 1;
        margins
            .into_iter()
            .filter(|&(_, margin)| has_several && margin < 0)
            .map(|it| it.0)
            .collect()
    }
}
