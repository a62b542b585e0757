//! A node's one log: sealed, append-only segment files, shared by all of its replicas.
//!
//! The host owns the folder. Sealing keeps it from reading or inventing entries, but it can still
//! drop, repeat and reorder whole files and frames. So what is loaded is a cache, and never proof
//! of anything being current.
//!
//! ```
//! use std::time::Duration;
//! use pawl_core::{Entry, Log, Record, Tag};
//! use pawl_disk::Folder;
//!
//! # let state = tempfile::tempdir()?;
//! let folder = Folder::lock(state.path(), [7; 32], rand::random)?;
//! let loaded = folder.load(|shard, entries| println!("{shard}: {entries:?}"))?;
//! let log = loaded.start(|position, took| println!("flushed {position} in {took:?}"))?;
//!
//! let position = log.append(3, Entry::Keep(Record::new(b"key", Tag::MAX, Some(b"value"))));
//! assert!(log.flush(Duration::from_secs(10)));
//! assert_eq!(log.durable(), position);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod catalog;
mod compact;
mod error;
mod folder;
mod format;
mod health;
mod inspect;
mod legacy;
mod load;
mod log;
mod queue;
mod reader;
mod remains;
mod reserve;
mod segment;
mod squeeze;
mod writer;

pub use compact::{Compactor, Live};
pub use error::Error;
pub use folder::Folder;
pub use format::{FORMAT_VERSION, Salt, SealingKey};
pub use health::LoadWatch;
pub use load::{Loaded, Summary};
pub use log::DiskLog;
pub use reader::decode_segment;
