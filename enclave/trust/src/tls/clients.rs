//! TLS on the client port, where a node shows a certificate from the cluster's own authority.

use std::{path::Path, sync::Arc};

use rustls::{
    ServerConfig,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, pem::PemObject},
    server::NoServerSessionStorage,
    sign::{CertifiedKey, SigningKey, SingleCertAndKey},
};

use super::VERSIONS;
use crate::{Error, files};

pub fn server_config(
    certificate: &Path,
    key: Arc<dyn SigningKey>,
    provider: Arc<CryptoProvider>,
) -> Result<Arc<ServerConfig>, Error> {
    let certified = CertifiedKey::new(vec![read_certificate(certificate)?], key);
    certified.keys_match().map_err(|_| Error::malformed(certificate, "it is not this node's"))?;
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(VERSIONS)?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(certified)));
    config.ignore_client_order = true;
    // Connections are long-lived, and a restart would lose the sessions just when they are wanted.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

pub fn read_certificate(path: &Path) -> Result<CertificateDer<'static>, Error> {
    CertificateDer::from_pem_slice(files::read(path)?.as_bytes())
        .map_err(|cause| Error::malformed(path, cause))
}
