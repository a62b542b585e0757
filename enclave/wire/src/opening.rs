//! The steps that open a connection: TLS, then the formats, then a hello each way, with the oldest of the
//! operator's keys that its sender obeys, and the numbers that it gives both ends.
//!
//! Nothing here waits. So a node drives all of its handshakes on one thread, and a tool can block on one.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::NodeId;
use pawl_trust::{Identity, PublicKey, Roster};
use rustls::Connection;

use crate::frame::{body_length, encode, longest_frame_from};
use crate::time_limited::IO_TIMEOUT;
use crate::{Channel, Error, Formats, Hello};

/// For a peer to prove its key and give its formats, and for all of the observer's handshake.
const HANDSHAKE_TIMEOUT: Duration = IO_TIMEOUT.saturating_mul(2);

/// Of one end and then of its peer, if they are nodes.
type Numbers = [Option<NodeId>; 2];

pub struct Opening<'a, H> {
    roster: &'a Roster,
    tls: Connection,
    /// A hello can be long, so it is made only for a peer that has proved its key.
    hello: Option<H>,
    stage: Stage,
    /// What has come of the next frame. Nothing after the peer's hello is taken from TLS.
    input: Vec<u8>,
    deadline: Option<Instant>,
}

/// What is awaited. The exchange of formats is the same in every format, so that any two builds can say why
/// they do not agree.
enum Stage {
    Key,
    Newest(Identity),
    Oldest(Identity, u32),
    Hello(Identity, u32),
    Nothing(Identity, u32, Box<Hello>),
}

impl<'a, H: FnOnce() -> Hello> Opening<'a, H> {
    /// The time limit begins now, so the socket must be connected.
    pub fn dial(roster: &'a Roster, node: NodeId, hello: H) -> Result<Self, Error> {
        Ok(Opening::new(roster, roster.peer_tls.dial(node)?.into(), hello))
    }

    pub fn accept(roster: &'a Roster, hello: H) -> Result<Self, Error> {
        Ok(Opening::new(roster, roster.peer_tls.accept()?.into(), hello))
    }

    /// When the next step must have ended.
    pub fn step_deadline(&self) -> Instant {
        let limit = Instant::now() + IO_TIMEOUT;
        self.deadline.map_or(limit, |deadline| deadline.min(limit))
    }

    /// Whether the next step writes. Otherwise it reads.
    pub fn wants_write(&self) -> bool {
        self.tls.wants_write()
    }

    pub fn is_open(&self) -> bool {
        matches!(self.stage, Stage::Nothing(..))
    }

