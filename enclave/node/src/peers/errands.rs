//! The writes that peers have forwarded to one event loop, and where their outcomes go.

use std::sync::atomic::Ordering::SeqCst;

use pawl_core::{Outcome, Ticket};
use pawl_wire::Frame;
use slab::Slab;

use super::{Links, Route};
use crate::state::Node;

/// Marks the coordinator's tickets for these writes. No client's ticket has this bit.
const ERRAND: Ticket = 1 << 62;

/// Each with its number at the peer.
#[derive(Default)]
pub(super) struct Errands(Slab<(Route, u64)>);

impl Errands {
    /// Gives the coordinator's ticket for a peer's write.
    pub fn take_on(&mut self, route: Route, number: u64, node: &Node) -> Ticket {
        node.errands.fetch_add(1, SeqCst);
        node.has_deputised.store(true, SeqCst);
        ERRAND | self.0.insert((route, number)) as Ticket
    }

    /// Takes the peers' outcomes out of `outcomes`, and sends them.
    pub fn answer(
        &mut self,
        outcomes: &mut Vec<(Ticket, Outcome)>,
        node: &Node,
        links: &mut Links,
    ) {
        for (ticket, outcome) in outcomes.extract_if(.., |(it, _)| *it & ERRAND != 0) {
            let (route, number) = self.0.remove((ticket ^ ERRAND) as usize);
            links.reply(route, Frame::Delegated { number, outcome: Box::new(outcome) });
            node.errands.fetch_sub(1, SeqCst);
        }
    }
}
