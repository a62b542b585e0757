//! Tells the operator why a salvage cannot go ahead, and what to say.

use anyhow::ensure;
use pawl_core::ShardId;
use pawl_operator_core::{Brought, Notes, Objection, SalvageChoices};

use crate::brought::name_machines;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::survey::Survey;
use crate::{inquiry, words};

pub(crate) fn refuse_if_any(
    fleet: &Fleet,
    ledgers: &Ledgers,
    notes: &Notes,
    shards: &[ShardId],
    choices: SalvageChoices,
    brought: &[Brought],
) -> anyhow::Result<()> {
    let access = &fleet.folder().access;
    let (survey, ledgers) = (&fleet.survey, ledgers.shards());
    let found = inquiry::of_each_shard(fleet, shards, |shard, reports, ask| {
        choices.objections(
            &ledgers[usize::from(shard)],
            notes,
            survey.membership(shard),
            reports,
            &brought[usize::from(shard)],
            brought[usize::from(shard)].beside(ask, |it| access.is_revoked(it)),
        )
    })?;
    let objections =
        found.into_iter().flat_map(|(shard, all)| all.into_iter().map(move |it| (shard, it)));
    let groups = words::group(objections).into_iter();
    let text =
        String::from_iter(groups.map(|(it, shards)| explain(survey, choices, it, shards) + "\n"));
    ensure!(text.is_empty(), "{text}Nothing was changed.");
    Ok(())
}

fn explain(
    survey: &Survey,
    choices: SalvageChoices,
    objection: Objection,
    shards: Vec<ShardId>,
) -> String {
    let shards = words::list("shard", shards);
    match objection {
        Objection::SpoilsStop(nodes) => format!(
            "a planned stop is on record, and some copies differ from those that match it: {shards} on {}.\n  \
             `{}` uses those that match, assumes nothing, and overwrites the others.\n  \
             If the stop followed a salvage on the wrong disks, run this again with --despite-stop --redo, \
             which compares them all.",
            words::list("node", nodes),
            words::command("resume", &survey.roster.dir)
        ),
        Objection::QuorumOfAnotherHistory => format!(
            "enough copies of {shards} are of another history to be the true ones.\n  Run this again with \
             --other-history=drop to stay with the restore, or with --other-history=keep --redo if that was a mistake."
        ),
        Objection::OlderDisksHaveMore(nodes) => format!(
            "some copies are from before an earlier salvage, and have writes or deletes that the others lack: {shards} on {}.\n  \
             That salvage left those out, or their keys have been deleted since.\n  \
             If it was right, or was a restore, run this again with --no-redo, which leaves them out.\n  \
             If it was made from the wrong disks, use --redo. Higher versions then come back, and other keys that differ read LOST.",
            words::list("node", nodes)
        ),
        Objection::GatheringInDoubt(nodes) => format!(
            "some copies missed a salvage or resume, and this folder cannot tell whether that was finished: {shards} on {}.\n  \
             If it was made from the right disks, run this again with --no-redo, which keeps what it chose.\n  \
             If not, use --redo, which compares them key by key.",
            words::list("node", nodes)
        ),
        Objection::RedoUndoesRestore(nodes) => format!(
            "some copies are from before a salvage with --accept-old-folder or an old folder, and have what it left out: {shards} on {}.\n  \
             If that was a restore, add --other-history=drop, which redoes only the salvages since.\n  \
             If it was a mistake too, add --other-history=keep.",
            words::list("node", nodes)
        ),
        Objection::RedoUndoesEarlierSalvage(ballot, nodes) => format!(
            "some copies have what {} left out, and that was not the last: {shards} on {}.\n  \
             If it was a mistake, add --since {ballot}, which redoes it and every later one.\n  \
             If it was right, or was a restore, name the first that was wrong. --since {} redoes only {}.",
            words::salvage(ballot),
            words::list("node", nodes),
            choices.mistakes.first(),
            words::salvage(choices.mistakes.first())
        ),
        Objection::RedoLacksDisks(ballot, nodes) => format!(
            "{} lacked the disk of {}, and so would this redo: {shards}.{}\n  \
             It may have the only copy of a write. Start the node on that disk, with all its files readable, and run this again.\n  \
             If its machine has been replaced or retired, copy that machine's folder here, and add --disk FOLDER.\n  \
             If the disk is gone or damaged, add --despite-missing-disks.",
            words::salvage(ballot),
            words::list("node", nodes.iter().copied()),
            String::from_iter(nodes.iter().filter_map(|&it| name_machines(
                &survey.roster.manifest,
                it,
                ballot
            )))
        ),
        Objection::ProvenLoss => format!(
            "too few disks of {shards} are intact, as the report shows.\n  \
             Start the nodes on the disks that they last had, and run this again. --shard salvages the \
             others meanwhile.\n  \
             If those disks are gone, or you are restoring a backup, add --accept-loss."
        ),
        Objection::UndoesRemoval => format!(
            "the disks of {shards} may be from before a reset or an erasure that this folder cannot repeat.\n  \
             Start the nodes on later disks, or use the copy of the operator's folder that made it.\n  \
             Otherwise add --revive-deleted, which brings back what it removed, and then repeat it."
        ),
    }
}
