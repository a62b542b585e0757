//! The local port or Unix socket.

use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::{fs, net};

use anyhow::{Context, ensure};
use pawl_core::Micros;
use pawl_resp::{HangUp, TOO_MANY_CLIENTS};
use pawl_trust::{Address, connection_age, connection_began_at, prepare_connection};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, UnixListener};

/// The kernel lowers this to its own limit.
const BACKLOG: u32 = 1 << 16;

pub(crate) enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener, PathBuf),
}

/// A new connection, which belongs to no thread yet.
pub(crate) enum Socket {
    Tcp(net::TcpStream),
    Unix(UnixStream),
}

pub(crate) trait Io: AsyncRead + AsyncWrite + AsFd + Send {
    /// What the end of its input shows.
    fn end_of_input(&self) -> HangUp;

    /// Asks the kernel, so it sees past unread input, and needs no event.
    fn hang_up(&self) -> HangUp {
        let socket = &mut [PollFd::from_borrowed_fd(self.as_fd(), PollFlags::RDHUP)];
        match retry_on_intr(|| poll(socket, Some(&Timespec::default()))) {
            Ok(0) => HangUp::None,
            Ok(_) if socket[0].revents() == PollFlags::RDHUP => self.end_of_input(),
            _ => HangUp::Full,
        }
    }
}

impl Io for tokio::net::TcpStream {
    fn end_of_input(&self) -> HangUp {
        HangUp::HalfOrFull
    }
}

impl Io for tokio::net::UnixStream {
    fn end_of_input(&self) -> HangUp {
        HangUp::Half
    }
}

pub(crate) type Stream = Pin<Box<dyn Io>>;

impl Listener {
    /// `place` is a path if it has a slash in it, and otherwise `HOST:PORT`.
    pub fn bind(place: &str, allow_remote: bool) -> anyhow::Result<Listener> {
        let bound = if place.contains('/') {
            bind_path(Path::new(place))
        } else {
            let address = resolve(place)?;
            ensure!(
                allow_remote || address.ip().to_canonical().is_loopback(),
                "{place} can be reached from other machines, and the proxy's port has no password \
                 and no TLS. Listen on 127.0.0.1 or a Unix socket, or add --allow-remote"
            );
            bind_port(address)
        };
        bound.with_context(|| format!("cannot listen on {place}"))
    }

    /// Whether no connection waits to be accepted.
    pub fn is_empty(&self) -> bool {
        let socket = match self {
            Listener::Tcp(listener) => listener.as_fd(),
            Listener::Unix(listener, _) => listener.as_fd(),
        };
        let socket = &mut [PollFd::from_borrowed_fd(socket, PollFlags::IN)];
        poll(socket, Some(&Timespec::default())) == Ok(0)
    }

    /// Also gives the address that the client came to.
    pub async fn accept(&self) -> io::Result<(Socket, Address)> {
        match self {
            Listener::Tcp(listener) => {
                let (socket, _) = listener.accept().await?;
                prepare_connection(&socket)?;
                let local = socket.local_addr()?;
                let host = local.ip().to_canonical().to_string();
                Ok((Socket::Tcp(socket.into_std()?), Address { host, port: local.port() }))
            }
            Listener::Unix(listener, path) => {
                let (socket, _) = listener.accept().await?;
                let host = path.display().to_string();
                Ok((Socket::Unix(socket.into_std()?), Address { host, port: 0 }))
            }
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Listener::Unix(_, path) = self {
            fs::remove_file(path).ok();
        }
    }
}

impl Socket {
    /// For how long its client may have been sending, if the kernel says.
    pub fn age(&self) -> Micros {
        match self {
            Socket::Tcp(socket) => connection_age(socket),
            Socket::Unix(_) => 0,
        }
    }

    /// By the kernel's clock. No network can hold a Unix socket's handshake.
    pub fn began_at(&self) -> Micros {
        match self {
            Socket::Tcp(socket) => connection_began_at(socket),
            Socket::Unix(_) => Micros::MAX,
        }
    }

    pub fn peer_address(&self) -> Option<SocketAddr> {
        match self {
            Socket::Tcp(socket) => socket.peer_addr().ok(),
            Socket::Unix(_) => None,
        }
    }

    /// Binds it to this thread's event loop.
    pub fn register(self) -> io::Result<Stream> {
        Ok(match self {
            Socket::Tcp(socket) => Box::pin(tokio::net::TcpStream::from_std(socket)?),
            Socket::Unix(socket) => Box::pin(tokio::net::UnixStream::from_std(socket)?),
        })
    }

    pub fn refuse(self) {
        match self {
            Socket::Tcp(mut socket) => socket.write_all(TOO_MANY_CLIENTS).ok(),
            Socket::Unix(mut socket) => socket.write_all(TOO_MANY_CLIENTS).ok(),
        };
    }
}

/// Prefers IPv4, since that is what every client tries for `localhost`.
fn resolve(place: &str) -> anyhow::Result<SocketAddr> {
    let found = place.to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    found.with_context(|| {
        format!("cannot listen on {place}: give HOST:PORT, or a socket's path with a slash in it")
    })
}

fn bind_port(address: SocketAddr) -> io::Result<Listener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG).map(Listener::Tcp)
}

fn bind_path(path: &Path) -> io::Result<Listener> {
    // A proxy that was killed leaves its socket behind, with nobody listening.
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    let is_refused = |error: io::Error| error.kind() == ErrorKind::ConnectionRefused;
    if is_socket && UnixStream::connect(path).is_err_and(is_refused) {
        fs::remove_file(path)?;
    }
    Ok(Listener::Unix(UnixListener::bind(path)?, path.to_owned()))
}
