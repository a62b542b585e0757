//! The system calls on which the folder's contents depend. They all pass through [`Call::on`], so that
//! the crash test can fail any of them, and cut the power between any two.

use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A file that cannot be read is [costly](crate::provisional), so a call that only reads is tried this often.
const READ_TRIES: usize = 16;
/// But a bad sector may take seconds to fail each time.
const LONGEST_RETRYING: Duration = Duration::from_micros(pawl_core::DEADLINE);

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
    Link,
    Rename,
    Remove,
    FlushFolder,
}

impl Call {
    #[cfg(not(test))]
    pub fn on<T>(self, _: &Path, call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.make(call)
    }

    /// A call that the crash test fails has failed every try.
    #[cfg(test)]
    pub fn on<T>(self, path: &Path, call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        crate::crashes::intercept(self, path, || self.make(call))
    }

    fn make<T>(self, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        if !matches!(self, Call::List | Call::Stat | Call::Open | Call::Read) {
            return call();
        }
        let began = Instant::now();
        for _ in 1..READ_TRIES {
            match call() {
                Err(error)
                    if !matches!(error.kind(), NotFound | PermissionDenied)
                        && began.elapsed() < LONGEST_RETRYING => {}
                outcome => return outcome,
            }
        }
        call()
    }
}

/// A file that is being read, and its path.
pub(crate) struct Reading<R>(pub R, pub PathBuf);

impl<R: Read> Read for Reading<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        Call::Read.on(&self.1, || self.0.read(into))
    }
}
