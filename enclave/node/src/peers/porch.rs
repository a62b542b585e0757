//! Where a caller on the peer port waits for its first bytes. Those show whether it
//! knows the cluster's knock.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use pawl_trust::Knock;
use pawl_wire::introduction;

/// Each turn accepts a batch of this share of the room. A flood that came faster than it was accepted would
/// queue in the kernel, ahead of the members.
const BATCHES: usize = 8;
/// A member's first bytes are right behind its connection. One that is late is only taken for a stranger.
const LONGEST_WAIT: Duration = Duration::from_micros(pawl_core::CONNECT_WAIT / 3);
/// An accept that failed for lack of files gives no second event.
const REVIEW_INTERVAL: Duration = Duration::from_micros(pawl_core::INTERVAL);
/// More than a member's TLS hello.
const FIRST_BYTES: usize = 1 << 10;
const LISTENER: Token = Token(0);

pub(super) struct Porch {
    listener: TcpListener,
    knock: Knock,
    /// For how many callers.
    room: usize,
    poll: Poll,
    events: Events,
    /// In order of arrival.
    waiting: BTreeMap<Token, (TcpStream, IpAddr, Instant)>,
    arrivals: usize,
}

pub(super) struct Caller {
    /// It does not block.
    pub socket: std::net::TcpStream,
    pub from: IpAddr,
    pub has_knocked: bool,
    pub is_introduction: bool,
}

impl Porch {
    pub fn new(listener: std::net::TcpListener, knock: Knock, room: usize) -> io::Result<Porch> {
        listener.set_nonblocking(true)?;
        let (mut listener, poll) = (TcpListener::from_std(listener), Poll::new()?);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let events = Events::with_capacity(room);
        Ok(Porch { listener, knock, room, poll, events, waiting: BTreeMap::new(), arrivals: 0 })
    }

    /// Takes in more callers, and gives those that have spoken or can wait no longer.
    pub fn take_turn(&mut self) -> io::Result<Vec<Caller>> {
        let (mut leaving, mut timeout) = (Vec::new(), Duration::ZERO);
        let batch = self.room.div_ceil(BATCHES);
        for _ in 0..batch {
            let Ok((socket, from)) = self.listener.accept() else {
                timeout = if leaving.is_empty() { REVIEW_INTERVAL } else { Duration::ZERO };
                break;
            };
            if socket.peek(&mut [0]).is_ok() {
                leaving.push(self.hear(socket, from.ip()));
            } else {
                self.take_in(socket, from.ip());
            }
        }
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let spoken = self.events.iter().filter_map(|event| self.waiting.remove(&event.token()));
        let mut due = Vec::from_iter(spoken);
        while self.waiting.first_key_value().is_some_and(|(_, (_, _, since))| {
            self.waiting.len() > self.room - batch || since.elapsed() >= LONGEST_WAIT
        }) {
            due.extend(self.waiting.pop_first().map(|(_, oldest)| oldest));
        }
        for (mut socket, from, _) in due {
            if self.poll.registry().deregister(&mut socket).is_ok() {
                leaving.push(self.hear(socket, from));
            }
        }
        Ok(leaving)
    }

    fn hear(&self, socket: TcpStream, from: IpAddr) -> Caller {
        let mut first = [0; FIRST_BYTES];
        let length = socket.peek(&mut first).unwrap_or(0);
        let has_knocked = self.knock.is_in(&first[..length]);
        let is_introduction = has_knocked && first[0] == introduction::OPENING;
        Caller { socket: socket.into(), from, has_knocked, is_introduction }
    }

    fn take_in(&mut self, mut socket: TcpStream, from: IpAddr) {
        self.arrivals += 1;
        let token = Token(self.arrivals);
        if self.poll.registry().register(&mut socket, token, Interest::READABLE).is_ok() {
            self.waiting.insert(token, (socket, from, Instant::now()));
        }
    }
}
