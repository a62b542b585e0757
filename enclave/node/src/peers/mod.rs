//! Talking to other nodes.

mod errands;
mod exchange;
mod handshake;
mod links;
mod pending_handshakes;
mod porch;

pub(crate) use exchange::Exchange;
pub(crate) use handshake::{FILES_PER_PLACE, accept};
pub(crate) use links::{Hearing, Links, Route};
