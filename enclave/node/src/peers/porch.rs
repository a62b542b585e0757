//! Where a caller on the peer port waits, without a thread, for its first bytes. Those show whether it
//! knows the cluster's knock.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use pawl_trust::Knock;

pub(crate) const MOST_WAITING: usize = 256;
/// A member's first bytes are right behind its connection. One that is late is only taken for a stranger.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// An accept that failed for lack of files gives no second event.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// More than a member's TLS hello.
const FIRST_BYTES: usize = 1 << 10;
const LISTENER: Token = Token(0);

pub(super) struct Porch {
    listener: TcpListener,
    knock: Knock,
    poll: Poll,
    events: Events,
    /// In order of arrival.
    waiting: BTreeMap<Token, (TcpStream, IpAddr, Instant)>,
    arrivals: usize,
}

pub(super) struct Caller {
    pub socket: std::net::TcpStream,
    pub from: IpAddr,
    pub has_knocked: bool,
}

impl Porch {
    pub fn new(listener: std::net::TcpListener, knock: Knock) -> io::Result<Porch> {
        listener.set_nonblocking(true)?;
        let (mut listener, poll) = (TcpListener::from_std(listener), Poll::new()?);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let events = Events::with_capacity(MOST_WAITING);
        Ok(Porch { listener, knock, poll, events, waiting: BTreeMap::new(), arrivals: 0 })
    }

    /// Takes in one more caller, and gives those that have spoken or can wait no longer.
    pub fn take_turn(&mut self) -> io::Result<Vec<Caller>> {
        let timeout = if self.take_in().is_ok() { Duration::ZERO } else { REVIEW_INTERVAL };
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let spoken = self.events.iter().filter_map(|event| self.waiting.remove(&event.token()));
        let mut leaving = Vec::from_iter(spoken);
        while self.waiting.first_key_value().is_some_and(|(_, (_, _, since))| {
            self.waiting.len() >= MOST_WAITING || since.elapsed() >= LONGEST_WAIT
        }) {
            leaving.extend(self.waiting.pop_first().map(|(_, oldest)| oldest));
        }
        Ok(leaving
            .into_iter()
            .flat_map(|(socket, from, _)| self.let_through(socket, from))
            .collect())
    }

    fn take_in(&mut self) -> io::Result<()> {
        let (mut socket, from) = self.listener.accept()?;
        self.arrivals += 1;
        self.poll.registry().register(&mut socket, Token(self.arrivals), Interest::READABLE)?;
        self.waiting.insert(Token(self.arrivals), (socket, from.ip(), Instant::now()));
        Ok(())
    }

    fn let_through(&self, mut socket: TcpStream, from: IpAddr) -> io::Result<Caller> {
        let mut first = [0; FIRST_BYTES];
        let has_knocked =
            socket.peek(&mut first).is_ok_and(|length| self.knock.is_in(&first[..length]));
        self.poll.registry().deregister(&mut socket)?;
        let socket = std::net::TcpStream::from(socket);
        socket.set_nonblocking(false)?;
        Ok(Caller { socket, from, has_knocked })
    }
}
