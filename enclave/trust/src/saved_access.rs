//! The file of users and revocations. Prefixes are parts of keys, so one that a host may see is sealed.
//!
//! The key comes from the digest key, and not from the node's own, so that an operator who has lost
//! the newest list can still take it from a node's disk.

use std::path::Path;

use borsh::BorshDeserialize;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::files::{self, Header};
use crate::{Authority, Error, SignedAccess, VerifiedAccess, legacy};

/// Format 1 has no revocations. A release that reads only that must refuse the file, or it would drop them.
const FORMAT: u32 = 2;
/// As JSON, the longest list and the most revocations take a few times their bytes on the wire.
const MAX_FILE_BYTES: u64 = 64 << 20;

/// A file that has these fields is sealed, whatever others it has.
#[derive(Serialize, Deserialize)]
struct SealedAccess {
    /// Drawn anew each time, so no key is used twice and the nonce may be constant.
    #[serde(with = "hex")]
    salt: [u8; 32],
    #[serde(with = "hex")]
    sealed: Vec<u8>,
}

impl VerifiedAccess {
    /// Reads a file that is sealed, or one in the clear. Only a sealed one needs the digest key.
    pub fn load_saved(
        path: &Path,
        authority: &Authority,
        digest_key: impl FnOnce() -> Result<[u8; 32], Error>,
    ) -> Result<VerifiedAccess, Error> {
        let text = files::read_within(path, MAX_FILE_BYTES)?;
        let signed: SignedAccess =
            match files::parse_json::<Header>(path, &text)?.check_up_to(FORMAT, path)? {
                FORMAT => decode(path, &text, digest_key)?,
                _ => legacy::access::from_format_1(decode(path, &text, digest_key)?),
            };
        signed.verify(authority).map_err(|cause| Error::Untrusted { path: path.into(), cause })
    }

    pub fn to_json(&self) -> String {
        files::to_json_in(FORMAT, self.signed())
    }

    /// `salt` must be freshly drawn at random.
    pub fn to_sealed_json(&self, digest_key: &[u8; 32], salt: [u8; 32]) -> String {
        let mut sealed = borsh::to_vec(self.signed()).expect("plain data serialises");
        key(digest_key, &salt)
            .seal_in_place_append_tag(nonce(), Aad::empty(), &mut sealed)
            .expect("a list is far shorter than the cipher's limit");
        files::to_json_in(FORMAT, &SealedAccess { salt, sealed })
    }
}

fn decode<T: DeserializeOwned + BorshDeserialize>(
    path: &Path,
    text: &str,
    digest_key: impl FnOnce() -> Result<[u8; 32], Error>,
) -> Result<T, Error> {
    let Ok(SealedAccess { salt, mut sealed }) = files::parse_json(path, text) else {
        return files::parse_json(path, text);
    };
    let opened = key(&digest_key()?, &salt).open_in_place(nonce(), Aad::empty(), &mut sealed);
    let opened =
        opened.map_err(|_| Error::malformed(path, "it is damaged, or another cluster's"))?;
    borsh::from_slice(opened).map_err(|cause| Error::malformed(path, cause))
}

fn key(digest_key: &[u8; 32], salt: &[u8; 32]) -> LessSafeKey {
    let key = blake3::derive_key("pawl saved list of users 1", &[*digest_key, *salt].concat());
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("it has the right length"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
