//! What a command does about manifests that rival the one in force: those of a history that a restore has left
//! behind, and those that a colleague's has outranked.

use std::collections::BTreeSet;

use anyhow::ensure;
use pawl_core::{NodeId, Report};
use pawl_trust::Roster;

use super::Fleet;
use crate::ledgers::old_folder_advice;
use crate::output::eprintln;
use crate::survey::Contact;
use crate::words;

const LEFT_BEHIND: &str = "it runs, but in a history that a restore has left behind. Stop it, delete its state \
     folder, and install it afresh from the restored operator's folder";

impl Fleet {
    /// A node counts as absent, and its offers are not taken up, while its peers would refuse its manifest.
    pub(super) fn shun_forks(&mut self) -> BTreeSet<NodeId> {
        let present = self.survey.present().filter_map(|it| self.outlooks.get(&it.0));
        let serving =
            BTreeSet::from_iter(present.filter(|it| it.sees_all_serve).map(|it| it.lineage));
        let forks = self
            .manifests
            .iter()
            .filter(|(_, it)| serving.iter().any(|&of| it.claims_to_fork_from(of)));
        let forks = BTreeSet::from_iter(forks.map(|it| *it.0));
        for node in &forks {
            self.access_lists.remove(node);
            self.survey.record(*node, Contact::Failed(LEFT_BEHIND.to_owned()));
        }
        forks
    }

    /// If nobody serves under a fork, only the operator knows whether it or this folder was left behind.
    pub(super) fn refuse_idle_forks(&self, shunned: &BTreeSet<NodeId>) -> anyhow::Result<()> {
        let history = |node| self.outlooks.get(&node).map(|it| it.lineage.history);
        let serves = |it: &Report| it.standing.serving_epoch().is_some();
        let serving = self.survey.present().filter(|it| it.1.reports.iter().any(serves));
        let serving = BTreeSet::from_iter(serving.map(|it| history(it.0)));
        let own = &self.folder().manifest;
        let idle = self.manifests.iter().filter(|(node, it)| {
            !(shunned.contains(node) || serving.contains(&history(**node)))
                && it.claimed_serial() > own.serial
                && it.claims_to_fork_from(own.lineage())
        });
        let idle = Vec::from_iter(idle.map(|it| *it.0));
        ensure!(
            idle.is_empty() || self.accepts_old_folder,
            "{} is an old copy of the operator's folder, unless a restore has left {nodes} behind.\n  {}\n  \
             If this folder made the last restore, stop {nodes} instead, and run this again.",
            self.folder().dir.display(),
            old_folder_advice(&self.survey),
            nodes = words::list("node", idle),
        );
        Ok(())
    }

    /// With the addresses that the nodes know of and its manifest lacks, if there are any.
    pub(super) fn relocated_roster(&self) -> Option<Roster> {
        self.outlooks.values().fold(None, |later: Option<Roster>, it| {
            let roster = later.as_ref().unwrap_or(&self.credential.roster);
            roster.with_relocations(it.lineage.history, &it.relocations).or(later)
        })
    }

    /// The nodes keep those addresses only in memory.
    pub(super) fn sign_outranked_relocations(&mut self) -> anyhow::Result<()> {
        let may_sign = self.credential.hands_out && self.survey.shards_out_of_sight().is_empty();
        let Some(roster) = self.relocated_roster().filter(|_| may_sign) else { return Ok(()) };
        for (&node, (_, addresses)) in &roster.outranked_relocations().0 {
            let host = &addresses.client.host;
            self.sign_unconfirmed(|folder| folder.relocate(node, host))?;
            eprintln!("The manifest lacked the move of node {node} to {host}, and now has it.");
        }
        self.poll_afresh();
        Ok(())
    }
}
