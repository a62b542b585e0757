//! Opening a connection: TLS, the login, and the node's welcome.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::pin::Pin;
use std::time::Duration;

use pawl_resp::client::{Reply, encode_command, parse_reply};
use pawl_resp::{DIRECT_FORMAT, Welcome};
use pawl_trust::{Address, PasswordHash};
use rand::seq::SliceRandom;
use rustls::ClientConnection;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::config::{Credentials, Entry};
use crate::read_ahead::ReadAhead;
use crate::{Config, ConnectError};

const CONNECT_TIMEOUT: Duration = Duration::from_micros(pawl_core::CONNECT_WAIT);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_micros(pawl_core::HEALING / 2);
/// How long the first node has to itself, before the next is tried beside it. It doubles for each
/// attempt under way, so that a slow network is not given a handshake with every node.
const HEAD_START: Duration = Duration::from_micros(pawl_core::INTERVAL / 2);
/// Finds out about a machine that lost power while the connection was idle.
const KEEPALIVE: Duration = Duration::from_micros(pawl_core::MINUTE);
const MAX_WELCOME_BYTES: usize = 16 << 20;

pub(crate) trait Io: AsyncRead + AsyncWrite + Send {}
impl<T: AsyncRead + AsyncWrite + Send> Io for T {}
pub(crate) type Stream = Pin<Box<dyn Io>>;

pub(crate) type Dialled = Result<Opened, ConnectError>;

pub(crate) struct Opened {
    pub stream: Stream,
    pub welcome: Welcome,
    /// The one that it logged in with, if any.
    pub password: Option<PasswordHash>,
}

/// Connects to whichever node answers first.
pub(crate) async fn any(config: &Config) -> Dialled {
    let mut untried = [config.addresses.clone(), config.added_addresses()].concat();
    untried.shuffle(&mut rand::rng());
    let (mut attempts, mut failure) = (JoinSet::new(), ConnectError::NoAddress);
    while !(untried.is_empty() && attempts.is_empty()) {
        if let Some(address) = untried.pop() {
            attempts.spawn(dial(address, config.entry.clone(), None));
        }
        let head_start = HEAD_START * (1 << attempts.len().saturating_sub(1).min(7));
        match timeout(head_start, attempts.join_next()).await {
            Ok(Some(Ok(Ok(connection)))) => return Ok(connection),
            Ok(Some(Ok(Err(error)))) if weight(&error) > weight(&failure) => failure = error,
            _ => {}
        }
    }
    Err(failure)
}

/// A refusal says more than a node that is down does, and a verdict more than a node that is cut off.
fn weight(failure: &ConnectError) -> u8 {
    match failure {
        ConnectError::NoAddress => 0,
        ConnectError::Refused { reason, .. } if reason.starts_with("LOADING") => 2,
        ConnectError::OtherCluster { .. } => 2,
        ConnectError::Refused { .. } => 3,
        _ => 1,
    }
}

/// A node whose map has this `digest` leaves it out of its welcome. No welcome reaches the client in any other way.
pub(crate) async fn dial(address: Address, entry: Entry, digest: Option<String>) -> Dialled {
    let opened = async {
        // The resolver has timeouts of its own, and needs them to get past a dead name server.
        let found = lookup_host((&*address.host, address.port)).await?.collect();
        timeout(HANDSHAKE_TIMEOUT, open(&address, found, entry.credentials.clone(), digest)).await?
    };
    match opened.await {
        Ok(Ok(connection)) if entry.admits(connection.welcome.cluster) => Ok(connection),
        Ok(Ok(_)) => Err(ConnectError::OtherCluster { address }),
        Ok(Err(reason)) => Err(ConnectError::Refused { address, reason }),
        Err(cause) => Err(ConnectError::Unreachable { address, cause }),
    }
}

/// Tries IPv4 first, since a node may listen on that alone.
async fn connect(mut found: Vec<SocketAddr>) -> io::Result<TcpStream> {
    found.sort_by_key(SocketAddr::is_ipv6);
    let mut first_failure = None;
    for address in found {
        let connected = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await;
        match connected.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(socket) => return Ok(socket),
            Err(cause) => _ = first_failure.get_or_insert(cause),
        }
    }
    Err(first_failure.unwrap_or_else(|| io::Error::other("its name has no address")))
}

/// The inner error is the node's own.
async fn open(
    address: &Address,
    found: Vec<SocketAddr>,
    credentials: Option<Credentials>,
    digest: Option<String>,
) -> io::Result<Result<Opened, String>> {
    let socket = connect(found).await?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    let mut greeting = entry_command(digest.as_deref());
    let mut proof = None;
    let mut stream: Stream = match credentials {
        None => Box::pin(socket),
        Some(credentials) => {
            let (user, password, mut login) =
                (&credentials.user, credentials.password(), Vec::new());
            encode_command(&mut login, &[b"AUTH", user.as_bytes(), password.as_bytes()]);
            login.append(&mut greeting);
            proof = Some(PasswordHash::of(password.as_bytes()));
            // rustls keeps this until it has verified the node, and sends it in the handshake's last
            // packet. A packet of its own would cost the node an acknowledgement.
            let queue =
                |tls: &mut ClientConnection| tls.writer().write_all(&login).expect("it is short");
            let name = ServerName::try_from(address.host.clone()).map_err(io::Error::other)?;
            let socket = ReadAhead::new(socket);
            Box::pin(TlsConnector::from(credentials.tls).connect_with(name, socket, queue).await?)
        }
    };
    let reply = greet(&mut stream, &greeting).await?;
    if digest.is_none() && reply.as_ref().is_ok_and(|welcome| welcome.routes.is_empty()) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it names no shard"));
    }
    Ok(reply.map(|welcome| Opened { stream, welcome, password: proof }))
}

/// The command that asks to be welcomed.
fn entry_command(digest: Option<&str>) -> Vec<u8> {
    let (words, mut command) =
        (["PAWL.DIRECT", DIRECT_FORMAT].into_iter().chain(digest), Vec::new());
    encode_command(&mut command, &Vec::from_iter(words.map(str::as_bytes)));
    command
}

/// Sends what is left of the greeting, and waits for the welcome.
async fn greet(stream: &mut Stream, greeting: &[u8]) -> io::Result<Result<Welcome, String>> {
    stream.write_all(greeting).await?;
    stream.flush().await?;

    let mut input = Vec::new();
    loop {
        match parse_reply(&input).map_err(io::Error::other)? {
            Some((Reply::Bulk(welcome), _)) => return Welcome::decode(welcome).map(Ok),
            Some((Reply::Error(text), _)) => return Ok(Err(String::from_utf8_lossy(text).into())),
            Some((_, length)) => drop(input.drain(..length)),
            None => {
                if input.len() > MAX_WELCOME_BYTES || stream.read_buf(&mut input).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
        }
    }
}
