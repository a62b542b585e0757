//! Refusing the nodes that have been retired, whose keys are no longer in the operator's care.
//!
//! The authority's certificate shuts them out for stock clients, but it is read only once, and it cannot tell
//! apart the certificates that release 0.2 issued. So the library goes by their keys.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use crate::folder::ClusterFile;

/// Makes the authority's checks, and one more.
#[derive(Debug)]
pub(crate) struct RefusingRetired {
    authority: Arc<WebPkiServerVerifier>,
    dir: PathBuf,
    /// All that the folder has ever listed, since a retirement is for good.
    keys: Mutex<BTreeSet<Vec<u8>>>,
}

impl RefusingRetired {
    pub fn new(authority: Arc<WebPkiServerVerifier>, dir: &Path) -> RefusingRetired {
        let keys = Mutex::new(listed_keys(dir).collect());
        RefusingRetired { authority, dir: dir.into(), keys }
    }

    /// The file is read for each connection, so that a retirement needs no restart.
    fn is_retired(&self, certificate: &CertificateDer<'_>) -> Result<bool, Error> {
        let shown = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
        let (listed, mut keys) = (listed_keys(&self.dir), self.keys.lock());
        keys.extend(listed);
        Ok(keys.iter().any(|key| shown.ends_with(key)))
    }
}

fn listed_keys(dir: &Path) -> impl Iterator<Item = Vec<u8>> + use<> {
    let keys = ClusterFile::load(dir).into_iter().flat_map(|file| file.retired_keys);
    keys.flat_map(hex::decode)
}

impl ServerCertVerifier for RefusingRetired {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.is_retired(certificate)? {
            return Err(CertificateError::Revoked.into());
        }
        self.authority.verify_server_cert(certificate, intermediates, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authority.supported_verify_schemes()
    }
}
