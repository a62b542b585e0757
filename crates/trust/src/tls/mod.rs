//! TLS 1.3: pinned keys between peers, and ordinary certificates towards clients.

pub(crate) mod clients;
mod peers;
mod pins;

use std::sync::{Arc, LazyLock};

use rustls::crypto::{CryptoProvider, ring::cipher_suite};

pub use clients::read_certificate;
pub use peers::{Identity, PeerTls};

/// AES-128-GCM comes first, as the cheapest on a processor with AES instructions.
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
    Arc::new(CryptoProvider { cipher_suites, ..ring })
});

pub static VERSIONS: &[&rustls::SupportedProtocolVersion] = &[&rustls::version::TLS13];
