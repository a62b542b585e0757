//! Pawl's protocol. It opens no socket or file, reads no clock and draws no random number.

mod log;
mod operation;
mod quorum;
mod record;

pub use log::{Entry, Log, Position};
pub use operation::{Failure, Operation, Outcome};
pub use quorum::{MAX_REPLICAS, NodeId, Quorums, ShardId, UnsafeQuorums};
pub use record::{Epoch, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION, Record, Tag};
