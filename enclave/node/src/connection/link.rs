//! One open connection to a peer, the operator or the observer.

use std::io;
use std::sync::Arc;

use mio::net::TcpStream;
use pawl_core::{Lineage, Micros, ProcessId};
use pawl_trust::{Identity, PublicKey};
use pawl_wire::{
    Channel, Encoder, Formats, Frame, Lane, MAX_FRAME_BYTES, Piece, SHORT_FRAME_BYTES,
};

use super::Stream;
use crate::layout::Layout;

/// Past this, frames are dropped, as a network might drop them.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// What a buffer keeps of the room that a burst made it take.
const RESTING_BYTES: usize = 128 << 10;
/// The observer is not trusted. An honest one asks one short question, and waits for the answer.
const OBSERVER_FRAMES_AT_ONCE: usize = 4;

/// Where a frame came from, and so where its reply goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub from: Identity,
    pub process: ProcessId,
    /// The loop of this node that read the frame, or made it.
    pub lane: Lane,
    /// The slot and the serial of the link, since slots are reused. `None` for this node itself.
    pub link: Option<(usize, u64)>,
}

pub(crate) struct Link {
    pub peer: Identity,
    /// As the peer's hello gave it.
    pub lane: Lane,
    pub process: ProcessId,
    pub stream: Stream,
    pub output: Vec<u8>,
    /// Since when the peer has owed a reply and sent no byte. On a narrow link a whole page may take seconds.
    pub owed_since: Option<Micros>,
    /// How many drains this node had begun before the handshake did.
    pub drains: u64,
    format: u32,
    /// The last key that this end has proved.
    own_key: Option<PublicKey>,
    /// The last two that the peer has proved since the handshake, which are all that it can have.
    later_keys: [Option<PublicKey>; 2],
    /// The peer has a manifest this new, or will have before it reads what is queued next.
    known_serial: u64,
    /// A link's first announcement is whole, so a peer that an amendment does not fit need only call again.
    has_announced: bool,
    /// The last that the peer has told of.
    pub lineage: Lineage,
    /// The last that this node has told of.
    told_history: u64,
    /// Its manifest is to go ahead of the next frame.
    unannounced: Option<Arc<Layout>>,
    encoder: Encoder,
    input: Vec<u8>,
    /// How much of the input has been given out.
    decoded_bytes: usize,
    decoded_frames: usize,
}

impl Link {
    pub fn new(
        channel: Channel,
        lane: Lane,
        process: ProcessId,
        lineage: Lineage,
        told_history: u64,
        drains: u64,
    ) -> io::Result<Link> {
        channel.socket.set_nonblocking(true)?;
        let stream = Stream::new(TcpStream::from_std(channel.socket), Some(Box::new(channel.tls)))?;
        if matches!(channel.peer, Identity::Node(_)) {
            stream.probe_when_idle()?;
        }
        Ok(Link {
            peer: channel.peer,
            lane,
            process,
            stream,
            output: Vec::new(),
            owed_since: None,
            drains,
            told_history,
            format: channel.format,
            own_key: channel.shown,
            later_keys: [None; 2],
            known_serial: lineage.serial,
            has_announced: false,
            lineage,
            unannounced: None,
            encoder: Encoder::default(),

            input: Vec::new(),
            decoded_bytes: 0,
            decoded_frames: 0,
        })
    }

    /// Whether a handshake would still succeed, with some key that the peer has proved.
    pub fn is_allowed_by(&self, layout: &Layout) -> bool {
        let pins = &layout.roster.peer_tls;
        let first = self.stream.tls().and_then(|tls| pins.identify(tls));
        let later = self.later_keys.into_iter().flatten().filter_map(|key| pins.owner_of(key));
        first.into_iter().chain(later).any(|owner| owner == self.peer)
            && self.format >= Formats::under(layout.manifest()).oldest
    }

    /// Either end may have gone over to another history since the handshake. Were the link kept, a node with an old
    /// disk could carry requests and lists of users from one history to the other.
    pub fn is_apart_from(&self, layout: &Layout) -> bool {
        let manifest = layout.manifest();
        manifest.history != self.lineage.history && manifest.lineage().is_apart_from(&self.lineage)
    }

    /// Says whether the frame tells of one.
    pub fn note_lineage(&mut self, frame: &Frame) -> bool {
        self.lineage = match frame {
            Frame::Manifest(manifest) => manifest.claimed_lineage(),
            Frame::Amendment(amendment) => amendment.lineage.clone(),
            Frame::Lineage(lineage) => Lineage::clone(lineage),
            _ => return false,
        };
        true
    }

