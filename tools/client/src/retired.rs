//! Refusing the nodes that have been retired, whose keys are no longer in the operator's care.
//!
//! The authority's certificate shuts them out for stock clients, but it cannot tell
//! apart the certificates that release 0.2 issued. So the library goes by their keys. It goes by the nodes' own
//! names too, since an old copy of the operator's folder lacks the keys of those that were added later.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use pawl_trust::tls::PROVIDER;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_name;
use rustls::crypto::{verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use crate::authorities::Authorities;
use crate::folder::ClusterFile;

/// Makes the authority's checks, and one more.
#[derive(Debug)]
pub(crate) struct RefusingRetired {
    authority: Authorities,
    dir: PathBuf,
    /// The last that could be read. It may list fewer nodes than the one before, since a restore undoes
    /// retirements.
    listed: Mutex<Option<ClusterFile>>,
}

impl RefusingRetired {
    pub fn new(authority: Authorities, dir: &Path) -> RefusingRetired {
        let listed = Mutex::new(ClusterFile::load(dir).ok());
        RefusingRetired { authority, dir: dir.into(), listed }
    }

    /// Either file's word is enough. They are read for each connection, so that a retirement needs no restart.
    fn is_retired(&self, certificate: &CertificateDer<'_>) -> Result<bool, Error> {
        let certificate = ParsedCertificate::try_from(certificate)?;
        let shown = certificate.subject_public_key_info();
        let has_name = |name: ServerName| verify_server_name(&certificate, &name).is_ok();
        let mut listed = self.listed.lock();
        *listed = ClusterFile::load(&self.dir).ok().or(listed.take());
        let is_listed = listed.as_ref().is_some_and(|file| {
            let mut names = file.retired_names.iter().flat_map(|it| it.as_str().try_into());
            file.retired_keys.iter().flat_map(hex::decode).any(|key| shown.ends_with(&key))
                || names.any(has_name)
        });
        Ok(is_listed || self.authority.retired_names().into_iter().any(|it| has_name(it.into())))
    }
}

impl ServerCertVerifier for RefusingRetired {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.is_retired(certificate)? {
            return Err(CertificateError::Revoked.into());
        }
        self.authority.verify(certificate, intermediates, name, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(
            message,
            certificate,
            signature,
            &PROVIDER.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &PROVIDER.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
