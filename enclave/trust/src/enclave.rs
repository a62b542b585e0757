//! What a node needs from trusted hardware, and a file that stands in for it.

use std::{path::Path, sync::Arc};

use pawl_core::NodeId;
use ring::rand::{SecureRandom, SystemRandom};
use rustls::sign::SigningKey;
use serde::{Deserialize, Serialize};

use crate::{Authority, Error, StandIns, files, keys::PrivateKey};

/// Values that the host can neither read nor change. The keys are the same at every start, until
/// the operator replaces them.
/// There is no counter and no clock here: Pawl asks for neither.
pub trait Enclave: Send + Sync {
    /// Its [machine](pawl_core::Machines). The manifest says which node that is now.
    fn node(&self) -> NodeId;
    /// The cluster that this node belongs to, and its operator's public key.
    fn authority(&self) -> Authority;
    /// Proves this node's identity to peers and the operator.
    fn peer_key(&self) -> Arc<dyn SigningKey>;
    /// Proves this node's identity to clients.
    fn client_key(&self) -> Arc<dyn SigningKey>;
    /// During a rotation, the keys that are to follow those two.
    fn next_keys(&self) -> Option<[Arc<dyn SigningKey>; 2]> {
        None
    }
    /// Seals the state folder. Each node has its own.
    fn sealing_key(&self) -> [u8; 32];
    /// These only open it. During a rotation, the first is the one that is to seal it next.
    fn other_sealing_keys(&self) -> Vec<[u8; 32]> {
        Vec::new()
    }
    /// Keys the digests that replicas compare, the disk's stamps and the seal on the list of users. All nodes have the same.
    fn digest_key(&self) -> [u8; 32];
    /// During a rotation, the one that is to follow it.
    fn next_digest_key(&self) -> Option<[u8; 32]> {
        None
    }
    /// These only check the state folders from before a rotation, and go when the keys that open those do.
    fn former_digest_keys(&self) -> Vec<[u8; 32]> {
        Vec::new()
    }
    /// The plan's, which goes on ordering the registers.
    fn first_digest_key(&self) -> [u8; 32] {
        self.digest_key()
    }
    /// Those that came with the last rotation's keys.
    fn stand_ins(&self) -> Option<&StandIns> {
        None
    }
    /// Gives bytes that the host can neither predict nor make repeat. It must panic if it cannot.
    fn fill_random(&self, bytes: &mut [u8]);
}

impl dyn Enclave {
    /// The oldest first.
    pub(crate) fn peer_keys(&self) -> Vec<Arc<dyn SigningKey>> {
        [self.peer_key()].into_iter().chain(self.next_keys().map(|[peer, _]| peer)).collect()
    }

    pub(crate) fn client_keys(&self) -> Vec<Arc<dyn SigningKey>> {
        [self.client_key()].into_iter().chain(self.next_keys().map(|[_, client]| client)).collect()
    }

    /// The one that seals comes first.
    pub fn disk_keys(&self) -> Vec<[u8; 32]> {
        [vec![self.sealing_key()], self.other_sealing_keys()].concat()
    }

    /// All that may have stamped or sealed something in the node's folder, the newest first.
    pub fn digest_keys(&self) -> Vec<[u8; 32]> {
        let former = self.former_digest_keys().into_iter().rev();
        self.next_digest_key().into_iter().chain([self.digest_key()]).chain(former).collect()
    }

    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill_random(&mut bytes);
        bytes
    }

    /// An incarnation, or the origin from which round ids are counted.
    pub fn random_u128(&self) -> u128 {
        u128::from_le_bytes(self.random())
    }
}

/// An [`Enclave`] whose only protection is a file's permissions, and whose random numbers are the
/// operating system's.
pub struct FileEnclave {
    file: EnclaveFile,
    peer_key: Arc<dyn SigningKey>,
    client_key: Arc<dyn SigningKey>,
    next_keys: Option<[Arc<dyn SigningKey>; 2]>,
}

/// The content of `enclave.json`.
#[derive(Serialize, Deserialize)]
pub struct EnclaveFile {
    pub node: NodeId,
    pub authority: Authority,
    pub peer_key: PrivateKey,
    pub client_key: PrivateKey,
    #[serde(with = "hex")]
    pub sealing_key: [u8; 32],
    #[serde(with = "hex")]
    pub digest_key: [u8; 32],
    /// Once a rotation has replaced it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_digest_key: Option<Secret>,
    /// They belong with the authority's next operator.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<NextKeys>,
    /// For the backups from before each rotation.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_sealing_keys: Vec<Secret>,
    /// For the stamps in those backups, the oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_digest_keys: Vec<Secret>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stand_ins: Option<StandIns>,
}

#[derive(Serialize, Deserialize)]
pub struct NextKeys {
    pub peer_key: PrivateKey,
    pub client_key: PrivateKey,
    pub sealing_key: Secret,
    /// A rotation that release 0.4 began has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest_key: Option<Secret>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "hex")] pub [u8; 32]);

impl EnclaveFile {
    pub fn first_digest_key(&self) -> [u8; 32] {
        self.first_digest_key.map_or(self.digest_key, |it| it.0)
    }

    pub fn replace_digest_key(&mut self, with: Option<Secret>) {
        if let Some(Secret(later)) = with {
            (self.first_digest_key, self.digest_key) =
                (Some(Secret(self.first_digest_key())), later);
        }
    }
}

impl FileEnclave {
    pub fn open(path: &Path) -> Result<FileEnclave, Error> {
        let file: EnclaveFile = files::read_json(path)?;
        let load = |key: &PrivateKey| key.for_tls().map_err(|cause| Error::malformed(path, cause));
        let load_next =
            |it: &NextKeys| Ok::<_, Error>([load(&it.peer_key)?, load(&it.client_key)?]);
        Ok(FileEnclave {
            next_keys: file.next.as_ref().map(load_next).transpose()?,
            peer_key: load(&file.peer_key)?,
            client_key: load(&file.client_key)?,
            file,
        })
    }
}

impl Enclave for FileEnclave {
    fn node(&self) -> NodeId {
        self.file.node
    }

    fn authority(&self) -> Authority {
        self.file.authority
    }

    fn peer_key(&self) -> Arc<dyn SigningKey> {
        self.peer_key.clone()
    }

    fn client_key(&self) -> Arc<dyn SigningKey> {
        self.client_key.clone()
    }

    fn sealing_key(&self) -> [u8; 32] {
        self.file.sealing_key
    }

    fn next_keys(&self) -> Option<[Arc<dyn SigningKey>; 2]> {
        self.next_keys.clone()
    }

    /// The next is among them, for a backup of this file that is a step behind the disk.
    fn other_sealing_keys(&self) -> Vec<[u8; 32]> {
        let next = self.file.next.iter().map(|it| &it.sealing_key);
        next.chain(&self.file.former_sealing_keys).map(|it| it.0).collect()
    }

    fn digest_key(&self) -> [u8; 32] {
        self.file.digest_key
    }

    fn next_digest_key(&self) -> Option<[u8; 32]> {
        Some(self.file.next.as_ref()?.digest_key?.0)
    }

    fn former_digest_keys(&self) -> Vec<[u8; 32]> {
        self.file.former_digest_keys.iter().map(|it| it.0).collect()
    }

    fn first_digest_key(&self) -> [u8; 32] {
        self.file.first_digest_key()
    }

    fn stand_ins(&self) -> Option<&StandIns> {
        self.file.stand_ins.as_ref()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        SystemRandom::new().fill(bytes).expect("the system supplies random numbers");
    }
}
