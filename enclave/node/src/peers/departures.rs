//! A stopping node's members serve until the writes that its peers have under way have ended.
//!
//! A member that has just recovered outbids those writes, and is needed as soon as the next one leaves. If nodes
//! left at once, a rolling restart would outbid a slow write until it ran out of time.

use std::sync::mpsc::Sender;

use pawl_core::{Coordinator, Marks, Micros, NodeId};
use pawl_wire::Frame;

use super::{Links, Route};

#[derive(Default)]
pub(super) struct Departures {
    /// This node's. It is dropped once every peer has answered.
    own: Option<Sender<()>>,
    /// The peers that wait for this loop's writes, each since when.
    others: Vec<(Route, Micros)>,
    /// The peers on which later writes do not count, each for as long as requests go by this link.
    shunned: Vec<(NodeId, Route)>,
}

impl Departures {
    pub fn begin(&mut self, waiting: Sender<()>, links: &mut Links) {
        links.announce_leaving();
        self.own = Some(waiting);
    }

    pub fn on_leaving(
        &mut self,
        peer: NodeId,
        route: Route,
        coordinator: &mut Coordinator,
        links: &Links,
    ) {
        self.others.push((route, links.now));
        if links.sends_by(route) {
            coordinator.on_leaving(peer, links.now);
            self.shunned.push((peer, route));
        }
    }

    /// At the end of each turn.
    pub fn follow(&mut self, coordinator: &mut Coordinator, links: &mut Links) {
        for (peer, _) in self.shunned.extract_if(.., |it| !links.sends_by(it.1)) {
            coordinator.on_unreachable(peer, links.now);
        }
        let is_free = |it: &mut (Route, Micros)| !coordinator.has_a_write_begun_by(it.1);
        for (route, _) in self.others.extract_if(.., is_free) {
            links.reply(route, Frame::Marked);
        }
        self.own.take_if(|_| !links.await_marks());
    }
}
