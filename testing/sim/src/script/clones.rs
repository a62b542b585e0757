//! Several lives of one node. The host chooses which of them is at the node's address.

use std::sync::Arc;

use pawl_core::{Action, NodeId, Order, Standing};

use super::Script;
use crate::node::Node;

/// A life that is running, but that nothing reaches for now.
pub struct Hidden(NodeId, Arc<Node>);

impl Script {
    /// Starts the node again from a copy of its folder, and gives the life that was there.
    pub fn clone_node(&mut self, node: NodeId) -> Hidden {
        let hidden = Hidden(node, Arc::clone(&self.nodes[usize::from(node)]));
        self.restart(node, self.disk(node));
        hidden
    }

    pub fn swap(&mut self, Hidden(node, life): &mut Hidden) {
        std::mem::swap(&mut self.nodes[usize::from(*node)], life);
    }

    /// The operator says that this node's earlier lives are off.
    pub fn readmit(&mut self, node: NodeId) {
        let (_, report) = self.reports(&[node])[0];
        let Standing::Unadmitted { epoch } = report.standing else { panic!("{report:?}") };
        let order = Order {
            shard: 0,
            incarnation: report.incarnation,
            ballot: epoch,
            action: Action::Readmit,
        };
        self.obey(&[(node, order)], &[node]);
    }
}
