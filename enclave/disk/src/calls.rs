//! The system calls on which the folder's contents depend. They all pass through [`Call::on`], so that
//! the crash test can fail any of them, and cut the power between any two.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Call {
    List,
    Stat,
    Open,
    Read,
    Create,
    Write,
    Truncate,
    Flush,
    Rename,
    Remove,
    FlushFolder,
}

impl Call {
    #[cfg(not(test))]
    pub fn on<T>(self, _: &Path, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        call()
    }

    #[cfg(test)]
    pub fn on<T>(self, path: &Path, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        crate::crashes::intercept(self, path, call)
    }
}

/// A file that is being read, and its path.
pub(crate) struct Reading<R>(pub R, pub PathBuf);

impl<R: Read> Read for Reading<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        Call::Read.on(&self.1, || self.0.read(into))
    }
}
