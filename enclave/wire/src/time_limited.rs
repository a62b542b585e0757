//! A socket with one time limit for all of an exchange, so that a trickle of bytes ends too.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// For any one read or write.
pub(crate) const IO_TIMEOUT: Duration = Duration::from_micros(2 * pawl_core::CONNECT_WAIT);

pub(crate) struct TimeLimited<'a> {
    pub socket: &'a TcpStream,
    pub deadline: Instant,
}

impl TimeLimited<'_> {
    fn limit(&self, set: fn(&TcpStream, Option<Duration>) -> io::Result<()>) -> io::Result<()> {
        match self.deadline.saturating_duration_since(Instant::now()) {
            Duration::ZERO => Err(ErrorKind::TimedOut.into()),
            left => set(self.socket, Some(left)),
        }
    }
}

impl Read for TimeLimited<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.limit(TcpStream::set_read_timeout)?;
        self.socket.read(bytes)
    }
}

impl Write for TimeLimited<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.limit(TcpStream::set_write_timeout)?;
        self.socket.write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
