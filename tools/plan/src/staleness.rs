//! Tells from a node's report whether this copy of the operator's folder has missed a change of keys. A copy
//! catches up on the manifest and the users, but on no key or certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use pawl_core::NodeId;
use pawl_trust::tls::read_certificates;
use pawl_trust::{Error, KeyReport};
use rustls::pki_types::CertificateDer;

use crate::certificates::SubjectKey;
use crate::folder::{CERTIFICATE, NEXT_CERTIFICATE, node_dir};
use crate::operator_keys::{KeySet, NextSet, OperatorKeys};
use crate::{Certifier, OperatorFolder, chains};

/// What another copy has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missed {
    BeginningOfRotation,
    /// In the middle of this copy's rotation, which it has then ended.
    ChangeOfAuthority,
    EndOfRotation,
    ForgottenDiskKeys,
    NewCertificate,
}

impl OperatorFolder {
    /// The nodes whose reports show that this copy has missed that.
    pub fn witnesses_of(
        &self,
        missed: Missed,
        reports: &BTreeMap<NodeId, KeyReport>,
    ) -> Vec<NodeId> {
        let has_ended = |it: &KeyReport| self.has_ended_rotation(it);
        let has_other_authority = |report: &KeyReport| {
            self.keys.next.as_ref().is_some_and(|it| self.has_ended_without(&it.keys, report))
        };
        let all = |test: &dyn Fn(&KeyReport) -> bool| {
            self.manifest.active_node_ids().all(|node| reports.get(&node).is_some_and(test))
        };
        let (all_have_ended, all_have_other_authority) =
            (all(&has_ended), all(&has_other_authority));
        let shows = |node, report: &KeyReport| match missed {
            Missed::BeginningOfRotation => {
                self.authority.trusted().trusts(report.operator)
                    && report.next_operator.is_some_and(|it| !self.authority.trusted().trusts(it))
            }
            Missed::ChangeOfAuthority => {
                // Another copy's --finish succeeds only once every node shows its authority.
                all_have_other_authority
                    || (has_other_authority(report)
                        && !self.has_undelivered_certificate(node, report))
            }
            Missed::EndOfRotation => {
                has_ended(report)
                    && (all_have_ended || self.enclave_of(node).is_ok_and(|it| it.next.is_some()))
            }
            Missed::ForgottenDiskKeys => self.enclave_of(node).is_ok_and(|enclave| {
                enclave.former_sealing_keys.iter().any(|key| !report.has_disk_key(&key.0))
            }),
            Missed::NewCertificate => self.has_older_certificate(node, report),
        };
        reports
            .iter()
            .filter(|(node, it)| !self.manifest.is_retired(**node) && shows(**node, it))
            .map(|(node, _)| *node)
            .collect()
    }

