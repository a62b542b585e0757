//! The event loop that serves requests, from clients and from peers.
//!
//! Each turn reads all that has arrived and then writes once to each socket. So the busier a node
//! is, the more requests share a packet, and none ever waits for a batch to fill.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use mio::{Events, Poll};
use pawl_wire::Lane;

use crate::clients::Clients;
use crate::mailbox::{Mail, Subject};
use crate::node::Node;
use crate::peers::Exchange;

/// Bounds how long a turn's first request waits for its last.
const EVENTS_PER_TURN: usize = 256;

pub(crate) struct Worker {
    node: Arc<Node>,
    poll: Poll,
    exchange: Exchange,
    clients: Clients,
    draining: Option<Sender<()>>,
}

impl Worker {
    pub fn new(node: Arc<Node>, index: u16, poll: Poll) -> anyhow::Result<Worker> {
        let exchange = Exchange::new(&node, Lane::Worker(index), poll.registry().try_clone()?);
        let clients = Clients::new(&node, index);
        Ok(Worker { node, poll, exchange, clients, draining: None })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        loop {
            self.exchange.wait(&mut self.poll, &mut events, self.clients.longest_wait())?;
            for event in &events {
                match event.token().into() {
                    Subject::Mail => self.read_mail(),
                    Subject::Link(slot) => self.exchange.links.on_event(slot, event),
                    Subject::Client(slot) => self.clients.on_event(slot, event),
                }
            }
            self.exchange.receive(|_, _| {});
            self.clients.receive(&mut self.exchange);
            while self.clients.complete(&mut self.exchange) {}
            // Peers first: other nodes' clients are waiting for them, with a hop still to go.
            self.exchange.links.flush();
            self.clients.flush(self.exchange.links.now);
            if self.draining.is_some() && self.clients.are_idle() {
                self.draining = None;
            }
        }
    }

    fn read_mail(&mut self) {
        for mail in self.node.mailbox(self.exchange.links.lane()).collect() {
            match mail {
                Mail::Client(stream) => self.clients.add(stream, self.poll.registry()),
                Mail::Drain(busy) => self.draining = Some(busy),
                Mail::Accepted(link) => self.exchange.links.on_accepted(*link),
                Mail::Dialled(peer, link) => {
                    self.exchange.links.on_dialled(peer, link.map(|link| *link))
                }
            }
        }
    }
}
