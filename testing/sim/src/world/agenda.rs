//! Simulated time, and what is due to happen.

use std::collections::BTreeMap;

use pawl_core::{Ask, Message, Micros, NodeId, Order};

use super::direct::{Caller, ClientEvent};

#[derive(Debug)]

pub enum Event {
    At(NodeId, Stimulus),
    AtClient(ClientEvent),
    Start(NodeId),
    Request,
    /// One that no other follows from.
    ExtraRequest,
    Fault,
    OperatorStep,
}

/// Something for one node to handle, if it is running.
#[derive(Debug)]
pub enum Stimulus {
    /// With the number of the sender's manifest, which a link would have delivered first.
    Message(NodeId, usize, Message),
    Manifest(usize),
    Order(Order),
    /// From a direct client, on a connection to the life with this number.
    Call(u32, Caller, Ask),
    /// Set by the life with this number, and void in any other.
    Timer(u32, Timer),
}

#[derive(Clone, Copy, Debug)]
pub enum Timer {
    Loaded,
    Poll,
    Tick,
    Flush,
}

#[derive(Default)]
pub struct Agenda {
    now: Micros,
    /// How many events have been added. It orders those that are due together.
    added: u64,
    events: BTreeMap<(Micros, u64), Box<Event>>,
}

impl Agenda {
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
