//! A non-blocking byte stream to one node, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ClientConnection;

use crate::dialer::Dialer;

pub struct Link {
    /// Bytes to send at the next [`Link::flush`].
    pub outbox: Vec<u8>,
    socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
}

impl Link {
    /// Starts to connect, with the greeting queued.
    pub fn open(
        node: SocketAddr,
        dialer: &Dialer,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(node)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let tls = dialer.start_tls(node)?.map(|mut session| {
            // The pipeline's depth bounds what is queued.
            session.set_buffer_limit(None);
            Box::new(session)
        });
        Ok(Self { outbox: dialer.greeting.clone(), socket, tls })
    }

    /// Sends what the socket will take. Call it again when the socket is writable.
    pub fn flush(&mut self) -> io::Result<()> {
        until_blocked(|| {
            if let Some(tls) = &mut self.tls {
                tls.writer().write_all(&self.outbox)?;
                self.outbox.clear();
                return Ok(tls.wants_write() && tls.write_tls(&mut self.socket)? > 0);
            }
            if !self.outbox.is_empty() {
                let length = self.socket.write(&self.outbox)?;
                self.outbox.drain(..length);
            }
            Ok(!self.outbox.is_empty())
        })
    }

    /// Appends all that has arrived to `inbox`. The end of the stream is an error.
    pub fn receive(&mut self, inbox: &mut Vec<u8>, chunk: &mut [u8]) -> io::Result<()> {
        until_blocked(|| {
            let length = self.socket.read(chunk)?;
            if length == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            match &mut self.tls {
                Some(tls) => decrypt(tls, &chunk[..length], inbox)?,
                None => inbox.extend(&chunk[..length]),
            }
            // A short read has emptied the socket, which saves a call to hear it say so.
            Ok(length == chunk.len())
        })
    }
}

fn decrypt(tls: &mut ClientConnection, mut sealed: &[u8], inbox: &mut Vec<u8>) -> io::Result<()> {
    while !sealed.is_empty() && tls.read_tls(&mut sealed)? > 0 {
        let state = tls.process_new_packets().map_err(io::Error::other)?;
        let start = inbox.len();
        inbox.resize(start + state.plaintext_bytes_to_read(), 0);
        tls.reader().read_exact(&mut inbox[start..])?;
    }
    Ok(())
}

/// Repeats `step` while it says that there is more to do and the socket is ready.
fn until_blocked(mut step: impl FnMut() -> io::Result<bool>) -> io::Result<()> {
    loop {
        match step() {
            Ok(true) => {}
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => return Ok(()),
        }
    }
}
