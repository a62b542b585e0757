//! The writes that peers have forwarded to one event loop, and where their outcomes go.

use std::sync::atomic::Ordering::SeqCst;

use pawl_core::{Outcome, Ticket, Write};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};
use slab::Slab;

use super::{Links, Route};
use crate::audit::{Attempt, Source};
use crate::state::{Mail, Node};

/// Marks the coordinator's tickets for these writes. No client's ticket has this bit.
const ERRAND: Ticket = 1 << 62;

#[derive(Default)]
pub(super) struct Errands(Slab<Sender>);

enum Sender {
    /// With the write's number there, and what the audit log is to say of it.
    Peer(Route, u64, Option<Attempt>),
    /// Another loop of this node, by whose link it came.
    Loop(Lane, Ticket),
}

impl Errands {
    /// Gives the coordinator's ticket for a peer's write.
    pub fn take_on(&mut self, route: Route, number: u64, write: &Write, node: &Node) -> Ticket {
        node.errands.fetch_add(1, SeqCst);
        node.has_deputised.store(true, SeqCst);
        let attempt = node.audit_log.as_ref().map(|_| Attempt::of(write));
        ERRAND | self.0.insert(Sender::Peer(route, number, attempt)) as Ticket
    }

    /// The same for one that another loop has taken on.
    pub fn take_over(&mut self, (lane, ticket): (Lane, Ticket)) -> Ticket {
        ERRAND | self.0.insert(Sender::Loop(lane, ticket)) as Ticket
    }

    /// Takes the peers' outcomes out of `outcomes`, and sends them.
    pub fn answer(
        &mut self,
        outcomes: &mut Vec<(Ticket, Outcome)>,
        node: &Node,
        links: &mut Links,
    ) {
        for (ticket, outcome) in outcomes.extract_if(.., |(it, _)| *it & ERRAND != 0) {
            let (route, number, attempt) = match self.0.remove((ticket ^ ERRAND) as usize) {
                Sender::Peer(route, number, attempt) => (route, number, attempt),
                Sender::Loop(lane, ticket) => {
                    node.mailbox(lane).post(Mail::Outcome(ticket, Box::new(outcome)));
                    continue;
                }
            };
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
