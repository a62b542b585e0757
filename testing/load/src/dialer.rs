//! Opens sessions with a target's nodes, and asks them for their slot maps.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use pawl_resp::client::{Reply, encode_command, parse_reply};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::{Credentials, Target};

pub type SlotOwners = Vec<(RangeInclusive<usize>, SocketAddr)>;

#[derive(Clone)]
pub struct Dialer {
    tls: Option<Arc<ClientConfig>>,
    /// The name to expect in each node's certificate. Slot maps add to it.
    host_names: Arc<Mutex<BTreeMap<SocketAddr, String>>>,
    /// Gets a simple string in reply from a node that is running and accepts us.
    pub greeting: Vec<u8>,
}

/// A blocking connection that has one command in flight at a time.
pub struct Session(Box<dyn Stream>);

trait Stream: Read + Write {}
impl<S: Read + Write> Stream for S {}

/// An error reply.
#[derive(Debug, thiserror::Error)]
#[error("it says {0}")]
pub struct Refused(String);

impl Dialer {
    pub fn new(target: &Target) -> anyhow::Result<Self> {
        let mut greeting = Vec::new();
        match &target.credentials {
            Some(Credentials { user, password }) => {
                encode_command(&mut greeting, &[b"AUTH", user.as_bytes(), password.as_bytes()]);
            }
            None => encode_command(&mut greeting, &[b"PING"]),
        }
        let Some(tls) = &target.tls else {
            return Ok(Self { tls: None, host_names: Arc::default(), greeting });
        };
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(tls.ca_pem.as_bytes()) {
            roots.add(certificate?)?;
        }
        #[expect(deprecated, reason = "nodes use ring too, so no post-quantum exchange is lost")]
        let provider = rustls::crypto::ring::default_provider();
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        // The connections stand for separate clients, which could not resume each other's sessions.
        config.resumption = rustls::client::Resumption::disabled();
        let host_names = Arc::new(tls.host_names.clone().into());
        Ok(Self { tls: Some(Arc::new(config)), host_names, greeting })
    }

    pub fn start_tls(&self, node: SocketAddr) -> std::io::Result<Option<ClientConnection>> {
        let Some(config) = &self.tls else { return Ok(None) };
        let name = match self.host_names.lock().get(&node) {
            Some(host) => ServerName::try_from(host.clone()).map_err(std::io::Error::other)?,
            None => node.ip().into(),
        };
        ClientConnection::new(config.clone(), name).map(Some).map_err(std::io::Error::other)
    }

    pub fn fetch_slots(&self, node: SocketAddr, patience: Duration) -> anyhow::Result<SlotOwners> {
        self.call(node, patience, &[b"CLUSTER", b"SLOTS"], |reply| match reply {
            Reply::Array(ranges) => ranges.map(|entry| self.slot_owner(entry)).collect(),
            _ => None,
        })
    }

    /// Sends one command on a blocking connection of its own.
    pub fn call<T>(
        &self,
        node: SocketAddr,
        patience: Duration,
        command: &[&[u8]],
        interpret: impl FnOnce(Reply) -> Option<T>,
    ) -> anyhow::Result<T> {
        self.open(node, patience)?.call(command, interpret)
    }

    /// Connects and is let in. `patience` also bounds each later wait for the node.
    pub fn open(&self, node: SocketAddr, patience: Duration) -> anyhow::Result<Session> {
        let socket = TcpStream::connect_timeout(&node, patience)?;
        socket.set_read_timeout(Some(patience))?;
        socket.set_nodelay(true)?;
        let mut session = Session(match self.start_tls(node)? {
            Some(tls) => Box::new(StreamOwned::new(tls, socket)),
            None => Box::new(socket),
        });
        session.exchange(&self.greeting, |_| Some(()))?;
        Ok(session)
    }

    fn slot_owner(&self, entry: Reply) -> Option<(RangeInclusive<usize>, SocketAddr)> {
        let Reply::Array(mut entry) = entry else { return None };
        let (Reply::Integer(first), Reply::Integer(last), Reply::Array(mut primary)) =
            (entry.next()?, entry.next()?, entry.next()?)
        else {
            return None;
        };
        let (Reply::Bulk(host), Reply::Integer(port)) = (primary.next()?, primary.next()?) else {
            return None;
        };
        let host = str::from_utf8(host).ok()?;
        let owner = (host, u16::try_from(port).ok()?).to_socket_addrs().ok()?.min()?;
        self.host_names.lock().entry(owner).or_insert_with(|| host.to_owned());
        Some((first.try_into().ok()?..=last.try_into().ok()?, owner))
    }
}

impl Session {
    pub fn call<T>(
        &mut self,
        command: &[&[u8]],
        interpret: impl FnOnce(Reply) -> Option<T>,
    ) -> anyhow::Result<T> {
        let mut request = Vec::new();
        encode_command(&mut request, command);
        self.exchange(&request, interpret)
    }

    fn exchange<T>(
        &mut self,
        request: &[u8],
        interpret: impl FnOnce(Reply) -> Option<T>,
    ) -> anyhow::Result<T> {
        const MAX_REPLY_BYTES: usize = 64 << 20;
        self.0.write_all(request)?;
        let (mut input, mut chunk) = (Vec::new(), vec![0; 1 << 16]);
        loop {
            match parse_reply(&input)? {
                Some((Reply::Error(text), _)) => bail!(Refused(text.escape_ascii().to_string())),
                Some((reply, _)) => return interpret(reply).context("unexpected reply"),
                None => {
                    let length = self.0.read(&mut chunk)?;
                    ensure!(length > 0, "it closed the connection; does it want TLS?");
                    ensure!(input.len() < MAX_REPLY_BYTES, "its reply is too long");
                    input.extend(&chunk[..length]);
                }
            }
        }
    }
}

impl Refused {
    pub fn is_unknown_command(&self) -> bool {
        self.0.starts_with("ERR unknown command")
    }
}
