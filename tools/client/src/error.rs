//! What can go wrong.

use pawl_core::{Failure, MAX_HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION};
use pawl_trust::Address;

/// Why a request has no result. After any of these but `Uncertain`, nothing was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error("too few of the register's replicas answered in time, so try again")]
    Unavailable,
    #[error("too many requests are waiting, so try again later")]
    Overloaded,
    #[error("the shard is halted or not initialised, and `pawl status` says what it needs")]
    Halted,
    #[error(
        "the register's value is not known; writing it anew mends it, with a higher \
         version if it has one"
    )]
    Lost,
    #[error("too many of the register's nodes that answer are at their memory quota")]
    OutOfMemory,
    #[error("this user may not do that, or its password no longer works")]
    Forbidden,
    #[error("version {version} is in force, and only a higher one replaces it")]
    Stale { version: u64 },
    #[error("the write may or may not take effect")]
    Uncertain,
    #[error("a key has at most {MAX_KEY_BYTES} bytes, and a value at most {MAX_VALUE_BYTES}")]
    TooLarge,
    #[error("a version must be from 1 to {MAX_VERSION}")]
    BadVersion,
    #[error("the register holds a hash where a string was expected, or the reverse")]
    WrongType,
    #[error("a hash has at most {MAX_HASH_BYTES} bytes")]
    HashTooLarge,
    #[error("no field was given")]
    NoFields,
    #[error("no key was given")]
    NoKeys,
    #[error("too many watches: those of one client may take {} MiB", pawl_core::MAX_WATCH_BYTES >> 20)]
    TooManyWatches,
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Folder(#[from] pawl_trust::Error),
    #[error("{address} did not let the client in: {reason}")]
    Refused { address: Address, reason: String },
    #[error(
        "{address} is a node of another cluster, or takes insecure clients and is too old to name its cluster"
    )]
    OtherCluster { address: Address },
    #[error("no node could be reached. For {address}, the cause was: {cause}")]
    Unreachable { address: Address, cause: std::io::Error },
    #[error("no node's address was given")]
    NoAddress,
    #[error("cannot start the client's thread: {0}")]
    Thread(std::io::Error),
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::NoQuorum | Failure::Withdrawn => Error::Unavailable,
            Failure::Overloaded => Error::Overloaded,
            Failure::Halted => Error::Halted,
            Failure::Lost => Error::Lost,
            Failure::OutOfMemory | Failure::NoRoomInReach => Error::OutOfMemory,
            Failure::Forbidden => Error::Forbidden,
            Failure::Uncertain => Error::Uncertain,
            Failure::WrongType => Error::WrongType,
            Failure::HashTooLarge => Error::HashTooLarge,
        }
    }
}
