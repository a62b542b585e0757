//! Who belongs to a cluster, and how they prove it.
//!
//! Trust starts at the [`Enclave`], which knows the operator's public key. The operator signs the
//! [`Manifest`] and the [`Access`] list, and the manifest pins each node's TLS key. Whatever else
//! is in a node's folder belongs to the host, and can cost availability but not safety.
//! `docs/threat-model.md` has the argument.
//!
//! This is only what a node needs, which is to check. Making keys and signing are in `pawl-plan`.

mod access;
mod addresses;
mod enclave;
mod error;
pub mod files;
pub mod folder;
mod keys;
mod knock;
mod legacy;
pub mod manifest;
mod rekeying;
mod revocations;
mod roster;
mod saved_access;
mod sealed;
mod signed;
mod signed_access;
mod stand_ins;
mod tcp;
pub mod tls;
mod user_list;

pub use access::{Access, Grant, MAX_ACCESS_BYTES, NAMELESS_USER, PasswordHash, Role, User};
pub use addresses::{Address, Addresses, Listen, NodeAddresses, use_built_in_resolver};
pub use enclave::{Enclave, EnclaveFile, FileEnclave, NextKeys, Secret};
pub use error::Error;
pub use folder::NodeFolder;
pub use keys::{ClusterId, PrivateKey, PublicKey};
pub use knock::Knock;
pub use manifest::{Amendment, ClientKey, Manifest, Member, SpareKeys, Weakness};
pub use rekeying::{KeyProof, KeyReport};
pub use revocations::{MAX_REVOCATION_BYTES, Revocations};
pub use roster::{Relocations, Roster};
pub use sealed::Sealed;
pub use signed::{Authority, BadSignature, Signable, Signed, Verified};
pub use signed_access::{SignedAccess, VerifiedAccess};
pub use stand_ins::StandIns;
pub use tcp::{
    Delivery, Linger, connection_age, connection_began_at, has_gone_silent, kernel_time,
    prepare_connection,
};
pub use tls::{Identity, PeerTls};
pub use user_list::UserList;
