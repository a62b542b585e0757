//! Keeps the copies of the operator's folder to one history.
//!
//! A copy that is behind learns from a cluster that serves. A copy that puts a whole cluster back into
//! service from its disks may have been restored, so it begins a history of its own. See [`pawl_core::Lineage`].

use std::time::Duration;

use anyhow::ensure;
use pawl_operator_core::{Goal, Ledger};

use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::machine::Seen;
use crate::output::{eprintln, println};
use crate::survey::Survey;
use crate::{consent, words};

const ADOPTION_TIMEOUT: Duration = Duration::from_micros(pawl_core::HEALING / 2);

pub(crate) const RESTORE: &str = "This folder and these disks are from before a command that \
     this machine has seen. To go on is a RESTORE, which loses every write since.";

/// To open the shards may be a restore, and nobody has asked for one.
#[derive(Debug, thiserror::Error)]
#[error(
    "no shard was opened. {0}\n  If this is the newest copy of the folder, or you mean to restore a backup, \
     run this again with --accept-old-folder."
)]
pub struct Unasked(&'static str);

/// Brings the ledgers up to what the nodes serve. If some shard is down, the newest copy may have
/// a stop or a reset on record that no node can tell of, so this one is refused.
pub(crate) fn catch_up(fleet: &mut Fleet, ledgers: &mut Ledgers) -> anyhow::Result<()> {
    fleet.learn_from_nodes()?;
    let (survey, manifest) = (&fleet.survey, &fleet.folder().manifest);
    if ledgers.saved().is_behind(survey) && survey.has_all_witnesses() {
        ledgers.catch_up(fleet.folder(), |shard, ledger| ledger.follow(&survey.reports(shard)))?;
        crate::command_log::note_folder_was_behind();
        eprintln!(
            "This folder's ledger was behind, and has been brought up to date from the nodes."
        );
    }
    if ledgers.saved().is_surely_old(survey) {
        ledgers.revoke_receipt()?;
    }
    ledgers.saved().refuse_if_old(survey)?;
    if survey.has_all_witnesses() && ledgers.shards().iter().all(|it| it.stopped().is_none()) {
        ledgers.take_as_newest()?;
    }
    if manifest.fits_in_a_frame() || !fleet.credential().hands_out {
        Ok(())
    } else {
        publish_epochs(fleet, ledgers)
    }
}

/// For a command that is about to open shards from their disks. If none serves, it signs the list of users
/// and the manifest again, so that a node which returns from a lost history can spread neither of its own.
/// [`confirm_if_restoring`] must come first.
pub(crate) fn begin(fleet: &mut Fleet, ledgers: &mut Ledgers) -> anyhow::Result<()> {
    let last = fleet.folder().manifest.history;
    ledgers.saved().refuse_if_old(&fleet.survey)?;
    let is_down = fleet.survey.is_down();
    if !is_down && ledgers.saved().history == last {
        return Ok(());
    }
    if is_down && ledgers.shards().iter().any(Ledger::may_be_restoring) {
        fleet.refuse_if_any_runs_apart()?;
    }
    fleet.outrank_this_machine();
    if is_down {
        draw_id(fleet, ledgers)?;
    }
    // Those may have moved, and be serving elsewhere under a manifest that this one would replace.
    let unseen = fleet.survey.shards_out_of_sight();
    if !unseen.is_empty() {
        println!(
            "Too few members of {} answer. If you are restoring from backups, start no node that has \
             a later disk until every shard serves.",
            words::list("shard", unseen)
        );
        return Ok(());
    }
    sign(fleet, ledgers, Vec::new())
}

/// The operator's order that the nodes of other histories are to give way to this folder's.
/// [`confirm_if_restoring`] must come first.
pub(crate) fn take_over(fleet: &mut Fleet, ledgers: &mut Ledgers) -> anyhow::Result<()> {
    let others = fleet.outrank_nodes_apart();
    if others.is_empty() || !fleet.survey.shards_out_of_sight().is_empty() {
        return Ok(());
    }
    ledgers.saved().refuse_if_old(&fleet.survey)?;
    fleet.outrank_this_machine();
    draw_id(fleet, ledgers)?;
    sign(fleet, ledgers, others)?;
    fleet.poll_afresh();
    println!("The nodes of another history have been handed this folder's.");
    Ok(())
}

fn draw_id(fleet: &Fleet, ledgers: &mut Ledgers) -> anyhow::Result<()> {
    ledgers.save_in(fleet.issuer().after(ledgers.saved().history), ledgers.shards().to_vec())
}

/// The ledgers' history takes the place of the manifest's, of those that this machine has seen, and of these `others`.
fn sign(fleet: &mut Fleet, ledgers: &Ledgers, others: Vec<u64>) -> anyhow::Result<()> {
    let history = ledgers.saved().history;
    // An id that was saved and not signed may be older than some that the machine has seen since.
    let seen = Seen::read(fleet.folder()).histories.into_iter().filter(|&it| it < history);
    let mut folder = fleet.dated_folder(true)?;
    folder.change_manifest(|manifest| {
        manifest.ancestors = manifest.lineage().ancestors_of_next(seen.chain(others));
        manifest.history = history;
        ledgers.publish_in(manifest);
        Ok(())
    })?;
    folder.sign_access_again()?;
    fleet.hand_out()?;
    await_manifest(fleet);
    Ok(())
}

/// A node that serves has every confirmed revocation. If none does, only the logs can tell of a list of users that
/// the host has taken away, and that this folder has missed.
pub(crate) fn refuse_if_revocations_are_lost(fleet: &mut Fleet) -> anyhow::Result<()> {
    fleet.reread_folder()?;
    let (survey, own) = (&fleet.survey, fleet.folder().access.version);
    let ahead = survey.present().filter(|it| it.1.logged_access_version > own);
    let ahead = Vec::from_iter(ahead.map(|it| it.0));
    ensure!(
        ahead.is_empty() || !survey.is_down(),
        "a later list of users than this folder's is missing from {}, so a revoked password could work again. \
         No shard was opened.\n  Use the newest copy of the operator's folder, or put back a node's latest \
         state/access.json. If those are lost, add --revive-revoked, and then repeat every revocation.",
        words::list("node", ahead)
    );
    Ok(())
}

/// An old folder with equally old disks looks like a cluster that has just stopped. So without this machine's
/// receipt, halted shards open only if the operator `has_asked` for a restore, or says so at a terminal.
pub(crate) fn confirm_if_restoring(
    fleet: &Fleet,
    ledgers: &mut Ledgers,
    goal: Goal,
    has_asked: bool,
) -> anyhow::Result<()> {
    ledgers.saved().refuse_if_old(&fleet.survey)?;
    if ledgers.may_open(fleet.folder(), goal, !fleet.survey.is_down()) {
        return if has_asked { allow_restore(fleet, ledgers) } else { Ok(()) };
    }
    let (doubt, remedy) = match ledgers.is_known_to_be_old(fleet.folder()) {
        true => {
            (RESTORE, "Use the newest copy of the operator's folder, and the nodes' latest disks.")
        }
        false => (
            "This machine has no receipt for this folder's last stop, resume or salvage. If the cluster has gone \
             on from there, and its disks have been put back, to go on is a RESTORE, which loses every write since.",
            "Use the machine and the account that gave that command, or move its receipt here.",
        ),
    };
    eprintln!("{doubt}");
    // No history could be signed, so a node of the lost one could bring its manifest to the shards that had opened.
    let unseen = fleet.survey.shards_out_of_sight();
    ensure!(
        unseen.is_empty(),
        "no shard was opened. {remedy}\n  Otherwise this needs --accept-old-folder and a read quorum of {}, \
         so start {}.",
        words::list("shard", unseen),
        words::list("node", fleet.survey.absent())
    );
    ensure!(has_asked || consent::is_typed("go on from this folder")?, Unasked(remedy));
    allow_restore(fleet, ledgers)?;
    ledgers.take_as_newest()
}

/// Records that word, so that no redo takes a restore for a mistake. No shard serves before a restore.
pub(crate) fn allow_restore(fleet: &Fleet, ledgers: &mut Ledgers) -> anyhow::Result<()> {
    if !fleet.survey.is_down() {
        return Ok(());
    }
    let mut shards = ledgers.shards().to_vec();
    shards.iter_mut().for_each(Ledger::allow_restore);
    ledgers.save(shards)
}

/// For a command that has opened epochs. The manifest tells the other copies of the folder of them. A failure
/// leaves that to the next such command, and a copy that catches up before then takes them for salvages.
pub(crate) fn conclude(fleet: &mut Fleet, ledgers: &Ledgers) {
    let is_news = ledgers.saved().past.epochs != *fleet.folder().manifest.epochs();
    if is_news
        && fleet.survey.shards_out_of_sight().is_empty()
        && let Err(error) = publish_epochs(fleet, ledgers)
    {
        eprintln!("Warning: cannot record this in the manifest: {error:#}");
    }
}

fn publish_epochs(fleet: &mut Fleet, ledgers: &Ledgers) -> anyhow::Result<()> {
    fleet.change_manifest(|manifest| {
        ledgers.publish_in(manifest);
        Ok(())
    })?;
    fleet.poll();
    await_manifest(fleet);
    Ok(())
}

fn await_manifest(fleet: &mut Fleet) {
    let serial = fleet.folder().manifest.serial;
    let has_it = |survey: &Survey| {
        survey
            .present()
            .all(|(node, it)| it.manifest_serial >= serial || survey.is_passed_over(node))
    };
    fleet.wait_until(ADOPTION_TIMEOUT, has_it);
}
