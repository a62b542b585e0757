//! Gets each node's key certified to clients: by the cluster's own authority, or by a company's,
//! which is sent a request and never sees the key.

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use pawl_client::folder::is_own_authority;
use pawl_core::NodeId;
use pawl_trust::files::{self, Visibility::Public};
use pawl_trust::tls::{PROVIDER, expiry_of, parse_certificates, read_certificates};
use pawl_trust::{EnclaveFile, Error, PrivateKey};
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, RootCertStore};
use x509_cert::{Certificate, der::Decode};

use crate::certificates::{self, SubjectKey};
use crate::folder::{CERTIFICATE, NEXT_CERTIFICATE, node_dir};
use crate::operator_keys::KeySet;
use crate::{OperatorFolder, chains};

pub const REQUEST: &str = "certificate.csr";
pub const NEXT_REQUEST: &str = "next-certificate.csr";

/// One of a node's keys for clients, with its authority and the names of its files.
struct Slot<'a> {
    key: &'a PrivateKey,
    set: &'a KeySet,
    certificate: PathBuf,
    request: PathBuf,
}

/// A certificate that has been checked, and is not yet in its node's folder.
pub struct Checked {
    pub node: NodeId,
    pub path: PathBuf,
    /// In seconds of Unix time.
    pub expiry: u64,
    /// Whether its key is one that this folder's rotation replaces.
    pub is_outgoing: bool,
    pub hosts: BTreeSet<String>,
    text: String,
}

/// The certificates in a company's file, and nothing else that it may hold.
pub fn read_authority(path: &Path) -> Result<String, Error> {
    let roots = read_given(path)?;
    chains::check_authorities(&roots).map_err(|fault| Error::malformed(path, fault))?;
    if roots.iter().any(is_own_authority) {
        return Err(Error::malformed(path, "it has the name of an authority that Pawl has made"));
    }
    Ok(to_pem(&roots))
}

impl Checked {
    pub fn install(&self) -> Result<(), Error> {
        files::write(&self.path, &self.text, Public)
    }
}

impl OperatorFolder {
    /// Whether a company certifies the nodes' newest keys.
    pub fn has_company_authority(&self) -> bool {
        self.keys.sets().last().is_some_and(|it| it.company.is_some())
    }

    /// The content of `clients/ca.pem`.
    pub(crate) fn roots(&self, retired: &[NodeId]) -> Result<String, Error> {
        let mut roots = Vec::new();
        for set in self.keys.sets() {
            roots.push(self.root_of(set, retired)?);
        }
        roots.dedup();
        Ok(roots.concat())
    }

    /// Writes a certificate for each of the node's keys, or a request where a company must issue it.
    /// Returns the files.
    pub(crate) fn certify(&self, of: &EnclaveFile, hosts: &[&str]) -> Result<Vec<PathBuf>, Error> {
        self.slots(of).iter().map(|slot| self.fill(of.node, slot, hosts)).collect()
    }

    /// The same for its next key alone, with the names that it has now, unless that has been done.
    pub(crate) fn certify_next_key(&self, enclave: &EnclaveFile) -> Result<(), Error> {
        let slots = self.slots(enclave);
        let [current, next] = &slots[..] else { return Ok(()) };
        if self.is_certified(enclave.node, next) {
            return Ok(());
        }
        let mut names =
            chains::hosts_of(&read_certificates(&current.certificate).unwrap_or_default());
        // The cluster's own authority adds these by itself, and a company's would refuse them.
        let is_local =
            |it: &str| it == "localhost" || it.parse().is_ok_and(|it: IpAddr| it.is_loopback());
        names.retain(|it| !is_local(it) || is_local(self.host_of(enclave.node)));
        names.insert(self.host_of(enclave.node).into());
        self.fill(enclave.node, next, &Vec::from_iter(names.iter().map(String::as_str))).map(drop)
    }

    /// Adds the hosts to those of the node's requests that lack any. Returns these files.
    pub(crate) fn request_too(
        &self,
        enclave: &EnclaveFile,
        hosts: &BTreeSet<String>,
    ) -> Result<Vec<PathBuf>, Error> {
        let mut written = Vec::new();
        for slot in self.slots(enclave).iter().filter(|it| it.set.company.is_some()) {
            let request = fs::read_to_string(&slot.request).unwrap_or_default();
            if let Some(asked) = chains::hosts_requested_by(&request)
                && !asked.is_superset(hosts)
            {
                let all = Vec::from_iter(asked.union(hosts).map(String::as_str));
                written.push(self.fill(enclave.node, slot, &all)?);
            }
        }
        Ok(written)
    }

    /// The nodes whose next keys have no certificate that their clients would accept.
    pub fn uncertified_nodes(&self) -> Result<Vec<NodeId>, Error> {
        let mut nodes = Vec::new();
        for node in self.manifest.active_node_ids() {
            let enclave = self.enclave_of(node)?;
            let is_bare = |next: &Slot| !self.is_certified(node, next);
            nodes.extend(self.slots(&enclave).get(1).is_some_and(is_bare).then_some(node));
        }
        Ok(nodes)
    }

