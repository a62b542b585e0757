//! The `clients` folder of a plan, which is all that a client needs.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pawl_core::NodeId;
use pawl_trust::files::{self, Visibility};
use pawl_trust::folder::MANIFEST;
use pawl_trust::tls::{PROVIDER, VERSIONS, parse_certificates};
use pawl_trust::{
    Address, Addresses, Authority, ClusterId, Error, Manifest, PrivateKey, PublicKey,
};
use ring::signature::{Ed25519KeyPair, KeyPair};
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection};
use serde::{Deserialize, Serialize};
use x509_cert::{Certificate, der::Decode};

use crate::authorities::Authorities;
use crate::retired::RefusingRetired;

/// Where `pawl dev` keeps its cluster, and so where commands look if they are given no `--dir`.
pub const DEFAULT_DIR: &str = "pawl-dev";
pub const CLIENTS: &str = "clients";
pub const CLIENT_CA: &str = "clients/ca.pem";
pub const CLIENT_CLUSTER: &str = "clients/cluster.json";
/// Begins the name of each authority that Pawl makes.
pub const OWN_AUTHORITY: &str = "Pawl cluster ";
/// Only the operator's machine has it.
pub const OPERATOR_KEYS: &str = "operator/keys.json";

/// What Pawl's own tools need in order to connect as a client.
#[derive(Clone)]
pub struct ClientSettings {
    /// `None` only if the folder is of release 0.5.0 or earlier, and lacks the cluster's own authority.
    pub cluster: Option<ClusterId>,
    /// The client port of each node that has not been retired.
    pub addresses: Vec<Address>,
    /// The nodes that `addresses` leaves out.
    pub retired: Vec<NodeId>,
    /// `None` if the cluster takes insecure clients.
    pub tls: Option<Arc<ClientConfig>>,
    pub user: String,
    /// `None` if the cluster takes insecure clients.
    pub password: Option<String>,
    /// Where a new password will be after a rotation.
    pub password_file: PathBuf,
}

/// It can turn TLS off, so it travels with the authority's certificate, and no host has a copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    /// Release 0.5.0 wrote none.
    #[serde(default)]
    pub cluster: Option<ClusterId>,
    pub insecure_clients: bool,
    /// In the order in which the nodes were made. A spare keeps its place when it takes another's number.
    pub addresses: Vec<Address>,
    #[serde(default)]
    pub retired: Vec<NodeId>,
    /// The public keys that their certificates have, in hexadecimal. Also those that a rotation has
    /// replaced, if a company had certified them.
    #[serde(default)]
    pub retired_keys: Vec<String>,
    /// The name that each one's certificate has, and no other's, unless release 0.2 issued it.
    #[serde(default)]
    pub retired_names: Vec<String>,
}

impl ClientSettings {
    /// Settings for the user `writer`.
    pub fn load(dir: &Path) -> Result<ClientSettings, Error> {
        ClientSettings::load_as(dir, "writer")
    }

    /// `dir` is the folder that holds `clients`. If it holds `addresses.toml` too, that is where the
    /// operator keeps the addresses up to date, so they are taken from there.
    pub fn load_as(dir: &Path, user: &str) -> Result<ClientSettings, Error> {
        let Cluster { id, insecure_clients, addresses, retired } = read_cluster(dir)?;
        let cluster = id.or_else(|| cluster_of_authorities(dir));
        let (password_file, mut tls, mut password) = (password_file(dir, user), None, None);
        if !insecure_clients {
            password = Some(read_password(&password_file)?);
            tls = Some(client_config(dir)?);
        }
        let user = user.to_owned();
        Ok(ClientSettings { cluster, addresses, retired, tls, user, password, password_file })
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
    pub fn load(dir: &Path) -> Result<ClusterFile, Error> {
        files::read_json(&dir.join(CLIENT_CLUSTER))
    }

    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        files::write(&dir.join(CLIENT_CLUSTER), &files::to_json(self), Visibility::Public)
    }
}