    /// Queues a proof of this node's newest key, if a peer has not had one. Says whether it did.
    pub fn prove_key(&mut self, layout: &Layout) -> bool {
        let tls = self.stream.tls().filter(|_| matches!(self.peer, Identity::Node(_)));
        let proof = tls.and_then(|tls| layout.roster.peer_tls.prove(tls, &mut self.own_key));
        let queue = |proof| pawl_wire::encode(&Frame::KeyProof(Box::new(proof)), &mut self.output);
        proof.map(queue).is_some()
    }

    /// The manifest waits for a frame to travel with. Otherwise every step of a move would wake
    /// both ends of every link in the cluster at once.
    pub fn follow(&mut self, layout: &Arc<Layout>) {
        self.unannounced = Some(Arc::clone(layout));
    }

    /// Queues the manifest if the peer may lack it. It is never dropped, since nothing resends it.
    #[inline]
    pub fn announce(&mut self) {
        let Some(layout) = self.unannounced.take() else { return };
        let (is_node, history) =
            (matches!(self.peer, Identity::Node(_)), layout.manifest().history);
        let is_news = std::mem::replace(&mut self.told_history, history) != history;
        let may_amend = std::mem::replace(&mut self.has_announced, true) && is_node;
        if self.known_serial >= layout.serial() {
            // Only the peer can tell whether that history is apart from its own.
            if is_news && is_node {
                let frame = Frame::Lineage(Box::new(layout.manifest().lineage()));
                pawl_wire::encode(&frame, &mut self.output);
            }
            return;
        }
        match layout.amendments_since(self.known_serial).filter(|_| may_amend) {
            Some(frames) => frames.for_each(|frame| self.output.extend_from_slice(frame)),
            None => self.output.extend_from_slice(&layout.announcement),
        }
        self.known_serial = layout.serial();
    }

    pub fn queue(&mut self, frame: &Frame) {
        self.announce();
        // Nothing sends an access list again, and later replies must not arrive without it. Nor is a
        // mark sent again.
        if self.output.len() < MAX_UNSENT_BYTES
            || matches!(frame, Frame::Access(_) | Frame::Mark | Frame::Leaving | Frame::Marked)
        {
            self.encoder.encode(frame, &mut self.output);
        }
    }

    /// Reads once. [`Link::next_piece`] then gives what has come.
    pub fn receive(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        self.stream.read(scratch, |plain, _| {
            self.input.extend_from_slice(plain);
            self.owed_since = None;
        })?;
        self.limit_observer(self.input.len(), SHORT_FRAME_BYTES)?;
        self.limit_observer(self.output.len(), MAX_FRAME_BYTES)
    }

    #[inline]
    pub fn next_piece(&mut self) -> io::Result<Option<Piece<'_>>> {
        if !Piece::has_come(&self.input[self.decoded_bytes..])? {
            self.input.drain(..self.decoded_bytes);
            (self.decoded_bytes, self.decoded_frames) = (0, 0);
            shrink_if_empty(&mut self.input);
            return Ok(None);
        }
        let mut rest = &self.input[self.decoded_bytes..];
        let piece = Piece::take(&mut rest)?;
        self.decoded_bytes = self.input.len() - rest.len();
        self.decoded_frames += if let Some(Piece::Batch(it)) = &piece { it.messages } else { 1 };
        self.limit_observer(self.decoded_frames, OBSERVER_FRAMES_AT_ONCE)?;
        let Some(Piece::Frame(frame)) = &piece else { return Ok(piece) };
        self.known_serial = self.known_serial.max(match frame {
            Frame::Manifest(manifest) => manifest.claimed_serial(),
            Frame::Amendment(amendment) => amendment.lineage.serial,
            _ => 0,
        });
        if let (Frame::KeyProof(proof), Identity::Node(_)) = (frame, self.peer) {
            let key = self.stream.tls().and_then(|tls| proof.verify(tls));
            self.later_keys = [self.later_keys[1], key];
        }
        Ok(piece)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.encoder.end_batch();
        self.stream.write(&mut self.output)?;
        shrink_if_empty(&mut self.output);
        Ok(())
    }

    pub fn shrink_buffers(&mut self) {
        self.input.shrink_to_fit();
        self.output.shrink_to_fit();
    }

    #[inline]
    fn limit_observer(&self, amount: usize, most: usize) -> io::Result<()> {
        if self.peer == Identity::Observer && amount > most {
            return Err(io::Error::other("the observer asks for too much at once"));
        }
        Ok(())
    }
}

fn shrink_if_empty(buffer: &mut Vec<u8>) {
    if buffer.is_empty() {
        buffer.shrink_to(RESTING_BYTES);
    }
}
