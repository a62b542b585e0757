//! The Redis protocol as Pawl speaks it. Bytes go in and bytes come out; no socket is opened here.
//!
//! A node or a proxy keeps a [`Session`] for each client and lends it a [`Server`]. The [`client`] module is
//! the other end, for Pawl's own tools.

mod answer;
mod arrivals;
mod bars;
pub mod client;
mod cluster;
mod command;
mod connection;
mod denial;
mod diagnostics;
mod direct;
mod frames;
mod glob;
mod hang_up;
mod hold_up;
mod info;
mod inline;
mod key_filter;
mod keyed;
mod library;
mod login;
mod pipeline;
mod refusal;
mod reply;
mod request;
mod scan;
mod server;
mod session;
mod slot;
mod slow_clients;
mod watch;
mod wire;
mod writes;

pub use arrivals::Arrivals;
pub use denial::{Denial, DenialReason};
pub use diagnostics::{CommandOutline, Diagnostics, HotKey, MAX_SLOW_COMMANDS, SlowCommand};
pub use direct::Replicas;
pub use frames::{ClientMap, DIRECT_FORMAT, Frame, Welcome, decode_frame, encode_frame};
pub use hang_up::{Activity, HangUp};
pub use pawl_core::{Binding, Epochs, Sightings};
pub use refusal::{Refusal, TOO_MANY_CLIENTS};
pub use server::{Identity, Isolation, Server, Topology};
pub use session::{Session, Unread};
pub use slot::{SLOTS, shard_of, shards_of_prefix, slot};
pub use slow_clients::{Lag, SlowClients, Transport};
pub use watch::WatchRequest;
pub use writes::check_names;

/// The most keys that one command may name.
pub const MAX_KEYS: usize = 1024;
