//! The event loop that serves requests, from clients and from peers.
//!
//! Each turn reads all that has arrived and then writes once to each socket, so the busier a worker
//! is, the more requests share a packet.

mod crew;
mod intake;

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use mio::{Events, Poll};
use pawl_core::Micros;
use pawl_wire::Lane;
use rustix::event::{PollFd, PollFlags, Timespec};

pub(crate) use self::crew::Crew;
use self::crew::Timesheet;
use self::intake::Intake;
use crate::clients::Clients;
use crate::mailbox::WorkerMail;
use crate::node::Node;
use crate::peers::Exchange;

/// Bounds how long a turn's first request waits for its last.
const EVENTS_PER_TURN: usize = 128;
/// The kernel's default is 50 µs, a good part of a window.
const TIMER_SLACK_NS: Option<NonZero<u64>> = NonZero::new(5_000);

pub(crate) struct Worker {
    node: Arc<Node>,
    exchange: Exchange,
    clients: Clients,
    /// Clients are polled apart from peers, so that they can be ignored for a moment.
    client_poll: Poll,
    events: Events,
    intake: Intake,
    timesheet: Timesheet,
    draining: Option<Sender<()>>,
}

impl Worker {
    pub fn new(node: Arc<Node>, index: u16, poll: Poll, window: Micros) -> io::Result<Worker> {
        let client_poll = Poll::new()?;
        Ok(Worker {
            exchange: Exchange::new(&node, Lane::Worker(index), poll)?,
            clients: Clients::new(&node, index, client_poll.registry().try_clone()?),
            client_poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            intake: Intake::new(window),
            timesheet: Timesheet::default(),
            draining: None,
            node,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        rustix::thread::set_current_timer_slack(TIMER_SLACK_NS)?;
        loop {
            let (peers_called, clients_may_have) = self.sleep()?;
            let mail = self.exchange.begin_turn(peers_called.then_some(Duration::ZERO))?;
            mail.into_iter().for_each(|mail| self.read_mail(mail));
            self.exchange.receive(|_, _| {});
            // Other nodes' clients wait for these answers, and have a hop still to go.
            self.exchange.links.flush();
            if clients_may_have && self.intake.closed_for(self.exchange.links.now).is_none() {
                self.poll_clients()?;
            }
            self.clients.receive(&mut self.exchange);
            while self.clients.complete(&mut self.exchange) {}
            self.exchange.links.flush();
            self.clients.flush(self.exchange.links.now);
            if self.draining.is_some() && self.clients.are_idle() {
                self.draining = None;
            }
        }
    }

    /// Returns whether peers, and whether clients, may have events.
    fn sleep(&mut self) -> io::Result<(bool, bool)> {
        let now = self.node.now();
        self.timesheet.record_turn(self.exchange.links.now, now, &self.node.crew);
        let closed_for = self.intake.closed_for(now);
        let waits = [self.exchange.longest_wait(now), self.clients.longest_wait(now), closed_for];
        let timeout = waits.into_iter().flatten().min().map(Duration::from_micros);
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());

        // The polls' own timeouts are in whole milliseconds, so this waits on both from outside.
        let mut polls = [&self.exchange.poll, &self.client_poll]
            .map(|poll| PollFd::new(poll.registry(), PollFlags::IN));
        let watched = if closed_for.is_some() { 1 } else { 2 };
        match rustix::event::poll(&mut polls[..watched], timeout.as_ref()) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let [peers, clients] = polls.map(|poll| !poll.revents().is_empty());
        Ok((peers, clients || closed_for.is_some()))
    }

    fn poll_clients(&mut self) -> io::Result<()> {
        self.client_poll.poll(&mut self.events, Some(Duration::ZERO))?;
        let arrivals = self.events.iter().map(|event| self.clients.on_event(event)).count();
        // A full batch means that more are waiting already.
        if arrivals < EVENTS_PER_TURN {
            self.intake.record(arrivals, self.clients.count(), self.exchange.links.now);
        }
        Ok(())
    }

    fn read_mail(&mut self, mail: WorkerMail) {
        match mail {
            WorkerMail::Client(client) => self.clients.add(*client),
            WorkerMail::Drain(busy) => self.draining = Some(busy),
        }
    }
}
