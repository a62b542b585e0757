//! TLS 1.3: pinned keys between peers, and ordinary certificates towards clients.

pub(crate) mod clients;
mod key_exchange;
mod peers;
mod pins;

use std::fmt;
use std::sync::{Arc, LazyLock};

use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, GetRandomFailed, SecureRandom};

use crate::Enclave;
pub use clients::{ShownCertificate, expiry_of, parse_certificates, read_certificates};
pub use peers::{Identity, PeerTls};

/// AES-128-GCM comes first, as the cheapest on a processor with AES instructions. X25519 is as strong as
/// that and as the keys that sign. P-384 is left out, since it costs several times as much and rustls
/// picks it whenever both ends have it.
pub static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    #[expect(
        deprecated,
        reason = "ring has no post-quantum key exchange; the threat model says so"
    )]
    let ring = rustls::crypto::ring::default_provider();
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring })
});

pub static VERSIONS: &[&rustls::SupportedProtocolVersion] = &[&rustls::version::TLS13];

/// [`PROVIDER`], with the random numbers of each handshake, and its secret, drawn from the enclave.
pub(crate) fn provider_in(enclave: Arc<dyn Enclave>) -> Arc<CryptoProvider> {
    // rustls wants a source that lives for ever. A node makes one, as it starts.
    let secure_random = &*Box::leak(Box::new(EnclaveRandom(enclave)));
    let kx_groups = key_exchange::groups(secure_random);
    Arc::new(CryptoProvider { secure_random, kx_groups, ..CryptoProvider::clone(&PROVIDER) })
}

struct EnclaveRandom(Arc<dyn Enclave>);

impl SecureRandom for EnclaveRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        self.0.fill_random(bytes);
        Ok(())
    }
}

impl fmt::Debug for EnclaveRandom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("EnclaveRandom")
    }
}
