//! Records what Pawl's clients saw and decides whether it was linearizable.
//!
//! It shares no code with the store. Registers are independent, so each is decided alone, and
//! without search: a register with a million operations costs a few sorts. Only conditional writes and
//! hashes need a search, which is in [`changes`].
//!
//! Every verdict of "not linearizable" is exact. A wrong count of 1, or a late write that was given up, can hide among requests that overlap it.

pub mod changes;
mod command;
mod counterexample;
mod history;
mod register;
mod verdict;

pub use command::{Args, run};
pub use counterexample::Counterexample;
pub use history::{History, Initial, Kind, NIL, Op, Outcome};
pub use register::Anomaly;
pub use verdict::{Verdict, check};
