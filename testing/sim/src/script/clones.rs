//! Several lives of one node. The host chooses which of them is at the node's address.

use std::sync::Arc;

use pawl_core::{MEMORY, Message, NodeId, Pull};
use pawl_operator_core::{Procedure, Step};

use super::{Envelope, MOST_POLLS, Script};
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

    /// Has `peers` enrol a new life, which then copies nothing.
    pub fn enrol(&mut self, node: NodeId, peers: &[NodeId]) {
        let hints = self.claim_serving(peers);
        for _ask_for_a_number_and_then_enrol in 0..2 {
            self.poll(node, &hints);
            self.exchange_all(is_enrolment);
        }
        self.wait(MEMORY);
    }

    /// As [`Script::enrol`], but the others of `peers` only say which numbers are taken.
    pub fn enrol_at_only(&mut self, node: NodeId, peers: &[NodeId], only: NodeId) {
        let hints = self.claim_serving(peers);
        self.poll(node, &hints);
        self.exchange_all(is_enrolment);
        self.poll(node, &hints);
        self.in_flight.retain(|envelope| envelope.to == only);
        self.exchange_all(is_enrolment);
        self.wait(MEMORY);
    }

    /// As [`Script::recover`], but no further member is asked to enrol it.
    pub fn recover_unannounced(&mut self, node: NodeId, peers: &[NodeId]) {
        let hints = self.claim_serving(peers);
        for _ in 0..MOST_POLLS {
            self.poll(node, &hints);
            self.in_flight.retain(|envelope| !is_enrolment(envelope));
            self.exchange_all(|envelope| envelope.from == node);
        }
    }

    /// Gives the latest membership to the life that is at the address now, and not to the node's others.
    pub fn take_up_latest(&mut self, node: NodeId) {
        let saved = std::mem::take(&mut self.saved[usize::from(node)]);
        self.announce(&[node]);
        self.saved[usize::from(node)] = saved;
    }

    /// On the operator's word that each of `alone` runs only once.
    pub fn readmission(&self, alone: &[NodeId]) -> Procedure {
        let mut procedure = Procedure::readmit(self.membership(), 0, alone.to_vec());
        procedure.set_clone_safe(self.is_clone_safe);
        procedure
    }

    /// A whole command, by an operator who can reach only `nodes`.
    pub fn readmit(&mut self, alone: &[NodeId], nodes: &[NodeId]) -> Step {
        self.carry_on(&mut self.readmission(alone), nodes)
    }
}

fn is_enrolment(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Pull { pull: Pull::Enrol(_), .. })
}
