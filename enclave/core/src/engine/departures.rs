//! A stopping node's members serve until the writes that its peers have under way have ended.
//!
//! A member that has just recovered outbids those writes, and is needed as soon as the next one leaves. If nodes
//! left at once, a rolling restart would outbid a slow write until it ran out of time.

use super::{Host, Links, Origin, Step};
use crate::{Micros, NodeId};

#[derive(Clone)]
pub(super) struct Departures<R> {
    /// The peers that wait for this loop's writes, each since when.
    waiting: Vec<(R, Micros)>,
    /// The peers on which later writes do not count, each for as long as requests go by this link.
    shunned: Vec<(NodeId, R)>,
}

impl<R> Default for Departures<R> {
    fn default() -> Self {
        Departures { waiting: Vec::new(), shunned: Vec::new() }
    }
}

impl<H: Host, L: Links> Step<'_, H, L> {
    pub fn on_leaving(&mut self, Origin { node, route, .. }: Origin<L::Route>) {
        self.engine.departures.waiting.push((route, self.now));
        if self.links.sends_by(route) {
            self.engine.coordinator.on_leaving(node, self.now);
            self.engine.departures.shunned.push((node, route));
        }
    }

    pub(super) fn follow_departures(&mut self) {
        let (Departures { waiting, shunned }, coordinator) =
            (&mut self.engine.departures, &mut self.engine.coordinator);
        for (peer, _) in shunned.extract_if(.., |it| !self.links.sends_by(it.1)) {
            coordinator.on_unreachable(peer, self.now);
        }
        for (route, _) in waiting.extract_if(.., |it| !coordinator.has_a_write_begun_by(it.1)) {
            self.links.dismiss(route);
        }
    }
}
