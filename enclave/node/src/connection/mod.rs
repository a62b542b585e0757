//! One connection, to a client or to a peer, and what it keeps between turns. Connections pass
//! between threads, so nothing here knows which event loop has one.

mod client;
mod gathering;
mod link;
mod owed_replies;
mod records;
mod shedder;
mod stream;

pub(crate) use self::client::Client;
pub(crate) use self::link::{Link, Route};
pub(crate) use self::owed_replies::OwedReplies;
pub(crate) use self::records::Records;
pub(crate) use self::shedder::{Backlog, SHARE, Shedder};
pub(crate) use self::stream::{Stream, TLS_BYTES};
