//! What a node tells its operator about its keys, and how it proves a new one on a link that is open.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::TrustedKeys;
use rustls::{Connection, SignatureScheme, sign::SigningKey};

use crate::PublicKey;

const LABEL: &[u8] = b"EXPORTER-pawl link proof 1";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyReport {
    /// The operator's keys that it trusts.
    pub operator: PublicKey,
    pub next_operator: Option<PublicKey>,
    /// The newest of its own keys for peers.
    pub peer_key: Option<PublicKey>,
    /// The chain that it shows to clients, in DER.
    pub certificates: Vec<Vec<u8>>,
    /// A [fingerprint](Self::fingerprint) of each key with which its enclave can open a state folder.
    pub disk_keys: Vec<[u8; 32]>,
    /// Some of its state folder may still need one that seals nothing new.
    pub needs_former_disk_keys: bool,
    /// Why it has not taken up the files that are now in its folder.
    pub refusal: Option<String>,
}

/// Shows that one end of a link holds a key, as its handshake did for an earlier one. So a rotation
/// closes no link of a true node. It signs a secret of that TLS session, and is void on any other.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct KeyProof {
    key: PublicKey,
    signature: [u8; 64],
}

impl KeyReport {
    pub fn fingerprint(disk_key: &[u8; 32]) -> [u8; 32] {
        blake3::derive_key("pawl fingerprint of a disk key 1", disk_key)
    }

    pub fn has_disk_key(&self, key: &[u8; 32]) -> bool {
        self.disk_keys.contains(&KeyReport::fingerprint(key))
    }

    pub fn has_former_disk_keys(&self) -> bool {
        self.disk_keys.len() > 1 + usize::from(self.next_operator.is_some())
    }

    /// `issued` is the node's newest key in the operator's folder. If that folder was put back, the node
    /// may have an earlier draw of its next key, which no manifest will name.
    pub fn trusted(&self, issued: PublicKey) -> TrustedKeys<PublicKey> {
        let next = self.next_operator.filter(|_| self.peer_key == Some(issued));
        TrustedKeys { current: self.operator, next }
    }
}

impl KeyProof {
    pub(crate) fn new(key: &dyn SigningKey, link: &Connection) -> Option<KeyProof> {
        let signer = key.choose_scheme(&[SignatureScheme::ED25519])?;
        let signature = signer.sign(&message(link)?).ok()?.try_into().ok()?;
        Some(KeyProof { key: PublicKey::of(key)?, signature })
    }

    /// The key, if the proof was made for this link.
    pub fn verify(&self, link: &Connection) -> Option<PublicKey> {
        self.key.signed(&message(link)?, &self.signature).then_some(self.key)
    }
}

/// What a TLS handshake signs begins with spaces, so neither signature can pass for the other.
fn message(link: &Connection) -> Option<Vec<u8>> {
    let secret = link.export_keying_material([0; 32], LABEL, None).ok()?;
    Some([LABEL, &secret].concat())
}