    /// Records the keys that nodes show to clients, where another copy made them.
    pub fn learn_client_keys(&self, reports: &BTreeMap<NodeId, KeyReport>) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        for (&node, report) in reports {
            if let Some(key) = key_of(&shown_chain(report)) {
                self.remember_certified_key(node, key)?;
            }
        }
        Ok(())
    }

    /// Catches up on a [`Missed::ChangeOfAuthority`], if the nodes' certificates are from this one.
    pub fn learn_authority(
        &self,
        certifier: Certifier,
        reports: &BTreeMap<NodeId, KeyReport>,
    ) -> Result<(), Error> {
        let (turn, mut keys) = (self.take_turn()?, OperatorKeys::load(&self.dir)?);
        let Some(NextSet { keys: next, .. }) = &mut keys.next else { return Ok(()) };
        next.company = certifier.company(next.company.take());
        if reports.values().any(|it| self.has_ended_without(next, it)) {
            let reason = "another copy has finished this rotation, and the nodes' certificates are \
                 not from that authority. No key was changed";
            return Err(Error::Request(reason.into()));
        }
        keys.save(&self.dir)?;
        drop(turn);
        self.begin_rotation(Certifier::AsBefore)
    }

    /// Adds the [missed hosts](Self::missed_hosts) to this copy's requests, and returns those files. Once
    /// the node's certificate has been copied here, nothing shows that a renewal would lose a name.
    pub fn learn_hosts(
        &self,
        reports: &BTreeMap<NodeId, KeyReport>,
    ) -> Result<Vec<PathBuf>, Error> {
        let (_turn, mut written) = (self.take_turn()?, Vec::new());
        for (&node, report) in reports {
            let shown = shown_chain(report);
            // With equal dates, this copy may have taken the names off.
            let is_older = |here: Vec<_>| chains::start_of(&here) < chains::start_of(&shown);
            if self.own_copy_of(node, &shown).is_some_and(is_older)
                && let Ok(enclave) = self.enclave_of(node)
            {
                written.extend(self.request_too(&enclave, &self.missed_hosts(node, report))?);
            }
        }
        Ok(written)
    }

    /// The hosts that another copy may have added to the certificate that the node shows. If this copy's
    /// is the later, it has taken them off.
    pub fn missed_hosts(&self, node: NodeId, report: &KeyReport) -> BTreeSet<String> {
        let shown = shown_chain(report);
        let here = self.own_copy_of(node, &shown);
        let here = here.filter(|it| chains::start_of(it) <= chains::start_of(&shown));
        here.map(|here| &chains::hosts_of(&shown) - &chains::hosts_of(&here)).unwrap_or_default()
    }

    /// Whether clients will accept the node's certificate once they trust only this folder's newest authority.
    pub fn shows_newest_authority(&self, report: &KeyReport) -> bool {
        let shown = shown_chain(report);
        shown.is_empty() || self.keys.sets().last().is_some_and(|it| self.has_issued(it, &shown))
    }

    fn has_ended_rotation(&self, report: &KeyReport) -> bool {
        Some(report.operator) == self.authority.next_operator
    }

    /// Whether the node has ended this copy's rotation with a certificate that is not from that set's authority.
    fn has_ended_without(&self, next: &KeySet, report: &KeyReport) -> bool {
        let shown = shown_chain(report);
        self.has_ended_rotation(report) && !shown.is_empty() && !self.has_issued(next, &shown)
    }

    fn has_issued(&self, set: &KeySet, chain: &[CertificateDer]) -> bool {
        self.authorities_of(set).is_ok_and(|it| chains::leads_to(chain, &it))
    }

    /// Whether it is from an authority that this folder has for the node's keys, present or next.
    fn is_trusted(&self, chain: &[CertificateDer], of: &KeyReport) -> bool {
        let mut sets = self.keys.sets().skip(self.has_ended_rotation(of).into());
        sets.any(|set| self.has_issued(set, chain))
    }

    /// Whether the last files that this copy wrote for the node would mend the certificate that it shows. A node
    /// that gets only some of them may show the `next-certificate.pem` of an authority that was given up.
    fn has_undelivered_certificate(&self, node: NodeId, report: &KeyReport) -> bool {
        read_certificates(&node_dir(&self.dir, node).join(CERTIFICATE)).is_ok_and(|here| {
            key_of(&here) == key_of(&shown_chain(report)) && self.is_trusted(&here, report)
        })
    }

    fn has_older_certificate(&self, node: NodeId, report: &KeyReport) -> bool {
        let shown = shown_chain(report);
        self.own_copy_of(node, &shown).is_some_and(|here| {
            match (self.is_trusted(&here, report), self.is_trusted(&shown, report)) {
                // One from an authority that was given up is older, whatever its dates.
                (false, true) => true,
                (true, false) => false,
                _ => !chains::supersedes(&here, &shown),
            }
        })
    }

    /// This folder's certificate for the key that is shown.
    fn own_copy_of(
        &self,
        node: NodeId,
        shown: &[CertificateDer],
    ) -> Option<Vec<CertificateDer<'static>>> {
        let dir = node_dir(&self.dir, node);
        let here = [CERTIFICATE, NEXT_CERTIFICATE].map(|it| read_certificates(&dir.join(it)));
        here.into_iter().flatten().find(|it| key_of(it) == key_of(shown))
    }
}

fn key_of(chain: &[CertificateDer]) -> Option<SubjectKey> {
    chain.first().and_then(SubjectKey::certified_by)
}

fn shown_chain(report: &KeyReport) -> Vec<CertificateDer<'_>> {
    report.certificates.iter().map(|it| it.as_slice().into()).collect()
}
