//! Accepts clients and does their TLS handshakes, away from the workers, so that a storm of new
//! connections does not stall those that are open.
//!
//! Nor does a storm defeat itself. Answering a hello is most of a handshake's cost, so handshakes that have had
//! that come first, a client that has hung up gets none, and under a long queue the newest hello goes first.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use pawl_core::{BRIEF_WAIT, Micros, Sightings};
use pawl_resp::{Arrivals, Lag, SlowClients, TOO_MANY_CLIENTS};
use pawl_trust::{connection_age, connection_began_at, kernel_time};
use rustix::process::{getpriority_process, setpriority_process};
use rustls::{Connection, ServerConnection};
use slab::Slab;
use socket2::SockRef;

use crate::capacity::{Files, REFUSALS_AT_ONCE};
use crate::connection::{Client, Records, Stream, TLS_BYTES};
use crate::state::Node;

const LISTENER: Token = Token(usize::MAX - 1);
/// For all handshakes together. It has room for some 7,000 honest ones.
const BUDGET_BYTES: usize = 64 << 20;
const REVIEW_INTERVAL: Duration = Duration::from_micros(pawl_core::TICK);
/// Without TLS, a connection that comes this soon after the news of a reset may be taken for an older one.
const LOOK_INTERVAL: Duration = Duration::from_micros(pawl_core::INTERVAL);
/// How many hellos are answered before the sockets are looked at again.
const HELLOS_PER_TURN: usize = 16;
/// On a core that it must share with a worker, this thread then gets a quarter of the time.
const NICENESS: i32 = 5;

pub(crate) struct Listener {
    node: Arc<Node>,
    listener: TcpListener,
    poll: Poll,
    handshakes: Slab<Handshake>,
    /// The handshakes whose clients have spoken and have had no answer, by when each was accepted.
    hellos: BTreeSet<(Micros, usize)>,
    slow_clients: SlowClients,
    max_clients: usize,
    files: Files,
    admitted: usize,
    /// How many of the handshakes are with clients that will be refused.
    refusing: usize,
    arrivals: Arrivals,
}

struct Handshake {
    socket: Metered,
    /// Made only once the client has sent something.
    tls: Option<Box<Connection>>,
    lag: Option<Lag>,
    /// The client can send no command until it has been answered, so none is older than this.
    accepted_at: Micros,
    /// Of epochs, by then.
    sightings: Sightings,
    has_room: bool,
}

/// TLS keeps whatever it has read of an unfinished message, and does not say how much that is.
struct Metered {
    socket: TcpStream,
    read_bytes: usize,
    records: Records,
}

