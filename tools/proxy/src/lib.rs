//! `pawl proxy`: Pawl's client library behind a local Redis port or Unix socket.
//!
//! A worker is one thread with its own [`pawl_client::Client`]. Each local connection is a task on
//! one worker, so a request never changes threads. The tasks that have input all run before the
//! client's own does, so their requests leave for each node in one write.

mod bindings;
mod connection;
mod hot_keys;
mod http;
mod laggards;
mod listener;
mod meter;
mod pulse;
mod readiness;
mod slow_log;
mod start;
mod worker;

pub use start::{Args, run};
