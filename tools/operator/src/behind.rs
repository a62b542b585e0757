//! The one check of whether this copy of the operator's folder is behind another.
//!
//! A command that signs first catches up on the manifest, the users and the ledger. One that only looks saves
//! nothing, so it says what the copy lacks. No command catches up on keys, so one that would hand any out refuses.

use std::path::Path;

use anyhow::{bail, ensure};
use pawl_core::NodeId;
use pawl_operator_core::Ledger;
use pawl_plan::{KeyReports, Missed, OperatorFolder};
use pawl_trust::VerifiedAccess;

use crate::fleet::Fleet;
use crate::ledgers::{Ledgers, Stored};
use crate::output::eprintln;
use crate::{key_reports, words};

/// For a command that needs no node, but the operator's keys.
pub(crate) fn look_with_keys(dir: &Path) -> anyhow::Result<Fleet> {
    OperatorFolder::open(dir)?;
    let mut fleet = Fleet::look(dir)?;
    refuse_if_shut_out(&mut fleet)?;
    Ok(fleet)
}

/// The nodes that have shut this folder out give it no report.
pub(crate) fn refuse_if_shut_out(fleet: &mut Fleet) -> anyhow::Result<()> {
    fleet.refuse_if_shut_out(|survey| survey.present().count())
}

/// Each step of a rotation needs every node, so any one that answers shows it. If none does, nothing speaks for
/// the folder. Not even its own stop does, since a copy that lacks a certificate may stop the cluster.
pub(crate) fn refuse_if_unchecked(fleet: &Fleet) -> anyhow::Result<()> {
    let ledgers = Ledgers::read(fleet.folder())?;
    ensure!(
        fleet.survey.present().next().is_some() || !ledgers.iter().any(Ledger::is_initialised),
        "no node answers, so nothing shows that this is the newest copy of the operator's folder. Nothing was \
         changed.\n  Start or reconnect any node. Or, if you know it to be the newest, add --accept-old-folder."
    );
    Ok(())
}

/// For a command that makes a key or a certificate, or writes the `clients` folder. `handed_out` has the nodes
/// whose certificates it replaces or sends. Gives the reports of the nodes that run.
pub(crate) fn refuse_old_keys(fleet: &Fleet, handed_out: &[NodeId]) -> anyhow::Result<KeyReports> {
    let reports = key_reports::of_present_nodes(fleet);
    refuse_by(fleet, &reports, handed_out).map(|()| reports)
}

/// The same, by reports that the caller has.
pub(crate) fn refuse_by(
    fleet: &Fleet,
    reports: &KeyReports,
    handed_out: &[NodeId],
) -> anyhow::Result<()> {
    // Another command of this folder may have gone on since this one began.
    let folder = OperatorFolder::open(&fleet.folder().dir)?;
    // If it lacks a replacement, it would take the spare's key for the old machine's, which clients are to refuse.
    let (newest, mut reports) = (&fleet.survey.roster.manifest, reports.clone());
    reports.retain(|&node, _| folder.manifest.machine_of(node) == newest.machine_of(node));
    if let Some(missed) = folder.missed(newest, &reports, handed_out) {
        bail!("{}", explain(&folder, missed, " No key was changed."));
    }
    Ok(folder.fill_gaps(&reports)?)
}

/// For a command that is about to change a key or a certificate. The end of a rotation hands them all out, so no
/// copy that lacks this change may end it.
pub(crate) fn claim_any_rotation(fleet: &mut Fleet) -> anyhow::Result<()> {
    match fleet.folder().rotation() {
        Some(_) => fleet.sign_unconfirmed(|it| it.claim_rotation()),
        None => Ok(()),
    }
}

/// For a command that only looks.
pub(crate) fn mention(fleet: &Fleet) -> anyhow::Result<()> {
    describe(fleet)?.inspect(|lag| eprintln!("{lag}"));
    Ok(())
}

