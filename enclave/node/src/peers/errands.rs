//! The writes that peers have forwarded to one event loop, and where their outcomes go.

use std::sync::atomic::Ordering::SeqCst;

use pawl_core::{Outcome, Ticket, Write};
use pawl_trust::Identity;
use pawl_wire::Frame;
use slab::Slab;

use super::{Links, Route};
use crate::audit::{Attempt, Source};
use crate::state::Node;

/// Marks the coordinator's tickets for these writes. No client's ticket has this bit.
const ERRAND: Ticket = 1 << 62;

/// Each with its number at the sender, and what the audit log is to say of it.
#[derive(Default)]
pub(super) struct Errands(Slab<(Route, u64, Option<Attempt>)>);

impl Errands {
    /// Gives the coordinator's ticket for a forwarded write.
    pub fn take_on(&mut self, route: Route, number: u64, write: &Write, node: &Node) -> Ticket {
        let is_a_peers = route.from != Identity::Node(node.id);
        node.errands.fetch_add(1, SeqCst);
        node.has_deputised.fetch_or(is_a_peers, SeqCst);
        let attempt = node.audit_log.as_ref().filter(|_| is_a_peers).map(|_| Attempt::of(write));
        ERRAND | self.0.insert((route, number, attempt)) as Ticket
    }

    /// Takes the peers' outcomes out of `outcomes`, and sends them.
    pub fn answer(
        &mut self,
        outcomes: &mut Vec<(Ticket, Outcome)>,
        node: &Node,
        links: &mut Links,
    ) {
        for (ticket, outcome) in outcomes.extract_if(.., |(it, _)| *it & ERRAND != 0) {
            let (route, number, attempt) = self.0.remove((ticket ^ ERRAND) as usize);
            if let (Some(log), Some(attempt), Identity::Node(peer)) =
                (&node.audit_log, attempt, route.from)
            {
                log.add(attempt.end(&outcome, Some(Source::Peer(peer))));
            }
            links.reply(route, Frame::Delegated { number, outcome: Box::new(outcome) });
            node.errands.fetch_sub(1, SeqCst);
        }
    }
}
