//! The event loop that serves clients, and other nodes' reads.
//!
//! Each turn reads all that has arrived and then writes once to each socket. So the busier a worker
//! is, the more reads share a packet, and none ever waits for a batch to fill.

mod crew;
mod vigil;

use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use crate::scribe::Scribe;
use mio::Poll;
use parking_lot::Mutex;
use pawl_core::{Micros, Outcome};
use pawl_wire::Lane;

pub(crate) use self::crew::Crew;
use self::crew::Timesheet;
use self::vigil::Vigil;
use crate::clients::{Client, Clients};
use crate::node::Node;
use crate::peers::Exchange;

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
    scribe: Arc<Mutex<Scribe>>,

    draining: Option<Sender<()>>,
}

impl Worker {
    pub fn new(
        node: Arc<Node>,
        index: u16,
        poll: Poll,
        scribe: Arc<Mutex<Scribe>>,
    ) -> io::Result<Worker> {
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
            self.poll(longest)?;
            if is_watching {
                self.vigil.on_poll(began, self.exchange.links.now);
            }
            let woke = self.exchange.links.now;
            self.take_turn()?;
            let now = self.node.now();
            let is_idle = is_watching && now - woke < pawl_disk::trial::HOLD.get();
            if is_idle
                && pawl_disk::trial::LEND.get() > 0
                && let Some(mut scribe) = self.scribe.try_lock()
            {
                if scribe.take_spare_turn(now)? {
                    self.vigil.on_events_handled(self.node.now());
                }
            }
        }
    }

    fn poll(&mut self, longest: Option<Micros>) -> io::Result<()> {
        if self.exchange.begin_turn(longest, |event, now| self.clients.on_event(event, now))? {
            self.run_errands();
        }
        Ok(())
    }

    fn take_turn(&mut self) -> io::Result<()> {
        let (began, had_events) = (self.exchange.links.now, self.exchange.had_events());
        let has_read = self.clients.receive(&mut self.exchange);
        self.exchange.deliver();
        let clients_heard = self.node.now();
        if has_read && pawl_disk::trial::REPOLL.get() == 1 {
            self.poll(Some(0))?;
        }
        self.exchange.receive();
        while self.clients.complete(&mut self.exchange) {}
        self.clients.follow_up(&mut self.exchange);
        // Peers first: other nodes' clients are waiting for them, with a hop still to go.
        self.exchange.links.flush_urgent();
        self.node.shards.log.begin_flush();

        let peers_told = self.node.now();
        self.clients.flush(self.exchange.links.now);
        let clients_told = self.node.now();
        self.exchange.links.flush();

        if had_events || has_read || self.clients.has_work() {
            let now = self.node.now();
            self.vigil.on_events_handled(now);
            let for_clients = (clients_heard - began) + (clients_told - peers_told);
            self.timesheet.record(for_clients, now, &self.node.crew);
        }
        if self.draining.is_some() && self.clients.are_idle() {
            self.draining = None;
        }
        Ok(())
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
