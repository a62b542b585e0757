//! Which process of each node a voter has lately heard. A second copy waits while the first is heard, or the two
//! would replace each other for ever. No answer rests on this.

use std::collections::BTreeMap;

use super::ProcessId;
use crate::{Micros, NodeId, TICK};

/// A process polls each voter of its cell at every tick.
const HEARD_FOR: Micros = 2 * TICK;
/// Long enough for the process at a node's address to outlast a pause.
const REACHED_FOR: Micros = 8 * TICK;

/// Each with its time.
#[derive(Clone, Default, Hash)]
pub(super) struct Sightings {
    /// The latest process of each node, when it last called.
    heard: BTreeMap<NodeId, (ProcessId, Micros)>,
    /// The one that last answered a call to the node's address.
    reached: BTreeMap<NodeId, (ProcessId, Micros)>,
}

impl Sightings {
    pub fn on_heard(&mut self, node: NodeId, process: ProcessId, now: Micros) {
        self.heard.insert(node, (process, now));
    }

    pub fn on_reached(&mut self, node: NodeId, process: ProcessId, now: Micros) {
        self.reached.insert(node, (process, now));
    }

    pub fn forget(&mut self, node: NodeId, process: ProcessId) {
        for seen in [&mut self.heard, &mut self.reached] {
            if seen.get(&node).is_some_and(|it| it.0 == process) {
                seen.remove(&node);
            }
        }
    }

    /// A process that nobody can call is of no use, so the one at the node's address comes first.
    pub fn of(&self, node: NodeId, now: Micros) -> Option<ProcessId> {
        let reached = self.reached.get(&node).filter(|it| now < it.1 + REACHED_FOR);
        Some(reached.or(self.heard.get(&node).filter(|it| now < it.1 + HEARD_FOR))?.0)
    }
}
