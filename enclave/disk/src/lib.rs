//! A node's disk: a checkpoint of each shard, and a short log that all its replicas share. Both are
//! made of sealed files, the segments.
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
//! let (log, loader) = folder.open(|position, took| println!("flushed {position} in {took:?}"))?;
//! loader.load(|_, entries| entries.for_each(drop), |shard| println!("loaded {shard}"));
//!
//! let position = log.append(3, Entry::Keep(Record::new(b"key", Tag::MAX, Some(b"value"))));
//! assert!(log.flush(Duration::from_secs(10)));
//! assert_eq!(log.durable(), position);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod behind;
mod calls;
mod catalog;
mod census;
mod checkpointer;
#[cfg(test)]
mod crashes;
mod draft;
mod error;
mod folder;
mod format;
mod health;
mod inspect;
mod kept;
mod keys;
mod legacy;
mod load;
mod load_queue;
mod log;
mod pace;
mod provisional;
mod queue;
mod reader;
mod replay;
mod reserve;
mod round;
mod section;
mod segment;
mod sizes;
mod summary;
mod superseded;
mod throttle;
mod uncached;
mod unjam;
mod upkeep;
mod writer;

pub use checkpointer::{Checkpointer, Live};
pub use error::Error;
pub use folder::Folder;
pub use format::{FORMAT_VERSION, Salt, SealingKey};
pub use health::LoadWatch;
pub use kept::read_folder;
pub use keys::SealingKeys;
pub use load::Loader;
pub use log::DiskLog;
pub use reader::decode_segment;
pub use section::{Entries, decode_frame};
pub use summary::Summary;
pub use writer::LARGEST_BATCH_BYTES;
