//! One worker's part in the audit log.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use pawl_core::{HEALING, Micros, OfferId, Outcome, Write};
use pawl_resp::Denial;

use super::{Attempt, AuditLog, Entry, Source};

/// Offers that nobody accepts pile up, so all are forgotten at this many.
const MAX_OFFERS: usize = 1 << 14;

pub(crate) struct Trail {
    log: Arc<AuditLog>,
    /// By ticket.
    attempts: HashMap<u32, Attempt>,
    /// When the write of each offer arrived. Its record has that time, so the copy that accepts it must too.
    offers: HashMap<OfferId, Micros>,
    /// Those of the client that has the worker's attention.
    entries: Vec<Entry>,
}

impl Trail {
    pub fn new(log: Arc<AuditLog>) -> Trail {
        Trail { log, attempts: HashMap::new(), offers: HashMap::new(), entries: Vec::new() }
    }

    pub fn on_write(&mut self, ticket: u32, write: &mut Write) {
        let (accepted, time) = (write.accepts(), &mut write.authorship.time);
        let arrived = accepted.and_then(|id| self.offers.remove(&id));
        *time = arrived.filter(|it| it.abs_diff(*time) < HEALING).unwrap_or(*time);
        self.attempts.insert(ticket, Attempt::of(write));
    }

    pub fn on_outcome(&mut self, ticket: u32, outcome: &Outcome) {
        if !matches!(outcome, Outcome::Read(_))
            && let Some(attempt) = self.attempts.remove(&ticket)
        {
            if let Outcome::Offer(offer) = outcome {
                if self.offers.len() >= MAX_OFFERS {
                    self.offers.clear();
                }
                self.offers.insert(offer.id, attempt.time);
            }
            self.entries.extend(attempt.end(outcome, None));
        }
    }

    pub fn on_denied(&mut self, denial: Denial) {
        self.entries.push(Entry::of_denial(denial, super::unix_time()));
    }

    /// Follows each call of a session, and logs what came of it.
    pub fn on_served(&mut self, client: Option<SocketAddr>) {
        if !self.entries.is_empty() {
            let source = client.map(Source::Client);
            self.log.add(self.entries.drain(..).map(|entry| Entry { source, ..entry }));
        }
    }
}
