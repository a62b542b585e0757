//! The nodes that this one does not watch, as in a large cluster.
//!
//! A Redis client may write to any shard here, and its connection is bound to that shard's era. It also asks
//! here for a slot map, which names every node. So each is asked for its status now and then.

use std::collections::HashMap;

use pawl_core::{Micros, NodeId};
use pawl_wire::{Frame, Status};

use super::UNREACHABLE_AFTER;
use crate::peers::Exchange;
use crate::state::Node;

/// Each is asked once in this many ticks.
const TICKS_PER_GLANCE: NodeId = 8;

pub(super) struct Glances {
    /// Counts the ticks up to [`TICKS_PER_GLANCE`].
    turn: NodeId,
    /// When each was asked that has not answered, until it is given up.
    asked_at: HashMap<NodeId, Micros>,
}

impl Glances {
    pub fn new(me: NodeId) -> Glances {
        Glances { turn: me, asked_at: HashMap::new() }
    }

    /// `watched` is in rising order.
    pub fn tick(&mut self, node: &Node, watched: &[NodeId], exchange: &mut Exchange) {
        let Exchange { layout, links, .. } = exchange;
        for (peer, _) in self.asked_at.extract_if(|_, at| links.now >= *at + UNREACHABLE_AFTER) {
            node.view.write().record_glance(peer, false);
        }
        self.turn = (self.turn + 1) % TICKS_PER_GLANCE;
        for peer in layout.manifest().active_node_ids() {
            let is_unwatched = || peer != node.id && watched.binary_search(&peer).is_err();
            if peer % TICKS_PER_GLANCE == self.turn && is_unwatched() {
                self.asked_at.entry(peer).or_insert(links.now);
                links.send_frame(peer, Frame::Survey);
            }
        }
    }

    pub fn on_status(&mut self, node: &Node, from: NodeId, status: &Status, now: Micros) {
        self.asked_at.remove(&from);
        let mut view = node.view.write();
        view.record_epochs(from, status, now);
        view.record_glance(from, !(status.is_stopping || status.is_shut_out()));
    }
}
