//! What the operator or a node leaves where a host may see it.

use borsh::{BorshDeserialize, BorshSerialize};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Sealed {
    /// Drawn anew each time, so no key is used twice and the nonce may be constant.
    #[serde(with = "hex")]
    salt: [u8; 32],
    #[serde(with = "hex")]
    sealed: Vec<u8>,
}

impl Sealed {
    /// Each kind of contents has a `purpose` of its own. `salt` must be freshly drawn at random.
    pub fn new(
        contents: &impl BorshSerialize,
        purpose: &str,
        digest_key: &[u8; 32],
        salt: [u8; 32],
    ) -> Sealed {
        let mut sealed = borsh::to_vec(contents).expect("plain data serialises");
        key(purpose, digest_key, &salt)
            .seal_in_place_append_tag(nonce(), Aad::empty(), &mut sealed)
            .expect("it is far shorter than the cipher's limit");
        Sealed { salt, sealed }
    }

    /// Gives the serialised contents, unless they are damaged or have none of these keys.
    pub fn open(&self, purpose: &str, digest_keys: &[[u8; 32]]) -> Option<Vec<u8>> {
        digest_keys.iter().find_map(|digest_key| {
            let (key, mut sealed) = (key(purpose, digest_key, &self.salt), self.sealed.clone());
            Some(key.open_in_place(nonce(), Aad::empty(), &mut sealed).ok()?.to_vec())
        })
    }
}

fn key(purpose: &str, digest_key: &[u8; 32], salt: &[u8; 32]) -> LessSafeKey {
    let key = blake3::derive_key(purpose, &[*digest_key, *salt].concat());
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("it has the right length"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
