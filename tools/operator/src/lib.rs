//! What the operator does to a running cluster, over the nodes' peer ports.
//!
//! The decisions are made by [`pawl_operator_core::Procedure`], which the simulator also runs. This crate
//! gives it a network (`fleet`), a disk (`ledgers`) and a loop (`drive`), and talks to the person.
//! `moves` does the same for [`pawl_operator_core::Mover`], and decides where shards are to go.
//! Each public module but `output` is one command.

pub mod add;
mod behind;
mod blank_disks;
mod brought;
mod caller;
mod cells;
pub mod certificate;
pub mod command_log;
mod consent;
mod distrust;
mod drain;
mod drive;
pub mod encrypt_keys;
pub mod erase;
mod fleet;
mod headroom;
mod histories;
mod history;
pub mod init;
mod inquiry;
pub mod keep;
mod key_reports;
mod ledgers;
pub mod lost;
mod machine;
mod moves;
mod new_value;
mod objections;
pub mod observer;
pub mod output;
mod reach;
pub mod readmit;
pub mod rebalance;
mod redo;
pub mod replace;
pub mod require_format;
pub mod reset;
pub mod resume;
pub mod retire;
mod revivals;
mod revocation;
pub mod rotate_keys;
pub mod salvage;
mod start;
pub mod status;
pub mod stop;
mod survey;
mod turn;
mod unread;
pub mod user;
mod words;

pub use consent::{Consent, NoConsent};
pub use history::Unasked;
pub use ledgers::{Busy, is_initialised};
pub use new_value::NewValue;
pub use start::Start;
pub use unread::Unread;
pub use words::{command as command_line, racks};