impl Listener {
    pub fn new(
        node: Arc<Node>,
        listener: std::net::TcpListener,
        max_clients: usize,
        files: Files,
    ) -> io::Result<Listener> {
        listener.set_nonblocking(true)?;
        // Linux would acknowledge each of a new connection's first packets with one of its own.
        SockRef::from(&listener).set_tcp_quickack(false)?;
        let (mut listener, poll) = (TcpListener::from_std(listener), Poll::new()?);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let (handshakes, slow_clients) = (Slab::new(), SlowClients::new(BUDGET_BYTES));
        Ok(Listener {
            node,
            listener,
            poll,
            handshakes,
            hellos: BTreeSet::new(),
            slow_clients,
            max_clients,
            files,
            admitted: 0,
            refusing: 0,
            arrivals: Arrivals::default(),
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        // On Linux a priority is one thread's.
        getpriority_process(None).and_then(|it| setpriority_process(None, it + NICENESS)).ok();
        let mut events = Events::with_capacity(1_024);
        let is_plain = self.node.folder.client_tls.is_none();
        let longest_wait = if is_plain { LOOK_INTERVAL } else { REVIEW_INTERVAL };
        loop {
            let wait = if self.hellos.is_empty() { longest_wait } else { Duration::ZERO };
            match self.poll.poll(&mut events, Some(wait)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
            // That closes the port, so that new clients turn to another node at once.
            if self.node.is_stopping.load(Relaxed) {
                return Ok(());
            }
            for event in events.iter().filter(|event| event.token() != LISTENER) {
                let slot = event.token().0;
                let Some(handshake) = self.handshakes.get(slot) else { continue };
                if handshake.tls.is_some() {
                    self.shake(slot);
                } else if event.is_read_closed() || event.is_error() {
                    self.remove(slot);
                } else if event.is_readable() {
                    self.hellos.insert((handshake.accepted_at, slot));
                }
            }
            self.answer_hellos();
            self.drop_overdue();
            // Also after a timeout: an accept that failed for lack of files gives no second event.
            while let Some(socket) = self.accept() {
                if let Err(error) = self.greet(socket) {
                    tracing::debug!(%error, "dropped a new client");
                }
            }
        }
    }

    fn accept(&mut self) -> Option<TcpStream> {
        let (sightings, accepted) = (self.sightings(), self.listener.accept());
        if accepted.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            self.arrivals.on_none_waiting(sightings, kernel_time);
        }
        accepted.ok().map(|(socket, _)| socket)
    }

    fn sightings(&self) -> Sightings {
        self.node.view.read().epochs.sightings()
    }

    fn answer_hellos(&mut self) {
        let now = self.node.now();
        for _ in 0..HELLOS_PER_TURN {
            let is_late = self.hellos.first().is_some_and(|&(since, _)| now > since + BRIEF_WAIT);
            let next = if is_late { self.hellos.pop_last() } else { self.hellos.pop_first() };
            let Some((_, slot)) = next else { break };
            self.shake(slot);
        }
    }

    fn greet(&mut self, mut socket: TcpStream) -> anyhow::Result<()> {
        let room =
            self.files.clients_among(self.node.layout().manifest().active_node_ids().count());
        self.node.client_limit.set(self.max_clients.min(room));
        let open = self.node.clients.load(Relaxed) + self.handshakes.len() - self.refusing;
        let has_room = self.node.client_limit.admit(open, self.node.now());
        let is_plain = self.node.folder.client_tls.is_none();
        if !has_room && (is_plain || self.refusing == REFUSALS_AT_ONCE) {
            return Ok(socket.write_all(TOO_MANY_CLIENTS)?);
        }
        if is_plain {
            let connected_at = self.node.now().saturating_sub(connection_age(&socket));
            let sightings = self.arrivals.sightings_before(connection_began_at(&socket));
            self.admit(Stream::new(socket, None)?, connected_at, sightings);
            return Ok(());
        }
        socket.set_nodelay(true)?;
        let slot = self.handshakes.vacant_key();
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut socket, Token(slot), interest)?;
        let socket = Metered { socket, read_bytes: 0, records: Records::default() };
        let accepted_at = self.node.now();
        // Its client can send no command before this node has answered its hello.
        let sightings = self.sightings();
        let handshake =
            Handshake { socket, tls: None, lag: None, accepted_at, sightings, has_room };
        self.refusing += usize::from(!has_room);
        let handshake = self.handshakes.vacant_entry().insert(handshake);
        let lag = Lag { since: accepted_at, held_bytes: 0 };
        self.slow_clients.update(slot, &mut handshake.lag, Some(lag));
        Ok(())
    }

    /// Goes as far as the client's bytes allow.
    fn shake(&mut self, slot: usize) {
        let Some(Handshake { socket, tls, lag, .. }) = self.handshakes.get_mut(slot) else {
            return;
        };
        let config = self.node.folder.client_tls.as_ref().expect("there is a handshake");
        let mut advance = || {
            let tls = match tls {
                Some(tls) => tls,
                None => tls.insert(Box::new(
                    ServerConnection::new(Arc::clone(config)).map_err(io::Error::other)?.into(),
                )),
            };
            while tls.is_handshaking() {
                tls.complete_io(socket)?;
            }
            io::Result::Ok(())
        };
        let result = advance();
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && tls.as_ref().is_some_and(|tls| tls.is_handshaking())
        {
            let held_bytes = TLS_BYTES + socket.read_bytes;
            let grown = lag.map(|lag| Lag { held_bytes, ..lag });
            return self.slow_clients.update(slot, lag, grown);
        }
        let Some(Handshake {
            socket: Metered { mut socket, records, .. },
            tls,
            accepted_at,
            sightings,
            has_room,
            ..
        }) = self.remove(slot)
        else {
            return;
        };
        let admitted = result.and_then(|()| self.poll.registry().deregister(&mut socket));
        match admitted.and_then(|()| Stream::new(socket, tls)) {
            Ok(stream) if has_room => self.admit(stream.after(records), accepted_at, sightings),
            Ok(mut stream) => {
                stream.write(&mut TOO_MANY_CLIENTS.to_vec()).ok();
                stream.close();
            }
            Err(error) => tracing::debug!(%error, "a client's TLS handshake failed"),
        }
    }

    /// In a storm of honest clients, the oldest may be only waiting for this thread to end its handshake.
    fn drop_overdue(&mut self) {
        while let Some(slot) = self.slow_clients.overdue(self.node.now()) {
            if self.handshakes[slot].tls.is_some() {
                self.shake(slot);
            }
            if self.remove(slot).is_some() {
                tracing::debug!("dropped a client that did not finish its handshake");
            }
        }
    }

    fn remove(&mut self, slot: usize) -> Option<Handshake> {
        let mut handshake = self.handshakes.try_remove(slot)?;
        self.hellos.remove(&(handshake.accepted_at, slot));
        self.refusing -= usize::from(!handshake.has_room);
        self.slow_clients.update(slot, &mut handshake.lag, None);
        Some(handshake)
    }

    fn admit(&mut self, stream: Stream, connected_at: Micros, sightings: Sightings) {
        self.node.clients.fetch_add(1, Relaxed);
        self.admitted += 1;
        let active = self.node.worker_count.active();
        let mut client = Client::new(stream, self.admitted as u64, connected_at, active);
        client.session.on_connected(sightings);
        self.node.hand_over(client, self.admitted % active);
    }
}

impl Read for Metered {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.socket.read(bytes)?;
        self.read_bytes += length;
        self.records.follow(&bytes[..length]);
        Ok(length)
    }
}

impl Write for Metered {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.socket.write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}
