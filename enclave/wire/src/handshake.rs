//! What two ends tell each other as a connection opens, and a connection whose calls block.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Incarnation, NodeId};
use pawl_trust::{Identity, PublicKey, Roster, SignedAccess};
use rustls::Connection;

use crate::batch::{Decoder, frame_length, is_batch};
use crate::frame::{encode, longest_frame_from};
use crate::time_limited::{IO_TIMEOUT, TimeLimited};
use crate::{FORMAT_VERSION, Opening};

pub const CONNECT_TIMEOUT: Duration = Duration::from_micros(pawl_core::CONNECT_WAIT);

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
    /// Only a node's counts.
    pub outlook: Outlook,
}

/// What a node knows that its manifest's serial does not show.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Outlook {
    pub lineage: pawl_core::Lineage,
    pub relocations: pawl_trust::Relocations,
    /// It has met a rival history, and serves nothing in its own. No node takes up that history from it.
    pub is_disputed: bool,
}

/// Which thread a connection is for. Requests have their own, so that none ever queues behind a bulk transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Reads and writes.
    Worker(u16),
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
    #[error("it obeys an operator's key that a rotation has replaced; give it its newest files")]
    OldOperator,
    #[error(
        "it is of another history, so a restore has left it or this node behind. `pawl status` says what to do"
    )]
    OtherHistory,
    #[error("one end's manifest lacks a replacement, so the two disagree on a node's number")]
    OtherNumber,
    #[error("its list of users is signed by a key that this node does not obey")]
    UnverifiedList,
}

impl Error {
    /// Whether a newer manifest may mend it. A peer's alert about an unknown key can be overtaken by its reset.
    pub fn may_need_manifest(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, InvalidData};
        let Error::Io(error) = self else {
            return matches!(self, Error::OldOperator | Error::OtherNumber | Error::UnverifiedList);
        };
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
    /// The key that this end has shown.
    pub shown: Option<PublicKey>,
    /// The peer format that both ends speak.
    pub format: u32,
    /// The bodies of the frames that the rest of a batch stands for.
    pub(crate) unread: VecDeque<Vec<u8>>,
    pub(crate) decoder: Box<Decoder>,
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
        let socket = connect(roster, node)?;
        Channel::open(socket, Opening::dial(roster, node, hello)?)
    }

    pub fn accept(
        roster: &Roster,
        socket: TcpStream,
        hello: impl FnOnce() -> Hello,
    ) -> Result<(Channel, Hello), Error> {
        Channel::open(socket, Opening::accept(roster, hello)?)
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
        if let Some(body) = self.unread.pop_front() {
            return borsh::from_slice(&body);
        }
        let mut prefix = [0; 4];
        self.read_exact(&mut prefix)?;
        let mut body = vec![0; frame_length(prefix, longest_frame_from(self.peer))?];
        self.read_exact(&mut body)?;
        if !is_batch(prefix) {
            return borsh::from_slice(&body);
        }
        let keep = |frame| self.unread.push_back(borsh::to_vec(&frame).expect("it is plain data"));
        self.decoder.decode(&mut &[&prefix[..], &body].concat()[..], keep)?;
        self.receive()
    }

    fn open(
        socket: TcpStream,
        mut opening: Opening<impl FnOnce() -> Hello>,
    ) -> Result<(Channel, Hello), Error> {
        socket.set_nodelay(true)?;
        while !opening.is_open() {
            let deadline = opening.step_deadline();
            match opening.step(&mut TimeLimited { socket: &socket, deadline }) {
                Err(Error::Io(error)) if error.kind() == io::ErrorKind::Interrupted => {}
                stepped => stepped?,
            }
        }
        socket.set_read_timeout(Some(IO_TIMEOUT))?;
        socket.set_write_timeout(Some(IO_TIMEOUT))?;
        Ok(opening.finish(socket))
    }

    fn read_exact(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        match &mut self.tls {
            Connection::Client(tls) => rustls::Stream::new(tls, &mut self.socket).read_exact(bytes),
            Connection::Server(tls) => rustls::Stream::new(tls, &mut self.socket).read_exact(bytes),
        }
    }
}
