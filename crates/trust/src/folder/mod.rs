//! The folders that a plan writes, as each of their readers sees them.
//!
//! ```text
//! D/manifest.json, access.json, addresses.toml
//! D/operator/keys.json                    secret
//! D/observer/observer-key.json            secret; may look at the cluster, and change nothing
//! D/observer/manifest.json, addresses.toml
//! D/clients/ca.pem, USER.password         for clients
//! D/clients/cluster.json                  where the nodes are, and whether they use TLS
//! D/node-I/manifest.json, access.json, addresses.toml, certificate.pem
//! D/node-I/enclave.json                   secret; stands in for hardware
//! D/node-I/state/                         all that the node writes; a notary-only node has none
//! ```

mod client;
mod node;
mod observer;
mod operator;

use std::path::{Path, PathBuf};

use pawl_core::NodeId;

pub use client::ClientSettings;
pub(crate) use client::ClusterFile;
pub use node::NodeFolder;
pub(crate) use observer::ObserverKey;
pub use operator::OperatorFolder;

/// Where `pawl dev` keeps its cluster, and so where commands look if they are given no `--dir`.
pub const DEFAULT_DIR: &str = "pawl-dev";
pub(crate) use operator::{DigestKey, OperatorKeys};

pub(crate) const MANIFEST: &str = "manifest.json";
pub(crate) const ACCESS: &str = "access.json";
pub(crate) const OPERATOR: &str = "operator";
pub(crate) const OPERATOR_KEYS: &str = "operator/keys.json";
/// The name of the observer's folder in a plan.
pub const OBSERVER: &str = "observer";
pub(crate) const OBSERVER_KEY: &str = "observer-key.json";
pub(crate) const CLIENTS: &str = "clients";
pub const CLIENT_CA: &str = "clients/ca.pem";
pub(crate) const CLIENT_CLUSTER: &str = "clients/cluster.json";
pub(crate) const CERTIFICATE: &str = "certificate.pem";
pub(crate) const ENCLAVE: &str = "enclave.json";
pub(crate) const STATE: &str = "state";

/// Where a plan in `dir` puts this node's folder.
pub fn node_dir(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(format!("node-{node}"))
}

pub(crate) fn password_file(dir: &Path, user: &str) -> PathBuf {
    dir.join(CLIENTS).join(format!("{user}.password"))
}
