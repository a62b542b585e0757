//! The authorities in `clients/ca.pem`. The file is read for each connection, so that a rotation needs
//! no restart.

use std::collections::HashSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use pawl_trust::files;
use pawl_trust::tls::{PROVIDER, parse_certificates};
use ring::digest::{SHA256, digest};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, Error, RootCertStore};
use x509_cert::ext::pkix::{NameConstraints, name::GeneralName};
use x509_cert::{Certificate, der::Decode};

use crate::folder::{CLIENT_CA, is_own_authority};

#[derive(Debug)]
pub(crate) struct Authorities {
    path: PathBuf,
    last: Mutex<Arc<Loaded>>,
}

#[derive(Debug)]
struct Loaded {
    text: String,
    all: Arc<WebPkiServerVerifier>,
    /// Those that are the cluster's own, and not a company's.
    own: Option<Arc<WebPkiServerVerifier>>,
    /// The names of the nodes that those exclude.
    retired: Vec<IpAddr>,
    /// The digests of the certificates that those have vouched for, each with the name that was checked. No
    /// date changes that, so a second dial to a node checks one signature and not two.
    proven: Mutex<HashSet<(Vec<u8>, ServerName<'static>)>>,
}

impl Authorities {
    pub fn open(dir: &Path) -> Result<Authorities, pawl_trust::Error> {
        let path = dir.join(CLIENT_CA);
        let last = Mutex::new(Arc::new(Loaded::parse(&path, files::read(&path)?)?));
        Ok(Authorities { path, last })
    }

    /// The cluster's own certificates are withdrawn by a rotation or a retirement, and never by a date. So
    /// neither a wrong clock nor a forgotten renewal cuts this client off.
    pub fn verify(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        use CertificateError::{ExpiredContext, NotValidYetContext};
        let loaded = self.load();
        let verify = |by: &WebPkiServerVerifier, time| {
            by.verify_server_cert(certificate, intermediates, name, &[], time)
        };
        let shown = (digest(&SHA256, certificate).as_ref().to_vec(), name.to_owned());
        let by_own = |own: &Arc<WebPkiServerVerifier>| match verify(own, now) {
            Err(Error::InvalidCertificate(
                ExpiredContext { not_after: time, .. }
                | NotValidYetContext { not_before: time, .. },
            )) => verify(own, time).is_ok(),
            verdict => verdict.is_ok(),
        };
        if loaded.proven.lock().contains(&shown) || loaded.own.as_ref().is_some_and(by_own) {
            loaded.proven.lock().insert(shown);
            return Ok(ServerCertVerified::assertion());
        }
        verify(&loaded.all, now)
    }

    pub fn retired_names(&self) -> Vec<IpAddr> {
        self.load().retired.clone()
    }

    /// A file that is missing or half copied changes nothing.
    fn load(&self) -> Arc<Loaded> {
        let mut last = self.last.lock();
        let changed = files::read(&self.path).ok().filter(|text| *text != last.text);
        if let Some(loaded) = changed.and_then(|text| Loaded::parse(&self.path, text).ok()) {
            *last = Arc::new(loaded);
        }
        Arc::clone(&last)
    }
}

impl Loaded {
    fn parse(path: &Path, text: String) -> Result<Loaded, pawl_trust::Error> {
        let (mut all, mut own) = (RootCertStore::empty(), RootCertStore::empty());
        let mut retired = Vec::new();
        for root in parse_certificates(path, &text)? {
            all.add(root.clone()).map_err(|cause| pawl_trust::Error::malformed(path, cause))?;
            if let Some(anchor) = all.roots.last_mut().filter(|_| is_own_authority(&root)) {
                // Under a name constraint, one odd name such as `*.pawl` would spoil a sound node's whole certificate.
                // The constraints exclude only retired nodes, and those are refused by their keys and names.
                anchor.name_constraints = None;
                own.roots.push(anchor.clone());
                retired.extend(excluded_names(&root).unwrap_or_default());
            }
        }
        let build = |roots: RootCertStore| {
            WebPkiServerVerifier::builder_with_provider(roots.into(), PROVIDER.clone()).build()
        };
        let all = build(all).map_err(|cause| pawl_trust::Error::malformed(path, cause))?;
        Ok(Loaded { text, all, own: build(own).ok(), retired, proven: Mutex::default() })
    }
}

fn excluded_names(root: &CertificateDer<'_>) -> Option<Vec<IpAddr>> {
    let parsed = Certificate::from_der(root).ok()?;
    let (_, constraints) = parsed.tbs_certificate().get_extension::<NameConstraints>().ok()??;
    let names = constraints.excluded_subtrees?.into_iter().filter_map(|it| match it.base {
        GeneralName::IpAddress(range) => range.as_bytes().first_chunk::<16>().copied(),
        _ => None,
    });
    Some(names.map(IpAddr::from).collect())
}
