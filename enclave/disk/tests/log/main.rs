//! The log through its public interface, on real files.

mod checkpoints;
mod failing_disk;
mod hostile_folder;
mod kept;
mod replacement;
mod store;
mod swapped;
#[cfg(target_os = "linux")]
mod unread;
mod writing;
