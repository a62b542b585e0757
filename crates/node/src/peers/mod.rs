//! Talking to other nodes.

mod door;
mod exchange;
mod link;
mod links;
mod lobby;

pub(crate) use door::accept;
pub(crate) use exchange::Exchange;
pub(crate) use link::Link;
pub(crate) use links::{Links, Route};
