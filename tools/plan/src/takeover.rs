//! Makes an old copy of the operator's folder the newest, on the operator's word that the newest is lost.

use pawl_trust::Error;

use crate::operator_keys::OperatorKeys;
use crate::staleness::{KeyReports, shown_chain};
use crate::{Certifier, OperatorFolder};

impl OperatorFolder {
    /// The lost copy may have ended the rotation under another authority. This folder's `ca.pem` would then
    /// cut off every client, and no node knows the right root.
    pub fn check_takeover(&self, certifier: &Certifier, reports: &KeyReports) -> Result<(), Error> {
        let is_named = !matches!(certifier, Certifier::AsBefore);
        let mut keys = OperatorKeys::load(&self.dir)?;
        let Some(next) = keys.next.as_mut().map(|it| &mut it.keys) else {
            let reason = "no rotation is under way in this copy, so give no authority";
            return if is_named { Err(Error::Request(reason.into())) } else { Ok(()) };
        };
        next.company = certifier.company(next.company.take());
        let ended = reports.values().filter(|it| self.has_ended_rotation(it));
        let chains = ended.map(shown_chain).filter(|it| !it.is_empty());
        let (ours, others): (Vec<_>, Vec<_>) = chains.partition(|it| self.has_issued(next, it));
        // A node that has only some of its last files may show the certificate of an authority that was given up.
        if others.is_empty() || (is_named && !ours.is_empty()) {
            return Ok(());
        }
        let reason = "the rotation has ended under another authority: name that one with \
                      --authority FILE, or --cluster-authority. Nothing was changed";
        Err(Error::Request(reason.into()))
    }

    /// Takes the nodes' certificates, and drops the keys that they have dropped. It needs only the nodes that
    /// run and the folders that are here, since a backup is often brought out just because a machine has died.
    pub fn take_over(&self, certifier: &Certifier, reports: &KeyReports) -> Result<(), Error> {
        self.check_takeover(certifier, reports)?;
        if self.rotation().is_some() {
            self.save_next_keys(certifier)?;
        }
        let folder = OperatorFolder::open(&self.dir)?;
        let turn = folder.take_turn()?;
        for (&node, report) in reports {
            if folder.lacks_certificate(node, report) {
                folder.adopt_certificate(node, &shown_chain(report))?;
            }
        }
        drop(turn);
        folder.fill_gaps(reports)?;
        folder.add_next_keys()?;
        let has_ended = |node| reports.get(&node).is_some_and(|it| folder.has_ended_rotation(it));
        if reports.keys().copied().any(has_ended) {
            let uncertified = folder.uncertified_nodes();
            folder.drop_old_keys_of(|node| has_ended(node) || !uncertified.contains(&node))?;
        }
        // No node drops them until every disk has been sealed afresh.
        if reports.iter().any(|(&node, report)| folder.has_dropped_disk_key(node, report)) {
            folder.forget_disk_keys()?;
        }
        Ok(())
    }
}