/// What the nodes in sight show the folder to lack. `None` for the observer's too, which follows them by itself.
pub(crate) fn describe(fleet: &Fleet) -> anyhow::Result<Option<String>> {
    let Some(opened) = &fleet.credential().folder else { return Ok(None) };
    if lag(fleet, opened)?.is_none() {
        return Ok(None);
    }
    // A change is saved before it is sent, so this finds any that another command of this folder has made.
    let folder = OperatorFolder::open(&opened.dir)?;
    let (lag, ledgers) = (lag(fleet, &folder)?, Stored::read(&folder)?);
    // The host may hide those nodes from the next command. Looking must work even if this fails.
    if ledgers.is_surely_old(&fleet.survey)
        && let Err(error) = ledgers.revoke_receipt(&folder)
    {
        eprintln!("Warning: {error:#}");
    }
    Ok(lag.map(|it| format!("Note: {it}")))
}

/// The folder's list, with all that the nodes have offered. It is not saved.
pub(crate) fn newest_users(fleet: &Fleet, folder: &OperatorFolder) -> VerifiedAccess {
    fleet.offered_users().fold(folder.access.clone(), |known, offered| {
        known.successor(offered.clone(), &folder.authority).ok().flatten().unwrap_or(known)
    })
}

fn lag(fleet: &Fleet, folder: &OperatorFolder) -> anyhow::Result<Option<String>> {
    let (survey, newest) = (&fleet.survey, &fleet.survey.roster.manifest);
    if survey.with_other_keys().count() > survey.present().count() {
        let sign =
            "this copy of the operator's folder is behind, or most nodes have the wrong keys";
        return Ok(Some(format!("{sign}.\n  {}", words::IF_SHUT_OUT)));
    }
    if let Some(missed) = folder.missed(newest, &KeyReports::new(), &[]) {
        return Ok(Some(explain(folder, missed, "")));
    }
    let users = newest_users(fleet, folder);
    let changes = [
        (newest.serial > folder.manifest.serial, "the manifest"),
        (users.version > folder.access.version, "the users"),
        (Stored::read(folder)?.is_behind(survey), "the ledger"),
    ];
    let changed = Vec::from_iter(changes.into_iter().filter(|it| it.0).map(|it| it.1));
    let remedy = match survey.has_all_witnesses() {
        true => format!("`{}` brings it up to date.", words::command("resume", &folder.dir)),
        false => "Use the newest copy.".to_owned(),
    };
    let mut lags = Vec::from_iter(
        (!changed.is_empty())
            .then(|| format!("another has changed {}.\n  {remedy}", changed.join(" and "))),
    );
    // No command can learn a password from the nodes.
    let dead = folder.users_with_dead_password_files(&users);
    lags.extend((!dead.is_empty()).then(|| {
        let files = Vec::from_iter(dead.iter().map(|it| format!("clients/{it}.password")));
        format!(
            "the nodes refuse what it has in {}.\n  Fetch that from the newest copy.",
            files.join(" and ")
        )
    }));
    let lead = "this copy of the operator's folder is behind";
    Ok((!lags.is_empty()).then(|| format!("{lead}: {}", lags.join(" Also, "))))
}

fn explain(folder: &OperatorFolder, missed: Missed, outcome: &str) -> String {
    let (verdict, unless) = match missed {
        Missed::UnmarkedRotation => ("may be behind", "If this is the newest, or that is lost"),
        _ => ("is behind", "Only if that is lost"),
    };
    let sign = match missed {
        Missed::RotationStep => {
            "another has taken a later step of a rotation of keys, or restored an earlier one"
                .to_owned()
        }
        Missed::UnmarkedRotation => "an earlier release began its rotation of keys".to_owned(),
        Missed::Keys(nodes) => {
            format!("it lacks a change of keys at {}", words::list("node", nodes))
        }
        Missed::Certificates(nodes) => {
            format!("it has never had the certificate of {}", words::list("node", nodes))
        }
    };
    format!(
        "this copy of the operator's folder {verdict}: {sign}.{outcome}\n  Use the newest copy, or replace \
         this one with it. {unless}, run `{}`.",
        words::command("rotate-keys --accept-old-folder", &folder.dir)
    )
}
