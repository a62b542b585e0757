//! One worker's clients.

mod door;
mod laggards;
mod server;

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::Registry;
use mio::event::Event;
use pawl_core::{Micros, Outcome, Ticket};
use pawl_resp::Session;
use slab::Slab;

pub(crate) use self::door::Door;
use self::laggards::{Lag, Laggards};
use self::server::Desk;
use crate::mailbox::Subject;
use crate::node::Node;
use crate::peers::Exchange;
use crate::stream::Stream;

/// The most that one client may send in one turn, so that a pipeline cannot starve the others.
const READ_BYTES: usize = 16 << 10;

pub(crate) struct Clients {
    node: Arc<Node>,
    desk: Desk,
    all: Slab<Client>,
    laggards: Laggards,
    next_id: u64,
    /// Those with input to take, and those with output to send or a state to review.
    ready: Vec<usize>,
    touched: Vec<usize>,
    outcomes: Vec<(Ticket, Outcome)>,
    scratch: Box<[u8]>,
}

struct Client {
    /// `None` once it has failed. The slot stays taken until its last operation ends, so that no
    /// outcome can reach a later client.
    stream: Option<Stream>,
    session: Session,
    output: Vec<u8>,
    lag: Option<Lag>,
    /// The client has sent all that it will, but may still be reading.
    is_finished: bool,
    is_ready: bool,
    is_touched: bool,
}

impl Clients {
    pub fn new(node: &Arc<Node>, worker: u16) -> Clients {
        Clients {
            node: Arc::clone(node),
            desk: Desk::new(node, worker),
            all: Slab::new(),
            laggards: Laggards::default(),
            next_id: u64::from(worker) << 40,
            ready: Vec::new(),
            touched: Vec::new(),
            outcomes: Vec::new(),
            scratch: vec![0; READ_BYTES].into(),
        }
    }

    pub fn add(&mut self, mut stream: Stream, registry: &Registry) {
        let registered = stream.register(registry, Subject::Client(self.all.vacant_key()));
        self.next_id += 1;
        let slot = self.all.insert(Client {
            stream: registered.is_ok().then_some(stream),
            session: Session::new(self.next_id),
            output: Vec::new(),
            lag: None,
            is_finished: false,
            is_ready: false,
            is_touched: false,
        });
        self.touch(slot);
    }

    pub fn on_event(&mut self, slot: usize, event: &Event) {
        let Some(client) = self.all.get_mut(slot) else { return };
        if let Some(stream) = &mut client.stream {
            stream.on_event(event);
        }
        if !std::mem::replace(&mut client.is_ready, true) {
            self.ready.push(slot);
        }
    }

    /// How long the worker may sleep, if no event comes.
    pub fn longest_wait(&self) -> Option<Duration> {
        if !(self.ready.is_empty() && self.touched.is_empty()) {
            return Some(Duration::ZERO);
        }
        Some(Duration::from_micros(self.laggards.deadline()?.saturating_sub(self.node.now())))
    }

    pub fn are_idle(&self) -> bool {
        self.all.iter().all(|(_, client)| client.session.is_idle() && client.output.is_empty())
    }

    /// Reads each ready client once, and starts its requests.
    pub fn receive(&mut self, exchange: &mut Exchange) {
        self.desk.refresh_access();
        let mut ready = std::mem::take(&mut self.ready);
        for slot in ready.drain(..) {
            let Some(client) = self.all.get_mut(slot) else { continue };
            client.is_ready = false;
            let server = &mut self.desk.serve(slot, exchange);
            if client.can_resume() {
                client.session.resume(server, &mut client.output);
            } else if client.can_read(&self.node)
                && let Client { stream: Some(stream), session, output, .. } = client
            {
                match stream.read(&mut self.scratch, |bytes| session.receive(bytes, server, output))
                {
                    Ok(()) => {}
                    Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                        client.is_finished = true
                    }
                    Err(_) => client.stream = None,
                }
            }
            self.touch(slot);
        }
        self.ready = ready;
    }

    /// Hands outcomes to their clients. True if there were any, since they may start more requests.
    pub fn complete(&mut self, exchange: &mut Exchange) -> bool {
        exchange.deliver();
        self.desk.refresh_access();
        let mut outcomes = std::mem::take(&mut self.outcomes);
        exchange.coordinator.take_outcomes(&mut outcomes);
        let were_any = !outcomes.is_empty();
        if were_any {
            self.desk.meter().count_reads(exchange.coordinator.take_read_counts());
        }
        for (ticket, outcome) in outcomes.drain(..) {
            let (slot, ticket) = self.desk.finish(ticket, &outcome, exchange.links.now);
            let client = &mut self.all[slot];
            client.session.complete(
                ticket,
                outcome,
                &mut self.desk.serve(slot, exchange),
                &mut client.output,
            );
            self.touch(slot);
        }
        self.outcomes = outcomes;
        were_any
    }

    /// Sends replies, and decides what comes next for each client that this turn touched.
    pub fn flush(&mut self, now: Micros) {
        for slot in self.touched.drain(..) {
            let client = &mut self.all[slot];
            client.is_touched = false;
            let unsent = client.output.len();
            let is_sent = client.send();
            let lag = client.lag(&self.node, is_sent, client.output.len() < unsent, now);
            let is_over =
                client.stream.is_none() || client.is_finished || client.session.should_close();
            let is_gone = is_over && is_sent && client.session.is_idle();
            self.laggards.update(slot, &mut client.lag, lag.filter(|_| !is_gone));
            if is_gone {
                self.all.remove(slot);
                self.node.clients.fetch_sub(1, Relaxed);
            } else if !client.is_ready && (client.can_resume() || client.can_read(&self.node)) {
                client.is_ready = true;
                self.ready.push(slot);
            }
        }
        while let Some(slot) = self.laggards.overdue(now) {
            tracing::debug!("dropped a client that did not log in, finish a request or read");
            let client = &mut self.all[slot];
            self.laggards.update(slot, &mut client.lag, None);
            (client.stream, client.output) = (None, Vec::new());
            self.touch(slot);
        }
    }

    fn touch(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.all[slot].is_touched, true) {
            self.touched.push(slot);
        }
    }
}

impl Client {
    fn can_resume(&self) -> bool {
        self.session.waits_for_output() && self.output.is_empty()
    }

    fn can_read(&self, node: &Node) -> bool {
        self.stream.as_ref().is_some_and(Stream::is_readable)
            && !self.is_finished
            && self.session.wants_input()
            && !node.is_stopping.load(Relaxed)
    }

    /// Only logging in ends a stranger's lag. Anyone else's starts again with each reply taken.
    fn lag(&self, node: &Node, is_sent: bool, has_read: bool, now: Micros) -> Option<Lag> {
        let is_stranger = !node.folder.manifest.insecure_clients && self.session.is_anonymous();
        let input_bytes = self.session.buffered_bytes();
        let is_mid_request = input_bytes > 0 && self.session.is_idle();
        (self.stream.is_some() && (is_stranger || is_mid_request || !is_sent)).then(|| Lag {
            since: self.lag.filter(|_| is_stranger || !has_read).map_or(now, |lag| lag.since),
            held_bytes: input_bytes + self.output.capacity(),
        })
    }

    /// True once nothing is left to send.
    fn send(&mut self) -> bool {
        match self.stream.as_mut().map(|stream| stream.write(&mut self.output)) {
            Some(Ok(false)) => return false,
            Some(Ok(true)) | None => {}
            Some(Err(_)) => self.stream = None,
        }
        // Nearly all connections are idle, and should hold no buffer.
        self.output = Vec::new();
        true
    }
}
