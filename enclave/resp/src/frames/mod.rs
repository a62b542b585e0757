//! The bytes of the library's protocol, as `docs/client-protocol.md` gives them.
//!
//! Every field is written out here, so that no change to a type of the core can change them. They only ever gain
//! kinds of message, codes, and fields at the end of a message or a group. `tests/session/recording.rs` pins them.

mod calls;
mod fields;
mod replies;
mod welcome;

use std::io;

use self::fields::{Reader, Writer};
pub use self::welcome::{ClientMap, Welcome};

/// The argument of `PAWL.DIRECT`. Additions do not raise it, and there are no other changes.
pub const DIRECT_FORMAT: &str = "7";

/// What a frame holds: a call, or a reply with the id of its call.
pub trait Frame: Sized {
    fn write(&self, out: &mut Writer);

    /// It leaves whatever follows the fields that it knows.
    fn read(input: &mut Reader) -> io::Result<Self>;
}

pub fn encode_frame(out: &mut Vec<u8>, frame: &impl Frame) {
    Writer(out).group(|out| frame.write(out));
}

/// The first frame in `input` and its length, or `None` if it has not all come.
#[inline]
pub fn decode_frame<T: Frame>(input: &[u8], limit: usize) -> io::Result<Option<(T, usize)>> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the frame is too long"));
    }
    rest.get(..length).map(|body| Ok((T::read(&mut Reader(body))?, 4 + length))).transpose()
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a frame of the library's protocol is malformed")
}
