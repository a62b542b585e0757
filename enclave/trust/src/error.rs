//! What can go wrong with a plan or its folders.

use std::{io, path::PathBuf};

use crate::BadSignature;

/// Each message is whole, cause included, and is written for the person at the terminal.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path} is missing: check --dir, which must name a folder made by `pawl plan`")]
    Missing { path: PathBuf },
    #[error("cannot use {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path} is not valid: {reason}. Correct it, or restore it from a copy")]
    Malformed { path: PathBuf, reason: String },
    #[error(
        "{path} has format {found}, but this pawl reads only up to format {newest}: use the release that wrote it"
    )]
    Format { path: PathBuf, found: u32, newest: u32 },
    #[error("{path} is refused: {cause}. Copy the original from the operator's folder")]
    Untrusted { path: PathBuf, cause: BadSignature },
    /// What was asked cannot be done.
    #[error("{0}")]
    Request(String),
    #[error("cannot set up TLS: {0}")]
    Tls(rustls::Error),
}

impl Error {
    pub fn malformed(path: impl Into<PathBuf>, reason: impl ToString) -> Error {
        Error::Malformed { path: path.into(), reason: reason.to_string() }
    }
}

impl From<rustls::Error> for Error {
    fn from(cause: rustls::Error) -> Error {
        Error::Tls(cause)
    }
}
