//! Six ways to drive the real protocol with no real I/O. All are built on one simulated node.
//!
//! - [`simulate`] runs a cluster through the faults that a seed chooses. It checks safety
//!   throughout, then stops the faults and demands progress.
//! - A [`Script`] moves only the messages that it is told to, so a test can spell out one run.
//! - [`chains::run`] plays seeded chains of the operator's commands, restores and mistaken salvages.
//! - A [`Case`] has the model checker try every order of a script's steps.
//! - A [`crowd::Crowd`] counts what is served, and how late, when the nodes run short of packets.
//! - A [`race::Race`] counts the racing writes that fail though their nodes are well.
//!
//! A broken promise is a panic, like a broken assertion in the protocol itself.

mod agenda;
mod calls;
mod cell_state;
pub mod chains;
mod coverage;
pub mod crowd;
pub mod dice;
mod disk;
pub mod kept;
mod model;
mod node;
mod ports;
pub mod race;
pub mod script;
mod sweep;
mod world;

pub use coverage::{Coverage, Mark};
pub use dice::Dice;
pub use disk::Image;
pub use model::{Case, Explored};
pub use script::Script;
pub use sweep::sweep;
pub use world::simulate;
