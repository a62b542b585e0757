//! A rustls verifier, for either side, that accepts a fixed set of keys.

use std::collections::HashMap;

use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::verify_tls13_signature_with_raw_key,
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};

use super::{Identity, PROVIDER};
use crate::PublicKey;

#[derive(Debug)]
pub struct Pins(HashMap<Vec<u8>, Identity>);

impl Pins {
    pub fn new(keys: impl IntoIterator<Item = (PublicKey, Identity)>) -> Pins {
        Pins(keys.into_iter().map(|(key, owner)| (key.spki().to_vec(), owner)).collect())
    }

    pub fn owner(&self, spki: &[u8]) -> Option<Identity> {
        self.0.get(spki).copied()
    }

    fn admit(&self, key: &CertificateDer<'_>) -> Result<Identity, Error> {
        self.owner(key).ok_or(CertificateError::ApplicationVerificationFailure.into())
    }
}

/// The two verifier traits have these methods in common, but no common parent.
macro_rules! proof_of_possession {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pins {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.admit(key).map(|_| ServerCertVerified::assertion())
    }

    proof_of_possession!();
}

impl ClientCertVerifier for Pins {
    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.admit(key).map(|_| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    proof_of_possession!();
}
