//! The `clients` folder of a plan, which is all that a client needs.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pawl_core::NodeId;
use rustls::{ClientConfig, ClientConnection, pki_types::ServerName};
use serde::{Deserialize, Serialize};

use super::{CLIENT_CA, CLIENT_CLUSTER, OperatorFolder, password_file};
use crate::files::{self, Visibility};
use crate::{Address, Addresses, Error, tls};

/// What Pawl's own tools need in order to connect as a client.
#[derive(Clone)]
pub struct ClientSettings {
    /// The client port of each node that has not been retired.
    pub addresses: Vec<Address>,
    /// `None` if the cluster takes insecure clients.
    pub tls: Option<Arc<ClientConfig>>,
    pub user: String,
    /// `None` if the cluster takes insecure clients.
    pub password: Option<String>,
    /// Where a new password will be after a rotation.
    pub password_file: PathBuf,
}

/// It can turn TLS off, so it travels with the authority's certificate, and no host has a copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterFile {
    pub insecure_clients: bool,
    /// Indexed by node.
    pub addresses: Vec<Address>,
    #[serde(default)]
    pub retired: Vec<NodeId>,
}

impl ClientSettings {
    /// Settings for the user `writer`.
    pub fn load(dir: &Path) -> Result<ClientSettings, Error> {
        ClientSettings::load_as(dir, "writer")
    }

    /// `dir` is the folder that holds `clients`. If it holds `addresses.toml` too, that is where the
    /// operator keeps the addresses up to date, so they are taken from there.
    pub fn load_as(dir: &Path, user: &str) -> Result<ClientSettings, Error> {
        let edited = match Addresses::load(dir) {
            Err(Error::Missing { .. }) => None,
            loaded => Some(loaded?.nodes.into_iter().map(|node| node.client).collect()),
        };
        let (insecure_clients, addresses) =
            match (files::read_json(&dir.join(CLIENT_CLUSTER)), edited) {
                (Ok(ClusterFile { insecure_clients, addresses, retired }), edited) => {
                    let all = (0..).zip(edited.unwrap_or(addresses));
                    let active = all.filter(|(node, _)| !retired.contains(node));
                    (insecure_clients, active.map(|(_, address)| address).collect())
                }
                // Release 0.1 wrote no such file. Only the operator's own keys can then turn TLS off.
                (Err(Error::Missing { .. }), Some(addresses)) => (
                    OperatorFolder::open(dir).is_ok_and(|it| it.manifest.insecure_clients),
                    addresses,
                ),
                (Err(error), _) => return Err(error),
            };
        let (password_file, mut tls, mut password) = (password_file(dir, user), None, None);
        if !insecure_clients {
            password = Some(read_password(&password_file)?);
            tls = Some(tls::clients::client_config(&dir.join(CLIENT_CA))?);
        }
        Ok(ClientSettings { addresses, tls, user: user.to_owned(), password, password_file })
    }

    /// Begins a TLS session with the node at this address, if the cluster uses TLS.
    pub fn start_tls(&self, address: &Address) -> Result<Option<ClientConnection>, Error> {
        let Some(config) = &self.tls else { return Ok(None) };
        let name = ServerName::try_from(address.host.clone())
            .map_err(|_| Error::Request(format!("{:?} is not a host name", address.host)))?;
        Ok(Some(ClientConnection::new(config.clone(), name)?))
    }
}

impl ClusterFile {
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        files::write(&dir.join(CLIENT_CLUSTER), &files::to_json(self), Visibility::Public)
    }
}

/// A machine is often given only the passwords that it needs, so the error names those it has.
fn read_password(file: &Path) -> Result<String, Error> {
    let path = match files::read(file) {
        Err(Error::Missing { path }) => path,
        read => return Ok(read?.trim().to_owned()),
    };
    let entries = path.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten();
    let user = |entry: fs::DirEntry| {
        Some(entry.file_name().to_str()?.strip_suffix(".password")?.to_owned())
    };
    let mut others: Vec<String> = entries.flatten().filter_map(user).collect();
    others.sort();
    Err(if others.is_empty() {
        Error::Missing { path }
    } else {
        Error::OtherUsers { path, others: others.join(" and ") }
    })
}
