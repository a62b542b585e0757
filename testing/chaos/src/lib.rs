//! Plays the hostile host to real Pawl processes, and judges the promises.
//!
//! A *trial* launches a [`cluster`], fills it, and puts it under recorded load. A *scenario* then
//! plays its faults on a *stage*, and says what it expects of each. At the end every register is
//! read back, the history is checked, and the findings become a *report*.

pub mod cluster;
mod command;
mod evidence;
mod findings;
mod layout;
mod monitor;
mod report;
mod scenario;
mod stage;
mod trial;

pub use command::{Args, run};
