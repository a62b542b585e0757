//! One worker's part in the audit log.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use pawl_core::{Micros, Outcome, Ticket, Write};
use pawl_resp::Denial;

use super::{Attempt, AuditLog, Batch, Entry, LONGEST_WAIT, Source};

pub(crate) struct Trail {
    log: Arc<AuditLog>,
    /// By ticket.
    attempts: HashMap<u32, Attempt>,
    /// The refusals of the client that has the worker's attention.
    entries: Vec<Entry>,
    held: VecDeque<Held>,
}

/// The outcome of a write whose line has yet to be flushed.
struct Held {
    batch: Batch,
    until: Micros,
    outcome: (Ticket, Outcome),
}

impl Trail {
    pub fn new(log: Arc<AuditLog>) -> Trail {
        Trail { log, attempts: HashMap::new(), entries: Vec::new(), held: VecDeque::new() }
    }

    pub fn on_write(&mut self, ticket: u32, write: &Write) {
        self.attempts.insert(ticket, Attempt::of(write));
    }

    /// Logs the writes among `outcomes`. Those that succeeded are taken out, and a later call puts them back.
    pub fn hold_back(
        &mut self,
        outcomes: &mut Vec<(Ticket, Outcome)>,
        client_of: impl Fn(Ticket) -> Option<SocketAddr>,
        now: Micros,
    ) {
        let mut entries = Vec::new();
        let succeeded = Vec::from_iter(outcomes.extract_if(.., |(ticket, outcome)| {
            let is_read = matches!(outcome, Outcome::Read(_));
            let attempt = if is_read { None } else { self.attempts.remove(&(*ticket as u32)) };
            let entry =
                attempt.and_then(|it| it.end(outcome, client_of(*ticket).map(Source::Client)));
            let has_succeeded = entry.as_ref().is_some_and(Entry::is_of_a_success);
            entries.extend(entry);
            has_succeeded
        }));
        if !entries.is_empty() {
            self.log.add(entries);
        }
        if !succeeded.is_empty() {
            let (batch, until) = (self.log.hurry(), now + LONGEST_WAIT);
            self.held.extend(succeeded.into_iter().map(|outcome| Held { batch, until, outcome }));
        }
        if !self.held.is_empty() {
            let flushed = self.log.flushed().unwrap_or(Batch::MAX);
            let is_due = |it: &mut Held| it.batch <= flushed || it.until <= now;
            outcomes.extend(std::iter::from_fn(|| Some(self.held.pop_front_if(is_due)?.outcome)));
        }
    }

    /// When to call [`Trail::hold_back`], if no flush comes sooner.
    pub fn deadline(&self) -> Option<Micros> {
        self.held.front().map(|it| it.until)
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