    /// Finds the node that a company's certificate is for, and checks it as a client would.
    pub fn check_certificate(&self, path: &Path) -> Result<Checked, Error> {
        let mut chain = read_given(path)?;
        let refuse = |reason| Error::Request(format!("{} is refused: {reason}", path.display()));
        for enclave in self.manifest.active_node_ids().filter_map(|it| self.enclave_of(it).ok()) {
            for slot in self.slots(&enclave) {
                let Some(own) = chain.iter().position(|it| is_for(it, slot.key)) else { continue };
                chain[..=own].rotate_right(1);
                self.verify(enclave.node, slot.set, &chain).map_err(refuse)?;
                // The node's metric then tells of the authority's expiry too.
                let roots = self.authorities_of(slot.set)?;
                let last_root = roots.into_iter().max_by_key(expiry_of);
                let expiry = |chain: &[_]| chain.iter().filter_map(expiry_of).min();
                chain.extend(last_root.filter(|root| expiry_of(root) < expiry(&chain)));
                let (expiry, text) = (expiry(&chain).unwrap_or(0), to_pem(&chain));
                let is_outgoing = enclave.next.is_some() && is_for(&chain[0], &enclave.client_key);
                let (node, path) = (enclave.node, slot.certificate);
                let hosts = chains::hosts_of(&chain);
                return Ok(Checked { node, path, expiry, is_outgoing, hosts, text });
            }
        }
        Err(refuse(format!(
            "it is for no key of a node whose folder is here. Have node-I/{REQUEST} signed, or \
             during a rotation node-I/{NEXT_REQUEST}"
        )))
    }

    fn slots<'a>(&'a self, enclave: &'a EnclaveFile) -> Vec<Slot<'a>> {
        let is_ahead = enclave.authority.operator != self.authority.operator;
        let own = [(&enclave.client_key, CERTIFICATE, REQUEST)].into_iter();
        let next = enclave.next.as_ref().map(|it| (&it.client_key, NEXT_CERTIFICATE, NEXT_REQUEST));
        let dir = node_dir(&self.dir, enclave.node);
        let slot = |((key, certificate, request), set)| Slot {
            key,
            set,
            certificate: dir.join(certificate),
            request: dir.join(request),
        };
        own.chain(next).zip(self.keys.sets().skip(is_ahead.into())).map(slot).collect()
    }

    fn fill(&self, node: NodeId, slot: &Slot, hosts: &[&str]) -> Result<PathBuf, Error> {
        let (path, text) = if slot.set.company.is_some() {
            (&slot.request, certificates::request(slot.key, hosts)?)
        } else {
            let key = SubjectKey::of(slot.key).unwrap_or_default();
            (&slot.certificate, slot.set.issuer(self.keys.cluster)?.issue(node, &key, hosts)?)
        };
        files::write(path, &text, Public).map(|()| path.clone())
    }

    fn is_certified(&self, node: NodeId, slot: &Slot) -> bool {
        read_certificates(&slot.certificate).is_ok_and(|chain| {
            is_for(&chain[0], slot.key) && self.verify(node, slot.set, &chain).is_ok()
        })
    }

    fn verify(&self, node: NodeId, set: &KeySet, chain: &[CertificateDer]) -> Result<(), String> {
        let (mut roots, host) = (RootCertStore::empty(), self.host_of(node));
        let trusted = self.authorities_of(set).map_err(|it| it.to_string())?;
        if !trusted.iter().any(chains::is_root) {
            return Err("its authority is not self-signed: name the root with `pawl rotate-keys --authority`".into());
        }
        roots.add_parsable_certificates(trusted.iter().filter(|it| chains::is_root(it)).cloned());
        let issuers = [&trusted, &chain[1..]].concat();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), PROVIDER.clone());
        let verifier = verifier.build().map_err(|it| it.to_string())?;
        // The cluster's own certificates all have this name, and a node's address may be edited by hand.
        let name = if set.company.is_some() { host } else { "localhost" };
        let name = ServerName::try_from(name).map_err(|it| it.to_string())?;
        match verifier.verify_server_cert(&chain[0], &issuers, &name, &[], UnixTime::now()) {
            Ok(_) => chains::check_chain(&chain[0], &issuers),
            Err(rustls::Error::InvalidCertificate(fault)) => Err(match fault {
                CertificateError::UnknownIssuer | CertificateError::BadSignature => {
                    "it does not lead to the authority that `pawl rotate-keys --authority` was \
                     given. Put any intermediate certificates in the same file"
                        .into()
                }
                CertificateError::NotValidForName
                | CertificateError::NotValidForNameContext { .. } => {
                    format!("its subject alternative names lack {host}, the host of node {node}")
                }
                other => other.to_string(),
            }),
            Err(other) => Err(other.to_string()),
        }
    }

    pub(crate) fn authorities_of(
        &self,
        set: &KeySet,
    ) -> Result<Vec<CertificateDer<'static>>, Error> {
        parse_certificates(&self.dir, &self.root_of(set, &[])?)
    }

    fn root_of(&self, set: &KeySet, retired: &[NodeId]) -> Result<String, Error> {
        set.company.clone().map_or_else(|| set.issuer(self.keys.cluster)?.root(retired), Ok)
    }

    fn host_of(&self, node: NodeId) -> &str {
        &self.addresses[usize::from(node)].client.host
    }
}

/// A file that a person has named, in PEM or DER.
fn read_given(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let bytes = fs::read(path).map_err(|cause| Error::Io { path: path.into(), cause })?;
    if Certificate::from_der(&bytes).is_ok() {
        return Ok(vec![bytes.into()]);
    }
    // PEM is ASCII, so this is all that it takes to read the UTF-16 that PowerShell saves.
    let text = String::from_utf8_lossy(&bytes).replace('\0', "");
    parse_certificates(path, &text)
}

fn is_for(certificate: &CertificateDer, key: &PrivateKey) -> bool {
    let parsed = rustls::server::ParsedCertificate::try_from(certificate).ok();
    let own = key.for_tls().ok().and_then(|key| Some(key.public_key()?.to_vec()));
    parsed.zip(own).is_some_and(|(parsed, own)| *parsed.subject_public_key_info() == *own)
}

fn to_pem(certificates: &[CertificateDer]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let blocks = certificates.iter().map(|it| pem::Pem::new("CERTIFICATE", it.to_vec()));
    blocks.map(|block| pem::encode_config(&block, config)).collect()
}