/// As [`ClusterFile`], but its addresses leave out the retired nodes.
pub(crate) struct Cluster {
    id: Option<ClusterId>,
    insecure_clients: bool,
    pub addresses: Vec<Address>,
    retired: Vec<NodeId>,
}

pub(crate) fn read_cluster(dir: &Path) -> Result<Cluster, Error> {
    let edited = match Addresses::load(dir) {
        Err(Error::Missing { .. }) => None,
        loaded => Some(loaded?.nodes.into_iter().map(|node| node.client).collect()),
    };
    match (ClusterFile::load(dir), edited) {
        (Ok(ClusterFile { cluster, insecure_clients, addresses, retired, .. }), edited) => {
            let all = (0..).zip(edited.unwrap_or(addresses));
            let active = all.filter(|(node, _)| !retired.contains(node));
            let addresses = active.map(|(_, address)| address).collect();
            Ok(Cluster { id: cluster, insecure_clients, addresses, retired })
        }
        // Release 0.1 wrote no such file. Only the operator's own keys can then turn TLS off.
        (Err(Error::Missing { .. }), Some(addresses)) => {
            let insecure_clients = operators_manifest(dir).is_some_and(|it| it.insecure_clients);
            Ok(Cluster { id: None, insecure_clients, addresses, retired: Vec::new() })
        }
        (Err(error), _) => Err(error),
    }
}

/// Whether its whole name is one that Pawl gives: [`OWN_AUTHORITY`], a cluster's id, and perhaps a count of
/// rotations. No company's authority is accepted under such a name.
pub fn is_own_authority(root: &CertificateDer<'_>) -> bool {
    cluster_of_authority(root).is_some()
}

fn cluster_of_authority(root: &CertificateDer<'_>) -> Option<ClusterId> {
    let name = Certificate::from_der(root).ok()?.tbs_certificate().subject().to_string();
    let rest = name.strip_prefix(&format!("CN={OWN_AUTHORITY}"))?;
    let (id, count) =
        rest.strip_suffix(')').and_then(|it| it.split_once(" (")).unwrap_or((rest, "0"));
    count.parse::<u32>().ok()?;
    Some(ClusterId(hex::decode(id).ok()?.try_into().ok()?))
}

/// The one cluster whose own authorities are in `ca.pem`. A plan writes that file even if clients use no TLS.
fn cluster_of_authorities(dir: &Path) -> Option<ClusterId> {
    let path = dir.join(CLIENT_CA);
    let roots = parse_certificates(&path, &files::read(&path).ok()?).ok()?;
    let mut named = roots.iter().filter_map(cluster_of_authority);
    named.next().filter(|first| named.all(|it| it == *first))
}

pub fn password_file(dir: &Path, user: &str) -> PathBuf {
    dir.join(CLIENTS).join(format!("{user}.password"))
}

fn client_config(dir: &Path) -> Result<Arc<ClientConfig>, Error> {
    let authority = Authorities::open(dir)?;
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(VERSIONS)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(RefusingRetired::new(authority, dir)))
        .with_no_client_auth();
    // A session that is resumed shows no certificate, and so could outlast its node's retirement.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

/// The manifest in `dir`, if the operator's own key is there too and has signed it.
fn operators_manifest(dir: &Path) -> Option<Manifest> {
    #[derive(Deserialize)]
    struct Keys {
        cluster: ClusterId,
        signing_key: PrivateKey,
    }

    let Keys { cluster, signing_key } = files::read_json(&dir.join(OPERATOR_KEYS)).ok()?;
    let pair = Ed25519KeyPair::from_pkcs8(&signing_key.0).ok()?;
    let operator = PublicKey(pair.public_key().as_ref().try_into().ok()?);
    Some(Manifest::load(&dir.join(MANIFEST), &Authority::new(cluster, operator)).ok()?.into_body())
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
        let (path, others) = (path.display(), others.join(" and "));
        Error::Request(format!(
            "{path} is missing, but the folder has a password for {others}. Choose a user with --user"
        ))
    })
}
