//! Where a cluster is, and how to be let in.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pawl_core::{Micros, NodeId};
use pawl_trust::{Address, ClusterId};
use rustls::ClientConfig;

use crate::ConnectError;
use crate::folder::{ClientSettings, read_cluster};

#[derive(Clone)]
pub struct Config {
    /// The client ports of some nodes. One that answers is enough, since it names the others.
    pub addresses: Vec<Address>,
    /// The nodes that the folder has left out of `addresses`.
    retired: Vec<NodeId>,
    /// The folder that this was read from, and the addresses that it had then.
    folder: Option<(PathBuf, Vec<Address>)>,
    pub(crate) entry: Entry,
    pub(crate) is_pinned: bool,
    pub(crate) time_in_doubt: Micros,
}

/// What each dial needs.
#[derive(Clone, Default)]
pub(crate) struct Entry {
    pub credentials: Option<Credentials>,
    /// As the folder gives it, or else the first node that names its own.
    pub cluster: Option<ClusterId>,
}

#[derive(Clone)]
pub(crate) struct Credentials {
    /// It trusts the cluster's own authority, and no other.
    pub tls: Arc<ClientConfig>,
    pub user: String,
    password: String,
    password_file: PathBuf,
}

impl Config {
    /// Reads the `clients` folder that `pawl plan` wrote in `dir`, to log in as `user`.
    pub fn from_folder(dir: impl AsRef<Path>, user: &str) -> Result<Config, ConnectError> {
        let ClientSettings { cluster, addresses, retired, tls, user, password, password_file } =
            ClientSettings::load_as(dir.as_ref(), user)?;
        let credentials = |(tls, password)| Credentials { tls, user, password, password_file };
        let entry = Entry { credentials: tls.zip(password).map(credentials), cluster };
        let folder = Some((dir.as_ref().to_owned(), addresses.clone()));
        Ok(Config { addresses, retired, folder, entry, is_pinned: false, time_in_doubt: 0 })
    }

    /// For a cluster that was planned with `--insecure-clients`. Nothing then stops the host from
    /// posing as a node. The client keeps to the cluster of the first node that answers, so prefer a folder, which names it.
    pub fn insecure(addresses: Vec<Address>) -> Config {
        Config {
            addresses,
            retired: Vec::new(),
            folder: None,
            entry: Entry::default(),
            is_pinned: false,
            time_in_doubt: 0,
        }
    }

    /// Uses no node but this one. The client is then slow or down whenever the node is.
    pub fn only(self, address: Address) -> Config {
        Config { addresses: vec![address], folder: None, is_pinned: true, ..self }
    }

    /// Gives a write with no version this long in all, once it may have been stored. The client spends that on
    /// finding out what became of it, so that fewer end as [`Uncertain`](crate::Error::Uncertain).
    pub fn resolving_doubts_for(self, time: Duration) -> Config {
        Config { time_in_doubt: time.as_micros().try_into().unwrap_or(Micros::MAX), ..self }
    }

    /// Those that the folder has gained since it was read. A client that was cut off while every node was
    /// replaced can learn of them in no other way. Nothing else is taken from it, so TLS stays as it was.
    pub(crate) fn added_addresses(&self) -> Vec<Address> {
        let Some((dir, first)) = &self.folder else { return Vec::new() };
        let mut addresses = read_cluster(dir).map_or_else(|_| Vec::new(), |it| it.addresses);
        addresses.retain(|address| !first.contains(address));
        addresses
    }

    /// Where to look for a node. The addresses are taken to be in the order of the nodes' numbers,
    /// which is safe if they are not, since a node's welcome says which one it is.
    pub(crate) fn address_of(&self, node: NodeId) -> Option<&Address> {
        let listed = (0..=node).filter(|it| !self.retired.contains(it));
        listed.zip(&self.addresses).find_map(|(it, address)| (it == node).then_some(address))
    }
}

impl Entry {
    /// Whether a node whose welcome names this cluster may be used. One of release 0.5.0 names none, and only its
    /// certificate and the password can then show that it is of ours.
    pub fn admits(&self, named: Option<ClusterId>) -> bool {
        self.cluster.is_none_or(|ours| named.map_or(self.credentials.is_some(), |it| it == ours))
    }
}

impl Credentials {
    /// The file is read for each connection, so that a rotated password needs no restart.
    pub fn password(&self) -> String {
        let current = pawl_trust::files::read(&self.password_file);
        current.map_or_else(|_| self.password.clone(), |text| text.trim().to_owned())
    }
}
