//! How near a cell is to needing the operator. It is for people, and decides no answer.

use serde::Serialize;

use crate::{Cell, CellId, Cells, Defence, NodeId};

/// A cell as somebody sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CellHealth {
    pub cell: CellId,
    pub nodes: Vec<NodeId>,
    /// During a change, the old ones too.
    pub voters: Vec<NodeId>,
    /// Those that do not answer, or have not been admitted.
    pub absent_voters: Vec<NodeId>,
    /// See [`Cells::margin`].
    pub margin: i32,
    pub margin_when_whole: i32,
    /// If not, its nodes serve nothing.
    pub passes_checks: bool,
    /// The nodes that answer, and that too few voters are left to admit.
    pub unadmitted: Vec<NodeId>,
}

impl Cells {
    /// Of each cell, unless the defence needs no voter. `is_admitted` is `None` for a node that does not answer.
    pub fn health(&self, is_admitted: impl Fn(NodeId) -> Option<bool>) -> Vec<CellHealth> {
        let is_in = |node| is_admitted(node) == Some(true);
        let health = |(cell, Cell { nodes, .. }): (CellId, &Cell)| {
            let margin = self.margin(cell, is_in)?;
            let waits = |&node: &NodeId| margin < 0 && is_admitted(node) == Some(false);
            Some(CellHealth {
                cell,
                nodes: nodes.clone(),
                voters: self.voters_of(cell).collect(),
                absent_voters: self.voters_of(cell).filter(|&node| !is_in(node)).collect(),
                margin,
                margin_when_whole: self.margin(cell, |_| true)?,
                passes_checks: self.is_check(cell, is_in),
                unadmitted: nodes.iter().copied().filter(waits).collect(),
            })
        };
        self.ids().zip(self.cells()).filter_map(health).collect()
    }

    /// How many more of the cell's voters may restart or be lost, whichever they are, and leave enough to admit
    /// a process. It is -1 if too few are left already, and `None` if the defence needs no voter.
    pub fn margin(&self, cell: CellId, has: impl Fn(NodeId) -> bool) -> Option<i32> {
        let margins = self.deciding(cell).map(|it| it.margin(self.defence, &has));
        margins.min().filter(|_| self.defence != Defence::TrustSingleCopies)
    }
}

impl CellHealth {
    /// Whether a shard with these members depends on it.
    pub fn has_any(&self, members: &[NodeId]) -> bool {
        members.iter().any(|node| self.nodes.binary_search(node).is_ok())
    }
}

impl Cell {
    fn margin(&self, defence: Defence, has: impl Fn(NodeId) -> bool) -> i32 {
        let mut left = Vec::from_iter(self.voters.iter().filter(|voter| has(voter.node)));
        let mut margin = -1;
        loop {
            let admits_without = |lost: Option<NodeId>| {
                let stays = |node| Some(node) != lost && left.iter().any(|it| it.node == node);
                self.is_admission(defence, stays)
            };
            if !admits_without(None) {
                return margin;
            }
            let harm = |&at: &usize| (!admits_without(Some(left[at].node)), left[at].votes);
            let Some(worst) = (0..left.len()).max_by_key(harm) else { return margin + 1 };
            left.swap_remove(worst);
            margin += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Voter;

    /// Against every set of voters that could be in, and every set that could then be lost.
    #[test]
    fn the_margin_is_the_most_that_may_be_lost_whichever_they_are() {
        let layouts: [&[(u8, u16)]; 4] = [
            &[(1, 0), (1, 1), (1, 2), (1, 3), (1, 4), (1, 5), (1, 6)],
            &[(1, 0), (1, 0), (1, 0), (1, 1), (1, 1), (2, 2), (1, 2)],
            &[(1, 0), (1, 0), (1, 0), (1, 0), (2, 1), (2, 1), (3, 1)],
            &[(1, 0), (1, 1)],
        ];
        for (layout, defence) in
            layouts.iter().flat_map(|it| [(it, Defence::Majority), (it, Defence::CloneSafe)])
        {
            let voter = |(node, &(votes, rack))| Voter { node, votes, rack };
            let voters = Vec::from_iter((0..).zip(*layout).map(voter));
            let nodes = voters.iter().map(|it| it.node).collect();
            let cells = Cells::new(defence, vec![Cell { nodes, voters }]);
            let sets = || 0..1_u32 << layout.len();
            for has in sets() {
                let is_fatal =
                    |lost: &u32| !cells.is_admission(0, |it| (has & !lost) >> it & 1 == 1);
                let fewest = sets().filter(is_fatal).map(u32::count_ones).min().unwrap();
                assert_eq!(cells.margin(0, |it| has >> it & 1 == 1), Some(fewest as i32 - 1));
            }
        }
    }

    #[test]
    fn during_a_change_the_weaker_list_of_voters_counts() {
        let cells = Cells::new(Defence::Majority, vec![Cell::of_equals(0..5)]);
        let changing = cells.changing_to(vec![Cell::of_equals(0..11)]);
        assert_eq!(changing.margin(0, |_| true), Some(2));
        assert_eq!(changing.margin(0, |node| node < 6), Some(0));
    }
}
