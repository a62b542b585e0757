//! Statements signed by the operator. The body of one can be reached only by verifying it.

use std::{ops::Deref, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::TrustedKeys;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{ClusterId, Error, PublicKey, files};

/// Begins whatever the operator signs.
const DOMAIN: &str = "pawl operator statement 1";

/// Something that the operator can sign.
pub trait Signable: BorshSerialize {
    /// Unique to the type, so that a signature on one kind of statement is void on any other.
    const PURPOSE: &'static str;
}

/// Whose signature counts: this operator's, for this cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    pub cluster: ClusterId,
    pub operator: PublicKey,
    /// During a rotation, this key's counts too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_operator: Option<PublicKey>,
    /// The plan's key, once it has been replaced. Its signature counts for nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planned_operator: Option<PublicKey>,
}

impl Authority {
    pub fn new(cluster: ClusterId, operator: PublicKey) -> Authority {
        Authority { cluster, operator, next_operator: None, planned_operator: None }
    }

    /// A set of keys goes by the operator's key in it.
    pub fn trusted(&self) -> TrustedKeys<PublicKey> {
        TrustedKeys { current: self.operator, next: self.next_operator }
    }

    /// As it will be once the rotation has finished, if there is one.
    pub fn after_rotation(&self) -> Authority {
        let Some(next) = self.next_operator else { return *self };
        let planned_operator = Some(self.first_operator());
        Authority { planned_operator, ..Authority::new(self.cluster, next) }
    }

    pub(crate) fn first_operator(&self) -> PublicKey {
        self.planned_operator.unwrap_or(self.operator)
    }

    pub(crate) fn operators(&self) -> impl Iterator<Item = PublicKey> {
        self.next_operator.into_iter().chain([self.operator])
    }

    fn signed(&self, message: &[u8], signature: &[u8]) -> bool {
        self.operators().any(|key| key.signed(message, signature))
    }
}

/// A statement as it travels or rests. A signature shows its origin, not that it is recent: a
/// statement that must not be replayed has to name what it applies to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    cluster: ClusterId,
    body: T,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

/// A statement whose signature has been checked.
#[derive(Clone, Debug)]
pub struct Verified<T>(Signed<T>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSignature {
    #[error("it belongs to cluster {found}, and this is cluster {expected}")]
    ForeignCluster { found: ClusterId, expected: ClusterId },
    #[error("it was edited, or was not signed by this cluster's operator")]
    Forged,
    #[error("it was edited, or was signed before `pawl rotate-keys` replaced the operator's key")]
    Replaced,
}

impl<T: Signable> Signed<T> {
    /// For deciding whether the signature is worth checking, and for nothing else.
    pub(crate) fn claimed(&self) -> &T {
        &self.body
    }

    pub(crate) fn signature(&self) -> [u8; 64] {
        self.signature
    }

    /// The bytes that a signature covers. Borsh has one encoding for each value, so the layout of a
    /// JSON file plays no part.
    pub fn message(cluster: ClusterId, body: &T) -> Vec<u8> {
        borsh::to_vec(&(DOMAIN, T::PURPOSE, cluster, body)).expect("plain data serialises")
    }

    /// Checks the signature of an encoded statement without decoding it, so that a stranger's bytes
    /// need reach no parser.
    pub fn is_genuine(encoded: &[u8], authority: &Authority) -> bool {
        let Some((cluster_and_body, signature)) = encoded.split_last_chunk::<64>() else {
            return false;
        };
        let mut message = borsh::to_vec(&(DOMAIN, T::PURPOSE)).expect("plain data serialises");
        message.extend(cluster_and_body);
        authority.signed(&message, signature)
    }

    /// Whether this is the same statement, signed again with the key that a rotation is bringing in.
    pub(crate) fn is_next_signature_of(&self, held: &Signed<T>, authority: &Authority) -> bool
    where
        T: PartialEq,
    {
        let has_signed = |key: PublicKey| {
            key.signed(&Self::message(authority.cluster, &self.body), &self.signature)
        };
        self.signature != held.signature
            && self.body == held.body
            && authority.next_operator.is_some_and(has_signed)
    }

    pub fn from_parts(cluster: ClusterId, body: T, signature: [u8; 64]) -> Signed<T> {
        Signed { cluster, body, signature }
    }

    pub fn verify(self, authority: &Authority) -> Result<Verified<T>, BadSignature> {
        let (found, expected) = (self.cluster, authority.cluster);
        if found != expected {
            Err(BadSignature::ForeignCluster { found, expected })
        } else if authority.signed(&Self::message(expected, &self.body), &self.signature) {
            Ok(Verified(self))
        } else if authority.planned_operator.is_some() {
            Err(BadSignature::Replaced)
        } else {
            Err(BadSignature::Forged)
        }
    }
}

impl<T: Signable> Verified<T> {
    /// The form to pass on to others.
    pub fn signed(&self) -> &Signed<T> {
        &self.0
    }

    pub fn into_signed(self) -> Signed<T> {
        self.0
    }

    pub fn into_body(self) -> T {
        self.0.body
    }

    /// For a statement in an older format. The signature stays that of the old form, so the result
    /// can be relied on here, but nobody else would accept it.
    pub(crate) fn convert<U>(
        self,
        convert: impl FnOnce(T) -> Result<U, Error>,
    ) -> Result<Verified<U>, Error> {
        let Signed { cluster, body, signature } = self.0;
        Ok(Verified(Signed { cluster, body: convert(body)?, signature }))
    }

    pub fn load(path: &Path, authority: &Authority) -> Result<Verified<T>, Error>
    where
        T: DeserializeOwned,
    {
        let signed: Signed<T> = files::read_json(path)?;
        signed.verify(authority).map_err(|cause| Error::Untrusted { path: path.into(), cause })
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.body
    }
}
