//! Consecutive messages of reads and writes share one frame, in [a flat form](FlatBatch).
//!
//! The top bit of the frame's length marks it. Frames of every kind keep their order.

use std::io;

use pawl_core::{FlatBatch, Message};

use crate::frame::{Frame, MAX_FRAME_BYTES, body_length, decode, encode};

const BATCH: u32 = 1 << 31;
const PREFIX_BYTES: usize = size_of::<u32>();
/// A batch ends once it has this much, since none of it is read until all has come. It is one record of TLS.
const FULL_BYTES: usize = 16 << 10;

/// For one buffer of output, which holds only whole frames after each call.
#[derive(Default)]
pub struct Encoder {
    /// Where the last batch begins and ends in the buffer.
    open: Option<(usize, usize)>,
    batch: FlatBatch,
}

/// For one stream of input.
#[derive(Default)]
pub struct Decoder {
    /// Of the batch that is at the front of the input.
    left_bytes: usize,
    batch: FlatBatch,
}

impl Encoder {
    #[inline]
    pub fn encode(&mut self, frame: &Frame, out: &mut Vec<u8>) {
        match frame {
            Frame::Message(message) if FlatBatch::takes(message) => self.add(message, out),
            frame => encode(frame, out),
        }
    }

    /// It must be told before anything is taken out of the buffer.
    pub fn end_batch(&mut self) {
        self.open = None;
    }

    fn add(&mut self, message: &Message, out: &mut Vec<u8>) {
        let start = match self.open {
            Some((start, end)) if end == out.len() && end - start < FULL_BYTES => start,
            _ => {
                self.batch = FlatBatch::default();
                out.extend_from_slice(&[0; PREFIX_BYTES]);
                out.len() - PREFIX_BYTES
            }
        };
        self.batch.pack(message, out);
        let prefix = BATCH | (out.len() - start - PREFIX_BYTES) as u32;
        out[start..][..PREFIX_BYTES].copy_from_slice(&prefix.to_le_bytes());
        self.open = Some((start, out.len()));
    }
}

impl Decoder {
    /// Takes one frame, or one message of a batch, off the front of `input`. Nothing if its frame has not all come.
    #[inline]
    pub fn decode(&mut self, input: &mut &[u8]) -> io::Result<Option<Frame>> {
        if self.left_bytes == 0 {
            let Some((&prefix, rest)) = input.split_first_chunk() else { return Ok(None) };
            if !is_batch(prefix) {
                return decode(input);
            }
            let length = frame_length(prefix, MAX_FRAME_BYTES)?;
            if rest.len() < length {
                return Ok(None);
            }
            (*input, self.left_bytes, self.batch) = (rest, length, FlatBatch::default());
        }
        let mut rest = &input[..self.left_bytes];
        let Some(message) = self.batch.unpack(&mut rest) else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a batch is malformed"));
        };
        *input = &input[self.left_bytes - rest.len()..];
        self.left_bytes = rest.len();
        Ok(Some(Frame::Message(message)))
    }
}

/// Of the body of a frame that may be a batch.
pub(crate) fn frame_length(prefix: [u8; PREFIX_BYTES], most: usize) -> io::Result<usize> {
    body_length((u32::from_le_bytes(prefix) & !BATCH).to_le_bytes(), most)
}

pub(crate) fn is_batch(prefix: [u8; PREFIX_BYTES]) -> bool {
    u32::from_le_bytes(prefix) & BATCH != 0
}
