//! Keeps the copies of the operator's folder to one history.
//!
//! A copy that is behind learns from a cluster that serves. A copy that puts a whole cluster back into
//! service from its disks may have been restored, so it begins a history that outranks every other.

use std::cmp::Ordering;
use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::ensure;
use pawl_plan::CloneGuard;

use crate::fleet::Fleet;
use crate::last_signature::LastSignature;
use crate::ledgers::Ledgers;
use crate::output::{eprintln, println};
use crate::survey::Survey;
use crate::{consent, words};

const ADOPTION_TIMEOUT: Duration = Duration::from_micros(pawl_core::HEALING / 2);

/// Brings the ledgers up to what the nodes serve. If some shard is down, the newest copy may have
/// a stop or a reset on record that no node can tell of, so this one is refused.
pub(crate) fn catch_up(fleet: &mut Fleet, ledgers: &mut Ledgers) -> anyhow::Result<()> {
    fleet.learn_from_nodes()?;
    let (survey, manifest) = (&fleet.survey, &fleet.folder().manifest);
    if ledgers.saved().is_behind(survey) && survey.has_all_witnesses() {
        fleet.folder().set_clone_safe(manifest.shard_ids().any(|it| survey.is_clone_safe(it)))?;
        ledgers.catch_up(fleet.folder(), |shard, ledger| {
            ledger.follow(&survey.reports(shard), survey.is_clone_safe(shard))
        })?;
        crate::command_log::note_folder_was_behind();
        eprintln!(
            "This folder's ledger was behind, and has been brought up to date from the nodes."
        );
    }
    ledgers.saved().refuse_if_old(survey)?;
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
    fleet.outrank_lost_histories();
    if is_down {
        ledgers.save_in(fleet.issuer().after(last), ledgers.shards().to_vec())?;
    }
    let history = ledgers.saved().history;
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
    let mut folder = fleet.dated_folder(true)?;
    folder.sign_access_again()?;
    let trusts_single_copies = folder.clone_guard()? == CloneGuard::SingleCopies;
    folder.change_manifest(|manifest| {
        (manifest.history, manifest.trusts_single_copies) = (history, trusts_single_copies);
        ledgers.publish_in(manifest);
        Ok(())
    })?;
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

/// This folder's last epoch and stop, compared with those that this machine has recorded. If it is less, the folder is
/// old. If it is greater, the folder was last used on another machine, which may have gone on with another copy.
pub(crate) fn compare_with_machine(fleet: &Fleet, ledgers: &Ledgers) -> Ordering {
    let (own, known) = (ledgers.saved(), LastSignature::read(fleet.folder()));
    let by_stop = own.last_stop().cmp(&known.stop).max(Ordering::Equal);
    Some(own.past.epochs.last_epoch()).cmp(&known.last_epoch()).then(by_stop)
}

/// If a stop from another machine has been resumed before, a node that is off may have the only disk that shows it.
pub(crate) fn confirm_absences(fleet: &Fleet, ledgers: &Ledgers) -> anyhow::Result<()> {
    let survey = &fleet.survey;
    let is_from_elsewhere =
        compare_with_machine(fleet, ledgers).is_gt() && !ledgers.saved().is_of_earlier_release;
    if survey.is_complete() || !survey.is_down() || !is_from_elsewhere {
        return Ok(());
    }
    let absent = words::list("node", survey.absent());
    eprintln!(
        "This machine has no record of this stop, and has not seen the disk of {absent}. If the stop has \
         been resumed before, to go on is a RESTORE, which loses every write since."
    );
    ensure!(
        consent::is_typed(&format!("resume without {absent}"))?,
        "no shard was opened. Start {absent}, or use the machine that made the stop, and run this again.\n  \
         If this is the newest copy of the operator's folder, or you mean to restore a backup, run `{}`.",
        words::command("resume --accept-old-folder", &fleet.folder().dir)
    );
    Ok(())
}

/// An old folder with equally old disks may be a mistake. Without a terminal, it is how a script restores a backup.
/// But a node that is off may have the later disk, and a script that means it has put the later folder aside.
pub(crate) fn confirm_if_restoring(
    fleet: &Fleet,
    ledgers: &Ledgers,
    may_restore: bool,
) -> anyhow::Result<()> {
    ledgers.saved().refuse_if_old(&fleet.survey)?;
    if !(fleet.survey.is_down() && compare_with_machine(fleet, ledgers).is_lt()) {
        return Ok(());
    }
    let (known, own) =
        (LastSignature::read(fleet.folder()), ledgers.saved().past.epochs.last_epoch());
    eprintln!(
        "This folder and these disks are from before a resume, salvage or reset that this machine has made. \
         To go on is a RESTORE, which loses every write since."
    );
    let is_meant = match io::stdin().is_terminal() {
        true => consent::is_typed("restore")?,
        false => {
            may_restore
                || (fleet.survey.is_complete() && !known.has_later_folder(fleet.folder(), own))
        }
    };
    ensure!(
        is_meant,
        "no shard was opened. Use the newest copy of the operator's folder, and the nodes' latest disks.\n  \
         If you do mean to restore a backup, run `{}`.",
        words::command("resume --accept-old-folder", &fleet.folder().dir)
    );
    Ok(())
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
    let has_it = |survey: &Survey| survey.present().all(|(_, it)| it.manifest_serial >= serial);
    fleet.wait_until(ADOPTION_TIMEOUT, has_it);
}
