//! What a node starts from while the last files of a rotation are only half copied.
//!
//! Its new keys refuse the manifest and the list of users that the old operator's key signed, and it may
//! have no state folder with later ones. So the file of keys brings one of each along,
//! and the certificate for its new key, which a company's authority may have issued only just now.

use serde::{Deserialize, Serialize};

use crate::{
    Authority, Error, Manifest, PublicKey, Signed, SignedAccess, Verified, VerifiedAccess,
};

#[derive(Serialize, Deserialize)]
pub struct StandIns {
    /// Its signature counts for nothing. It only tells a file that is yet to be replaced from an edited one.
    replaced_operator: PublicKey,
    /// As on the wire, which takes a fraction of the bytes that their own files do.
    #[serde(with = "hex")]
    encoded: Vec<u8>,
    /// In PEM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) certificate: Option<String>,
}

impl StandIns {
    pub fn new(
        replaced_operator: PublicKey,
        manifest: &Signed<Manifest>,
        access: &SignedAccess,
        certificate: Option<String>,
    ) -> StandIns {
        let encoded = borsh::to_vec(&(manifest, access)).expect("plain data serialises");
        StandIns { replaced_operator, encoded, certificate }
    }

    /// `None` unless `load` accepts its file under the replaced key.
    pub(crate) fn in_place_of<T>(
        &self,
        load: impl FnOnce(&Authority) -> Result<T, Error>,
        authority: &Authority,
    ) -> Option<(Verified<Manifest>, VerifiedAccess)> {
        load(&Authority::new(authority.cluster, self.replaced_operator)).ok()?;
        let (manifest, access): (Signed<Manifest>, SignedAccess) =
            borsh::from_slice(&self.encoded).ok()?;
        manifest.verify(authority).ok().zip(access.verify(authority).ok())
    }
}
