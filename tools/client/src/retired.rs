//! Refusing the nodes that have been retired, whose keys are no longer in the operator's care.
//!
//! The authority's certificate shuts them out for stock clients, but it cannot tell
//! apart the certificates that release 0.2 issued. So the library goes by their keys. It goes by the nodes' own
//! names too, since an old copy of the operator's folder lacks the keys of those that were added later.

use std::collections::BTreeSet;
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
    /// All that the folder has ever listed, since a retirement is for good.
    marks: Mutex<BTreeSet<Mark>>,
}

/// What shows that a certificate is a retired node's.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Key(Vec<u8>),
    Name(String),
}

impl RefusingRetired {
    pub fn new(authority: Authorities, dir: &Path) -> RefusingRetired {
        let marks = Mutex::new(listed_marks(dir).collect());
        RefusingRetired { authority, dir: dir.into(), marks }
    }

    /// The file is read for each connection, so that a retirement needs no restart.
    fn is_retired(&self, certificate: &CertificateDer<'_>) -> Result<bool, Error> {
        let certificate = ParsedCertificate::try_from(certificate)?;
        let shown = certificate.subject_public_key_info();
        let (listed, mut marks) = (listed_marks(&self.dir), self.marks.lock());
        marks.extend(listed);
        Ok(marks.iter().any(|mark| match mark {
            Mark::Key(key) => shown.ends_with(key),
            Mark::Name(name) => ServerName::try_from(name.as_str())
                .is_ok_and(|name| verify_server_name(&certificate, &name).is_ok()),
        }))
    }
}

fn listed_marks(dir: &Path) -> impl Iterator<Item = Mark> + use<> {
    ClusterFile::load(dir).into_iter().flat_map(|file| {
        let keys = file.retired_keys.into_iter().flat_map(hex::decode).map(Mark::Key);
        keys.chain(file.retired_names.into_iter().map(Mark::Name))
    })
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
