//! TLS on the client port: a private certificate authority, and a certificate for each node.
//! The keys are P-256, which more TLS libraries accept in a certificate than Ed25519.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SignatureAlgorithm,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, pem::PemObject},
    server::NoServerSessionStorage,
    sign::{CertifiedKey, SigningKey, SingleCertAndKey},
};
use serde::{Deserialize, Serialize};

use super::{PROVIDER, VERSIONS};
use crate::{
    ClusterId, Error, files,
    keys::{self, PrivateKey},
};

pub struct CertificateAuthority {
    params: CertificateParams,
    key: KeyPair,
}

/// The public half of the key that a node shows to clients.
#[derive(Serialize, Deserialize)]
pub struct SubjectKey(#[serde(with = "hex")] Vec<u8>);

pub fn generate_key() -> Result<(PrivateKey, SubjectKey), Error> {
    let pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok((PrivateKey(pair.serialize_der()), SubjectKey(pair.public_key_raw().to_vec())))
}

pub fn server_config(
    certificate: &Path,
    key: Arc<dyn SigningKey>,
) -> Result<Arc<ServerConfig>, Error> {
    let certified = CertifiedKey::new(vec![read_certificate(certificate)?], key);
    certified.keys_match().map_err(|_| Error::malformed(certificate, "it is not this node's"))?;
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(VERSIONS)?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(certified)));
    config.ignore_client_order = true;
    // Connections are long-lived, and a restart would lose the sessions just when they are wanted.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

pub fn client_config(authority: &Path) -> Result<Arc<ClientConfig>, Error> {
    let mut roots = RootCertStore::empty();
    roots.add(read_certificate(authority)?).map_err(|cause| Error::malformed(authority, cause))?;
    let config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(VERSIONS)?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config))
}

impl CertificateAuthority {
    pub fn new(cluster: ClusterId, key: &PrivateKey) -> Result<CertificateAuthority, Error> {
        let mut params = params(format!("Pawl cluster {cluster}"), Vec::new())?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(CertificateAuthority { params, key: KeyPair::try_from(key.0.as_slice())? })
    }

    /// The PEM certificate that clients trust.
    pub fn root(&self) -> Result<String, Error> {
        Ok(self.params.self_signed(&self.key)?.pem())
    }

    /// A PEM certificate that is good for these hosts and for loopback.
    pub fn issue(&self, subject: &SubjectKey, hosts: &[&str]) -> Result<String, Error> {
        let names: BTreeSet<_> = hosts.iter().chain(&["localhost", "127.0.0.1", "::1"]).collect();
        let names = names.into_iter().map(|name| name.to_string()).collect();
        let mut params = params("Pawl node".into(), names)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // OpenSSL's strict mode, which Python turns on, insists on this.
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(subject, &Issuer::from_params(&self.params, &self.key))?.pem())
    }
}

impl PublicKeyData for SubjectKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}

/// rcgen's default dates span centuries. They are kept: a key lasts as long as its cluster.
fn params(common_name: String, hosts: Vec<String>) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.serial_number = Some(keys::random::<16>().to_vec().into());
    Ok(params)
}

fn read_certificate(path: &Path) -> Result<CertificateDer<'static>, Error> {
    CertificateDer::from_pem_slice(files::read(path)?.as_bytes())
        .map_err(|cause| Error::malformed(path, cause))
}
