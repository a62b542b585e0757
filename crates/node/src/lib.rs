//! The server: one process that holds replicas and notaries of many shards.
//!
//! - Each *worker* thread has its own clients, its own coordinator and its own link to each peer,
//!   so a read never crosses threads. Replicas are shared, each behind its own lock.
//! - The *scribe* has a coordinator and links of its own for writes, which workers hand to it. Its
//!   thread runs it only when no worker has the time.
//! - The *porters* carry recovery and catch-up.
//! - The *keeper* thread watches the cluster, and takes the operator's orders.
//! - The *loader* reads the disk. Then it saves each new manifest, and frees what that took away.
//! - The *doors* accept connections and do their handshakes, then hand them over.
//! - The *http* thread serves metrics, probes and the status page.

mod adoption;
mod capacity;
mod clients;
mod http;
mod keeper;
mod layout;
mod mailbox;
mod meter;
mod node;
mod peers;
mod porter;
mod reach;
mod scribe;
mod shards;
mod start;
mod stream;
mod worker;

pub use start::{Args, run};
