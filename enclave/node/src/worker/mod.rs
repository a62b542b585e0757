//! The event loop that serves clients, and other nodes' reads and writes.
//!
//! Each turn reads all that has arrived and then writes once to each socket. So the busier a worker
//! is, the more reads share a packet, and none ever waits for a batch to fill.

mod polling;
mod scheduling;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;

use mio::Poll;
use pawl_core::TARGET;
use pawl_wire::Lane;

use self::polling::{Polling, wait_for_a_core};
pub(crate) use self::scheduling::Scheduling;
use crate::clients::Clients;
use crate::peers::Exchange;
use crate::state::{Node, WorkerLoad, WorkerMail};

pub(crate) struct Worker {
    node: Arc<Node>,
    index: usize,
    exchange: Exchange,
    clients: Clients,
    load: WorkerLoad,
    polling: Polling,
    may_poll: bool,
    scheduling: Arc<Scheduling>,
    draining: Option<Sender<()>>,
}

impl Worker {
    pub fn new(
        node: Arc<Node>,
        index: u16,
        poll: Poll,
        may_poll: bool,
        scheduling: Arc<Scheduling>,
    ) -> io::Result<Worker> {
        Ok(Worker {
            clients: Clients::new(&node, index, poll.registry().try_clone()?),
            exchange: Exchange::new(&node, Lane::Worker(index), poll)?,
            index: index.into(),
            load: WorkerLoad::default(),
            polling: Polling::default(),
            may_poll,
            scheduling,
            draining: None,
            node,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        loop {
            let now = self.node.now();
            let stays_awake =
                self.polling.stays_awake(now) || self.node.worker_count.is_dedicated(self.index);
            let longest = if stays_awake { Some(0) } else { self.clients.longest_wait(now) };
            // No event says that a reply has left.
            let longest = longest.into_iter().chain(self.draining.as_ref().map(|_| TARGET)).min();
            let was_called = self
                .exchange
                .begin_turn(longest, |event, now| self.clients.on_event(event, now))?;
            self.clients.begin_turn(self.exchange.links.now);
            if was_called {
                self.read_mail();
            }
            let polled = self.polling.is_on();
            self.take_turn()?;
            if self.polling.is_on() != polled {
                self.scheduling.on_polling(!polled);
            } else if polled {
                self.scheduling.end_turn();
            }
        }
    }

    fn take_turn(&mut self) -> io::Result<()> {
        let has_work = self.exchange.has_work() || self.clients.has_work();
        // A reply that ranks a write must be older than its client's hang-up, however long this thread was held up.
        if self.exchange.read() && self.clients.has_writes() {
            self.exchange.take_late_events(|event, now| self.clients.on_event(event, now))?;
            self.clients.begin_turn(self.exchange.links.now);
        }
        self.clients.call_off_writes(&mut self.exchange);
        self.exchange.handle(|_| {});

        self.clients.receive(&mut self.exchange);
        while self.clients.complete(&mut self.exchange) || self.clients.watch(&mut self.exchange) {}
        self.clients.give_new_addresses(&mut self.exchange);
        self.clients.give_new_eras(&mut self.exchange);
        let clients_heard = self.node.now();
        // Other nodes' readers first, since they have a hop still to go. Then this node's clients.
        self.exchange.flush_urgent();
        let peers_told = self.node.now();
        self.clients.flush(self.exchange.links.now);
        let clients_told = self.node.now();
        self.exchange.flush();

        // A worker that polls has many turns with nothing to do.
        if has_work {
            let load = (clients_heard - self.exchange.links.read_at) + (clients_told - peers_told);
            self.load.record(load, self.polling.is_on(), clients_told, &self.node.worker_count);
            let waited = || self.may_poll.then(wait_for_a_core).flatten();
            self.polling.on_turn(self.exchange.links.now, self.node.now(), waited);
        }
        if self.node.is_stopping.load(Relaxed) && self.clients.close_answered() {
            self.draining = None;
        }
        Ok(())
    }

    fn read_mail(&mut self) {
        for mail in self.node.workers[self.index].collect() {
            match mail {
                WorkerMail::Serve(client) => self.clients.add(*client, &mut self.exchange),
                WorkerMail::Drain(busy) => self.draining = Some(busy),
            }
        }
    }
}
