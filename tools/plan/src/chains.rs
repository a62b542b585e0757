//! What stock clients demand of a chain of certificates, beyond what rustls does.
//!
//! rustls takes any certificate as a root, and reads only its name, key and name constraints. OpenSSL checks
//! a root as it does the rest, and in its strict mode, which Python turns on, it insists on RFC 5280.

use std::collections::BTreeSet;
use std::net::IpAddr;

use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::oid::db::rfc5280::ID_KP_SERVER_AUTH;
use x509_cert::ext::Extension;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{
    AuthorityKeyIdentifier, BasicConstraints, ExtendedKeyUsage, KeyUsage, SubjectAltName,
    SubjectKeyIdentifier,
};
use x509_cert::request::{CertReq, ExtensionReq};

use crate::certificates::check_name;

pub fn is_root(certificate: &CertificateDer) -> bool {
    Certificate::from_der(certificate).is_ok_and(|it| has_issued(&it, &it))
}

/// For the certificates that are to be `clients/ca.pem`.
pub fn check_authorities(authorities: &[CertificateDer]) -> Result<(), String> {
    let all = parse(authorities)?;
    for certificate in &all {
        check_authority(certificate, 0)?;
        if !all.iter().any(|it| has_issued(it, certificate)) {
            return Err(format!(
                "{} is not self-signed, and OpenSSL trusts only a chain that ends in a root: add the \
                 certificates above it to the file",
                name_of(certificate)
            ));
        }
    }
    Ok(())
}

/// For a node's certificate, whose signatures have been checked. Of the `issuers`, the trusted ones come first.
pub fn check_chain(own: &CertificateDer, issuers: &[CertificateDer]) -> Result<(), String> {
    let (mut last, mut issuers) =
        (Certificate::from_der(own).map_err(|it| it.to_string())?, parse(issuers)?);
    if matches!(last.tbs_certificate().get_extension::<KeyUsage>(), Ok(Some((_, it))) if !it.digital_signature())
    {
        return Err("its keyUsage lacks digitalSignature".into());
    }
    check_issuer_is_named(&last)?;
    let mut below = 0;
    while let Some(place) =
        issuers.iter().position(|it| has_issued(it, &last) && !has_issued(&last, &last))
    {
        last = issuers.remove(place);
        check_authority(&last, below)?;
        below += 1;
    }
    Ok(())
}

/// Whether one of the authorities has issued some link of the chain. No date or signature is checked.
pub fn leads_to(chain: &[CertificateDer], authorities: &[CertificateDer]) -> bool {
    let [chain, authorities] = [chain, authorities].map(|it| parse(it).unwrap_or_default());
    chain.iter().any(|link| authorities.iter().any(|it| has_issued(it, link)))
}

/// Whether a client that knows a node by this name accepts the certificate, perhaps by a wildcard.
pub fn is_good_for(chain: &[CertificateDer], name: &str) -> bool {
    let parsed = chain.first().and_then(|it| ParsedCertificate::try_from(it).ok());
    let asked = parsed.zip(ServerName::try_from(name).ok());
    hosts_of(chain).contains(name)
        || asked.is_some_and(|(parsed, name)| verify_server_name(&parsed, &name).is_ok())
}

/// The hosts that a chain is good for.
pub fn hosts_of(chain: &[CertificateDer]) -> BTreeSet<String> {
    let names = || {
        let parsed = Certificate::from_der(chain.first()?).ok()?;
        Some(parsed.tbs_certificate().get_extension::<SubjectAltName>().ok()??.1)
    };
    names().map(hosts_among).unwrap_or_default()
}

/// The hosts that a PEM request asks for.
pub fn hosts_requested_by(request: &str) -> Option<BTreeSet<String>> {
    let info = CertReq::from_der(pem::parse(request).ok()?.contents()).ok()?.info;
    let asked = info.attributes.iter().find(|it| it.oid == ExtensionReq::OID)?;
    let extensions: Vec<Extension> = asked.values.get(0)?.decode_as().ok()?;
    let names = extensions.iter().find(|it| it.extn_id == SubjectAltName::OID)?;
    SubjectAltName::from_der(names.extn_value.as_bytes()).ok().map(hosts_among)
}

