//! Opening a connection. These calls block, so a node makes them off its event loops.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Incarnation, NodeId};
use pawl_trust::{Identity, Roster, SignedAccess};
use rustls::Connection;

use crate::frame::{MAX_FRAME_BYTES, SHORT_FRAME_BYTES, body_length, encode};
use crate::time_limited::{IO_TIMEOUT, TimeLimited};
use crate::{FORMAT_VERSION, Formats};

/// Short, because the kernel resends a lost SYN ever more slowly, and a healed network must be
/// noticed within seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// For a peer to prove its key and give its formats, and for all of the observer's handshake.
const HANDSHAKE_TIMEOUT: Duration = IO_TIMEOUT.saturating_mul(2);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// Whichever end has the higher sends its manifest as its first frame.
    pub manifest_serial: u64,
    /// Of the sender's process; any number from the operator.
    pub incarnation: Incarnation,
    pub lane: Lane,
    /// Sent first, so that a node cannot be served by a peer without learning what that peer knows
    /// of revoked credentials. The observer neither has one nor is sent one.
    pub access: Option<SignedAccess>,
}

/// Which thread a connection is for. Reads have their own, so that none ever queues behind a
/// write or a bulk transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Reads, and the writes of a node that has only one core.
    Worker(u16),
    Writes(u16),
    /// Status and the operator's orders.
    Status,
    /// Recovery and catch-up.
    Recovery(u16),
    /// The votes on leases, which must wait behind nothing.
    Lease,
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

/// Tries each of the node's addresses until its machine answers. A refusal is an answer: the node is off.
pub(crate) fn connect(roster: &Roster, node: NodeId) -> io::Result<TcpStream> {
    let found = roster.addresses[usize::from(node)].peer.resolve()?;
    let dial = |address| TcpStream::connect_timeout(address, CONNECT_TIMEOUT);
    found[1..].iter().fold(dial(&found[0]), |outcome, next| match outcome {
        Err(error) if error.kind() != io::ErrorKind::ConnectionRefused => dial(next),
        answered => answered,
    })
}

/// An authenticated connection to a node, the operator or the observer of the same cluster.
pub struct Channel {
    pub socket: TcpStream,
    pub tls: Connection,
    pub peer: Identity,
    /// The peer format that both ends speak.
    pub format: u32,
    /// Set while the handshake lasts.
    deadline: Option<Instant>,
}

impl Channel {
    /// Returns the channel and the peer's hello.
    pub fn dial(roster: &Roster, node: NodeId, hello: &Hello) -> Result<(Channel, Hello), Error> {
        Channel::dial_with(roster, node, || hello.clone())
    }

    /// Asks for the hello as soon as the node has proved its key, two round trips before this returns.
    pub fn dial_with(
        roster: &Roster,
        node: NodeId,
        hello: impl FnOnce() -> Hello,
    ) -> Result<(Channel, Hello), Error> {
        let tls = roster.peer_tls.dial(node)?;
        Channel::open(roster, connect(roster, node)?, tls.into(), hello)
    }

    /// A hello can be long, so it is made only for a caller that has proved its key.
    pub fn accept(
        roster: &Roster,
        socket: TcpStream,
        hello: impl FnOnce() -> Hello,
    ) -> Result<(Channel, Hello), Error> {
        Channel::open(roster, socket, roster.peer_tls.accept()?.into(), hello)
    }

    pub fn send(&mut self, frame: &impl BorshSerialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        encode(frame, &mut bytes);
        self.tls.writer().write_all(&bytes)?;
        let socket = &mut TimeLimited { socket: &self.socket, deadline: self.deadline };
        while self.tls.wants_write() {
            self.tls.write_tls(socket)?;
        }
        Ok(())
    }

    pub fn receive<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        let most =
            if self.peer == Identity::Observer { SHORT_FRAME_BYTES } else { MAX_FRAME_BYTES };
        let mut prefix = [0; 4];
        self.read_exact(&mut prefix)?;
        let mut body = vec![0; body_length(prefix, most)?];
        self.read_exact(&mut body)?;
        borsh::from_slice(&body)
    }

    fn open(
        roster: &Roster,
        socket: TcpStream,
        mut tls: Connection,
        hello: impl FnOnce() -> Hello,
    ) -> Result<(Channel, Hello), Error> {
        socket.set_nodelay(true)?;
        let deadline = Some(Instant::now() + HANDSHAKE_TIMEOUT);
        tls.set_buffer_limit(None);
        tls.complete_io(&mut TimeLimited { socket: &socket, deadline })?;
        let peer = roster
            .peer_tls
            .identify(&tls)
            .ok_or_else(|| io::Error::from(io::ErrorKind::TimedOut))?;

        let mut channel = Channel { socket, tls, peer, format: 0, deadline };
        channel.format = channel.agree_on_format(Formats::under(&roster.manifest))?;
        let mut hello = hello();
        if peer == Identity::Observer {
            hello.access = None;
        } else {
            // A long list of users on a narrow link may take as long as it needs, while it moves.
            channel.lift_deadline()?;
        }
        channel.send(&hello)?;
        let theirs = channel.receive()?;
        channel.lift_deadline()?;
        Ok((channel, theirs))
    }

    fn lift_deadline(&mut self) -> io::Result<()> {
        self.deadline = None;
        self.socket.set_read_timeout(Some(IO_TIMEOUT))?;
        self.socket.set_write_timeout(Some(IO_TIMEOUT))
    }

    /// This exchange is the same in every format, so that any two builds can say why they do not agree.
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
        let socket = &mut TimeLimited { socket: &self.socket, deadline: self.deadline };
        match &mut self.tls {
            Connection::Client(tls) => rustls::Stream::new(tls, socket).read_exact(bytes),
            Connection::Server(tls) => rustls::Stream::new(tls, socket).read_exact(bytes),
        }
    }
}
