//! The folders that a plan writes.
//!
//! ```text
//! D/manifest.json, access.json, addresses.toml
//! D/operator/keys.json                    secret; may be encrypted
//! D/observer/observer-key.json            secret; may look at the cluster, and change nothing
//! D/observer/manifest.json, addresses.toml
//! D/clients/ca.pem, USER.password         for clients
//! D/clients/cluster.json                  where the nodes are, and whether they use TLS
//! D/node-I/manifest.json, access.json, addresses.toml, certificate.pem
//! D/node-I/certificate.csr                the request for that, if a company issues it
//! D/node-I/next-certificate.pem, .csr     the same for the next key, during a rotation
//! D/node-I/enclave.json                   secret; stands in for hardware
//! D/node-I/state/                         all that the node writes; a notary-only node has none
//! ```

use std::path::{Path, PathBuf};

pub use pawl_client::folder::{
    CLIENT_CA, CLIENT_CLUSTER, CLIENTS, ClusterFile, OPERATOR_KEYS, password_file,
};
use pawl_core::NodeId;
pub use pawl_trust::folder::{ACCESS, CERTIFICATE, ENCLAVE, MANIFEST, NEXT_CERTIFICATE, STATE};

pub const OPERATOR: &str = "operator";
/// The name of the observer's folder in a plan.
pub const OBSERVER: &str = "observer";
pub const OBSERVER_KEY: &str = "observer-key.json";

/// Where a plan in `dir` puts this node's folder.
pub fn node_dir(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(format!("node-{node}"))
}
