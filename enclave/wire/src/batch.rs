//! Consecutive messages of reads, or of writes, share one frame, in [a flat form](FlatStream).
//!
//! The top byte of the frame's length marks it, and says of which kind and how many they are. So a receiver can put a
//! batch of writes off without reading it. Frames of every kind keep their order.

use std::io;

use pawl_core::{BatchKind, FlatStream, Message};

use crate::frame::{Frame, MAX_FRAME_BYTES, body_length, decode, encode};

const PREFIX_BYTES: usize = size_of::<u32>();
const MARK_AT: usize = PREFIX_BYTES - 1;
const BATCH: u8 = 1 << 7;
const OF_WRITES: u8 = 1 << 6;
/// A batch is unpacked whole, and its messages should still be in the processor's cache when they are handled.
const MOST_MESSAGES: u8 = 32;
/// A batch ends once it has this much, since none of it is read until all has come. It is one record of TLS.
const FULL_BYTES: usize = 16 << 10;

/// For one link's buffer of output, which holds only whole frames after each call. All of those must be sent.
#[derive(Default)]
pub struct Encoder {
    /// Where the last batch begins and ends in the buffer.
    open: Option<(usize, usize)>,
    stream: FlatStream,
}

/// For one link's input. It must be given every batch of each kind, in their order.
#[derive(Default)]
pub struct Decoder(FlatStream);

/// What a link brings.
pub enum Piece<'a> {
    Frame(Frame),
    Batch(Batch<&'a [u8]>),
}

/// Its messages are still packed.
pub struct Batch<B> {
    pub kind: BatchKind,
    pub messages: usize,
    bytes: B,
}

impl Encoder {
    #[inline]
    pub fn encode(&mut self, frame: &Frame, out: &mut Vec<u8>) {
        match frame {
            Frame::Message(message) if let Some(kind) = FlatStream::batch_for(message) => {
                self.add(message, kind, out)
            }
            frame => encode(frame, out),
        }
    }

    /// It must be told before anything is taken out of the buffer.
    pub fn end_batch(&mut self) {
        self.open = None;
    }

    #[inline]
    fn add(&mut self, message: &Message, kind: BatchKind, out: &mut Vec<u8>) {
        let empty = BATCH | if kind == BatchKind::Writes { OF_WRITES } else { 0 };
        let has_room = |&(start, end): &(usize, usize)| {
            end == out.len()
                && end - start < FULL_BYTES
                && (empty..empty + MOST_MESSAGES).contains(&out[start + MARK_AT])
        };
        let start = self.open.filter(has_room).map(|(start, _)| start).unwrap_or_else(|| {
            out.extend_from_slice(&[0, 0, 0, empty]);
            out.len() - PREFIX_BYTES
        });
        self.stream.pack(message, out);
        let mut prefix = ((out.len() - start - PREFIX_BYTES) as u32).to_le_bytes();
        prefix[MARK_AT] = out[start + MARK_AT] + 1;
        out[start..][..PREFIX_BYTES].copy_from_slice(&prefix);
        self.open = Some((start, out.len()));
    }
}

impl<'a> Piece<'a> {
    /// Whether `input` begins with a whole one.
    #[inline]
    pub fn has_come(input: &[u8]) -> io::Result<bool> {
        let Some((&prefix, rest)) = input.split_first_chunk() else { return Ok(false) };
        Ok(rest.len() >= frame_length(prefix, MAX_FRAME_BYTES)?)
    }

    /// Takes one off the front of `input`, or nothing if it has not all come.
    #[inline]
    pub fn take(input: &mut &'a [u8]) -> io::Result<Option<Piece<'a>>> {
        let Some((&prefix, rest)) = input.split_first_chunk() else { return Ok(None) };
        let mark = prefix[MARK_AT];
        if mark & BATCH == 0 {
            return Ok(decode(input)?.map(Piece::Frame));
        }
        let kind = if mark & OF_WRITES == 0 { BatchKind::Reads } else { BatchKind::Writes };
        let messages = mark & !(BATCH | OF_WRITES);
        if !(1..=MOST_MESSAGES).contains(&messages) {
            return Err(malformed());
        }
        let whole = rest.split_at_checked(frame_length(prefix, MAX_FRAME_BYTES)?);
        Ok(whole.map(|(bytes, rest)| {
            *input = rest;
            Piece::Batch(Batch { kind, messages: messages.into(), bytes })
        }))
    }
}

impl Batch<&[u8]> {
    pub fn to_owned(&self) -> Batch<Box<[u8]>> {
        Batch { kind: self.kind, messages: self.messages, bytes: self.bytes.into() }
    }
}

impl Batch<Box<[u8]>> {
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl Decoder {
    #[inline]
    pub fn unpack(
        &mut self,
        batch: &Batch<impl AsRef<[u8]>>,
        mut give: impl FnMut(Message),
    ) -> io::Result<()> {
        let rest = &mut batch.bytes.as_ref();
        FlatStream::prefetch(rest);
        for _ in 0..batch.messages {
            self.0.unpack(rest, &mut give).ok_or_else(malformed)?;
        }
        if rest.is_empty() { Ok(()) } else { Err(malformed()) }
    }

    /// Takes all the whole frames off the front of `input`, and gives a batch as a frame for each message.
    pub fn decode(&mut self, input: &mut &[u8], mut give: impl FnMut(Frame)) -> io::Result<()> {
        while let Some(piece) = Piece::take(input)? {
            match piece {
                Piece::Frame(frame) => give(frame),
                Piece::Batch(batch) => self.unpack(&batch, |it| give(Frame::Message(it)))?,
            }
        }
        Ok(())
    }
}

/// Of the body of a frame that may be a batch.
pub(crate) fn frame_length(mut prefix: [u8; PREFIX_BYTES], most: usize) -> io::Result<usize> {
    if is_batch(prefix) {
        prefix[MARK_AT] = 0;
    }
    body_length(prefix, most)
}

pub(crate) fn is_batch(prefix: [u8; PREFIX_BYTES]) -> bool {
    prefix[MARK_AT] & BATCH != 0
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a batch is malformed")
}