    /// Reads or writes once. After `WouldBlock` it may be called again.
    pub fn step(&mut self, socket: &mut (impl Read + Write)) -> Result<(), Error> {
        if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return Err(io::Error::from(ErrorKind::TimedOut).into());
        } else if self.tls.wants_write() {
            self.tls.write_tls(socket)?;
        } else if self.tls.read_tls(socket)? == 0 {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        } else if let Err(error) = self.tls.process_new_packets() {
            // The alert tells the peer why.
            self.tls.write_tls(socket).ok();
            return Err(io::Error::new(ErrorKind::InvalidData, error).into());
        }
        self.greet()?;
        // A peer that is refused must have been sent this end's formats.
        while !self.tls.wants_write() && self.take_frame()? {}
        Ok(())
    }

    /// Gives the channel and the peer's hello.
    ///
    /// # Panics
    /// Unless it [is open](Self::is_open).
    pub fn finish(self, socket: TcpStream) -> (Channel, Hello) {
        let Stage::Nothing(peer, format, hello) = self.stage else { panic!("it is not open") };
        let shown = self.roster.peer_tls.shown;
        let (decoder, unread) = Default::default();
        (Channel { socket, tls: self.tls, peer, shown, format, decoder, unread }, *hello)
    }

    fn new(roster: &'a Roster, mut tls: Connection, hello: H) -> Self {
        tls.set_buffer_limit(None);
        let deadline = Some(Instant::now() + HANDSHAKE_TIMEOUT);
        Opening { roster, tls, hello: Some(hello), stage: Stage::Key, input: Vec::new(), deadline }
    }

    fn greet(&mut self) -> io::Result<()> {
        if matches!(self.stage, Stage::Key) && !self.tls.is_handshaking() {
            let peer = self.roster.peer_tls.identify(&self.tls);
            self.stage = Stage::Newest(peer.ok_or(ErrorKind::PermissionDenied)?);
            let ours = Formats::under(&self.roster.manifest);
            self.send(&ours.newest)?;
            self.send(&ours.oldest)?;
        }
        Ok(())
    }

    /// False if the next frame has not all come, or none is awaited.
    fn take_frame(&mut self) -> Result<bool, Error> {
        let ours = Formats::under(&self.roster.manifest);
        self.stage = match self.stage {
            Stage::Key | Stage::Nothing(..) => return Ok(false),
            Stage::Newest(peer) => match self.receive(peer)? {
                None => return Ok(false),
                Some(theirs) if theirs < ours.oldest => {
                    return Err(Error::TooOld { theirs, oldest: ours.oldest });
                }
                Some(newest) => Stage::Oldest(peer, newest),
            },
            Stage::Oldest(peer, newest) => {
                let Some(oldest) = self.receive(peer)? else { return Ok(false) };
                let format = ours.agree(Formats { oldest, newest }).ok_or(Error::TooNew(oldest))?;
                self.send_hello(peer)?;
                Stage::Hello(peer, format)
            }
            Stage::Hello(peer, format) => match self.receive::<(_, _, Numbers)>(peer)? {
                None => return Ok(false),
                // Whoever has the dropped key could make that node say anything.
                Some((_, obeyed, _)) if self.must_shun(peer, obeyed) => {
                    return Err(Error::OldOperator);
                }
                // A spare keeps its key when it takes a node's number. No process may pass for one of the other.
                Some((_, _, [theirs, ours])) if [ours, theirs] != self.numbers(peer) => {
                    return Err(Error::OtherNumber);
                }
                Some((hello, ..)) => Stage::Nothing(peer, format, Box::new(hello)),
            },
        };
        Ok(true)
    }

    fn send_hello(&mut self, peer: Identity) -> io::Result<()> {
        let mut hello = self.hello.take().expect("it is sent once")();
        if peer == Identity::Observer {
            hello.access = None;
        } else {
            // A long list of users on a narrow link may take as long as it needs, while it moves.
            self.deadline = None;
        }
        self.send(&(hello, self.roster.obeyed.operator, self.numbers(peer)))
    }

    fn numbers(&self, peer: Identity) -> Numbers {
        let tls = &self.roster.peer_tls;
        [tls.shown.and_then(|key| tls.owner_of(key)), Some(peer)].map(|it| match it {
            Some(Identity::Node(node)) => Some(node),
            _ => None,
        })
    }

    /// Only a node shuns a node. The operator must reach such a one, to give it the manifest.
    fn must_shun(&self, peer: Identity, obeyed: PublicKey) -> bool {
        matches!(self.numbers(peer), [Some(_), Some(_)])
            && !self.roster.authority.trusted().trusts(obeyed)
    }

    fn send(&mut self, frame: &impl BorshSerialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        encode(frame, &mut bytes);
        self.tls.writer().write_all(&bytes)
    }

    fn receive<T: BorshDeserialize>(&mut self, peer: Identity) -> io::Result<Option<T>> {
        if !self.fill_to(4)? {
            return Ok(None);
        }
        let prefix = *self.input.first_chunk().expect("it has been filled");
        if !self.fill_to(4 + body_length(prefix, longest_frame_from(peer))?)? {
            return Ok(None);
        }
        borsh::from_slice(&std::mem::take(&mut self.input)[4..]).map(Some)
    }

    fn fill_to(&mut self, length: usize) -> io::Result<bool> {
        let missing = length.saturating_sub(self.input.len()) as u64;
        match self.tls.reader().take(missing).read_to_end(&mut self.input) {
            Ok(_) if self.input.len() < length => Err(ErrorKind::UnexpectedEof.into()),
            Ok(_) => Ok(true),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error),
        }
    }
}
