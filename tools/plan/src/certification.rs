//! Gets each node's key certified to clients: by the cluster's own authority, or by a company's,
//! which is sent a request and never sees the key.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pawl_client::folder::is_own_authority;
use pawl_core::NodeId;
use pawl_trust::files::{self, Visibility::Public};
use pawl_trust::tls::{PROVIDER, expiry_of, parse_certificates, read_certificates};
use pawl_trust::{EnclaveFile, Error, KeyReport, PrivateKey};
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, RootCertStore};
use serde::{Deserialize, Serialize};
use x509_cert::{Certificate, der::Decode};

use crate::certificates::{self, SubjectKey};
use crate::folder::{CERTIFICATE, NEXT_CERTIFICATE, node_dir};
use crate::names::is_local;
use crate::operator_keys::KeySet;
use crate::staleness::shown_chain;
use crate::{OperatorFolder, chains};

pub const REQUEST: &str = "certificate.csr";
pub const NEXT_REQUEST: &str = "next-certificate.csr";
const KNOWN: &str = "known-certificates.json";

/// Those that this copy has installed or replaced. A node that shows one has at most yet to be given its successor.
#[derive(Default, Serialize, Deserialize)]
struct Known {
    digests: BTreeSet<String>,
}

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
    own: CertificateDer<'static>,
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
    pub fn is_shown_in(&self, report: &KeyReport) -> bool {
        shown_chain(report).first() == Some(&self.own)
    }
}

impl OperatorFolder {
    /// Whether a company certifies the nodes' newest keys.
    pub fn has_company_authority(&self) -> bool {
        self.keys.sets().last().is_some_and(|it| it.company.is_some())
    }

    pub fn install_certificate(&self, checked: &Checked) -> Result<(), Error> {
        self.replace_certificate(&checked.path, &checked.text)?;
        // A person or a tool may overwrite it with the next.
        self.note_certificate(&checked.path)
    }

    /// Whether clients will accept the node's certificate once they trust only this folder's newest authority.
    pub fn shows_newest_authority(&self, report: &KeyReport) -> bool {
        let shown = shown_chain(report);
        shown.is_empty() || self.keys.sets().last().is_some_and(|it| self.has_issued(it, &shown))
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
        self.slots(of).iter().map(|slot| self.fill(self.node_of(of), slot, hosts)).collect()
    }

    /// The same for its next key alone, with the names that it has now, unless that has been done.
    pub(crate) fn certify_next_key(&self, enclave: &EnclaveFile) -> Result<(), Error> {
        let slots = self.slots(enclave);
        let [_, next] = &slots[..] else { return Ok(()) };
        let node = self.node_of(enclave);
        if self.is_certified(node, next) {
            return Ok(());
        }
        let names = self.names_of(node);
        self.fill(node, next, &Vec::from_iter(names.iter().map(String::as_str))).map(drop)
    }

    /// Puts a node's certificate in its folder, if that is here and the authority is right. The requests and the
    /// next certificate get its names, which a renewal or the end of a rotation would otherwise take away.
    pub(crate) fn adopt_certificate(
        &self,
        node: NodeId,
        chain: &[CertificateDer],
    ) -> Result<(), Error> {
        let Ok(enclave) = self.enclave_of(node) else { return Ok(()) };
        let slots = self.slots(&enclave);
        let is_its = |it: &Slot| is_for(&chain[0], it.key) && self.has_issued(it.set, chain);
        let Some(place) = slots.iter().position(is_its) else { return Ok(()) };
        self.replace_certificate(&slots[place].certificate, &to_pem(chain))?;
        let mut names = chains::hosts_of(chain);
        names.retain(|it| !is_local(it));
        for slot in &slots[place..] {
            let here = read_certificates(&slot.certificate).unwrap_or_default();
            let lacks_one = names.iter().any(|it| !chains::is_good_for(&here, it));
            if lacks_one && !here.is_empty() {
                self.note_certificate(&slot.certificate)?;
                fs::remove_file(&slot.certificate).map_err(files::failure_at(&slot.certificate))?;
            }
            if lacks_one || slot.set.company.is_some() {
                let all = &names | &self.names_of(node);
                self.fill(node, slot, &Vec::from_iter(all.iter().map(String::as_str)))?;
            }
        }
        Ok(())
    }

    /// The nodes whose folders are here, and whose next keys have no certificate that their clients would accept.
    pub fn uncertified_nodes(&self) -> Vec<NodeId> {
        let is_bare = |&node: &NodeId| {
            self.enclave_of(node).is_ok_and(|enclave| {
                self.slots(&enclave).get(1).is_some_and(|next| !self.is_certified(node, next))
            })
        };
        self.manifest.active_node_ids().filter(is_bare).collect()
    }

