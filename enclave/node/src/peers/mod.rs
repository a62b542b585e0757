//! Talking to other nodes.

mod exchange;
mod handshake;
mod links;
mod pending_handshakes;
mod porch;

pub(crate) use exchange::Exchange;
pub(crate) use handshake::accept;
pub(crate) use links::{Hearing, Links, Route};
pub(crate) use pending_handshakes::MOST_HANDSHAKES;
pub(crate) use porch::MOST_WAITING;
