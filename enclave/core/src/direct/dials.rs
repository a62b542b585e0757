//! When a client dials the nodes that it lacks.
//!
//! A whole crowd loses a node, or starts, at one moment. So each client draws its *turn* for each node
//! from a window that the nodes give, and that grows with the crowd. Until then its requests go through
//! the nodes that it has. A node that advice calls away is not dialled, since it is dead or still loading.

use std::collections::BTreeMap;

use super::nodes::Nodes;
use crate::timing::{INTERVAL, MEMORY, SLOW_ROUND};
use crate::{Micros, NodeId};

/// With fewer connections that work, a client takes one turn early in each interval.
const ENOUGH_CONNECTIONS: usize = 3;
/// After this long, a node is dialled once although it is called away. The advice may be wrong.
const LONGEST_DEFERRAL: Micros = 10 * MEMORY;

#[derive(Clone, Default)]
pub(super) struct Dials {
    wanted: BTreeMap<NodeId, Dial>,
    /// No turn is taken early before this.
    next_early_at: Micros,
}

#[derive(Clone, Copy)]
struct Dial {
    failures: u32,
    wanted_at: Micros,
    /// The end of its pause, which no haste shortens.
    earliest: Micros,
    turn: Micros,
}

impl Dials {
    pub fn want(&mut self, node: NodeId, failures: u32, nodes: &mut Nodes, now: Micros) {
        let pause = (SLOW_ROUND * ((1 << failures.min(8)) - 1)).min(MEMORY);
        let earliest = now + pause / 2 + nodes.draw_below(pause / 2);
        let turn = earliest + nodes.draw_below(nodes.dial_window);
        self.wanted.insert(node, Dial { failures, wanted_at: now, earliest, turn });
    }

    /// Gives a node that is to be dialled now, and how many dials to it have failed.
    pub fn take_due(&mut self, nodes: &mut Nodes, now: Micros) -> Option<(NodeId, u32)> {
        loop {
            let (node, due_at) = self.next(nodes, now).filter(|&(_, due_at)| due_at <= now)?;
            let dial = self.wanted.get_mut(&node).expect("it is wanted");
            if nodes.peers.advice.of(node).is_away && now < dial.wanted_at + LONGEST_DEFERRAL {
                dial.earliest = now + INTERVAL;
                dial.turn = dial.earliest + nodes.draw_below(nodes.dial_window);
                continue;
            }
            if due_at < dial.turn {
                self.next_early_at = now + INTERVAL;
            }
            return self.wanted.remove(&node).map(|dial| (node, dial.failures));
        }
    }

    /// The node that is due first, and when.
    pub fn next(&self, nodes: &Nodes, now: Micros) -> Option<(NodeId, Micros)> {
        let is_short = !self.wanted.is_empty() && is_short_of_connections(nodes, now);
        let due_at = |dial: &Dial| match () {
            // Busy clients are few, and would load the nodes that relayed for them.
            _ if !nodes.peers.is_quiet => dial.earliest,
            _ if is_short => dial.turn.min(dial.earliest.max(self.next_early_at)),
            _ => dial.turn,
        };
        let first = self.wanted.iter().min_by_key(|(_, dial)| (due_at(dial).max(now), dial.turn));
        first.map(|(&node, dial)| (node, due_at(dial)))
    }
}

pub(super) fn is_short_of_connections(nodes: &Nodes, now: Micros) -> bool {
    let working = nodes.connected().filter(|&node| nodes.is_promising(node, now));
    working.take(ENOUGH_CONNECTIONS).count() < ENOUGH_CONNECTIONS
}
