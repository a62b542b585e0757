//! The few things that keep a log from opening. Damage is not among them.

use std::io;
use std::path::PathBuf;

use crate::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is in use by another process; stop that node first", .0.display())]
    Locked(PathBuf),
    #[error(
        "{} has disk format {found}, but this build reads up to format {FORMAT_VERSION}; run the \
         release that wrote it, or empty the folder and let the node recover from its peers",
        path.display()
    )]
    Version { path: PathBuf, found: u32 },
    #[error("cannot use the state folder {}: {cause}", path.display())]
    Folder { path: PathBuf, cause: io::Error },
    #[error("cannot start a thread for the log: {0}")]
    Thread(io::Error),
}
