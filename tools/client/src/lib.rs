//! Pawl's client. It sends each read to one node, and to another as well if that one is late.
//! A dead machine usually costs a read a few milliseconds, but an overload or a lost quorum gives an
//! [`Error`]. It caches nothing.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use pawl_client::{Client, Config};
//!
//! let client = Client::connect(Config::from_folder("pawl-dev", "writer")?).await?;
//! client.rotate("m:{acme}:key-version", 7, "key-seven").await?;
//!
//! let registers = client.fetch(["m:{acme}:key-version", "m:{acme}:fence"]).await?;
//! assert_eq!(registers[0].version(), 7);
//! assert_eq!(registers[0].value(), Some(&b"key-seven"[..]));
//! # Ok(()) }
//! ```
//!
//! It needs a Tokio runtime with I/O and timers enabled, unless it is used through [`Blocking`].
//! Whom to ask, when, and what the replies mean is decided by [`pawl_client_core::DirectClient`], which
//! the simulator drives too. This crate adds the connections.

mod authorities;
mod blocking;
mod client;
mod conditions;
mod config;
mod dial;
mod driver;
mod epochs;
mod error;
pub mod folder;
mod hashes;
mod info;
mod link;
mod read_ahead;
mod refresh;
mod retired;
mod watch;
mod watching;

pub use blocking::Blocking;
pub use client::{Client, Pending, Register, Stats};
pub use conditions::Condition;
pub use config::Config;
pub use error::{ConnectError, Error};
pub use hashes::Hash;
pub use info::Info;
pub use watch::{Change, Watch, Watcher};
