//! TLS on the client port. A node starts whatever its certificate's dates, since its clock is the host's.

use std::path::Path;
use std::sync::{Arc, RwLock};

use rustls::{
    ServerConfig,
    crypto::CryptoProvider,
    pki_types::{
        CertificateDer,
        pem::{self, PemObject},
    },
    server::{ClientHello, NoServerSessionStorage, ResolvesServerCert},
    sign::{CertifiedKey, SigningKey},
};
use x509_cert::{Certificate, der::Decode};

use super::VERSIONS;
use crate::folder::{CERTIFICATE, NEXT_CERTIFICATE};
use crate::{Error, files};

/// What the next client will be shown. It can be replaced while the node runs.
#[derive(Debug)]
pub struct ShownCertificate(RwLock<Arc<CertifiedKey>>);

impl ShownCertificate {
    /// The first of the keys for which the folder has a certificate. A rotation's files may arrive in
    /// any order, so either file will do for either key. The `stand_in` does only while the usual file is another key's.
    pub(crate) fn load(
        dir: &Path,
        keys: &[Arc<dyn SigningKey>],
        stand_in: Option<&str>,
    ) -> Result<Self, Error> {
        let [usual, next] =
            [CERTIFICATE, NEXT_CERTIFICATE].map(|it| read_certificates(&dir.join(it)));
        let stand_in =
            parse_certificates(dir, stand_in.filter(|_| usual.is_ok()).unwrap_or_default());
        let chains = [usual, next, stand_in];
        let pairs = keys.iter().flat_map(|key| {
            chains.iter().flatten().map(|chain| CertifiedKey::new(chain.clone(), key.clone()))
        });
        if let Some(found) = pairs.into_iter().find(|it| it.keys_match().is_ok()) {
            return Ok(ShownCertificate(RwLock::new(Arc::new(found))));
        }
        let [usual, ..] = chains;
        usual?;
        Err(Error::malformed(dir.join(CERTIFICATE), "it is not this node's"))
    }

    pub fn replace_with(&self, later: &ShownCertificate) {
        *self.0.write().expect("a panic aborts") = later.get();
    }

    /// The Unix time, in seconds, from which stock clients refuse it.
    pub fn expiry(&self) -> Option<u64> {
        self.get().cert.iter().filter_map(expiry_of).min()
    }

    /// In DER.
    pub fn chain(&self) -> Vec<Vec<u8>> {
        self.get().cert.iter().map(|it| it.to_vec()).collect()
    }

    fn get(&self) -> Arc<CertifiedKey> {
        Arc::clone(&self.0.read().expect("a panic aborts"))
    }
}

impl ResolvesServerCert for ShownCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get())
    }
}

pub fn server_config(
    certificate: Arc<ShownCertificate>,
    provider: Arc<CryptoProvider>,
) -> Result<Arc<ServerConfig>, Error> {
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(VERSIONS)?
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    config.ignore_client_order = true;
    // Connections are long-lived, and a restart would lose the sessions just when they are wanted.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// All those in a PEM file, of which there is at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    parse_certificates(path, &files::read(path)?)
}

pub fn parse_certificates(path: &Path, text: &str) -> Result<Vec<CertificateDer<'static>>, Error> {
    // The parser passes over a marker that shares its line, as it may after `cat` or a paste.
    let markers = ["-----BEGIN CERTIFICATE-----", "-----END CERTIFICATE-----"];
    let text =
        markers.iter().fold(text.to_owned(), |text, it| text.replace(it, &format!("\n{it}\n")));
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    let found = found.map_err(|cause| match cause {
        pem::Error::MissingSectionEnd { .. } => Error::malformed(path, "it is cut short"),
        other => Error::malformed(path, other),
    })?;
    if found.is_empty() {
        return Err(Error::malformed(path, "it has no certificate in PEM form"));
    }
    Ok(found)
}

/// In seconds of Unix time.
pub fn expiry_of(certificate: &CertificateDer<'_>) -> Option<u64> {
    let parsed = Certificate::from_der(certificate).ok()?;
    Some(parsed.tbs_certificate().validity().not_after.to_unix_duration().as_secs())
}
