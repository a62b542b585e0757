//! The operator's record of each shard's ballots, planned stop and last vouch.

use std::fs::{File, TryLockError};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use pawl_core::{Ledger, NodeId, Report};
use pawl_plan::OperatorFolder;
use pawl_trust::files;
use serde::{Deserialize, Serialize};

use crate::survey::Survey;
use crate::words;

const FILE: &str = "ledgers.json";
const LOCK: &str = "ledgers.lock";

/// Whether `init` has vouched for every shard.
pub fn is_initialised(folder: &OperatorFolder) -> anyhow::Result<bool> {
    Ok(Ledgers::read(folder)?.iter().all(Ledger::is_initialised))
}

/// One shard that shows the folder to be old speaks for all of them, since the others may have had
/// no write to show it by. The ledgers must have been read after the survey, or under their lock.
pub(crate) fn refuse_if_old(ledgers: &[Ledger], survey: &Survey) -> anyhow::Result<()> {
    let ahead = nodes_ahead_of(ledgers, survey);
    ensure!(
        ahead.is_empty(),
        "{} is an old copy of the operator's folder: it lacks a stop, resume, salvage or reset that \
         has reached {}.\n  {}",
        survey.roster.dir.display(),
        words::list("node", ahead),
        old_folder_advice(survey)
    );
    Ok(())
}

pub(crate) fn old_folder_advice(survey: &Survey) -> String {
    let accept = words::command("resume --accept-old-folder", &survey.roster.dir);
    format!("Use the newest copy. Only if that is lost, run `{accept}`.")
}

pub(crate) fn nodes_ahead_of(ledgers: &[Ledger], survey: &Survey) -> Vec<NodeId> {
    let is_ahead = |report: &Report| {
        ledgers.get(usize::from(report.shard)).is_some_and(|ledger| ledger.is_behind(report))
    };
    survey.present().filter(|(_, it)| it.reports.iter().any(is_ahead)).map(|it| it.0).collect()
}

/// The ledgers, held for one command. Two commands at once could use one ballot twice.
pub(crate) struct Ledgers {
    folder: Arc<OperatorFolder>,
    saved: Stored,
    _lock: File,
}

/// The ledgers are held by another command, and this one has changed nothing.
#[derive(Debug, thiserror::Error)]
#[error(
    "another init, stop, resume, salvage, readmit, reset or move is running: wait for it, or end it"
)]
pub struct Busy;

#[derive(Serialize, Deserialize)]
struct Stored {
    shards: Vec<Ledger>,
}

impl Ledgers {
    pub fn lock(folder: &Arc<OperatorFolder>) -> anyhow::Result<Ledgers> {
        let path = folder.private_dir().join(LOCK);
        let cannot_lock = || format!("cannot lock {}", path.display());
        let lock = File::create(&path).with_context(cannot_lock)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(Busy),
            other => other.with_context(cannot_lock)?,
        }
        ensure!(
            OperatorFolder::open(&folder.dir)?.manifest.memberships()
                == folder.manifest.memberships(),
            "another command has just moved a shard: run this again"
        );
        let saved = Stored { shards: Ledgers::read(folder)? };
        // The command that saved them may have died before it flushed their name.
        files::flush(&folder.private_dir())?;
        Ok(Ledgers { folder: Arc::clone(folder), saved, _lock: lock })
    }

    /// For display only, since it takes no lock. Indexed by shard.
    pub fn read(folder: &OperatorFolder) -> anyhow::Result<Vec<Ledger>> {
        let count = folder.manifest.memberships().len();
        let stored = folder.read_record::<Stored>(FILE)?;
        let shards = stored.map_or_else(|| vec![Ledger::default(); count], |stored| stored.shards);
        ensure!(
            shards.len() == count,
            "{FILE} is from another plan: restore the operator's folder"
        );
        Ok(shards)
    }

    /// Indexed by shard.
    pub fn shards(&self) -> &[Ledger] {
        &self.saved.shards
    }

    /// Returns once these are on disk.
    pub fn save(&mut self, shards: Vec<Ledger>) -> anyhow::Result<()> {
        if shards != self.saved.shards {
            let stored = Stored { shards };
            self.folder.write_record(FILE, &stored)?;
            self.saved = stored;
        }
        Ok(())
    }
}
