//! The server: one process that holds replicas and notaries of many shards.
//!
//! It has three kinds of event loop, each with its own link to each peer. Replicas are shared among
//! them, each behind its own lock.
//!
//! - Each *worker* has its own clients, and coordinates their reads and writes. Only the writes of a hot key change thread.
//! - The *recovery loops* copy state: for recovery, catch-up and moves.
//! - The *status loop* watches the cluster, has processes admitted, and takes the operator's orders.
//!
//! Other threads accept connections and do their handshakes, serve HTTP, and read the disk.
//!
//! Each group of modules below uses only the groups before it.

mod audit;
mod layout;

mod connection;

mod state;

mod adoption;
mod http;
mod loading;
mod peers;
mod rekeying;
mod retirement;

mod capacity;

mod clients;
mod recovery_loop;
mod status_loop;

mod worker;

mod start;

pub use start::{Args, VERSION, forbid_core_dumps, run};
