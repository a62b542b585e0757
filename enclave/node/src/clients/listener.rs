//! Accepts clients and does their TLS handshakes, away from the workers, so that a storm of new
//! connections does not stall those that are open.

use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use rustls::{Connection, ServerConnection};
use slab::Slab;
use socket2::SockRef;

use crate::connection::{Client, Stream};
use crate::state::Node;

const LISTENER: Token = Token(usize::MAX - 1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Listener {
    node: Arc<Node>,
    listener: TcpListener,
    poll: Poll,
    handshakes: Slab<Handshake>,
    max_clients: usize,
    admitted: usize,
}

struct Handshake {
    socket: TcpStream,
    tls: Box<Connection>,
    began: Instant,
}

impl Listener {
    pub fn new(
        node: Arc<Node>,
        listener: std::net::TcpListener,
        max_clients: usize,
    ) -> io::Result<Listener> {
        listener.set_nonblocking(true)?;
        // Linux would acknowledge each of a new connection's first packets with one of its own.
        SockRef::from(&listener).set_tcp_quickack(false)?;
        let (mut listener, poll) = (TcpListener::from_std(listener), Poll::new()?);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Listener { node, listener, poll, handshakes: Slab::new(), max_clients, admitted: 0 })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let (mut events, mut reviewed) = (Events::with_capacity(256), Instant::now());
        loop {
            match self.poll.poll(&mut events, Some(REVIEW_INTERVAL)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
            events
                .iter()
                .filter(|event| event.token() != LISTENER)
                .for_each(|event| self.shake(event.token().0));
            // Also after a timeout: an accept that failed for lack of files gives no second event.
            while let Ok((socket, _)) = self.listener.accept() {
                if let Err(error) = self.greet(socket) {
                    tracing::debug!(%error, "dropped a new client");
                }
            }
            if reviewed.elapsed() >= REVIEW_INTERVAL {
                reviewed = Instant::now();
                self.handshakes
                    .retain(|_, handshake| reviewed - handshake.began < HANDSHAKE_TIMEOUT);
            }
        }
    }

    fn greet(&mut self, mut socket: TcpStream) -> anyhow::Result<()> {
        if self.node.clients.load(Relaxed) + self.handshakes.len() >= self.max_clients {
            return Ok(socket.write_all(b"-ERR max number of clients reached\r\n")?);
        }
        let Some(config) = &self.node.folder.client_tls else {
            return Ok(self.admit(socket, None)?);
        };
        let tls = Box::new(ServerConnection::new(Arc::clone(config))?.into());
        socket.set_nodelay(true)?;
        let token = Token(self.handshakes.vacant_key());
        self.poll.registry().register(
            &mut socket,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.handshakes.insert(Handshake { socket, tls, began: Instant::now() });
        Ok(())
    }

    fn shake(&mut self, slot: usize) {
        let Some(Handshake { socket, tls, .. }) = self.handshakes.get_mut(slot) else { return };
        let mut result = Ok(());
        while result.is_ok() && tls.is_handshaking() {
            result = tls.complete_io(socket).map(drop);
        }
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && tls.is_handshaking()
        {
            return;
        }
        let Handshake { mut socket, tls, .. } = self.handshakes.remove(slot);
        let admitted = result.and_then(|()| self.poll.registry().deregister(&mut socket));
        if let Err(error) = admitted.and_then(|()| self.admit(socket, Some(tls))) {
            tracing::debug!(%error, "a client's TLS handshake failed");
        }
    }

    fn admit(&mut self, socket: TcpStream, tls: Option<Box<Connection>>) -> io::Result<()> {
        let stream = Stream::new(socket, tls)?;
        self.node.clients.fetch_add(1, Relaxed);
        self.admitted += 1;
        let active = self.node.worker_count.active();
        let client = Client::new(stream, self.admitted as u64, active);
        self.node.hand_over(client, self.admitted % active);
        Ok(())
    }
}
