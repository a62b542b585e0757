//! Opening a connection. These calls block, so a node makes them off its event loops.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Incarnation, NodeId};
use pawl_trust::{Access, Address, Identity, PeerTls, Signed};
use rustls::Connection;

use crate::frame::{body_length, encode};

/// Raised with any change to what is sent after it.
pub const FORMAT_VERSION: u32 = 5;

/// Short, because the kernel resends a lost SYN ever more slowly, and a healed network must be
/// noticed within seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const IO_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// The fingerprint of the sender's manifest.
    pub manifest: [u8; 32],
    /// Of the sender's process; any number from the operator.
    pub incarnation: Incarnation,
    pub lane: Lane,
    /// Sent first, so that a node cannot be served by a peer without learning what that peer knows
    /// of revoked credentials.
    pub access: Signed<Access>,
}

/// Which thread a connection is for. Reads have their own, so that none ever queues behind a
/// write or a bulk transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Reads.
    Worker(u16),
    /// Writes.
    Scribe,
    /// Status and the operator's orders.
    Keeper,
    /// Recovery and catch-up.
    Porter(u16),
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Trust(#[from] pawl_trust::Error),
    #[error(
        "it speaks peer format {0}, and this build speaks {FORMAT_VERSION}; run one release on all nodes"
    )]
    Version(u32),
    #[error("it has a different manifest; give every node the folder from the same plan")]
    Manifest,
}

/// An authenticated connection to a node or the operator, of the same cluster and manifest.
pub struct Channel {
    pub socket: TcpStream,
    pub tls: Connection,
    pub peer: Identity,
}

impl Channel {
    /// Returns the channel and the peer's hello.
    pub fn dial(
        keys: &PeerTls,
        node: NodeId,
        address: &Address,
        hello: &Hello,
    ) -> Result<(Channel, Hello), Error> {
        let socket = TcpStream::connect_timeout(&address.resolve()?, CONNECT_TIMEOUT)?;
        Channel::open(keys, socket, keys.dial(node)?.into(), hello)
    }

    pub fn accept(
        keys: &PeerTls,
        socket: TcpStream,
        hello: &Hello,
    ) -> Result<(Channel, Hello), Error> {
        Channel::open(keys, socket, keys.accept()?.into(), hello)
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
        keys: &PeerTls,
        mut socket: TcpStream,
        mut tls: Connection,
        hello: &Hello,
    ) -> Result<(Channel, Hello), Error> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(IO_TIMEOUT))?;
        socket.set_write_timeout(Some(IO_TIMEOUT))?;
        tls.set_buffer_limit(None);
        tls.complete_io(&mut socket)?;
        let peer = keys.identify(&tls).ok_or_else(|| io::Error::from(io::ErrorKind::TimedOut))?;

        let mut channel = Channel { socket, tls, peer };
        channel.send(&FORMAT_VERSION)?;
        channel.send(hello)?;
        let version = channel.receive()?;
        if version != FORMAT_VERSION {
            return Err(Error::Version(version));
        }
        let theirs: Hello = channel.receive()?;
        if theirs.manifest != hello.manifest {
            return Err(Error::Manifest);
        }
        Ok((channel, theirs))
    }

    fn read_exact(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        match &mut self.tls {
            Connection::Client(tls) => rustls::Stream::new(tls, &mut self.socket).read_exact(bytes),
            Connection::Server(tls) => rustls::Stream::new(tls, &mut self.socket).read_exact(bytes),
        }
    }
}
