//! Finds the cells of which this node can pass no check, so that it refuses their requests at once. It goes by the
//! heartbeat and the peers' statuses, so a mistake costs a refusal or a wait, and never an answer.

use std::collections::{BTreeMap, BTreeSet};

use crate::{BRIEF_WAIT, CellId, Membership, Micros, NodeId, Snapshot};

#[derive(Default)]
pub struct LostCells {
    /// Since when each has seemed to lack the voters. It is empty at rest.
    since: BTreeMap<CellId, Micros>,
    lost: BTreeSet<CellId>,
    /// The nodes of those.
    nodes: BTreeSet<NodeId>,
}

impl LostCells {
    /// Call it every so often, and not only when `can_vote` changes. Returns whether it has found anything new.
    ///
    /// A process that is not admitted passes no check either. But it asks the members all the same, since only
    /// they can say whether a shard has halted.
    pub fn judge(
        &mut self,
        own: &Snapshot,
        can_vote: impl Fn(NodeId) -> bool,
        now: Micros,
    ) -> bool {
        let cells = &own.cells;
        let lacking = cells.ids().filter(|&it| own.is_admitted && !cells.is_check(it, &can_vote));
        self.since = lacking.map(|it| (it, self.since.get(&it).map_or(now, |&at| at))).collect();
        // The operator admits a whole cell at once, and the voters' statuses follow a little later.
        self.lost =
            self.since.iter().filter(|it| now >= it.1 + BRIEF_WAIT).map(|it| *it.0).collect();
        let nodes = self.lost.iter().flat_map(|&it| &cells.cells()[usize::from(it)].nodes);
        let nodes = BTreeSet::from_iter(nodes.copied());
        std::mem::replace(&mut self.nodes, nodes) != self.nodes
    }

    pub fn count(&self) -> usize {
        self.lost.len()
    }

    /// Whether no reply of this node could be counted.
    pub fn has(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    pub fn stop_reads_of(&self, shard: &Membership) -> bool {
        !self.nodes.is_empty() && !shard.can_read(|node| !self.has(node))
    }
}