    /// The one in the node's folder here, without its issuers.
    pub(crate) fn certificate_for(
        &self,
        node: NodeId,
        key: &SubjectKey,
    ) -> Option<CertificateDer<'static>> {
        let dir = self.dir_of(node);
        let chains = [CERTIFICATE, NEXT_CERTIFICATE].map(|it| read_certificates(&dir.join(it)));
        let mut own = chains.into_iter().flatten().filter_map(|it| it.into_iter().next());
        own.find(|it| SubjectKey::certified_by(it).as_ref() == Some(key))
    }

    /// The file of the request for its present key, if a company certifies that.
    pub(crate) fn request_of(&self, node: NodeId) -> Option<PathBuf> {
        let enclave = self.enclave_of(node).ok()?;
        let slot = self.slots(&enclave).into_iter().next()?;
        slot.set.company.is_some().then_some(slot.request)
    }

    pub(crate) fn replace_certificate(&self, path: &Path, text: &str) -> Result<(), Error> {
        self.note_certificate(path)?;
        files::write(path, text, Public)
    }

    pub(crate) fn has_had(&self, certificate: &CertificateDer) -> bool {
        let record = self.read_record::<Known>(KNOWN).ok().flatten();
        record.is_some_and(|it| it.digests.contains(&digest(certificate)))
    }

    fn note_certificate(&self, path: &Path) -> Result<(), Error> {
        let Ok(chain) = read_certificates(path) else { return Ok(()) };
        // The caller may have the folder's turn, and a rotation certifies many nodes at once.
        let _lock = self.lock_record(KNOWN)?;
        let mut record: Known = self.read_record(KNOWN)?.unwrap_or_default();
        record.digests.insert(digest(&chain[0]));
        self.write_record(KNOWN, &record)
    }

    /// Finds the node that a company's certificate is for, and checks it as a client would.
    pub fn check_certificate(&self, path: &Path) -> Result<Checked, Error> {
        let mut chain = read_given(path)?;
        let refuse = |reason| Error::Request(format!("{} is refused: {reason}", path.display()));
        for enclave in self.manifest.active_node_ids().filter_map(|it| self.enclave_of(it).ok()) {
            for slot in self.slots(&enclave) {
                let Some(own) = chain.iter().position(|it| is_for(it, slot.key)) else { continue };
                chain[..=own].rotate_right(1);
                let node = self.node_of(&enclave);
                self.verify(node, slot.set, &chain).map_err(refuse)?;
                self.check_names(node, &slot, &chain).map_err(refuse)?;
                // The node's metric then tells of the authority's expiry too.
                let roots = self.authorities_of(slot.set)?;
                let last_root = roots.into_iter().max_by_key(expiry_of);
                let expiry = |chain: &[_]| chain.iter().filter_map(expiry_of).min();
                chain.extend(last_root.filter(|root| expiry_of(root) < expiry(&chain)));
                let (expiry, text) = (expiry(&chain).unwrap_or(0), to_pem(&chain));
                let (path, own) = (slot.certificate, chain.swap_remove(0));
                return Ok(Checked { node, path, expiry, own, text });
            }
        }
        Err(refuse(format!(
            "it is for no key of a node whose folder is here. Have node-I/{REQUEST} signed, or \
             during a rotation node-I/{NEXT_REQUEST}"
        )))
    }

    /// An authority may leave out a name that it was asked for, or sign an earlier request.
    fn check_names(
        &self,
        node: NodeId,
        slot: &Slot,
        chain: &[CertificateDer],
    ) -> Result<(), String> {
        let present = read_certificates(&self.dir_of(node).join(CERTIFICATE));
        let (present, request) = (present.unwrap_or_default(), fs::read_to_string(&slot.request));
        let asked = request.ok().and_then(|it| chains::hosts_requested_by(&it)).unwrap_or_default();
        let is_lost = |it: &&String| {
            !is_local(it) && chains::is_good_for(&present, it) && !chains::is_good_for(chain, it)
        };
        asked.iter().find(is_lost).map_or(Ok(()), |name| {
            Err(format!(
                "it lacks {name}, by which clients may know node {node}. Have {} signed with all its \
                 names, or first run `pawl certificate --drop-name {name}`",
                slot.request.display()
            ))
        })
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
        if slot.set.company.is_some() {
            files::write(&slot.request, &certificates::request(slot.key, hosts)?, Public)?;
            return Ok(slot.request.clone());
        }
        let key = SubjectKey::of(slot.key).unwrap_or_default();
        let text = slot.set.issuer(self.keys.cluster)?.issue(
            self.manifest.machine_of(node),
            &key,
            hosts,
        )?;
        self.replace_certificate(&slot.certificate, &text).map(|()| slot.certificate.clone())
    }

    pub(crate) fn has_issued(&self, set: &KeySet, chain: &[CertificateDer]) -> bool {
        self.authorities_of(set).is_ok_and(|it| chains::leads_to(chain, &it))
    }

    fn is_certified(&self, node: NodeId, slot: &Slot) -> bool {
        read_certificates(&slot.certificate).is_ok_and(|chain| {
            is_for(&chain[0], slot.key)
                && self.verify(node, slot.set, &chain).is_ok()
                && self.check_names(node, slot, &chain).is_ok()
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

    fn authorities_of(&self, set: &KeySet) -> Result<Vec<CertificateDer<'static>>, Error> {
        parse_certificates(&self.dir, &self.root_of(set, &[])?)
    }

    fn root_of(&self, set: &KeySet, retired: &[NodeId]) -> Result<String, Error> {
        set.company.clone().map_or_else(|| set.issuer(self.keys.cluster)?.root(retired), Ok)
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

fn digest(certificate: &CertificateDer) -> String {
    blake3::hash(certificate).to_hex()[..32].into()
}

pub(crate) fn is_for(certificate: &CertificateDer, key: &PrivateKey) -> bool {
    let parsed = rustls::server::ParsedCertificate::try_from(certificate).ok();
    let own = key.for_tls().ok().and_then(|key| Some(key.public_key()?.to_vec()));
    parsed.zip(own).is_some_and(|(parsed, own)| *parsed.subject_public_key_info() == *own)
}

fn to_pem(certificates: &[CertificateDer]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let blocks = certificates.iter().map(|it| pem::Pem::new("CERTIFICATE", it.to_vec()));
    blocks.map(|block| pem::encode_config(&block, config)).collect()
}
