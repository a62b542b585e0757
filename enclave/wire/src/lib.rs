//! What travels on the peer port: between nodes, and between the operator and a node.
//!
//! A connection is mutual TLS, then [`Formats`] and a [`Hello`] each way, then [`Frame`]s.
//! The one exception is an [`introduction`].

mod batch;
mod formats;
mod frame;
mod handshake;
pub mod introduction;
mod opening;
mod time_limited;

pub use batch::{Batch, Decoder, Encoder, Piece};
pub use formats::{FORMAT_VERSION, Formats, OLDEST_FORMAT};
pub use frame::{
    Dismissal, Frame, LOST_KEYS_PER_PAGE, MAX_FRAME_BYTES, Orders, SHORT_FRAME_BYTES, decode,
    encode,
};
pub use handshake::{CONNECT_TIMEOUT, Channel, Error, Hello, Lane, Outlook};
pub use opening::Opening;
pub use pawl_core::{Alarm, Status};
