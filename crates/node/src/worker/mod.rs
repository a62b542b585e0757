//! The event loop that serves clients, and other nodes' reads.
//!
//! Each turn reads all that has arrived and then writes once to each socket. So the busier a worker
//! is, the more reads share a packet, and none ever waits for a batch to fill.

mod crew;
mod vigil;

use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use mio::Poll;
use pawl_core::{Micros, Outcome};
use pawl_wire::Lane;

pub(crate) use self::crew::Crew;
use self::crew::Timesheet;
use self::vigil::Vigil;
use crate::clients::{Client, Clients};
use crate::node::Node;
use crate::peers::Exchange;
use crate::scribe::Scribe;

/// A worker whose turn was shorter than this is keeping up, and has time for the scribe's turn too.
const SHORT_TURN: Micros = 50;

/// What other threads ask of a worker. Each is a connection or an operation, and those are bounded.
pub(crate) enum Errand {
    /// From the door, or from another worker.
    Serve(Box<Client>),
    /// From the scribe.
    Written(u32, Outcome),
    /// Take no more requests, and drop this once those under way have been answered.
    Drain(Sender<()>),
}

pub(crate) struct Worker {
    node: Arc<Node>,
    index: usize,
    exchange: Exchange,
    clients: Clients,
    timesheet: Timesheet,
    vigil: Vigil,
    scribe: Arc<Scribe>,
    draining: Option<Sender<()>>,
}

impl Worker {
    pub fn new(node: Arc<Node>, index: u16, poll: Poll, scribe: Arc<Scribe>) -> io::Result<Worker> {
        Ok(Worker {
            clients: Clients::new(&node, index, poll.registry().try_clone()?),
            exchange: Exchange::new(&node, Lane::Worker(index), poll)?,
            index: index.into(),
            timesheet: Timesheet::default(),
            vigil: Vigil::default(),
            draining: None,
            scribe,
            node,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        loop {
            let began = self.node.now();
            let is_watching =
                self.vigil.is_watching(began) && self.node.crew.has_core_for(self.index);
            let longest = if is_watching { Some(0) } else { self.clients.longest_wait(began) };
            if self.exchange.begin_turn(longest, |event, now| self.clients.on_event(event, now))? {
                self.run_errands();
            }
            let polled = self.exchange.links.now;
            if is_watching {
                self.vigil.on_poll(began, polled);
            }
            let ended = self.take_turn();
            if is_watching && ended - polled < SHORT_TURN && self.scribe.take_spare_turn(ended)? {
                self.vigil.on_events_handled(self.node.now());
            }
        }
    }

    /// Returns when it ended.
    fn take_turn(&mut self) -> Micros {
        self.exchange.receive();
        let peers_heard = self.node.now();
        self.clients.receive(&mut self.exchange);
        while self.clients.complete(&mut self.exchange) {}
        self.clients.follow_up(&mut self.exchange);
        let clients_heard = self.node.now();
        // Other nodes' readers first, since they have a hop still to go. Then this node's clients.
        self.exchange.links.flush_urgent();
        let peers_told = self.node.now();
        self.clients.flush(self.exchange.links.now);
        let clients_told = self.node.now();
        self.exchange.flush();

        let now = self.node.now();
        if self.exchange.had_events() || self.clients.has_work() {
            self.vigil.on_events_handled(now);
            let for_clients = (clients_heard - peers_heard) + (clients_told - peers_told);
            self.timesheet.record(for_clients, now, &self.node.crew);
        }
        if self.draining.is_some() && self.clients.are_idle() {
            self.draining = None;
        }
        now
    }

    fn run_errands(&mut self) {
        for errand in self.node.workers[self.index].collect() {
            match errand {
                Errand::Serve(client) => self.clients.add(*client),
                Errand::Written(ticket, outcome) => self.clients.on_written(ticket, outcome),
                Errand::Drain(busy) => self.draining = Some(busy),
            }
        }
    }
}
