//! The log through its public interface, on real files.

mod compaction;
mod failing_disk;
mod hostile_folder;
mod replacement;
mod store;
#[cfg(target_os = "linux")]
mod swapped;
mod unread;
mod writing;
