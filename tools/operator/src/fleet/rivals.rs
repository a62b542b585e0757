//! What a command does about manifests that rival the one in force: those of a history that a restore has left
//! behind, and those that a colleague's has outranked.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, ensure};
use pawl_core::{NodeId, Report};
use pawl_trust::Roster;
use pawl_wire::{Status, introduction};

use super::Fleet;
use crate::caller::LEFT_BEHIND;
use crate::ledgers::old_folder_advice;
use crate::output::eprintln;
use crate::words;

/// What the operator has said of nodes whose history is not this folder's.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Forks {
    Undecided,
    /// This folder's manifest may replace theirs.
    Replace,
    /// The same, and theirs may replace this folder's.
    HighestWins,
}

impl Fleet {
    /// A restore gives its manifest to a write quorum of every shard. So unless their disks have been put back
    /// since, a folder that it left behind finds no read quorum of its own history, and no write quorum without a fork.
    pub(super) fn may_replace_forks(&self) -> bool {
        let forked = self.lower_forks();
        let (own, survey) = (self.survey.roster.manifest.history, &self.survey);
        let is_ours = |it| {
            survey.status(it).is_ok()
                && self.outlooks.get(&it).is_some_and(|it| it.lineage.history == own)
        };
        let shards = || survey.roster.manifest.memberships().iter();
        self.forks != Forks::Undecided
            || (shards().all(|it| !it.is_read_quorum(|node| forked.contains(&node)))
                && shards().all(|it| it.is_read_quorum(is_ours)))
            || self.has_a_write_quorum(|it| self.survey.status(it).is_ok() && !forked.contains(&it))
    }

    /// Fails if no such quorum can turn up.
    pub(super) fn refuse_if_left_behind(&self) -> anyhow::Result<()> {
        let (forked, dir) = (self.lower_forks(), &self.folder().dir);
        ensure!(
            self.credential.replaces_forks || self.has_a_write_quorum(|it| !forked.contains(&it)),
            "a restore has left behind either this folder or {}, which are of ANOTHER HISTORY. Nothing was changed.\n  \
             Use a copy of the folder that made the last restore. If this is one, run `{}` to stay \
             with the restore, or add --other-history=keep --redo instead if that was a mistake. For a planned stop, run `{}`.",
            words::list("node", forked),
            words::command("salvage --other-history=drop", dir),
            words::command("resume --accept-old-folder", dir),
        );
        Ok(())
    }

    /// A command may have saved the folder's manifest and died. A colleague's then outranks it only if some node
    /// remembered its date. No shard has relied on it while a read quorum of that shard serves under the other.
    pub(super) fn withdraw_unsent_manifest(&mut self) -> anyhow::Result<()> {
        let (folder, own) = (self.folder(), &self.folder().manifest);
        let highest = self.survey.present().max_by_key(|it| it.1.manifest_serial);
        let Some((node, _)) = highest.filter(|(node, status)| {
            let outlook = self.outlooks.get(node);
            outlook.is_some_and(|it| own.passes_over(status.manifest_serial, it.lineage))
        }) else {
            return Ok(());
        };
        let theirs = introduction::fetch(folder, node).ok().flatten();
        let theirs = theirs
            .with_context(|| format!("node {node} did not give its manifest: run this again"))?;
        // A rotation's steps are also in the folder's keys, and cannot be taken back.
        let Some(theirs) =
            folder.under(theirs).filter(|it| it.manifest.spare_keys == own.spare_keys)
        else {
            return Ok(());
        };
        let mut survey = self.survey.clone();
        survey.follow(&Arc::new(theirs.clone()));
        let lacks_nothing =
            |it| theirs.manifest.membership(it).number() >= own.membership(it).number();
        if own.shard_ids().any(|it| survey.has_witnesses(it))
            && own.shard_ids().all(|it| lacks_nothing(it) || survey.has_witnesses(it))
            && !self.follow_manifest_of_nodes(folder.withdraw_manifest_for(theirs)?)?
        {
            self.poll_afresh();
        }
        Ok(())
    }

    /// The nodes that answer, and have a lower manifest from which this folder's forks.
    fn lower_forks(&self) -> BTreeSet<NodeId> {
        let own = &self.survey.roster.manifest;
        let lower = self.survey.present().filter(|it| it.1.manifest_serial < own.serial);
        let forks =
            |node: &NodeId| self.outlooks.get(node).is_some_and(|it| own.forks_from(it.lineage));
        lower.map(|it| it.0).filter(forks).collect()
    }

    fn has_a_write_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.survey.roster.manifest.memberships().iter().any(|it| it.is_write_quorum(&counts))
    }

    /// A node counts as absent, and its offers are not taken up, while its peers would refuse its manifest.
    pub(super) fn shun_forks(&mut self) -> BTreeSet<NodeId> {
        let present = self.survey.present().filter_map(|it| self.outlooks.get(&it.0));
        let serving =
            BTreeSet::from_iter(present.filter(|it| it.sees_all_serve).map(|it| it.lineage));
        let forks = self
            .manifests
            .iter()
            .filter(|(_, it)| serving.iter().any(|&of| it.claims_to_fork_from(of)));
        let has_lost_list = |(node, status): &(NodeId, &Status)| {
            let outlook = self.outlooks.get(node).filter(|_| self.survey.lacks_manifest(*node));
            outlook.is_some_and(|it| self.credential.has_left_behind(status.access_serial, it))
        };
        let with_lost_lists = self.survey.present().filter(has_lost_list).map(|it| it.0);
        let forks = BTreeSet::from_iter(forks.map(|it| *it.0).chain(with_lost_lists));
        for node in &forks {
            self.access_lists.remove(node);
            self.survey.disregard(*node, LEFT_BEHIND);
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
            idle.is_empty() || self.forks == Forks::HighestWins,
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
