//! Where the servers are, and how to be let in.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pawl_resp::client::{Reply, encode_command, parse_reply};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Target {
    /// Client addresses. With [`Routing::Cluster`], others that the slot map names are used too.
    pub nodes: Vec<SocketAddr>,
    pub routing: Routing,
    pub tls: Option<Tls>,
    pub credentials: Option<Credentials>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Routing {
    /// Follow the slot map, and use any other node while a slot's own is down
    Cluster,
    /// Send each request to any node
    Plain,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Tls {
    pub ca_pem: String,
    /// The name to expect in every node's certificate, in place of its address.
    pub server_name: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub user: String,
    pub password: String,
}

impl Target {
    /// A cluster that asks for neither TLS nor a password.
    pub fn new(nodes: Vec<SocketAddr>) -> Self {
        Self { nodes, routing: Routing::Cluster, tls: None, credentials: None }
    }

    /// Makes sure that some node lets us in, and adds the nodes that its slot map names.
    pub(crate) fn discover(&self) -> anyhow::Result<Self> {
        let dialer = Dialer::new(self)?;
        let ask = |&node: &SocketAddr| {
            let patience = Duration::from_secs(2);
            match self.routing {
                Routing::Cluster => dialer.fetch_slots(node, patience),
                Routing::Plain => dialer.call(node, patience, &[b"PING"], |_| Some(Vec::new())),
            }
            .with_context(|| format!("no node answers; the last one tried was {node}"))
        };
        let mut answer = Err(anyhow::anyhow!("no node was named"));
        for node in &self.nodes {
            answer = answer.or_else(|_| ask(node));
        }
        let mut whole = self.clone();
        for (_, owner) in answer? {
            if !whole.nodes.contains(&owner) {
                whole.nodes.push(owner);
            }
        }
        Ok(whole)
    }
}

pub(crate) type SlotOwners = Vec<(RangeInclusive<usize>, SocketAddr)>;

/// What it takes to open a session with any node of a target.
pub(crate) struct Dialer {
    tls: Option<(Arc<ClientConfig>, Option<ServerName<'static>>)>,
    /// Gets a simple string in reply from a node that is running and accepts us.
    pub greeting: Vec<u8>,
}

impl Dialer {
    pub fn new(target: &Target) -> anyhow::Result<Self> {
        let mut greeting = Vec::new();
        match &target.credentials {
            Some(Credentials { user, password }) => {
                encode_command(&mut greeting, &[b"AUTH", user.as_bytes(), password.as_bytes()]);
            }
            None => encode_command(&mut greeting, &[b"PING"]),
        }
        let Some(tls) = &target.tls else { return Ok(Self { tls: None, greeting }) };
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(tls.ca_pem.as_bytes()) {
            roots.add(certificate?)?;
        }
        let mut config =
            ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
        // The connections stand for separate clients, which could not resume each other's sessions.
        config.resumption = rustls::client::Resumption::disabled();
        let name = tls.server_name.clone().map(ServerName::try_from).transpose()?;
        Ok(Self { tls: Some((Arc::new(config), name)), greeting })
    }

    pub fn start_tls(&self, node: SocketAddr) -> std::io::Result<Option<ClientConnection>> {
        let Some((config, name)) = &self.tls else { return Ok(None) };
        let name = name.clone().unwrap_or_else(|| node.ip().into());
        ClientConnection::new(config.clone(), name).map(Some).map_err(std::io::Error::other)
    }

    pub fn fetch_slots(&self, node: SocketAddr, patience: Duration) -> anyhow::Result<SlotOwners> {
        self.call(node, patience, &[b"CLUSTER", b"SLOTS"], |reply| match reply {
            Reply::Array(ranges) => ranges.map(slot_owner).collect(),
            _ => None,
        })
    }

    /// Sends one command on a blocking connection of its own.
    fn call<T>(
        &self,
        node: SocketAddr,
        patience: Duration,
        command: &[&[u8]],
        interpret: impl FnOnce(Reply) -> Option<T>,
    ) -> anyhow::Result<T> {
        const MAX_REPLY_BYTES: usize = 16 << 20;
        trait Stream: Read + Write {}
        impl<S: Read + Write> Stream for S {}

        let socket = TcpStream::connect_timeout(&node, patience)?;
        socket.set_read_timeout(Some(patience))?;
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match self.start_tls(node)? {
            Some(session) => Box::new(StreamOwned::new(session, socket)),
            None => Box::new(socket),
        };
        let mut request = self.greeting.clone();
        encode_command(&mut request, command);
        stream.write_all(&request)?;

        let (mut input, mut chunk, mut greeted) = (Vec::new(), vec![0; 1 << 16], false);
        loop {
            match parse_reply(&input)? {
                Some((Reply::Error(text), _)) => bail!("it says {}", text.escape_ascii()),
                Some((reply, _)) if greeted => return interpret(reply).context("unexpected reply"),
                Some((_, length)) => {
                    greeted = true;
                    input.drain(..length);
                }
                None => {
                    let length = stream.read(&mut chunk)?;
                    ensure!(length > 0, "it closed the connection; does it want TLS?");
                    ensure!(input.len() < MAX_REPLY_BYTES, "its reply is too long");
                    input.extend(&chunk[..length]);
                }
            }
        }
    }
}

fn slot_owner(entry: Reply) -> Option<(RangeInclusive<usize>, SocketAddr)> {
    let Reply::Array(mut entry) = entry else { return None };
    let (Reply::Integer(first), Reply::Integer(last), Reply::Array(mut primary)) =
        (entry.next()?, entry.next()?, entry.next()?)
    else {
        return None;
    };
    let (Reply::Bulk(host), Reply::Integer(port)) = (primary.next()?, primary.next()?) else {
        return None;
    };
    let owner = (str::from_utf8(host).ok()?, u16::try_from(port).ok()?).to_socket_addrs().ok()?;
    Some((first.try_into().ok()?..=last.try_into().ok()?, owner.min()?))
}
