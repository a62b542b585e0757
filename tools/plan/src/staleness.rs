//! Whether this copy of the operator's folder has missed a change of keys.
//!
//! A copy catches up on the manifest and the users, but keys and certificates are only in the copy that made
//! them. So a copy is behind if the cluster shows anything that it has never had. Nothing is ranked by date.
//!
//! Most of a rotation shows at no node until it ends: its authority, its certificates, the nodes that were added
//! meanwhile. So each of its steps first signs a random number into the manifest.

use std::collections::BTreeMap;

use pawl_core::NodeId;
use pawl_trust::{Access, Error, KeyReport, Manifest, PasswordHash, User, files};
use rustls::pki_types::CertificateDer;

use crate::OperatorFolder;
use crate::certificates::SubjectKey;
use crate::keys;
use crate::operator_keys::OperatorKeys;

/// A node is left out until it has answered.
pub type KeyReports = BTreeMap<NodeId, KeyReport>;

/// What shows a copy to be behind.
#[derive(Debug, PartialEq, Eq)]
pub enum Missed {
    /// Or it has one that a restore has undone.
    RotationStep,
    /// An earlier release began the rotation that is under way, and marked none of its steps.
    UnmarkedRotation,
    Keys(Vec<NodeId>),
    Certificates(Vec<NodeId>),
}

impl OperatorFolder {
    /// `newest` is the nodes' manifest, if that is later than this folder's. Only the certificates that are to be
    /// `handed_out` count, so that a renewal from one copy keeps no other from replacing a dead machine.
    pub fn missed(
        &self,
        newest: &Manifest,
        reports: &KeyReports,
        handed_out: &[NodeId],
    ) -> Option<Missed> {
        if self.has_missed_step(newest) {
            return Some(Missed::RotationStep);
        }
        if self.rotation().is_some() && self.keys.rotation_steps.is_empty() {
            return Some(Missed::UnmarkedRotation);
        }
        let nodes = |shows: &dyn Fn(NodeId, &KeyReport) -> bool| {
            let nodes = reports.iter().filter(|(node, report)| shows(**node, report));
            Some(Vec::from_iter(nodes.map(|it| *it.0))).filter(|it| !it.is_empty())
        };
        let is_replaced =
            |node, it: &KeyReport| handed_out.contains(&node) && self.lacks_certificate(node, it);
        let keys = nodes(&|node, it| self.has_missed_keys(node, it)).map(Missed::Keys);
        keys.or_else(|| nodes(&is_replaced).map(Missed::Certificates))
    }

    /// Leaves every other copy behind, even one that was made a moment ago. The number is saved before it is
    /// signed, so that a crash cannot leave this copy behind too.
    pub fn claim_rotation(&self) -> Result<(), Error> {
        let step = u64::from_le_bytes(keys::random()).max(1);
        let save = |steps| {
            let (_turn, keys) = (self.take_turn()?, OperatorKeys::load(&self.dir)?);
            OperatorKeys { rotation_steps: steps, ..keys }.save(&self.dir)
        };
        save(vec![self.manifest.rotation_step, step])?;
        let mark = |manifest: &mut Manifest| {
            manifest.rotation_step = step;
            Ok(())
        };
        self.change_manifest(mark)?;
        // A restore may bring the earlier number back. This copy would then have keys that the cluster has lost.
        save(vec![step])
    }

    /// Records the keys and certificates that nodes show to clients, where this folder has none.
    pub fn fill_gaps(&self, reports: &KeyReports) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        for (&node, report) in reports {
            let shown = shown_chain(report);
            let Some(key) = shown.first().and_then(SubjectKey::certified_by) else { continue };
            if self.certificate_for(node, &key).is_none() {
                self.adopt_certificate(node, &shown)?;
            }
            self.remember_certified_key(node, key)?;
        }
        Ok(())
    }

    /// Whether the node has begun or ended a rotation, or dropped a disk key, and this copy has not.
    pub fn has_missed_keys(&self, node: NodeId, report: &KeyReport) -> bool {
        let trusted = self.authority.trusted();
        let has_begun = trusted.trusts(report.operator)
            && report.next_operator.is_some_and(|it| !trusted.trusts(it));
        let has_ended = self.has_ended_rotation(report)
            && self.enclave_of(node).is_ok_and(|it| it.next.is_some());
        has_begun || has_ended || self.has_dropped_disk_key(node, report)
    }

    /// Those whose passwords another copy has replaced.
    pub fn users_with_dead_password_files<'a>(&self, access: &'a Access) -> Vec<&'a str> {
        let is_dead = |user: &&User| {
            let here = files::read(&self.password_file(&user.name));
            let here = here.map(|it| PasswordHash::of(it.trim().as_bytes()));
            here.is_ok_and(|here| user.passwords().all(|it| it != here))
        };
        access.users.iter().filter(is_dead).map(|it| &*it.name).collect()
    }

    pub(crate) fn has_missed_step(&self, newest: &Manifest) -> bool {
        let newest = if newest.serial > self.manifest.serial { newest } else { &self.manifest };
        match &self.keys.rotation_steps[..] {
            [] => newest.rotation_step != 0,
            steps => !steps.contains(&newest.rotation_step),
        }
    }

    pub(crate) fn has_ended_rotation(&self, report: &KeyReport) -> bool {
        Some(report.operator) == self.authority.next_operator
    }

    pub(crate) fn has_dropped_disk_key(&self, node: NodeId, report: &KeyReport) -> bool {
        self.enclave_of(node).is_ok_and(|enclave| {
            enclave.former_sealing_keys.iter().any(|key| !report.has_disk_key(&key.0))
        })
    }

    /// Whether this folder has another certificate for the key that the node shows, and has never had the node's.
    pub fn lacks_certificate(&self, node: NodeId, report: &KeyReport) -> bool {
        let shown = shown_chain(report);
        let key = shown.first().and_then(SubjectKey::certified_by);
        let here = key.and_then(|key| self.certificate_for(node, &key));
        here.is_some_and(|here| here != shown[0] && !self.has_had(&shown[0]))
    }
}

pub(crate) fn shown_chain(report: &KeyReport) -> Vec<CertificateDer<'_>> {
    report.certificates.iter().map(|it| it.as_slice().into()).collect()
}
