//! The operator's record of each shard's ballots, planned stop and last vouch.

use std::fs::{File, TryLockError};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use pawl_core::Ledger;
use pawl_plan::OperatorFolder;
use serde::{Deserialize, Serialize};

const FILE: &str = "ledgers.json";
const LOCK: &str = "ledgers.lock";

/// Whether `init` has vouched for every shard.
pub fn is_initialised(folder: &OperatorFolder) -> anyhow::Result<bool> {
    Ok(Ledgers::read(folder)?.iter().all(Ledger::is_initialised))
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
