//! Where nodes are. This is unsigned: a wrong address reaches a key that the dialler rejects.

use std::{
    fmt, io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    path::Path,
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    files::{self, Header, Versioned, Visibility},
};

/// The content of `addresses.toml`, in the operator's folder or a node's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// Present only in a node's folder.
    pub listen: Option<Listen>,
    /// Indexed by [machine](pawl_core::Machines). The manifest supplies any added ones that it stops short of.
    pub nodes: Vec<NodeAddresses>,
}

/// The sockets that one node binds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listen {
    pub client: SocketAddr,
    pub peer: SocketAddr,
    pub http: SocketAddr,
}

/// Where others find one node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub client: Address,
    pub peer: Address,
    pub http: Address,
}

/// `HOST:PORT`. A name is looked up at each use, since its machine may come later or move.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Addresses {
    pub const FILE: &str = "addresses.toml";

    pub fn load(dir: &Path) -> Result<Addresses, Error> {
        let path = dir.join(Self::FILE);
        let text = files::read(&path)?;
        let malformed = |cause| Error::malformed(&path, cause);
        toml::from_str::<Header>(&text).map_err(malformed)?.check(&path)?;
        toml::from_str(&text).map_err(malformed)
    }

    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let text = toml::to_string(&Versioned::new(self)).expect("plain data serialises");
        let text = format!(
            "# Safe to edit. Nodes are listed in order, from node 0, so never take an entry out.\n{text}"
        );
        files::write(&dir.join(Self::FILE), &text, Visibility::Public)
    }
}

impl Address {
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
    }

    /// At least one address, with IPv4 first, since a node may listen on that alone. Blocks if the host is a name.
    pub fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        let mut found = Vec::from_iter((self.host.as_str(), self.port).to_socket_addrs()?);
        if found.is_empty() {
            return Err(io::Error::other(format!("{} has no address", self.host)));
        }
        found.sort_by_key(SocketAddr::is_ipv6);
        Ok(found)
    }
}

/// Makes a static program look names up only in `/etc/hosts` and the DNS. Otherwise glibc would load the
/// modules that `nsswitch.conf` lists, which were built for another glibc. Call it before any thread starts.
#[allow(unsafe_code)]
pub fn use_built_in_resolver() {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    {
        use std::ffi::{c_char, c_int};
        unsafe extern "C" {
            fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
        }
        // SAFETY: this is its declaration in <nss.h>, and both strings are static and end in NUL.
        unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Address { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Address, String> {
        let parsed = text.rsplit_once(':').and_then(|(host, port)| {
            let host = host.trim_matches(['[', ']']).to_owned();
            Some(Address { host, port: port.parse().ok()? })
        });
        let parsed = parsed.filter(|address| !address.host.is_empty());
        parsed.ok_or_else(|| format!("{text:?} is not HOST:PORT"))
    }
}

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Address {
        Address { host: socket.ip().to_string(), port: socket.port() }
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Address, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> String {
        address.to_string()
    }
}
