//! The list of users as a host may see it. Its prefixes are parts of keys, so it is sealed.
//!
//! The key comes from the digest key, and not from the node's own, so that an operator who has lost
//! the newest list can still take it from a node's disk.

use std::path::Path;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::{Access, Authority, Error, Signed, Verified, files};

/// [`Verified::load_saved`] reads a file that has these fields, whatever others it has.
#[derive(Serialize, Deserialize)]
pub struct SealedAccess {
    /// Drawn anew each time, so no key is used twice and the nonce may be constant.
    #[serde(with = "hex")]
    salt: [u8; 32],
    #[serde(with = "hex")]
    sealed: Vec<u8>,
}

impl Verified<Access> {
    /// Reads a list that is sealed, or one in the clear. Only a sealed one needs the digest key.
    pub fn load_saved(
        path: &Path,
        authority: &Authority,
        digest_key: impl FnOnce() -> Result<[u8; 32], Error>,
    ) -> Result<Verified<Access>, Error> {
        let Ok(SealedAccess { salt, mut sealed }) = files::read_json(path) else {
            return Verified::load(path, authority);
        };
        let opened = key(&digest_key()?, &salt).open_in_place(nonce(), Aad::empty(), &mut sealed);
        let opened =
            opened.map_err(|_| Error::malformed(path, "it is damaged, or another cluster's"))?;
        let signed: Signed<Access> =
            borsh::from_slice(opened).map_err(|cause| Error::malformed(path, cause))?;
        signed.verify(authority).map_err(|cause| Error::Untrusted { path: path.into(), cause })
    }

    /// `salt` must be freshly drawn at random.
    pub fn seal(&self, digest_key: &[u8; 32], salt: [u8; 32]) -> SealedAccess {
        let mut sealed = borsh::to_vec(self.signed()).expect("plain data serialises");
        key(digest_key, &salt)
            .seal_in_place_append_tag(nonce(), Aad::empty(), &mut sealed)
            .expect("a list is far shorter than the cipher's limit");
        SealedAccess { salt, sealed }
    }
}

fn key(digest_key: &[u8; 32], salt: &[u8; 32]) -> LessSafeKey {
    let key = blake3::derive_key("pawl saved list of users 1", &[*digest_key, *salt].concat());
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("it has the right length"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
