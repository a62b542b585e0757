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
//! let folder = Folder::lock(state.path(), [7; 32])?;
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
mod load;
mod log;
mod queue;
mod reader;
mod segment;
mod writer;

pub use compact::{Compactor, Live};
pub use error::Error;
pub use folder::Folder;
pub use format::{FORMAT_VERSION, SealingKey};
pub use load::{Loaded, Summary};
pub use log::DiskLog;
pub use reader::decode_segment;

/// Switches for comparing designs on one running cluster.
pub mod trial {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    pub struct Switch(&'static str, u64, AtomicU64);

    const fn switch(name: &'static str, usual: u64) -> Switch {
        Switch(name, usual, AtomicU64::new(usual))
    }

    pub static SCRIBE: Switch = switch("scribe", 0);
    pub static LEND: Switch = switch("lend", 0);
    pub static SPIN: Switch = switch("spin", 50);
    pub static REPOLL: Switch = switch("repoll", 1);
    pub static SPACING: Switch = switch("spacing", 1000);
    pub static WORKERS: Switch = switch("workers", 0);
    pub static HOLD: Switch = switch("hold", 0);
    pub static BEAT: Switch = switch("beat", 300);
    pub static KICK: Switch = switch("kick", 1);
    pub static TURN: Switch = switch("turn", 256);

    impl Switch {
        pub fn get(&self) -> u64 {
            self.2.load(Relaxed)
        }
    }

    pub fn reload() {
        let text = std::env::var("PAWL_TRIAL").map(std::fs::read_to_string);
        let Ok(Ok(text)) = text else { return };
        for it in [&SCRIBE, &LEND, &SPIN, &REPOLL, &SPACING, &WORKERS, &HOLD, &BEAT, &KICK, &TURN] {
            let value = |word: &str| word.strip_prefix(it.0)?.strip_prefix('=')?.parse().ok();
            it.2.store(text.split_whitespace().find_map(value).unwrap_or(it.1), Relaxed);
        }
    }
}
