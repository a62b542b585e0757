//! The Redis protocol as Pawl speaks it. Bytes go in and bytes come out; no socket is opened here.

pub mod client;
mod slot;
mod wire;

pub use slot::{SLOTS, shard_of, slot, slots_of};
