//! Talking to other nodes.

mod backlog;
mod exchange;
mod handshake;
mod host;

mod links;
mod moved;
mod pending_handshakes;
mod porch;
mod record_sizes;
mod timer;

pub(crate) use exchange::Exchange;
pub(crate) use handshake::{FILES_PER_PLACE, accept, new_runtime};
pub(crate) use links::Links;

pub(crate) use crate::connection::Route;
