//! A socket that never blocks, with or without TLS, under edge-triggered polling.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::mem::take;
use std::net::SocketAddr;
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use pawl_core::Micros;
use pawl_resp::Unread;
use pawl_trust::Linger;
use rustls::Connection;
use socket2::{SockRef, TcpKeepalive};

use super::records::Records;

/// How much is encrypted ahead of the socket. The rest stays with the caller, who bounds it.
const TLS_CHUNK_BYTES: usize = 64 << 10;
/// About what TLS keeps for any connection, its buffer for input included.
pub(crate) const TLS_BYTES: usize = 8 << 10;
/// That buffer, until a long record or handshake message makes it grow.
const TLS_INPUT_BYTES: usize = 4 << 10;
/// The most input through which [`Stream::read_ahead`] looks.
const READ_AHEAD_BYTES: usize = 64 << 10;

pub(crate) struct Stream {
    socket: TcpStream,
    tls: Option<Box<Connection>>,
    /// What TLS has taken since it last gave any plaintext.
    undecrypted_bytes: usize,
    records: Records,
    /// Plaintext that [`Stream::read`] has yet to pass on.
    ahead: Vec<u8>,
    readable: bool,
    /// The other end has closed, so reading must go on until it meets that.
    closing: bool,
}

impl Stream {
    pub fn new(socket: TcpStream, mut tls: Option<Box<Connection>>) -> io::Result<Stream> {
        pawl_trust::prepare_connection(&socket)?;
        if let Some(tls) = &mut tls {
            tls.set_buffer_limit(None);
        }
        Ok(Stream {
            socket,
            tls,
            undecrypted_bytes: 0,
            records: Records::default(),
            ahead: Vec::new(),
            readable: true,
            closing: false,
        })
    }

    /// Has the kernel find out within nine seconds that an idle connection no longer carries packets, as
    /// when a firewall has forgotten it. Otherwise the next request would, by failing.
    pub fn probe_when_idle(&self) -> io::Result<()> {
        let probes = TcpKeepalive::new()
            .with_time(Duration::from_secs(5))
            .with_interval(Duration::from_secs(1))
            .with_retries(4);
        SockRef::from(&self.socket).set_tcp_keepalive(&probes)
    }

    /// For a stream whose handshake was read elsewhere, perhaps with the start of another record.
    pub fn after(self, records: Records) -> Stream {
        Stream { records, ..self }
    }

    /// Input may have come while no loop was watching.
    pub fn register(&mut self, registry: &Registry, token: usize) -> io::Result<()> {
        self.readable = true;
        registry.register(&mut self.socket, Token(token), Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    pub fn on_event(&mut self, event: &Event) {
        self.closing |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.closing;
    }

    pub fn tls(&self) -> Option<&Connection> {
        self.tls.as_deref()
    }

    /// The memory that TLS has added for the start of a record or message whose end has not come.
    pub fn unread_bytes(&self) -> usize {
        if self.undecrypted_bytes > TLS_INPUT_BYTES { self.undecrypted_bytes } else { 0 }
    }

    pub fn unread(&self) -> Unread {
        let in_socket = rustix::io::ioctl_fionread(&self.socket).unwrap_or(0) as usize;
        Unread {
            in_socket: in_socket + self.ahead.len(),
            undecrypted: self.records.partial_bytes(),
        }
    }

    /// The most that TLS holds of what [`Stream::write`] has taken.
    pub fn unsent_bytes(&self) -> usize {
        if self.tls().is_some_and(|tls| tls.wants_write()) { TLS_CHUNK_BYTES } else { 0 }
    }

    /// See [`Linger::goes_on`]. Nothing can be read afterwards.
    pub fn lingers(&mut self, linger: &mut Linger, now: Micros) -> bool {
        (self.readable, self.ahead) = (false, Vec::new());
        linger.goes_on(&self.socket, now) || self.unsent_bytes() > 0
    }

    pub fn has_gone_silent(&self) -> bool {
        pawl_trust::has_gone_silent(&self.socket)
    }

    pub fn delivery(&self) -> pawl_trust::Delivery {
        pawl_trust::Delivery::of(&self.socket)
    }

    /// Whether [`Stream::read`] may find something. No event will say so again.
    pub fn is_readable(&self) -> bool {
        self.readable || !self.ahead.is_empty()
    }

    pub fn peer_address(&self) -> Option<SocketAddr> {
        self.socket.peer_addr().ok()
    }

    /// Closes it in a way that tells the other end that nothing is missing. So all must have been sent.
    pub fn close(mut self) {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            self.write(&mut Vec::new()).ok();
        }
    }

    /// Fails as [`Stream::read`] will, if the input that waits is short and ends with the end of TLS. No event tells
    /// of that. The input is kept for the next read.
    pub fn read_ahead(&mut self) -> io::Result<()> {
        if self.tls.is_none() || !self.readable || self.unread().in_socket > READ_AHEAD_BYTES {
            return Ok(());
        }
        let (mut ahead, mut result) = (take(&mut self.ahead), Ok(()));
        let scratch = &mut [0; TLS_INPUT_BYTES];
        while result.is_ok() && self.readable && ahead.len() <= READ_AHEAD_BYTES {
            result = self.read(scratch, |plain, _| ahead.extend(plain));
        }
        self.ahead = ahead;
        self.readable |= result.is_err();
        result
    }

    /// Reads once, at most `scratch.len()` new bytes, and passes on the plaintext in pieces, each with
    /// whether the other end is known to have closed. The end of the stream, or of TLS, is an error.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        mut consume: impl FnMut(&[u8], bool),
    ) -> io::Result<()> {
        if !self.ahead.is_empty() {
            consume(&take(&mut self.ahead), self.closing);
            return Ok(());
        }
        let length = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // A short read has emptied the socket, which saves the call that would say so.
        self.readable = length == scratch.len() || (self.closing && length > 0);
        let mut received = &scratch[..length];
        let Some(tls) = &mut self.tls else {
            consume(received, self.closing);
            return Ok(());
        };
        self.records.follow(received);
        loop {
            // Plaintext may be left from the handshake, so this comes first.
            let mut reader = tls.reader();
            while let Ok(plain) = reader.fill_buf() {
                let length = plain.len();
                if length == 0 {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                consume(plain, self.closing);
                reader.consume(length);
                self.undecrypted_bytes = 0;
            }
            if received.is_empty() {
                return Ok(());
            }
            match tls.read_tls(&mut received)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                length => self.undecrypted_bytes += length,
            }
            self.closing |= tls.process_new_packets().map_err(io::Error::other)?.peer_has_closed();
        }
    }

    /// Sends what the socket will take from the front of `output`, and says whether that was all.
    pub fn write(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let mut sent = 0;
        let result = loop {
            let rest = &output[sent..];
            let step = match &mut self.tls {
                Some(tls) if tls.wants_write() => {
                    tls.write_tls(&mut Sender(&self.socket)).map(|_| 0)
                }
                _ if rest.is_empty() => break Ok(true),
                Some(tls) => tls.writer().write(&rest[..rest.len().min(TLS_CHUNK_BYTES)]),
                None => self.socket.write(rest),
            };
            match step {
                Ok(length) => sent += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break Ok(false),
                Err(error) => break Err(error),
            }
        };
        output.drain(..sent);
        result
    }
}

/// Sends a lone record with `send`, which skips the kernel's layer for files. `writev` does not.
struct Sender<'a>(&'a TcpStream);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice]) -> io::Result<usize> {
        match records {
            [record] => self.write(record),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
