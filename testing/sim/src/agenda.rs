//! Simulated time, and what is due to happen.

use std::collections::BTreeMap;

use pawl_core::Micros;

pub struct Agenda<Event> {
    now: Micros,
    /// How many events have been added. It orders those that are due together.
    added: u64,
    events: BTreeMap<(Micros, u64), Box<Event>>,
}

impl<Event> Default for Agenda<Event> {
    fn default() -> Self {
        Agenda { now: 0, added: 0, events: BTreeMap::new() }
    }
}

impl<Event> Agenda<Event> {
    /// The true time, which no node can see.
    pub fn now(&self) -> Micros {
        self.now
    }

    pub fn add(&mut self, delay: Micros, event: Event) {
        self.added += 1;
        self.events.insert((self.now + delay, self.added), Box::new(event));
    }

    /// Moves time on to the next event, or to `limit` if that comes first.
    pub fn next_until(&mut self, limit: Micros) -> Option<Event> {
        let next = self.events.first_entry().filter(|next| next.key().0 <= limit);
        self.now = next.as_ref().map_or(limit, |next| next.key().0);
        next.map(|next| *next.remove())
    }
}
