//! Proof that the host can no longer undo a change to the list of users or to the manifest.
//!
//! A node can say that it has the change, restart without it, and recover from peers that were
//! never told. So one survey proves nothing, even of every node. It takes an instant at which a
//! write quorum of every shard had the change, and this is the confirm round that shows one.
//! `docs/protocol/keys.md` has the argument.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pawl_core::{NodeId, ShardId};
use pawl_operator_core::{Confirmations, Ledger};
use pawl_plan::OperatorFolder;
use pawl_wire::Status;

use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::survey::Survey;
use crate::words;

/// For each of the two rounds.
const PATIENCE: Duration = Duration::from_micros(pawl_core::HEALING / 2);

pub(crate) struct Confirmation {
    /// The shards on which the change may still be undone.
    pub unconfirmed_shards: Vec<ShardId>,
    pub unconfirmed_nodes: Vec<NodeId>,
}

/// Fails unless the host can no longer undo the folder's manifest. The error begins with `risk`,
/// which says what is possible until then. Returns the nodes that did not confirm it.
pub(crate) fn confirm_manifest(folder: &OperatorFolder, risk: &str) -> anyhow::Result<Vec<NodeId>> {
    let Confirmation { unconfirmed_shards, unconfirmed_nodes } =
        confirm(folder, |status| status.manifest_serial >= folder.manifest.serial)
            .with_context(|| format!("{risk}. Mend what follows, and run this again"))?;
    ensure!(
        unconfirmed_shards.is_empty(),
        "{risk}: no write quorum of {} confirmed the change.\n  \
         {}, and run this again until it succeeds.",
        words::list("shard", unconfirmed_shards),
        remedy(folder, &unconfirmed_nodes)
    );
    Ok(unconfirmed_nodes)
}

/// For a change that some shard has not confirmed. If every node has, they wait to be admitted.
pub(crate) fn remedy(folder: &OperatorFolder, unconfirmed_nodes: &[NodeId]) -> String {
    match unconfirmed_nodes {
        [] => format!("Do what `{}` says", words::command("status", &folder.dir)),
        nodes => format!("Start or reconnect {}", words::list("node", nodes.iter().copied())),
    }
}

/// Sends the folder's list and manifest to the nodes, and finds those that had the change at one
/// instant.
pub(crate) fn confirm(
    folder: &OperatorFolder,
    has_change: impl Fn(&Status) -> bool,
) -> anyhow::Result<Confirmation> {
    let process_with_change = |survey: &Survey, node| {
        let status = survey.status(node).ok()?;
        has_change(status).then_some(status.incarnation)
    };
    let first = round(folder, |survey, node| process_with_change(survey, node).is_some())?.survey;
    let has_kept_change = |second: &Survey, node| {
        let process = process_with_change(&first, node);
        process.is_some() && process_with_change(second, node) == process
    };
    let mut fleet = round(folder, has_kept_change)?;
    let second = fleet.survey.clone();

    let is_confirmed = |node| has_kept_change(&second, node);
    let unconfirmed_shards = unconfirmed_shards(&second, &Ledgers::read(folder)?, is_confirmed);
    if unconfirmed_shards.is_empty() {
        await_disks(&mut fleet, &has_change)?;
    }
    Ok(Confirmation {
        unconfirmed_shards,
        unconfirmed_nodes: folder
            .manifest
            .active_node_ids()
            .filter(|&node| !is_confirmed(node))
            .collect(),
    })
}

/// The change must also be on as many disks as a write is. Otherwise a power cut, and a salvage from another copy
/// of the operator's folder, would undo it.
fn await_disks(fleet: &mut Fleet, has_change: impl Fn(&Status) -> bool) -> anyhow::Result<()> {
    let is_saved = |survey: &Survey, shard| {
        let membership = survey.membership(shard);
        membership.is_write_quorum(|node| {
            let status = survey.status(node).ok().filter(|it| has_change(it));
            status.is_some_and(|it| it.has_saved_both) || membership.is_notary(node)
        })
    };
    let are_all_saved =
        |it: &Survey| it.roster.manifest.shard_ids().all(|shard| is_saved(it, shard));
    if fleet.wait_until(2 * PATIENCE, are_all_saved) {
        return Ok(());
    }
    let survey = &fleet.survey;
    let unsaved = survey.present().filter(|(_, it)| !it.has_saved_both).map(|(node, _)| node);
    bail!(
        "too few disks have the change, so a power cut could undo it: free or mend those of {}",
        words::list("node", BTreeSet::from_iter(unsaved.chain(survey.absent())))
    )
}

/// Surveys until the nodes that count make a write quorum of every shard, or the time is up.
/// Each round has connections of its own, so none of its replies answers an earlier request.
fn round(
    folder: &OperatorFolder,
    counts: impl Fn(&Survey, NodeId) -> bool,
) -> anyhow::Result<Fleet> {
    let (mut fleet, ledgers) = (Fleet::connect_to_confirm(&folder.dir)?, Ledgers::read(folder)?);
    fleet.wait_until(PATIENCE, |survey| {
        unconfirmed_shards(survey, &ledgers, |node| counts(survey, node)).is_empty()
    });
    // A node that is ahead of the folder would seem to have its change.
    fleet.catch_up()?;
    ensure!(
        fleet.folder().keeps_out_all_that(folder),
        "another copy of the operator's folder has made a change without this one: run this again"
    );
    Ok(fleet)
}

fn unconfirmed_shards(
    survey: &Survey,
    ledgers: &[Ledger],
    counts: impl Fn(NodeId) -> bool,
) -> Vec<ShardId> {
    let confirmations = Confirmations {
        defence: survey.roster.manifest.defence(),
        is_at_rest: ledgers.iter().all(Ledger::is_at_rest),
        has_kept_it: &counts,
        is_checked: &|node| survey.status(node).is_ok_and(Status::is_open),
    };
    let is_confirmed = |shard: ShardId| {
        let ledger = &ledgers[usize::from(shard)];
        confirmations.cover(survey.membership(shard), ledger, &survey.reports(shard))
    };
    survey.roster.manifest.shard_ids().filter(|&shard| !is_confirmed(shard)).collect()
}