fn hosts_among(names: SubjectAltName) -> BTreeSet<String> {
    let text = |name| match name {
        GeneralName::DnsName(name) => Some(name.to_string()),
        GeneralName::IpAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes.as_bytes()).map(IpAddr::from);
            let v6 = <[u8; 16]>::try_from(bytes.as_bytes()).map(IpAddr::from);
            v4.or(v6).ok().map(|it| it.to_string())
        }
        _ => None,
    };
    names.0.into_iter().filter_map(text).filter(|it| check_name(it).is_ok()).collect()
}

/// `below` counts the authorities between this one and a node's certificate.
fn check_authority(certificate: &Certificate, below: usize) -> Result<(), String> {
    let (fields, now) = (certificate.tbs_certificate(), UnixTime::now().as_secs());
    let refuse = |fault| Err(format!("{} {fault}", name_of(certificate)));
    let Ok(Some((is_critical, BasicConstraints { ca: true, path_len_constraint }))) =
        fields.get_extension::<BasicConstraints>()
    else {
        return refuse("is no authority's");
    };
    if fields.validity().not_after.to_unix_duration().as_secs() < now {
        refuse("has expired")
    } else if fields.validity().not_before.to_unix_duration().as_secs() > now {
        refuse("is not valid yet")
    } else if path_len_constraint.is_some_and(|most| usize::from(most) < below) {
        refuse("has a pathlen that does not allow so many intermediate certificates")
    } else if matches!(fields.get_extension::<ExtendedKeyUsage>(), Ok(Some((_, it))) if !it.0.contains(&ID_KP_SERVER_AUTH))
    {
        refuse("has an extendedKeyUsage that lacks serverAuth")
    } else if !matches!(fields.get_extension::<KeyUsage>(), Ok(Some((_, it))) if it.key_cert_sign())
    {
        refuse("needs a keyUsage with keyCertSign, or Python's clients refuse it")
    } else if !is_critical {
        refuse("needs its basicConstraints marked critical, or Python's clients refuse it")
    } else if !matches!(fields.get_extension::<SubjectKeyIdentifier>(), Ok(Some(_))) {
        refuse("needs a subjectKeyIdentifier, or Python's clients refuse it")
    } else {
        check_issuer_is_named(certificate)
    }
}

fn check_issuer_is_named(certificate: &Certificate) -> Result<(), String> {
    if has_issued(certificate, certificate) || issuers_key(certificate).is_some() {
        return Ok(());
    }
    let name = name_of(certificate);
    Err(format!("{name} needs an authorityKeyIdentifier, or Python's clients refuse it"))
}

/// By names and key identifiers, as clients choose an issuer.
fn has_issued(issuer: &Certificate, certificate: &Certificate) -> bool {
    let own = issuer.tbs_certificate().get_extension::<SubjectKeyIdentifier>().ok().flatten();
    let named = issuers_key(certificate).and_then(|it| it.key_identifier);
    issuer.tbs_certificate().subject() == certificate.tbs_certificate().issuer()
        && own.zip(named).is_none_or(|((_, own), named)| own.0 == named)
}

fn issuers_key(certificate: &Certificate) -> Option<AuthorityKeyIdentifier> {
    Some(certificate.tbs_certificate().get_extension::<AuthorityKeyIdentifier>().ok()??.1)
}

fn name_of(certificate: &Certificate) -> String {
    format!("the certificate of {:?}", certificate.tbs_certificate().subject().to_string())
}

fn parse(certificates: &[CertificateDer]) -> Result<Vec<Certificate>, String> {
    certificates.iter().map(|it| Certificate::from_der(it).map_err(|it| it.to_string())).collect()
}
