//! Where the servers are, and how to be let in.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use pawl_client::Config;
use pawl_client::folder::ClientSettings;
use pawl_trust::Address;
use serde::{Deserialize, Serialize};

use crate::dialer::Dialer;

#[derive(Clone, Serialize, Deserialize)]
pub struct Target {
    /// Client addresses. With [`Routing::Cluster`], others that the slot map names are used too.
    pub nodes: Vec<SocketAddr>,
    pub routing: Routing,
    pub tls: Option<Tls>,
    pub credentials: Option<Credentials>,
    /// The plan that all this was read from, if it was.
    pub folder: Option<PathBuf>,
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
    /// The name to expect in a node's certificate, where it is not the node's IP address.
    pub host_names: BTreeMap<SocketAddr, String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub user: String,
    pub password: String,
}

impl Target {
    /// A cluster that asks for neither TLS nor a password.
    pub fn new(nodes: Vec<SocketAddr>) -> Self {
        Self { nodes, routing: Routing::Cluster, tls: None, credentials: None, folder: None }
    }

    /// The cluster that `pawl plan` wrote to `dir`, with its nodes in order.
    pub fn from_plan(dir: &Path, user: &str) -> anyhow::Result<Self> {
        let ClientSettings { addresses, tls, user, password, .. } =
            ClientSettings::load_as(dir, user)?;
        let ca_pem = tls
            .map(|_| std::fs::read_to_string(dir.join(pawl_client::folder::CLIENT_CA)))
            .transpose()?;
        let credentials = password.map(|password| Credentials { user, password });
        Ok(Self { folder: Some(dir.into()), ..Self::resolve(&addresses, ca_pem, credentials)? })
    }

    pub(crate) fn client_config(&self) -> anyhow::Result<Config> {
        if let Some(folder) = &self.folder {
            // Only the folder says which node has which address. Without TLS, no user logs in.
            let user = self.credentials.as_ref().map_or("", |it| &it.user);
            return Ok(Config::from_folder(folder, user)?);
        }
        anyhow::ensure!(self.tls.is_none(), "for TLS, the library needs the cluster's folder");
        let address =
            |node: &SocketAddr| Address { host: node.ip().to_string(), port: node.port() };
        Ok(Config::insecure(self.nodes.iter().map(address).collect()))
    }

    /// The limit on clients of the first node that answers, or no limit if none says.
    pub(crate) fn most_clients(&self) -> usize {
        let dialer = Dialer::new(self).ok();
        let ask = |&node| crate::costs::limit_on_clients(dialer.as_ref()?, node);
        self.nodes.iter().find_map(ask).unwrap_or(usize::MAX)
    }

    /// Plain connections to each of these proxies.
    pub(crate) fn proxies(addresses: &[SocketAddr]) -> Self {
        Self { routing: Routing::Plain, ..Self::new(addresses.into()) }
    }

    pub(crate) fn resolve(
        addresses: &[Address],
        ca_pem: Option<String>,
        credentials: Option<Credentials>,
    ) -> anyhow::Result<Self> {
        let resolve = |node: &Address| {
            node.resolve().map(|all| all[0]).with_context(|| format!("cannot find {node}"))
        };
        let nodes = addresses.iter().map(resolve).collect::<Result<Vec<_>, _>>()?;
        let hosts = addresses.iter().map(|node| node.host.clone());
        let tls = ca_pem
            .map(|ca_pem| Tls { ca_pem, host_names: nodes.iter().copied().zip(hosts).collect() });
        Ok(Self { tls, credentials, ..Self::new(nodes) })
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
