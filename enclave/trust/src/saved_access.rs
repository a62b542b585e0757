//! The file of users and revocations. Prefixes are parts of keys, so one that a host may see is sealed.
//!
//! The key comes from the digest key in use, and not from the node's own, so that an operator who has lost
//! the newest list can still take it from a node's disk.

use std::path::Path;

use borsh::BorshDeserialize;
use serde::de::DeserializeOwned;

use crate::files::{self, Header};
use crate::{Authority, Error, Sealed, SignedAccess, VerifiedAccess, legacy};

/// Format 1 has no revocations, and format 2 names no history.
const FORMAT: u32 = 3;
/// As JSON, the longest list and the most revocations take a few times their bytes on the wire.
const MAX_FILE_BYTES: u64 = 64 << 20;
const PURPOSE: &str = "pawl saved list of users 1";

impl VerifiedAccess {
    /// Reads a file that is sealed, or one in the clear. Only a sealed one needs the digest keys.
    pub fn load_saved(
        path: &Path,
        authority: &Authority,
        digest_keys: impl FnOnce() -> Result<Vec<[u8; 32]>, Error>,
    ) -> Result<VerifiedAccess, Error> {
        let text = files::read_within(path, MAX_FILE_BYTES)?;
        let signed: SignedAccess =
            match files::parse_json::<Header>(path, &text)?.check_up_to(FORMAT, path)? {
                ..=1 => legacy::access::from_format_1(decode(path, &text, digest_keys)?),
                _ => decode(path, &text, digest_keys)?,
            };
        signed.verify(authority).map_err(|cause| Error::Untrusted { path: path.into(), cause })
    }

    pub fn to_json(&self) -> String {
        files::to_json_in(FORMAT, self.signed())
    }

    /// `salt` must be freshly drawn at random.
    pub fn to_sealed_json(&self, digest_key: &[u8; 32], salt: [u8; 32]) -> String {
        files::to_json_in(FORMAT, &Sealed::new(self.signed(), PURPOSE, digest_key, salt))
    }
}

fn decode<T: DeserializeOwned + BorshDeserialize>(
    path: &Path,
    text: &str,
    digest_keys: impl FnOnce() -> Result<Vec<[u8; 32]>, Error>,
) -> Result<T, Error> {
    // A file that has those fields is sealed, whatever others it has.
    let Ok(sealed) = files::parse_json::<Sealed>(path, text) else {
        return files::parse_json(path, text);
    };
    let opened = sealed.open(PURPOSE, &digest_keys()?);
    let opened =
        opened.ok_or_else(|| Error::malformed(path, "it is damaged, or another cluster's"))?;
    borsh::from_slice(&opened).map_err(|cause| Error::malformed(path, cause))
}
