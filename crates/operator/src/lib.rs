//! What the operator does to a running cluster, over the nodes' peer ports.
//!
//! The decisions are made by [`pawl_core::Procedure`], which the simulator also runs. This crate
//! gives it a network (`fleet`), a disk (`ledgers`) and a loop (`drive`), and talks to the person.
//! Each public module is one command.

mod caller;
pub mod certificate;
mod drive;
mod fleet;
pub mod init;
mod ledgers;
pub mod lost;
pub mod resume;
mod revocation;
pub mod salvage;
mod start;
pub mod status;
pub mod stop;
mod survey;
pub mod user;
mod words;

pub use ledgers::is_initialised;
pub use start::Start;
pub use words::command as command_line;
