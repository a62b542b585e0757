//! Where a request went, for a person who wonders why it was slow.

use pawl_core::NodeId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Asked {
    nodes: [NodeId; 3],
    count: u8,
    /// If the request has succeeded, this node gave its outcome.
    pub last_reply: Option<NodeId>,
}

impl Asked {
    /// The first three that were sent a copy, in that order.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes[..self.count.into()]
    }

    pub(super) fn on_call(&mut self, node: NodeId) {
        if self.nodes().len() < self.nodes.len() && !self.nodes().contains(&node) {
            self.nodes[usize::from(self.count)] = node;
            self.count += 1;
        }
    }
}
