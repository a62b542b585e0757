//! What a command does about manifests that rival the one in force: those of a history that a restore has left
//! behind, and those that a colleague's has outranked.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, ensure};
use pawl_core::NodeId;
use pawl_operator_core::date_of;
use pawl_trust::Roster;
use pawl_wire::introduction;

use super::Fleet;
use crate::caller::Greeting;
use crate::output::eprintln;
use crate::{turn, words};

const IN_DISPUTE: &str = "it is ahead of this folder, but so is a node of another history, and a restore has left \
     one of them behind. Use a copy of the folder that made the last restore, or stop the nodes that were not restored";

impl Fleet {
    /// Fails if so many nodes are of another history that no shard could do without them.
    pub(super) fn refuse_if_left_behind(&self) -> anyhow::Result<()> {
        let apart = BTreeSet::from_iter(self.nodes_apart().map(|it| it.0));
        let mut shards = self.survey.roster.manifest.memberships().iter();
        ensure!(
            shards.any(|it| it.is_read_quorum(|node| !apart.contains(&node))),
            "a restore has left behind either this folder or {}, which are of ANOTHER HISTORY. Nothing was changed.\n  \
             Use a copy of the folder that made the last restore. If this is one, put back the nodes' folders \
             that go with it.",
            words::list("node", apart),
        );
        Ok(())
    }

    /// For a restore. Such a node would never take its manifest, and could go on serving what the restore gives up.
    pub fn refuse_if_any_runs_apart(&self) -> anyhow::Result<()> {
        let apart = self.nodes_apart().map(|it| it.0).chain(self.survey.with_other_keys());
        let apart = BTreeSet::from_iter(apart);
        ensure!(
            apart.is_empty(),
            "no shard was opened, since another history or other keys are in use at {}, where clients could go on \
             reading and writing after a restore.\n  Turn off every node that has not been restored, including any \
             that were added after the backup, and run this again.",
            words::list("node", apart)
        );
        Ok(())
    }

    /// Gives the histories of the nodes that are apart, and dates this command's numbers above theirs. It leaves out
    /// any whose disks have later epochs, which the ledgers would take for their own.
    pub fn outrank_nodes_apart(&mut self) -> Vec<u64> {
        let last_epoch = self.folder().manifest.lineage().last_epoch;
        let apart = self.nodes_apart().map(|(_, it)| (it.outlook.lineage.clone(), it.list.clone()));
        let apart = Vec::from_iter(apart.filter(|it| it.0.last_epoch <= last_epoch));
        for (lineage, list) in &apart {
            self.advance_date_to(date_of(lineage.serial.max(list.serial)) + turn::DATE_MARGIN);
        }
        apart.into_iter().flat_map(|it| [it.0.history, it.1.history]).collect()
    }

    fn nodes_apart(&self) -> impl Iterator<Item = (NodeId, &Greeting)> {
        let all = self.greetings.iter().map(|(&node, it)| (node, it));
        all.filter(|&(node, it)| {
            self.survey.status(node).is_err() && self.credential.is_apart_from(it)
        })
    }

    /// A folder from before two histories could follow either. Only the operator knows which, so it follows neither.
    pub(super) fn shun_disputed(&mut self) {
        let own = self.credential.roster.manifest.lineage();
        let lineages = self.greetings.iter().map(|(&node, it)| (node, &it.outlook.lineage));
        let ahead = Vec::from_iter(lineages.filter(|it| it.1.follows(&own)));
        let Some(&(_, highest)) = ahead.iter().max_by_key(|it| it.1.serial) else { return };
        if ahead.iter().any(|it| it.1.is_apart_from(highest)) {
            for (node, _) in ahead {
                self.manifests.remove(&node);
                self.access_lists.remove(&node);
                self.survey.disregard(node, IN_DISPUTE);
            }
        }
    }

    /// A command may have saved the folder's manifest and died. A colleague's then outranks it only if some node
    /// remembered its date. No shard has relied on it while a read quorum of that shard serves under the other.
    pub(super) fn withdraw_unsent_manifest(&mut self) -> anyhow::Result<()> {
        let (folder, own) = (self.folder(), &self.folder().manifest);
        let highest = self.survey.present().max_by_key(|it| it.1.manifest_serial);
        let Some((node, _)) = highest.filter(|(node, status)| {
            let history = self.greetings.get(node).map(|it| it.outlook.lineage.history);
            history.is_some_and(|it| own.passes_over(status.manifest_serial, it))
        }) else {
            return Ok(());
        };
        let theirs = introduction::fetch(folder, node).ok().flatten();
        let theirs = theirs
            .with_context(|| format!("node {node} did not give its manifest: run this again"))?;
        // A rotation's steps are also in the folder's keys, and cannot be taken back.
        let Some(theirs) =
            folder.under(theirs)?.filter(|it| it.manifest.spare_keys == own.spare_keys)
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

    /// With the addresses that the nodes know of and its manifest lacks, if there are any.
    pub(super) fn relocated_roster(&self) -> Option<Roster> {
        self.greetings.values().map(|it| &it.outlook).fold(None, |later: Option<Roster>, it| {
            let roster = later.as_ref().unwrap_or(&self.credential.roster);
            roster.with_relocations(it.lineage.history, &it.relocations).or(later)
        })
    }

    /// The nodes keep those addresses only in memory.
    pub(super) fn sign_outranked_relocations(&mut self) -> anyhow::Result<()> {
        let may_sign = self.credential.hands_out
            && self.survey.shards_out_of_sight().is_empty()
            && !self.survey.may_be_partitioned();
        let Some(roster) = self.relocated_roster().filter(|_| may_sign) else { return Ok(()) };
        for (&machine, (_, addresses)) in &roster.outranked_relocations().0 {
            let (node, host) = (roster.manifest.node_of(machine), &addresses.client.host);
            self.sign_unconfirmed(|folder| folder.relocate(node, host))?;
            eprintln!("The manifest lacked the move of node {node} to {host}, and now has it.");
        }
        self.poll_afresh();
        Ok(())
    }
}
