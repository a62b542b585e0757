//! The cluster's own certificate authority, and the certificates that nodes show to clients.
//! The keys are P-256, which more TLS libraries accept in a certificate than Ed25519.
//!
//! Few Redis clients can be given a list of revoked certificates, but their TLS libraries obey an
//! authority's name constraints. So each certificate has a name that is its node's alone, and the
//! authority's certificate excludes the names of retired nodes. Its key stays, and so do the other
//! nodes' certificates.
//!
//! That name is an IP address. Under a constraint on DNS names, rustls refuses a whole certificate for
//! one DNS name that it finds malformed, and release 0.2 issued such certificates.

use std::collections::BTreeSet;
use std::fmt;
use std::net::Ipv6Addr;

use pawl_client::folder::OWN_AUTHORITY;
use pawl_core::NodeId;
use pawl_trust::{ClientKey, ClusterId, Error, PrivateKey};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
    PKCS_ECDSA_P256_SHA256, PublicKeyData, SignatureAlgorithm,
};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use time::{Duration, OffsetDateTime};
use x509_cert::{Certificate, der::Decode};

use crate::keys;

/// For clients whose clocks are behind the operator's.
const BACKDATING: Duration = Duration::days(30);
/// Long, since stock clients cannot connect once it is over. A rotation starts it again.
const LIFETIME: Duration = Duration::days(3653);

pub struct CertificateAuthority {
    params: CertificateParams,
    key: KeyPair,
}

/// What sets one of a cluster's authorities apart from those before and after it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Terms {
    pub rotations: u32,
    /// In seconds of Unix time. Earlier releases kept none, and their certificates run from 1975 to 4096.
    made_at: Option<i64>,
}

/// The public half of the key that a node shows to clients. It is empty if it is not known.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SubjectKey(#[serde(with = "hex")] Vec<u8>);

/// As the `clients` folder lists them.
pub fn own_names(nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|&node| name_of(node).to_string()).collect()
}

pub fn generate_key() -> Result<(PrivateKey, SubjectKey), Error> {
    let pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(failure)?;
    Ok((PrivateKey(pair.serialize_der()), SubjectKey(pair.public_key_raw().to_vec())))
}

/// A PEM request for a certificate that is good for these hosts.
pub fn request(key: &PrivateKey, hosts: &[&str]) -> Result<String, Error> {
    let name = hosts.iter().find(|it| it.len() <= 64).unwrap_or(&"Pawl node").to_string();
    let mut params = params(name, hosts.iter().map(|it| it.to_string()).collect())?;
    params.serial_number = None;
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let key = KeyPair::try_from(key.0.as_slice()).map_err(failure)?;
    params.serialize_request(&key).and_then(|it| it.pem()).map_err(failure)
}

impl Terms {
    pub fn from_now(rotations: u32) -> Terms {
        Terms { rotations, made_at: Some(OffsetDateTime::now_utc().unix_timestamp()) }
    }
}

impl CertificateAuthority {
    pub fn new(cluster: ClusterId, key: &PrivateKey, terms: Terms) -> Result<Self, Error> {
        // Clients trust two at once during a rotation, and some find an issuer by its name alone.
        let name = match terms.rotations {
            0 => format!("{OWN_AUTHORITY}{cluster}"),
            count => format!("{OWN_AUTHORITY}{cluster} ({count})"),
        };
        let mut params = params(name, Vec::new())?;
        if let Some(made_at) =
            terms.made_at.and_then(|it| OffsetDateTime::from_unix_timestamp(it).ok())
        {
            (params.not_before, params.not_after) =
                (made_at.saturating_sub(BACKDATING), made_at.saturating_add(LIFETIME));
        }
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(CertificateAuthority {
            params,
            key: KeyPair::try_from(key.0.as_slice()).map_err(failure)?,
        })
    }

    /// The PEM certificate that clients trust. It vouches for no certificate of these nodes.
    pub fn root(&self, retired: &[NodeId]) -> Result<String, Error> {
        let alone = |&node| CidrSubnet::from_v6_prefix(name_of(node).octets(), 128);
        let names = retired.iter().map(alone).map(GeneralSubtree::IpAddress);
        let mut params = self.params.clone();
        params.name_constraints = (!retired.is_empty()).then(|| NameConstraints {
            permitted_subtrees: Vec::new(),
            excluded_subtrees: names.collect(),
        });
        Ok(params.self_signed(&self.key).map_err(failure)?.pem())
    }

