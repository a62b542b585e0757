//! How a caller on the peer port shows, in its first bytes, that it is no stranger.
//!
//! A key is proved only at the end of a handshake, so a flood could take every place before then. The
//! knock decides only which places a caller competes for. It travels in the clear, so the host knows
//! it, but the host can stop any link anyway.

use rustls::pki_types::ServerName;

use crate::Authority;

/// The same for the whole cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Knock(pub [u8; 32]);

impl Knock {
    /// No port shows the operator's public key to a stranger, and every member has it. It is the
    /// plan's key, so that a node which has missed a rotation's manifests can still be handed them.
    pub fn of(authority: &Authority) -> Knock {
        let hash = blake3::derive_key("pawl knock 1", &authority.first_operator().0);
        Knock(*hex::encode(hash).as_bytes().first_chunk().expect("it is twice as long"))
    }

    pub fn is_in(&self, first_bytes: &[u8]) -> bool {
        first_bytes.windows(self.0.len()).any(|window| window == self.0)
    }

    /// A TLS hello carries it as the name of the server, which every release ignores.
    pub(crate) fn as_server_name(&self) -> ServerName<'static> {
        let name = format!("{}.invalid", String::from_utf8_lossy(&self.0));
        name.try_into().expect("hexadecimal digits make a label")
    }
}
