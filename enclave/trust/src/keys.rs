//! Identifiers and keys.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::{
    pki_types::{SubjectPublicKeyInfoDer, alg_id},
    sign::{SigningKey, public_key_to_spki},
};
use serde::{Deserialize, Serialize};

/// Drawn at random by each plan.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

/// An Ed25519 public key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl PublicKey {
    /// The public half of an Ed25519 key.
    pub fn of(key: &dyn SigningKey) -> Option<PublicKey> {
        let spki = key.public_key()?;
        Some(PublicKey(*spki.last_chunk()?)).filter(|it| it.spki() == spki)
    }

    pub(crate) fn signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature).is_ok()
    }

    /// The form in which TLS presents this key.
    pub fn spki(&self) -> SubjectPublicKeyInfoDer<'static> {
        public_key_to_spki(&alg_id::ED25519, self.0)
    }
}

/// A private key in PKCS #8. It has no `Debug`, so that it cannot stray into a log.
#[derive(Clone, Serialize, Deserialize)]
pub struct PrivateKey(#[serde(with = "hex")] pub Vec<u8>);

impl PrivateKey {
    pub fn for_tls(&self) -> Result<Arc<dyn SigningKey>, rustls::Error> {
        let der = rustls::pki_types::PrivateKeyDer::Pkcs8(self.0.as_slice().into());
        rustls::crypto::ring::sign::any_supported_type(&der)
    }
}
