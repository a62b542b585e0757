//! Several lives of one node. The host chooses which of them is at the node's address.

use std::sync::Arc;

use pawl_core::NodeId;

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

    /// Gives the latest membership to the life that is at the address now, and not to the node's others.
    pub fn take_up_latest(&mut self, node: NodeId) {
        let saved = std::mem::take(&mut self.saved[usize::from(node)]);
        self.announce(&[node]);
        self.saved[usize::from(node)] = saved;
    }
}
