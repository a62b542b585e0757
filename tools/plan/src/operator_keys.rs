//! The content of `operator/keys.json`.

use std::path::Path;

use pawl_trust::files::{self, Header};
use pawl_trust::{
    Authority, ClusterId, EnclaveFile, Error, Manifest, PrivateKey, PublicKey, Secret,
};
use serde::{Deserialize, Serialize};

use crate::certificates::{self, CertificateAuthority, SubjectKey, Terms};
use crate::folder::{ENCLAVE, OPERATOR_KEYS, node_dir};
use crate::keys::{self, Signer};
use crate::vault::{self, Passphrase};

#[derive(Serialize, Deserialize)]
pub(crate) struct OperatorKeys {
    pub cluster: ClusterId,
    #[serde(flatten)]
    pub current: KeySet,
    /// By machine, so that a certificate can be reissued without that node's secrets.
    pub certified_keys: Vec<SubjectKey>,
    /// The plan's, for the nodes that are added later. Release 0.1 left it only in the nodes' folders.
    pub digest_key: Option<Secret>,
    /// Only during a rotation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<NextSet>,
    /// As in [`Authority`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planned_operator: Option<PublicKey>,
    /// Those that a company has certified, and a rotation has replaced. Its authority still vouches for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_client_keys: Vec<SubjectKey>,
    /// The [`Manifest::rotation_step`] that goes with these keys, and while that is being signed, the one before.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotation_steps: Vec<u64>,
    #[serde(skip)]
    pub passphrase: Option<Passphrase>,
}

/// What a rotation replaces.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeySet {
    pub signing_key: PrivateKey,
    pub client_ca_key: PrivateKey,
    #[serde(default)]
    pub terms: Terms,
    /// The PEM certificates that clients trust in place of the cluster's own authority.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub company: Option<String>,
    /// Unless it is still the plan's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub later_digest_key: Option<Secret>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct NextSet {
    pub keys: KeySet,
    pub observer_key: PrivateKey,
    pub observer: PublicKey,
}

impl KeySet {
    pub fn generate(rotations: u32, company: Option<String>) -> Result<KeySet, Error> {
        let (signing_key, client_ca_key) =
            (keys::generate_ed25519().0, certificates::generate_key()?.0);
        let (terms, later_digest_key) = (Terms::from_now(rotations), Some(Secret(keys::random())));
        Ok(KeySet { signing_key, client_ca_key, terms, company, later_digest_key })
    }

    pub fn signer(&self, cluster: ClusterId) -> Result<Signer, Error> {
        Signer::new(cluster, &self.signing_key)
            .map_err(|cause| Error::malformed(OPERATOR_KEYS, cause))
    }

    pub fn issuer(&self, cluster: ClusterId) -> Result<CertificateAuthority, Error> {
        CertificateAuthority::new(cluster, &self.client_ca_key, self.terms)
    }
}

impl OperatorKeys {
    /// Asks for the passphrase, if the file has one and this process has not been given it.
    pub fn load(dir: &Path) -> Result<OperatorKeys, Error> {
        let path = dir.join(OPERATOR_KEYS);
        let (text, passphrase) = vault::read(&path)?;
        files::parse_json::<Header>(&path, &text)?.check(&path)?;
        Ok(OperatorKeys { passphrase, ..files::parse_json(&path, &text)? })
    }

    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        vault::write(&dir.join(OPERATOR_KEYS), files::to_json(self), self.passphrase.as_ref())
    }

    pub fn authority(&self) -> Result<Authority, Error> {
        let public = |set: &KeySet| set.signer(self.cluster).map(|it| it.authority.operator);
        Ok(Authority {
            cluster: self.cluster,
            operator: public(&self.current)?,
            next_operator: self.next.as_ref().map(|it| public(&it.keys)).transpose()?,
            planned_operator: self.planned_operator,
        })
    }

    /// The oldest first.
    pub fn sets(&self) -> impl Iterator<Item = &KeySet> {
        [&self.current].into_iter().chain(self.next.as_ref().map(|it| &it.keys))
    }

    /// Of each set, the oldest first.
    pub fn digest_keys(&self, dir: &Path, manifest: &Manifest) -> Result<Vec<[u8; 32]>, Error> {
        let first = self.first_digest_key(dir, manifest)?;
        Ok(self.sets().map(|set| set.later_digest_key.map_or(first, |it| it.0)).collect())
    }

    pub fn first_digest_key(&self, dir: &Path, manifest: &Manifest) -> Result<[u8; 32], Error> {
        let of_node = |node| {
            let enclave: EnclaveFile = files::read_json(&node_dir(dir, node).join(ENCLAVE)).ok()?;
            (enclave.authority.cluster == self.cluster).then_some(enclave.first_digest_key())
        };
        let kept = self.digest_key.map(|key| key.0);
        kept.or_else(|| manifest.node_ids().find_map(of_node)).ok_or_else(|| {
            Error::Request(format!(
                "this needs a key that only the nodes have: put back any node-I/{ENCLAVE}"
            ))
        })
    }
}