    /// A PEM certificate that is good for these hosts and for loopback, for as long as the authority's own.
    pub fn issue(
        &self,
        node: NodeId,
        subject: &SubjectKey,
        hosts: &[&str],
    ) -> Result<String, Error> {
        let names: BTreeSet<_> =
            hosts.iter().copied().chain(["localhost", "127.0.0.1", "::1"]).collect();
        let names =
            names.into_iter().map(String::from).chain([name_of(node).to_string()]).collect();
        let mut params = params("Pawl node".into(), names)?;
        (params.not_before, params.not_after) = (self.params.not_before, self.params.not_after);
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // OpenSSL's strict mode, which Python turns on, insists on this.
        params.use_authority_key_identifier_extension = true;
        Ok(params
            .signed_by(subject, &Issuer::from_params(&self.params, &self.key))
            .map_err(failure)?
            .pem())
    }
}

impl SubjectKey {
    pub fn of_node(self, node: NodeId) -> ClientKey {
        ClientKey { node, key: self.0 }
    }

    pub fn certified_by(certificate: &CertificateDer) -> Option<SubjectKey> {
        let parsed = Certificate::from_der(certificate).ok()?;
        let key = &parsed.tbs_certificate().subject_public_key_info().subject_public_key;
        Some(SubjectKey(key.raw_bytes().into()))
    }

    pub fn of(key: &PrivateKey) -> Option<SubjectKey> {
        Some(SubjectKey(KeyPair::try_from(key.0.as_slice()).ok()?.public_key_raw().to_vec()))
    }
}

impl From<ClientKey> for SubjectKey {
    fn from(listed: ClientKey) -> SubjectKey {
        SubjectKey(listed.key)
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

impl fmt::Display for SubjectKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0))
    }
}

/// No machine has an address in `100::/64`, whose packets are discarded (RFC 6666).
fn name_of(node: NodeId) -> Ipv6Addr {
    Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, node)
}

/// Refuses a name that TLS libraries would pass over, or that a retirement would exclude.
pub fn check_name(name: &str) -> Result<(), Error> {
    let fault = if name.ends_with('.') {
        "must not end with a dot"
    } else if name.strip_prefix("*.").is_some_and(|domain| !domain.contains('.')) {
        "must have at least two labels after the wildcard"
    } else if name.parse().is_ok_and(|it: Ipv6Addr| it == name_of(it.segments()[7])) {
        "is among the names by which retired nodes are refused"
    } else {
        return Ok(());
    };
    Err(Error::Request(format!("{name:?} {fault}")))
}

fn params(common_name: String, hosts: Vec<String>) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(hosts).map_err(failure)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.serial_number = Some(keys::random::<16>().to_vec().into());
    Ok(params)
}

fn failure(cause: rcgen::Error) -> Error {
    Error::Request(format!("cannot make a certificate: {cause}"))
}

#[cfg(test)]
mod tests {
    use pawl_trust::tls::PROVIDER;
    use rustls::RootCertStore;
    use rustls::client::WebPkiServerVerifier;
    use rustls::client::danger::ServerCertVerifier;
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};

    use super::*;

    /// No command issues such a name now, but release 0.2 did.
    #[test]
    fn to_rustls_a_retirement_spoils_no_certificate_that_has_a_malformed_name() {
        let ((key, _), (_, subject)) = (generate_key().unwrap(), generate_key().unwrap());
        let authority =
            CertificateAuthority::new(ClusterId(keys::random()), &key, Terms::from_now(0)).unwrap();
        let parse = |pem: String| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(parse(authority.root(&[1]).unwrap())).unwrap();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), PROVIDER.clone());
        let (verifier, host) = (verifier.build().unwrap(), "localhost".try_into().unwrap());
        let is_trusted = |node| {
            let shown = parse(authority.issue(node, &subject, &["*.pawl"]).unwrap());
            verifier.verify_server_cert(&shown, &[], &host, &[], UnixTime::now()).is_ok()
        };
        assert_eq!([0, 1, 2].map(is_trusted), [true, false, true]);
    }
}
