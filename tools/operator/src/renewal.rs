//! Ends the writes that a removed user has left unfinished.
//!
//! A record bears no mark of its user, and the host can keep one on a node that it has cut off, or in
//! the network, for as long as it likes. Only a new epoch shuts out what the operator cannot see.

use std::path::Path;

use anstream::println;
use anyhow::bail;
use pawl_core::{Goal, Ledger, Procedure, ShardId};

use crate::drive::{await_start, drive_procedures, reopen};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::words;

/// So that a shard waits for few others, and a command that is cut short leaves few frozen.
const SHARDS_AT_ONCE: usize = 16;

/// Opens a new epoch in every shard that has one.
pub(crate) fn renew_epochs(dir: &Path) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(dir)?;
    // A `resume` that waits for its nodes holds the lock, and there is then nothing to do.
    if with_an_epoch(&Ledgers::read(fleet.folder())?).is_empty() {
        return Ok(());
    }
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    let mend =
        format!("`{}` puts any frozen shard back into service", words::command("resume", dir));
    println!("Ending its unfinished writes. If this is interrupted, {mend}.");
    for shards in with_an_epoch(ledgers.shards()).chunks(SHARDS_AT_ONCE) {
        let renewal = |&shard| (shard, Procedure::renew(fleet.survey.membership(shard), shard));
        let procedures = shards.iter().map(renewal).collect();
        await_start(&mut fleet, &ledgers, Goal::Reset, &procedures)?;
        if let Err(failure) = drive_procedures(&mut fleet, &mut ledgers, Goal::Reset, procedures) {
            match reopen(&mut fleet, &mut ledgers, shards.to_vec()) {
                Ok(()) => bail!("{failure}\nNo shard is left frozen."),
                Err(_) => bail!("{failure}\n{mend}."),
            }
        }
    }
    Ok(())
}

fn with_an_epoch(ledgers: &[Ledger]) -> Vec<ShardId> {
    let has_one = |ledger: &Ledger| ledger.is_initialised() && ledger.stopped().is_none();
    (0..).zip(ledgers).filter_map(|(shard, ledger)| has_one(ledger).then_some(shard)).collect()
}
