//! Tells from a node's report whether this copy of the operator's folder has missed a change of keys. A copy
//! catches up on the manifest and the users, but on no key or certificate.

use std::collections::BTreeMap;

use pawl_core::NodeId;
use pawl_trust::tls::read_certificates;
use pawl_trust::{Error, KeyReport};
use rustls::pki_types::CertificateDer;

use crate::certificates::SubjectKey;
use crate::folder::{CERTIFICATE, NEXT_CERTIFICATE, node_dir};
use crate::{OperatorFolder, chains};

/// What another copy has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missed {
    BeginningOfRotation,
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
        let has_ended = |it: &KeyReport| Some(it.operator) == self.authority.next_operator;
        let all_have_ended =
            self.manifest.active_node_ids().all(|node| reports.get(&node).is_some_and(has_ended));
        let shows = |node, report: &KeyReport| match missed {
            Missed::BeginningOfRotation => {
                self.authority.trusted().trusts(report.operator)
                    && report.next_operator.is_some_and(|it| !self.authority.trusted().trusts(it))
            }
            Missed::EndOfRotation => {
                has_ended(report)
                    && (all_have_ended || self.enclave_of(node).is_ok_and(|it| it.next.is_some()))
            }
            Missed::ForgottenDiskKeys => self.enclave_of(node).is_ok_and(|enclave| {
                enclave.former_sealing_keys.iter().any(|key| !report.has_disk_key(&key.0))
            }),
            Missed::NewCertificate => self.has_older_certificate(node, &shown_chain(report)),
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
            if let Some(key) = shown_chain(report).first().and_then(SubjectKey::certified_by) {
                self.remember_certified_key(node, key)?;
            }
        }
        Ok(())
    }

    fn has_older_certificate(&self, node: NodeId, shown: &[CertificateDer]) -> bool {
        let key_of = |chain: &[CertificateDer]| chain.first().and_then(SubjectKey::certified_by);
        let dir = node_dir(&self.dir, node);
        let here = [CERTIFICATE, NEXT_CERTIFICATE].map(|it| read_certificates(&dir.join(it)));
        let here = here.into_iter().flatten().find(|it| key_of(it) == key_of(shown));
        here.is_some_and(|here| !chains::supersedes(&here, shown))
    }
}

fn shown_chain(report: &KeyReport) -> Vec<CertificateDer<'_>> {
    report.certificates.iter().map(|it| it.as_slice().into()).collect()
}
