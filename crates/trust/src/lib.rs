//! Who belongs to a cluster, and how they prove it.
//!
//! Trust starts at the [`Enclave`], which knows the operator's public key. The operator signs the
//! [`Manifest`] and the [`Access`] list, and the manifest pins each node's TLS key. Whatever else
//! is in a node's folder belongs to the host, and can cost availability but not safety.
//! `docs/threat-model.md` has the argument.

mod access;
mod addresses;
mod enclave;
mod error;
mod files;
mod folder;
mod keys;
mod manifest;
mod plan;
mod roster;
mod signed;
mod tls;

pub use access::{Access, Grant, Role, User};
pub use addresses::{Address, Addresses, Listen, NodeAddresses};
pub use enclave::{Enclave, FileEnclave};
pub use error::Error;
pub use folder::{
    CLIENT_CA, ClientSettings, DEFAULT_DIR, NodeFolder, OBSERVER, OperatorFolder, node_dir,
};
pub use keys::{ClusterId, PublicKey};
pub use manifest::{Amendment, Manifest, Member};
pub use plan::{NewNode, PlanArgs, Planned, plan};
pub use roster::Roster;
pub use signed::{Authority, BadSignature, Signable, Signed, Verified};
pub use tls::{Identity, PeerTls};
