//! Opening a connection. These calls block, so a node makes them off its event loops.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Incarnation, NodeId};
use pawl_trust::{Access, Identity, Roster, Signed};
use rustls::Connection;

use crate::frame::{body_length, encode};
use crate::{FORMAT_VERSION, Formats};

/// Short, because the kernel resends a lost SYN ever more slowly, and a healed network must be
/// noticed within seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
pub(crate) const IO_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// Whichever end has the higher sends its manifest as its first frame.
    pub manifest_serial: u64,
    /// Of the sender's process; any number from the operator.
    pub incarnation: Incarnation,
    pub lane: Lane,
    /// Sent first, so that a node cannot be served by a peer without learning what that peer knows
    /// of revoked credentials. The observer neither has one nor is sent one.
    pub access: Option<Signed<Access>>,
}

/// Which thread a connection is for. Reads have their own, so that none ever queues behind a
/// write or a bulk transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Reads, and the writes of a node that has only one core.
    Worker(u16),

    Writes,
    /// Status and the operator's orders.
    Status,
    /// Recovery and catch-up.
    Recovery(u16),
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Trust(#[from] pawl_trust::Error),
    #[error(
        "it speaks no peer format above {theirs}, and this build and its manifest need at least {oldest}; upgrade it"
    )]
    TooOld { theirs: u32, oldest: u32 },
    #[error(
        "it needs at least peer format {0}, and this build speaks none above {FORMAT_VERSION}; upgrade this one"
    )]
    TooNew(u32),
}

impl Error {
    /// Whether the peer may have refused this end's key. Its alert can be overtaken by its reset.
    pub fn may_be_unknown_key(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, InvalidData};
        let Error::Io(error) = self else { return false };
        matches!(error.kind(), InvalidData | BrokenPipe | ConnectionReset)
    }
}

pub(crate) fn connect(roster: &Roster, node: NodeId) -> io::Result<TcpStream> {
    let address = &roster.addresses[usize::from(node)].peer;
    TcpStream::connect_timeout(&address.resolve()?, CONNECT_TIMEOUT)
}

/// An authenticated connection to a node, the operator or the observer of the same cluster.
pub struct Channel {
    pub socket: TcpStream,
    pub tls: Connection,
    pub peer: Identity,
    /// The peer format that both ends speak.
    pub format: u32,
}

impl Channel {
    /// Returns the channel and the peer's hello.
    pub fn dial(roster: &Roster, node: NodeId, hello: &Hello) -> Result<(Channel, Hello), Error> {
        Channel::dial_and_tell(roster, node, hello, || {})
    }

    /// Calls `on_reply` as soon as the node has proved its key, two round trips before this returns.
    pub fn dial_and_tell(
        roster: &Roster,
        node: NodeId,
        hello: &Hello,
        on_reply: impl FnOnce(),
    ) -> Result<(Channel, Hello), Error> {
        let tls = roster.peer_tls.dial(node)?;
        Channel::open(roster, connect(roster, node)?, tls.into(), hello, on_reply)
    }

    pub fn accept(
        roster: &Roster,
        socket: TcpStream,
        hello: &Hello,
    ) -> Result<(Channel, Hello), Error> {
        Channel::open(roster, socket, roster.peer_tls.accept()?.into(), hello, || {})
    }

    pub fn send(&mut self, frame: &impl BorshSerialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        encode(frame, &mut bytes);
        self.tls.writer().write_all(&bytes)?;
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }

    pub fn receive<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        let mut prefix = [0; 4];
        self.read_exact(&mut prefix)?;
        let mut body = vec![0; body_length(prefix)?];
        self.read_exact(&mut body)?;
        borsh::from_slice(&body)
    }

    fn open(
        roster: &Roster,
        mut socket: TcpStream,
        mut tls: Connection,
        hello: &Hello,
        on_reply: impl FnOnce(),
    ) -> Result<(Channel, Hello), Error> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(IO_TIMEOUT))?;
        socket.set_write_timeout(Some(IO_TIMEOUT))?;
        tls.set_buffer_limit(None);
        tls.complete_io(&mut socket)?;
        on_reply();
        let peer = roster
            .peer_tls
            .identify(&tls)
            .ok_or_else(|| io::Error::from(io::ErrorKind::TimedOut))?;

        let mut channel = Channel { socket, tls, peer, format: 0 };
        channel.format = channel.agree_on_format(Formats::under(&roster.manifest))?;
        let access = hello.access.clone().filter(|_| peer != Identity::Observer);
        channel.send(&Hello { access, ..*hello })?;
        let theirs = channel.receive()?;
        Ok((channel, theirs))
    }

    /// The newest comes first and in a frame of its own, which is all that release 0.1 sends or
    /// understands. This exchange is the same in every format.
    fn agree_on_format(&mut self, ours: Formats) -> Result<u32, Error> {
        self.send(&ours.newest)?;
        self.send(&ours.oldest)?;
        let newest = self.receive()?;
        if newest < ours.oldest {
            return Err(Error::TooOld { theirs: newest, oldest: ours.oldest });
        }
        let oldest = self.receive()?;
        ours.agree(Formats { oldest, newest }).ok_or(Error::TooNew(oldest))
    }

    fn read_exact(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        match &mut self.tls {
            Connection::Client(tls) => rustls::Stream::new(tls, &mut self.socket).read_exact(bytes),
            Connection::Server(tls) => rustls::Stream::new(tls, &mut self.socket).read_exact(bytes),
        }
    }
}
